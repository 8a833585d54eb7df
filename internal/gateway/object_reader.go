package gateway

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/gateway/chunkcodec"
	"github.com/rangestore/rangestore/internal/gateway/clustercall"
	"github.com/rangestore/rangestore/internal/gateway/memorybudget"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volume"
)

const (
	maxFetchSize = 1 << 20
	// The read-ahead is bounded in bytes and, for small parts, in fetches.
	maxReadAheadSize = 16 << 20
	maxFetchCount    = 64
	// A page of part records covers about partPageSpan object bytes.
	partPageSpan                     = 128 << 20
	minPartPageSize, maxPartPageSize = 8, 512
	// minFastSize is how much a slow client must take without a wait to get read-ahead again. It exceeds a send buffer.
	minFastSize = 8 << 20
)

// ObjectReader streams the selected bytes of a version, and reads ahead with spare memory. It is not safe for concurrent use.
//
// The part records of a content ID change only in their volume IDs, and are removed together once their chunks are, so it loads them in pages.
type ObjectReader struct {
	gateway *Gateway
	ctx     context.Context
	// cancel is nil until a fetch runs on another goroutine.
	cancel context.CancelFunc
	name   ObjectName
	// key has the ID of the bucket in which the version was found. The name may since be free, or that of another bucket.
	key         keys.RangeKey
	contentID   []byte
	customerKey *CustomerKey
	// readsCiphertext means that the reader delivers the stored form of its only part.
	readsCiphertext bool

	// Offsets count from the start of the object. offset is the next byte to deliver, fetches hold those up to
	// fetchOffset, and offset <= fetchOffset <= min(fetchLimit, end).
	offset, fetchOffset, fetchLimit, end int64
	fetches                              []*fetch
	hasFetched                           bool

	// parts begins at partsOffset, at or before offset. parts[partIndex] begins at partOffset, at or before fetchOffset.
	parts                   []*pb.Part
	partsOffset, partOffset int64
	partIndex               int
	err                     error
}

// fetch is a read of consecutive bytes of one chunk.
type fetch struct {
	codec          chunkcodec.Codec
	address        volume.ChunkAddress
	partNumber     uint32
	offset, length int
	// done is nil if the fetch ran on the reader's goroutine. The fields below it are valid once it is closed.
	done   chan struct{}
	memory memorybudget.Reservation
	slices []buffer.Slice
	err    error
}

// Client is the receiver of a download. httpserver.ResponseWriter implements it.
type Client interface {
	// WriteWithin returns a short count and no error if the client takes longer than timeout.
	WriteWithin(data []byte, timeout time.Duration) (int, error)
	// WaitUntilWritable waits for the client, and estimates how many bytes can then be written without waiting.
	WaitUntilWritable() (int, error)
}

func (g *Gateway) newReader(ctx context.Context, name ObjectName, head *ObjectResult, layout *pb.QueryResult) *ObjectReader {
	end := layout.Offset + layout.Length
	r := &ObjectReader{
		gateway: g, ctx: ctx, name: name, key: head.key, contentID: head.Version.GetContentId(), customerKey: head.customerKey,
		offset: layout.Offset, fetchOffset: layout.Offset, fetchLimit: end, end: end,
	}
	if layout.Length > 0 {
		r.err = r.setParts(layout.Parts, layout.FirstPartOffset)
	}
	return r
}

func (r *ObjectReader) setParts(parts []*pb.Part, partsOffset int64) error {
	if len(parts) == 0 || partsOffset > r.offset {
		return object.NewError(object.ServiceUnavailable, "no part record holds offset %d of key %q", r.offset, r.name.Key)
	}
	for _, part := range parts {
		if err := chunkcodec.ValidateChunks(part); err != nil {
			return err
		}
	}
	if r.readsCiphertext {
		parts = []*pb.Part{chunkcodec.DescribeCiphertext(parts[0])}
	}
	r.parts, r.partsOffset, r.partOffset, r.partIndex = parts, partsOffset, partsOffset, 0
	return nil
}

// loadNextParts replaces parts, all of which have been delivered.
func (r *ObjectReader) loadNextParts() error {
	last := r.parts[len(r.parts)-1]
	pageSize := min(max(min(r.end-r.offset, partPageSpan)/max(last.Size, 1)+1, minPartPageSize), maxPartPageSize)
	page, err := r.gateway.listParts(r.ctx, r.key, &pb.GetParts{ContentId: r.contentID, AfterNumber: last.Number}, int(pageSize))
	if err != nil {
		return object.NewError(object.ServiceUnavailable, "read the part records after part %d: %v", last.Number, err)
	}
	return r.setParts(page.Parts, r.partOffset)
}

