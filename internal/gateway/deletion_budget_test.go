package gateway

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admission"
)

func withOwner(t *testing.T, tenant, bucket string) context.Context {
	return admission.WithRequest(t.Context(), admission.MakeOwner(tenant, bucket), admission.ClassBulk)
}

func TestDeletionBatchesAreBoundedAcrossTenants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, g := newFakeCluster(t)
		var runningCount atomic.Int64
		var batches sync.WaitGroup
		for index := range 100 {
			batches.Go(func() {
				if release, err := g.ReserveDeletions(withOwner(t, fmt.Sprint(index), "a"), 1000); err == nil {
					runningCount.Add(1)
					time.Sleep(time.Second)
					release()
				}
			})
		}
		synctest.Wait()
		require.EqualValues(t, 16, runningCount.Load())
		batches.Wait()
		require.EqualValues(t, 100, runningCount.Load())
	})
}
