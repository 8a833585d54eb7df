package volumefile

import (
	"encoding/binary"
	"math"
	"math/bits"
	"runtime"
	"slices"
	"sort"
	"sync"
)

const (
	deltaPageSize = 256
	minSlotCount  = 16
	prefetchCount = 64
)

// delta holds the entries that have changed since the footer. An insertion costs one probe of a hash table, and the
// entries are sorted only when a listing or a footer needs their order; see journal/decisions/shard-batches.md.
//
// It has one writer at a time. Readers may run concurrently, and never wait for the disk, a sort or the growth of the table.
type delta struct {
	// mutex guards the fields up to slots. The writer reads them without it.
	mutex sync.Mutex
	// An entry keeps its index and ID. A deleted one remains with flagDeleted.
	pages      entryPages
	entryCount int
	// stagedCount entries follow those of entryCount, and are hidden from readers.
	stagedCount int
	// slots is a hash table with linear probing. A slot has the high half of an ID's hash above its entry's index plus 1.
	slots []uint64

	// orderMutex guards sortedIndexes, which orders the first entries by ID. It precedes mutex.
	orderMutex    sync.Mutex
	sortedIndexes []uint32
}

type entryPages []*[deltaPageSize]entry

func (p entryPages) getEntry(index uint32) *entry {
	return &p[index/deltaPageSize][index%deltaPageSize]
}

func newDelta() *delta { return &delta{slots: make([]uint64, minSlotCount)} }

// getFirstPosition uses the high bits of hash, so that growing the table reads and writes it sequentially.
func getFirstPosition(slots []uint64, hash uint64) int {
	return int(hash >> (64 - bits.TrailingZeros(uint(len(slots)))))
}

// findSlot returns the entry of id or, if that is nil, the free slot for it. A reader needs mutex.
func (d *delta) findSlot(id ChunkID, hash uint64) (*entry, *uint64) {
	for position := getFirstPosition(d.slots, hash); ; position = (position + 1) & (len(d.slots) - 1) {
		slot := &d.slots[position]
		if *slot == 0 {
			return nil, slot
		}
		if *slot>>32 == hash>>32 {
			if found := d.pages.getEntry(uint32(*slot) - 1); found.id == id {
				return found, slot
			}
		}
	}
}

func (d *delta) findEntry(id ChunkID) (entry, bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if found, slot := d.findSlot(id, id.getHash()); found != nil && int(uint32(*slot)) <= d.entryCount {
		return *found, true
	}
	return entry{}, false
}

// putEntry returns the entry that next replaces, if any. No entry may be staged.
func (d *delta) putEntry(next entry) (previous entry, exists bool) {
	d.reserveSlots(1)
	hash := next.id.getHash()
	found, slot := d.findSlot(next.id, hash)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if found != nil {
		previous, found.layout = *found, next.layout
		return previous, true
	}
	d.appendEntry(d.entryCount, next, hash, slot)
	d.entryCount++
	return entry{}, false
}

func (d *delta) appendEntry(index int, added entry, hash uint64, freeSlot *uint64) {
	if index == len(d.pages)*deltaPageSize {
		d.pages = append(d.pages, new([deltaPageSize]entry))
	}
	*d.pages.getEntry(uint32(index)), *freeSlot = added, hash>>32<<32|uint64(index+1)
}

// stageEntries inserts the records of a batch at file offset start, hidden until finishStaging, and adds them to sum. It
// stops and returns false at an ID that has an entry.
func (d *delta) stageEntries(records []stagedRecord, start int64, sum *totals) bool {
	d.reserveSlots(len(records))
	for group := range slices.Chunk(records, prefetchCount) {
		var hashes [prefetchCount]uint64
		for index := range group {
			hashes[index] = group[index].id.getHash()
		}
		d.prefetchSlots(hashes[:len(group)])
		if !d.stageGroup(group, hashes[:], start, sum) {
			return false
		}
	}
	return true
}

// prefetchSlots overlaps the cache misses of several probes, which their unpredictable branches would serialize.
func (d *delta) prefetchSlots(hashes []uint64) {
	var sum uint64
	for _, hash := range hashes {
		sum += d.slots[getFirstPosition(d.slots, hash)]
	}
	runtime.KeepAlive(sum)
}

func (d *delta) stageGroup(records []stagedRecord, hashes []uint64, start int64, sum *totals) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for index, record := range records {
		found, slot := d.findSlot(record.id, hashes[index])
		if found != nil {
			return false
		}
		record.offset += start
		d.appendEntry(d.entryCount+d.stagedCount, record.entry, hashes[index], slot)
		d.stagedCount++
		sum.addEntry(record.entry, 1)
	}
	return true
}