// SendTo writes all remaining bytes or returns an error. After an error the caller must abort the response, so that the
// client cannot take it for complete.
//
// If the client is slow while memory is scarce, the reader drops its bytes. From then on it waits without any, and
// fetches only what the client can take at once.
func (r *ObjectReader) SendTo(client Client) (sentSize int64, err error) {
	start, fastFrom, isSequential := r.offset, r.offset, false
	for r.offset < r.end && err == nil {
		if r.offset == r.fetchLimit {
			waitStart := time.Now()
			writableSize, err := client.WaitUntilWritable()
			if err != nil {
				return r.offset - start, err
			}
			if time.Since(waitStart) > memorybudget.PaceInterval {
				fastFrom = r.offset
			}
			if r.fetchLimit = r.end; r.offset-fastFrom < minFastSize {
				r.fetchLimit = r.offset + int64(min(max(writableSize, object.CipherBlockSize), maxFetchSize))
			}
		}
		var isBlocked bool
		if isBlocked, err = r.sendAvailableBytes(client); isBlocked && r.fetches[0].memory.GetPool().IsScarce() {
			r.gateway.metrics.droppedBytes.Add(float64(r.fetchOffset - r.offset))
			r.dropFetches()
			r.fetchLimit, fastFrom = r.offset, r.offset
			if !isSequential {
				r.ctx, isSequential = volume.WithSequentialReads(r.ctx), true
			}
		}
	}
	return r.offset - start, err
}

func (r *ObjectReader) sendAvailableBytes(client Client) (isBlocked bool, err error) {
	available, err := r.peekBytes()
	if err != nil {
		return false, err
	}
	count, err := client.WriteWithin(available, memorybudget.PaceInterval)
	r.discardBytes(count)
	return err == nil && count < len(available), err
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
	r.dropFetches()
	r.err = io.ErrClosedPipe
}

func (r *ObjectReader) dropFetches() {
	for _, pending := range r.fetches {
		pending.waitUntilDone()
		chunkcodec.ReleaseSlices(pending.slices)
		pending.memory.ReleaseMemory()
	}
	r.fetches, r.fetchOffset, r.partIndex, r.partOffset = nil, r.offset, 0, r.partsOffset
}

// peekBytes returns the next bytes, which stay valid until discardBytes.
func (r *ObjectReader) peekBytes() ([]byte, error) {
	if r.err == nil && r.offset == r.end {
		return nil, io.EOF
	}
	if r.err == nil {
		r.err = r.startFetches()
	}
	if r.err != nil {
		return nil, r.err
	}
	first := r.fetches[0]
	if first.waitUntilDone(); first.err != nil {
		if r.ctx.Err() == nil && !errors.Is(first.err, object.SlowDown) {
			if !object.IsSmallChunk(first.address.Size) && r.reloadMovedParts() {
				r.dropFetches()
				return r.peekBytes()
			}
			r.gateway.logger.Error("cannot read chunk", "volume", first.address.VolumeID, "chunk_index", first.address.Index, "error", first.err)
			if errors.Is(first.err, object.InternalError) {
				r.gateway.volumes.ReportUnreadableChunk(first.address, &pb.ChunkOwner{RangeKey: r.key, ContentId: r.contentID, PartNumber: first.partNumber})
			}
		}
		if r.err = clustercall.ConvertVolumeError("read chunk", first.err); errors.Is(first.err, volume.ErrLookupFailed) {
			r.err = errors.Join(r.err, volume.ErrLookupFailed)
		}
		return nil, r.err
	}
	return first.slices[0].Bytes, nil
}

// reloadMovedParts reports whether a chunk has been re-encoded since parts were read. A download can outlast the copies.
func (r *ObjectReader) reloadMovedParts() bool {
	scan := &pb.GetParts{ContentId: r.contentID, AfterNumber: r.parts[0].Number - 1}
	page, err := r.gateway.listParts(r.ctx, r.key, scan, len(r.parts))
	isSameWrite := func(left, right *pb.Part) bool { return bytes.Equal(left.WriteId, right.WriteId) }
	hasSameVolumes := func(left, right *pb.Part) bool { return slices.Equal(left.VolumeIds, right.VolumeIds) }
	if err != nil || !slices.EqualFunc(page.Parts, r.parts, isSameWrite) || slices.EqualFunc(page.Parts, r.parts, hasSameVolumes) {
		return false
	}
	return r.setParts(page.Parts, r.partsOffset) == nil
}

func (r *ObjectReader) discardBytes(count int) {
	first := r.fetches[0]
	slice := &first.slices[0]
	r.offset += int64(count)
	if slice.Bytes = slice.Bytes[count:]; len(slice.Bytes) > 0 {
		return
	}
	slice.Release()
	if first.slices[0], first.slices = (buffer.Slice{}), first.slices[1:]; len(first.slices) == 0 {
		first.memory.ReleaseMemory()
		r.fetches = r.fetches[1:]
	}
}

