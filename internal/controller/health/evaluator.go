package health

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/lease"
	"github.com/rangestore/rangestore/internal/controller/nodes"
	"github.com/rangestore/rangestore/internal/controller/rangeplanner"
	"github.com/rangestore/rangestore/internal/controller/recovery"
	"github.com/rangestore/rangestore/internal/controller/term"
	"github.com/rangestore/rangestore/internal/controller/timeline"
	"github.com/rangestore/rangestore/internal/keyring"
	"github.com/rangestore/rangestore/internal/pb"
)

// Term is the part of *term.Term that this package uses.
type Term interface {
	GetClusterID() uint64
	GetClusterVersion() clusterversion.Version
	GetContext() context.Context
	GetState() *term.State
	GetStoreID() uint64
	ProposeCommand(command *pb.SystemCommand) (*pb.SystemResult, error)
	SleepFor(duration time.Duration) bool
}

// VolumePlanner is the part of *volumeplanner.Planner that this package uses.
type VolumePlanner interface {
	GetStatus() *pb.VolumeStatus
	CheckStop(addresses ...string) error
}

// Sites is the part of *sites.Manager that this package uses.
type Sites interface {
	ListImports() []*pb.ImportStatus
	ListLinks() []*pb.LinkStatus
	SummarizeLinks(links []*pb.LinkStatus) []*pb.PeerSummary
}

// Options holds the dependencies of an Evaluator.
type Options struct {
	Term        Term
	Clock       clock.Clock
	Nodes       *nodes.Registry
	Timeline    *timeline.Timeline
	Lease       *lease.Renewer
	Witnesses   *lease.SetManager
	Keyring     *keyring.Keyring
	Reconciler  *recovery.Reconciler
	NodeStates  *nodes.StateManager
	SlowNodes   *nodes.SlowNodeMonitor
	Ranges      *rangeplanner.Planner
	Volumes     VolumePlanner
	Sites       Sites
	GetTopology func() *rangeplanner.Topology
	// ProbeRanges calls rangeprobe.Method.
	ProbeRanges func(ctx context.Context, address string, request *pb.RangeProbeRequest) (*pb.RangeProbeResponse, error)
}

// Evaluator computes the cluster status, and whether a node is safe to stop.
type Evaluator struct {
	term        Term
	clock       clock.Clock
	nodes       *nodes.Registry
	timeline    *timeline.Timeline
	lease       *lease.Renewer
	witnesses   *lease.SetManager
	keyring     *keyring.Keyring
	reconciler  *recovery.Reconciler
	nodeStates  *nodes.StateManager
	slowNodes   *nodes.SlowNodeMonitor
	ranges      *rangeplanner.Planner
	volumes     VolumePlanner
	sites       Sites
	getTopology func() *rangeplanner.Topology
	probeRanges func(context.Context, string, *pb.RangeProbeRequest) (*pb.RangeProbeResponse, error)

	archive archiveMonitor
	// partitionedSpans are those that storage nodes have read in the last round of RunRangeProbes, or nil before the first.
	partitionedSpans atomic.Pointer[spanSet]
}

// New returns the Evaluator of one term.
func New(options Options) *Evaluator {
	return &Evaluator{
		term:        options.Term,
		clock:       options.Clock,
		nodes:       options.Nodes,
		timeline:    options.Timeline,
		lease:       options.Lease,
		witnesses:   options.Witnesses,
		keyring:     options.Keyring,
		reconciler:  options.Reconciler,
		nodeStates:  options.NodeStates,
		slowNodes:   options.SlowNodes,
		ranges:      options.Ranges,
		volumes:     options.Volumes,
		sites:       options.Sites,
		getTopology: options.GetTopology,
		probeRanges: options.ProbeRanges,
	}
}

// ObserveArchive updates the lag of the ranges that no leader reports.
func (e *Evaluator) ObserveArchive(nodes []*pb.NodeStatus, topology *rangeplanner.Topology, now time.Duration) {
	e.archive.observeCluster(nodes, topology, now)
}

