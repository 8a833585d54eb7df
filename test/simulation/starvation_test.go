package simulation

import (
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// starveProcess makes every goroutine wait for about schedulingDelay each time that it joins the run queue.
func starveProcess(duration, schedulingDelay time.Duration) {
	const timeSlice = 2 * time.Millisecond
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	end := time.Now().Add(duration)
	var spinners sync.WaitGroup
	for range schedulingDelay / timeSlice {
		spinners.Go(func() {
			for sliceEnd := time.Now(); sliceEnd.Before(end); {
				if now := time.Now(); now.After(sliceEnd) {
					runtime.Gosched()
					sliceEnd = time.Now().Add(timeSlice)
				}
			}
		})
	}
	spinners.Wait()
}

// With this delay, a heartbeat's round trip is several times the nominal timeouts of stores and of the controller.
// The test is not parallel, because it starves the whole process.
func TestStarvationCausesNoFailoverOrRepair(t *testing.T) {
	const schedulingDelay = 700 * time.Millisecond
	logFile, err := os.Create(filepath.Join(t.TempDir(), logName))
	require.NoError(t, err)
	t.Cleanup(func() { _ = logFile.Close() })
	c := startCluster(t, 1, slog.New(slog.NewTextHandler(logFile, nil)))
	before, err := logFile.Stat()
	require.NoError(t, err)

	starveProcess(15*time.Second, schedulingDelay)
	c.waitUntilHealthy()

	content, err := os.ReadFile(logFile.Name())
	require.NoError(t, err)
	pattern := regexp.MustCompile(`(?m)^.*(store liveness changed|slow node excluded|disk health changed|controller term|` +
		`avoiding a storage node|rebuilt volume member).*$`)
	require.Empty(t, pattern.FindAllString(string(content[before.Size():]), 5), "%s", content[before.Size():])
}
