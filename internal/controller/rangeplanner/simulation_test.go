package rangeplanner

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const simulationStep = 250 * time.Millisecond

// simulation executes a Planner's changes on a model of the ranges, and checks each one against
// the package's invariants. The Planner sees reports that are up to two steps old.
type simulation struct {
	t        testing.TB
	random   *rand.Rand
	planner  *Planner
	settings *pb.Settings
	now      time.Duration
	nodes    []*pb.NodeStatus
	// ranges[i] has range ID i. Reports are replaced, never modified.
	ranges, reported []*pb.RangeReport
	running          map[*Change]time.Duration
	// failurePercent of the moves are interrupted, leaving learners or a joint configuration.
	failurePercent           int
	moveCount, transferCount int
	nextID                   uint64
	// slowStoreID has not applied its logs, so every transfer to it is refused. No report shows that.
	slowStoreID          uint64
	refusedTransferCount int
	// unreachableStoreID sends heartbeats, but every move to it fails.
	unreachableStoreID uint64
}

func newSimulation(t testing.TB, seed uint64, nodeCount, rangeCount int) *simulation {
	s := &simulation{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), planner: New(), running: map[*Change]time.Duration{},
		settings: &pb.Settings{RepairDelayUs: time.Hour.Microseconds()},
	}
	s.addNodes(nodeCount)
	for index := range rangeCount {
		descriptor := &pb.RangeDescriptor{RangeId: uint64(index), StartKey: keys.MakeObjectKey(uint64(index), ""), Generation: 1}
		if index == 0 {
			descriptor.StartKey = keys.MakeSystemKey()
		}
		for _, nodeIndex := range s.random.Perm(nodeCount)[:min(nodeCount, 3)] {
			report := s.nodes[nodeIndex].Report
			descriptor.Replicas = append(descriptor.Replicas, &pb.ReplicaDescriptor{StoreId: report.StoreId, Address: report.Address})
		}
		s.ranges = append(s.ranges, &pb.RangeReport{
			Location: &pb.RangeLocation{Range: descriptor, LeaderStoreId: descriptor.Replicas[0].StoreId}, Size: s.random.Int64N(32 << 20),
		})
	}
	s.reported = slices.Clone(s.ranges)
	return s
}

func (s *simulation) addNodes(count int) {
	for range count {
		name := fmt.Sprintf("metadata-%d", len(s.nodes))
		node := &pb.NodeStatus{Report: &pb.NodeReport{Name: name, Address: name + ":1"}, IsLive: true, HasReported: true}
		s.wipeStore(node)
		s.nodes = append(s.nodes, node)
	}
}

func (s *simulation) wipeStore(node *pb.NodeStatus) {
	s.nextID++
	node.Report.StoreId, node.Report.BootId = s.nextID, s.nextID
}

func (s *simulation) getTopology() *Topology { return NewTopology(s.nodes, s.ranges, s.settings) }

func (s *simulation) updateRange(index int, update func(*pb.RangeReport)) {
	s.ranges[index] = s.ranges[index].CloneVT()
	update(s.ranges[index])
}

// failOverController forgets the Planner's state. Running changes end as interrupted.
func (s *simulation) failOverController() {
	s.planner, s.running = New(), map[*Change]time.Duration{}
}

func (s *simulation) runFor(duration time.Duration) {
	for end := s.now + duration; s.now < end; s.now += simulationStep {
		topology := s.getTopology()
		for _, node := range s.nodes {
			if node.SilenceUs += simulationStep.Microseconds(); node.IsLive {
				node.SilenceUs = 0
			}
		}
		s.electLeaders(topology)
		s.finishChanges(topology)
		for _, change := range s.planner.PlanChanges(NewTopology(s.nodes, s.reported, s.settings), s.now, true) {
			s.startChange(topology, change)
		}
		if s.now%(2*simulationStep) == 0 {
			s.reported = slices.Clone(s.ranges)
		}
	}
}

func (s *simulation) electLeaders(topology *Topology) {
	for index, report := range s.ranges {
		leader := findReplica(report.Location.Range.Replicas, report.Location.LeaderStoreId)
		if leader != nil && isResponsive(topology.byStoreID[leader.StoreId]) || !topology.AssessRange(report).HasQuorum {
			continue
		}
		for _, replica := range report.Location.Range.Replicas {
			if IsVoter(replica) && isResponsive(topology.byStoreID[replica.StoreId]) {
				s.updateRange(index, func(updated *pb.RangeReport) { updated.Location.LeaderStoreId = replica.StoreId })
			}
		}
	}
}

func (s *simulation) startChange(topology *Topology, change *Change) {
	request := change.Request
	descriptor := s.ranges[request.RangeId].Location.Range
	for other := range s.running {
		if other.Request.RangeId == request.RangeId {
			s.t.Fatalf("range %d has two running changes", request.RangeId)
		}
	}
	if request.Generation != descriptor.Generation {
		s.planner.FinishChange(change, errors.New("stale generation"), s.now)
		return
	}
	s.running[change] = s.now
	if request.Voters == nil {
		return
	}
	s.running[change] += time.Duration(s.random.IntN(4)) * simulationStep
	voterCount := countVoters(descriptor)
	require.GreaterOrEqual(s.t, len(request.Voters), min(voterCount, topology.getRequiredCount(voterCount, topology.memberCount)))
	addresses := map[string]bool{}
	s.updateRange(int(request.RangeId), func(updated *pb.RangeReport) {
		for _, voter := range request.Voters {
			require.False(s.t, addresses[voter.Address], "range %d gets two voters at %s", request.RangeId, voter.Address)
			addresses[voter.Address] = true
			if findReplica(descriptor.Replicas, voter.StoreId) == nil {
				node := topology.byStoreID[voter.StoreId]
				require.True(s.t, isResponsive(node) && !IsLeaving(node), "target %v", node)
				learner := &pb.ReplicaDescriptor{StoreId: voter.StoreId, Address: voter.Address, Role: pb.ReplicaRole_REPLICA_ROLE_LEARNER}
				updated.Location.Range.Replicas = append(updated.Location.Range.Replicas, learner)
				updated.Location.Range.Generation++
			}
		}
	})
}

