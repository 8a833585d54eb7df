package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// releaseTimeout bounds the wait of a read on a secondary.
	releaseTimeout      = 10 * time.Second
	releasePollInterval = 5 * time.Millisecond
	// confirmationPollInterval separates the repetitions of a query that an unconfirmed range has answered.
	confirmationPollInterval = 200 * time.Millisecond
)

// releaseWaiter holds the answers about secondaries until their release has finished; see package site.
type releaseWaiter struct {
	// states maps the IDs of the buckets that have answered as secondaries to *replicaState.
	states    sync.Map
	hasStates atomic.Bool
}

type replicaState struct {
	// polling is held by the one request that reads the control record.
	polling chan struct{}
	// finishedPage is a lower bound.
	finishedPage atomic.Uint64

	mutex                    sync.Mutex
	answeredAt, incompleteAt time.Time
}

func (w *releaseWaiter) getState(bucketID uint64) *replicaState {
	stored, found := w.states.Load(bucketID)
	if !found {
		stored, _ = w.states.LoadOrStore(bucketID, &replicaState{polling: make(chan struct{}, 1)})
		w.hasStates.Store(true)
	}
	return stored.(*replicaState)
}

// waitForRelease returns once the bucket has finished appliedPage.
func (s *replicaState) waitForRelease(ctx context.Context, metadata Metadata, bucketID, appliedPage uint64) error {
	if s.finishedPage.Load() >= appliedPage {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, releaseTimeout)
	defer cancel()
	query := &pb.Query{Operation: &pb.Query_Link{Link: &pb.LinkQuery{Operation: &pb.LinkQuery_GetControl{GetControl: true}}}}
	for {
		select {
		case s.polling <- struct{}{}:
			result, _ := metadata.Query(ctx, keys.MakeObjectKey(bucketID, ""), query)
			s.finishedPage.Store(max(s.finishedPage.Load(), result.GetLink().GetControl().GetFinishedPage()))
			<-s.polling
		default:
		}
		if s.finishedPage.Load() >= appliedPage {
			return nil
		}
		if clock.WaitForDuration(ctx, releasePollInterval) != nil {
			return object.NewError(object.ServiceUnavailable, "the secondary has not finished applying the changes of its primary")
		}
	}
}

// queryConfirmedRange repeats query while a range that may have lost changes answers for a complete secondary.
func queryConfirmedRange(ctx context.Context, query func() (*pb.QueryResult, error)) (*pb.QueryResult, error) {
	for waited := time.Duration(0); ; waited += confirmationPollInterval {
		result, err := query()
		if replica := result.GetReplica(); !replica.GetIsUnconfirmed() || !replica.IsComplete {
			return result, err
		}
		if waited >= releaseTimeout || clock.WaitForDuration(ctx, confirmationPollInterval) != nil {
			return nil, object.NewError(object.ServiceUnavailable, "a range of the secondary has restarted, and has not been checked for lost changes yet")
		}
	}
}

// checkAnswer follows each answer about a secondary. recoveryNumber is the highest that the gateway knows.
func (w *releaseWaiter) checkAnswer(ctx context.Context, metadata Metadata, key keys.RangeKey, replica *pb.ReplicaState, recoveryNumber uint64) error {
	bucketID, _, _ := key.ParseObjectKey()
	state, isComplete := w.getState(bucketID), replica.IsComplete && replica.RecoveryNumber >= recoveryNumber
	state.mutex.Lock()
	if state.answeredAt = time.Now(); !isComplete {
		state.incompleteAt = state.answeredAt
	}
	state.mutex.Unlock()
	if !isComplete {
		return nil
	}
	return state.waitForRelease(ctx, metadata, bucketID, replica.AppliedPage)
}

// DescribeReplicaAnswers reports whether an answer about a bucket since start was of a secondary, and of an incomplete one.
// A request that has begun at start thereby learns of its own answers, and other buckets pay nothing for it.
func (g *Gateway) DescribeReplicaAnswers(bucket string, start time.Time) (isReplica, isIncomplete bool) {
	if !g.releases.hasStates.Load() {
		return false, false
	}
	entry, _ := g.bucketIDs.getEntry(bucket)
	return g.releases.describeAnswers(entry.GetId(), start)
}

func (w *releaseWaiter) describeAnswers(bucketID uint64, start time.Time) (isReplica, isIncomplete bool) {
	stored, found := w.states.Load(bucketID)
	if !found {
		return false, false
	}
	state := stored.(*replicaState)
	state.mutex.Lock()
	defer state.mutex.Unlock()
	return !state.answeredAt.Before(start), !state.incompleteAt.Before(start)
}

// queryPrimary is a query of the feed. That of a secondary or a fenced bucket lacks the changes of the primary.
func (g *Gateway) queryPrimary(ctx context.Context, key keys.RangeKey, query *pb.Query) (*pb.QueryResult, error) {
	result, err := g.metadata.Query(ctx, key, query)
	if result.GetReplica() != nil {
		return nil, object.NewError(object.FeedNotEnabled, "the bucket is a secondary; read the change feed of its primary")
	}
	if result.GetPrimary().GetIsFenced() {
		return nil, object.NewError(object.BucketNotPrimary, "the bucket is fenced; read the change feed of the promoted site")
	}
	return result, err
}
