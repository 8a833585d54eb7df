package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/object"
)

const testUnitSize = 1 << 20

// startReservations sends each reservation to granted, and returns once all have been granted or wait in order.
func startReservations(ctx context.Context, pool *memoryPool, request memoryRequest, count int, granted chan<- reservation) {
	request.size = testUnitSize
	for range count {
		go func() {
			if memory, err := pool.reserveMemory(ctx, request); err == nil {
				granted <- memory
			}
		}()
		synctest.Wait()
	}
}

func TestBucketsConvergeOnEqualShares(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, granted := newMemoryPool("test", 16*testUnitSize), make(chan reservation, 2000)
		startReservations(t.Context(), pool, memoryRequest{bucket: "many"}, 1000, granted)
		require.Len(t, granted, 14, "one bucket leaves the headroom")
		startReservations(t.Context(), pool, memoryRequest{bucket: "few"}, 100, granted)
		require.Len(t, granted, 16, "another bucket gets the headroom without a wait")
		for range 100 {
			oldest := <-granted
			oldest.releaseMemory()
			synctest.Wait()
		}
		require.EqualValues(t, 7*testUnitSize, pool.shares["many"].usedSize)
		require.EqualValues(t, 7*testUnitSize, pool.shares["few"].usedSize)
	})
}

func TestBucketsThatHoldNothingTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, granted, order := newMemoryPool("test", testUnitSize), make(chan reservation, 10), ""
		for _, bucket := range []string{"a", "b", "c"} {
			startReservations(t.Context(), pool, memoryRequest{bucket: bucket}, 3, granted)
		}
		for range 9 {
			memory := <-granted
			order += memory.share.bucket
			memory.releaseMemory()
		}
		require.Equal(t, "aabcabcbc", order)
		require.Empty(t, pool.shares)
	})
}

func TestUploadThatHasBegunPrecedesNewOnesAndWaitsLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newBudget(1, nil).writes.large
		started, continued := make(chan reservation, 3), make(chan reservation, 2)
		startReservations(t.Context(), pool, memoryRequest{}, 3, started)
		startReservations(t.Context(), pool, memoryRequest{isContinuation: true}, 2, continued)
		first := <-started
		first.releaseMemory()
		second := <-continued
		require.Empty(t, started)
		time.Sleep(admission.QueueTimeout + time.Second)
		_, waiterCount := pool.getUsage()
		require.Equal(t, 1, waiterCount)
		second.releaseMemory()
		third := <-continued
		_, err := pool.reserveMemory(t.Context(), memoryRequest{size: testUnitSize})
		require.ErrorIs(t, err, object.SlowDown)
		third.releaseMemory()
		require.Empty(t, pool.shares)
	})
}

func TestCanceledWaiterUnblocksThoseBehindIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, granted := newMemoryPool("test", 4*testUnitSize), make(chan reservation, 2)
		startReservations(t.Context(), pool, memoryRequest{}, 1, granted)
		ctx, cancel := context.WithCancel(t.Context())
		startReservations(ctx, pool, memoryRequest{bufferCount: 4}, 1, granted)
		startReservations(t.Context(), pool, memoryRequest{}, 1, granted)
		require.Len(t, granted, 1)
		cancel()
		synctest.Wait()
		require.Len(t, granted, 2)
	})
}
