package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clustertime"
	"github.com/rangestore/rangestore/internal/controller/rangeplanner"
	"github.com/rangestore/rangestore/internal/controller/term"
	"github.com/rangestore/rangestore/internal/controller/timeline"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

const (
	maxReclaimBacklog = 1_000_000
	maxDetailCount    = 8
)

// The codes of the health checks. Operators' scripts depend on them.
const (
	CodeRangesUnavailable     = "ranges_unavailable"
	CodeRangesElecting        = "ranges_electing"
	CodeRangesUnreported      = "ranges_unreported"
	CodeRangesPartitioned     = "ranges_partitioned"
	CodeRangesUnderReplicated = "ranges_under_replicated"
	CodeReplicasRecovering    = "replicas_recovering"
	CodeReplicasDamaged       = "replicas_damaged"
	CodeReplicasDiverged      = "replicas_diverged"
	CodeDataUnavailable       = "data_unavailable"
	CodeDataUnderReplicated   = "data_under_replicated"
	CodeControllerStarting    = "controller_starting"
	CodeNodesDead             = "nodes_dead"
	CodeNodesSlow             = "nodes_slow"
	CodeNodesUnreachable      = "nodes_unreachable"
	CodeDisksFailed           = "disks_failed"
	CodeDisksFull             = "disks_full"
	CodeDisksFilling          = "disks_filling"
	CodeClockSkew             = "clock_skew"
	CodeClockUnverified       = "clock_unverified"
	CodeReclaimBacklog        = "reclaim_backlog"
	CodeFeedStalled           = "feed_stalled"
	CodeArchiveLagging        = "archive_lagging"
	CodeNodeRemovalBlocked    = "node_removal_blocked"

	CodeRangesMisplaced            = "ranges_misplaced"
	CodeDataMisplaced              = "data_misplaced"
	CodeFailureDomainsInsufficient = "failure_domains_insufficient"
	CodeErasureCodeUnsafe          = "erasure_code_unsafe"
	CodeForeignCluster             = "foreign_cluster"
	CodeSecretWeak                 = "secret_weak"
	CodeSecretRotating             = "secret_rotating"
	CodeStorageQuorumLost          = "storage_quorum_lost"
	CodeWitnessSetOutdated         = "witness_set_outdated"
	CodeWitnessesAbstaining        = "witnesses_abstaining"
	CodeWritesFailing              = "writes_failing"
	CodeRecoveryUnreconciled       = "recovery_unreconciled"
	CodeDeletionsHeld              = "deletions_held"
	CodeUpgradeUnfinalized         = "upgrade_unfinalized"
	CodeFencedReplicasKept         = "fenced_replicas_kept"
	CodeStoresQuarantined          = "stores_quarantined"
)

// CodeSecretPurging is the code of the check that fails while a live node stores a superseded wrapped key.
const CodeSecretPurging = "secret_purging"

type checkDefinition struct {
	severity pb.Severity
	// isDegrading means that full redundancy is absent or unknown while the check fails.
	isDegrading     bool
	summary, remedy string
}

