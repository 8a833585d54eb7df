package volume

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// backloggedMetadata has no volumes, and answers the tenant "backlogged" after a second.
type backloggedMetadata struct{ Metadata }

func (backloggedMetadata) GetVolume(ctx context.Context, _ uint64) (*pb.Volume, error) {
	if admission.GetLabel(ctx).Tenant == admission.GetTenant("backlogged") {
		time.Sleep(time.Second)
	}
	return nil, object.NotFound
}

func TestLookupWaitsInNoOtherTenantsQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := &Client{ctx: t.Context(), options: Options{Metadata: backloggedMetadata{}},
			records: newCache[uint64](maxCachedRecords, func(*volumeRecord) int64 { return 1 })}
		lookUpRecord := func(tenant string) error {
			_, err := client.getRecord(admission.WithRequest(t.Context(), admission.MakeOwner(tenant, ""), admission.ClassInteractive), 1)
			return err
		}
		backloggedResult := make(chan error)
		go func() { backloggedResult <- lookUpRecord("backlogged") }()
		synctest.Wait()
		startedAt := time.Now()
		require.ErrorIs(t, lookUpRecord("other"), errNoRecord)
		require.Zero(t, time.Since(startedAt))
		require.ErrorIs(t, <-backloggedResult, errNoRecord)
	})
}
