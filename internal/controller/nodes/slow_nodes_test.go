package nodes

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/slownode"
)

func TestLargeListOfSlowDisksIsPublishedRarely(t *testing.T) {
	t.Parallel()
	const nodeCount, diskCount = 1000, 200
	verdict := &slownode.Verdict{Exclusions: map[string][]*pb.Exclusion{}}
	addExclusion := func(diskID uint64) {
		verdict.Exclusions["node"] = append(verdict.Exclusions["node"], &pb.Exclusion{DiskId: diskID})
	}
	var publisher exclusionPublisher
	for id := range uint64(diskCount) {
		addExclusion(1 + id)
		publisher.updateList(verdict, true, 60)
		require.Len(t, publisher.list.Exclusions, int(1+id), "a cluster of 60 nodes has no delay")
	}
	publisher.updateList(verdict, true, nodeCount)
	addExclusion(1 + diskCount)
	for round := range diskCount * nodeCount / maxEntriesPerRound {
		require.Len(t, publisher.list.Exclusions, diskCount)
		publisher.updateList(verdict, round == 0, nodeCount)
	}
	require.Len(t, publisher.list.Exclusions, diskCount+1)

	addExclusion(0)
	publisher.updateList(verdict, true, nodeCount)
	require.Len(t, publisher.list.Exclusions, diskCount+2, "a slow node does not wait")
}
