package health

import (
	"github.com/rangestore/rangestore/internal/controller/failuredomain"
	"github.com/rangestore/rangestore/internal/controller/rangeplanner"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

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
		code := CodeFailureDomainsInsufficient
		if exposure.IsMisplaced {
			code = CodeRangesMisplaced
		}
		l.addFinding(code, 1, "range %016x at %v: %s", descriptor.RangeId, keys.RangeKey(descriptor.StartKey), exposure.Description)
	}
}

func (l *checkList) checkVolumePlacement(volumes *pb.VolumeStatus) {
	if count := volumes.GetMisplacedCount(); count > 0 {
		l.addFinding(CodeDataMisplaced, count, "%d of %d volumes, with %d repairs running",
			count, volumes.VolumeCount, volumes.RunningRepairCount)
		if volumes.BlockingCause != "" {
			l.addFinding(CodeDataMisplaced, 0, "%s", volumes.BlockingCause)
		}
	}
	if count := volumes.GetExposedCount(); count > 0 {
		l.addFinding(CodeFailureDomainsInsufficient, count, "%d of %d volumes", count, volumes.VolumeCount)
		for _, cause := range volumes.ExposureCauses {
			l.addFinding(CodeFailureDomainsInsufficient, 0, "%s", cause)
		}
	}
}

func (l *checkList) checkErasureCodes(volumes *pb.VolumeStatus) {
	if count := volumes.GetWeakCount(); count > 0 {
		l.addFinding(CodeErasureCodeUnsafe, count, "%d of %d volumes were written with a code that survives only 1 disk loss",
			count, volumes.VolumeCount)
	}
	if problem := volumes.GetErasureCodeProblem(); problem != "" {
		l.addFinding(CodeErasureCodeUnsafe, 1, "%s", problem)
	}
}
