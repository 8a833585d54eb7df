package volumefile

import (
	"cmp"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// maxBatchSize bounds the time for which one batch occupies the disk.
	maxBatchSize = 8 << 20
	// maxShardCount bounds the in-memory index of an open member whose shards are tiny.
	maxShardCount = 1 << 21
	// operationOverhead is charged against the queue limit for each operation.
	operationOverhead = 256
)

// operation is a shard write if header is set, and otherwise deletions, damage marks or a barrier.
type operation struct {
	header        *pb.ShardHeader
	id            ChunkID
	payload       buffer.Slice
	isClientWrite bool
	deletedIDs    []ChunkID
	// damagedEntries are marked only if they are still current.
	damagedEntries []entry
	done           func(error)
}

func (o *operation) getSize() int64 {
	return int64(operationOverhead + len(o.payload.Bytes) + len(o.deletedIDs)*len(ChunkID{}))
}

// WriteShard queues a shard and returns at once. It takes over the caller's reference to payload.
// done is called once, after the sync or with an error, and must not block. A sealed member accepts
// only repair writes. A second write of a chunk replaces the first.
func (m *Member) WriteShard(header *pb.ShardHeader, payload buffer.Slice, isRepair bool, done func(error)) {
	id, err := getChunkID(header)
	if err == nil && (len(payload.Bytes) > maxPayloadSize || header.SizeVT() > maxDescriptorSize) {
		err = object.NewError(object.InvalidArgument, "shard %v has a payload of %d bytes and a header of %d bytes; the limits are %d and %d",
			id, len(payload.Bytes), header.SizeVT(), maxPayloadSize, maxDescriptorSize)
	}
	if err == nil {
		err = m.enqueueOperation(operation{header: header, id: id, payload: payload, isClientWrite: !isRepair, done: done})
	}
	if err != nil {
		payload.Release()
		done(err)
	}
}

// DeleteShards returns once the deletions are durable. Absent shards are no error.
func (m *Member) DeleteShards(ids []ChunkID) error { return m.runOperation(operation{deletedIDs: ids}) }

// Seal ends client writes, and returns once every write accepted before has completed.
func (m *Member) Seal() error {
	m.mutex.Lock()
	m.isSealed = true
	m.mutex.Unlock()
	return m.runOperation(operation{})
}

func (m *Member) runOperation(next operation) error {
	result := make(chan error, 1)
	next.done = func(err error) { result <- err }
	if err := m.enqueueOperation(next); err != nil {
		return err
	}
	return <-result
}

func (m *Member) enqueueOperation(next operation) error {
	store, size := m.store, next.getSize()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.closeErr != nil {
		return m.closeErr
	}
	if next.isClientWrite && m.isSealed {
		return object.NewError(object.MemberSealed, "member of volume %d is sealed", m.volumeID)
	}
	isBounded := next.header != nil || len(next.deletedIDs) > 0
	if store.queuedBytes.Add(size) > store.options.MaxQueuedBytes && isBounded {
		store.queuedBytes.Add(-size)
		return object.NewError(object.SlowDown, "write queue of %q is at its limit of %d bytes", store.options.Directory, store.options.MaxQueuedBytes)
	}
	if next.isClientWrite {
		m.acceptedBytes += size
		m.acceptedCount++
		m.isSealed = m.acceptedCount >= maxShardCount || m.acceptedBytes >= store.getClientWriteLimit()
	}
	m.queue = append(m.queue, next)
	if !m.isCommitting {
		m.isCommitting = true
		go m.drainQueue()
	}
	return nil
}

// drainQueue commits one batch after another, each with what was queued during the previous one.
func (m *Member) drainQueue() {
	var operations []operation
	for hasMore := true; hasMore; {
		m.commitMutex.Lock()
		m.lastUse.Store(m.store.useCount.Add(1))
		err := m.store.GetFailure()
		if err == nil && m.file == nil && m.hasQueuedChanges() {
			err = m.loadFile(true)
		}
		slot := m.store.acquireCommitSlot()
		var size int64
		operations, size = m.takeOperations(operations)
		if err == nil && slices.ContainsFunc(operations, isChange) {
			err = m.useLockedFile(func(*memberFile) error { return m.commitOperations(operations) })
		}
		m.store.releaseCommitSlot(slot)
		m.store.queuedBytes.Add(-size)
		for index := range operations {
			operations[index].payload.Release()
			operations[index].done(err)
		}
		clear(operations)
		m.writeFooterIfDue()
		m.commitMutex.Unlock()

		m.mutex.Lock()
		hasMore = len(m.queue) > 0
		if m.isCommitting = hasMore; !hasMore {
			m.queue = nil
			if !m.isSealed {
				m.queue = operations[:0]
			}
		}
		m.mutex.Unlock()
	}
}

func isChange(o operation) bool {
	return o.header != nil || len(o.deletedIDs)+len(o.damagedEntries) > 0
}

func (m *Member) hasQueuedChanges() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.ContainsFunc(m.queue, isChange)
}

// takeOperations dequeues one batch. The queue continues in the memory of spare.
func (m *Member) takeOperations(spare []operation) (operations []operation, size int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	count := 0
	for ; count < len(m.queue) && size < maxBatchSize; count++ {
		size += m.queue[count].getSize()
	}
	operations, remaining := m.queue[:count], m.queue[count:]
	m.queue = append(spare[:0], remaining...)
	clear(remaining)
	return operations, size
}

