package replica

import (
	"context"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

const appliedPollInterval = 2 * time.Millisecond

// Voters describes the replicas that can confirm a leader's answer.
type Voters struct {
	Range *pb.RangeDescriptor
	// AppliedIndex covers every view that the leader has opened so far.
	AppliedIndex uint64
	// LivePeers are the voters on other stores that send heartbeats.
	LivePeers []*pb.ReplicaDescriptor
}

// IsMajority reports whether the stores hold a majority of the voters, of both halves in a joint configuration.
func (v *Voters) IsMajority(storeIDs []uint64) bool {
	return hasQuorum(v.Range, func(replicaID uint64) bool {
		return slices.Contains(storeIDs, v.Range.Replicas[findReplicaIndex(v.Range, replicaID)].StoreId)
	})
}

// GetVoters describes the range that contains key, if this store leads it.
func (s *Store) GetVoters(key keys.RangeKey) (voters *Voters, err error) {
	err = s.inspectReplica(key, func(r *replica) error {
		if !r.isLeader() {
			return r.makeRedirectError()
		}
		voters = &Voters{Range: r.record.Range, AppliedIndex: r.applied.Index}
		for _, listed := range r.record.Range.Replicas {
			if p := s.getPeer(listed); p != nil && !p.isUnresponsive() && listed.Role != roleLearner {
				voters.LivePeers = append(voters.LivePeers, listed)
			}
		}
		return nil
	})
	return voters, err
}

// ReadReplica returns a view of the local replica, leader or not, once it has applied minIndex.
func (s *Store) ReadReplica(ctx context.Context, rangeID, minIndex uint64, key keys.RangeKey) (view statemachine.View, err error) {
	for {
		err = s.inspectReplica(key, func(r *replica) (err error) {
			if r.rangeID == rangeID && r.applied.Index >= minIndex {
				view.Span, view.State, view.AppliedIndex = r.span, r.applied.MachineState, r.applied.Index
				view.Iterator, err = s.db.NewIter(nil)
			}
			return err
		})
		if err != nil || view.Iterator != nil {
			return view, err
		}
		if clock.WaitForDuration(ctx, appliedPollInterval) != nil {
			return view, object.NewError(object.ServiceUnavailable, "range %x has not applied index %d on %s", rangeID, minIndex, s.options.Address)
		}
	}
}

// inspectReplica calls inspect under the mutex of the running replica that contains key.
func (s *Store) inspectReplica(key keys.RangeKey, inspect func(*replica) error) error {
	if s.beginUse() != nil {
		return &RedirectError{}
	}
	defer s.endUse()
	r := s.registry.findByKey(key)
	if r == nil {
		return &RedirectError{}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isStopped || r.applied.IsDamaged || !r.span.Contains(key) {
		return &RedirectError{}
	}
	return inspect(r)
}