func (s *simulation) finishChanges(topology *Topology) {
	var due []*Change
	for change, finishAt := range s.running {
		if finishAt <= s.now {
			due = append(due, change)
		}
	}
	slices.SortFunc(due, func(left, right *Change) int { return int(left.Request.RangeId) - int(right.Request.RangeId) })
	for _, change := range due {
		delete(s.running, change)
		var err error
		s.updateRange(int(change.Request.RangeId), func(updated *pb.RangeReport) { err = s.applyChange(topology, change, updated) })
		s.planner.FinishChange(change, err, s.now)
	}
}

func (s *simulation) applyChange(topology *Topology, change *Change, report *pb.RangeReport) error {
	request, descriptor := change.Request, report.Location.Range
	for _, storeID := range append([]uint64{change.leaderStoreID}, change.addedStoreIDs...) {
		if !isResponsive(topology.byStoreID[storeID]) || !topology.AssessRange(report).HasQuorum {
			return errors.New("unreachable")
		}
	}
	if request.SplitKey != nil {
		descriptor.Generation++
		right := report.CloneVT()
		right.Location.Range.RangeId, right.Location.Range.StartKey, descriptor.EndKey = uint64(len(s.ranges)), request.SplitKey, request.SplitKey
		s.ranges = append(s.ranges, right)
		return nil
	}
	if request.TransferToStoreId != 0 {
		if request.TransferToStoreId == s.slowStoreID {
			s.refusedTransferCount++
			return object.NewError(object.ServiceUnavailable, "store %x has not applied the log", s.slowStoreID)
		}
		s.transferCount++
		report.Location.LeaderStoreId = request.TransferToStoreId
		return nil
	}
	if slices.Contains(change.addedStoreIDs, s.unreachableStoreID) {
		return object.NewError(object.ServiceUnavailable, "store %x does not respond", s.unreachableStoreID)
	}
	if s.random.IntN(100) >= s.failurePercent {
		s.moveCount++
		descriptor.Replicas = request.Voters
		descriptor.Generation++
		return nil
	}
	isJoint := slices.ContainsFunc(descriptor.Replicas, func(replica *pb.ReplicaDescriptor) bool {
		return replica.Role > pb.ReplicaRole_REPLICA_ROLE_LEARNER
	})
	if !isJoint && s.random.IntN(2) == 0 {
		descriptor.Generation++
		for _, replica := range descriptor.Replicas {
			if isKept := findReplica(request.Voters, replica.StoreId) != nil; isKept && !IsVoter(replica) {
				replica.Role = pb.ReplicaRole_REPLICA_ROLE_INCOMING_VOTER
			} else if !isKept && IsVoter(replica) {
				replica.Role = pb.ReplicaRole_REPLICA_ROLE_OUTGOING_VOTER
			}
		}
	}
	return errors.New("interrupted")
}

// runUntilIdle returns the simulated time until the last change, after which 40 s pass without one.
func (s *simulation) runUntilIdle() time.Duration {
	startedAt, activeAt := s.now, s.now
	for s.now-activeAt < 40*time.Second {
		s.runFor(simulationStep)
		if len(s.running) > 0 {
			activeAt = s.now
		}
		require.Less(s.t, s.now-startedAt, 30*time.Minute, "the planner does not become idle")
	}
	return activeAt - startedAt
}

type nodeTotals struct{ replicaCount, leaderCount, leaderLoad float64 }

func (s *simulation) getTotals(node *pb.NodeStatus) (totals nodeTotals) {
	for _, report := range s.ranges {
		if findReplica(report.Location.Range.Replicas, node.Report.StoreId) != nil {
			totals.replicaCount++
		}
		if report.Location.LeaderStoreId == node.Report.StoreId {
			totals.leaderCount++
			totals.leaderLoad += float64(report.RequestsPerSecond)
		}
	}
	return totals
}

// requireEven checks a measure of each eligible node against 15% of the mean, or against 1 if that is more.
func (s *simulation) requireEven(measure func(nodeTotals) float64) {
	s.t.Helper()
	var values []float64
	sum := 0.0
	for _, node := range s.nodes {
		if isEligible(node) {
			values = append(values, measure(s.getTotals(node)))
			sum += values[len(values)-1]
		}
	}
	mean := sum / float64(len(values))
	for _, value := range values {
		require.InDelta(s.t, mean, value, max(1, 0.15*mean), "values %v", values)
	}
}

func (s *simulation) requireEvenCounts() {
	s.t.Helper()
	s.requireEven(func(totals nodeTotals) float64 { return totals.replicaCount })
	s.requireEven(func(totals nodeTotals) float64 { return totals.leaderCount })
}

func (s *simulation) requireFullReplication(replicaCount int) {
	s.t.Helper()
	topology := s.getTopology()
	for _, report := range s.ranges {
		health := topology.AssessRange(report)
		require.Empty(s.t, health.Causes, "range %v", report)
		require.Len(s.t, report.Location.Range.Replicas, replicaCount)
		require.Equal(s.t, replicaCount, countVoters(report.Location.Range))
	}
}
