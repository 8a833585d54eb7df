package upload

import (
	"context"
	"io"
	"time"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/gateway/memorybudget"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/prefetch"
	"github.com/rangestore/rangestore/internal/spool"
)

// MaxUnreservedSize is the largest body that counts as memory of its connection.
const MaxUnreservedSize = 8 << 10

// bodyProgress is what another bodyReader needs to continue a body.
type bodyProgress struct {
	// readSize counts the bytes so far, and digestedSize those that were passed to startHashing.
	readSize, digestedSize int64
	// hasEnded means that the reader has returned io.EOF.
	hasEnded bool
	// digests is zero until getDigester.
	digests digester
}

// bodyReader cuts a body into chunks, and checks its size.
type bodyReader struct {
	writer *Writer
	body   Body
	bodyProgress
	// isSlow means that the previous chunk was spooled, and that the next would be too.
	isSlow bool
	// lastHashing adds the previous chunk to digests.
	lastHashing *hashTask
	// probe receives the byte that shows a body to be longer than declared.
	probe [1]byte
}

func (r *bodyReader) getDigester() digester {
	if r.digests.md5 == nil {
		r.digests = newDigester(r.body.ChecksumAlgorithm)
	}
	return r.digests
}

// startHashing adds the last result of readChunk to the digester.
func (r *bodyReader) startHashing(chunk *buffer.Buffer) *hashTask {
	r.lastHashing = r.writer.hasher.startTask(r.getDigester(), chunk, r.lastHashing)
	r.digests.hashedSize, r.digestedSize = 0, r.digestedSize+int64(len(chunk.Bytes))
	return r.lastHashing
}

func (r *bodyReader) newArrivingChunk() *arrivingChunk {
	chunk := &arrivingChunk{hasher: &r.writer.hasher.arrivals, md5: r.getDigester().md5}
	if r.lastHashing != nil {
		chunk.previous = r.lastHashing.done
	}
	return chunk
}

// getMemoryRequest describes the buffer of the next chunk.
func (r *bodyReader) getMemoryRequest() memorybudget.Request {
	capacity := int64(object.ChunkSize)
	if r.body.Size != UnknownSize {
		capacity = min(capacity, r.body.Size-r.readSize)
	}
	return memorybudget.Request{Size: int(capacity), IsContinuation: r.readSize > 0}
}

// readChunk returns the next chunk, which is empty only at the end. memory is a reservation for it, or zero.
func (r *bodyReader) readChunk(
	ctx context.Context, memory memorybudget.Reservation,
) (data memorybudget.Buffer, err error) {
	request := r.getMemoryRequest()
	source, isCopy := r.body.Reader.(CopySource)
	if request.Size <= MaxUnreservedSize && !isCopy {
		return r.readDirectly(request.Size, memory)
	}
	receiver := &chunkReceiver{writer: r.writer, owner: admission.GetOwner(ctx), request: request}
	if request.Size > minPassSize {
		receiver.arrival = r.newArrivingChunk()
	}
	defer receiver.discardChunk()
	if memory.GetSize() == 0 && r.isSlow && (receiver.tryStartInSpoolMemory() || receiver.tryStartInSpool()) {
		return r.receiveChunk(ctx, receiver)
	}
	if memory.GetSize() == 0 {
		if memory, err = r.writer.Budget.Writes.SelectPool(request.Size).ReserveMemory(ctx, request); err != nil {
			return data, err
		}
	}
	if isCopy {
		source.StartChunk(request.Size)
		return r.readDirectly(request.Size, memory)
	}
	receiver.startInMemory(memory)
	return r.receiveChunk(ctx, receiver)
}

func (r *bodyReader) readDirectly(capacity int, memory memorybudget.Reservation) (memorybudget.Buffer, error) {
	data := memorybudget.NewBuffer(capacity, memory)
	prefetch.LoadSlice(data.Bytes[:min(capacity, MaxUnreservedSize)])
	count, err := r.readBytes(data.Bytes)
	if data.Bytes = data.Bytes[:count]; err != nil {
		data.ReleaseBuffer()
	}
	return data, err
}

