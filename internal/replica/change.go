package replica

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	changePollInterval   = 5 * time.Millisecond
	defaultChangeTimeout = 10 * time.Minute
	// changeElectionTicks is how long a change waits for a leader after this replica was deposed.
	changeElectionTicks = 30
	// maxTargetStallTicks is how long a change waits for a new voter whose disk is stalled.
	maxTargetStallTicks = 10 * ticksPerSecond
)

// rangeChange is the progress of one ChangeRange call. The replica's mutex guards it.
type rangeChange struct {
	request *pb.ChangeRangeRequest
	// split is the planned split entry, until it is proposed.
	split *pb.RangeControl
	// isProposing is set while an entry is in flight, and err is the outcome of the last one.
	isProposing bool
	err         error
	// hasTriedTransfer is set once the requested leadership transfer has begun.
	hasTriedTransfer bool
	leadingTick      uint64
	// checkpointDeadlineTick ends the wait for an archive checkpoint.
	checkpointDeadlineTick uint64
	// forwardAddress is set if a new leader has to finish the change.
	forwardAddress string
}

// ChangeRange splits a range that this store leads, or changes its voters and then its leader. It
// returns when the change has finished, also if leadership moves on the way. After an error or an
// interruption the range keeps working, and the next call for its voters continues or reverts.
func (s *Store) ChangeRange(ctx context.Context, request *pb.ChangeRangeRequest) (*pb.RangeLocation, error) {
	if err := s.beginUse(); err != nil {
		return nil, err
	}
	defer s.endUse()
	// The caller's cancellation does not cross the network, and the range refuses other changes meanwhile.
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(time.Duration(request.TimeoutUs)*time.Microsecond, defaultChangeTimeout))
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()

	r, change, err := s.beginChange(ctx, request)
	if err != nil {
		return nil, err
	}
	for isFinished := false; !isFinished && err == nil; {
		if isFinished, err = r.stepChange(change); !isFinished && err == nil && clock.WaitForDuration(ctx, changePollInterval) != nil {
			err = object.NewError(object.ServiceUnavailable, "the change of range %x was interrupted: %v", r.rangeID, ctx.Err())
		}
	}
	r.endChange(change)
	if err != nil {
		return nil, err
	}
	if change.forwardAddress != "" {
		return s.forwardChange(ctx, r, change)
	}
	return r.getLocation(), nil
}

func validateChange(request *pb.ChangeRangeRequest, descriptor *pb.RangeDescriptor) error {
	goal := &pb.RangeDescriptor{Replicas: request.Voters}
	for _, voter := range request.Voters {
		if voter.StoreId == 0 || findStoreReplica(goal, voter.StoreId) != voter || voter.Address == "" && findStoreReplica(descriptor, voter.StoreId) == nil {
			return object.NewError(object.InvalidArgument, "voter %x at %q is incomplete or repeated", voter.StoreId, voter.Address)
		}
	}
	if len(request.Voters) == 0 {
		goal = descriptor
	}
	span, splitKey := getSpan(descriptor), keys.RangeKey(request.SplitKey)
	switch {
	case request.TransferToStoreId != 0 && findStoreReplica(goal, request.TransferToStoreId) == nil:
		return object.NewError(object.InvalidArgument, "store %x is not a voter of range %x", request.TransferToStoreId, descriptor.RangeId)
	case len(splitKey) == 0:
		return nil
	case len(request.Voters) > 0 || request.TransferToStoreId != 0:
		return object.NewError(object.InvalidArgument, "a split cannot be combined with another change")
	case span.Start.GetSpace() == keys.SpaceSystem:
		return object.NewError(object.InvalidArgument, "the system range cannot split")
	case !isValidSplitKey(span, splitKey):
		return object.NewError(object.InvalidArgument, "split key %v is not strictly inside [%v, %v)", splitKey, span.Start, span.End)
	case !isStable(descriptor):
		return object.NewError(object.Conflict, "range %x has an unfinished membership change", descriptor.RangeId)
	}
	return nil
}

