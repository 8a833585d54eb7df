package replica

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// growthDeleteCount depends on how Pebble reserves memtable space, which a new release may change.
func TestGrownMemtableHoldsTheFirstWrites(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), MemTableSize: memTableSize})
	require.NoError(t, err)
	defer db.Close()
	require.NoError(t, growMemtable(db))
	for index := range uint32(memTableSize / 4 / 4096) {
		require.NoError(t, db.Set(binary.BigEndian.AppendUint32(nil, index), make([]byte, 4096), pebble.NoSync))
	}
	require.EqualValues(t, 2, db.Metrics().MemTable.Count, "the empty first memtable, and the grown one")
}
