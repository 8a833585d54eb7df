package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/archivestore"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

const (
	summaryReadConcurrency = 16
	// maxListingCount bounds the repetitions of a listing whose blobs the collector has deleted before they were read.
	maxListingCount = 3
)

// Reader restores states from the archive alone. It is safe for concurrent use.
type Reader struct {
	blobs archivestore.Reader
	codec *Codec

	mutex     sync.Mutex
	summaries map[Name]*blobSummary
	// unreadable has the write IDs of the instances for which ReadBlob has returned archivestore.ErrUnreadable.
	unreadable map[string]bool
}

// State is a restorable position. It is immutable.
type State struct {
	Position
	Span keys.Span
	// History has the epoch, the eras and the loss.
	History *pb.History
	// Size estimates the logical size, from that of the base and the stored size of the segments.
	Size int64
	// The state includes every command that was acknowledged before Time.
	Time
	// UnverifiedOffsetUs is how far Time may be ahead of the real time. It is set only in the states that a Cover lists.
	UnverifiedOffsetUs int64

	// previous is nil for a base.
	previous *State
	// blob is the manifest of a base, or else the log or tail that holds segment.
	blob, segment Name
}

// Time is a cluster time. It is zero if unknown.
type Time struct{ WallUs, UptimeUs int64 }

// selectLater compares two times of one history. The wall time can step back.
func selectLater(left, right Time) Time {
	if cmp.Or(cmp.Compare(left.UptimeUs, right.UptimeUs), cmp.Compare(left.WallUs, right.WallUs)) < 0 {
		return right
	}
	return left
}

// Gap is the last position of a range that the archive names, but cannot restore.
type Gap struct {
	Position
	// Span may include keys that the range had already split off.
	Span keys.Span
	// Time is that of the tail that names the position. It is zero for any other blob.
	Time
}

// Cover is what the archive held at one listing. It is immutable.
type Cover struct {
	// States has the restorable states that no segment continues, in no order. They overlap.
	States []*State
	// EarlierStates has the other restorable states, in no order.
	EarlierStates []*State
	Gaps          []Gap
	// Defects names the causes for which any span may have newer states.
	Defects []string
	// Failures is that of the listing.
	Failures []string

	reader    *Reader
	blobs     catalog
	summaries map[Name]*blobSummary
	states    map[Position]*State
}

// storedSegment is a segment in the log or tail blob.
type storedSegment struct {
	segmentSummary
	blob Name
}

// NewReader returns a Reader that caches what it learns of the blobs, so it should not outlive one recovery.
func NewReader(blobs archivestore.Reader) *Reader {
	return &Reader{blobs: blobs, codec: NewCodec(), summaries: map[Name]*blobSummary{}, unreadable: map[string]bool{}}
}

// ReadCover lists the archive, and reads the manifests, the tails and the logs that end in a split.
func (r *Reader) ReadCover(ctx context.Context) (c *Cover, err error) {
	for listingCount, hasMissedBlob := 0, true; hasMissedBlob && listingCount < maxListingCount; listingCount++ {
		if c, err = r.listBlobs(ctx); err != nil {
			return nil, err
		}
		hasMissedBlob, err = c.readSummaries(ctx, func(name Name) bool {
			return name.Kind == KindBase || name.Kind == KindTail || name.RightRangeID != 0
		})
		if err != nil {
			return nil, err
		}
	}
	c.findStates()
	if err := c.findUnverifiedOffsets(ctx); err != nil {
		return nil, err
	}
	return c, c.findGaps(ctx)
}

// findUnverifiedOffsets also reads the logs that have the time of a state in their names, which lack its offset.
func (c *Cover) findUnverifiedOffsets(ctx context.Context) error {
	isStated := map[Time]bool{}
	for _, state := range c.States {
		isStated[state.Time] = state.Time != Time{}
	}
	for _, summary := range c.summaries {
		delete(isStated, summary.time)
	}
	_, err := c.readSummaries(ctx, func(name Name) bool { return isStated[Time{int64(name.WallUs), int64(name.UptimeUs)}] })
	offsets, maxOffsetUs := map[Time]int64{}, int64(0)
	for _, summary := range c.summaries {
		offsets[summary.time], maxOffsetUs = max(offsets[summary.time], summary.unverifiedOffsetUs), max(maxOffsetUs, summary.unverifiedOffsetUs)
	}
	for _, state := range c.states {
		var isFound bool
		if state.UnverifiedOffsetUs, isFound = offsets[state.Time]; !isFound {
			state.UnverifiedOffsetUs = maxOffsetUs // The log was not read, or the collector has just deleted it.
		}
	}
	return err
}

