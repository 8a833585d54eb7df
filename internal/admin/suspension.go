package admin

import (
	"fmt"
	"slices"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

// diagnoseSuspensions reports the ranges whose leaders serve nothing, from the answers of the metadata nodes.
// Ranges also wait after a rollback, and while the system range cannot list the witnesses; then they are omitted.
func diagnoseSuspensions(probes []probe) []Check {
	for _, suspension := range []pb.Suspension{
		pb.Suspension_SUSPENSION_ROLLED_BACK, pb.Suspension_SUSPENSION_UNCONFIRMED, pb.Suspension_SUSPENSION_AWAITING_WITNESSES,
	} {
		definition := witness.DescribeSuspension(suspension)
		check := makeEmptyCheck(definition)
		for _, result := range probes {
			if count := result.status.GetSuspendedCounts()[int32(suspension)]; count > 0 {
				check.Count += uint64(count)
				check.Details = append(check.Details, fmt.Sprintf("%s leads %d of them", result.status.Name, count))
			}
		}
		if check.Count > 0 && (suspension != pb.Suspension_SUSPENSION_AWAITING_WITNESSES || slices.ContainsFunc(probes, leadsWaitingSystemRange)) {
			return []Check{check}
		}
	}
	return diagnoseObstacles(probes)
}

func makeEmptyCheck(definition *pb.HealthCheck) Check {
	return Check{Code: definition.Code, Severity: FormatEnum(definition.Severity), Summary: definition.Summary, Remedy: definition.Remedy}
}

// diagnoseObstacles reports the first of these that any store has. The later ones follow from it.
func diagnoseObstacles(probes []probe) []Check {
	for _, obstacle := range []pb.BootBlockReason{
		pb.BootBlockReason_BOOT_BLOCK_REASON_DIVERGED_DISK, pb.BootBlockReason_BOOT_BLOCK_REASON_ROLLED_BACK,
		pb.BootBlockReason_BOOT_BLOCK_REASON_ABSENT_WITNESSES, pb.BootBlockReason_BOOT_BLOCK_REASON_NO_EXEMPTION,
		pb.BootBlockReason_BOOT_BLOCK_REASON_STALE_DISK,
	} {
		check := makeEmptyCheck(witness.DescribeBlockReason(obstacle))
		for _, result := range probes {
			if result.status.GetBootBlockReason() == obstacle {
				check.Count, check.Details = check.Count+1, append(check.Details, "the store of "+result.status.Name)
			}
		}
		if check.Count > 0 {
			return []Check{check}
		}
	}
	return nil
}

func leadsWaitingSystemRange(result probe) bool {
	return slices.ContainsFunc(result.status.GetReplicas(), func(report *pb.RangeReport) bool {
		return report.Suspension == pb.Suspension_SUSPENSION_AWAITING_WITNESSES &&
			keys.RangeKey(report.Location.Range.StartKey).GetSpace() == keys.SpaceSystem
	})
}

// CountSuspensions returns pb.LocalStatus.SuspendedCounts.
func CountSuspensions(reports []*pb.RangeReport) map[int32]uint32 {
	counts := map[int32]uint32{}
	for _, report := range reports {
		counts[int32(report.Suspension)]++
	}
	return counts
}