func getCheckDefinition(code string) checkDefinition {
	const warning, critical = pb.Severity_SEVERITY_WARNING, pb.Severity_SEVERITY_CRITICAL
	return map[string]checkDefinition{
		CodeRangesUnavailable: {critical, true, "Ranges without a leader or a quorum",
			"Start or reconnect the silent metadata nodes with their original data directories. Do not erase or restart the others. " +
				witness.RemedyRecover},
		CodeRangesElecting: {warning, true, "Ranges that are electing a leader",
			"This ends within seconds."},
		CodeRangesUnreported: {warning, true, "Key spans that no metadata node has reported",
			"This ends within seconds after a split or a controller failover. Otherwise start the dead metadata nodes. " + witness.RemedyRecover},
		CodeRangesPartitioned: {warning, true, "Ranges that serve requests, but whose metadata nodes the controller does not hear",
			"Restore the network between the metadata nodes. Leave the silent ones running, and do not decommission or erase them."},
		CodeRangesUnderReplicated: {warning, true, "Ranges with too few current replicas",
			"Start the silent nodes, or add metadata nodes, and leave the others running. Replicas are replaced automatically when a node is available."},
		CodeReplicasRecovering: {warning, true, "Replicas in restart recovery",
			"Start the nodes that they wait for, with their original data directories. Only if one cannot return, and no metadata disk " +
				"was restored from an image or a copy, run `rangestore node confirm-disk --all`."},
		CodeReplicasDamaged: {warning, true, "Replicas with unreadable records, or with a checksum that differs from the majority's",
			"Repair is automatic once the other replicas of each range are live. Check the disk and the memory of the named node."},
		CodeReplicasDiverged: {critical, true, "Replicas whose checksums differ without a majority",
			"Start the dead metadata nodes with their data directories, so that a majority can decide. Otherwise see ranges_unconfirmed."},
		CodeDataUnavailable: {critical, true, "Volumes with too few members to be read",
			"Start or reconnect the dead storage nodes with their disks. Erase and discard no disk, failed or not."},
		CodeStorageQuorumLost: {critical, true, "Absent storage nodes without which gateways cannot rule out a recovery elsewhere",
			"Start or reconnect half of the witnesses, or all outside one failure domain. One that has lost its state-dir is absent. " +
				"One that logs that it abstains as a witness is not destroyed; its log has the remedy. " + remedyDestroyedWitnesses},
		CodeWitnessSetOutdated: {warning, true, "Causes for which the witness set lacks a storage node, or keeps one that is leaving",
			"This ends within seconds after a storage node joins or leaves. Otherwise start a majority of the witnesses with their state-dir. " +
				remedyDestroyedWitnesses},
		CodeWitnessesAbstaining: {warning, true, "Storage nodes that cannot read or write their witness state",
			"Keep the other storage nodes running, and make state-dir on these nodes readable and writable. Their logs have the cause."},
		CodeWritesFailing: {critical, false, "Causes for which new objects and parts are refused",
			"Start or add storage nodes, replace failed disks, or add space, as the cause requires. Writes then resume by themselves."},
		// checkVolumes sets the remedy by the cause.
		CodeDataUnderReplicated: {warning, true, "Volumes with too few usable members",
			"Remove the named cause, or wait for the automatic repair."},
		CodeRangesMisplaced: {warning, true, "Ranges that would lose their quorum with one failure domain",
			"Start any dead metadata nodes, and wait: replicas move automatically."},
		CodeDataMisplaced: {warning, true, "Volumes that would be unreadable without one failure domain",
			"Start any dead storage nodes, and wait: members move automatically."},
		CodeFailureDomainsInsufficient: {warning, false, "Volumes and ranges that the nodes cannot protect from the loss of a failure domain",
			"Add nodes or free space outside the largest failure domain. At least 3 domains are needed, or as many as a named code needs. " +
				"Otherwise set a code that fits with `rangestore settings --erasure-code`, and run `rangestore conversion start`."},
		CodeErasureCodeUnsafe: {warning, false, "Erasure codes that are too weak or do not fit the storage nodes",
			"Add storage nodes, or choose another code with `rangestore settings --erasure-code`. Stored chunks keep their code."},
		CodeControllerStarting: {warning, true, "Reports that a new controller is waiting for",
			"This ends within seconds."},
		// addDeadNode sets the remedy.
		CodeNodesDead: {warning, false, "Nodes that send no heartbeats", ""},
		CodeNodesSlow: {warning, false, "Nodes and disks that are avoided because they are much slower than their peers",
			"Check the named disk, or the node's network and host. It is used again once it has been normal for 10 s, or longer after a relapse."},
		CodeNodesUnreachable: {warning, false, "Nodes that send heartbeats, but do not serve the nodes that need them",
			"Check the network, the firewall, --advertise and the disk of these nodes. Their leaderships move at once, and the replicas " +
				"and volume members that cannot be used are replaced like those of a dead node."},
		CodeDisksFailed: {warning, false, "Failed disks",
			"Mount an empty disk at the same directory; the node uses it within seconds. Keep the failed disk until the cluster is healthy."},
		CodeDisksFull: {critical, false, "Disks that are full",
			"Add disks, or nodes of the same role. These disks refuse new objects and parts; a metadata node also exits when it has no space left."},
		CodeDisksFilling: {warning, false, "Disks that are nearly full",
			"Add disks, or nodes of the same role."},
		CodeClockSkew: {warning, false, "Nodes whose clock differs from the cluster time",
			"Check time synchronization on these nodes. If their clocks are correct, the cluster time is wrong: run `rangestore clock confirm`."},
		CodeClockUnverified: {warning, false, "Cluster time that has advanced by more than monotonic clocks have measured",
			"Check that the clocks of the metadata nodes are correct, and then run `rangestore clock confirm`."},
		CodeFeedStalled: {warning, false, "Change feeds that have reached no cut for a minute, although changes wait",
			"Their consumers, webhooks and second sites fall behind. A feed needs every range of its bucket and a valid cluster time; " +
				"see the other checks, and the warnings of the metadata nodes."},
		CodeReclaimBacklog: {warning, false, "Garbage records that await reclaiming",
			"Reclaiming needs every member of a volume: start the dead storage nodes, or decommission those that will not return."},
		CodeArchiveLagging: {warning, false, "Causes for which the metadata archive is over 10 s behind, which also delays reclaiming",
			"Keep all metadata disks, and resolve the other checks: the archive needs leaders and writable storage nodes. " +
				"It then catches up by itself. Incomplete ranges are copied at up to 128 MiB/s per node."},
		CodeUpgradeUnfinalized: {warning, false, "An upgrade that is not finalized",
			"Once every node runs the new release and you need no rollback, run `rangestore upgrade finalize`."},
		CodeForeignCluster: {warning, true, "Nodes that are in contact with nodes of another cluster",
			"Two clusters share addresses and a secret, and the other one may hold your data. Erase nothing. If `init` ran on erased nodes, stop " +
				"them and start the former metadata nodes with their data directories. Otherwise correct `join`, or stop the other cluster's nodes."},
		CodeSecretWeak: {warning, false, "A cluster secret that can be guessed offline",
			"Replace it with `rangestore secret rotate`, and erase the disks that have left the cluster."},
		CodeRecoveryUnreconciled: {warning, true, "Recovered ranges that are being reconciled with the rest of the cluster",
			"This ends within seconds once every range is available."},
		CodeDeletionsHeld: {warning, false, "Recovered ranges that refuse to delete versions and run no lifecycle rule",
			"Repeat the retention extensions, legal holds and lifecycle changes that the recovery may have lost, " +
				"and then run `rangestore range resume-deletions`."},
		CodeFencedReplicasKept: {warning, false, "Former replicas and log entries that may hold the writes that a recovery has lost",
			"Move fenced/ out of the data directory of these nodes, or delete it once the lost writes are repeated."},
		CodeStoresQuarantined: {warning, false, "Damaged metadata stores that were set aside, and still take space",
			"Delete these directories once every range is healthy and the writes that a recovery has lost are repeated, or move them to another disk."},
		// checkSecretRotation sets the next two remedies.
		CodeSecretRotating: {warning, false, "Nodes in an unfinished rotation of the cluster secret", ""},
		CodeSecretPurging:  {warning, false, "Nodes whose disks the old cluster secret still opens", ""},
		CodeSiteUnreachable: {warning, false, "Linked buckets whose other site does not answer",
			"Run `rangestore site status` for the error. Check the other site, the network and the certificates."},
		CodeSiteLagging: {warning, false, "Buckets whose secondary is behind by more than --max-lag",
			"Run `rangestore site status`. Check the link to the peer, and the --bandwidth and --paused of `rangestore site set` at the secondary."},
		CodeSiteBlocked: {warning, false, "Buckets whose secondary cannot continue",
			"Follow the remedy in the reason. The link then resumes by itself."},
		CodeImportBlocked: {warning, false, "Imports that cannot continue",
			"Follow the remedy in the reason, or make the source reachable. The import then resumes by itself."},
		CodeImportSkipped: {warning, false, "Imports that have skipped versions",
			"Run `rangestore import status BUCKET --report FILE`. Remove the causes, or accept them with `rangestore import finish --accept-skipped`."},
		CodeSiteNoAccess: {warning, false, "Secondaries that only the root key can read",
			"Access keys are not replicated. Create the keys that a restore needs here, or copy them with `rangestore key export` and `rangestore key import`."},
		CodeBucketFenced: {critical, false, "Buckets that refuse writes because their peer has been promoted",
			"Send the clients to the peer, and run `rangestore site demote` here to follow it. If that promotion was not yours, " +
				"run `rangestore site remove` and `rangestore site promote --force`."},
		CodeNodeRemovalBlocked: {warning, false, "Drains or decommissions that make no progress",
			"Remove the cause, or cancel with `rangestore node activate NAME` or `rangestore disk activate NAME DISK`."},
	}[code]
}

