package main

import (
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyThreadsWithoutGoroutinesKeepTheTimerSlack(t *testing.T) {
	if _, _, errno := syscall.AllThreadsSyscall(unix.SYS_GETPID, 0, 0, 0); errno != 0 {
		t.Skipf("this build cannot run a system call on all threads: %v", errno)
	}
	setMonitorTimerSlack()
	require.Eventually(t, func() bool {
		var hasSlack atomic.Bool
		runOnThreads(spareThreadCount, func() {
			if slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); time.Duration(slack) != defaultTimerSlack {
				hasSlack.Store(true)
			}
		})
		return !hasSlack.Load()
	}, time.Minute, 10*time.Millisecond)

	threads, err := os.ReadDir("/proc/self/task")
	require.NoError(t, err)
	var slacks []string
	for _, thread := range threads {
		slack, err := os.ReadFile("/proc/" + thread.Name() + "/timerslack_ns")
		if errors.Is(err, os.ErrPermission) {
			t.Skip("reading the slack of the monitor thread requires CAP_SYS_NICE")
		}
		slacks = append(slacks, strings.TrimSpace(string(slack)))
	}
	require.Contains(t, slacks, "500000")
}
