package volumefile

const (
	// prefetchSize is the unit in which a shard is loaded for a sequential reader.
	prefetchSize = 1 << 20
	// neighborhoodSize is the unit in which a member of large shards is loaded for a reader of all of them. A hard disk
	// transfers it in 2.5 times the time of a seek, and a client's read may wait for that.
	neighborhoodSize = 4 << 20
)

// PrefetchShard starts loading a range of a shard, extended to the end of its unit. A reader that takes small steps thus
// costs one seek per unit. Errors are left to the read.
func (m *Member) PrefetchShard(id ChunkID, offset, length int) {
	_ = m.useFile(func(f *memberFile) error {
		found, exists, err := f.findEntry(id)
		if !exists || err != nil {
			return err
		}
		m.store.recentReads.recordRead(id, allSections)
		end := min(int(found.payloadSize), (offset+length+prefetchSize-1)/prefetchSize*prefetchSize)
		if start := offset &^ (checksumBlockSize - 1); start < end {
			f.file.Prefetch(found.getPayloadOffset()+int64(start), int64(end-start))
		}
		return nil
	})
}

// PrefetchNeighbors starts loading the units of the file that hold a shard, for a caller that reads the whole member.
func (m *Member) PrefetchNeighbors(id ChunkID) {
	_, _ = m.readEntry(id, func(f *memberFile, found entry) error { // The read that follows reports any error.
		unitSize := int64(neighborhoodSize)
		if found.payloadSize < minTabledPayloadSize {
			unitSize = prefetchSize
		}
		if found.payloadSize >= alignedPayloadSize {
			m.store.recentReads.recordRead(id, allSections)
		}
		start, end := found.offset/unitSize*unitSize, (found.getEnd()+unitSize-1)/unitSize*unitSize
		if f.prefetchedEnd.Swap(end) != end {
			f.file.Prefetch(start, min(end, f.size.Load())-start)
		}
		return nil
	})
}
