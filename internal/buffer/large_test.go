package buffer

import (
	"os"
	"runtime"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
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

func TestNewLargeBufferIsMappedBeforeItsUse(t *testing.T) {
	debug.FreeOSMemory()
	memory := new(freeList).takeBuffer(23).memory
	pageStates := make([]byte, (len(memory)+os.Getpagesize()-1)/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&memory[0])), uintptr(len(memory)), uintptr(unsafe.Pointer(&pageStates[0])))
	require.Zero(t, errno)
	require.NotContains(t, pageStates, byte(0))
}
