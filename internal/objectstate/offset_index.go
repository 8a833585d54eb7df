package objectstate

import (
	"encoding/binary"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/packed"
)

// An offset index is the sequence of a multipart version, followed by runs of parts that have
// consecutive numbers and one size. The usual upload has two runs, whatever its part count. A run is
// the varint size<<1 | isLong; a long run adds the count of skipped part numbers and its part count.

// indexBuilder encodes the runs of an offset index from parts in ascending order.
type indexBuilder struct {
	encoded []byte
	// lastNumber is the last part number in encoded.
	lastNumber   uint32
	first, count uint32
	partSize     int64
}

func (b *indexBuilder) addPart(number uint32, size int64) {
	if number != b.first+b.count || size != b.partSize {
		b.flushRun()
		b.first, b.partSize = number, size
	}
	b.count++
}

func (b *indexBuilder) flushRun() {
	if b.count == 0 {
		return
	}
	if skippedCount := b.first - b.lastNumber - 1; skippedCount == 0 && b.count == 1 {
		b.encoded = binary.AppendUvarint(b.encoded, uint64(b.partSize)<<1)
	} else {
		b.encoded = binary.AppendUvarint(b.encoded, uint64(b.partSize)<<1|1)
		b.encoded = binary.AppendUvarint(b.encoded, uint64(skippedCount))
		b.encoded = binary.AppendUvarint(b.encoded, uint64(b.count))
	}
	b.lastNumber, b.count = b.first+b.count-1, 0
}

func (b *indexBuilder) encodeIndex(sequence uint64) []byte {
	b.flushRun()
	return append(binary.AppendUvarint(nil, sequence), b.encoded...)
}

// getIndex returns the sequence of the version that an upload became, and the runs of its offset
// index, which are valid until the next read. The sequence is 0 if the upload was not completed.
func (r *reader) getIndex(key keys.RangeKey, contentID identifier) (sequence uint64, runs []byte) {
	suffix := makePartSuffix(contentID, indexPartNumber)
	value, found := r.getRecord(keys.ColumnPart, key, suffix[:])
	if !found {
		return 0, nil
	}
	d := packed.Decoder{Data: value}
	sequence = d.ReadVarint()
	r.checkDecoded(!d.IsMalformed, "offset index", value)
	return sequence, d.Data
}

// partExtent is the position of one part in its version.
type partExtent struct {
	number       uint32
	offset, size int64
}

// locatePart finds the part of v at the 1-based position, or, if position is 0, the one that holds
// the byte at offset. The caller has checked that it exists.
func (r *reader) locatePart(key keys.RangeKey, v *version, position uint32, offset int64) partExtent {
	if v.partCount == 0 {
		return partExtent{number: 1, size: v.size}
	}
	_, runs := r.getIndex(key, v.contentID)
	run, runPosition := partExtent{number: 1}, uint32(1)
	for d := (packed.Decoder{Data: runs}); len(d.Data) > 0; {
		header, count := d.ReadVarint(), uint32(1)
		if header&1 != 0 {
			run.number += uint32(d.ReadVarint())
			count = uint32(d.ReadVarint())
		}
		run.size = int64(header >> 1)
		index := int64(count)
		if position != 0 {
			index = int64(position - runPosition)
		} else if run.size > 0 {
			index = (offset - run.offset) / run.size
		}
		if index < int64(count) {
			return partExtent{number: run.number + uint32(index), offset: run.offset + index*run.size, size: run.size}
		}
		run.number, run.offset, runPosition = run.number+count, run.offset+int64(count)*run.size, runPosition+count
	}
	r.checkDecoded(false, "offset index", runs)
	return partExtent{}
}
