package upload

import (
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/gateway/memorybudget"
	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/object"
)

func TestKnownIssueSpooledUploadIsRefusedLongAfterItsBody(t *testing.T) {
	const size = 2 << 20
	synctest.Test(t, func(t *testing.T) {
		writer := NewWriter(Options{
			Budget: memorybudget.New(0, 0, nil, nil), SpoolDirectories: []string{t.TempDir()},
			Logger: slog.New(slog.DiscardHandler),
		})
		receiver := &chunkReceiver{writer: writer, request: memorybudget.Request{Size: size}}
		defer receiver.discardChunk()
		require.True(t, receiver.tryStartInSpool())
		_, err := receiver.appendBytes(t.Context(), make([]byte, size))
		require.NoError(t, err)

		// The earlier bodies of the burst hold all memory.
		pool := writer.Budget.Writes.SelectPool(size)
		memory, err := pool.ReserveMemory(t.Context(), memorybudget.Request{Size: size, BufferCount: 1000})
		require.NoError(t, err)
		defer memory.ReleaseMemory()

		start := time.Now()
		_, err = receiver.takeChunk(t.Context())
		knownissue.RequireSymptom(t, errors.Is(err, object.SlowDown) && time.Since(start) > admission.QueueTimeout,
			"SlowDown follows the end of the body by more than QueueTimeout")
	})
}
