package controller

import (
	"context"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

// checkNewWitness admits an unregistered storage node only after comparing its marks: the system
// range may have been restored to a time before the node joined, and so has not waited for it.
func (t *term) checkNewWitness(ctx context.Context, report *pb.NodeReport) error {
	if report.Role != pb.NodeRole_NODE_ROLE_STORAGE || t.checkWitness == nil {
		return nil
	}
	if node, err := t.nodes.getNode(report.Name); err == nil && node.Report.Address == report.Address {
		return nil
	}
	return t.checkWitness(ctx, report.Address, !t.nodes.hasPredecessor(report))
}

func (l *checkList) addSuspendedRange(report *pb.RangeReport) {
	descriptor := report.Location.Range
	l.addWitnessFinding(witness.DescribeSuspension(report.Suspension), "range %016x at %v", descriptor.RangeId,
		keys.RangeKey(descriptor.StartKey))
}

// checkBoot reports whether the node's store waits for more than absent voters.
func (l *checkList) checkBoot(report *pb.NodeReport) bool {
	check := witness.DescribeObstacle(report.BootBlockReason)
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
