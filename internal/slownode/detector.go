// Package slownode finds the nodes and disks that are much slower than their peers. A Monitor on each
// node adds measurements to its heartbeats, and the controller's Detector turns them into exclusions.
//
// Invariants:
//
//  1. An exclusion is only a preference. No quorum, copy count or placement rule depends on it.
//  2. The excluded nodes, silent ones included, are a minority of their role. An excluded disk counts as its share of its node.
//  3. A disk is judged by its own node. Round trips are judged by a majority of at least two other nodes.
//  4. No exclusion begins while the median of the role is high.
//  5. Nodes measure round trips with probes only while a heartbeat's round trip is an outlier, and a bounded number of them.
package slownode

import (
	"cmp"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/starvation"
)

// EvaluationInterval is the time between two calls of Detector.EvaluateNodes.
const EvaluationInterval = 500 * time.Millisecond

const (
	// A role is overloaded from these medians.
	overloadedRoundTrip   = 25 * time.Millisecond
	overloadedSyncLatency = 100 * time.Millisecond
	// maxSilence allows for one late heartbeat.
	maxSilence        = 1200 * time.Millisecond
	maxStarvedSilence = 5 * maxSilence
	// syncSampleLifetime is how long the last sample of an idle disk counts toward the baseline.
	syncSampleLifetime = 30 * time.Second
	minMeasuredCount   = 3
	// suspicionTime is how long a node is probed after a heartbeat whose round trip was an outlier.
	suspicionTime    = 3 * time.Second
	minObserverCount = 2
	maxObserverCount = 5
	maxSuspectCount  = 16
)

// Verdict is the immutable result of one evaluation. Its maps are keyed by node name.
type Verdict struct {
	Exclusions     map[string][]*pb.Exclusion
	ProbeAddresses map[string][]string
}

// Detector holds the history of one controller term. Its zero value is ready. It is not safe for concurrent use.
type Detector struct{ nodes map[string]*nodeState }

// nodeState lasts for one boot of a node.
type nodeState struct {
	status           *pb.NodeStatus
	hasNewReport     bool
	silence, network signal
	disks            []*diskState
	suspectedUntil   time.Duration
}

type diskState struct {
	signal
	totals       *pb.SyncTotals
	sample       time.Duration
	sampledAt    time.Duration
	hasNewSample bool
}

// EvaluateNodes takes one sample of every registered node. now is a monotonic time.
func (d *Detector) EvaluateNodes(statuses []*pb.NodeStatus, controllerStoreID uint64, now time.Duration) *Verdict {
	nodes, byRole := make(map[string]*nodeState, len(statuses)), map[pb.NodeRole][]*nodeState{}
	for _, status := range statuses {
		report := status.Report
		if report.Address == "" || status.State == pb.NodeState_NODE_STATE_DECOMMISSIONED {
			continue
		}
		n := d.nodes[report.Name]
		if n == nil || n.status.Report.BootId != report.BootId {
			n = &nodeState{silence: signal{cause: pb.ExclusionCause_EXCLUSION_CAUSE_UNRESPONSIVE},
				network: signal{cause: pb.ExclusionCause_EXCLUSION_CAUSE_NETWORK}}
		}
		n.observeStatus(status, now)
		nodes[report.Name], byRole[report.Role] = n, append(byRole[report.Role], n)
	}
	d.nodes = nodes
	verdict := &Verdict{Exclusions: map[string][]*pb.Exclusion{}, ProbeAddresses: map[string][]string{}}
	for _, peers := range byRole {
		scoreDisks(peers, now)
		scoreHeartbeats(peers, controllerStoreID, now)
		scoreProbes(peers, now)
		updateExclusions(peers, now)
		assignProbes(peers, verdict.ProbeAddresses, now)
		for _, n := range peers {
			if exclusions := n.listExclusions(); len(exclusions) > 0 {
				verdict.Exclusions[n.status.Report.Name] = exclusions
			}
		}
	}
	return verdict
}