func (r *Reader) listBlobs(ctx context.Context) (*Cover, error) {
	listing, err := r.blobs.ListBlobs(ctx)
	if err != nil {
		return nil, fmt.Errorf("list the archive: %w", err)
	}
	c := &Cover{reader: r, Failures: listing.Failures, states: map[Position]*State{}}
	if !listing.IsComplete {
		c.Defects = append(c.Defects, "too few storage nodes and disks answer to list the whole archive")
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, blob := range listing.Blobs {
		if _, err := ParseName(blob.Name); err != nil {
			return nil, fmt.Errorf("a newer release has written the archive: %w", err)
		} else if isReadable(blob) && r.unreadable[string(blob.Address.WriteId)] {
			listing.Blobs[index].State = archivestore.Lost
		}
	}
	c.blobs = newCatalog(listing)
	return c, nil
}

// readBlob tries every readable instance of name.
func (c *Cover) readBlob(ctx context.Context, name Name) ([]byte, error) {
	for _, blob := range c.blobs[name] {
		if !isReadable(blob) {
			continue
		}
		if data, err := c.reader.blobs.ReadBlob(ctx, blob.Blob); !errors.Is(err, archivestore.ErrUnreadable) {
			return data, err
		}
		c.reader.mutex.Lock()
		c.reader.unreadable[string(blob.Address.WriteId)] = true
		c.reader.mutex.Unlock()
	}
	return nil, fmt.Errorf("archive blob %v: %w", name, archivestore.ErrUnreadable)
}

func (c *Cover) readSummaries(ctx context.Context, isNeeded func(Name) bool) (hasMissedBlob bool, err error) {
	r := c.reader
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(summaryReadConcurrency)
	r.mutex.Lock()
	c.summaries = maps.Clone(r.summaries)
	r.mutex.Unlock()
	unread := slices.DeleteFunc(slices.Collect(maps.Keys(c.blobs)), func(name Name) bool {
		return !isNeeded(name) || c.summaries[name] != nil || !slices.ContainsFunc(c.blobs[name], isReadable)
	})
	for _, name := range unread {
		reads.Go(func() error {
			summary := &blobSummary{}
			data, err := c.readBlob(ctx, name)
			if err == nil {
				err = summary.decodeBlob(name, data)
			}
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if errors.Is(err, archivestore.ErrUnreadable) {
				hasMissedBlob, err = true, nil
			} else if err == nil {
				r.summaries[name], c.summaries[name] = summary, summary
			}
			return err
		})
	}
	err = reads.Wait()
	return hasMissedBlob, err
}

// findStates reaches each position from the newest base, by the longest segments, and from logs rather than tails.
func (c *Cover) findStates() {
	var bases []*State
	segments, times := map[chainID][]storedSegment{}, map[Position]Time{}
	for name := range c.blobs {
		switch summary := c.summaries[name]; {
		case !c.blobs.hasBlob(name, isReadable):
		case summary == nil && name.Kind == KindLog && name.RightRangeID == 0:
			segment := segmentSummary{name: name, size: c.blobs[name][0].Size}
			segments[name.getChainID()] = append(segments[name.getChainID()], storedSegment{segment, name})
		case summary == nil:
		case name.Kind == KindBase:
			bases = append(bases, &State{Position: name.Position, Span: witness.GetSpan(summary.claim), History: summary.claim.History,
				Size: summary.baseSize, blob: name})
			times[name.Position] = selectLater(times[name.Position], Time{summary.wallUs, summary.uptimeUs})
		default:
			for _, segment := range summary.segments {
				segments[segment.name.getChainID()] = append(segments[segment.name.getChainID()], storedSegment{segment, name})
			}
			for _, position := range summary.idlePositions {
				times[position] = selectLater(times[position], Time{summary.wallUs, summary.uptimeUs})
			}
		}
	}
	for _, chain := range segments {
		slices.SortFunc(chain, func(left, right storedSegment) int {
			return cmp.Or(cmp.Compare(right.name.Progress, left.name.Progress), cmp.Compare(left.blob.Kind, right.blob.Kind))
		})
		for _, segment := range chain {
			end := segment.name
			times[end.Position] = selectLater(times[end.Position], Time{int64(end.WallUs), int64(end.UptimeUs)})
		}
	}
	// A log that ends in a split usually has no time, and skips the tails that have one.
	findTimeBefore := func(end Position) (latest Time) {
		for _, segment := range segments[end.getChainID()] {
			if segment.name.Progress < end.Progress {
				latest = selectLater(latest, times[segment.name.Position])
			}
		}
		return latest
	}
	var visitState func(*State)
	visitState = func(state *State) {
		if c.states[state.Position] != nil {
			return
		}
		// After a rollback of the system range, the inherited state.Time can have the greater uptime.
		c.states[state.Position], state.Time = state, cmp.Or(times[state.Position], state.Time)
		isLast := true
		for _, segment := range segments[state.getChainID()] {
			if segment.name.CanAdvance(state.Position) {
				isLast = false
				for _, next := range state.listSuccessors(segment) {
					if segment.name.RightRangeID != 0 {
						next.Time = selectLater(next.Time, findTimeBefore(segment.name.Position))
					}
					visitState(next)
				}
			}
		}
		if isLast {
			c.States = append(c.States, state)
		} else {
			c.EarlierStates = append(c.EarlierStates, state)
		}
	}
	slices.SortFunc(bases, func(left, right *State) int {
		return cmp.Or(cmp.Compare(right.Progress, left.Progress), cmp.Compare(right.blob.WriterID, left.blob.WriterID))
	})
	for _, base := range bases {
		visitState(base)
	}
}

// listSuccessors returns the end of segment and, after a split, the right side.
func (s *State) listSuccessors(segment storedSegment) []*State {
	left := *s
	left.Position, left.previous, left.blob, left.segment = segment.name.Position, s, segment.blob, segment.name
	if left.Size += int64(segment.size); left.EraID != s.EraID {
		left.History = &pb.History{Epoch: s.Epoch, Eras: witness.AppendEra(s.History.Eras, left.EraID, s.Progress), Loss: s.History.Loss}
	}
	if segment.name.RightRangeID == 0 {
		return []*State{&left}
	}
	left.Size /= 2
	right := left
	right.RangeID, right.Span.Start, left.Span.End = segment.name.RightRangeID, segment.splitKey, segment.splitKey
	return []*State{&left, &right}
}

// wasWritten excludes the remains of failed writes and of deletions.
func wasWritten(blob archivestore.ListedBlob) bool { return blob.State != archivestore.Partial }

func (c *Cover) findGaps(ctx context.Context) error {
	lastStates, gaps := map[chainID]*State{}, map[chainID]Gap{}
	for _, state := range c.States {
		if last := lastStates[state.getChainID()]; last == nil || last.Progress < state.Progress {
			lastStates[state.getChainID()] = state
		}
	}
	isUnreached := func(position Position) bool {
		last := lastStates[position.getChainID()]
		return last == nil || last.Progress < position.Progress
	}
	if _, err := c.readSummaries(ctx, func(name Name) bool { return name.Kind == KindLog && isUnreached(name.Position) }); err != nil {
		return err
	}
	addGap := func(added Gap) {
		known := gaps[added.getChainID()]
		if known.Progress > added.Progress {
			known, added = added, known
		}
		if added.Span.Start == nil {
			added.Span = known.Span
		}
		gaps[added.getChainID()] = added
	}
	for _, state := range lastStates {
		addGap(Gap{Position: state.Position, Span: state.Span})
	}
	unreadableTailCount := 0
	for name, instances := range c.blobs {
		switch summary := c.summaries[name]; {
		case name.Kind == KindPiece || !slices.ContainsFunc(instances, wasWritten):
		case name.Kind == KindTail && !slices.ContainsFunc(instances, isReadable):
			unreadableTailCount++
		case summary == nil:
			addGap(Gap{Position: name.Position})
		case name.Kind == KindBase:
			addGap(Gap{Position: name.Position, Span: witness.GetSpan(summary.claim)})
		default:
			for _, segment := range summary.segments {
				addGap(Gap{segment.name.Position, segment.span, Time{summary.wallUs, summary.uptimeUs}})
			}
			for _, position := range summary.idlePositions {
				addGap(Gap{Position: position, Time: Time{summary.wallUs, summary.uptimeUs}})
			}
		}
	}
	if unreadableTailCount > 0 {
		c.Defects = append(c.Defects,
			fmt.Sprintf("%d archive blobs with the latest writes of unknown ranges are unreadable", unreadableTailCount))
	}
	for _, gap := range gaps {
		if isUnreached(gap.Position) && gap.Span.Start != nil {
			c.Gaps = append(c.Gaps, gap)
		}
	}
	return nil
}
