package volumefile

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
)

const (
	// An encoded entry is: chunk ID (20 bytes), offset (5), header size (2), flags (1), payload size (4).
	encodedEntrySize = 32
	// A page is one block: checksum (4 bytes), entry count (4), padding, and the sorted entries.
	entriesPerPage = BlockSize/encodedEntrySize - 1
	// maxCheckpointCount gives a member of the default size a checkpoint every 512 MiB.
	maxCheckpointCount = 128
)

var errFooterDamaged error = object.NewError(object.ShardDamaged, "footer is damaged")

// footer is the part of a footer that stays in memory: 20 bytes per page of 127 shards.
type footer struct {
	// The header table, if any, fills [start, pagesOffset), the pages fill [pagesOffset, offset), and the
	// footer record and its trailer fill [offset, end). All are 0 if the file has no footer.
	start, pagesOffset, offset, end int64
	firstIDs                        []ChunkID
}

// findPage returns the index of the only page that can contain id, or -1.
func (f *footer) findPage(id ChunkID) int {
	return sort.Search(len(f.firstIDs), func(index int) bool { return compareIDs(f.firstIDs[index], id) > 0 }) - 1
}

func encodeEntry(destination []byte, e entry) {
	copy(destination, e.id[:])
	binary.LittleEndian.PutUint64(destination[20:], uint64(e.offset)|uint64(e.headerSize)<<40|uint64(e.flags)<<56)
	binary.LittleEndian.PutUint32(destination[28:], e.payloadSize)
}

func decodeEntry(content []byte) entry {
	packed := binary.LittleEndian.Uint64(content[20:])
	return entry{id: ChunkID(content), layout: layout{
		offset: int64(packed & (1<<40 - 1)), headerSize: uint16(packed >> 40), flags: uint8(packed >> 56),
		payloadSize: binary.LittleEndian.Uint32(content[28:]),
	}}
}

// prefetchPages loads up to count pages with one read.
func (f *memberFile) prefetchPages(firstIndex, count int) {
	if count = min(count, len(f.footer.firstIDs)-firstIndex); count > 1 {
		f.file.Prefetch(f.footer.pagesOffset+int64(firstIndex)*BlockSize, int64(count)*BlockSize)
	}
}

// readPage reads a page into destination and returns its encoded entries.
func (f *memberFile) readPage(pageIndex int, destination []byte) ([]byte, error) {
	offset := f.footer.pagesOffset + int64(pageIndex)*BlockSize
	if _, err := f.file.ReadAt(destination, offset); err != nil {
		return nil, fmt.Errorf("%w: page at offset %d: %w", errFooterDamaged, offset, err)
	}
	entryCount := binary.LittleEndian.Uint32(destination[4:])
	if binary.LittleEndian.Uint32(destination) != f.seed.computeChecksum(destination[4:], offset) || entryCount > entriesPerPage {
		return nil, fmt.Errorf("%w: checksum mismatch in the page at offset %d", errFooterDamaged, offset)
	}
	return destination[encodedEntrySize:][:entryCount*encodedEntrySize], nil
}

func (f *memberFile) readPageEntries(pageIndex int) ([]entry, error) {
	page := buffer.GetBuffer(BlockSize)
	defer page.Release()
	content, err := f.readPage(pageIndex, page.Bytes)
	entries := make([]entry, 0, entriesPerPage)
	for encoded := range slices.Chunk(content, encodedEntrySize) {
		entries = append(entries, decodeEntry(encoded))
	}
	return entries, err
}

func (f *memberFile) findFooterEntry(id ChunkID) (entry, bool, error) {
	pageIndex := f.footer.findPage(id)
	if pageIndex < 0 {
		return entry{}, false, nil
	}
	page := buffer.GetBuffer(BlockSize)
	defer page.Release()
	content, err := f.readPage(pageIndex, page.Bytes)
	index, exists := sort.Find(len(content)/encodedEntrySize, func(index int) int {
		return compareIDs(id, ChunkID(content[index*encodedEntrySize:]))
	})
	if !exists {
		return entry{}, false, err
	}
	return decodeEntry(content[index*encodedEntrySize:]), true, nil
}

// isFooterDue reports whether a sealed member needs a new footer. The thresholds bound the delta's
// memory and the log that a load replays, and grow with the footer to bound write amplification.
func (f *memberFile) isFooterDue() bool {
	footerSize, logSize := f.footer.end-f.footer.start, f.end-f.footer.end
	return f.footer.offset == 0 || f.isTailTorn ||
		int64(f.delta.entryCount) > min(max(1024, f.totals.ShardCount/8), 65536) ||
		logSize > max(64<<20, 16*footerSize) || f.isSettled && logSize > max(2*maxReadSize, footerSize)
}

