package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/spool"
)

const (
	// A client is slow if it would need more than maxFillIntervalCount times paceInterval to fill its buffer.
	maxFillIntervalCount = 8
	// fastReadSize is the size of reads while there is spare memory. The others have spool.BlockSize, and no reservation.
	fastReadSize = 128 << 10
)

// chunkReceiver collects the bytes of one chunk in memory or, if the client is slow while memory is scarce, in the spool.
// Its caller reads into a small buffer of its own, so that a timer can take the memory while that read blocks.
type chunkReceiver struct {
	gateway *Gateway
	owner   admission.Owner
	request memoryRequest

	mutex sync.Mutex
	// The size bytes are in data or in file.
	data reservedBuffer
	file *spool.File
	size int
	// timer calls checkPace, which last saw checkedSize.
	timer       *time.Timer
	checkedSize int
}

// startInMemory takes over memory, a reservation for r.request.
func (r *chunkReceiver) startInMemory(memory reservation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.data = reservedBuffer{buffer.GetBuffer(r.request.size), memory}
	r.timer = time.AfterFunc(paceInterval, r.checkPace)
}

// tryStartInSpool reports whether the spool has room.
func (r *chunkReceiver) tryStartInSpool() bool {
	r.file = r.createFile(nil)
	return r.file != nil
}

// createFile returns a spool file with content, or nil.
func (r *chunkReceiver) createFile(content []byte) *spool.File {
	file, err := r.gateway.spool.CreateFile(r.owner)
	if err == nil {
		err = file.AppendBytes(content)
	}
	if err != nil {
		file.Close()
		r.gateway.recordSpoolFailure(err)
		return nil
	}
	r.gateway.metrics.spooledChunks.Inc()
	return file
}

func (r *chunkReceiver) checkPace() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.data.Buffer == nil {
		return
	}
	isSlow := r.size-r.checkedSize < r.request.size/maxFillIntervalCount
	if r.checkedSize = r.size; !isSlow || !r.data.memory.isScarce() {
		r.timer.Reset(paceInterval)
	} else if r.file = r.createFile(r.data.Bytes[:r.size]); r.file != nil {
		r.data.releaseBuffer()
	} else {
		r.timer.Reset(time.Second)
	}
}

// appendBytes adds a multiple of spool.BlockSize, or the last bytes, and reports whether the chunk is in the spool.
func (r *chunkReceiver) appendBytes(ctx context.Context, content []byte) (isSpooled bool, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.file != nil {
		if err = r.file.AppendBytes(content); err == nil {
			r.size += len(content)
			return true, nil
		}
		r.gateway.recordSpoolFailure(err)
		if err := r.loadFile(ctx, r.request.size); err != nil {
			return false, err
		}
	}
	r.size += copy(r.data.Bytes[r.size:], content)
	return false, nil
}

// loadFile moves the bytes from the spool to a buffer of capacity bytes.
func (r *chunkReceiver) loadFile(ctx context.Context, capacity int) error {
	request := memoryRequest{size: capacity, isContinuation: true}
	memory, err := r.gateway.budget.writes.selectPool(capacity).reserveMemory(ctx, request)
	if err != nil {
		return err
	}
	r.data = reservedBuffer{buffer.GetBuffer(capacity), memory}
	err = r.file.ReadBytes(r.data.Bytes)
	r.file.Close()
	if r.file = nil; err != nil {
		r.gateway.recordSpoolFailure(err)
		return object.NewError(object.ServiceUnavailable, "the gateway could not read the spooled body")
	}
	return nil
}

// takeChunk returns the bytes in memory, which the caller releases.
func (r *chunkReceiver) takeChunk(ctx context.Context) (reservedBuffer, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.file != nil {
		if err := r.loadFile(ctx, r.size); err != nil {
			return reservedBuffer{}, err
		}
	}
	data := r.data
	data.Bytes, r.data = data.Bytes[:r.size], reservedBuffer{}
	return data, nil
}

// discardChunk releases what takeChunk has not taken.
func (r *chunkReceiver) discardChunk() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.timer != nil {
		r.timer.Stop()
	}
	r.data.releaseBuffer()
	r.file.Close()
	r.file = nil
}
