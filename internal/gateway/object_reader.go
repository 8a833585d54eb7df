package gateway

import (
	"context"
	"errors"
	"io"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volume"
)

const (
	// maxFetchSize is also the memory that a long read holds for its whole duration.
	maxFetchSize = 1 << 20
	// The read-ahead is bounded in bytes and, for small parts, in fetches.
	maxReadAheadSize = 16 << 20
	maxFetchCount    = 64
)

// ObjectReader streams the selected bytes of a version, and reads ahead within its reservation. It
// is not safe for concurrent use.
type ObjectReader struct {
	gateway *Gateway
	ctx     context.Context
	// cancel is nil if one fetch covers the selection.
	cancel context.CancelFunc

	// The next fetch starts at partOffset in parts[0]; unrequestedSize bytes remain from there.
	parts           []*pb.Part
	partOffset      int64
	unrequestedSize int64

	// fetches holds the undelivered bytes in order; heldSize is their total length.
	fetches  []*fetch
	heldSize int64
	// memory never falls below baseSize, which suffices for any one fetch.
	memory   reservation
	baseSize int64
	err      error
}

// fetch is a read of consecutive bytes of one chunk.
type fetch struct {
	address        volume.ChunkAddress
	offset, length int
	// done is nil if the fetch ran on the reader's goroutine.
	done   chan struct{}
	slices []buffer.Slice
	err    error
}

// openReader takes over memory, and returns once the first bytes have arrived.
func (g *Gateway) openReader(ctx context.Context, layout *pb.QueryResult, memory reservation) (*ObjectReader, error) {
	if err := validateLayout(layout); err != nil {
		memory.releaseMemory()
		return nil, err
	}
	reader := &ObjectReader{
		gateway: g, ctx: ctx, memory: memory, baseSize: memory.size,
		parts: layout.Parts, partOffset: layout.Offset - layout.FirstPartOffset, unrequestedSize: layout.Length,
	}
	if _, err := reader.peekBytes(); err != nil && !errors.Is(err, io.EOF) {
		reader.Close()
		return nil, err
	}
	return reader, nil
}

func validateLayout(layout *pb.QueryResult) error {
	if !coversSelection(layout) {
		return object.NewError(object.InternalError, "%d part records do not cover %d bytes at offset %d", len(layout.Parts), layout.Length, layout.Offset)
	}
	for _, part := range layout.Parts {
		if len(part.WriteId) != object.IDSize || int64(len(part.VolumeIds))*object.ChunkSize < part.Size {
			return object.NewError(object.InternalError, "part %d of %d bytes has write ID %x and %d chunks", part.Number, part.Size, part.WriteId, len(part.VolumeIds))
		}
	}
	return nil
}

// WriteTo writes all remaining bytes or returns an error. After an error the caller must abort the
// response, so that the client cannot take it for complete.
func (r *ObjectReader) WriteTo(writer io.Writer) (writtenSize int64, err error) {
	for {
		available, err := r.peekBytes()
		if errors.Is(err, io.EOF) {
			return writtenSize, nil
		} else if err != nil {
			return writtenSize, err
		}
		count, err := writer.Write(available)
		r.discardBytes(count)
		if writtenSize += int64(count); err != nil {
			return writtenSize, err
		}
	}
}

// Read implements io.Reader. It returns io.EOF only after every selected byte.
func (r *ObjectReader) Read(destination []byte) (int, error) {
	available, err := r.peekBytes()
	if err != nil {
		return 0, err
	}
	count := copy(destination, available)
	r.discardBytes(count)
	return count, nil
}

// Close releases the buffers. It does nothing on nil.
func (r *ObjectReader) Close() {
	if r == nil {
		return
	}
	if r.cancel != nil {
		r.cancel()
	}
	for _, pending := range r.fetches {
		pending.waitUntilDone()
		for _, slice := range pending.slices {
			slice.Release()
		}
	}
	r.fetches, r.err = nil, io.ErrClosedPipe
	r.memory.releaseMemory()
}

// peekBytes returns the next bytes, which stay valid until discardBytes.
func (r *ObjectReader) peekBytes() ([]byte, error) {
	if r.err != nil {
		return nil, r.err
	}
	r.startFetches()
	if len(r.fetches) == 0 {
		return nil, io.EOF
	}
	first := r.fetches[0]
	first.waitUntilDone()
	if first.err != nil {
		if r.ctx.Err() == nil {
			r.gateway.logger.Error("cannot read chunk", "volume", first.address.VolumeID, "chunk_index", first.address.Index, "error", first.err)
		}
		r.err = convertVolumeError("read chunk", first.err)
		return nil, r.err
	}
	return first.slices[0].Bytes, nil
}

func (r *ObjectReader) discardBytes(count int) {
	first := r.fetches[0]
	slice := &first.slices[0]
	if slice.Bytes = slice.Bytes[count:]; len(slice.Bytes) > 0 {
		return
	}
	slice.Release()
	if first.slices = first.slices[1:]; len(first.slices) > 0 {
		return
	}
	r.fetches = r.fetches[1:]
	r.heldSize -= int64(first.length)
	r.memory.shrinkReservation(max(r.baseSize, r.heldSize))
}

func (r *ObjectReader) startFetches() {
	for r.unrequestedSize > 0 && len(r.fetches) < maxFetchCount {
		for r.partOffset >= r.parts[0].Size {
			r.partOffset -= r.parts[0].Size
			r.parts = r.parts[1:]
		}
		part := r.parts[0]
		index, offset := r.partOffset/object.ChunkSize, r.partOffset%object.ChunkSize
		chunkSize := min(object.ChunkSize, part.Size-index*object.ChunkSize)
		length := min(chunkSize-offset, r.unrequestedSize, maxFetchSize)
		if r.heldSize+length > maxReadAheadSize || !r.memory.tryGrowReservation(r.heldSize+length) {
			return
		}
		next := &fetch{
			address: volume.ChunkAddress{VolumeID: part.VolumeIds[index], WriteID: object.WriteID(part.WriteId), Index: uint32(index), Size: int(chunkSize)},
			offset:  int(offset), length: int(length),
		}
		r.fetches = append(r.fetches, next)
		r.heldSize += length
		r.partOffset += length
		r.unrequestedSize -= length
		if r.cancel == nil {
			if r.unrequestedSize == 0 {
				next.readChunk(r.ctx, r.gateway.volumes)
				return
			}
			r.ctx, r.cancel = context.WithCancel(r.ctx)
		}
		next.done = make(chan struct{})
		go func() {
			next.readChunk(r.ctx, r.gateway.volumes)
			close(next.done)
		}()
	}
}

func (f *fetch) readChunk(ctx context.Context, volumes Volumes) {
	if f.slices, f.err = volumes.ReadChunk(ctx, f.address, f.offset, f.length); f.err != nil {
		return
	}
	length := 0
	for _, slice := range f.slices {
		length += len(slice.Bytes)
	}
	if length != f.length {
		f.err = object.NewError(object.ShardDamaged, "expected %d bytes at offset %d, received %d", f.length, f.offset, length)
	}
}

func (f *fetch) waitUntilDone() {
	if f.done != nil {
		<-f.done
	}
}