// checkList collects the findings of the health checks.
type checkList struct {
	byCode     map[string]*pb.HealthCheck
	isDegraded bool
	// deadNodeNames has at most maxDetailCount entries.
	deadNodeNames []string
	// partitionedSpans serve storage nodes, whatever the heartbeats show.
	partitionedSpans spanSet
}

func (l *checkList) addFinding(code string, count uint64, detailFormat string, arguments ...any) {
	check := l.byCode[code]
	if check == nil {
		definition := getCheckDefinition(code)
		check = &pb.HealthCheck{Code: code, Severity: definition.severity, Summary: definition.summary, Remedy: definition.remedy}
		if l.byCode == nil {
			l.byCode = make(map[string]*pb.HealthCheck)
		}
		l.byCode[code], l.isDegraded = check, l.isDegraded || definition.isDegrading
	}
	check.Count += count
	if len(check.Details) < maxDetailCount {
		check.Details = append(check.Details, fmt.Sprintf(detailFormat, arguments...))
	}
}

// getResults returns the failed checks, most severe first.
func (l *checkList) getResults() []*pb.HealthCheck {
	return slices.SortedFunc(maps.Values(l.byCode), func(left, right *pb.HealthCheck) int {
		return cmp.Or(cmp.Compare(right.Severity, left.Severity), cmp.Compare(left.Code, right.Code))
	})
}