// beginChange reserves the replica. Unless it fails, the caller calls endChange.
func (s *Store) beginChange(ctx context.Context, request *pb.ChangeRangeRequest) (*replica, *rangeChange, error) {
	r := s.registry.findByID(request.RangeId)
	if r == nil {
		return nil, nil, &RedirectError{}
	}
	var err error = &RedirectError{}
	var job measurementJob
	r.updateUnderMutex(func() {
		switch {
		case !r.isLeader():
			err = r.makeRedirectError()
		case request.Generation != r.record.Range.Generation:
			err = r.makeGenerationError(request.Generation)
		case r.isChanging:
			err = object.NewError(object.Conflict, "another change of range %x is in progress", r.rangeID)
		default:
			err = validateChange(request, r.record.Range)
			r.isChanging, job = err == nil, r.newMeasurementJob(request.SplitKey)
		}
	})
	if err != nil {
		return nil, nil, err
	}
	change := &rangeChange{request: request, leadingTick: s.getTick()}
	s.addVoterReferences(request.Voters, 1)
	if len(request.SplitKey) > 0 {
		if change.split, err = s.planSplit(ctx, job); err != nil {
			r.endChange(change)
			return nil, nil, err
		}
	}
	return r, change, nil
}

func (r *replica) endChange(change *rangeChange) {
	r.store.addVoterReferences(change.request.Voters, -1)
	r.updateUnderMutex(func() { r.isChanging = false })
}

// addVoterReferences starts or stops heartbeats with future voters, which reveal their boot IDs.
func (s *Store) addVoterReferences(voters []*pb.ReplicaDescriptor, count int32) {
	for _, voter := range voters {
		if p := s.getPeer(voter); p != nil {
			p.referenceCount.Add(count)
		}
	}
}

// stepChange does what is possible now, without waiting.
func (r *replica) stepChange(change *rangeChange) (isFinished bool, err error) {
	err = &RedirectError{}
	r.updateUnderMutex(func() {
		if isFinished, err = r.continueChange(change); errors.Is(err, errBusy) {
			err = nil
		}
	})
	return isFinished, err
}

func (r *replica) continueChange(change *rangeChange) (isFinished bool, err error) {
	request := change.request
	_, wasDeposed := errors.AsType[*RedirectError](change.err)
	switch {
	case change.isProposing:
		return false, nil
	case len(request.SplitKey) > 0 && change.split == nil:
		return true, change.err
	case len(request.SplitKey) > 0:
		if err = r.proposeChange(change, change.split, false); err == nil {
			change.split = nil
		}
		return false, err
	case change.err != nil && !wasDeposed:
		return true, change.err
	}

	var next *pb.RangeRecord
	if len(request.Voters) > 0 {
		next = planMembershipStep(r.record, request.Voters, r.store.getBootID)
	}
	if !r.isLeader() {
		return r.followChange(change, next == nil)
	}
	change.leadingTick = r.store.getTick()
	switch {
	case next != nil:
		return false, r.continueMembershipChange(change, next)
	case request.TransferToStoreId == 0 || request.TransferToStoreId == r.store.storeID:
		return true, nil
	case r.leadership.transfer != nil || r.applied.Term != r.log.term:
		return false, nil
	}
	target := r.chooseSuccessor(request.TransferToStoreId)
	if change.hasTriedTransfer || target == nil || target.peer.storeID != request.TransferToStoreId {
		return true, object.NewError(object.ServiceUnavailable, "store %x has not applied the log of range %x, so it cannot lead",
			request.TransferToStoreId, r.rangeID)
	}
	change.hasTriedTransfer = true
	r.beginTransfer(target)
	return false, nil
}

// followChange waits for the next leader after this replica has lost or transferred leadership.
func (r *replica) followChange(change *rangeChange, hasGoalVoters bool) (isFinished bool, err error) {
	if !r.hasUsableLeader() {
		if r.store.getTick() > change.leadingTick+changeElectionTicks {
			return true, r.makeRedirectError()
		}
		return false, nil
	}
	leader, target := r.findMember(r.leaderID).peer, change.request.TransferToStoreId
	if !hasGoalVoters || target != 0 && target != leader.storeID {
		change.forwardAddress = leader.address
	}
	return true, nil
}

