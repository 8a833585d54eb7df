package volumefile

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRewriteForPaddingWaitsForAnIdleDisk(t *testing.T) {
	for name, test := range map[string]struct {
		shardSize, deletedCount int
		isRewritten             bool
	}{
		"a third is padding":       {shardSize: 1200},
		"and a tenth is deleted":   {shardSize: 1200, deletedCount: 100, isRewritten: true},
		"three quarters of blocks": {shardSize: 400, isRewritten: true},
	} {
		t.Run(name, func(t *testing.T) {
			options := newTestOptions(NewMemoryFS())
			member, shards := createMember(t, options), makeShards(0, 1000, test.shardSize)
			var deleted, kept []testShard
			for pair := range slices.Chunk(shards, 2) {
				member.commitMutex.Lock() // The pair shares a batch.
				results := make(chan error, 2)
				for _, shard := range pair {
					member.WriteShard(shard.getHeader(), shard.getContent().GetSlice(), false, func(err error) { results <- err })
				}
				member.commitMutex.Unlock()
				require.NoError(t, <-results)
				require.NoError(t, <-results)
				if len(deleted) < test.deletedCount {
					deleted, pair = append(deleted, pair[0]), pair[1:]
				}
				kept = append(kept, pair...)
			}
			require.NoError(t, member.DeleteShards(getIDs(deleted)))
			member.store.Close()
			options.IdleDelay = time.Hour
			member = reopenMember(t, options)
			other, err := member.store.CreateMember(testVolumeID+1, 0, false)
			require.NoError(t, err)
			require.NoError(t, writeShards(other, false, shards[0]))
			initialSize, _ := getFileSize(t, member)
			require.NoError(t, member.ReclaimSpace(t.Context(), skipThrottle))
			size, _ := getFileSize(t, member)
			require.Equal(t, test.isRewritten, size != initialSize, "sizes %d and %d", initialSize, size)

			member.store.busyUntil.Store(0)
			for _, pending := range member.store.ListReclaimableMembers() {
				require.NoError(t, pending.ReclaimSpace(t.Context(), skipThrottle))
			}
			size, _ = getFileSize(t, member)
			require.Less(t, size, initialSize*3/4)
			requireShards(t, member, kept)
		})
	}
}
