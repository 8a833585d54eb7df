package rangeplanner

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/backoff"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/slownode"
)

const (
	// reportDelay is how long the reports may take to show the result of a change.
	reportDelay   = 1500 * time.Millisecond
	minRetryDelay = 500 * time.Millisecond
	maxRetryDelay = 16 * time.Second

	// electionDuration is how long a range with a quorum may have no leader before that is a failure.
	electionDuration = 3 * time.Second

	transferTimeout = 10 * time.Second
	// A move times out after minMoveTimeout plus its size at minMoveRate bytes per second.
	minMoveTimeout = 2 * time.Minute
	minMoveRate    = 1 << 20
)

var retryBackoff = backoff.Policy[time.Duration]{Min: minRetryDelay, Max: maxRetryDelay}

// Change is a request for the caller to send, and then to pass to FinishChange.
type Change struct {
	LeaderAddress       string
	Request             *pb.ChangeRangeRequest
	Reason, Description string
	Timeout             time.Duration
	// Abandoned is closed when a store that the change needs has become silent.
	Abandoned chan struct{}

	leaderStoreID uint64
	// addedStoreIDs receive a snapshot, which occupies weight units of their concurrency limit.
	addedStoreIDs          []uint64
	addedBootIDs           []uint64
	startedAt              time.Duration
	weight                 int
	isRunning, isAbandoned bool
}

// history is what the Planner remembers about one range.
type history struct {
	// change is running, or has succeeded and is not reported yet.
	change *Change
	// idleAt is the earliest time of the next change.
	idleAt       time.Duration
	failureCount int
	lastFailure  error
	// loadMovedAt is the time of the last change for load; 0 if there was none.
	loadMovedAt time.Duration
	// failedSince is keyed by store ID.
	failedSince map[uint64]time.Duration

	loadEstimate
	// seenAt is the time of the last pass, and ledAt that of the first or of the last one with a leader.
	seenAt, ledAt time.Duration
}

// Planner is safe for concurrent use. Times are readings of one monotonic clock.
type Planner struct {
	mutex     sync.Mutex
	histories map[uint64]*history
	// responsiveSince holds, by boot ID, since when a store has sent heartbeats without a gap.
	responsiveSince map[uint64]time.Duration
	// refusals is keyed by store ID.
	refusals map[uint64]refusalHistory
	// targetFailures is keyed by boot ID.
	targetFailures map[uint64]targetFailure
	startedAt      time.Duration
	plannedAt      time.Duration
	hasStarted     bool
	runningCount   int
}

// New returns a Planner without history.
func New() *Planner {
	return &Planner{histories: make(map[uint64]*history), refusals: make(map[uint64]refusalHistory), targetFailures: make(map[uint64]targetFailure)}
}

// PlanChanges returns the changes to start now. It balances only if isComplete says that the
// topology has every range.
func (p *Planner) PlanChanges(topology *Topology, now time.Duration, isComplete bool) []*Change {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.hasStarted {
		p.hasStarted, p.startedAt = true, now
	}
	p.plannedAt = now
	pass := newPass(p, topology, now)
	pass.planRepairs()
	if isComplete {
		pass.planBalancing()
		maps.DeleteFunc(p.histories, func(_ uint64, known *history) bool { return known.seenAt != now && known.change == nil })
		maps.DeleteFunc(p.refusals, func(storeID uint64, _ refusalHistory) bool { return topology.byStoreID[storeID] == nil })
		maps.DeleteFunc(p.targetFailures, func(_ uint64, known targetFailure) bool { return now >= known.retryAt+maxReplacementDelay })
	}
	return pass.changes
}

// FinishChange records the result of a change.
func (p *Planner) FinishChange(change *Change, err error, now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	known := p.histories[change.Request.RangeId]
	change.isRunning = false
	p.runningCount--
	if storeID := change.Request.TransferToStoreId; storeID != 0 {
		p.recordTransfer(storeID, err, now)
	}
	p.recordMove(change, err, now)
	if known.lastFailure = err; err == nil {
		known.failureCount, known.idleAt = 0, now+reportDelay
		return
	}
	known.change, known.idleAt = nil, now+retryBackoff.GetDelay(known.failureCount)
	known.failureCount++
}

// GetRunningCount returns the number of changes that have not been finished.
func (p *Planner) GetRunningCount() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.runningCount
}

// IsUnavailable reports whether a range has lost its quorum, or has had no leader for longer than
// the election after a split or a transfer takes.
func (p *Planner) IsUnavailable(report *pb.RangeReport, health RangeHealth) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.histories[report.Location.Range.RangeId].isUnavailable(report, health)
}

func (h *history) isUnavailable(report *pb.RangeReport, health RangeHealth) bool {
	isElecting := report.Location.LeaderStoreId == 0 && (h == nil || h.seenAt-h.ledAt < electionDuration)
	return !health.HasQuorum || !health.HasLeader && !isElecting
}

