package archive

import (
	"context"
	"encoding/binary"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/archivestore"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

// restoredRange is a digestMachine at a position.
type restoredRange struct {
	span       keys.Span
	entryCount uint64
	records    map[string]string
}

func (r restoredRange) clipToSpan(span keys.Span) restoredRange {
	r.span, r.records = span, maps.Clone(r.records)
	maps.DeleteFunc(r.records, func(key, _ string) bool { return !span.Contains(keys.RangeKey(key)) })
	return r
}

func (r *restoredRange) replayStep(step []byte) {
	for input := (packed.Decoder{Data: step}); len(input.Data) > 0; {
		if key, command := input.ReadField(), input.ReadField(); r.span.Contains(key) {
			r.records[string(key)] = computeValue(r.records[string(key)], command)
		}
	}
	if len(step) > 0 {
		r.entryCount++
	}
}

// restoredArchive has every position that the rules of the package comment restore.
type restoredArchive struct {
	ranges map[Position]restoredRange
	// uptimes has the latest time that a blob states for a position.
	uptimes  map[Position]int64
	segments []*pb.ArchiveSegment
}

func (a *restoredArchive) recordTime(position Position, stated *pb.ArchiveTime) {
	a.uptimes[position] = max(a.uptimes[position], stated.GetUptimeUs())
}

// getCommandCount returns how many commands of key the archive restores.
func (a *restoredArchive) getCommandCount(key keys.RangeKey) (count uint64) {
	for _, r := range a.ranges {
		count = max(count, getCommandCount(r.records[string(key)]))
	}
	return count
}

func restoreArchive(ctx context.Context, t *testing.T, codec *Codec, store archivestore.Reader) *restoredArchive {
	listing, err := store.ListBlobs(ctx)
	require.NoError(t, err)
	blobs, bases := newCatalog(listing), map[Position]restoredRange{}
	a := &restoredArchive{ranges: map[Position]restoredRange{}, uptimes: map[Position]int64{}}
	readBlob := func(name Name) []byte {
		blob, _ := blobs.findBlob(name, isReadable)
		data, err := store.ReadBlob(ctx, blob)
		require.NoError(t, err)
		return data
	}
	for name := range blobs {
		switch base, segment, tail := new(pb.ArchiveBase), new(pb.ArchiveSegment), new(pb.ArchiveTail); {
		case !blobs.hasBlob(name, isReadable):
		case name.Kind == KindLog:
			require.NoError(t, segment.UnmarshalVT(readBlob(name)))
			require.Equal(t, name, MakeLogName(segment))
			a.segments = append(a.segments, segment)
		case name.Kind == KindTail:
			require.NoError(t, tail.UnmarshalVT(readBlob(name)))
			a.segments = append(a.segments, tail.Segments...)
			for _, position := range tail.IdlePositions {
				a.recordTime(ConvertPosition(position), tail.Time)
			}
		case name.Kind == KindBase:
			require.NoError(t, base.UnmarshalVT(readBlob(name)))
			var records []byte
			for index := range base.Pieces {
				records, err = codec.DecodePiece(records, readBlob(name.MakePieceName(index)))
				require.NoError(t, err)
			}
			bases[name.Position] = loadBase(t, base, records)
			a.recordTime(name.Position, base.Time)
		}
	}
	for position, r := range bases {
		a.visitPosition(t, codec, position, r)
	}
	return a
}

func loadBase(t *testing.T, base *pb.ArchiveBase, records []byte) restoredRange {
	r := restoredRange{span: witness.GetSpan(base.Range), records: map[string]string{}}
	r.entryCount, _ = binary.Uvarint(base.MachineState)
	for input := (packed.Decoder{Data: records}); len(input.Data) > 0; {
		key, _, err := keys.ParseRecordKey(nil, input.ReadField())
		require.NoError(t, err)
		r.records[string(key)] = string(input.ReadField())
	}
	return r
}

func (a *restoredArchive) visitPosition(t *testing.T, codec *Codec, position Position, r restoredRange) {
	if known, isVisited := a.ranges[position]; isVisited {
		require.Equal(t, known, r, "two paths lead to different states of %+v", position)
		return
	}
	a.ranges[position] = r
	for _, segment := range a.segments {
		name := MakeLogName(segment)
		if !name.CanAdvance(position) {
			continue
		}
		a.recordTime(name.Position, segment.Time)
		steps, err := codec.DecodeSteps(segment)
		require.NoError(t, err)
		next := r.clipToSpan(r.span)
		if position.EraID != name.EraID {
			next.replayStep(segment.EraCommands)
		}
		for _, step := range steps[position.Progress-name.StartProgress:] {
			next.replayStep(step)
		}
		if name.RightRangeID != 0 {
			next.entryCount++
			a.visitPosition(t, codec, Position{name.RightRangeID, name.Epoch, name.EraID, name.Progress},
				next.clipToSpan(keys.Span{Start: segment.SplitKey, End: r.span.End}))
			next = next.clipToSpan(keys.Span{Start: r.span.Start, End: segment.SplitKey})
		}
		a.visitPosition(t, codec, name.Position, next)
	}
}
