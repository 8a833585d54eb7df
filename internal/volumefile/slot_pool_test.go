package volumefile

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestUrgentWaitersGetEverySecondSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pool slotPool
		var isUrgent [4]atomic.Bool
		granted := make(chan int)
		for index := range isUrgent {
			go func() {
				pool.acquireSlot(&isUrgent[index])
				granted <- index
			}()
			synctest.Wait()
		}
		isUrgent[2].Store(true)
		isUrgent[3].Store(true)
		for _, expected := range []int{2, 0, 3, 1} {
			pool.releaseSlot(0)
			require.Equal(t, expected, <-granted)
		}
	})
}

func TestUrgentShardJoinsTheNextBatch(t *testing.T) {
	member := createMember(t, newTestOptions(NewMemoryFS()))
	shards, finished := makeShards(0, 4, maxBatchSize), make(chan int, 4)
	urgent := makeShards(4, 1, 100)[0]
	member.commitMutex.Lock()
	for index, shard := range shards[:3] {
		member.WriteShard(shard.getHeader(), shard.getContent().GetSlice(), false, func(error) { finished <- index })
	}
	member.WriteUrgentShard(urgent.getHeader(), urgent.getContent().GetSlice(), func(error) { finished <- 3 })
	member.commitMutex.Unlock()
	for _, expected := range []int{0, 3, 1, 2} {
		require.Equal(t, expected, <-finished)
	}
	require.NoError(t, readShard(t, member, urgent))
	require.NoError(t, readShard(t, member, shards[0]))
}
