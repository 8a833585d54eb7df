package archive

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

// Kind is the first field of a blob name. It ends with the version of the blob's format.
type Kind string

// The kinds of blobs.
const (
	KindBase  Kind = "base1"
	KindPiece Kind = "piece1"
	KindLog   Kind = "log1"
	KindTail  Kind = "tail1"
)

// Position is a comparable pb.ArchivePosition.
type Position struct{ RangeID, Epoch, EraID, Progress uint64 }

// ConvertPosition returns the zero Position for nil.
func ConvertPosition(position *pb.ArchivePosition) Position {
	return Position{position.GetRangeId(), position.GetEpoch(), position.GetEraId(), position.GetProgress()}
}

// Name is a parsed blob name: the kind and its fields in hexadecimal, joined by hyphens.
type Name struct {
	Kind Kind
	// Position is that of a base and its pieces, or the end of a log.
	Position
	// PreviousEraID is the era before a log. For a base and its pieces, it is the era of the last step.
	PreviousEraID uint64
	// StartProgress, RightRangeID, WallUs and UptimeUs repeat the segment of a log.
	StartProgress, RightRangeID, WallUs, UptimeUs uint64
	// WriterID distinguishes the attempts to write a base, and the processes that write tails.
	WriterID uint64
	// Index is the index of a piece, the piece count of a base, or the sequence number of a tail.
	Index uint64
}

func (n *Name) listFields() []*uint64 {
	switch n.Kind {
	case KindBase, KindPiece:
		return []*uint64{&n.RangeID, &n.Epoch, &n.PreviousEraID, &n.EraID, &n.Progress, &n.WriterID, &n.Index}
	case KindLog:
		return []*uint64{&n.RangeID, &n.Epoch, &n.PreviousEraID, &n.EraID, &n.StartProgress, &n.Progress,
			&n.RightRangeID, &n.WallUs, &n.UptimeUs}
	case KindTail:
		return []*uint64{&n.WriterID, &n.Index}
	default:
		return nil
	}
}

// String returns the blob name.
func (n Name) String() string {
	text := []byte(n.Kind)
	for _, field := range n.listFields() {
		text = strconv.AppendUint(append(text, '-'), *field, 16)
	}
	return string(text)
}

// ParseName reverses Name.String.
func ParseName(text string) (name Name, err error) {
	parts := strings.Split(text, "-")
	name.Kind = Kind(parts[0])
	fields := name.listFields()
	if fields == nil || len(parts) != 1+len(fields) {
		return Name{}, fmt.Errorf("archive blob name %q has an unknown kind or field count", text)
	}
	for index, field := range fields {
		if *field, err = strconv.ParseUint(parts[1+index], 16, 64); err != nil {
			return Name{}, fmt.Errorf("archive blob name %q: %w", text, err)
		}
	}
	return name, nil
}

// MakeLogName returns the name that segment has as a log. It also summarizes a segment of a tail.
func MakeLogName(segment *pb.ArchiveSegment) Name {
	return Name{
		Kind: KindLog, Position: ConvertPosition(segment.End), PreviousEraID: segment.PreviousEraId, StartProgress: segment.StartProgress,
		RightRangeID: segment.RightRangeId, WallUs: uint64(segment.Time.GetWallUs()), UptimeUs: uint64(segment.Time.GetUptimeUs()),
	}
}

// MakeBaseName returns the name of a manifest, whose history must have an era.
func MakeBaseName(base *pb.ArchiveBase, writerID uint64) Name {
	eras := base.History.Eras
	return Name{
		Kind: KindBase, Position: Position{base.Range.RangeId, base.History.Epoch, eras[len(eras)-1].Id, base.Progress},
		PreviousEraID: witness.MakeMark(makeClaim(base)).EraId, WriterID: writerID, Index: uint64(len(base.Pieces)),
	}
}

func makeClaim(base *pb.ArchiveBase) *pb.Claim {
	return &pb.Claim{StartKey: base.Range.StartKey, EndKey: base.Range.EndKey, History: base.History, Progress: base.Progress}
}

// MakePieceName returns the name of a piece of the base n.
func (n Name) MakePieceName(index int) Name {
	n.Kind, n.Index = KindPiece, uint64(index)
	return n
}

// CanAdvance reports whether the log n leads from position to a later one.
func (n Name) CanAdvance(position Position) bool {
	switch {
	case position.RangeID != n.RangeID || position.Epoch != n.Epoch:
		return false
	case position.EraID == n.EraID:
		return n.StartProgress <= position.Progress && position.Progress < n.Progress
	default:
		return position.EraID == n.PreviousEraID && position.Progress == n.StartProgress
	}
}