// startFetches leaves at least one fetch. Only that one waits for part records or memory.
func (r *ObjectReader) startFetches() error {
	limit := min(r.fetchLimit, r.end)
	for r.fetchOffset < limit && r.fetchOffset-r.offset < maxReadAheadSize && len(r.fetches) < maxFetchCount {
		for r.partIndex < len(r.parts) && r.fetchOffset >= r.partOffset+r.parts[r.partIndex].Size {
			r.partOffset, r.partIndex = r.partOffset+r.parts[r.partIndex].Size, r.partIndex+1
		}
		if r.partIndex == len(r.parts) && len(r.fetches) > 0 {
			return nil
		} else if r.partIndex == len(r.parts) {
			if err := r.loadNextParts(); err != nil {
				return err
			}
			continue
		}
		next, err := r.prepareFetch(limit - r.fetchOffset)
		if next == nil {
			return err
		}
		r.fetches, r.fetchOffset, r.hasFetched = append(r.fetches, next), r.fetchOffset+int64(next.length), true
		if len(r.fetches) == 1 && r.fetchOffset == limit {
			next.runFetch(r.ctx, r.gateway)
			return nil
		}
		if r.cancel == nil {
			r.ctx, r.cancel = context.WithCancel(r.ctx)
		}
		next.done = make(chan struct{})
		go func(ctx context.Context) {
			next.runFetch(ctx, r.gateway)
			close(next.done)
		}(r.ctx)
	}
	return nil
}

// prepareFetch returns the fetch of at most maxLength bytes at fetchOffset, or nil if it has no memory.
func (r *ObjectReader) prepareFetch(maxLength int64) (*fetch, error) {
	part := r.parts[r.partIndex]
	index, size, offset := chunkcodec.LocateChunk(part, r.fetchOffset-r.partOffset)
	length := int(min(int64(size-offset), maxLength))
	if length > maxFetchSize {
		length = chunkcodec.AlignToBlock(offset+maxFetchSize) - offset
	}
	// Until it is decrypted, a fetch holds whole blocks in both forms.
	blocksSize := min(size, chunkcodec.AlignToBlock(offset+length+object.CipherBlockSize-1)) -
		chunkcodec.AlignToBlock(offset)
	request := memorybudget.Request{Size: blocksSize, BufferCount: 2, IsContinuation: r.hasFetched}
	memory, hasMemory, err := r.reserveMemory(r.gateway.budget.Reads.SelectPool(length), request)
	if !hasMemory {
		return nil, err
	}
	codec := chunkcodec.Codec{Index: uint32(index), Size: size}
	if codec.AEAD, err = r.gateway.newPartCipher(part, r.customerKey); err != nil {
		memory.ReleaseMemory()
		return nil, err
	}
	address := codec.MakeAddress(part.WriteId, part.VolumeIds[index])
	return &fetch{codec: codec, address: address, partNumber: part.Number, offset: offset, length: length, memory: memory}, nil
}

func (r *ObjectReader) reserveMemory(
	pool *memorybudget.Pool, request memorybudget.Request,
) (memory memorybudget.Reservation, hasMemory bool, err error) {
	if len(r.fetches) > 0 {
		memory, hasMemory = pool.TryReserveSpareMemory(r.ctx, request)
		return memory, hasMemory, nil
	}
	memory, err = pool.ReserveMemory(r.ctx, request)
	return memory, err == nil, err
}

// runFetch reads and decrypts the bytes. Decryption authenticates them, so a large chunk needs TLS only after a failure.
func (f *fetch) runFetch(ctx context.Context, g *Gateway) {
	if f.codec.AEAD == nil || object.IsSmallChunk(f.address.Size) || !f.tryRead(volume.WithUnverifiedReads(ctx), g) {
		f.tryRead(ctx, g)
	}
	f.memory.ShrinkReservation(f.memory.GetSize() / 2)
}

// tryRead returns false if the bytes arrive, but fail authentication.
func (f *fetch) tryRead(ctx context.Context, g *Gateway) bool {
	storedOffset, storedLength := f.codec.MapRange(f.offset, f.length)
	f.slices, f.err = clustercall.RunAdmitted(ctx, g.calls, admission.OperationChunkRead, storedLength,
		func() ([]buffer.Slice, error) {
			return g.volumes.ReadChunk(ctx, f.address, storedOffset, storedLength)
		})
	if f.err != nil {
		return true
	}
	f.slices, f.err = f.codec.DecodeRange(f.slices, f.offset, f.length)
	return f.err == nil
}

func (f *fetch) waitUntilDone() {
	if f.done != nil {
		<-f.done
	}
}
