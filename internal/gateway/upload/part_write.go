package upload

import (
	"context"
	"crypto/cipher"
	"time"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/gateway/chunkcodec"
	"github.com/rangestore/rangestore/internal/gateway/clustercall"
	"github.com/rangestore/rangestore/internal/gateway/memorybudget"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// maxChunksInFlight bounds the chunks that one write holds.
const maxChunksInFlight = 8

// partWrite stores one body and proposes the command that references it.
type partWrite struct {
	writer  *Writer
	request Request
	// contentID is nil for PutObject, whose content ID is its write ID.
	contentID []byte
	// held is nil unless the gateway holds the upload of the part.
	held *heldUpload
	// command points to part, of which the caller sets only the number.
	command pb.Command
	part    pb.Part

	reader  bodyReader
	renewer tokenRenewer
	// onlyChunk is the body of commitSingleChunk, until it is released.
	onlyChunk memorybudget.Buffer
	// startedUptime is an upper bound of the uptime before the body was read.
	startedUptime int64
	// datedStart is zero unless the write is a PutObject.
	datedStart putStart
	// These belong to the current attempt. owner is in the form that shard headers hold.
	writeID  object.WriteID
	rangeKey keys.RangeKey
	owner    pb.ChunkOwner
	aead     cipher.AEAD

	// The remaining fields are memory for the messages of CommitPart, and for an attempt with one chunk.
	uploadID   [object.IDSize]byte
	operation  pb.Command_CommitPart
	commitPart pb.CommitPart
	single     singleChunk
	attempt    chunkCommit
	// runAttempt is commitInBucket. Binding it once spares each write an allocation.
	runAttempt func(bucketID uint64) error
	// wakeup has capacity 1, and is empty between attempts.
	wakeup chan struct{}
}

func (w *partWrite) storeAndCommitPart(ctx context.Context) (*pb.Outcome, error) {
	uptime := w.writer.Cluster.GetTimeSample().GetUptimeUs()
	if w.held != nil {
		// The write ID may have the start of the current delegation, and its command may follow the end of that.
		uptime = min(uptime, w.held.getCountedUptime())
	}
	w.writer.writes.addWrites(uptime, 1)
	defer w.writer.writes.addWrites(uptime, -1)
	if w.request.Body.Size > object.MaxPartSize {
		return nil, newTooLargeError(w.request.Body.Size)
	}
	// A large write waits for an unavailable range here, where it holds neither memory nor the permit of a chunk.
	var bucketID uint64
	var err error
	if w.request.Body.Size > MaxGroupedChunkSize || w.request.Body.Size == UnknownSize || w.request.Body.IsDeferred {
		bucketID, err = w.writer.Ranges.ConfirmBucket(ctx, w.request.Bucket, w.request.Key)
	} else {
		bucketID, err = w.writer.Ranges.ResolveBucket(ctx, w.request.Bucket)
	}
	if err != nil {
		return nil, err
	}
	now, err := w.writer.Ranges.GetTime(0)
	if err != nil {
		return nil, err
	}
	w.reader, w.startedUptime = bodyReader{writer: w.writer, body: w.request.Body}, now.UptimeUs+now.ElapsedUs
	if w.command.GetPutObject() != nil {
		w.datedStart = w.getPutStart(now, bucketID)
	}
	w.enableTokenRenewal(ctx)
	first, err := w.reader.readChunk(ctx, memorybudget.Reservation{})
	if err != nil {
		return nil, err
	}
	if w.reader.hasEnded && len(first.Bytes) <= MaxGroupedChunkSize {
		w.onlyChunk = first
		return w.commitSingleChunk(ctx)
	}
	return w.commitStream(ctx, bucketID, first)
}

// putStart is the start of a PutObject, which dates the version if it commits a second or more later.
type putStart struct {
	instant  time.Time
	wall     int64
	bucketID uint64
}

// getPutStart returns the arrival of the request, or a later time up to now if the bucket may have replaced another one since.
func (w *partWrite) getPutStart(now *pb.CommandTime, bucketID uint64) putStart {
	start := putStart{time.Now(), now.WallUs + now.ElapsedUs, bucketID}
	bucket := w.writer.Ranges.GetCachedBucket(w.request.Bucket)
	if arrivedAt := w.request.ArrivedAt; !arrivedAt.IsZero() && bucket.GetId() == bucketID {
		// The former bucket's versions can have dates in the second of the creation.
		wall := start.wall - start.instant.Sub(arrivedAt).Microseconds()
		nextSecond := time.UnixMicro(bucket.CreatedAtUs).Truncate(time.Second).Add(time.Second).UnixMicro()
		return putStart{arrivedAt, min(start.wall, max(wall, nextSecond)), bucketID}
	}
	return start
}

// applyTransferDuration runs once, after the body has been read. It refuses a write that has outlasted the commit floor, which
// a range notices only if it has advanced its floor meanwhile. It also advances the signed date, from which the remaining
// time of a new lock is measured. The duration is a lower bound, so neither happens early.
func (w *partWrite) applyTransferDuration() error {
	if start := w.datedStart; start.wall != 0 {
		put := w.command.GetPutObject()
		put.StartedAtUs, put.IsShortTransfer = start.wall, time.Since(start.instant) < time.Second
	}
	cluster := w.writer.Cluster
	duration := cluster.GetTimeSample().GetUptimeUs() - w.startedUptime
	if duration <= 0 {
		return nil
	}
	if floorLag := cluster.GetSettings().GetCommitFloorUs(); duration > floorLag {
		return object.NewError(object.ServiceUnavailable, "the body took %s, longer than the commit floor of %s",
			time.Duration(duration)*time.Microsecond, time.Duration(floorLag)*time.Microsecond)
	}
	if retention := w.command.GetPutObject().GetAttributes().GetRetention(); retention != nil {
		// A date that was in the future when the request was signed stays valid.
		duration = min(duration, max(0, retention.RetainUntilUs-1-w.request.SignedAt))
	}
	if w.request.SignedAt != 0 {
		w.request.SignedAt += duration
	}
	return nil
}

// checkCommit runs once, after the body has been read, and fails if the write must not be committed.
func (w *partWrite) checkCommit(ctx context.Context) error {
	if err := w.checkCaller(ctx); err != nil {
		return err
	}
	return w.applyTransferDuration()
}

// checkCaller fails if the caller has left or lost its rights. It may wait.
func (w *partWrite) checkCaller(ctx context.Context) error {
	if checker, isChecked := w.request.Body.Reader.(CommitChecker); isChecked {
		if err := checker.CheckCommit(); err != nil {
			return err
		}
	}
	if ctx.Err() != nil {
		return clustercall.ConvertMetadataError(context.Cause(ctx))
	}
	return nil
}

// singleChunk is the state that the attempts of commitSingleChunk share.
type singleChunk struct {
	ctx     context.Context
	digests digester
	hashing *hashTask
	outcome *pb.Outcome
}

// commitSingleChunk keeps the bytes until the commit, so that it can store them again if they name a
// stale bucket ID, unless the range is slow to answer. A small body costs no goroutine.
func (w *partWrite) commitSingleChunk(ctx context.Context) (*pb.Outcome, error) {
	defer func() {
		if w.onlyChunk.Buffer != nil {
			w.onlyChunk.ReleaseBuffer()
		}
	}()
	if err := w.checkCommit(ctx); err != nil {
		return nil, err
	}
	data, single := w.onlyChunk.Buffer, &w.single
	w.part.Size, single.ctx = int64(len(data.Bytes)), ctx
	if !object.IsSmallChunk(len(data.Bytes)) {
		single.digests, single.hashing = w.reader.getDigester(), w.reader.startHashing(data)
		defer single.hashing.waitUntilDone()
	}
	err := w.writer.Ranges.RunInBucket(ctx, w.request.Bucket, w.runAttempt)
	return single.outcome, err
}

// commitInBucket is one attempt of commitSingleChunk.
func (w *partWrite) commitInBucket(bucketID uint64) (err error) {
	if w.onlyChunk.Buffer == nil {
		return object.NewError(object.ServiceUnavailable,
			"bucket %q has been created again while its former range did not answer", w.request.Bucket)
	}
	single := &w.single
	if w.held != nil && w.attempt.partWrite != nil {
		w.command.Delegation = w.held.releaseUpload() // The first attempt has used the part number.
	}
	if content := w.onlyChunk.Bytes; len(content) > 0 {
		// A literal with fields would be built on the stack, and then copied.
		c := &w.attempt
		*c = chunkCommit{}
		c.partWrite, c.ctx, c.bucketID, c.content = w, single.ctx, bucketID, content
		c.hashing, c.digests = single.hashing, single.digests
		single.outcome, err = c.commitChunk()
		return err
	}
	if err := w.finishDigests(newDigester(w.request.Body.ChecksumAlgorithm)); err != nil {
		return err
	}
	if err := w.startAttempt(bucketID); err != nil {
		return err
	}
	single.outcome, err = w.writer.Ranges.ProposeCommand(single.ctx, w.request.SignedAt, w.rangeKey, &w.command)
	return err
}

// commitStream takes over the first chunk of a large body, and holds no bytes while it waits for the range. They cannot be stored
// twice, so bucketID must be confirmed; NoSuchBucket at the commit then means that the bucket was deleted meanwhile.
func (w *partWrite) commitStream(ctx context.Context, bucketID uint64, first memorybudget.Buffer) (*pb.Outcome, error) {
	if err := w.startAttempt(bucketID); err != nil {
		first.ReleaseBuffer()
		return nil, err
	}
	err := w.storeChunks(ctx, first)
	if err == nil {
		w.part.Size = w.reader.readSize
		err = w.finishDigests(w.reader.getDigester())
	}
	if err == nil {
		err = w.checkCommit(ctx)
	}
	if err != nil {
		w.discardChunks(ctx)
		return nil, err
	}
	return w.writer.Ranges.ProposeCommand(ctx, w.request.SignedAt, w.rangeKey, &w.command)
}

type chunkOutcome struct {
	volumeID uint64
	err      error
}

// chunkPipeline is the chunks of one write that are being hashed and stored, in order.
type chunkPipeline struct{ pending []chan chunkOutcome }

// storeChunks takes over data, and reads the rest of the body while earlier chunks are hashed and stored.
func (w *partWrite) storeChunks(ctx context.Context, data memorybudget.Buffer) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	var pipeline chunkPipeline
	defer func() {
		cancel()
		for _, done := range pipeline.pending {
			w.part.VolumeIds = append(w.part.VolumeIds, (<-done).volumeID)
		}
	}()
	for len(data.Bytes) > 0 {
		if w.startChunk(ctx, &pipeline, data); w.reader.hasEnded {
			return w.collectChunks(&pipeline, 0)
		}
		memory, err := w.waitForPipeline(ctx, &pipeline)
		if err != nil {
			return err
		}
		if data, err = w.reader.readChunk(ctx, memory); err != nil {
			return err
		}
	}
	data.ReleaseBuffer()
	return w.collectChunks(&pipeline, 0)
}