// finishStaging publishes or removes the staged entries. Removing them in reverse order restores the table exactly.
func (d *delta) finishStaging(isDurable bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if isDurable {
		d.entryCount, d.stagedCount = d.entryCount+d.stagedCount, 0
	}
	for ; d.stagedCount > 0; d.stagedCount-- {
		id := d.pages.getEntry(uint32(d.entryCount + d.stagedCount - 1)).id
		_, slot := d.findSlot(id, id.getHash())
		*slot = 0
	}
}

// reserveSlots keeps the table at most 3/4 full after count more insertions. Readers use the previous table meanwhile.
func (d *delta) reserveSlots(count int) {
	required := (d.entryCount + count) * 4 / 3
	if required < len(d.slots) {
		return
	}
	slots := make([]uint64, 1<<bits.Len(uint(required)))
	for _, slot := range d.slots {
		if slot == 0 {
			continue
		}
		position := getFirstPosition(slots, slot)
		for slots[position] != 0 {
			position = (position + 1) & (len(slots) - 1)
		}
		slots[position] = slot
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.slots = slots
}

// listEntries returns in ID order at most limit entries from first on, and before end unless that is done.
func (d *delta) listEntries(first ChunkID, end cursor, limit int) []entry {
	d.orderMutex.Lock()
	defer d.orderMutex.Unlock()
	d.mutex.Lock()
	pages, entryCount := d.pages, d.entryCount
	d.mutex.Unlock()
	d.sortedIndexes = pages.extendOrder(d.sortedIndexes, entryCount)
	indexes := d.sortedIndexes[pages.countPrecedingIDs(d.sortedIndexes, first):]
	if indexes = indexes[:min(len(indexes), limit)]; !end.isDone {
		indexes = indexes[:pages.countPrecedingIDs(indexes, end.next)]
	}
	entries := make([]entry, len(indexes))
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for position, index := range indexes {
		entries[position] = *pages.getEntry(index)
	}
	return entries
}

func (p entryPages) countPrecedingIDs(sortedIndexes []uint32, id ChunkID) int {
	return sort.Search(len(sortedIndexes), func(position int) bool { return compareIDs(p.getEntry(sortedIndexes[position]).id, id) >= 0 })
}

// extendOrder merges the indexes from len(sorted) to entryCount into sorted. Write IDs begin with their time, so few
// earlier indexes move. It reads only IDs, which never change.
func (p entryPages) extendOrder(sorted []uint32, entryCount int) []uint32 {
	previousCount := len(sorted)
	added := p.sortIndexes(previousCount, entryCount)
	sorted = append(sorted, added...)
	for position, index := range slices.Backward(added) {
		start := p.countPrecedingIDs(sorted[:previousCount], p.getEntry(index).id)
		copy(sorted[start+position+1:], sorted[start:previousCount])
		sorted[start+position], previousCount = index, start
	}
	return sorted
}

// sortIndexes returns the indexes in [start, end) by ID. It sorts integers that have the leading significant bits of an ID
// above its index, and compares whole IDs only where those bits are equal.
func (p entryPages) sortIndexes(start, end int) []uint32 {
	keys, minPrefix, maxPrefix := make([]uint64, end-start), uint64(math.MaxUint64), uint64(0)
	for position := range keys {
		prefix := binary.BigEndian.Uint64(p.getEntry(uint32(start + position)).id[:])
		keys[position], minPrefix, maxPrefix = prefix, min(minPrefix, prefix), max(maxPrefix, prefix)
	}
	indexMask, shift := uint64(1)<<bits.Len(uint(end))-1, bits.LeadingZeros64(maxPrefix-minPrefix)
	for position, prefix := range keys {
		keys[position] = (prefix-minPrefix)<<shift&^indexMask | uint64(start+position)
	}
	slices.Sort(keys)
	indexes, runStart := make([]uint32, len(keys)), 0
	for position, key := range keys {
		indexes[position] = uint32(key & indexMask)
		if position+1 < len(keys) && keys[position+1]&^indexMask == key&^indexMask {
			continue
		}
		if run := indexes[runStart : position+1]; len(run) > 1 {
			slices.SortFunc(run, func(left, right uint32) int { return compareIDs(p.getEntry(left).id, p.getEntry(right).id) })
		}
		runStart = position + 1
	}
	return indexes
}
