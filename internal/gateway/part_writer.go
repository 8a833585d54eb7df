package gateway

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volume"
)

// maxChunksInFlight bounds the chunks that one write holds.
const maxChunksInFlight = 4

// partWrite stores one body and proposes the command that references it.
type partWrite struct {
	gateway *Gateway
	caller  Caller
	name    ObjectName
	body    Body
	// contentID is nil for PutObject, whose content ID is its write ID.
	contentID []byte
	// command points to part, of which the caller sets only the number.
	command pb.Command
	part    pb.Part
	// probe receives the byte that shows a body to be longer than declared.
	probe [1]byte
}

func (w *partWrite) storeAndCommitPart(ctx context.Context) (*pb.Outcome, error) {
	uptime := w.gateway.cluster.GetTime().GetUptimeUs()
	w.gateway.writes.addWrites(uptime, 1)
	defer w.gateway.writes.addWrites(uptime, -1)
	switch size := w.body.Size; {
	case size > object.MaxPartSize:
		return nil, newTooLargeError(size)
	case size == UnknownSize || size > object.ChunkSize:
		return w.writeStream(ctx)
	default:
		return w.writeSingleChunk(ctx)
	}
}

func newTooLargeError(size int64) error {
	return object.NewError(object.EntityTooLarge, "the body has at least %d bytes; the limit is %d", size, int64(object.MaxPartSize))
}

// writeSingleChunk keeps the bytes until the commit, so that it can store them again if they name a
// stale bucket ID. A small body costs no goroutine and no timer.
func (w *partWrite) writeSingleChunk(ctx context.Context) (outcome *pb.Outcome, err error) {
	g := w.gateway
	if _, err := g.resolveBucket(ctx, w.name.Bucket); err != nil {
		return nil, err
	}
	memory, err := g.budget.writes.reserveMemory(ctx, w.body.Size)
	if err != nil {
		return nil, err
	}
	defer memory.releaseMemory()
	data, _, err := w.readChunk()
	if err != nil {
		return nil, err
	}
	defer data.Release()
	if w.contentID != nil && len(data.Bytes) <= maxSmallSize && g.parts.acquireSlot() {
		defer g.parts.releaseSlot()
	}

	digests := newDigester(w.body.ChecksumAlgorithm)
	var hashing *hashTask
	if len(data.Bytes) > maxSmallSize {
		hashing = g.hasher.startTask(digests, data, nil)
		defer hashing.waitUntilDone()
	} else {
		digests.addChunk(data.Bytes)
		if err := digests.finishPart(&w.body, &w.part); err != nil {
			return nil, err
		}
	}
	err = g.runInBucket(ctx, w.name.Bucket, func(bucketID uint64) error {
		owner, err := w.startAttempt(bucketID)
		if err != nil {
			return err
		}
		if len(data.Bytes) > 0 {
			volumeID, err := w.writeChunk(ctx, owner, 0, data)
			if err != nil {
				return err
			}
			w.part.VolumeIds = []uint64{volumeID}
			if w.command.Precondition != nil {
				// The next update of this object begins by reading it.
				g.volumes.CacheChunk(volume.ChunkAddress{VolumeID: volumeID, WriteID: object.WriteID(w.part.WriteId), Size: len(data.Bytes)}, data.Bytes)
			}
		}
		if hashing != nil {
			hashing.waitUntilDone()
			if err := digests.finishPart(&w.body, &w.part); err != nil {
				return err
			}
		}
		outcome, err = g.proposeCommand(ctx, &w.caller, owner.RangeKey, &w.command)
		return err
	})
	return outcome, err
}

// writeStream pipelines a body of any size. Its bytes cannot be stored twice, so it confirms the
// bucket ID first; NoSuchBucket at the commit then means that the bucket was deleted meanwhile.
func (w *partWrite) writeStream(ctx context.Context) (*pb.Outcome, error) {
	g := w.gateway
	bucketID, err := g.confirmBucket(ctx, w.name)
	if err != nil {
		return nil, err
	}
	memory, err := g.budget.writes.reserveMemory(ctx, object.ChunkSize)
	if err != nil {
		return nil, err
	}
	defer memory.releaseMemory()
	owner, err := w.startAttempt(bucketID)
	if err != nil {
		return nil, err
	}
	digests := newDigester(w.body.ChecksumAlgorithm)
	if err := w.writeChunks(ctx, owner, digests, &memory); err != nil {
		return nil, err
	}
	memory.releaseMemory()
	if err := digests.finishPart(&w.body, &w.part); err != nil {
		return nil, err
	}
	return g.proposeCommand(ctx, &w.caller, owner.RangeKey, &w.command)
}

