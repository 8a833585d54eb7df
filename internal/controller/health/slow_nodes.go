package health

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/controller/rangeplanner"
	"github.com/rangestore/rangestore/internal/controller/term"
	"github.com/rangestore/rangestore/internal/pb"
)

func (l *checkList) checkExclusions(node *pb.NodeStatus) {
	for _, exclusion := range node.Exclusions {
		l.addFinding(CodeNodesSlow, 1, "%s: %s", node.Report.Name, describeExclusion(node.Report, exclusion))
	}
}

// checkProbes reports a storage node that has not answered a call of the controller.
func (l *checkList) checkProbes(node *pb.NodeStatus) {
	if node.Reachability == nil {
		return
	}
	switch node.Reachability.State {
	case pb.Reachability_STATE_REACHABLE:
	case pb.Reachability_STATE_UNKNOWN:
		l.addFinding(CodeControllerStarting, 1, "%s has not answered a call yet", node.Report.Name)
	case pb.Reachability_STATE_UNREACHABLE:
		l.addFinding(CodeNodesUnreachable, 1, "%s: %s", node.Report.Name, node.Reachability.Cause)
		l.isDegraded = true
	}
}

// checkReachability reports a live node that its clients or its peers cannot use.
func (l *checkList) checkReachability(node *pb.NodeStatus, planner *rangeplanner.Planner, cutClientNames []string) {
	report := node.Report
	if !node.IsLive || node.State == pb.NodeState_NODE_STATE_DECOMMISSIONED {
		return
	}
	var causes []string
	if report.Role == pb.NodeRole_NODE_ROLE_METADATA {
		causes = planner.ListFailures(report)
	}
	isolation := report.Latency.GetIsolation()
	if isolation != nil {
		causes = append(causes, describeIsolation(isolation))
	}
	if count := len(cutClientNames); count == 1 {
		causes = append(causes, cutClientNames[0]+" cannot reach it")
	} else if count > 1 {
		causes = append(causes, fmt.Sprintf("%d nodes cannot reach it, among them %s", count, cutClientNames[0]))
	}
	// The ranges that it still leads are unavailable to those nodes.
	l.isDegraded = l.isDegraded || report.LeaderCount > 0 && (isolation != nil || len(cutClientNames) > 0)
	if len(causes) > 0 {
		l.addFinding(CodeNodesUnreachable, 1, "%s: %s", report.Name, strings.Join(causes, "; "))
	}
}

func describeIsolation(isolation *pb.Isolation) string {
	if isolation.IsControllerUnreachable {
		return "the controller's node does not answer its Raft heartbeats"
	}
	roles := "storage nodes and gateways"
	if isolation.ExcludesGateways {
		roles = "storage nodes"
	}
	return fmt.Sprintf("it is in contact with %d %s, and a peer with %d", isolation.ClientCount, roles, isolation.PeerClientCount)
}

func describeExclusion(report *pb.NodeReport, exclusion *pb.Exclusion) string {
	const precision = 100 * time.Microsecond
	latency := clock.ConvertMicroseconds(exclusion.LatencyUs).Round(precision)
	baseline := clock.ConvertMicroseconds(exclusion.BaselineUs).Round(precision)
	switch exclusion.Cause {
	case pb.ExclusionCause_EXCLUSION_CAUSE_DISK:
		path := term.FormatID(exclusion.DiskId)
		if index := slices.IndexFunc(report.Disks, func(disk *pb.DiskReport) bool { return disk.DiskId == exclusion.DiskId }); index >= 0 {
			path = report.Disks[index].Path
		}
		return fmt.Sprintf("disk %s took %v per sync, and its peers %v", path, latency, baseline)
	case pb.ExclusionCause_EXCLUSION_CAUSE_NETWORK:
		return fmt.Sprintf("network round trips took %v, and its peers' %v", latency, baseline)
	default:
		return "was paused or unreachable, and answers again"
	}
}