func (r *replica) continueMembershipChange(change *rangeChange, next *pb.RangeRecord) error {
	current := r.record.Range
	if findStoreReplica(current, r.store.storeID).Role == roleOutgoing {
		if target := r.chooseSuccessor(change.request.TransferToStoreId); target != nil {
			r.beginTransfer(target)
		}
		return nil
	}
	for _, listed := range next.Range.Replicas {
		p, m := r.store.getPeer(listed), r.findMember(listed.ReplicaId)
		isAdded := findReplicaIndex(current, listed.ReplicaId) < 0
		switch {
		case !isAdded && listed.Role != roleIncoming:
		case p.isUnresponsive():
			return object.NewError(object.ServiceUnavailable, "store %x at %s does not respond", listed.StoreId, listed.Address)
		case p != nil && p.impairedTickCount.Load() >= maxTargetStallTicks:
			return object.NewError(object.ServiceUnavailable, "the disk of store %x at %s is stalled", listed.StoreId, listed.Address)
		case p.isImpaired(), isAdded && p.bootID.Load() == 0, !isAdded && !r.isKeepingUp(m):
			return nil
		case !isAdded && m.applied == 0:
			// Only the snapshot has been acknowledged, so the learner may still be recovering.
			r.wakeLeader()
			return nil
		case !isAdded && r.isAwaitingCheckpoint(change):
			return nil
		}
	}
	if isJoint(next.Range) && !hasQuorum(next.Range, func(replicaID uint64) bool { return !r.findMember(replicaID).peer.isUnresponsive() }) {
		return object.NewError(object.ServiceUnavailable, "the new voters of range %x have no live majority", r.rangeID)
	}
	return r.proposeChange(change, &pb.RangeControl{Generation: current.Generation, Record: next}, true)
}

func (r *replica) proposeChange(change *rangeChange, control *pb.RangeControl, isMembershipChange bool) error {
	err := r.proposeControl(control, isMembershipChange, func(err error) { change.isProposing, change.err = false, err })
	change.isProposing = err == nil
	return err
}

func (s *Store) forwardChange(ctx context.Context, r *replica, change *rangeChange) (*pb.RangeLocation, error) {
	request := change.request.CloneVT()
	request.Generation = r.getStatus().descriptor.Generation
	deadline, _ := ctx.Deadline()
	request.TimeoutUs = max(1, time.Until(deadline).Microseconds())
	response, err := methodForwardChange.Call(ctx, s.options.Client, change.forwardAddress, request)
	if err == nil && response.IsRedirect {
		err = r.makeRedirectError()
	}
	return response.GetLocation(), err
}

func (s *Store) handleForwardedChange(ctx context.Context, request *pb.ChangeRangeRequest) (*pb.ForwardedChangeResponse, error) {
	location, err := s.ChangeRange(ctx, request)
	if _, isRedirect := errors.AsType[*RedirectError](err); isRedirect {
		return &pb.ForwardedChangeResponse{IsRedirect: true}, nil
	}
	return &pb.ForwardedChangeResponse{Location: location}, err
}

// continueHandOver starts a transfer if a successor is ready. It reports whether the replica leads, or
// may win its campaign, while another live voter could take over, if only after it has caught up.
func (r *replica) continueHandOver() (isPending bool) {
	if r.role == raft.StateFollower || !r.hasLiveQuorum() {
		return false
	}
	if target := r.chooseSuccessor(0); target != nil && r.isLeader() {
		r.beginTransfer(target)
	}
	return slices.ContainsFunc(r.record.Range.Replicas, func(listed *pb.ReplicaDescriptor) bool {
		p := r.findMember(listed.ReplicaId).peer
		return p != nil && listed.Role != roleLearner && !p.isFailed() && !p.isHandingOver.Load()
	})
}

// TransferLeaderships transfers every leadership that another replica can take, before a shutdown.
// From then on the store seeks no leadership.
func (s *Store) TransferLeaderships(ctx context.Context) error {
	if err := s.beginUse(); err != nil {
		return err
	}
	defer s.endUse()
	s.isHandingOver.Store(true)
	s.transport.sendHeartbeats()
	deadlineTick := s.getTick() + 2*transferTimeoutTicks
	for !s.isStopped() && s.getTick() <= deadlineTick {
		pendingCount := 0
		for _, entry := range s.registry.listRoutes() {
			entry.replica.updateUnderMutex(func() {
				if entry.replica.continueHandOver() {
					pendingCount++
				}
			})
		}
		if pendingCount == 0 {
			return nil
		}
		if err := clock.WaitForDuration(ctx, 4*changePollInterval); err != nil {
			return err
		}
	}
	return object.NewError(object.ServiceUnavailable, "other stores did not take over every range of %s", s.options.Address)
}
