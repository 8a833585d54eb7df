package recovery

import (
	"context"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
)

// migrateRebuiltRanges migrates the data if a recovery has rebuilt a range of an older cluster version. Such a cluster
// has usually lost nodes and disks too. Its other ranges may resume only afterwards, because they need the cluster time.
func (r *coordinator) migrateRebuiltRanges(ctx context.Context) {
	if r.spans[0].state != spanServing || len(r.listLosses()) == 0 {
		return
	}
	if status, err := r.getStatus(ctx); err != nil || !status.AwaitsMigration() {
		return
	}
	revoked, err := r.MigrateData(ctx, &pb.UpgradeOptions{SkipsAbsentNodes: true, SkipsFailedDisks: true})
	if err != nil {
		r.reportProgress("Waiting for the migration of the data: %v", err)
		return
	}
	for _, line := range admin.DescribeRevokedGrants(revoked) {
		r.reportProgress("%s", line)
	}
	r.reportProgress("The data is migrated to cluster version %d. Run `rangestore upgrade finalize` afterwards.",
		clusterversion.MinServing)
}
