package volumefile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type directReadCounter struct {
	File
	count int
}

func (f *directReadCounter) ReadDirectAt(destination []byte, offset int64) (int, error) {
	f.count++
	return f.File.ReadDirectAt(destination, offset)
}

func TestOnlyTheFirstReadOfALargeShardBypassesThePageCache(t *testing.T) {
	shards := makeShards(0, 2, 2<<20+123)
	member, _ := createSealedMember(t, shards)
	require.NoError(t, readShard(t, member, shards[0]))
	counter := &directReadCounter{File: member.file.file}
	member.file.file = counter
	for range 3 {
		require.NoError(t, readShard(t, member, shards[1]))
		require.Equal(t, 1, counter.count)
	}
}

func TestFirstReadOfEachRangeOfAShardBypassesThePageCache(t *testing.T) {
	const rangeSize, rangeCount = 1<<20 + 512, 7
	shards := makeShards(0, 2, rangeCount*rangeSize)
	member, _ := createSealedMember(t, shards)
	require.NoError(t, readShard(t, member, shards[0]))
	counter := &directReadCounter{File: member.file.file}
	member.file.file = counter
	for range 2 {
		for _, index := range [rangeCount]int{1, 0, 2, 6, 3, 4, 5} {
			content, err := member.ReadShard(shards[1].getID(), index*rangeSize, rangeSize)
			require.NoError(t, err)
			content.Release()
		}
		require.Equal(t, rangeCount, counter.count)
	}
}