func (l *checkList) addRange(code string, report *pb.RangeReport, health rangeplanner.RangeHealth) {
	descriptor := report.Location.Range
	l.addFinding(code, 1, "range %016x at %v: %s", descriptor.RangeId, keys.RangeKey(descriptor.StartKey), strings.Join(health.Causes, ", "))
}

func (l *checkList) checkGaps(topology *rangeplanner.Topology) {
	for _, gap := range listGaps(topology.Ranges) {
		code := CodeRangesUnreported
		if l.partitionedSpans[makeSpanKey(gap.Start, gap.End)] {
			code = CodeRangesPartitioned
		}
		l.addFinding(code, 1, "keys from %v to %v", gap.Start, gap.End)
	}
}

func (l *checkList) checkRanges(topology *rangeplanner.Topology, planner *rangeplanner.Planner, nodes []*pb.NodeStatus) *pb.Redundancy {
	l.checkGaps(topology)
	redundancy := &pb.Redundancy{}
	for index, report := range topology.Ranges {
		health := topology.AssessRange(report)
		if spareCount := uint32(health.SpareCount); index == 0 || spareCount < redundancy.ToleratedFailureCount {
			redundancy.ToleratedFailureCount = spareCount
		}
		switch {
		case report.Suspension != pb.Suspension_SUSPENSION_NONE:
			l.addSuspendedRange(report, nodes)
		case planner.IsUnavailable(report, health):
			code, descriptor := CodeRangesUnavailable, report.Location.Range
			if l.partitionedSpans[makeSpanKey(descriptor.StartKey, descriptor.EndKey)] {
				code = CodeRangesPartitioned
			}
			l.addRange(code, report, health)
		case !health.HasLeader:
			l.addRange(CodeRangesElecting, report, health)
		case !health.IsFullyReplicated:
			l.addRange(CodeRangesUnderReplicated, report, health)
		default:
			continue
		}
		redundancy.DegradedCount++
	}
	return redundancy
}

// checkLeaderSpace reports the object ranges whose leaders refuse new records.
func (l *checkList) checkLeaderSpace(nodes []*pb.NodeStatus, ranges []*pb.RangeReport) {
	isFull, refusesNewData, fullCount := map[uint64]bool{}, map[uint64]bool{}, 0
	for _, node := range nodes {
		if node.IsLive && node.Report.Role == pb.NodeRole_NODE_ROLE_METADATA {
			isFull[node.Report.StoreId] = slices.ContainsFunc(node.Report.Disks, object.IsMetadataDiskFull)
			refusesNewData[node.Report.StoreId] = node.Report.RefusesNewData
		}
	}
	for _, report := range ranges {
		isRefusing := isFull[report.Location.LeaderStoreId] ||
			slices.ContainsFunc(report.Location.Range.Replicas, func(replica *pb.ReplicaDescriptor) bool {
				// A leader ignores the refusal of a store that does not answer it.
				return refusesNewData[replica.StoreId] && !slices.Contains(report.FailedStoreIds, replica.StoreId)
			})
		if isRefusing && keys.RangeKey(report.Location.Range.StartKey).GetSpace() == keys.SpaceObject {
			fullCount++
		}
	}
	if fullCount > 0 {
		l.addFinding(CodeWritesFailing, 1, "metadata disks are full (for %d of %d ranges)", fullCount, len(ranges))
	}
}

