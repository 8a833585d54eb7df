package repair

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// startReservation returns a channel that receives the reservation once it is granted, or nil after a cancellation.
func startReservation(ctx context.Context, pool *bufferPool, owner bufferOwner, size int64) <-chan *reservation {
	result := make(chan *reservation, 1)
	go func() {
		reserved, _ := pool.reserveBytes(ctx, owner, size)
		result <- reserved
	}()
	synctest.Wait()
	return result
}

func TestDiskServesTheMostUrgentAndThenTheOldestTask(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pool bufferPool
		reserveDisk := func(spareCount uint32, taskSequence uint64) <-chan *reservation {
			return startReservation(t.Context(), &pool, bufferOwner{1, spareCount, taskSequence}, 2*maxDiskBufferSize)
		}
		held := <-reserveDisk(2, 1)
		move, younger, older, urgent := reserveDisk(lowestUrgency, 0), reserveDisk(2, 2), reserveDisk(2, 1), reserveDisk(0, 3)
		for _, next := range []<-chan *reservation{urgent, older, younger, move} {
			require.Empty(t, next)
			held.releaseBytes()
			held = <-next
		}
		held.releaseBytes()
		require.Zero(t, pool.heldSize)
		require.Empty(t, pool.disks)
	})
}

func TestDisksShareTheBufferOfTheNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = maxNodeBufferSize / 10
		var pool bufferPool
		ctx, cancel := context.WithCancel(t.Context())
		var held []*reservation
		for diskID := range uint64(10) {
			held = append(held, <-startReservation(ctx, &pool, bufferOwner{diskID: diskID, spareCount: 2}, size))
		}
		busy := startReservation(ctx, &pool, bufferOwner{diskID: 0, spareCount: 2}, size/4)
		idle := startReservation(ctx, &pool, bufferOwner{diskID: 10, spareCount: 2, taskSequence: 1}, size/4)
		urgent := startReservation(ctx, &pool, bufferOwner{diskID: 1, spareCount: 0, taskSequence: 2}, size/4)
		for index, next := range []<-chan *reservation{urgent, idle} {
			require.Empty(t, next)
			held[9].shrinkTo(size - int64(index+1)*size/4)
			held = append(held, <-next)
		}
		require.Empty(t, busy)
		cancel()
		require.Nil(t, <-busy)
		for _, reserved := range held {
			reserved.releaseBytes()
		}
		require.Zero(t, pool.heldSize)
		require.Empty(t, pool.disks)
	})
}
