package engine

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/replica/engine/enginetest"
)

func TestDamagedBlockReachesPebbleOnlyOnce(t *testing.T) {
	t.Parallel()
	disk, key := vfs.NewMem(), []byte{byte(keys.FirstColumn)}
	e, err := openTestEngine(disk, func(error) {})
	require.NoError(t, err)
	defer func() { require.NoError(t, e.Close()) }()
	require.NoError(t, e.DB.Set(key, key, pebble.Sync))
	require.NoError(t, e.DB.Flush())
	tables, err := e.ListTables()
	require.NoError(t, err)
	require.Len(t, tables, 1)
	readRecord := func() error { return ScanRecords(e.DB, key, nil, func(_, _ []byte) error { return nil }) }
	for number := range tables {
		path := e.GetPath(PebbleDirectory, TableKind.FormatName(number))
		enginetest.FlipBit(t, disk, path, 0)
		// As a bad sector does, the damage leaves the table's identity intact.
		e.inventory.fingerprints.forgetTable(number)
		require.ErrorContains(t, readRecord(), "checksum mismatch")
		err := readRecord()
		require.ErrorContains(t, err, "still has a wrong checksum")
		require.True(t, IsCorruption(err))
		enginetest.FlipBit(t, disk, path, 0)
		e.inventory.fingerprints.forgetTable(number)
		require.NoError(t, readRecord())
	}
}
