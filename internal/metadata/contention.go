package metadata

import (
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/replica"
)

const (
	// turnTimeout is how long one conditional writer can block the other writers of its key.
	turnTimeout = 100 * time.Millisecond
	// A loser is answered after backoffPerContender for each other contender, up to turnTimeout.
	// Losers retry at once, and their retries would otherwise slow the winners down.
	backoffPerContender = 400 * time.Microsecond
	// maxDelayedReadCount bounds the reads that wait for one turn.
	maxDelayedReadCount = 64
)

// contentionTable lets one conditional writer per key store its bytes at a time. It affects only
// cost: apply evaluates every precondition again.
type contentionTable struct {
	// read is replica.Store.ReadWithLabel.
	read func(admission.Label, keys.RangeKey, replica.Reader)

	mutex    sync.Mutex
	contests map[string]*contest
}

// contest exists while a key has contenders or a turn.
type contest struct {
	contenderCount int
	turn           *turn
	// rejections are logged in groups, because each log write delays a winner.
	rejections []func()
}

// turn lasts until the next command for its key has been applied, or turnTimeout.
type turn struct {
	ended chan struct{}
	timer *time.Timer
	// readers wait for the holder's command.
	readers []replica.Reader
}

// changeContest calls change under the table's mutex.
func (t *contentionTable) changeContest(key keys.RangeKey, change func(*contest)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.contests[string(key)]
	if current == nil {
		if t.contests == nil {
			t.contests = map[string]*contest{}
		}
		current = new(contest)
		t.contests[string(key)] = current
	}
	if change(current); current.contenderCount == 0 && current.turn == nil {
		delete(t.contests, string(key))
	}
}

// addContender returns the contender's backoff in case it loses. removeContender must follow.
func (t *contentionTable) addContender(key keys.RangeKey) (backoff time.Duration) {
	t.changeContest(key, func(c *contest) {
		backoff = min(turnTimeout, time.Duration(c.contenderCount)*backoffPerContender)
		c.contenderCount++
	})
	return backoff
}

func (t *contentionTable) removeContender(key keys.RangeKey) {
	t.changeContest(key, func(c *contest) { c.contenderCount-- })
}

// beginTurn returns nil if the caller now has the turn, or else the channel that closes when the
// current turn ends.
func (t *contentionTable) beginTurn(key keys.RangeKey) (ended <-chan struct{}) {
	t.changeContest(key, func(c *contest) {
		if c.turn != nil {
			ended = c.turn.ended
		} else {
			c.turn = &turn{ended: make(chan struct{}), timer: time.AfterFunc(turnTimeout, func() { t.endTurn(key) })}
		}
	})
	return ended
}

// queueRejection calls propose with the key's other rejections, after the delay of the first of them.
// The caller is a contender.
func (t *contentionTable) queueRejection(key keys.RangeKey, delay time.Duration, propose func()) {
	t.changeContest(key, func(c *contest) {
		if c.rejections = append(c.rejections, propose); len(c.rejections) == 1 {
			time.AfterFunc(delay, func() { t.proposeRejections(key) })
		}
	})
}

func (t *contentionTable) proposeRejections(key keys.RangeKey) {
	var rejections []func()
	t.changeContest(key, func(c *contest) { rejections, c.rejections = c.rejections, nil })
	for _, propose := range rejections {
		propose()
	}
}

// visitTurn calls visit, under the table's mutex, if key has a turn. It runs for every request, and
// allocates nothing.
func (t *contentionTable) visitTurn(key keys.RangeKey, visit func(*contest)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if c := t.contests[string(key)]; c != nil && c.turn != nil {
		visit(c)
	}
}

// startRead delays a read of a key with waiting writers until the holder of the turn has committed.
// The reader is probably the next writer, and would lose with the current ETag.
func (t *contentionTable) startRead(label admission.Label, key keys.RangeKey, done replica.Reader) {
	isDelayed := false
	t.visitTurn(key, func(c *contest) {
		if isDelayed = c.contenderCount > 0 && len(c.turn.readers) < maxDelayedReadCount; isDelayed {
			c.turn.readers = append(c.turn.readers, done)
		}
	})
	if !isDelayed {
		t.read(label, key, done)
	}
}

// takeReaders returns the delayed reads of key, which the caller must then start.
func (t *contentionTable) takeReaders(key keys.RangeKey) (readers []replica.Reader) {
	t.visitTurn(key, func(c *contest) { readers, c.turn.readers = c.turn.readers, nil })
	return readers
}

func (t *contentionTable) endTurn(key keys.RangeKey) {
	var readers []replica.Reader
	t.visitTurn(key, func(c *contest) {
		c.turn.timer.Stop()
		close(c.turn.ended)
		if readers, c.turn = c.turn.readers, nil; c.contenderCount == 0 {
			delete(t.contests, string(key))
		}
	})
	for _, done := range readers {
		t.read(admission.Label{}, key, done)
	}
}
