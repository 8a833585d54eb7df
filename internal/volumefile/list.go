package volumefile

import (
	"cmp"
	"errors"
	"slices"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// maxListingReadCount bounds the seeks of one page, so that a hard disk answers within seconds.
	maxListingReadCount = 128
	// maxSpanGap is the distance between records up to which one read is cheaper than a seek.
	maxSpanGap = 256 << 10
)

func compareOffsets(left, right entry) int { return cmp.Compare(left.offset, right.offset) }

func (l layout) getHeaderEnd() int64 { return l.offset + int64(l.headerSize) }

// splitSpans groups entries, which are in file order, into spans that one read of at most maxSize
// bytes covers. A larger entry is a span of its own.
func splitSpans(entries []entry, getEnd func(layout) int64, maxSize int64) (spans [][]entry) {
	for len(entries) > 0 {
		count := 1
		for count < len(entries) && entries[count].offset-getEnd(entries[count-1].layout) <= maxSpanGap &&
			getEnd(entries[count].layout)-entries[0].offset <= maxSize {
			count++
		}
		spans, entries = append(spans, entries[:count]), entries[count:]
	}
	return spans
}

// ListShards returns at most limit shards in chunk ID order, starting after an optional ID. It returns
// fewer, with HasMore, if their headers would take many seeks. A damaged member verifies the header of
// every shard, so that one repair finds the whole extent of the damage.
func (m *Member) ListShards(after *ChunkID, limit int) (*pb.ListShardsResponse, error) {
	m.checkPath()
	m.mutex.Lock()
	useTable := !m.isDamaged()
	m.mutex.Unlock()
	var entries []entry
	var descriptors map[int64][]byte
	err := m.useFile(func(f *memberFile) (err error) {
		if useTable && f.tableIndex.Load() == nil && f.footer.start < f.footer.pagesOffset {
			f.file.Prefetch(f.footer.start, f.footer.offset-f.footer.start) // The table and the pages share one seek.
		}
		entries, err = f.listEntries(after, limit+1)
		descriptors = make(map[int64][]byte, len(entries))
		for _, e := range entries {
			descriptors[e.offset] = nil
		}
		if useTable {
			f.readTabledDescriptors(entries, descriptors)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	count := min(len(entries), limit)
	spans := planHeaderReads(entries[:count], descriptors)
	for len(spans) > maxListingReadCount {
		count = min(count-1, max(count/2, count*maxListingReadCount/len(spans)))
		spans = planHeaderReads(entries[:count], descriptors)
	}
	for _, span := range spans {
		if err := m.useFile(func(f *memberFile) error { f.readDescriptors(span, descriptors); return nil }); err != nil {
			return nil, err
		}
	}
	response := &pb.ListShardsResponse{HasMore: count < len(entries)}
	var damaged []entry
	generation := m.generation.Load()
	if response.Shards, damaged, err = m.describeShards(entries[:count], descriptors); err != nil {
		return nil, err
	}
	if isRebuilt, err := m.dropDeallocatedShards(damaged); err != nil {
		return nil, err
	} else if isRebuilt {
		return m.ListShards(after, limit)
	}
	m.markDamaged(generation, damaged)
	if !response.HasMore {
		m.verifyTotals()
	}
	m.setHistoryFlags(response)
	return response, nil
}

// DescribeHistory is ListShards without shards. It reads nothing from a member that has been loaded once.
func (m *Member) DescribeHistory() (*pb.ListShardsResponse, error) {
	m.checkPath()
	if err := m.LoadTotals(); err != nil {
		return nil, err
	}
	response := &pb.ListShardsResponse{}
	m.setHistoryFlags(response)
	return response, nil
}

func (m *Member) setHistoryFlags(response *pb.ListShardsResponse) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	response.HasFullHistory, response.HasLostRecords, response.HasUnreadRecords = m.hasFullHistory, m.hasLostRecords, m.hasUnreadRecords()
}

func (f *memberFile) listEntries(after *ChunkID, limit int) (entries []entry, err error) {
	var position cursor
	if after != nil {
		position.next = *after
	}
	f.prefetchPages(max(0, f.footer.findPage(position.next)), limit/entriesPerPage+2)
	for !position.isDone && len(entries) < limit {
		page, err := f.readEntries(&position)
		if err != nil {
			return nil, err
		}
		entries = append(entries, slices.DeleteFunc(page, func(e entry) bool { return after != nil && e.id == *after })...)
	}
	return entries[:min(len(entries), limit)], nil
}

func planHeaderReads(entries []entry, descriptors map[int64][]byte) [][]entry {
	missing := slices.DeleteFunc(slices.Clone(entries), func(e entry) bool { return descriptors[e.offset] != nil })
	slices.SortFunc(missing, compareOffsets)
	return splitSpans(missing, layout.getHeaderEnd, maxReadSize)
}

// readDescriptors adds to descriptors those of span that one read returns intact.
func (f *memberFile) readDescriptors(span []entry, descriptors map[int64][]byte) {
	start := alignDown(span[0].offset)
	content := AllocateBlocks(int(span[len(span)-1].getHeaderEnd() - start))
	count, err := f.file.ReadDirectAt(content, start)
	if err != nil {
		return
	}
	for _, e := range span {
		header, ok := f.seed.parseHeader(content[min(int(e.offset-start), count):count], e.offset)
		if ok && header.kind == kindShard && header.payloadSize == e.payloadSize {
			descriptors[e.offset] = slices.Clone(header.descriptor)
		}
	}
}

// describeShards decodes the descriptors of entries. It looks up again each shard that has none: that shard is
// damaged, or was deleted or moved since it was listed.
func (m *Member) describeShards(entries []entry, descriptors map[int64][]byte) (shards []*pb.ShardInfo, damaged []entry, err error) {
	for _, found := range entries {
		header, id, err := recordHeader{descriptor: descriptors[found.offset]}.decodeShardHeader()
		if err != nil || id != found.id {
			found, err = m.readEntry(found.id, func(f *memberFile, current entry) (err error) {
				header, err = f.readShardHeader(current)
				return err
			})
		}
		switch {
		case errors.Is(err, errRecordDamaged):
			damaged = append(damaged, found)
			header = &pb.ShardHeader{Chunk: &pb.ChunkReference{WriteId: found.id[:object.IDSize], ChunkIndex: found.id.getIndex()}}
		case errors.Is(err, object.NoSuchShard):
			continue
		case err != nil:
			return nil, nil, err
		}
		shards = append(shards, &pb.ShardInfo{Header: header, IsDamaged: err != nil || found.isDamaged(), HasReadError: errors.Is(err, errReadFailed)})
	}
	return shards, damaged, nil
}

func (f *memberFile) readShardHeader(found entry) (*pb.ShardHeader, error) {
	header, err := f.readEntryHeader(make([]byte, found.headerSize), found)
	if err != nil {
		return nil, err
	}
	decoded, _, err := header.decodeShardHeader()
	return decoded, err
}
