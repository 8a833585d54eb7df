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
	// A tenant may hold spoolMemoryFreeMultiple times what remains free of the spool's memory.
	spoolMemoryFreeMultiple = 8
)

// chunkLocation is where a chunkReceiver has its bytes.
type chunkLocation int

const (
	inPool chunkLocation = iota
	inSpoolMemory
	inSpoolFile
)

// chunkReceiver collects the bytes of one chunk in the memory of a pool. If the client is slow, the buffer counts as the spool's
// memory instead or, if that is full while the pool's is scarce, its bytes move to a spool file.
// While it is in the pool, the caller reads into a small buffer of its own, so that a timer can take the memory while that read blocks.
type chunkReceiver struct {
	writer  *Writer
	owner   admission.Owner
	request memorybudget.Request
	// arrival is nil unless the chunk is large and part of an upload.
	arrival *arrivingChunk

	mutex sync.Mutex
	// The size bytes are in data or in file.
	data memorybudget.Buffer
	file *spool.File
	size int
	// spoolCharge is the size of data while it has no reservation.
	spoolCharge int64
	// timer calls checkPace, which last saw checkedSize and set isSlow.
	timer       *time.Timer
	checkedSize int
	isSlow      bool
}

// startInMemory takes over memory, a reservation for r.request.
func (r *chunkReceiver) startInMemory(memory memorybudget.Reservation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.data = memorybudget.NewBuffer(r.request.Size, memory)
	r.timer = time.AfterFunc(memorybudget.PaceInterval, r.checkPace)
}

// tryStartInSpoolMemory reports whether that has room.
func (r *chunkReceiver) tryStartInSpoolMemory() bool {
	if r.tryChargeSpoolMemory() {
		r.data = memorybudget.NewBuffer(r.request.Size, memorybudget.Reservation{})
	}
	return r.spoolCharge > 0
}

func (r *chunkReceiver) tryChargeSpoolMemory() bool {
	size := r.request.GetReservedSize()
	if !r.writer.spoolMemory.TryAddSize(r.owner, size, r.writer.SpoolMemorySize, spoolMemoryFreeMultiple) {
		return false
	}
	r.spoolCharge = size
	r.writer.spooledChunks.Inc()
	return true
}

func (r *chunkReceiver) releaseSpoolMemory() {
	if r.spoolCharge > 0 {
		r.writer.spoolMemory.AddSize(r.owner, -r.spoolCharge)
		r.spoolCharge = 0
	}
}

func (r *chunkReceiver) getLocationLocked() chunkLocation {
	switch {
	case r.file != nil:
		return inSpoolFile
	case r.spoolCharge > 0:
		return inSpoolMemory
	default:
		return inPool
	}
}

func (r *chunkReceiver) getLocation() chunkLocation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.getLocationLocked()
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
	r.isSlow = r.size-r.checkedSize < r.request.Size/maxFillIntervalCount
	if r.checkedSize = r.size; r.isSlow && r.tryChargeSpoolMemory() {
		r.data.Memory.ReleaseMemory()
	} else if !r.isSlow || !r.data.Memory.IsScarce() {
		r.timer.Reset(memorybudget.PaceInterval)
	} else if r.file = r.createFile(r.data.Bytes[:r.size]); r.file != nil {
		r.arrival.stopHashing()
		r.data.ReleaseBuffer()
	} else {
		r.timer.Reset(time.Second)
	}
}

// appendBytes adds a multiple of spool.BlockSize, or the last bytes.
func (r *chunkReceiver) appendBytes(ctx context.Context, content []byte) (chunkLocation, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.file != nil {
		err := r.file.AppendBytes(content)
		if err == nil {
			r.size += len(content)
			return inSpoolFile, nil
		}
		r.writer.recordSpoolFailure(err)
		if err := r.loadFile(ctx, r.request.Size); err != nil {
			return inPool, err
		}
	}
	r.recordAppend(copy(r.data.Bytes[r.size:], content))
	return r.getLocationLocked(), nil
}

// recordAppend follows a write of count bytes to data. It requires the mutex, unless the chunk is inSpoolMemory, which ends the timer.
func (r *chunkReceiver) recordAppend(count int) {
	// A fast body would be slowed down by a pass, and overlaps its hashing with its write instead.
	if r.size += count; r.isSlow || r.spoolCharge > 0 {
		r.arrival.recordArrival(r.data.Bytes[:r.size])
	}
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
	if r.arrival.stopHashing(); r.spoolCharge > 0 {
		var err error
		request := memorybudget.Request{Size: r.request.Size, IsContinuation: true}
		if r.data.Memory, err = r.writer.Budget.Writes.SelectPool(request.Size).ReserveMemory(ctx, request); err != nil {
			return memorybudget.Buffer{}, err
		}
		r.releaseSpoolMemory()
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
	r.arrival.stopHashing()
	r.data.ReleaseBuffer()
	r.releaseSpoolMemory()
	r.file.Close()
	r.file = nil
}
