package lease

import (
	"context"

	"github.com/rangestore/rangestore/internal/clustertime"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// ExchangeDates returns once a serving quorum has synced dates, which may be nil. The result has all dates of that quorum.
func (r *Renewer) ExchangeDates(ctx context.Context, dates *pb.DateLedger) (stored *pb.DateLedger, err error) {
	if !r.UsesTierLease() {
		return nil, nil
	}
	err = r.runRound(ctx, func(round *leaseRound) error {
		round.dates = clustertime.MergeLedgers(round.dates, dates)
		if granted, _ := r.collectGrants(ctx, round); granted == nil {
			return object.NewError(object.ServiceUnavailable, "too few storage nodes have stored the issued dates; see `rangestore status`")
		}
		stored = round.dates
		return nil
	})
	return stored, err
}
