package metadataclient

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

// The leader of a range needs a round trip to confirm its term for a read. A client saves that by asking the followers while it
// queries the leader. internal/replica/term_probe.go has the argument.

const (
	// Beyond this rate the leaders confirm the reads, because one of their probes serves many.
	maxProbesPerSecond = 500
	maxProbeBurst      = 64
	// probeTimeout counts from the leader's answer.
	probeTimeout = 100 * time.Millisecond
	// After a probe has failed, the leaders confirm all reads for probeSuspension. The client may not reach the followers.
	probeSuspension = 5 * time.Second
)

type probeBudget struct {
	limiter  *rate.Limiter
	failedAt atomic.Pointer[time.Time]
}

func (b *probeBudget) tryTakeProbe() bool {
	failedAt := b.failedAt.Load()
	return (failedAt == nil || time.Since(*failedAt) >= probeSuspension) && b.limiter.Allow()
}

// termProbe is the calls to the followers of one range, for one read.
type termProbe struct {
	description *pb.CallerProbe
	calls       []rpc.Pending
	// terms gets one value for each call, which is 0 after a failure.
	terms chan uint64
}

// sendConfirmedRequest is sendRequest with a term probe, if that can make the request faster.
func (c *Client) sendConfirmedRequest(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	if probe := c.startProbe(ctx, request); probe != nil {
		defer probe.cancelCalls()
		request.CallerProbe = probe.description
		response, err := c.sendRequest(ctx, request)
		if err != nil || response.UnconfirmedTerm == 0 || probe.waitForMajority(ctx, response.UnconfirmedTerm, c.extendDelay(probeTimeout)) {
			return response, err
		}
		if request.CallerProbe = nil; ctx.Err() == nil {
			c.probeBudget.failedAt.Store(new(time.Now()))
		}
	}
	return c.sendRequest(ctx, request)
}

// startProbe returns nil unless request is a client's read.
func (c *Client) startProbe(ctx context.Context, request *pb.RangeRequest) *termProbe {
	key, label := keys.RangeKey(request.Key), admission.GetLabel(ctx)
	if request.Kind != pb.RequestKind_REQUEST_KIND_QUERY || label.Class != admission.ClassInteractive ||
		c.clusterVersion.Load() < clusterversion.Version6 || !c.probeBudget.tryTakeProbe() {
		return nil
	}
	cached := c.cache.findRoute(key)
	if cached == nil {
		return nil
	}
	// The leader ignores a probe for a descriptor that is outdated or has a learner, and returns its own.
	replicas := cached.descriptor.Replicas
	description := &pb.CallerProbe{RangeId: cached.descriptor.RangeId, Generation: cached.descriptor.Generation,
		LeaderReplicaId: replicas[cached.leaderIndex.Load()].ReplicaId}
	probe := &termProbe{description: description, terms: make(chan uint64, len(replicas))}
	recordTerm := func(response *pb.TermResponse, _ buffer.Slice, err error) {
		if err != nil {
			response = nil
		}
		probe.terms <- response.GetTerm()
	}
	for _, listed := range replicas {
		if description.VoterIds = append(description.VoterIds, listed.ReplicaId); listed.ReplicaId != description.LeaderReplicaId {
			request := &pb.TermRequest{RangeId: description.RangeId, ReplicaId: listed.ReplicaId, StoreId: listed.StoreId}
			probe.calls = append(probe.calls, rpc.GetTerm.WithLabel(label).Start(c.transport, listed.Address, request, buffer.Slice{}, recordTerm))
		}
	}
	return probe
}

// waitForMajority reports whether the leader and the followers that have reported its term are a majority.
func (p *termProbe) waitForMajority(ctx context.Context, leaderTerm uint64, timeout time.Duration) bool {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	missingCount := len(p.description.VoterIds) / 2
	for pendingCount := len(p.calls); missingCount > 0 && pendingCount >= missingCount; pendingCount-- {
		select {
		case term := <-p.terms:
			if term == leaderTerm {
				missingCount--
			}
		case <-timer.C:
			return false
		case <-ctx.Done():
			return false
		}
	}
	return missingCount == 0
}

func (p *termProbe) cancelCalls() {
	for _, call := range p.calls {
		call.Cancel()
	}
}
