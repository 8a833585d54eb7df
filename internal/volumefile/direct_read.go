package volumefile

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/rangestore/rangestore/internal/buffer"
)

// recentReadCount covers 32 GiB of shards of 2 MiB per disk, in 64 KiB.
const recentReadCount = 1 << 14

var recentReadSeed = maphash.MakeSeed()

// recentReads remembers, approximately, which large shards of a disk have been read. A restore reads each once, and filling the page
// cache costs it a quarter of its CPU time. So only the second read of a shard uses that cache, and a prefetch counts as the first.
type recentReads [recentReadCount]atomic.Uint32

// recordRead reports whether the shard has been read recently.
func (r *recentReads) recordRead(id ChunkID) (isRepeated bool) {
	hash := maphash.Comparable(recentReadSeed, id)
	tag := uint32(hash>>32) | 1
	return r[hash%recentReadCount].Swap(tag) == tag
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
