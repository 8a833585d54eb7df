package recovery

import (
	"context"
	"errors"
	"math/rand/v2"

	"slices"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

const leaseRenewalInterval = 500 * time.Millisecond

var errLeaseLost = errors.New("another `rangestore recover` has taken over")

// runUnderLease calls work once no other run holds the lease of a node at addresses, and calls onWait until then. The context of
// work ends if another run takes a lease that has expired. The lease of a killed run expires within seconds.
func runUnderLease(ctx context.Context, transport *rpc.Client, addresses []string, onWait func(), work func(context.Context) error) error {
	runID := object.NewRandomID()
	// isRefused is false for a node that does not answer.
	isRefused := func(ctx context.Context, address string) bool {
		result, err := claimRecovery.Call(ctx, transport, address, &pb.CopyClaim{AttemptId: runID})
		return err == nil && !result.IsGranted
	}
	releaseLeases := func() {
		admin.CallConcurrently(context.WithoutCancel(ctx), addresses, func(ctx context.Context, address string) error {
			_, err := claimRecovery.Call(ctx, transport, address, &pb.CopyClaim{AttemptId: runID, IsRelease: true})
			return err
		})
	}
	for slices.Contains(admin.CallConcurrently(ctx, addresses, isRefused), true) {
		releaseLeases()
		onWait()
		if err := clock.WaitForDuration(ctx, rand.N(leaseRenewalInterval)); err != nil {
			return err
		}
	}
	defer releaseLeases()
	var renewals sync.WaitGroup
	defer renewals.Wait()
	leaseContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for _, address := range addresses {
		renewals.Go(func() {
			for clock.WaitForDuration(leaseContext, leaseRenewalInterval) == nil {
				if isRefused(leaseContext, address) {
					cancel(errLeaseLost)
				}
			}
		})
	}
	err := work(leaseContext)
	if err != nil && leaseContext.Err() != nil {
		return context.Cause(leaseContext)
	}
	return err
}
