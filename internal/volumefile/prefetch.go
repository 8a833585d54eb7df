package volumefile

// prefetchSize is the unit in which a shard is loaded for a sequential reader.
const prefetchSize = 1 << 20

// PrefetchShard starts loading a range of a shard, extended to the end of its unit. A reader that takes small steps thus
// costs one seek per unit. Errors are left to the read.
func (m *Member) PrefetchShard(id ChunkID, offset, length int) {
	_ = m.useFile(func(f *memberFile) error {
		found, exists, err := f.findEntry(id)
		if !exists || err != nil {
			return err
		}
		end := min(int(found.payloadSize), (offset+length+prefetchSize-1)/prefetchSize*prefetchSize)
		for start := offset &^ (checksumBlockSize - 1); start < end; start += prefetchSize {
			// Linux shortens a longer request.
			f.file.Prefetch(found.getPayloadOffset()+int64(start), int64(min(end-start, prefetchSize)))
		}
		return nil
	})
}
