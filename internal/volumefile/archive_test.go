package volumefile

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
)

func TestArchiveWriteOvertakesAFullQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := newTestOptions(NewMemoryFS())
		options.MaxQueuedBytes = 100_000
		store, shard, finished := openStore(t, options), makeShards(0, 1, 30_000)[0], make(chan uint64, 4)
		var isUrgent atomic.Bool
		for range commitSlotCount {
			store.acquireCommitSlot(&isUrgent)
		}
		for _, volumeID := range []uint64{1, 2, 3, object.FirstArchiveVolumeID} {
			member, err := store.CreateMember(volumeID, 0, false)
			require.NoError(t, err)
			member.WriteShard(shard.getHeader(), shard.getContent().GetSlice(), false, func(err error) {
				assert.NoError(t, err)
				finished <- volumeID
			})
			synctest.Wait()
		}
		store.releaseCommitSlot(0)
		for _, expected := range []uint64{object.FirstArchiveVolumeID, 1, 2, 3} {
			require.Equal(t, expected, <-finished)
		}
	})
}
