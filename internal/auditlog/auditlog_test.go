package auditlog

import (
	"bytes"
	"io"
	"log/slog"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStalledDestinationBlocksNoWriteAndLossIsCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var diagnostics bytes.Buffer
		reader, destination := io.Pipe()
		writer := NewWriter(destination, slog.New(slog.NewTextHandler(&diagnostics, nil)))
		record := append(make([]byte, maxPendingSize/16-1), '\n')
		for range 20 {
			_, _ = writer.Write(record)
			synctest.Wait()
		}
		go func() { writer.Close(); destination.Close() }()
		content, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, 17*len(record), len(content))
		require.Contains(t, diagnostics.String(), "lost_count=3 ")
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