func (r *bodyReader) receiveChunk(ctx context.Context, receiver *chunkReceiver) (memorybudget.Buffer, error) {
	capacity, size, startedAt := receiver.request.Size, 0, time.Now()
	location := receiver.getLocation()
	block := r.getReadBuffer(ctx, location == inPool && capacity > fastReadSize)
	defer block.ReleaseBuffer()
	for size < capacity && !r.hasEnded {
		var count int
		var err error
		if location == inSpoolMemory {
			// Nothing takes this memory away, so the bytes need no copy.
			if count, err = r.readBytes(receiver.data.Bytes[size:min(size+fastReadSize, capacity)]); err == nil {
				receiver.recordAppend(count)
			}
		} else if count, err = r.readBytes(block.Bytes[:min(len(block.Bytes), capacity-size)]); err == nil {
			location, err = receiver.appendBytes(ctx, block.Bytes[:count])
		}
		if size += count; err != nil {
			return memorybudget.Buffer{}, err
		}
		if location != inPool && len(block.Bytes) > spool.BlockSize {
			block.ReleaseBuffer()
			block = r.getReadBuffer(ctx, false)
		}
	}
	maxDuration := maxFillIntervalCount * memorybudget.PaceInterval * time.Duration(size) / object.ChunkSize
	r.isSlow = location != inPool && time.Since(startedAt) > maxDuration
	data, err := receiver.takeChunk(ctx)
	r.digests.hashedSize = receiver.arrival.stopHashing()
	return data, err
}

func (r *bodyReader) getReadBuffer(ctx context.Context, isFast bool) memorybudget.Buffer {
	if isFast {
		request := memorybudget.Request{Size: fastReadSize}
		if memory, ok := r.writer.Budget.Writes.Small.TryReserveSpareMemory(ctx, request); ok {
			return memorybudget.NewBuffer(fastReadSize, memory)
		}
	}
	return memorybudget.Buffer{Buffer: buffer.GetBuffer(spool.BlockSize)}
}

// readBytes fills destination unless the body ends. After the last declared byte it reads on to io.EOF.
func (r *bodyReader) readBytes(destination []byte) (count int, err error) {
	declaredSize, excessCount := r.body.Size, 0
	count, r.hasEnded, err = fillBuffer(r.body.Reader, destination)
	if r.readSize += int64(count); err == nil && !r.hasEnded && r.readSize == declaredSize {
		excessCount, r.hasEnded, err = fillBuffer(r.body.Reader, r.probe[:])
	}
	switch {
	case err != nil:
	case excessCount > 0:
		err = object.NewError(object.IncompleteBody, "the body is longer than the declared %d bytes", declaredSize)
	case r.hasEnded && r.readSize < declaredSize:
		err = object.NewError(object.IncompleteBody, "the body ended after %d of the declared %d bytes", r.readSize, declaredSize)
	case r.readSize > object.MaxPartSize:
		err = newTooLargeError(r.readSize)
	}
	return count, err
}

func newTooLargeError(size int64) error {
	return object.NewError(object.EntityTooLarge, "the body has at least %d bytes; the limit is %d", size, int64(object.MaxPartSize))
}

// fillBuffer differs from io.ReadFull in that it keeps an error that accompanies the final bytes,
// and in that it does not confuse the reader's io.ErrUnexpectedEOF with the end of the body.
func fillBuffer(reader io.Reader, destination []byte) (count int, reachedEnd bool, err error) {
	for count < len(destination) && err == nil {
		var readCount int
		readCount, err = reader.Read(destination[count:])
		count += readCount
	}
	if err == io.EOF {
		return count, true, nil
	}
	return count, false, err
}
