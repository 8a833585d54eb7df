package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
)

func TestDamagedBlockReachesPebbleOnlyOnce(t *testing.T) {
	t.Parallel()
	disk, key := vfs.NewMem(), []byte{byte(keys.FirstColumn)}
	e, err := openTestEngine(disk, func(error) {})
	require.NoError(t, err)
	defer func() { require.NoError(t, e.closeEngine()) }()
	require.NoError(t, e.db.Set(key, key, pebble.Sync))
	require.NoError(t, e.db.Flush())
	tables, err := e.listTables()
	require.NoError(t, err)
	require.Len(t, tables, 1)
	readRecord := func() error { return scanRecords(e.db, key, nil, func(_, _ []byte) error { return nil }) }
	for number := range tables {
		path := e.getPath(pebbleDirectory, tableKind.formatName(number))
		flipBit(t, disk, path, 0)
		// As a bad sector does, the damage leaves the table's identity intact.
		e.inventory.fingerprints.forgetTable(number)
		require.ErrorContains(t, readRecord(), "checksum mismatch")
		err := readRecord()
		require.ErrorContains(t, err, "still has a wrong checksum")
		require.True(t, isCorruption(err))
		flipBit(t, disk, path, 0)
		e.inventory.fingerprints.forgetTable(number)
		require.NoError(t, readRecord())
	}
}

// Whenever the replicas were blocked, the monitor gets discardDelayTicks without a retry.
func TestBlockedReplicasRetryAtTheSameTick(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		node := s.nodes[0]
		r, startTick := node.findReplica(key), node.getTick()
		for blockedTick := range uint64(repairableRetryTicks) {
			r.repair.blockedTick = startTick + blockedTick
			for node.tickCount.Store(r.repair.blockedTick); !r.isRetryDue(); {
				node.tickCount.Add(1)
			}
			require.Zero(t, node.getTick()%readRetryTicks)
		}
		node.tickCount.Store(startTick)
	})
}
