package controller

import (
	"slices"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func (t *term) getStatus() *pb.ClusterStatus {
	sample := t.confirmed.Load().sample
	now, topology := t.getTime(sample), t.getTopology()
	status := &pb.ClusterStatus{
		Nodes: t.nodes.listNodes(), RangeCount: uint64(len(topology.Ranges)), Volumes: t.volumes.GetStatus(),
		ClusterId: t.clusterID, Time: sample,
		RunningChangeCount: uint32(t.ranges.GetRunningCount()), ClusterVersion: t.confirmed.Load().config.GetClusterVersion(),
	}
	requestRates := make(map[uint64]uint64)
	for _, report := range topology.Ranges {
		requestRates[report.Location.LeaderStoreId] += uint64(report.RequestsPerSecond)
	}
	localStoreID := t.store.GetIdentity().GetStoreId()

	var checks checkList
	status.RangeRedundancy = checks.checkRanges(topology, t.ranges)
	checks.checkVolumes(status.Volumes)
	checks.checkTierLease(&t.lease)
	checks.checkLeaderSpace(status.Nodes, topology.Ranges)
	checks.checkDiskDrains(status.Volumes)
	checks.checkPlacement(status, topology)
	checks.checkClusterTime(sample)
	if status.ClusterVersion >= clusterversion.Version3 {
		status.Archive = t.archive.observeCluster(status.Nodes, topology, t.clock.GetMonotonic())
		checks.checkArchive(status)
	} else {
		checks.addFinding(checkUpgradeUnfinalized, 1, "cluster version %d has no metadata archive, so lost metadata disks cannot be recovered",
			status.ClusterVersion)
	}
	if status.ClusterVersion == clusterversion.Version3 {
		checks.addFinding(checkUpgradeUnfinalized, 1, "cluster version %d lacks the corrections that the changelog lists for version %d",
			status.ClusterVersion, clusterversion.Version4)
	}
	if t.needsReconciliation() {
		checks.addFinding(checkRecoveryUnreconciled, 1, "requests may fail with 503 meanwhile")
	}
	checks.checkSecretRotation(status.Nodes, t.keyring.GetWrappedKey())
	if err := t.keyring.GetSecret().CheckStrength(); err != nil {
		checks.addFinding(checkSecretWeak, 1, "%v", err)
	}
	t.nodeStateMutex.Lock()
	defer t.nodeStateMutex.Unlock()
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
		checks.checkReachability(node, t.ranges, t.listCutClients(node))
		if node.State == pb.NodeState_NODE_STATE_DRAINING || node.State == pb.NodeState_NODE_STATE_DECOMMISSIONING {
			progress, _ := t.getProgress(node, topology)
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

// checkSafeToStop runs the availability checks of getStatus as if the node were stopped.
func (t *term) checkSafeToStop(name string) (*pb.StopSafety, error) {
	node, err := t.nodes.getNode(name)
	if err != nil {
		return nil, err
	}
	var checks checkList
	switch node.Report.Role {
	case pb.NodeRole_NODE_ROLE_METADATA:
		topology := t.getTopology()
		checks.checkGaps(topology)
		for _, report := range topology.Ranges {
			isAffected := slices.ContainsFunc(report.Location.Range.Replicas, func(replica *pb.ReplicaDescriptor) bool {
				return replica.StoreId == node.Report.StoreId
			})
			if !isAffected {
				continue
			}
			if health := topology.AssessRange(report, node.Report.StoreId); !health.HasQuorum {
				checks.addRange(checkRangesUnavailable, report, health)
			}
		}
	case pb.NodeRole_NODE_ROLE_STORAGE:
		if err := t.volumes.CheckStop(node.Report.Address); err != nil {
			checks.addFinding(checkDataUnderReplicated, 1, "%s", object.EncodeError(err).Message)
		} else if t.usesTierLease() && node.IsLive && node.State != pb.NodeState_NODE_STATE_DECOMMISSIONED {
			checks.checkQuorumWithout(t.ListStorageNodes(), node.Report.Address)
		}
	}
	results := checks.getResults()
	return &pb.StopSafety{IsSafe: len(results) == 0, Checks: results}, nil
}
