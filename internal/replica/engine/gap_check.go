package engine

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/record"

	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
)

// The tags with which Pebble begins a MANIFEST edit, in this order.
const (
	tagComparator     = 1
	tagLogNumber      = 2
	tagNextFileNumber = 3
	tagLastSequence   = 4
)

const (
	// firstSequence is the sequence number of the first key in a Pebble instance.
	firstSequence = 10
	// walTrailerSize is the chunk header with which Pebble closes a WAL before it creates the next.
	walTrailerSize = 11
	// maxIngestedTableCount bounds the sequence numbers that one snapshot takes outside the WAL.
	maxIngestedTableCount = 1024
)

// manifestSummary describes the part of a MANIFEST before its first invalid record.
type manifestSummary struct {
	number uint64
	size   int64
	// minWALNumber is the oldest WAL that is not flushed. nextSequence was the next sequence number
	// when the MANIFEST recorded that, or is 0 if it is unknown.
	minWALNumber, nextSequence uint64
	// isFromOpen is set if that was recorded while the MANIFEST was created, as by the flush in Open.
	isFromOpen bool
}

// walSummary has zero sequence numbers for a WAL without batches.
type walSummary struct {
	firstSequence, nextSequence uint64
	isClosed                    bool
}

// checkGaps returns ErrCorrupt if a write is missing from the files although a later one may be present.
// Pebble itself stops at an invalid MANIFEST record and replays whichever WALs it finds; then it deletes
// the tables that it does not know. Only the tail of the last WAL is unchecked: its loss is a rollback.
func (e *Engine) checkGaps(manifestName string, names []string, expected *pb.InventoryRecord) error {
	manifest, err := e.readManifest(manifestName)
	if err != nil {
		return err
	}
	if cmp.Or(cmp.Compare(manifest.number, expected.GetManifestNumber()), cmp.Compare(manifest.size, expected.GetManifestSize())) < 0 {
		return fmt.Errorf("%w: %s has %d valid bytes, expected %d in %s", ErrCorrupt,
			manifestName, manifest.size, expected.GetManifestSize(), manifestKind.FormatName(expected.GetManifestNumber()))
	}
	for _, number := range expected.GetWalNumbers() {
		if name := WALKind.FormatName(number); number >= manifest.minWALNumber && !slices.Contains(names, name) {
			return fmt.Errorf("%w: the unflushed WAL %s is missing", ErrCorrupt, name)
		}
	}
	var numbers []uint64
	for _, name := range names {
		if number, isWAL := WALKind.ParseName(name); isWAL && number >= manifest.minWALNumber {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return e.checkWALs(manifest, numbers, expected)
}

// checkWALs needs no inventory: every unflushed WAL but the last is complete, and their sequence numbers
// continue those of the MANIFEST. A gap that an ingestion could explain sets mayHaveGap, unless the inventory
// lists every WAL that has batches.
func (e *Engine) checkWALs(manifest manifestSummary, numbers []uint64, expected *pb.InventoryRecord) error {
	if manifest.minWALNumber != 0 && manifest.nextSequence == 0 {
		return fmt.Errorf("%w: %s lacks the edit with which it was created", ErrCorrupt, manifestKind.FormatName(manifest.number))
	}
	// After the flush in Open, minWALNumber names no file, and the next WAL begins at nextSequence.
	// After any other flush, that WAL exists and begins at or before nextSequence.
	maxSequence := max(firstSequence, manifest.nextSequence)
	// exactSequence is where the next WAL begins if nothing was ingested, or 0 if that is unknown.
	exactSequence, isContinuous, isListed := uint64(0), true, expected != nil
	if manifest.isFromOpen || manifest.minWALNumber == 0 {
		exactSequence = maxSequence
	}
	for index, number := range numbers {
		isLast := index == len(numbers)-1
		wal, err := e.readWAL(number, isLast)
		switch {
		case err != nil:
			return err
		case !isLast && !wal.isClosed:
			return fmt.Errorf("%w: the unflushed WAL %s is incomplete", ErrCorrupt, WALKind.FormatName(number))
		case wal.firstSequence > maxSequence && number != manifest.minWALNumber:
			return fmt.Errorf("%w: WAL %s begins at sequence number %d, expected at most %d", ErrCorrupt,
				WALKind.FormatName(number), wal.firstSequence, maxSequence)
		case wal.nextSequence != 0:
			isListed = isListed && slices.Contains(expected.WalNumbers, number)
			isContinuous = isContinuous && (number == manifest.minWALNumber || wal.firstSequence == exactSequence)
			maxSequence, exactSequence = wal.nextSequence, wal.nextSequence
		}
		maxSequence += maxIngestedTableCount
	}
	e.mayHaveGap = !isListed && !isContinuous
	return nil
}

func (e *Engine) readManifest(name string) (summary manifestSummary, err error) {
	summary.number, _ = manifestKind.ParseName(name)
	editCount := 0
	summary.size, _, err = e.readRecords(name, 0, func(edit []byte) bool {
		editCount++
		for input := (packed.Decoder{Data: edit}); len(input.Data) > 0 && !input.IsMalformed; {
			switch input.ReadVarint() {
			case tagComparator:
				input.ReadField()
			case tagLogNumber:
				summary.minWALNumber, summary.nextSequence, summary.isFromOpen = input.ReadVarint(), 0, editCount <= 2
			case tagNextFileNumber:
				input.ReadVarint()
			case tagLastSequence:
				// The first edit of a MANIFEST repeats the state, without a sequence number.
				if last := input.ReadVarint(); last != 0 && summary.nextSequence == 0 {
					summary.nextSequence = last + 1
				}
			default:
				return true
			}
		}
		return true
	})
	return summary, err
}

// readWAL reads only the first batch of the last WAL.
func (e *Engine) readWAL(number uint64, isLast bool) (summary walSummary, err error) {
	_, summary.isClosed, err = e.readRecords(WALKind.FormatName(number), number, func(batch []byte) bool {
		if header, isValid := batchrepr.ReadHeader(batch); isValid {
			if summary.nextSequence = uint64(header.SeqNum) + uint64(header.Count); summary.firstSequence == 0 {
				summary.firstSequence = uint64(header.SeqNum)
			}
		}
		return !isLast
	})
	return summary, err
}

// readRecords visits the records of a MANIFEST or a WAL until visit returns false or one is invalid. It
// returns the end of the last visited record, and whether a WAL trailer follows.
func (e *Engine) readRecords(name string, walNumber uint64, visit func(content []byte) bool) (size int64, hasTrailer bool, err error) {
	file, err := e.checkedFS.Open(e.GetPath(PebbleDirectory, name))
	if err != nil {
		return 0, false, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return 0, false, err
	}
	for reader := newRecordReader(record.NewReader, file, walNumber); ; {
		var content []byte
		next, err := reader.Next()
		if err == nil {
			content, err = io.ReadAll(next)
		}
		switch {
		case errors.Is(err, io.EOF):
			return size, info.Size()-reader.Offset() >= walTrailerSize, nil
		case record.IsInvalidRecord(err), errors.Is(err, record.ErrInvalidChunk): // Pebble wraps the error of a single flipped bit.
			return size, false, nil
		case err != nil:
			return size, false, err
		}
		if size = reader.Offset(); !visit(content) {
			return size, false, nil
		}
	}
}

// newRecordReader converts number to the type that create takes, which Pebble does not export.
func newRecordReader[Number ~uint64](create func(io.Reader, Number) *record.Reader, file io.Reader, number uint64) *record.Reader {
	return create(file, Number(number))
}
