package replica

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
)

func TestTableHoldsOneColumn(t *testing.T) {
	e, err := lockEngine(Options{FS: vfs.NewMem(), Directory: "/store", Logger: slog.New(slog.DiscardHandler)}, func(err error) { t.Error(err) })
	require.NoError(t, err)
	require.NoError(t, e.openDatabase())
	defer func() { require.NoError(t, e.closeEngine()) }()
	prefixes := []byte{prefixEntry, byte(keys.ColumnLive), byte(keys.ColumnVersion)}
	for _, prefix := range prefixes {
		for suffix := range byte(3) {
			require.NoError(t, e.db.Set([]byte{prefix, suffix}, nil, pebble.NoSync))
		}
	}
	require.NoError(t, e.db.Flush())
	require.EqualValues(t, len(prefixes), e.db.Metrics().Total().TablesCount)
}
