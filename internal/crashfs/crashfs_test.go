package crashfs

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCloneDoesNotDeadlockWithWrites(t *testing.T) {
	fs := NewFS()
	var isDone atomic.Bool
	var group sync.WaitGroup
	defer group.Wait()
	defer isDone.Store(true)
	group.Go(func() {
		for !isDone.Load() {
			fs.CrashClone(vfs.CrashCloneCfg{})
		}
	})
	for range 20_000 {
		lock, err := fs.Lock("lock")
		require.NoError(t, err)
		require.NoError(t, lock.Close())
		require.NoError(t, fs.Link("lock", "link"))
		file, err := fs.ReuseForWrite("link", "reused", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
}