func (m *Member) commitOperations(operations []operation) error {
	if m.changedIDs != nil {
		for index := range operations {
			if operations[index].header != nil {
				m.changedIDs[operations[index].id] = struct{}{}
				m.changedBytes.Add(operations[index].getSize())
			}
			for _, id := range operations[index].deletedIDs {
				m.changedIDs[id] = struct{}{}
			}
		}
	}
	previousEnd, previousCount := m.file.end, m.file.totals.ShardCount
	shardCount, err := m.file.appendBatch(operations)
	if err != nil {
		return m.discardTail(err)
	}
	if m.file.totals.ShardCount != previousCount+shardCount {
		m.hasGarbage.Store(true)
	}
	m.store.writtenBytes.Add(m.file.end - previousEnd)
	m.mutex.Lock()
	// Padding and deletions make the file longer than the accepted writes.
	m.acceptedBytes, m.changedAt = max(m.acceptedBytes, m.file.end), time.Now()
	m.mutex.Unlock()
	m.publishTotals()
	return nil
}

// discardTail handles a failed append. A full disk seals the member; any other I/O error fails the disk.
func (m *Member) discardTail(cause error) error {
	if !errors.Is(cause, syscall.ENOSPC) && !errors.Is(cause, errFooterDamaged) {
		return m.store.Fail(cause)
	}
	m.mutex.Lock()
	m.isSealed = true
	m.mutex.Unlock()
	if err := m.file.file.Truncate(m.file.end); err != nil {
		return m.store.Fail(err)
	}
	return m.store.convertWriteError(cause)
}

// appendBatch makes operations durable with one write and one sync, and then indexes them.
// Deletions come first, so no batch frees its own blocks. It is idempotent.
func (f *memberFile) appendBatch(operations []operation) (shardCount int64, err error) {
	deletedIDs, damagedIDs, err := f.selectCurrentIDs(operations)
	if err != nil {
		return 0, err
	}
	encoded := newBatch(f.seed, f.end)
	defer encoded.release()
	encoded.addIDs(kindDeletion, deletedIDs)
	encoded.addIDs(kindDamage, damagedIDs)
	entries, err := encoded.addShards(operations)
	if err != nil || encoded.end == encoded.start {
		return 0, err
	}
	digest, err := f.predictDigest(deletedIDs, entries)
	if err != nil {
		return 0, err
	}
	encoded.addTrailer(f.footer.offset, f.totals.PresentDigest, digest)
	if err := f.writeDurably(encoded.segments, encoded.start); err != nil {
		return 0, err
	}
	f.end = encoded.end
	for _, id := range deletedIDs {
		err = errors.Join(err, f.applyID(kindDeletion, id))
	}
	for _, id := range damagedIDs {
		err = errors.Join(err, f.applyID(kindDamage, id))
	}
	for _, added := range entries {
		err = errors.Join(err, f.putEntry(added))
	}
	return int64(len(entries)), err
}

// selectCurrentIDs returns the deletions, sorted, and the damage marks that change the index.
func (f *memberFile) selectCurrentIDs(operations []operation) (deletedIDs, damagedIDs []ChunkID, err error) {
	for index := range operations {
		for _, id := range operations[index].deletedIDs {
			if _, exists, err := f.findEntry(id); err != nil {
				return nil, nil, err
			} else if exists {
				deletedIDs = append(deletedIDs, id)
			}
		}
		for _, damaged := range operations[index].damagedEntries {
			if current, exists, err := f.findEntry(damaged.id); err != nil {
				return nil, nil, err
			} else if exists && current == damaged && !current.isDamaged() {
				damagedIDs = append(damagedIDs, damaged.id)
			}
		}
	}
	slices.SortFunc(deletedIDs, compareIDs)
	return slices.Compact(deletedIDs), damagedIDs, nil
}

// predictDigest returns totals.PresentDigest after a batch. It sorts added by chunk ID and offset.
func (f *memberFile) predictDigest(deletedIDs []ChunkID, added []entry) (uint64, error) {
	digest := f.totals.PresentDigest
	for _, id := range deletedIDs {
		digest ^= id.getHash()
	}
	slices.SortFunc(added, func(left, right entry) int {
		return cmp.Or(compareIDs(left.id, right.id), cmp.Compare(left.offset, right.offset))
	})
	for index, next := range added {
		if index > 0 && added[index-1].id == next.id {
			continue
		}
		_, exists, err := f.findEntry(next.id)
		if err != nil {
			return 0, err
		}
		if _, isDeleted := slices.BinarySearchFunc(deletedIDs, next.id, compareIDs); !exists || isDeleted {
			digest ^= next.id.getHash()
		}
	}
	return digest, nil
}

// addShards appends the shard writes among operations. The result is valid until b is released.
func (b *batch) addShards(operations []operation) ([]entry, error) {
	lastIndex := len(operations) - 1
	for lastIndex >= 0 && operations[lastIndex].header == nil {
		lastIndex--
	}
	b.entries = b.entries[:0]
	for index := range lastIndex + 1 {
		write := &operations[index]
		if write.header == nil {
			continue
		}
		size, err := write.header.MarshalToSizedBufferVT(b.descriptor[:])
		if err != nil {
			return nil, err
		}
		var flags uint8
		if index == lastIndex {
			flags = flagBatchEnd
		}
		record := b.addRecord(kindShard, flags, b.descriptor[maxDescriptorSize-size:], write.payload.Bytes)
		b.entries = append(b.entries, entry{layout: record, id: write.id})
	}
	return b.entries, nil
}

func (f *memberFile) writeDurably(segments [][]byte, offset int64) error {
	if err := f.file.WriteAt(segments, offset); err != nil {
		return err
	}
	return f.file.Sync()
}