// confirmBucket returns an ID that the bucket had during this call. It asks the key's own range,
// so that writes do not depend on the system range.
func (g *Gateway) confirmBucket(ctx context.Context, name ObjectName) (confirmedID uint64, err error) {
	query := &pb.Query{Operation: &pb.Query_GetObject{GetObject: &pb.GetObject{}}}
	err = g.runInBucket(ctx, name.Bucket, func(bucketID uint64) error {
		confirmedID = bucketID
		if _, err := g.metadata.Query(ctx, keys.MakeObjectKey(bucketID, name.Key), query); !errors.Is(err, object.NoSuchKey) {
			return convertMetadataError(err)
		}
		return nil
	})
	return confirmedID, err
}

type chunkOutcome struct {
	volumeID uint64
	err      error
}

// writeChunks reads the body while earlier chunks are hashed and stored. It holds more than one
// chunk only while tryGrowReservation succeeds.
func (w *partWrite) writeChunks(ctx context.Context, owner *pb.ChunkOwner, digests digester, memory *reservation) error {
	ctx, cancel := context.WithCancel(ctx)
	var pending []chan chunkOutcome
	defer func() {
		cancel()
		for _, done := range pending {
			<-done
		}
	}()
	awaitOldest := func() error {
		outcome := <-pending[0]
		pending = pending[1:]
		w.part.VolumeIds = append(w.part.VolumeIds, outcome.volumeID)
		memory.shrinkReservation(int64(max(len(pending), 1)) * object.ChunkSize)
		return outcome.err
	}

	var previousHashing *hashTask
	for index, isLast := uint32(0), false; !isLast; index++ {
		for len(pending) > 0 && (len(pending[0]) > 0 || len(pending) == maxChunksInFlight ||
			!memory.tryGrowReservation(int64(len(pending)+1)*object.ChunkSize)) {
			if err := awaitOldest(); err != nil {
				return err
			}
		}
		data, reachedEnd, err := w.readChunk()
		if err != nil {
			return err
		}
		if isLast = reachedEnd; len(data.Bytes) == 0 {
			data.Release()
			break
		}
		hashing := w.gateway.hasher.startTask(digests, data, previousHashing)
		done := make(chan chunkOutcome, 1)
		previousHashing, pending = hashing, append(pending, done)
		go func() {
			volumeID, err := w.writeChunk(ctx, owner, index, data)
			data.Release()
			hashing.waitUntilDone()
			done <- chunkOutcome{volumeID: volumeID, err: err}
		}()
	}
	for len(pending) > 0 {
		if err := awaitOldest(); err != nil {
			return err
		}
	}
	return nil
}

// startAttempt gives the part a new write ID, and returns the owner that its chunks must name.
func (w *partWrite) startAttempt(bucketID uint64) (*pb.ChunkOwner, error) {
	now, err := w.gateway.getTime(w.caller.SignedAt)
	if err != nil {
		return nil, err
	}
	writeID := object.NewWriteID(getLatestUptime(now))
	w.part.WriteId = writeID[:]
	owner := &pb.ChunkOwner{RangeKey: keys.MakeObjectKey(bucketID, w.name.Key), ContentId: w.contentID, PartNumber: w.part.Number}
	if w.contentID == nil {
		owner.ContentId = w.part.WriteId
	}
	return owner, nil
}

func (w *partWrite) writeChunk(ctx context.Context, owner *pb.ChunkOwner, index uint32, data *buffer.Buffer) (uint64, error) {
	if len(data.Bytes) > maxSmallSize {
		defer w.gateway.hasher.recordWrite(time.Now())
	}
	volumeID, err := w.gateway.volumes.WriteChunk(ctx, &pb.ChunkReference{Owner: owner, WriteId: w.part.WriteId, ChunkIndex: index}, data)
	if err != nil {
		return 0, convertVolumeError("store chunk", err)
	}
	return volumeID, nil
}

// readChunk reads the next chunk, which may be empty, and adds its length to the part's size.
// isLast means that the reader has returned io.EOF.
func (w *partWrite) readChunk() (data *buffer.Buffer, isLast bool, err error) {
	declaredSize := w.body.Size
	chunkSize := int64(object.ChunkSize)
	if declaredSize != UnknownSize {
		chunkSize = min(chunkSize, declaredSize-w.part.Size)
	}
	data = buffer.Get(int(chunkSize))
	count, isLast, err := fillBuffer(w.body.Reader, data.Bytes)
	data.Bytes = data.Bytes[:count]
	w.part.Size += int64(count)
	excessCount := 0
	if err == nil && !isLast && w.part.Size == declaredSize {
		excessCount, isLast, err = fillBuffer(w.body.Reader, w.probe[:])
	}
	switch {
	case err != nil:
	case excessCount > 0:
		err = object.NewError(object.IncompleteBody, "the body is longer than the declared %d bytes", declaredSize)
	case isLast && w.part.Size < declaredSize:
		err = object.NewError(object.IncompleteBody, "the body ended after %d of the declared %d bytes", w.part.Size, declaredSize)
	case w.part.Size > object.MaxPartSize:
		err = newTooLargeError(w.part.Size)
	default:
		return data, isLast, nil
	}
	data.Release()
	return nil, false, err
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
