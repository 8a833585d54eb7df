package slownode

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

const (
	normalLatency = time.Millisecond
	slowLatency   = 300 * time.Millisecond
	detectionTime = 4 * time.Second
)

type simulatedNode struct {
	name string
	// syncLatency is 0 for an idle disk. sendDelay applies to all messages, and extraDelays to single peers.
	syncLatency, sendDelay   time.Duration
	extraDelays              map[string]time.Duration
	isPaused, isCPUSaturated bool
	bootID                   uint64

	status *pb.NodeStatus
	totals *pb.SyncTotals
}

// simulation has one role. Its node 0 runs the controller.
type simulation struct {
	t        *testing.T
	nodes    []*simulatedNode
	detector Detector
	verdict  *Verdict
	now      time.Duration
	// probeCount and changeCount are totals over all evaluations.
	probeCount, changeCount int
}

func newSimulation(t *testing.T, nodeCount int) *simulation {
	s := &simulation{t: t, verdict: &Verdict{}, now: time.Hour}
	for index := range nodeCount {
		s.nodes = append(s.nodes, &simulatedNode{name: fmt.Sprint(index), syncLatency: normalLatency, bootID: 1, totals: &pb.SyncTotals{}})
	}
	s.runFor(2 * time.Second)
	return s
}

func getRoundTrip(from, to *simulatedNode) time.Duration {
	if from == to {
		return time.Microsecond
	}
	return normalLatency + from.sendDelay + to.sendDelay + from.extraDelays[to.name] + to.extraDelays[from.name]
}

func (s *simulation) makeStatus(index int) *pb.NodeStatus {
	n := s.nodes[index]
	if n.isPaused {
		return &pb.NodeStatus{Report: n.status.Report, HasReported: true, SilenceUs: n.status.SilenceUs + EvaluationInterval.Microseconds()}
	}
	if n.totals = n.totals.CloneVT(); n.syncLatency > 0 {
		n.totals.Count++
		n.totals.DurationUs += n.syncLatency.Microseconds()
	}
	latency := &pb.LatencyReport{HeartbeatUs: getRoundTrip(n, s.nodes[0]).Microseconds(), IsCpuSaturated: n.isCPUSaturated,
		OwnExclusions: s.verdict.Exclusions[n.name]}
	for _, address := range s.verdict.ProbeAddresses[n.name] {
		target := s.nodes[slices.IndexFunc(s.nodes, func(other *simulatedNode) bool { return other.name == address })]
		latency.Peers = append(latency.Peers, &pb.PeerLatency{Address: address, RoundTripUs: getRoundTrip(n, target).Microseconds()})
		s.probeCount++
	}
	return &pb.NodeStatus{HasReported: true, Report: &pb.NodeReport{Name: n.name, Address: n.name, BootId: n.bootID,
		StoreId: uint64(index + 1), Latency: latency, Disks: []*pb.DiskReport{{DiskId: 7, Syncs: n.totals}}}}
}

func (s *simulation) runFor(duration time.Duration) {
	for end := s.now + duration; s.now < end; {
		s.now += EvaluationInterval
		var statuses []*pb.NodeStatus
		for index, n := range s.nodes {
			n.status = s.makeStatus(index)
			statuses = append(statuses, n.status)
		}
		previous := s.listExcludedNames()
		s.verdict = s.detector.EvaluateNodes(statuses, 1, s.now)
		require.Less(s.t, 2*len(s.verdict.Exclusions), len(s.nodes), "excluded nodes must be a minority")
		if !slices.Equal(previous, s.listExcludedNames()) {
			s.changeCount++
		}
	}
}

func (s *simulation) listExcludedNames() []string {
	return slices.Sorted(maps.Keys(s.verdict.Exclusions))
}

func (s *simulation) requireExcluded(names ...string) {
	s.t.Helper()
	require.Equal(s.t, names, s.listExcludedNames())
}

