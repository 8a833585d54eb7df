package replica

import (
	"runtime"
	"slices"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// status is the part of a replica's state that other goroutines read.
type status struct {
	descriptor                    *pb.RangeDescriptor
	term                          uint64
	applied                       position
	isLeader, isRecovering        bool
	isAwaitingReelection          bool
	canProbe                      bool
	hasExemption, awaitsExemption bool
	hasFinishedRounds             bool
	floor                         floorStatus
	// leaderPeer is nil if the leader is local or unknown.
	leaderPeer      *peer
	machineState    []byte
	size            int64
	applyLag        uint64
	requestRate     uint32
	rateTick        uint64
	laggingStoreIDs []uint64
	failedStoreIDs  []uint64
	history         historyStatus
	archive         archiveStatus
	condition       pb.ReplicaCondition
	// hasDamage is false for a replica that is only unconfirmed.
	hasDamage   bool
	isDiverged  bool
	checkedAtUs int64
}

// RedirectError means that the store does not lead the range of the key, or lost leadership with
// the outcome of a command unknown. The caller retries, guided by Hints, which may be empty.
type RedirectError struct {
	Hints []*pb.RangeLocation
	// IsDiverged is set if the store leads the range, but its live replicas differ and form no majority.
	IsDiverged bool
}

func (*RedirectError) Error() string { return "the store does not lead the range" }

// publishStatus requires the replica's mutex.
func (r *replica) publishStatus() {
	next := status{
		descriptor: r.record.Range, term: r.log.term, isLeader: r.isLeader() && !r.applied.IsDamaged, isRecovering: r.isRecovering(),
		machineState: r.applied.MachineState, size: r.applied.Size, requestRate: r.load.rate, rateTick: r.load.windowStartTick,
		condition: r.getCondition(), isDiverged: r.confirmation.isDiverged && !r.isAwaitingChecksums(), checkedAtUs: r.applied.CheckedAtUs,
	}
	next.applied, next.isAwaitingReelection = position{r.applied.Term, r.applied.Index}, r.isAwaitingReelection()
	next.hasDamage = r.applied.IsDamaged || r.repair.isSuspect
	next.floor, next.hasFinishedRounds = r.getFloorStatus(), !r.recovery.isBlocking
	next.archive = r.getArchiveStatus()
	next.applyLag = r.log.commit - min(r.log.commit, r.applied.Index)
	if leader := r.findMember(r.leaderID); leader != nil {
		next.leaderPeer = leader.peer
	}
	if next.isLeader {
		next.laggingStoreIDs, next.history = r.listLaggingStores(), r.getHistoryStatus()
		next.canProbe, next.failedStoreIDs = r.canProbe(), r.listFailedStores()
		next.hasExemption, next.awaitsExemption = r.leadership.quorum.HasExemption(), r.leadership.quorum.IsBlocked()
	}
	r.statusMutex.Lock()
	r.status = next
	r.statusMutex.Unlock()
}

func (r *replica) getStatus() status {
	r.statusMutex.RLock()
	defer r.statusMutex.RUnlock()
	return r.status
}

func (s *Store) makeLocation(current *status) *pb.RangeLocation {
	location := &pb.RangeLocation{Range: current.descriptor, Term: current.term}
	if current.isLeader {
		location.LeaderStoreId = s.storeID
	} else if current.leaderPeer != nil && !current.leaderPeer.isSuspect() {
		location.LeaderStoreId = current.leaderPeer.storeID
	}
	return location
}

func (r *replica) getLocation() *pb.RangeLocation {
	current := r.getStatus()
	return r.store.makeLocation(&current)
}

func (r *replica) makeRedirectError() *RedirectError {
	current := r.getStatus()
	return &RedirectError{Hints: []*pb.RangeLocation{r.store.makeLocation(&current)}, IsDiverged: current.isLeader && current.isDiverged}
}

// LocateRange returns the local replica of the range that contains key, or nil, and whether it leads and
// serves. The descriptor is shared and must not be modified.
func (s *Store) LocateRange(key keys.RangeKey) (location *pb.RangeLocation, isLeader bool) {
	for {
		r := s.registry.findByKey(key)
		if r == nil {
			return nil, false
		}
		// The route lags the status for a moment during a split.
		if current := r.getStatus(); getSpan(current.descriptor).Contains(key) || s.isStopped() {
			return s.makeLocation(&current), current.isLeader && current.history.isServing
		}
		runtime.Gosched()
	}
}

// ListReplicas reports every local replica, in key order. The descriptors are shared and must not be modified.
func (s *Store) ListReplicas() []*pb.RangeReport {
	routes, tick := s.registry.listRoutes(), s.getTick()
	reports := make([]*pb.RangeReport, len(routes))
	for index, entry := range routes {
		current := entry.replica.getStatus()
		reports[index] = &pb.RangeReport{
			Location: s.makeLocation(&current), Size: current.size, LaggingStoreIds: slices.Clone(current.laggingStoreIDs), IsRecovering: current.isRecovering,
		}
		reports[index].Suspension, reports[index].IsDiverged = current.history.suspension, current.isDiverged
		reports[index].FailedStoreIds = slices.Clone(current.failedStoreIDs)
		if tick <= current.rateTick+2*ticksPerSecond {
			reports[index].RequestsPerSecond = current.requestRate
		}
	}
	return reports
}

// ReadLocal returns the applied state of the range that contains key, if this store believes that
// it leads the range. The state may be stale.
func (s *Store) ReadLocal(key keys.RangeKey) (statemachine.View, error) {
	if err := s.beginUse(); err != nil {
		return statemachine.View{}, &RedirectError{}
	}
	defer s.endUse()
	for {
		r := s.registry.findByKey(key)
		if r == nil {
			return statemachine.View{}, &RedirectError{}
		}
		if view, isInside, err := r.openView(key); isInside || s.isStopped() {
			return view, err
		}
		runtime.Gosched()
	}
}

// openView checks the bounds and opens the iterator under one lock. A split publishes the narrower
// span before its right side can apply anything, and a snapshot or removal first ends leadership.
func (r *replica) openView(key keys.RangeKey) (view statemachine.View, isInside bool, err error) {
	r.statusMutex.RLock()
	defer r.statusMutex.RUnlock()
	span := getSpan(r.status.descriptor)
	if isInside = span.Contains(key); !isInside || !r.status.isLeader || !r.status.history.isServing || r.store.isStopped() {
		return view, isInside, &RedirectError{Hints: []*pb.RangeLocation{r.store.makeLocation(&r.status)}}
	}
	iterator, err := r.store.db.NewIter(nil)
	return statemachine.View{Iterator: iterator, Span: span, State: r.status.machineState}, true, err
}
