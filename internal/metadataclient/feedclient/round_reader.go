package feedclient

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// RoundTimeout is the longest time that a write waits for its round.
	RoundTimeout = 250 * time.Millisecond
	// maxKnownFeedCount bounds the memory of deleted buckets.
	maxKnownFeedCount = 1 << 17
)

// RoundReader gives writes the open round of their bucket's feed. A write shares only a read that begins after it has asked,
// so no round is ever cached. It learns of a feed from the first outcome without a round, and costs other buckets one lookup.
// The zero value with a Client is ready, and has goroutines only while it reads.
type RoundReader struct {
	Client Client

	mutex sync.RWMutex
	feeds map[uint64]*roundQueue
}

// roundQueue holds the reads of one bucket, of which one runs at a time.
type roundQueue struct {
	mutex sync.Mutex
	// next has not begun yet, and is nil while no write waits for it.
	next      *RoundRead
	isRunning bool
	// hasFailed lets writes go without a round until a read succeeds in time.
	hasFailed bool
}

// RoundRead is one read of a round. A nil RoundRead has ended without a round.
type RoundRead struct {
	timer *time.Timer
	done  chan struct{}
	round uint64
}

// IsDone reports whether WaitForRound would return at once.
func (r *RoundRead) IsDone() bool {
	if r == nil {
		return true
	}
	select {
	case <-r.done:
		return true
	default:
		return false
	}
}

// WaitForRound returns the value of pb.Command.FeedRound, within RoundTimeout of StartRead.
func (r *RoundRead) WaitForRound() uint64 {
	if r == nil {
		return 0
	}
	<-r.done
	return r.round
}

// StartRead does not block. It is called once the body of the command's request has ended.
func (r *RoundReader) StartRead(bucketID uint64, command *pb.Command) *RoundRead {
	if !object.NeedsFeedRound(command) {
		return nil
	}
	r.mutex.RLock()
	queue := r.feeds[bucketID]
	r.mutex.RUnlock()
	if queue == nil {
		return nil
	}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.next == nil {
		read := &RoundRead{done: make(chan struct{})}
		read.timer, queue.next = time.AfterFunc(RoundTimeout, func() { queue.finishRead(read, 0) }), read
	}
	if !queue.isRunning {
		queue.isRunning = true
		go r.runReads(bucketID, queue)
	}
	if queue.hasFailed {
		return nil
	}
	return queue.next
}

func (r *RoundReader) runReads(bucketID uint64, queue *roundQueue) {
	for read := queue.takeRead(); read != nil; read = queue.takeRead() {
		// The query outlasts the writes that wait for it, so that it finds the successor of a silent leader.
		control, err := r.Client.ReadControl(context.Background(), bucketID)
		if read.timer.Stop() {
			queue.finishRead(read, control.GetRound())
		}
		if errors.Is(err, object.FeedNotEnabled) || errors.Is(err, object.NoSuchBucket) {
			r.mutex.Lock()
			delete(r.feeds, bucketID)
			r.mutex.Unlock()
		}
	}
}

func (q *roundQueue) finishRead(read *RoundRead, round uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.hasFailed, read.round = round == 0, round
	close(read.done)
}

func (q *roundQueue) takeRead() (read *RoundRead) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	read, q.next = q.next, nil
	q.isRunning = read != nil
	return read
}

// ObserveOutcome takes the outcome, which may be nil, of a command for key.
func (r *RoundReader) ObserveOutcome(key keys.RangeKey, outcome *pb.Outcome) {
	if !outcome.GetLacksFeedRound() {
		return
	}
	bucketID, _, _ := key.ParseObjectKey()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.feeds == nil || len(r.feeds) >= maxKnownFeedCount {
		r.feeds = map[uint64]*roundQueue{}
	}
	if r.feeds[bucketID] == nil {
		r.feeds[bucketID] = &roundQueue{}
	}
}

// ProposeWithRound sets the round of command, and passes it to propose.
func (r *RoundReader) ProposeWithRound(ctx context.Context, key keys.RangeKey, command *pb.Command,
	propose func(context.Context, keys.RangeKey, *pb.Command) (*pb.Outcome, error),
) (*pb.Outcome, error) {
	bucketID, _, _ := key.ParseObjectKey()
	command.FeedRound = r.StartRead(bucketID, command).WaitForRound()
	outcome, err := propose(ctx, key, command)
	r.ObserveOutcome(key, outcome)
	return outcome, err
}
