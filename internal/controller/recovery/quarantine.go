package recovery

import (
	"context"
	"slices"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// EndQuarantine makes the chunks that restarts and recoveries have quarantined so far reclaimable.
func (r *Reconciler) EndQuarantine(ctx context.Context) (*pb.Reconciliation, error) {
	if version := r.term.GetClusterVersion(); version < clusterversion.Version5 {
		return nil, object.NewError(object.InvalidRequest,
			"ending a quarantine needs cluster version %d, and the cluster has version %d; run `rangestore upgrade finalize`",
			clusterversion.Version5, version)
	}
	return r.runInspectedPass(ctx, func(inspection *clusterInspection) (*pb.Reconciliation, error) {
		if inspection.err != nil {
			return nil, inspection.err
		}
		if held := inspection.listRanges((*pb.RangeRecovery).GetHoldsDeletions); len(held) > 0 {
			return nil, object.NewError(object.InvalidRequest,
				"%d recovered ranges hold their deletions; check the data, and run `rangestore range resume-deletions` first", countRanges(held))
		}
		quarantined := slices.DeleteFunc(inspection.ranges, func(inspected inspectedRange) bool { return !inspected.hasQuarantine })
		r.term.LogAudit("quarantine ended", "range_count", countRanges(quarantined), "quarantined_bytes", r.getVolumeStatus().GetQuarantinedBytes())
		err := r.proposeToRanges(quarantined, func(rebuilt *pb.RangeRecovery) *pb.Command {
			request := &pb.EndQuarantine{Epoch: rebuilt.GetEpoch(), EndUptimeUs: inspection.quarantineEndUptime}
			return &pb.Command{RequiredVersion: clusterversion.Version5, Operation: &pb.Command_EndQuarantine{EndQuarantine: request}}
		})
		return &pb.Reconciliation{QuarantinedRangeCount: countRanges(quarantined)}, err
	})
}
