package replica

import (
	"context"
	"io/fs"
	"math"
	"path"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/replica/engine"
)

// The failures are in the tables of the builder, of the snapshot that it sends, and of the relocated source.
func TestRebuildKeepsItsOnlySourceWhicheverStagedTableFillsTheDisk(t *testing.T) {
	t.Parallel()
	node := startFilledCluster(t, 1).nodes[0]
	expected := readRecords(t, node.getStore(), objectSpan)
	fenceStores(t, objectSpan, firstEpoch, node.getStore())
	disk, failureCount := node.fs, 0
	for index, span := range []keys.Span{leftOfKey5, rightOfKey5} {
		for permittedCount := int32(0); ; permittedCount++ {
			var tableCount atomic.Int32
			ctx, cancel := context.WithCancel(t.Context())
			node.stopStore()
			node.failures = make(chan error, 1)
			node.fs = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				isStaged := path.Base(path.Dir(operation.Path)) == engine.SnapshotDirectory
				if isStaged && operation.Kind == errorfs.OpFileWrite && tableCount.Add(1) > permittedCount {
					cancel()
					return &fs.PathError{Op: "write", Path: operation.Path, Err: syscall.ENOSPC}
				}
				return nil
			}))
			node.startStore()
			s := node.getStore()
			_, err := s.RebuildRange(ctx, makeRebuiltRecord(uint64(10+index), span, firstEpoch, s), 100, func(b *RangeBuilder) error {
				return b.LoadFencedReplica(s.storeID, 1, math.MaxUint64)
			})
			if cancel(); tableCount.Load() <= permittedCount {
				require.NoError(t, err)
				break
			}
			require.NotErrorIs(t, err, ErrUnusableSource)
			failureCount++
		}
	}
	require.Greater(t, failureCount, 2*len(getColumnBounds(objectSpan)))
	require.Equal(t, expected, readRecords(t, node.getStore(), objectSpan))
}
