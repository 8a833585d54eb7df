package buffer

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLargeBuffersSurviveCollectionsUntilTheyAreUnused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var list freeList
		unused, used := list.takeBuffer(20), list.takeBuffer(20)
		list.putBuffer(unused)
		for range 5 {
			list.putBuffer(used)
			runtime.GC()
			time.Sleep(trimInterval - time.Second)
			require.Same(t, used, list.takeBuffer(20))
		}
		require.NotSame(t, unused, list.takeBuffer(20))
		require.Zero(t, list.freeBytes)
	})
}

func TestFreeBytesAreBounded(t *testing.T) {
	var list freeList
	released := list.takeBuffer(23)
	for range 100 {
		list.putBuffer(released)
	}
	require.Equal(t, maxFreeBytes, list.freeBytes)
}