var faults = map[pb.ExclusionCause]func(n *simulatedNode, isActive bool){
	pb.ExclusionCause_EXCLUSION_CAUSE_DISK: func(n *simulatedNode, isActive bool) {
		n.syncLatency = map[bool]time.Duration{false: normalLatency, true: slowLatency}[isActive]
	},
	pb.ExclusionCause_EXCLUSION_CAUSE_NETWORK: func(n *simulatedNode, isActive bool) {
		n.sendDelay = map[bool]time.Duration{true: slowLatency}[isActive]
	},
	pb.ExclusionCause_EXCLUSION_CAUSE_UNRESPONSIVE: func(n *simulatedNode, isActive bool) { n.isPaused = isActive },
}

func TestSlowNodeIsExcludedUntilItHasRecovered(t *testing.T) {
	for cause, setFault := range faults {
		for _, nodeCount := range []int{3, 4, 7, 1000} {
			t.Run(fmt.Sprintf("%v/%d", cause, nodeCount), func(t *testing.T) {
				s := newSimulation(t, nodeCount)
				require.Zero(t, s.probeCount, "a healthy cluster sends no probes")
				setFault(s.nodes[1], true)
				s.runFor(detectionTime)
				s.requireExcluded("1")
				require.Equal(t, cause, s.verdict.Exclusions["1"][0].Cause)
				s.runFor(3 * minHoldTime)
				setFault(s.nodes[1], false)
				s.runFor(minHoldTime - time.Second)
				s.requireExcluded("1")
				s.runFor(2 * time.Second)
				s.requireExcluded()
				require.Equal(t, 2, s.changeCount)
				require.LessOrEqual(t, s.probeCount, 2*maxObserverCount*int(detectionTime/EvaluationInterval))
			})
		}
	}
}

func TestSlowControllerIsExcludedAndAccusesNobody(t *testing.T) {
	for _, nodeCount := range []int{3, 7} {
		s := newSimulation(t, nodeCount)
		s.nodes[0].sendDelay = slowLatency
		s.runFor(detectionTime)
		s.requireExcluded("0")
	}
}

func TestOneSlowLinkExcludesNobody(t *testing.T) {
	for _, nodeCount := range []int{3, 7} {
		s := newSimulation(t, nodeCount)
		s.nodes[0].extraDelays = map[string]time.Duration{"1": slowLatency}
		s.runFor(time.Minute)
		require.Positive(t, s.probeCount)
		require.Zero(t, s.changeCount)
	}
}

func TestNothingIsExcludedIfHalfOfTheNodesAreSlow(t *testing.T) {
	for cause, setFault := range faults {
		for _, slowCount := range []int{3, 6} {
			s := newSimulation(t, 6)
			for _, n := range s.nodes[6-slowCount:] {
				setFault(n, true)
			}
			s.runFor(time.Minute)
			require.Zero(t, s.changeCount, "cause %v on %d nodes", cause, slowCount)
		}
	}
}

// With 20 disks a node, one slow disk in twenty puts one on every node.
func TestSlowDisksOfAllNodesAreExcluded(t *testing.T) {
	const nodeCount, diskCount = 24, 20
	var detector Detector
	var verdict *Verdict
	for round := range int64(detectionTime / EvaluationInterval) {
		statuses := make([]*pb.NodeStatus, nodeCount)
		for index := range statuses {
			report := &pb.NodeReport{Name: fmt.Sprint(index), Address: fmt.Sprint(index), BootId: 1}
			for diskID := range uint64(diskCount) {
				report.Disks = append(report.Disks, &pb.DiskReport{DiskId: diskID, Syncs: &pb.SyncTotals{Count: round, DurationUs: round * normalLatency.Microseconds()}})
			}
			report.Disks[index%diskCount].Syncs.DurationUs = round * slowLatency.Microseconds()
			statuses[index] = &pb.NodeStatus{HasReported: true, Report: report}
		}
		verdict = detector.EvaluateNodes(statuses, 1, time.Hour+time.Duration(round)*EvaluationInterval)
	}
	for index := range nodeCount {
		exclusions := verdict.Exclusions[fmt.Sprint(index)]
		require.Len(t, exclusions, 1)
		require.EqualValues(t, index%diskCount, exclusions[0].DiskId)
	}
}

