package controller

import (
	"github.com/rangestore/rangestore/internal/controller/failuredomain"
	"github.com/rangestore/rangestore/internal/controller/rangeplanner"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// checkErasureCode judges the code of an update_settings request. The stored code always passes, so
// that it cannot block the other settings.
func (t *term) checkErasureCode(request *pb.ControlRequest, stored *pb.Settings) error {
	code := request.GetUpdateSettings().GetErasureCode()
	if code.EqualVT(stored.GetErasureCode()) {
		return nil
	}
	if err := systemstate.ValidateParityCount(code); err != nil || request.AreNodesJoining {
		return err
	}
	if name := t.findAwaitedNode(pb.NodeRole_NODE_ROLE_STORAGE); name != "" {
		return object.NewError(object.ServiceUnavailable, "node %q has not reported to the new controller", name)
	}
	return t.volumes.CheckErasureCode(code)
}

// hasSeveralDomains reports whether the nodes that hold data are in more than one failure domain.
func hasSeveralDomains(nodes []*pb.NodeStatus) bool {
	domains := map[string]bool{}
	for _, node := range nodes {
		if node.Report.Role != pb.NodeRole_NODE_ROLE_GATEWAY && !rangeplanner.IsLeaving(node) {
			domains[failuredomain.GetName(node.Report)] = true
		}
	}
	return len(domains) > 1
}

// checkPlacement reports nothing about exposure in a cluster of one failure domain, which cannot expect to survive its loss.
func (l *checkList) checkPlacement(status *pb.ClusterStatus, topology *rangeplanner.Topology) {
	l.checkErasureCodes(status.Volumes)
	if hasSeveralDomains(status.Nodes) {
		l.checkVolumePlacement(status.Volumes)
		l.checkRangePlacement(topology)
	}
}

func (l *checkList) checkRangePlacement(topology *rangeplanner.Topology) {
	for _, report := range topology.Ranges {
		descriptor := report.Location.Range
		exposure := topology.FindExposure(descriptor)
		if exposure == nil {
			continue
		}
		code := checkFailureDomainsInsufficient
		if exposure.IsMisplaced {
			code = checkRangesMisplaced
		}
		l.addFinding(code, 1, "range %016x at %v: %s", descriptor.RangeId, keys.RangeKey(descriptor.StartKey), exposure.Description)
	}
}

func (l *checkList) checkVolumePlacement(volumes *pb.VolumeStatus) {
	if count := volumes.GetMisplacedCount(); count > 0 {
		l.addFinding(checkDataMisplaced, count, "%d of %d volumes, with %d repairs running",
			count, volumes.VolumeCount, volumes.RunningRepairCount)
		if volumes.BlockingCause != "" {
			l.addFinding(checkDataMisplaced, 0, "%s", volumes.BlockingCause)
		}
	}
	if count := volumes.GetExposedCount(); count > 0 {
		l.addFinding(checkFailureDomainsInsufficient, count, "%d of %d volumes", count, volumes.VolumeCount)
	}
}

func (l *checkList) checkErasureCodes(volumes *pb.VolumeStatus) {
	if count := volumes.GetWeakCount(); count > 0 {
		l.addFinding(checkErasureCodeUnsafe, count, "%d of %d volumes were written with a code that survives only 1 disk loss",
			count, volumes.VolumeCount)
	}
	if problem := volumes.GetErasureCodeProblem(); problem != "" {
		l.addFinding(checkErasureCodeUnsafe, 1, "%s", problem)
	}
}