func (l *checkList) checkVolumes(volumes *pb.VolumeStatus, hasAbsentNodes bool) {
	if !volumes.GetIsLoaded() {
		l.addFinding(CodeControllerStarting, 1, "the volume records are not loaded")
		return
	}
	if volumes.WriteFailure != "" {
		l.addFinding(CodeWritesFailing, 1, "%s", volumes.WriteFailure)
	}
	if volumes.UnavailableCount > 0 {
		l.addFinding(CodeDataUnavailable, volumes.UnavailableCount, "%d of %d volumes", volumes.UnavailableCount, volumes.VolumeCount)
		if volumes.UnavailableCause != "" {
			l.addFinding(CodeDataUnavailable, 0, "%s", volumes.UnavailableCause)
		}
	}
	if count := volumes.DegradedCount - volumes.MisplacedCount; count > 0 {
		l.addFinding(CodeDataUnderReplicated, count, "%d of %d volumes, with %d repairs running",
			count, volumes.VolumeCount, volumes.RunningRepairCount)
		if volumes.BlockingCause != "" && volumes.BlockingCause != volumes.ScanProgress {
			l.addFinding(CodeDataUnderReplicated, 0, "%s", volumes.BlockingCause)
		}
		var remedies []string
		if hasAbsentNodes {
			remedies = append(remedies, "Start the dead storage nodes, or add storage nodes, and wait for the automatic repair.")
		} else if count > volumes.ScanWaitingCount {
			remedies = append(remedies, "Wait for the automatic repair. If it is blocked, replace failed disks or add storage nodes, as the cause requires.")
		}
		if volumes.ScanWaitingCount > 0 {
			l.addFinding(CodeDataUnderReplicated, 0, "%d volumes wait for their members to be verified; %s", volumes.ScanWaitingCount, volumes.ScanProgress)
			remedies = append(remedies, "Wait for the reference scan, and end any delay that it names.")
		}
		l.byCode[CodeDataUnderReplicated].Remedy = strings.Join(remedies, " ")
	}
}

func isAbsentStorageNode(node *pb.NodeStatus) bool {
	return node.Report.Role == pb.NodeRole_NODE_ROLE_STORAGE && node.State != pb.NodeState_NODE_STATE_DECOMMISSIONED &&
		(!node.IsLive || node.Reachability.GetState() == pb.Reachability_STATE_UNREACHABLE)
}

func (l *checkList) addDeadNode(node *pb.NodeStatus) {
	name, silence := node.Report.Name, clock.ConvertMicroseconds(node.SilenceUs).Truncate(time.Second)
	l.addFinding(CodeNodesDead, 1, "%s at %s: silent for at least %v", name, node.Report.Address, silence)
	if len(l.deadNodeNames) < maxDetailCount {
		l.deadNodeNames = append(l.deadNodeNames, name)
	}
	l.byCode[CodeNodesDead].Remedy = fmt.Sprintf("Start or reconnect %s. Decommission only a node that will not return, for example with "+
		"`rangestore node decommission %s`, and keep its disks until the cluster is healthy.", strings.Join(l.deadNodeNames, ", "), l.deadNodeNames[0])
}

