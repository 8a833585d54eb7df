package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/replica/engine/enginetest"
)

func TestSnapshotWaitsForSpace(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		lagging := s.nodes[2]
		setSpace := func(availableBytes uint64) {
			lagging.options.FS = enginetest.UsageFS{FS: lagging.fs, AvailableBytes: availableBytes}
		}
		setSpace(exhaustedSpaceSize + 1)
		for range 5 {
			s.nodes[1].Propose(key, make([]byte, snapshotChunkSize/2), func(_ []byte, err error) { require.NoError(t, err) })
			s.deliverAll(0, 1)
		}
		s.nodes[1].forceTruncation(key)
		s.inFlight, s.snapshotChunkCount = nil, 0
		s.runTicks(20*heartbeatTicks, s.listAll()...)
		require.Error(t, checkConvergence(s.getStores()))
		require.EqualValues(t, 1, s.snapshotChunkCount, "later attempts end before their first chunk")

		setSpace(lowSpaceSize)
		s.runTicks(4*heartbeatTicks, s.listAll()...)
		require.NoError(t, checkConvergence(s.getStores()))
	})
}

func TestLargeSnapshotLeavesTheSpaceForARestart(t *testing.T) {
	s := &Store{options: Options{FS: enginetest.UsageFS{AvailableBytes: lowSpaceSize + snapshotChunkSize}}}
	require.NoError(t, s.checkSnapshotSpace(smallSnapshotSize, snapshotChunkSize))
	require.Error(t, s.checkSnapshotSpace(smallSnapshotSize+1, snapshotChunkSize))
}
