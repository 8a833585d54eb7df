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
	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/object"
)

const spooledBodySize = 128 << 10

// startSpooledBurst ends a burst of slow uploads at once. The storage nodes need 200 s for it.
func startSpooledBurst(t *testing.T, uploads *sync.WaitGroup) *Writer {
	const uploadCount, storeDuration = 20, 10 * time.Second
	// The pool holds one body.
	writer := NewWriter(Options{
		Budget: memorybudget.New(2*spooledBodySize, 0, nil, nil), SpoolDirectories: []string{t.TempDir()},
		Logger: slog.New(slog.DiscardHandler),
	})
	for range uploadCount {
		receiver := &chunkReceiver{writer: writer, request: memorybudget.Request{Size: spooledBodySize}}
		require.True(t, receiver.tryStartInSpool())
		_, err := receiver.appendBytes(t.Context(), make([]byte, spooledBodySize))
		require.NoError(t, err)
		uploads.Go(func() {
			defer receiver.discardChunk()
			if data, err := receiver.takeChunk(t.Context()); assert.NoError(t, err) {
				time.Sleep(storeDuration)
				data.ReleaseBuffer()
			}
		})
	}
	return writer
}

func TestSpooledUploadsAreStoredAndLaterOnesAreRefusedBeforeTheirBodies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var uploads sync.WaitGroup
		writer := startSpooledBurst(t, &uploads)
		time.Sleep(admission.QueueTimeout + time.Second)
		start, later := time.Now(), bodyReader{writer: writer, body: Body{Size: spooledBodySize}}
		_, err := later.readChunk(t.Context(), memorybudget.Reservation{})
		require.ErrorIs(t, err, object.SlowDown)
		require.LessOrEqual(t, time.Since(start), admission.RefusalDelay)
		uploads.Wait()
	})
}

func TestKnownIssueSpooledUploadIsAnsweredAfterTheClientTimeout(t *testing.T) {
	const clientReadTimeout = time.Minute
	var longestWait time.Duration
	synctest.Test(t, func(t *testing.T) {
		var uploads sync.WaitGroup
		startSpooledBurst(t, &uploads)
		start := time.Now()
		uploads.Wait()
		longestWait = time.Since(start)
	})
	knownissue.RequireSymptom(t, longestWait > clientReadTimeout, "the response follows the end of the body by more than 60 s")
}
