package auditlog

import (
	"bytes"
	"io"
	"log/slog"
	"math"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/knownissue"
)

func TestStalledDestinationBlocksNoWriteAndLossIsCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var diagnostics bytes.Buffer
		reader, destination := io.Pipe()
		writer := NewWriter(destination, newTextLogger(&diagnostics))
		record := append(make([]byte, maxPendingSize/16-1), '\n')
		for range 20 {
			_, _ = writer.Write(record)
			synctest.Wait()
		}
		go func() { writer.Close(); destination.Close() }()
		content, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, 17*len(record), len(content))
		require.Contains(t, diagnostics.String(), "lost_count=3\n")
	})
}

type countingWriter struct{ size atomic.Int64 }

func (w *countingWriter) Write(data []byte) (int, error) {
	w.size.Add(int64(len(data)))
	return len(data), nil
}

// A request is acknowledged once Write has returned, so a crash loses every record that the destination lacks by then.
func TestKnownIssueCrashLosesTheLastAuditRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const record, recordCount = "record\n", 2 * flushBurstCount
		var destination countingWriter
		writer := NewMainWriter(&destination, newTextLogger)
		for range recordCount {
			_, _ = writer.Write([]byte(record))
			synctest.Wait()
		}
		writtenCount := int(destination.size.Load()) / len(record)
		writer.Close()
		require.EqualValues(t, recordCount*len(record), destination.size.Load())
		knownissue.RequireSymptom(t, writtenCount < recordCount, "the records of acknowledged requests are only in memory")
	})
}

func newTextLogger(stream io.Writer) *slog.Logger { return slog.New(slog.NewTextHandler(stream, nil)) }

// boundedFile fails with ENOSPC, after a short write, once it has capacity bytes.
type boundedFile struct {
	content  []byte
	capacity atomic.Int64
}

func (f *boundedFile) Write(data []byte) (int, error) {
	size := min(len(data), int(f.capacity.Load())-len(f.content))
	if f.content = append(f.content, data[:size]...); size < len(data) {
		return size, syscall.ENOSPC
	}
	return size, nil
}

func TestFullDestinationGetsWholeRecordsAndTheLostCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var file boundedFile
		file.capacity.Store(10)
		writer := NewMainWriter(&file, newTextLogger)
		record := strings.Repeat("r", maxPendingSize/16-1) + "\n"
		for range 20 {
			_, _ = writer.Write([]byte(record))
			time.Sleep(time.Second)
		}
		require.EqualValues(t, 3, testutil.ToFloat64(writer.lostRecords))
		require.Positive(t, testutil.ToFloat64(writer.writeFailures))
		file.capacity.Store(math.MaxInt32)
		time.Sleep(time.Second)
		writer.Close()
		reports := strings.ReplaceAll(string(file.content), record, "")
		require.Equal(t, 17*len(record), len(file.content)-len(reports))
		require.Regexp(t, "^time=.*no space left on device.*\ntime=.*lost_count=3\n$", reports)
	})
}

func TestCloseReportsTheRecordsOfAFailingDestination(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var diagnostics bytes.Buffer
		writer := NewWriter(new(boundedFile), newTextLogger(&diagnostics))
		for range 3 {
			_, _ = writer.Write([]byte("record\n"))
			time.Sleep(time.Second)
		}
		writer.Close()
		require.Contains(t, diagnostics.String(), "lost_count=3\n")
	})
}

func TestRefusalsBeyondTheLimitAreCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		limiter := &RefusalLimiter{Logger: slog.New(slog.NewTextHandler(&log, nil))}
		admittedCount := 0
		for index := range 1000 {
			for _, id := range []string{"noisy", "random-" + strconv.Itoa(index)} {
				if limiter.AdmitRecord(id, false) {
					admittedCount++
				}
			}
		}
		require.Equal(t, 2*maxRefusalCount+maxUnverifiedKeyCount-1, admittedCount)
		require.True(t, limiter.AdmitRecord("customer", true))
		time.Sleep(refusalWindow)
		synctest.Wait()
		require.Equal(t, 2, strings.Count(log.String(), "\n"))
		require.Contains(t, log.String(), "access_key=noisy request_count=900")
		require.Contains(t, log.String(), `access_key="" request_count=801`)
	})
}

func TestLogLevelHidesNoAuditRecord(t *testing.T) {
	var log bytes.Buffer
	DeriveLogger(slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelError}))).Info("changed")
	require.Contains(t, log.String(), "msg=changed log=audit")
}