// startChunk releases data once it is hashed and stored, whatever the client does meanwhile.
func (w *partWrite) startChunk(ctx context.Context, pipeline *chunkPipeline, data memorybudget.Buffer) {
	index, done := uint32(len(w.part.VolumeIds)+len(pipeline.pending)), make(chan chunkOutcome, 1)
	hashing := w.reader.startHashing(data.Buffer)
	pipeline.pending = append(pipeline.pending, done)
	go func() {
		volumeID, err := w.storeChunk(ctx, index, data.Bytes)
		hashing.waitUntilDone()
		data.ReleaseBuffer()
		done <- chunkOutcome{volumeID: volumeID, err: err}
	}()
}

// collectChunks takes the outcomes that are ready, and waits until at most maxPendingCount remain.
func (w *partWrite) collectChunks(pipeline *chunkPipeline, maxPendingCount int) error {
	for len(pipeline.pending) > maxPendingCount || len(pipeline.pending) > 0 && len(pipeline.pending[0]) > 0 {
		outcome := <-pipeline.pending[0]
		pipeline.pending, w.part.VolumeIds = pipeline.pending[1:], append(w.part.VolumeIds, outcome.volumeID)
		if outcome.err != nil {
			return outcome.err
		}
	}
	return nil
}

// waitForPipeline returns when the next chunk may be read: with spare memory for it, or if it needs none yet, or if
// the write holds no other chunk.
func (w *partWrite) waitForPipeline(ctx context.Context, pipeline *chunkPipeline) (memorybudget.Reservation, error) {
	request := w.reader.getMemoryRequest()
	for maxPendingCount := maxChunksInFlight - 1; ; maxPendingCount = len(pipeline.pending) - 1 {
		if err := w.collectChunks(pipeline, maxPendingCount); err != nil || len(pipeline.pending) == 0 || w.reader.isSlow {
			return memorybudget.Reservation{}, err
		}
		if memory, ok := w.writer.Budget.Writes.SelectPool(request.Size).TryReserveSpareMemory(ctx, request); ok {
			return memory, nil
		}
	}
}

