package upgrade

import (
	"fmt"
	"slices"
	"strings"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
)

// isRequired reports whether a node takes part in an upgrade. A gateway that is down holds no data.
func isRequired(node *pb.NodeStatus) bool {
	if node.State == pb.NodeState_NODE_STATE_DECOMMISSIONED {
		return false
	}
	return node.IsLive || node.Report.Role != pb.NodeRole_NODE_ROLE_GATEWAY
}

// listBlockers returns a sentence for each cause that keeps the nodes from a release of the cluster version target.
func listBlockers(nodes []*pb.NodeStatus, target clusterversion.Version, options *pb.UpgradeOptions) []string {
	var outdatedNames, absentNames, failedDisks, unreplacedAddresses []string
	for _, node := range nodes {
		switch report := node.Report; {
		case !isRequired(node):
		case !node.IsLive:
			absentNames = append(absentNames, report.Name)
		case report.MaxClusterVersion < target:
			outdatedNames = append(outdatedNames, report.Name)
		default:
			failedDisks = append(failedDisks, listFailedDisks(report)...)
			unreplacedAddresses = append(unreplacedAddresses, report.UnreplacedWitnesses...)
		}
	}
	var blockers []string
	if len(outdatedNames) > 0 {
		blockers = append(blockers, fmt.Sprintf("cluster version %d is not supported by %s: upgrade these nodes",
			target, strings.Join(outdatedNames, ", ")))
	}
	if len(absentNames) > 0 && !options.GetSkipsAbsentNodes() {
		blockers = append(blockers, fmt.Sprintf("no heartbeats arrive from %s: start these nodes with this release, "+
			"or add --skip-absent-nodes", strings.Join(absentNames, ", ")))
	}
	if len(failedDisks) > 0 && !options.GetSkipsFailedDisks() {
		blockers = append(blockers, fmt.Sprintf("disks have failed (%s): mount or replace them, "+
			"or add --skip-failed-disks", strings.Join(failedDisks, ", ")))
	}
	if addresses := slices.Compact(slices.Sorted(slices.Values(unreplacedAddresses))); len(addresses) > 0 {
		blockers = append(blockers, "decommissioned storage nodes could still confirm an old metadata disk: let them reach the cluster, or stop "+
			"them for good and run `rangestore node confirm-disk --all --destroyed-storage-nodes "+strings.Join(addresses, ",")+"`")
	}
	return blockers
}

func listFailedDisks(report *pb.NodeReport) (descriptions []string) {
	for _, disk := range report.Disks {
		if disk.IsFailed {
			descriptions = append(descriptions, fmt.Sprintf("%q on %s", disk.Path, report.Name))
		}
	}
	return descriptions
}
