package volumefile

import (
	"slices"
	"sync"
	"sync/atomic"
)

// entry is the index entry of one shard. It contains no pointers.
type entry struct {
	layout
	id ChunkID
}

func (e entry) isDamaged() bool { return e.flags&flagDamaged != 0 }

func (e entry) isDeleted() bool { return e.flags&flagDeleted != 0 }

func compareEntryToID(e entry, id ChunkID) int { return compareIDs(e.id, id) }

// totals summarizes the shards of a member. The exported fields are stored in the footer.
type totals struct {
	ShardCount, DamagedCount, StoredBytes int64
	// PresentDigest covers every shard, and IntactDigest those that are not marked as damaged.
	PresentDigest, IntactDigest uint64
}

// addEntry adds e with sign 1, and subtracts it with sign -1.
func (t *totals) addEntry(e entry, sign int64) {
	hash := e.id.getHash()
	t.ShardCount += sign
	t.StoredBytes += sign * e.getStoredSize()
	t.PresentDigest ^= hash
	if e.isDamaged() {
		t.DamagedCount += sign
	} else {
		t.IntactDigest ^= hash
	}
}

// memberFile is a member's open file and index: the footer's entries, overridden by the delta.
// One writer at a time may call the methods that change it. Lookups may run concurrently with that
// writer, except with installFooter.
type memberFile struct {
	file File
	seed checksumSeed
	// end is the offset of the next batch.
	end int64
	// size is the length that the file has unless an append is in progress.
	size   atomic.Int64
	footer footer
	totals totals
	// hasUnverifiedTotals means that totals derives from a stored footer, and that verifyTotals has not checked it.
	hasUnverifiedTotals atomic.Bool
	// isTailTorn means that recovery or a scrub found an incomplete batch, and that no footer follows it yet.
	isTailTorn bool
	// hasUnreadBlocks means that recovery skipped unreadable blocks of the log.
	hasUnreadBlocks bool
	// fullDigest is the PresentDigest that the file had with the records in those blocks, or nil if no trailer proves it.
	fullDigest *uint64
	// [unreadableStart, unreadableEnd) contains those blocks.
	unreadableStart, unreadableEnd int64
	// isSettled means that no further shards are expected, so a footer is due after a shorter log.
	isSettled bool
	// prefetchedEnd is the end of the range that PrefetchNeighbors has loaded last.
	prefetchedEnd atomic.Int64
	holes         holeTracker
	// unsavedMarks are applied to the index, but the disk had no space for their records.
	unsavedMarks map[recordKind][]ChunkID

	// tableIndex is nil until the header table of the footer has been read.
	tableIndex atomic.Pointer[tableIndex]

	delta *delta
	// deltaHeaders has the rows of the records after the footer.
	deltaHeaders      headerTable
	deltaHeadersMutex sync.Mutex
}

func newMemberFile(file File, seed checksumSeed) *memberFile {
	f := &memberFile{file: file, seed: seed, delta: newDelta()}
	f.setEnd(BlockSize)
	return f
}

// setEnd records that the file now ends at end.
func (f *memberFile) setEnd(end int64) {
	f.end = end
	f.size.Store(end)
}

func (f *memberFile) findEntry(id ChunkID) (entry, bool, error) {
	if found, ok := f.delta.findEntry(id); ok {
		return found, !found.isDeleted(), nil
	}
	return f.findFooterEntry(id)
}

// putEntry adds or replaces an entry, or with flagDeleted removes one. After an error the index is unchanged.
func (f *memberFile) putEntry(next entry) error {
	original, _, err := f.findEntry(next.id)
	if err == nil {
		f.replaceEntry(original, next)
	}
	return err
}

// replaceEntry is putEntry without I/O, so that indexing a durable batch cannot fail. original is the result
// of findEntry for next.id at any time since the footer was installed.
func (f *memberFile) replaceEntry(original, next entry) {
	previous, exists := f.delta.putEntry(next)
	if !exists {
		previous, exists = original, original != entry{}
	}
	if exists && !previous.isDeleted() {
		f.totals.addEntry(previous, -1)
		if previous.offset != next.offset {
			f.holes.addExtent(previous.offset, previous.getExtentEnd())
		}
	}
	if !next.isDeleted() {
		f.totals.addEntry(next, 1)
	}
}

// applyID applies one ID of a record of kindDeletion or kindDamage.
func (f *memberFile) applyID(kind recordKind, id ChunkID) error {
	if kind == kindDeletion {
		return f.putEntry(entry{id: id, layout: layout{flags: flagDeleted}})
	}
	found, exists, err := f.findEntry(id)
	if !exists {
		return err
	}
	found.flags |= flagDamaged
	return f.putEntry(found)
}

// cursor is a position in chunk ID order. It stays valid when the index or the file changes.
type cursor struct {
	next   ChunkID
	isDone bool
}

// readEntries returns the next entries, possibly none, and advances position past them.
func (f *memberFile) readEntries(position *cursor) (entries []entry, err error) {
	limit := cursor{isDone: true}
	if pageCount := len(f.footer.firstIDs); pageCount > 0 {
		pageIndex := max(0, f.footer.findPage(position.next))
		if pageIndex+1 < pageCount {
			limit = cursor{next: f.footer.firstIDs[pageIndex+1]}
		}
		if entries, err = f.readPageEntries(pageIndex); err != nil {
			return nil, err
		}
	}
	isOutside := func(e entry) bool {
		return compareIDs(e.id, position.next) < 0 || !limit.isDone && compareIDs(e.id, limit.next) >= 0
	}
	const maxChangeCount = 8 * entriesPerPage
	changes := f.delta.listEntries(position.next, limit, maxChangeCount+1)
	if len(changes) > maxChangeCount {
		changes, limit = changes[:maxChangeCount], cursor{next: changes[maxChangeCount].id}
	}
	if len(entries) == 0 {
		entries, changes = changes, nil
	}
	for _, changed := range changes {
		if index, exists := slices.BinarySearchFunc(entries, changed.id, compareEntryToID); exists {
			entries[index] = changed
		} else {
			entries = slices.Insert(entries, index, changed)
		}
	}
	entries = slices.DeleteFunc(entries, func(e entry) bool { return e.isDeleted() || isOutside(e) })
	*position = limit
	return entries, nil
}
