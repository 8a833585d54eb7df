package upload

import (
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/gateway/memorybudget"
	"github.com/rangestore/rangestore/internal/object"
)

// A burst of slow uploads ends at once, and the storage nodes need 200 s for it.
func TestSpooledUploadsAreStoredAndLaterOnesAreRefusedBeforeTheirBodies(t *testing.T) {
	const size, uploadCount, storeDuration = 128 << 10, 20, 10 * time.Second
	synctest.Test(t, func(t *testing.T) {
		// The pool holds one body.
		writer := NewWriter(Options{
			Budget: memorybudget.New(2*size, 0, nil, nil), SpoolDirectories: []string{t.TempDir()},
			Logger: slog.New(slog.DiscardHandler),
		})
		var uploads sync.WaitGroup
		for range uploadCount {
			receiver := &chunkReceiver{writer: writer, request: memorybudget.Request{Size: size}}
			require.True(t, receiver.tryStartInSpool())
			_, err := receiver.appendBytes(t.Context(), make([]byte, size))
			require.NoError(t, err)
			uploads.Go(func() {
				defer receiver.discardChunk()
				if data, err := receiver.takeChunk(t.Context()); assert.NoError(t, err) {
					time.Sleep(storeDuration)
					data.ReleaseBuffer()
				}
			})
		}
		time.Sleep(admission.QueueTimeout + time.Second)
		start, later := time.Now(), bodyReader{writer: writer, body: Body{Size: size}}
		_, err := later.readChunk(t.Context(), memorybudget.Reservation{})
		require.ErrorIs(t, err, object.SlowDown)
		require.LessOrEqual(t, time.Since(start), admission.RefusalDelay)
		uploads.Wait()
	})
}
