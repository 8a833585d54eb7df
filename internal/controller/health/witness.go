package health

import (
	"slices"
	"strings"

	"github.com/rangestore/rangestore/internal/controller/lease"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

// checkTierLease reports the storage nodes without which the lease has expired.
func (l *checkList) checkTierLease(renewer *lease.Renewer) {
	for _, address := range renewer.ListBlockingAddresses() {
		l.addFinding(CodeStorageQuorumLost, 1, "%s does not answer the controller with its witness state", address)
	}
}

// checkQuorumWithout reports a stop of the storage node at stoppedAddress that would leave no serving quorum.
func (l *checkList) checkQuorumWithout(renewer *lease.Renewer, nodes []*pb.NodeStatus, stoppedAddresses []string) {
	if !renewer.HasQuorumWithout(nodes, stoppedAddresses...) {
		l.addFinding(CodeStorageQuorumLost, 1, "fewer than half of the storage nodes would run without %s", strings.Join(stoppedAddresses, ", "))
	}
}

// addWitnessSetFinding reports why the witness set is outdated, unless cause is nil.
func (l *checkList) addWitnessSetFinding(cause error) {
	if cause != nil {
		l.addFinding(CodeWitnessSetOutdated, 1, "%v", cause)
	}
}

// addSuspendedRange reports a range as electing if it awaits the witnesses before any storage node has joined.
// Its leader then only has to learn that there are none.
func (l *checkList) addSuspendedRange(report *pb.RangeReport, nodes []*pb.NodeStatus) {
	descriptor := report.Location.Range
	isStorageNode := func(node *pb.NodeStatus) bool { return node.Report.Role == pb.NodeRole_NODE_ROLE_STORAGE }
	if report.Suspension == pb.Suspension_SUSPENSION_AWAITING_WITNESSES && !slices.ContainsFunc(nodes, isStorageNode) {
		l.addFinding(CodeRangesElecting, 1, "range %016x at %v", descriptor.RangeId, keys.RangeKey(descriptor.StartKey))
		return
	}
	l.addWitnessFinding(witness.DescribeSuspension(report.Suspension), "range %016x at %v", descriptor.RangeId,
		keys.RangeKey(descriptor.StartKey))
}

// checkBoot reports whether the node's store waits for more than absent voters.
func (l *checkList) checkBoot(report *pb.NodeReport) bool {
	check := witness.DescribeBlockReason(report.BootBlockReason)
	if report.BootBlockReason == pb.BootBlockReason_BOOT_BLOCK_REASON_ABSENT_WITNESSES {
		// The ranges of the node may serve without it. Those that cannot are reported as unavailable.
		check.Code, check.Severity = "replicas_awaiting_witnesses", pb.Severity_SEVERITY_WARNING
		check.Summary = "Restarted metadata nodes that do not vote until a majority of the storage nodes has recorded their start"
	}
	if check != nil {
		l.addWitnessFinding(check, "the store of %s", report.Name)
	}
	return check != nil
}

func (l *checkList) addWitnessFinding(check *pb.HealthCheck, detailFormat string, arguments ...any) {
	if l.byCode == nil {
		l.byCode = make(map[string]*pb.HealthCheck)
	}
	if l.byCode[check.Code] == nil {
		l.byCode[check.Code], l.isDegraded = check, true
	}
	l.addFinding(check.Code, 1, detailFormat, arguments...)
}

const remedyDestroyedWitnesses = "If no absent witness will start with its state again, name all of them in " +
	"`rangestore node confirm-disk --all --destroyed-storage-nodes ADDRESS,...`, and then decommission those that do not run."
