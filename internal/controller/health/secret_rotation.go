package health

import (
	"cmp"
	"slices"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/credentials"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	remedyRotateSecret = "Put the same new secret in a file beside the secret file of every host, with `.new` appended to its name, " +
		"and run `rangestore secret rotate`. To cancel before you have started that command, remove those files."
	remedyRenameSecretFile  = "On the named hosts, rename the `.new` file to the secret file."
	remedyRestoreSecretFile = "Restart none of these nodes. Put the secret in use back into their secret file: " +
		"the old one until `rangestore secret rotate` has run, and the new one afterwards."
	remedyWaitForPurge = "This ends by itself once the cluster is healthy, and the named nodes have no quarantined store and no fenced/system-* file: " +
		"delete those, or move them off the host. Otherwise read the logs of the nodes."
	remedyStartKeyHolders = "Start or decommission the named nodes. While the `.new` files exist, " +
		"`rangestore secret rotate --skip-absent-nodes` continues without them."
)

// checkSecretRotation reports the earliest step of a rotation that a live node has yet to take.
func (l *checkList) checkSecretRotation(nodes []*pb.NodeStatus, wrapped []byte) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node *pb.NodeStatus) bool {
		return !node.IsLive || node.Report.Secret == nil || node.State == pb.NodeState_NODE_STATE_DECOMMISSIONED
	})
	addNodes := func(code, remedy, detail string, isAffected func(*pb.SecretReport) bool) (hasAny bool) {
		for _, node := range nodes {
			if report := node.Report.Secret; isAffected(report) {
				l.addFinding(code, 1, "%s: %s", node.Report.Name, cmp.Or(detail, report.FileError))
				l.byCode[code].Remedy, hasAny = remedy, true
			}
		}
		return hasAny
	}
	if digest := clusterkey.ComputeDigest(wrapped); clusterkey.IsRewrapped(wrapped) {
		addNodes(CodeSecretPurging, remedyWaitForPurge, "is removing the cluster key as the old secret wrapped it",
			func(report *pb.SecretReport) bool { return report.KeyDigest != digest || report.HasSupersededKey })
	}
	if addNodes(CodeSecretRotating, remedyRestoreSecretFile, "no file holds the secret in use", (*pb.SecretReport).GetLacksCurrentSecret) ||
		addNodes(CodeSecretRotating, remedyRenameSecretFile, "a secret file still holds the old secret", (*pb.SecretReport).GetHasRetiredSecret) {
		return
	}
	hasError := func(report *pb.SecretReport) bool { return report.FileError != "" }
	hasNewFile := func(report *pb.SecretReport) bool { return hasError(report) || report.NewSecretId != "" }
	if slices.ContainsFunc(nodes, func(node *pb.NodeStatus) bool { return hasNewFile(node.Report.Secret) }) {
		addNodes(CodeSecretRotating, remedyRotateSecret, "", hasError)
		addNodes(CodeSecretRotating, remedyRotateSecret, "has no new secret", func(report *pb.SecretReport) bool { return !hasNewFile(report) })
		addNodes(CodeSecretRotating, remedyRotateSecret, "has a new secret",
			func(report *pb.SecretReport) bool { return hasNewFile(report) && !hasError(report) })
	}
}

// checkDataKey reports that new objects do not have a new data key yet.
func (l *checkList) checkDataKey(nodes []*pb.NodeStatus, wrapped []byte, version clusterversion.Version) {
	if !credentials.NeedsDataKeyRenewal(wrapped, version) {
		return
	}
	l.addFinding(CodeSecretPurging, 1, "the new data key is used once it is archived and synced on every node")
	l.byCode[CodeSecretPurging].Remedy = remedyWaitForPurge
	for _, node := range nodes {
		if credentials.IsAbsentKeyHolder(node) {
			l.addFinding(CodeSecretPurging, 1, "%s: sends no heartbeats", node.Report.Name)
			l.byCode[CodeSecretPurging].Remedy = remedyStartKeyHolders
		}
	}
}
