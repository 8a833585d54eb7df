package metadata

import (
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/keys"
)

const (
	// turnTimeout is how long one conditional writer can block the other writers of its key.
	turnTimeout = 100 * time.Millisecond
	// A loser is answered after backoffPerContender for each other contender, up to turnTimeout.
	// Losers retry at once, and their retries would otherwise slow the winners down.
	backoffPerContender = 400 * time.Microsecond
)

// contentionTable lets one conditional writer per key store its bytes at a time. It affects only
// cost: apply evaluates every precondition again.
type contentionTable struct {
	mutex    sync.Mutex
	contests map[string]*contest
}

// contest exists while a key has contenders or a turn.
type contest struct {
	contenderCount int
	turn           *turn
}

// turn lasts until the next command for its key has been applied, or turnTimeout.
type turn struct {
	ended chan struct{}
	timer *time.Timer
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

// findContestedTurn returns the channel that closes when the turn of key ends, or nil unless other writers wait for that.
func (t *contentionTable) findContestedTurn(key keys.RangeKey) <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if c := t.contests[string(key)]; c != nil && c.turn != nil && c.contenderCount > 0 {
		return c.turn.ended
	}
	return nil
}

// endTurn runs for every command, and allocates nothing.
func (t *contentionTable) endTurn(key keys.RangeKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if c := t.contests[string(key)]; c != nil && c.turn != nil {
		c.turn.timer.Stop()
		close(c.turn.ended)
		if c.turn = nil; c.contenderCount == 0 {
			delete(t.contests, string(key))
		}
	}
}