// startAttempt gives the part a new write ID, and with it a new key.
func (w *partWrite) startAttempt(bucketID uint64) error {
	now, err := w.writer.Ranges.GetTime(w.request.SignedAt)
	if err != nil {
		return err
	}
	return w.startAttemptWithID(bucketID, object.NewWriteID(getWriteUptime(now)))
}

// getWriteUptime returns the start of a new write ID. now must be read after the write was counted in Writer.writes.
func getWriteUptime(now *pb.CommandTime) int64 {
	return now.UptimeUs + min(now.ElapsedUs, object.MaxWriteIDLead.Microseconds())
}

func (w *partWrite) startAttemptWithID(bucketID uint64, writeID object.WriteID) error {
	if put := w.command.GetPutObject(); put != nil && bucketID != w.datedStart.bucketID {
		put.StartedAtUs = 0 // A recreated bucket does not know the dates of its predecessor.
	}
	w.writeID = writeID
	w.part.WriteId, w.part.Encryption = w.writeID[:], pb.PartEncryption_PART_ENCRYPTION_CLUSTER_KEY
	w.rangeKey = keys.MakeObjectKey(bucketID, w.request.Key)
	w.owner.RangeKey, w.owner.ContentId, w.owner.PartNumber = w.rangeKey, w.contentID, w.part.Number
	if w.contentID == nil {
		w.owner.ContentId = w.part.WriteId
	}
	key, err := w.writer.RequireKey()
	if err != nil {
		return err
	}
	w.aead, w.part.DataKeyIndex = key.GetActiveKey().NewPartCipher(w.writeID), key.GetActiveIndex()
	clusterkey.SealOwner(w.aead, &w.owner)
	if customer := w.request.CustomerKey; customer != nil {
		w.aead, w.part.Encryption = customer.NewPartCipher(w.part.WriteId), pb.PartEncryption_PART_ENCRYPTION_CUSTOMER_KEY
		w.part.DataKeyIndex = 0
	}
	return nil
}

