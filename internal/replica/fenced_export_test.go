package replica

import (
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/engine/enginetest"
	"github.com/rangestore/rangestore/internal/witness"
)

func readExportOfRange1(t *testing.T, s *Store) map[string]string {
	return readExport(t, s, "0000000000000001.sst")
}

// readExport returns the values by key.
func readExport(t *testing.T, s *Store, name string) map[string]string {
	file, err := s.engine.FS.Open(s.engine.GetPath(exportDirectory, name))
	require.NoError(t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	reader, err := sstable.NewMemReader(content, s.engine.MakeReaderOptions())
	require.NoError(t, err)
	defer reader.Close()
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	require.NoError(t, err)
	records := map[string]string{}
	for entry := iterator.First(); entry != nil; entry = iterator.Next() {
		records[string(entry.K.UserKey)] = string(entry.InPlaceValue())
	}
	require.NoError(t, iterator.Close())
	return records
}

func acceptCommand(keys.RangeKey, []byte) bool { return true }

func countExports(t *testing.T, s *Store) int {
	_, err := s.ListKeptFiles()
	require.NoError(t, err)
	return int(s.DescribeIntegrity().ExportedReplicaCount)
}

func TestUnsurveyedReplicaIsExportedBeforeItIsOverwrittenOrDeleted(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		c := startFilledCluster(t, 3)
		source, overwritten, deleted := c.nodes[0].getStore(), c.nodes[1].getStore(), c.nodes[2].getStore()
		expected := readRecords(t, source, objectSpan)
		fenceStores(t, objectSpan, firstEpoch, c.getStores()...)
		require.NoError(t, source.MarkReplicasSurveyed(firstEpoch, acceptCommand, acceptCommand))
		// A later recovery prefers the range of firstEpoch to this replica.
		require.NoError(t, deleted.MarkReplicasSurveyed(witness.GetNextRebuildEpoch(firstEpoch), acceptCommand, acceptCommand))
		require.NoError(t, rebuildFromRange1(t, source, makeRebuiltRecord(10, objectSpan, firstEpoch, source, overwritten)))
		require.NoError(t, deleted.DeleteFencedReplica(1))

		require.Zero(t, countExports(t, source))
		for _, node := range c.nodes[1:] {
			node.restartAfterCrash()
			require.Empty(t, node.getStore().ListFencedRanges())
			require.Equal(t, 1, countExports(t, node.getStore()))
			exported := readExportOfRange1(t, node.getStore())
			require.Subset(t, exported, expected)
			require.Contains(t, exported, string(makeLocalKey(prefixFenced, 1)))
		}
	})
}

func TestNearlyFullDiskKeepsAFencedReplicaOrItsExport(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		node := startFilledCluster(t, 1).nodes[0]
		fenceStores(t, objectSpan, firstEpoch, node.getStore())
		fileSystem := node.fs
		restartWithSpace := func(availableBytes uint64) *Store {
			node.stopStore()
			node.fs = enginetest.UsageFS{FS: fileSystem, AvailableBytes: availableBytes}
			node.startStore()
			return node.getStore()
		}
		require.ErrorIs(t, restartWithSpace(900<<20).DeleteFencedReplica(1), object.StorageFull)
		require.Len(t, node.getStore().ListFencedRanges(), 1)
		require.NoError(t, restartWithSpace(4<<30).DeleteFencedReplica(1))
		require.Equal(t, 1, countExports(t, restartWithSpace(900<<20)))
	})
}

func TestPurgeWaitsForAFencedSystemReplicaAndKeepsItsExport(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		s, span := startFilledCluster(t, 1).nodes[0].getStore(), keys.SpaceSystem.GetSpan()
		fenceStores(t, objectSpan, firstEpoch, s)
		require.NoError(t, s.DeleteFencedReplica(1))
		s.fenced.putReplica(&pb.FencedReplicaRecord{Range: makeRebuiltRecord(2, span, 1, s).Range, Applied: newInitialAppliedRecord(nil, 0)})
		require.ErrorContains(t, s.PurgeSystemValues(t.Context(), nil), "a fenced replica of the system range")
		require.NoError(t, s.DeleteFencedReplica(2))
		require.Equal(t, 2, countExports(t, s))
		require.NoError(t, s.PurgeSystemValues(t.Context(), nil))
		require.Equal(t, 2, countExports(t, s))
		require.Len(t, s.DescribeIntegrity().SystemExportPaths, 1)
		require.NotEmpty(t, readExportOfRange1(t, s))
	})
}

func TestExportOfASurveyedSystemReplicaDelaysARotationOnlyWithAnUnappliedKey(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		for _, unapplied := range []string{"bucket", "wrapped key"} {
			s := startFilledCluster(t, 1).nodes[0].getStore()
			fenced := &pb.FencedReplicaRecord{Range: makeRebuiltRecord(2, keys.SpaceSystem.GetSpan(), 1, s).Range,
				Applied: newInitialAppliedRecord(nil, 0), FenceEpoch: firstEpoch}
			fenced.Applied.Index++
			fenced.LastIndex = fenced.Applied.Index + 1
			for index, command := range []string{"wrapped key", unapplied} {
				value := packed.AppendField(packed.AppendField([]byte{1, 0, entryKindCommands, 0}, keys.MakeSystemKey()), []byte(command))
				require.NoError(t, s.db.Set(makeEntryKey(2, fenced.Applied.Index+uint64(index)), value, nil))
			}
			s.fenced.putReplica(fenced)
			hasWrappedKey := func(_ keys.RangeKey, command []byte) bool { return string(command) == "wrapped key" }
			require.NoError(t, s.MarkReplicasSurveyed(firstEpoch, acceptCommand, hasWrappedKey))
			require.NoError(t, s.DeleteFencedReplica(2))
			require.Equal(t, 1, countExports(t, s))
			if unapplied == "wrapped key" {
				require.Len(t, s.DescribeIntegrity().SystemExportPaths, 1)
				continue
			}
			require.Empty(t, s.DescribeIntegrity().SystemExportPaths)
			exported := readExport(t, s, "0000000000000002.sst")
			require.Contains(t, exported[string(makeEntryKey(2, fenced.LastIndex))], unapplied)
			require.NotContains(t, exported, string(makeEntryKey(2, fenced.Applied.Index)))
		}
	})
}
