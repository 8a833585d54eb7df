package main

import (
	"os"
	"runtime"
	"runtime/debug"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAllocationInUsedPagesStaysUntouched(t *testing.T) {
	const size = 128 << 20
	runtime.KeepAlive(make([]byte, 2*size))
	debug.FreeOSMemory()

	allocation := allocateUntouched(size)
	pageStates := make([]byte, size/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&allocation[0])), size, uintptr(unsafe.Pointer(&pageStates[0])))
	require.Zero(t, errno)
	residentCount := 0
	for _, state := range pageStates {
		residentCount += int(state & 1)
	}
	require.Less(t, residentCount, len(pageStates)/2)
}
