package metadata

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/wakeup"
)

const (
	// timeRequestLead is how long before the end of its time a leader asks other nodes for theirs.
	timeRequestLead     = 1500 * time.Millisecond
	timeRequestTimeout  = time.Second
	timeRequestInterval = 100 * time.Millisecond
	maxTimePeerCount    = 8
)

var grantTime = rpc.NewMethod[pb.Empty, pb.TimeGrant](171, rpc.LaneCommand)

// RegisterTimeGrants lets the leaders of ranges ask server for its cluster time.
func RegisterTimeGrants(server *rpc.Server, makeGrant func() *pb.TimeGrant) {
	grantTime.Handle(server, func(context.Context, *pb.Empty) (*pb.TimeGrant, error) { return makeGrant(), nil })
}

// TimeSourceOptions configure a TimeSource.
type TimeSourceOptions struct {
	Clock  clock.Clock
	Client *rpc.Client
	// GetOwnTime is membership.Member.GetCommitTime.
	GetOwnTime func() (*pb.CommitTime, time.Duration)
	// ListPeers returns a new list of the addresses of other nodes, also if no controller answers.
	ListPeers func() []string
}

// TimeSource gives a leader the cluster time. If its own heartbeats fail, it measures that of another node in a round trip.
type TimeSource struct {
	options    TimeSourceOptions
	borrowed   atomic.Pointer[borrowedTime]
	requestDue wakeup.Signal
}

// borrowedTime is a grant that was made between two local monotonic times.
type borrowedTime struct {
	grant                   *pb.TimeGrant
	requestedAt, receivedAt time.Duration
}

func (b *borrowedTime) getValidDuration(now time.Duration) time.Duration {
	return clock.ConvertMicroseconds(b.grant.ValidDurationUs) - (now - b.requestedAt)
}

func (b *borrowedTime) extrapolateTo(now time.Duration) *pb.CommitTime {
	minElapsed, maxElapsed := (now - b.receivedAt).Microseconds(), (now - b.requestedAt).Microseconds()
	stamp := b.grant.Time.CloneVT()
	stamp.EarliestWallUs += minElapsed - minElapsed/clock.DriftDivisor
	stamp.LatestWallUs += maxElapsed + maxElapsed/clock.DriftDivisor
	stamp.LatestUptimeUs += maxElapsed + maxElapsed/clock.DriftDivisor
	return stamp
}

// NewTimeSource returns a TimeSource that has only the node's own time until Run is called.
func NewTimeSource(options TimeSourceOptions) *TimeSource {
	return &TimeSource{options: options, requestDue: wakeup.NewSignal()}
}

// GetTime returns the most recently confirmed time, or nil, and whether it is recent enough to date a version. It never blocks.
func (s *TimeSource) GetTime() (stamp *pb.CommitTime, isValid bool) {
	stamp, validDuration := s.options.GetOwnTime()
	if validDuration > timeRequestLead {
		return stamp, true
	}
	now := s.options.Clock.GetMonotonic()
	if borrowed := s.borrowed.Load(); borrowed != nil && (stamp == nil || borrowed.getValidDuration(now) > validDuration) {
		stamp, validDuration = borrowed.extrapolateTo(now), borrowed.getValidDuration(now)
	}
	if validDuration <= timeRequestLead {
		s.requestDue.NotifyWaiter()
	}
	return stamp, validDuration > 0
}

// Run asks other nodes for their time whenever GetTime needs it, until ctx ends.
func (s *TimeSource) Run(ctx context.Context) {
	for ; ; _ = clock.WaitForDuration(ctx, timeRequestInterval) {
		select {
		case <-s.requestDue:
			s.borrowTime(ctx)
		case <-ctx.Done():
			return
		}
	}
}

// borrowTime keeps the first grant of a few random peers, which has the shortest round trip.
func (s *TimeSource) borrowTime(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, timeRequestTimeout)
	defer cancel()
	peers := s.options.ListPeers()
	rand.Shuffle(len(peers), func(left, right int) { peers[left], peers[right] = peers[right], peers[left] })
	var calls sync.WaitGroup
	var first sync.Once
	for _, address := range peers[:min(len(peers), maxTimePeerCount)] {
		calls.Go(func() {
			requestedAt := s.options.Clock.GetMonotonic()
			// After a failure, the next refused command causes another round.
			if grant, err := grantTime.Call(ctx, s.options.Client, address, &pb.Empty{}); err == nil && grant.Time != nil {
				first.Do(func() { s.borrowed.Store(&borrowedTime{grant, requestedAt, s.options.Clock.GetMonotonic()}) })
				cancel()
			}
		})
	}
	calls.Wait()
}