// FillProgress sets the remaining counts and the blocking cause of a node's drain or decommission.
// Replicas of the node's earlier stores, and those that a change is adding, count too.
func (p *Planner) FillProgress(topology *Topology, node *pb.NodeStatus, progress *pb.NodeProgress) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isLeaving := IsLeaving(node)
	hasAddress := func(replica *pb.ReplicaDescriptor) bool { return replica.Address == node.Report.Address }
	for _, report := range topology.Ranges {
		descriptor, known := report.Location.Range, p.histories[report.Location.Range.RangeId]
		isLeader := report.Location.LeaderStoreId == node.Report.StoreId
		hasReplica := slices.ContainsFunc(descriptor.Replicas, hasAddress) ||
			known != nil && known.change != nil && slices.ContainsFunc(known.change.Request.Voters, hasAddress)
		if isLeader {
			progress.RemainingLeaderCount++
		}
		if isLeaving && hasReplica {
			progress.RemainingReplicaCount++
		}
		if progress.BlockingCause != "" || !isLeader && (!isLeaving || !hasReplica) {
			continue
		}
		switch health := topology.AssessRange(report); {
		case known.isUnavailable(report, health):
			progress.BlockingCause = fmt.Sprintf("range %016x is unavailable: %s", descriptor.RangeId, strings.Join(health.Causes, ", "))
		case known != nil && known.failureCount > 1:
			progress.BlockingCause = fmt.Sprintf("range %016x: %d changes failed: %v", descriptor.RangeId, known.failureCount, known.lastFailure)
		case !isLeaving && !slices.ContainsFunc(descriptor.Replicas, func(replica *pb.ReplicaDescriptor) bool { return topology.canLead(report, replica) }):
			progress.BlockingCause = fmt.Sprintf("range %016x has no current replica on a live, active node that all clients reach, "+
				"that has disk space, and that is not still avoided after a restart or as slow", descriptor.RangeId)
		}
	}
	if progress.RemainingReplicaCount > 0 {
		if err := topology.CheckDecommission(node.Report.Name); err != nil {
			progress.BlockingCause = err.Error()
		}
	}
}

func (t *Topology) canLead(report *pb.RangeReport, replica *pb.ReplicaDescriptor) bool {
	// A full or partially isolated target would return the leadership to a draining store that serves more requests.
	leader, target := t.byStoreID[report.Location.LeaderStoreId], t.byStoreID[replica.StoreId]
	if canLeadWhileDraining(leader, target) && (slownode.GetReportedCondition(target).BlocksNewData() || isPartiallyIsolated(target) && !isPartiallyIsolated(leader)) {
		return false
	}
	// So would a target with an outdated exclusion. Moving the system range there ends each term before it publishes a new list.
	if len(target.GetReport().GetLatency().GetOwnExclusions()) > 0 {
		return false
	}
	return isCurrentVoter(report, replica) && isEligible(target) && !isSlow(target)
}

func isCurrentVoter(report *pb.RangeReport, replica *pb.ReplicaDescriptor) bool {
	return replica.Role == pb.ReplicaRole_REPLICA_ROLE_VOTER && !slices.Contains(report.LaggingStoreIds, replica.StoreId)
}

// canLeadWhileDraining reports whether node is draining, and would serve reads and writes as a leader. A partially isolated
// node does not replace an alternative that all clients reach, which serves their reads even with a full disk.
func canLeadWhileDraining(node, alternative *pb.NodeStatus) bool {
	return node.GetState() == pb.NodeState_NODE_STATE_DRAINING && isResponsive(node) && !isSlow(node) &&
		!slownode.GetReportedCondition(node).IsFull && (!isPartiallyIsolated(node) || isPartiallyIsolated(alternative))
}

// lacksSpaceFor reports whether there are eligible stores without a replica of the range, and it fits on none of them.
// It is false during a membership change, whose target already has a replica.
func (t *Topology) lacksSpaceFor(report *pb.RangeReport) (lacksSpace bool) {
	for _, replica := range report.Location.Range.Replicas {
		if replica.Role != pb.ReplicaRole_REPLICA_ROLE_VOTER {
			return false
		}
	}
	for _, node := range t.nodes {
		if isEligible(node) && findReplica(report.Location.Range.Replicas, node.Report.StoreId) == nil {
			if (&store{node: node}).hasSpaceFor(&placement{report: report}) {
				return false
			}
			lacksSpace = true
		}
	}
	return lacksSpace
}

// observeRange returns the history of a range, updated with its report.
func (p *Planner) observeRange(report *pb.RangeReport, now time.Duration) *history {
	known := p.histories[report.Location.Range.RangeId]
	if known == nil {
		known = &history{seenAt: now, ledAt: now}
		p.histories[report.Location.Range.RangeId] = known
	}
	known.recordRate(report, now-known.seenAt)
	known.recordFailedStores(report, now)
	if known.change != nil && !known.change.isRunning && now >= known.idleAt {
		known.change = nil
	}
	if known.seenAt = now; report.Location.LeaderStoreId != 0 {
		known.ledAt = now
	}
	return known
}