func (n *nodeState) observeStatus(status *pb.NodeStatus, now time.Duration) {
	isFirstReport := status.HasReported && !n.status.GetHasReported()
	n.hasNewReport, n.status = status.HasReported && status.Report != n.status.GetReport(), status
	disks := make([]*diskState, 0, len(status.Report.Disks))
	for _, report := range status.Report.Disks {
		if report.IsFailed || report.Syncs == nil {
			continue
		}
		disk := n.findDisk(report.DiskId, len(disks))
		if disk == nil {
			disk = &diskState{signal: signal{cause: pb.ExclusionCause_EXCLUSION_CAUSE_DISK, diskID: report.DiskId}, totals: report.Syncs}
		}
		disk.takeSample(report.Syncs, now)
		disks = append(disks, disk)
	}
	n.disks = disks
	if !isFirstReport {
		return
	}
	for _, exclusion := range status.Report.Latency.GetOwnExclusions() {
		for _, s := range n.listSignals() {
			if s.cause == exclusion.Cause && s.diskID == exclusion.DiskId && exclusion.BootId == status.Report.BootId {
				s.adoptExclusion(exclusion, now)
			}
		}
	}
}

// findDisk returns nil for a new disk. A disk keeps its index unless an earlier one of the report has failed or returned.
func (n *nodeState) findDisk(diskID uint64, expectedIndex int) *diskState {
	for offset := range n.disks {
		if disk := n.disks[(expectedIndex+offset)%len(n.disks)]; disk.diskID == diskID {
			return disk
		}
	}
	return nil
}

// takeSample uses the mean of the syncs since the last report or, if none has finished, the age of a long one.
func (d *diskState) takeSample(totals *pb.SyncTotals, now time.Duration) {
	count, runningAge := totals.Count-d.totals.Count, clock.ConvertMicroseconds(totals.RunningUs)
	d.hasNewSample = count > 0 || totals != d.totals && runningAge >= EvaluationInterval
	if count > 0 {
		d.sample, d.sampledAt = max(1, clock.ConvertMicroseconds((totals.DurationUs-d.totals.DurationUs)/count)), now
	} else if d.hasNewSample {
		d.sample, d.sampledAt = runningAge, now
	}
	d.totals = totals
}

func (n *nodeState) listSignals() []*signal {
	signals := []*signal{&n.silence, &n.network}
	signals = slices.Grow(signals, len(n.disks))
	for _, disk := range n.disks {
		signals = append(signals, &disk.signal)
	}
	return signals
}

func (n *nodeState) listExclusions() (exclusions []*pb.Exclusion) {
	for _, s := range n.listSignals() {
		if s.exclusion != nil {
			exclusions = append(exclusions, s.exclusion)
		}
	}
	return exclusions
}

func (n *nodeState) getSchedulingDelay() time.Duration {
	return clock.ConvertMicroseconds(n.status.Report.SchedulingDelayUs)
}

func (n *nodeState) isUnresponsive() bool {
	silence := clock.ConvertMicroseconds(n.status.SilenceUs - n.status.ControllerLostUs)
	return silence > min(starvation.ExtendTimeout(maxSilence, n.getSchedulingDelay()), maxStarvedSilence)
}

// isCPUSaturated includes a node that shares its cores with other processes.
func (n *nodeState) isCPUSaturated() bool {
	return n.status.Report.Latency.GetIsCpuSaturated() || starvation.GetSlowdown(n.getSchedulingDelay()) > 1
}

func (n *nodeState) getRoundTrip() time.Duration {
	return clock.ConvertMicroseconds(n.status.Report.Latency.GetHeartbeatUs())
}

func scoreDisks(peers []*nodeState, now time.Duration) {
	var samples []time.Duration
	for _, n := range peers {
		for _, disk := range n.disks {
			if disk.sample > 0 && now-disk.sampledAt < syncSampleLifetime {
				samples = append(samples, disk.sample)
			}
		}
	}
	baseline := computeBaseline(samples)
	isOverloaded := baseline >= overloadedSyncLatency || len(samples) < minMeasuredCount
	for _, n := range peers {
		for _, disk := range n.disks {
			if disk.hasNewSample {
				disk.addLatency(disk.sample, baseline, isOverloaded || n.isCPUSaturated(), now)
			}
		}
	}
}

// scoreHeartbeats scores silence, and selects the nodes to probe. A slow heartbeat alone excludes nobody,
// because either of its ends may be the cause: if most are slow, the controller is the suspect.
func scoreHeartbeats(peers []*nodeState, controllerStoreID uint64, now time.Duration) {
	var roundTrips []time.Duration
	for _, n := range peers {
		if !n.isUnresponsive() && n.getRoundTrip() > 0 {
			roundTrips = append(roundTrips, n.getRoundTrip())
		}
	}
	baseline := computeBaseline(roundTrips)
	for _, n := range peers {
		isAbnormal := n.isUnresponsive() && (baseline < overloadedRoundTrip || n.silence.exclusion != nil)
		n.silence.addSample(isAbnormal, clock.ConvertMicroseconds(n.status.SilenceUs), baseline, now)
		switch {
		case !n.hasNewReport:
		case n.network.exclusion != nil:
			n.network.addLatency(n.getRoundTrip(), baseline, false, now)
		case isOutlier(n.getRoundTrip(), baseline), n.status.Report.StoreId == controllerStoreID && baseline >= minOutlierLatency:
			n.suspectedUntil = now + suspicionTime
		}
	}
}

