package prefetch

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestPrefetchAcceptsInaccessibleMemory(t *testing.T) {
	page, err := unix.Mmap(-1, 0, os.Getpagesize(), unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(page)) }()
	require.NotPanics(t, func() {
		LoadSlice(page)
		LoadSlice([]int(nil))
		LoadValue((*[1024]byte)(nil))
		LoadTarget(nil)
		LoadStack(1<<20, 1<<20)
	})
}

func TestPrefetchAllocatesNothing(t *testing.T) {
	signal := make(chan struct{})
	require.Zero(t, testing.AllocsPerRun(10, func() {
		var local [256]byte
		LoadValue(&local)
		LoadSlice(local[:])
		LoadTarget(&local)
		LoadTarget(signal)
	}))
}