// isCheckpointDue reports whether an open member needs a footer, which bounds the seeks of the scan
// after a crash. A member of small shards is scanned sequentially, and its footer would delay many writes.
func (f *memberFile) isCheckpointDue(maxMemberSize int64) bool {
	return f.end-f.footer.end > max(16<<20, maxMemberSize/maxCheckpointCount) && f.totals.ShardCount*alignedPayloadSize <= f.end
}

// appendFooter durably appends the whole index. The caller passes the result to installFooter.
func (f *memberFile) appendFooter() (footer, error) {
	tableEnd, err := f.appendHeaderTable()
	if err != nil {
		return footer{}, err
	}
	next := footer{start: f.end, pagesOffset: tableEnd, offset: tableEnd}
	pages := AllocateBlocks(min(256, len(f.footer.firstIDs)+f.delta.entryCount/entriesPerPage+1) * BlockSize)[:0]
	var pending []entry
	for position := (cursor{}); !position.isDone; {
		entries, err := f.readEntries(&position)
		if err != nil {
			return footer{}, err
		}
		pending = append(pending, entries...)
		for len(pending) >= entriesPerPage || position.isDone && len(pending) > 0 {
			entryCount := min(len(pending), entriesPerPage)
			next.firstIDs = append(next.firstIDs, pending[0].id)
			pages = f.appendPage(pages, pending[:entryCount], next.offset)
			pending = pending[entryCount:]
			next.offset += BlockSize
			if len(pages) == cap(pages) {
				if err := f.file.WriteAt([][]byte{pages}, next.offset-int64(len(pages))); err != nil {
					return footer{}, err
				}
				pages = pages[:0]
			}
		}
	}
	descriptor, err := binary.Append(nil, binary.LittleEndian, f.totals)
	if err != nil {
		return footer{}, err
	}
	if tableSize := next.pagesOffset - next.start; tableSize > 0 {
		descriptor = binary.LittleEndian.AppendUint32(descriptor, uint32(tableSize))
	}
	var record, closing batch
	record.addIDs(kindFooter, descriptor, next.firstIDs)
	segments, end := record.encodeSegments(f.seed, next.offset, nil)
	if err := f.writeDurably(slices.Insert(segments, 0, pages), next.offset-int64(len(pages))); err != nil {
		return footer{}, err
	}
	// The trailer is a batch of its own, so it never refers to a torn footer.
	segments, next.end = closing.encodeSegments(f.seed, end, &trailer{end, next.offset, f.totals.PresentDigest, f.totals.PresentDigest})
	return next, f.writeDurably(segments, end)
}

func (f *memberFile) appendPage(pages []byte, entries []entry, offset int64) []byte {
	page := pages[len(pages):][:BlockSize]
	clear(page)
	binary.LittleEndian.PutUint32(page[4:], uint32(len(entries)))
	for index, e := range entries {
		encodeEntry(page[(index+1)*encodedEntrySize:], e)
	}
	binary.LittleEndian.PutUint32(page, f.seed.computeChecksum(page[4:], offset))
	return pages[:len(pages)+BlockSize]
}

func (f *memberFile) installFooter(next footer) {
	f.holes.addExtent(f.footer.start, f.footer.end)
	f.deltaHeaders = nil
	f.tableIndex.Store(nil)
	f.footer, f.delta, f.isTailTorn, f.unsavedMarks = next, newDelta(), false, nil
	f.setEnd(next.end)
}

// loadFooter reads the footer record at offset, and changes nothing if it is damaged.
func (f *memberFile) loadFooter(reader *sequentialReader, offset int64) error {
	header, ok := reader.readHeader(offset)
	var stored totals
	totalsSize, err := binary.Decode(header.descriptor, binary.LittleEndian, &stored)
	if err != nil || !ok || header.kind != kindFooter {
		return errFooterDamaged
	}
	payload, ok := reader.readPayload(header.layout)
	firstIDs := decodeIDs(payload)
	if pageCount := int64(len(firstIDs)); !ok || uint64(stored.ShardCount) > uint64(pageCount*entriesPerPage) || pageCount >= offset/BlockSize {
		return errFooterDamaged
	}
	pagesOffset, tableSize := offset-int64(len(firstIDs))*BlockSize, int64(0)
	if extension := header.descriptor[totalsSize:]; len(extension) >= 4 {
		tableSize = int64(binary.LittleEndian.Uint32(extension))
	}
	if tableSize >= min(pagesOffset, 2*maxPayloadSize) {
		return errFooterDamaged
	}
	f.totals = stored
	f.hasUnverifiedTotals.Store(true)
	f.footer = footer{pagesOffset - tableSize, pagesOffset, offset, alignUp(header.getEnd()) + BlockSize, firstIDs}
	return nil
}

func decodeIDs(payload []byte) []ChunkID {
	ids := make([]ChunkID, len(payload)/len(ChunkID{}))
	for index := range ids {
		ids[index] = ChunkID(payload[index*len(ChunkID{}):])
	}
	return ids
}
