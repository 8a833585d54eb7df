package volumefile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// prefetchRecorder records the end of the last prefetch.
type prefetchRecorder struct {
	File
	end int64
}

func (r *prefetchRecorder) Prefetch(offset, length int64) { r.end = offset + length }

func TestPrefetchEndsWithItsUnitOrItsShard(t *testing.T) {
	member, shard := createMember(t, newTestOptions(NewMemoryFS())), testShard{1, 2*prefetchSize + 100}
	require.NoError(t, writeShards(member, false, shard, testShard{2, prefetchSize}))
	recorder, payloadOffset := &prefetchRecorder{}, findEntry(t, member, shard).getPayloadOffset()
	require.NoError(t, member.useFile(func(f *memberFile) error {
		recorder.File, f.file = f.file, recorder
		return nil
	}))
	for offset, expectedEnd := range map[int]int{0: prefetchSize, prefetchSize - 1: 2 * prefetchSize, 2 * prefetchSize: shard.size} {
		member.PrefetchShard(shard.getID(), offset, 50)
		require.EqualValues(t, expectedEnd, recorder.end-payloadOffset)
	}
}