func TestDifferentCausesShareTheMinority(t *testing.T) {
	s := newSimulation(t, 5)
	s.nodes[1].isPaused, s.nodes[2].syncLatency = true, slowLatency
	s.runFor(detectionTime)
	s.nodes[3].sendDelay = slowLatency
	s.runFor(time.Minute)
	s.requireExcluded("1", "2")
	s.nodes, s.verdict.ProbeAddresses = s.nodes[:4], nil
	s.runFor(time.Second)
	s.requireExcluded()
}

func TestOverloadExcludesNobody(t *testing.T) {
	s := newSimulation(t, 7)
	for _, n := range s.nodes {
		n.syncLatency, n.sendDelay = overloadedSyncLatency, overloadedRoundTrip
	}
	s.nodes[1].syncLatency, s.nodes[2].sendDelay, s.nodes[3].isPaused = 2*time.Second, time.Second, true
	s.runFor(time.Minute)
	require.Zero(t, s.changeCount)

	s = newSimulation(t, 7)
	s.nodes[1].syncLatency, s.nodes[1].sendDelay, s.nodes[1].isCPUSaturated = slowLatency, slowLatency, true
	s.runFor(time.Minute)
	require.Zero(t, s.changeCount)
}

func TestBriefOrSmallDelaysExcludeNobody(t *testing.T) {
	for cause, setFault := range faults {
		s := newSimulation(t, 7)
		s.nodes[2].syncLatency, s.nodes[3].sendDelay = minOutlierLatency*3/4, minOutlierLatency*3/4
		for range 20 {
			setFault(s.nodes[1], true)
			s.runFor(EvaluationInterval)
			setFault(s.nodes[1], false)
			s.runFor(5 * time.Second)
		}
		require.Zero(t, s.changeCount, "cause %v", cause)
	}
}

func TestDiskThatIsSlowOnlyUnderLoadReturnsEverLessOften(t *testing.T) {
	s := newSimulation(t, 4)
	var excludedTime time.Duration
	for range time.Hour / time.Second {
		if s.nodes[1].syncLatency = slowLatency; len(s.verdict.Exclusions) > 0 {
			s.nodes[1].syncLatency, excludedTime = normalLatency, excludedTime+time.Second
		}
		s.runFor(time.Second)
	}
	require.LessOrEqual(t, s.changeCount, 24)
	require.Greater(t, excludedTime, 59*time.Minute)
}

func TestExclusionSurvivesAControllerChangeButNoRestart(t *testing.T) {
	s := newSimulation(t, 3)
	s.nodes[1].sendDelay = slowLatency
	s.runFor(detectionTime)
	s.detector = Detector{}
	s.runFor(EvaluationInterval)
	s.requireExcluded("1")

	s.nodes[1].sendDelay, s.nodes[1].bootID = 0, 2
	s.runFor(EvaluationInterval)
	s.requireExcluded()
}

func TestHangingSyncCountsAsASample(t *testing.T) {
	s := newSimulation(t, 3)
	s.nodes[1].syncLatency, s.nodes[1].totals.RunningUs = 0, time.Second.Microseconds()
	s.runFor(detectionTime)
	s.requireExcluded("1")
	set := NewSet(s.verdict.Exclusions["1"])
	require.True(t, set.HasDisk("1", 7))
	require.False(t, set.HasDisk("1", 8) || set.HasNode("1") || set.HasDisk("2", 7))
}

// A starved controller handles heartbeats late and unevenly, which says nothing about their senders.
func TestSilenceWhileTheControllerIsStarvedExcludesNobody(t *testing.T) {
	s := newSimulation(t, 5)
	for round := range int64(20) {
		s.now += EvaluationInterval
		var statuses []*pb.NodeStatus
		for index := range s.nodes {
			statuses = append(statuses, s.makeStatus(index))
		}
		statuses[3].SilenceUs = round * EvaluationInterval.Microseconds()
		statuses[3].ControllerLostUs = statuses[3].SilenceUs * 13 / 14
		require.Empty(t, s.detector.EvaluateNodes(statuses, 1, s.now).Exclusions)
	}
}
