package volumefile

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/rangestore/rangestore/internal/buffer"
)

// recentReadCount covers 32 GiB of shards of 2 MiB per disk, in 128 KiB.
const recentReadCount = 1 << 14

var recentReadSeed = maphash.MakeSeed()

// sectionSet has one bit for each alignedPayloadSize bytes of a shard. The last bit also covers any further ones.
type sectionSet uint32

const allSections = ^sectionSet(0)

// getMiddleSection tells apart the consecutive reads of a shard, which overlap by a checksum block.
func getMiddleSection(start, end int) sectionSet {
	return 1 << min(31, (start+end)/2/alignedPayloadSize)
}

// recentReads remembers, approximately, which sections of the large shards of a disk have been read. A restore reads each once, and
// filling the page cache costs it a quarter of its CPU time. So only the second read uses that cache, and a prefetch counts as the
// first. An element has the high half of a shard's hash, and a sectionSet.
type recentReads [recentReadCount]atomic.Uint64

// recordRead reports whether one of sections has been read recently.
func (r *recentReads) recordRead(id ChunkID, sections sectionSet) (isRepeated bool) {
	hash := maphash.Comparable(recentReadSeed, id)
	element, tag := &r[hash%recentReadCount], hash&^uint64(allSections)
	for {
		previous, recorded := element.Load(), sectionSet(0)
		if previous&^uint64(allSections) == tag {
			recorded = sectionSet(previous)
		}
		if element.CompareAndSwap(previous, tag|uint64(recorded|sections)) {
			return recorded&sections != 0
		}
	}
}

// readBlocksDirectly returns the verified bytes from start to end of a payload that is aligned, and bypasses the page cache for them.
func (f *memberFile) readBlocksDirectly(found entry, start, end int) (*buffer.Buffer, error) {
	f.file.Prefetch(found.offset, int64(found.headerSize))
	owner := buffer.GetBuffer(int(alignUp(int64(end - start))))
	count, err := f.file.ReadDirectAt(owner.Bytes, found.getPayloadOffset()+int64(start))
	if err = classifyReadError(err); err == nil {
		var header recordHeader
		header, err = f.readEntryHeader(make([]byte, found.headerSize), found)
		if err == nil && (count < end-start || !header.verifyPayload(owner.Bytes[:end-start], start)) {
			err = errRecordDamaged
		}
	}
	if err != nil {
		owner.Release()
		return nil, err
	}
	return owner, nil
}