// GetStatus runs all health checks.
func (e *Evaluator) GetStatus() *pb.ClusterStatus {
	sample := e.term.GetState().Sample
	now, topology := e.timeline.GetTime(sample), e.getTopology()
	status := &pb.ClusterStatus{
		Nodes: e.nodes.ListNodes(), RangeCount: uint64(len(topology.Ranges)), Volumes: e.volumes.GetStatus(),
		ClusterId: e.term.GetClusterID(), Time: sample, SampleAgeUs: now.ElapsedUs,
		RunningChangeCount: uint32(e.ranges.GetRunningCount()), ClusterVersion: e.term.GetClusterVersion(),
	}
	status.ToleratedWitnessFailureCount = new(uint32(e.lease.CountToleratedFailures(status.Nodes)))
	status.DailyGrowthBytes = computeDailyGrowth(e.term.GetState().GrowthSamples)
	requestRates := make(map[uint64]uint64)
	for _, report := range topology.Ranges {
		requestRates[report.Location.LeaderStoreId] += uint64(report.RequestsPerSecond)
	}
	localStoreID := e.term.GetStoreID()

	var checks checkList
	if spans := e.partitionedSpans.Load(); spans != nil {
		checks.partitionedSpans = *spans
	}
	status.RangeRedundancy = checks.checkRanges(topology, e.ranges, status.Nodes)
	checks.checkVolumes(status.Volumes, slices.ContainsFunc(status.Nodes, isAbsentStorageNode))
	checks.checkTierLease(e.lease)
	checks.addWitnessSetFinding(e.witnesses.CheckSet())
	checks.checkLeaderSpace(status.Nodes, topology.Ranges)
	checks.checkDiskDrains(status.Volumes)
	checks.checkPlacement(status, topology)
	checks.checkClusterTime(sample)
	links := e.sites.ListLinks()
	checks.checkLinks(links)
	status.Peers, status.Imports = e.sites.SummarizeLinks(links), checks.checkImports(e.sites.ListImports())
	status.Archive = e.archive.observeCluster(status.Nodes, topology, e.clock.GetMonotonic())
	checks.checkArchive(status)
	if status.ClusterVersion < clusterversion.Latest {
		checks.addFinding(CodeUpgradeUnfinalized, 1, "cluster version %d lacks what the changelog lists for version %d",
			status.ClusterVersion, clusterversion.Latest)
	}
	if e.reconciler.NeedsReconciliation() {
		checks.addFinding(CodeRecoveryUnreconciled, 1, "requests may fail with 503 meanwhile")
	}
	checks.checkSecretRotation(status.Nodes, e.keyring.GetWrappedKey())
	checks.checkDataKey(status.Nodes, e.keyring.GetWrappedKey(), e.term.GetClusterVersion())
	if err := e.keyring.GetSecret().CheckStrength(); err != nil {
		checks.addFinding(CodeSecretWeak, 1, "%v", err)
	}
	for _, node := range status.Nodes {
		report := node.Report
		node.StoredBytes = report.StoreBytes
		for _, disk := range report.Disks {
			node.StoredBytes += disk.StoredBytes
		}
		if report.StoreId != 0 {
			node.RequestsPerSecond = requestRates[report.StoreId]
		}
		if report.StoreId == localStoreID {
			status.ControllerName = report.Name
		}
		if node.HasReported && node.IsLive {
			node.ClockSkewUs = report.WallUs + node.SilenceUs - now.WallUs - now.ElapsedUs
		}
		checks.checkNode(node, topology)
		checks.checkReachability(node, e.ranges, e.slowNodes.ListCutClients(node))
		if node.State == pb.NodeState_NODE_STATE_DRAINING || node.State == pb.NodeState_NODE_STATE_DECOMMISSIONING {
			progress := e.nodeStates.GetProgress(node, topology)
			status.Progress = append(status.Progress, progress)
			checks.checkProgress(progress)
		}
	}
	status.Checks, status.IsHealthy = checks.getResults(), !checks.isDegraded
	if len(status.Checks) > 0 {
		status.Severity = status.Checks[0].Severity
	}
	return status
}