// reserveEncryptedMemory reserves the stored form of a chunk of size bytes. A small chunk needs no reservation.
func (w *partWrite) reserveEncryptedMemory(ctx context.Context, size int) (memorybudget.Reservation, error) {
	if object.IsSmallChunk(size) {
		return memorybudget.Reservation{}, nil
	}
	return w.writer.Budget.Encrypted.ReserveMemory(ctx, memorybudget.Request{Size: size, IsContinuation: true})
}

// chunkHeader holds a pb.ShardHeader and its reference in one allocation.
type chunkHeader struct {
	shard     pb.ShardHeader
	reference pb.ChunkReference
}

// describeChunk fills header for the chunk of the current attempt at index.
func (w *partWrite) describeChunk(header *chunkHeader, index uint32, storedSize int) *pb.ShardHeader {
	header.reference.Owner, header.reference.WriteId, header.reference.ChunkIndex = &w.owner, w.part.WriteId, index
	header.shard.Chunk, header.shard.ChunkSize = &header.reference, uint32(storedSize)
	return &header.shard
}

// storeChunk encrypts one of several chunks and makes it durable.
func (w *partWrite) storeChunk(ctx context.Context, index uint32, content []byte) (uint64, error) {
	writer := w.writer
	if !object.IsSmallChunk(len(content)) {
		defer writer.hasher.recordWrite(time.Now())
	}
	memory, err := w.reserveEncryptedMemory(ctx, len(content))
	if err != nil {
		return 0, err
	}
	defer memory.ReleaseMemory()
	stored := chunkcodec.Codec{AEAD: w.aead, Index: index, Size: len(content)}.EncodeChunk(content)
	defer stored.Release()
	header := w.describeChunk(new(chunkHeader), index, len(stored.Bytes))
	volumeID, err := clustercall.RunAdmitted(ctx, writer.Gate, admission.OperationChunkWrite, len(stored.Bytes),
		func() (uint64, error) {
			ctx, stop := delayCancellation(ctx)
			defer stop()
			return writer.Volumes.WriteChunks(ctx, []*pb.ShardHeader{header}, stored)
		})
	if err != nil {
		return 0, clustercall.ConvertVolumeError("store chunk", err)
	}
	return volumeID, nil
}
