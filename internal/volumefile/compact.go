package volumefile

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
)

const (
	// One step of compactInPlace copies at most this share of the free space, and at most maxStagedSize.
	compactionSpaceDivisor = 4
	minCompactionStepSize  = 4 * BlockSize
)

// compactInPlace frees the unused space of an idle sealed member whose rewrite does not fit. In ascending order, it appends a few
// shards again and deallocates the file up to the next one. It stops at the footer, so no record that a load replays is lost. A scan
// after a crash may find a shard without its deletion record, which the digest reveals. It needs maintenanceMutex.
func (m *Member) compactInPlace(ctx context.Context, throttle Throttle, available int64) error {
	stepSize := min(available/compactionSpaceDivisor, maxStagedSize)
	if stepSize < minCompactionStepSize {
		m.awaitedSpace = compactionSpaceDivisor * minCompactionStepSize
		return nil
	}
	source, entries, limit, err := m.planCompaction()
	if source == nil {
		return err
	}
	for punchedEnd := int64(BlockSize); punchedEnd < limit; {
		count, size := 0, int64(0)
		for ; count < len(entries) && size < stepSize; count++ {
			size += entries[count].getStoredSize()
		}
		end := limit
		if count < len(entries) {
			end = alignDown(entries[count].offset)
		}
		if err := m.moveShards(source, entries[:count], punchedEnd, end); errors.Is(err, errFileReplaced) {
			m.markGarbage()
			return nil
		} else if errors.Is(err, object.StorageFull) {
			return nil
		} else if err != nil {
			return err
		}
		if entries, punchedEnd = entries[count:], end; throttle(ctx, size) != nil {
			return ctx.Err()
		}
	}
	m.commitMutex.Lock()
	defer m.commitMutex.Unlock()
	return m.useLockedFile(func(f *memberFile) (err error) {
		m.compactedWaste, err = f.measureWaste()
		return err
	})
}

func (f *memberFile) measureWaste() (int64, error) {
	size, allocated, err := f.file.GetSize()
	return min(size, allocated) - f.totals.getNeededSize(), err
}

// planCompaction returns the entries before limit in file order, or no source if compacting would gain too little.
func (m *Member) planCompaction() (source *memberFile, entries []entry, limit int64, err error) {
	m.mutex.Lock()
	isEligible := m.isSealed && m.isIdle()
	m.mutex.Unlock()
	if !isEligible {
		return nil, nil, 0, nil
	}
	m.commitMutex.Lock()
	defer m.commitMutex.Unlock()
	err = m.useLockedFile(func(f *memberFile) error {
		waste, err := f.measureWaste()
		if err != nil || waste-m.compactedWaste < max(f.totals.getNeededSize()/idleWasteDivisor, minRewriteGain) || f.footer.offset == 0 {
			return err
		}
		if err := f.file.PunchHole(f.end, BlockSize); errors.Is(err, errors.ErrUnsupported) {
			return nil
		}
		// The padding of the deletion records after the footer may be most of the waste.
		if f.end != f.footer.end {
			f.isTailTorn = true
			m.writeFooterIfDue()
		}
		if entries, err = f.listEntries(nil, math.MaxInt); err == nil {
			source, limit = f, f.footer.start
		}
		return err
	})
	entries = slices.DeleteFunc(entries, func(e entry) bool { return e.offset >= limit })
	slices.SortFunc(entries, compareOffsets)
	return source, entries, limit, err
}

// moveShards appends again those of entries that are still current, and then deallocates [start, end), which holds no other shard.
func (m *Member) moveShards(source *memberFile, entries []entry, start, end int64) error {
	m.commitMutex.Lock()
	defer m.commitMutex.Unlock()
	if m.reloadIfChanged(); m.file != source {
		return errFileReplaced
	}
	if err := m.store.GetFailure(); err != nil {
		return err
	} else if source.unsavedMarks != nil {
		return object.NewError(object.StorageFull, "deletions of %q are not durable yet", m.path)
	}
	group, reader := m.store.takeGroup(), source.newReader()
	defer m.store.recycleGroup(group)
	for _, moved := range entries {
		if current, exists, err := source.findEntry(moved.id); err != nil {
			return err
		} else if !exists || current.offset != moved.offset {
			continue
		}
		header, payload, ok := reader.readRecord(moved.layout)
		if reader.err != nil {
			return reader.err
		} else if !ok || !header.isShardOf(moved.id) {
			group.shards.resetBatch()
			group.damagedEntries = []entry{moved}
			return errors.Join(m.commitGroup(group), object.NewError(object.ShardDamaged, "shard %v of %q fails verification", moved.id, m.path))
		}
		group.shards.addRecord(kindShard, moved.id, header.descriptor, header.checksums, buffer.Slice{Bytes: slices.Clone(payload)})
	}
	if err := m.commitGroup(group); err != nil {
		return err
	}
	if start < end {
		if err := source.file.PunchHole(start, end-start); err != nil {
			return err
		}
	}
	m.writeFooterIfDue()
	return source.punchHoles()
}
