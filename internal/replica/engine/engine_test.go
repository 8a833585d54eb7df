package engine

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
)

func TestTableHoldsOneColumn(t *testing.T) {
	e, err := LockDirectory(Options{FS: vfs.NewMem(), Directory: "/store", Logger: slog.New(slog.DiscardHandler)}, func(err error) { t.Error(err) })
	require.NoError(t, err)
	require.NoError(t, e.OpenDatabase())
	defer func() { require.NoError(t, e.Close()) }()
	prefixes := []byte{byte(keys.FirstColumn) - 1, byte(keys.ColumnLive), byte(keys.ColumnVersion)}
	for _, prefix := range prefixes {
		for suffix := range byte(3) {
			require.NoError(t, e.DB.Set([]byte{prefix, suffix}, nil, pebble.NoSync))
		}
	}
	require.NoError(t, e.DB.Flush())
	require.EqualValues(t, len(prefixes), e.DB.Metrics().Total().TablesCount)
}
