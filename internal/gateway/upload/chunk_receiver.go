package upload

import (
	"context"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/gateway/memorybudget"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/spool"
)

const (
	// A client is slow if it would need more than maxFillIntervalCount times memorybudget.PaceInterval to fill its buffer.
	maxFillIntervalCount = 8
	// fastReadSize is the size of reads while there is spare memory. The others have spool.BlockSize, and no reservation.
	fastReadSize = 128 << 10
)

// chunkReceiver collects the bytes of one chunk in memory or, if the client is slow while memory is scarce, in the spool.
// Its caller reads into a small buffer of its own, so that a timer can take the memory while that read blocks.
type chunkReceiver struct {
	writer  *Writer
	owner   admission.Owner
	request memorybudget.Request

	mutex sync.Mutex
	// The size bytes are in data or in file.
	data memorybudget.Buffer
	file *spool.File
	size int
	// timer calls checkPace, which last saw checkedSize.
	timer       *time.Timer
	checkedSize int
}

// startInMemory takes over memory, a reservation for r.request.
func (r *chunkReceiver) startInMemory(memory memorybudget.Reservation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.data = memorybudget.NewBuffer(r.request.Size, memory)
	r.timer = time.AfterFunc(memorybudget.PaceInterval, r.checkPace)
}

// tryStartInSpool reports whether the spool has room.
func (r *chunkReceiver) tryStartInSpool() bool {
	r.file = r.createFile(nil)
	return r.file != nil
}

// createFile returns a spool file with content, or nil.
func (r *chunkReceiver) createFile(content []byte) *spool.File {
	file, err := r.writer.spool.CreateFile(r.owner)
	if err == nil {
		err = file.AppendBytes(content)
	}
	if err != nil {
		file.Close()
		r.writer.recordSpoolFailure(err)
		return nil
	}
	r.writer.spooledChunks.Inc()
	return file
}

func (r *chunkReceiver) checkPace() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.data.Buffer == nil {
		return
	}
	isSlow := r.size-r.checkedSize < r.request.Size/maxFillIntervalCount
	if r.checkedSize = r.size; !isSlow || !r.data.Memory.IsScarce() {
		r.timer.Reset(memorybudget.PaceInterval)
	} else if r.file = r.createFile(r.data.Bytes[:r.size]); r.file != nil {
		r.data.ReleaseBuffer()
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
		r.writer.recordSpoolFailure(err)
		if err := r.loadFile(ctx, r.request.Size); err != nil {
			return false, err
		}
	}
	r.size += copy(r.data.Bytes[r.size:], content)
	return false, nil
}

// loadFile moves the bytes from the spool to a buffer of capacity bytes.
func (r *chunkReceiver) loadFile(ctx context.Context, capacity int) error {
	request := memorybudget.Request{Size: capacity, IsContinuation: true}
	memory, err := r.writer.Budget.Writes.SelectPool(capacity).ReserveMemory(ctx, request)
	if err != nil {
		return err
	}
	r.data = memorybudget.NewBuffer(capacity, memory)
	err = r.file.ReadBytes(r.data.Bytes)
	r.file.Close()
	if r.file = nil; err != nil {
		r.writer.recordSpoolFailure(err)
		return object.NewError(object.ServiceUnavailable, "the gateway could not read the spooled body")
	}
	return nil
}

// takeChunk returns the bytes in memory, which the caller releases.
func (r *chunkReceiver) takeChunk(ctx context.Context) (memorybudget.Buffer, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.file != nil {
		if err := r.loadFile(ctx, r.size); err != nil {
			return memorybudget.Buffer{}, err
		}
	}
	data := r.data
	data.Bytes, r.data = data.Bytes[:r.size], memorybudget.Buffer{}
	return data, nil
}

// discardChunk releases what takeChunk has not taken.
func (r *chunkReceiver) discardChunk() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.timer != nil {
		r.timer.Stop()
	}
	r.data.ReleaseBuffer()
	r.file.Close()
	r.file = nil
}