func (l *checkList) checkNode(node *pb.NodeStatus, topology *rangeplanner.Topology) {
	report := node.Report
	switch {
	case node.State == pb.NodeState_NODE_STATE_DECOMMISSIONED:
		return
	case !node.IsLive:
		l.addDeadNode(node)
		return
	case !node.HasReported:
		l.addFinding(CodeControllerStarting, 1, "%s has not reported", report.Name)
		return
	}
	if skew := clock.ConvertMicroseconds(node.ClockSkewUs); skew.Abs() > clustertime.MaxClockSkew {
		l.addFinding(CodeClockSkew, 1, "%s: %v", report.Name, skew.Round(time.Second))
	}
	if !l.checkBoot(report) && report.RecoveringCount > 0 {
		cause := "waiting for the other voters to answer"
		if names := topology.ListSilentPeers(report.StoreId); len(names) > 0 {
			cause = "waiting for " + strings.Join(names, ", ")
		}
		l.addFinding(CodeReplicasRecovering, uint64(report.RecoveringCount), "%s: %d replicas, %s", report.Name, report.RecoveringCount, cause)
	}
	if report.IsWitnessUnavailable {
		l.addFinding(CodeWitnessesAbstaining, 1, "%s", report.Name)
	}
	for _, cluster := range report.ForeignClusters {
		l.addFinding(CodeForeignCluster, 1, "%s: cluster %s at %s", report.Name, term.FormatID(cluster.ClusterId), strings.Join(cluster.Peers, ", "))
	}
	if count := report.RecoveredRanges.GetHeldCount(); count > 0 {
		l.addFinding(CodeDeletionsHeld, uint64(count), "%s: %d ranges", report.Name, count)
	}
	l.checkIntegrity(report)
	l.checkExclusions(node)
	l.checkProbes(node)
	if stalled := report.StalledFeeds; stalled != nil {
		l.addFinding(CodeFeedStalled, stalled.Count, "%s: %d buckets, among them those with the IDs %016x", report.Name, stalled.Count, stalled.BucketIds)
	}
	if report.ReclaimBacklog > maxReclaimBacklog {
		l.addFinding(CodeReclaimBacklog, report.ReclaimBacklog, "%s: %d records", report.Name, report.ReclaimBacklog)
	}
	for _, disk := range report.Disks {
		l.checkDisk(report, disk)
	}
}

func (l *checkList) checkDisk(report *pb.NodeReport, disk *pb.DiskReport) {
	nodeName := report.Name
	if report.Role == pb.NodeRole_NODE_ROLE_STORAGE && object.IsDiskStalled(disk) {
		l.addFinding(CodeNodesUnreachable, 1, "%s: disk %s has not finished an operation for %v",
			nodeName, disk.Path, clock.ConvertMicroseconds(disk.Syncs.RunningUs).Truncate(time.Second))
		l.isDegraded = true
	}
	switch fillPercent := 100 * (disk.CapacityBytes - disk.AvailableBytes) / max(1, disk.CapacityBytes); {
	case disk.IsFailed:
		l.addFinding(CodeDisksFailed, 1, "%s: %s", nodeName, disk.Path)
	case fillPercent >= object.FullDiskPercent, report.Role == pb.NodeRole_NODE_ROLE_METADATA && object.IsMetadataDiskFull(disk):
		l.addFinding(CodeDisksFull, 1, "%s: %s is %d%% full", nodeName, disk.Path, fillPercent)
	case fillPercent >= object.FillingDiskPercent:
		l.addFinding(CodeDisksFilling, 1, "%s: %s is %d%% full", nodeName, disk.Path, fillPercent)
	}
}

func (l *checkList) checkProgress(progress *pb.NodeProgress) {
	if progress.BlockingCause != "" {
		l.addFinding(CodeNodeRemovalBlocked, 1, "%s: %s", progress.Name, progress.BlockingCause)
	}
}

func (l *checkList) checkDiskDrains(volumes *pb.VolumeStatus) {
	for _, drain := range volumes.GetDiskDrains() {
		if drain.BlockingCause != "" {
			l.addFinding(CodeNodeRemovalBlocked, 1, "disk %s: %s", term.FormatID(drain.DiskId), drain.BlockingCause)
		}
	}
}

// ServesAllRanges reports whether every range has a leader that serves.
func ServesAllRanges(status *pb.ClusterStatus) bool {
	return !slices.ContainsFunc(status.Checks, func(check *pb.HealthCheck) bool {
		return strings.HasPrefix(check.Code, "ranges_") && check.Code != CodeRangesUnderReplicated && check.Code != CodeRangesMisplaced
	})
}

func (l *checkList) checkClusterTime(now *pb.TimeSample) {
	if clustertime.IsOffsetReported(now) {
		l.addFinding(CodeClockUnverified, 1, "the cluster time is %s; new locks last %v longer",
			timeline.FormatWall(now.WallUs), clock.ConvertMicroseconds(now.UnverifiedOffsetUs).Round(time.Second))
	}
}