func (n *nodeState) isSuspect(now time.Duration) bool {
	return now < n.suspectedUntil && n.network.exclusion == nil
}

// scoreProbes compares the round trip to each suspect that a majority of the observers has measured
// with the round trips among the observers.
func scoreProbes(peers []*nodeState, now time.Duration) {
	observers, byAddress := selectObservers(peers, now), map[string][]time.Duration{}
	for _, observer := range observers {
		for _, peer := range observer.status.Report.Latency.GetPeers() {
			byAddress[peer.Address] = append(byAddress[peer.Address], clock.ConvertMicroseconds(peer.RoundTripUs))
		}
	}
	var references []time.Duration
	for _, observer := range observers {
		references = append(references, byAddress[observer.status.Report.Address]...)
	}
	baseline := computeBaseline(references)
	for _, n := range peers {
		roundTrips, majority := byAddress[n.status.Report.Address], max(minObserverCount, len(observers)/2+1)
		if n.isSuspect(now) && len(roundTrips) >= majority && len(references) > 0 {
			slices.Sort(roundTrips)
			n.network.addLatency(roundTrips[len(roundTrips)-majority], baseline, baseline >= overloadedRoundTrip || n.isCPUSaturated(), now)
		} else if !n.isSuspect(now) && n.network.exclusion == nil {
			n.network.score = 0
		}
	}
}

func selectObservers(peers []*nodeState, now time.Duration) (observers []*nodeState) {
	for _, n := range peers {
		if len(observers) < maxObserverCount && n.status.HasReported && !n.isUnresponsive() && !n.isSuspect(now) && n.network.exclusion == nil {
			observers = append(observers, n)
		}
	}
	return observers
}

// assignProbes has each observer probe the slowest suspects and the next observer.
func assignProbes(peers []*nodeState, probeAddresses map[string][]string, now time.Duration) {
	suspects := slices.DeleteFunc(slices.Clone(peers), func(n *nodeState) bool { return !n.isSuspect(now) })
	observers := selectObservers(peers, now)
	if len(suspects) == 0 || len(observers) < minObserverCount {
		return
	}
	slices.SortStableFunc(suspects, func(left, right *nodeState) int {
		return cmp.Or(cmp.Compare(right.network.score, left.network.score), cmp.Compare(right.getRoundTrip(), left.getRoundTrip()))
	})
	for index, observer := range observers {
		addresses := []string{observers[(index+1)%len(observers)].status.Report.Address}
		for _, suspect := range suspects[:min(len(suspects), maxSuspectCount)] {
			addresses = append(addresses, suspect.status.Report.Address)
		}
		probeAddresses[observer.status.Report.Name] = addresses
	}
}

// getShare returns the fraction of the node that its selected signals cover. A disk covers only its part of the node's disks.
func (n *nodeState) getShare(isSelected func(*signal) bool) float64 {
	if isSelected(&n.silence) || isSelected(&n.network) {
		return 1
	}
	selectedCount := 0
	for _, disk := range n.disks {
		if isSelected(&disk.signal) {
			selectedCount++
		}
	}
	return float64(selectedCount) / float64(max(1, len(n.disks)))
}

// updateExclusions begins the due exclusions only if all of them together leave a majority.
func updateExclusions(peers []*nodeState, now time.Duration) {
	var excludedShare, plannedShare float64
	for _, n := range peers {
		for _, s := range n.listSignals() {
			if now-s.abnormalAt >= cmp.Or(s.holdTime, minHoldTime) {
				s.endExclusion(now)
				s.score = min(s.score, 1) // An idle disk needs new samples.
			}
		}
		excludedShare += n.getShare(func(s *signal) bool { return s.exclusion != nil })
		plannedShare += n.getShare(func(s *signal) bool { return s.exclusion != nil || s.isDue() })
	}
	half := float64(len(peers)) / 2
	for _, n := range peers {
		for _, s := range n.listSignals() {
			if excludedShare >= half {
				s.endExclusion(now)
			} else if s.isDue() && plannedShare < half {
				s.beginExclusion(n.status.Report, now)
			}
		}
	}
}
