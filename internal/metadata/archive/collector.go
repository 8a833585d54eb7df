package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/archivestore"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

const (
	collectorConcurrency = 8
	// orphanAge is how long unreadable tails, and pieces without a manifest, are kept. It far exceeds writeTimeout and maxLogAge.
	orphanAge = 15 * time.Minute
)

// collector deletes the superseded blobs of all ranges, and merges small logs. It reads each blob at most once to decide.
type collector struct {
	*Writer
	summaries map[Name]*blobSummary
}

type blobSummary struct {
	listedAt time.Time
	// wasSuperseded is the result of the last pass. Deletion takes two, so that a concurrent listing has a blob or its replacement.
	wasSuperseded bool
	// isUnmergeable is set for a small log whose merge has exceeded the size of a segment.
	isUnmergeable bool
	// The remaining fields are set once isRead: claim and baseSize for a base, segments for a log or a tail, and the others for a tail.
	isRead           bool
	claim            *pb.Claim
	baseSize         int64
	segments         []segmentSummary
	idlePositions    []Position
	uptimeUs, wallUs int64
	// unverifiedOffsetUs is that of time, which is that of a log too.
	time               Time
	unverifiedOffsetUs int64
}

type segmentSummary struct {
	name     Name
	span     keys.Span
	splitKey keys.RangeKey
	// size is the stored size in bytes.
	size int
}

// collection is one pass over a listing.
type collection struct {
	*collector
	*coverage
	blobs      catalog
	isComplete bool
	// chainBases has the durable bases by range and epoch. It has an entry for every chain with a manifest or a log.
	chainBases map[chainID][]coveringBase
	// idleUptimes has the time of the last durable tail that lists a chain as idle.
	idleUptimes map[chainID]int64
	// manifests and lastPieceTimes are by the name of the first piece.
	manifests      map[Name]Name
	lastPieceTimes map[Name]time.Time
}

func newCollector(w *Writer) *collector {
	return &collector{Writer: w, summaries: map[Name]*blobSummary{}}
}

func (c *collector) collectBlobs(ctx context.Context, blobs catalog, isComplete bool) error {
	maps.DeleteFunc(c.summaries, func(name Name, _ *blobSummary) bool { return blobs[name] == nil })
	for name := range blobs {
		if c.summaries[name] == nil {
			c.summaries[name] = &blobSummary{listedAt: time.Now()}
		}
	}
	readErr := c.readSummaries(ctx, blobs, func(name Name) bool { return name.Kind == KindBase || name.Kind == KindTail })
	pass := c.newCollection(blobs, isComplete)
	logErr := c.readSummaries(ctx, blobs, func(name Name) bool {
		return name.Kind == KindLog && (len(pass.chainBases[name.getChainID()]) == 0 || pass.isCoveredByOwnBase(name))
	})
	// A manifest goes last, because it has the span of its pieces.
	var manifests, others []archivestore.Blob
	for name, summary := range c.summaries {
		isSuperseded := pass.isSuperseded(name)
		for _, instance := range blobs[name] {
			if isSuperseded && summary.wasSuperseded && name.Kind == KindBase {
				manifests = append(manifests, instance.Blob)
			} else if isSuperseded && summary.wasSuperseded {
				others = append(others, instance.Blob)
			}
		}
		summary.wasSuperseded = isSuperseded
	}
	return errors.Join(readErr, logErr, c.Blobs.DeleteBlobs(ctx, others), c.Blobs.DeleteBlobs(ctx, manifests), c.mergeSmallLogs(ctx, blobs))
}

func (c *collector) readSummaries(ctx context.Context, blobs catalog, isNeeded func(Name) bool) error {
	var reads errgroup.Group
	reads.SetLimit(collectorConcurrency)
	for name, summary := range c.summaries {
		if summary.isRead || !isNeeded(name) {
			continue
		}
		if blob, isFound := blobs.findBlob(name, isReadable); isFound {
			reads.Go(func() error { return c.readSummary(ctx, name, blob, summary) })
		}
	}
	return reads.Wait()
}

func (c *collector) readSummary(ctx context.Context, name Name, blob archivestore.Blob, summary *blobSummary) error {
	data, err := c.Blobs.ReadBlob(ctx, blob)
	if err != nil {
		return err
	}
	return summary.decodeBlob(name, data)
}

// decodeMessage returns a manifest, or the segments of a log or a tail. The other result is empty.
func decodeMessage(name Name, data []byte) (base *pb.ArchiveBase, tail *pb.ArchiveTail, err error) {
	switch base, tail = new(pb.ArchiveBase), new(pb.ArchiveTail); name.Kind {
	case KindBase:
		err = base.UnmarshalVT(data)
	case KindLog:
		tail.Segments = []*pb.ArchiveSegment{{}}
		err = tail.Segments[0].UnmarshalVT(data)
	default:
		err = tail.UnmarshalVT(data)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("decode archive blob %v: %w", name, err)
	}
	return base, tail, nil
}

func (summary *blobSummary) decodeBlob(name Name, data []byte) error {
	base, tail, err := decodeMessage(name, data)
	if err != nil {
		return err
	}
	if summary.isRead, summary.uptimeUs, summary.wallUs = true, tail.Time.GetUptimeUs(), tail.Time.GetWallUs(); name.Kind == KindBase {
		summary.claim, summary.uptimeUs, summary.wallUs = makeClaim(base), base.Time.GetUptimeUs(), base.Time.GetWallUs()
	}
	stated := cmp.Or(base.Time, tail.Time)
	if name.Kind == KindLog {
		stated = tail.Segments[0].Time
	}
	summary.time, summary.unverifiedOffsetUs = Time{stated.GetWallUs(), stated.GetUptimeUs()}, stated.GetUnverifiedOffsetUs()
	for _, piece := range base.Pieces {
		summary.baseSize += piece.Size
	}
	for _, segment := range tail.Segments {
		summary.segments = append(summary.segments,
			segmentSummary{MakeLogName(segment), witness.GetSpan(segment), segment.SplitKey, len(segment.Steps)})
	}
	for _, position := range tail.IdlePositions {
		summary.idlePositions = append(summary.idlePositions, ConvertPosition(position))
	}
	return nil
}

// readMessage decodes a manifest, a log or a tail into message.
func readMessage(ctx context.Context, blobs archivestore.Reader, blob archivestore.Blob,
	message interface{ UnmarshalVT([]byte) error },
) error {
	data, err := blobs.ReadBlob(ctx, blob)
	if err != nil {
		return err
	}
	if err := message.UnmarshalVT(data); err != nil {
		return fmt.Errorf("decode archive blob %q: %w", blob.Name, err)
	}
	return nil
}

func (c *collector) newCollection(blobs catalog, isComplete bool) *collection {
	pass := &collection{collector: c, blobs: blobs, isComplete: isComplete, chainBases: map[chainID][]coveringBase{},
		idleUptimes: map[chainID]int64{}, manifests: map[Name]Name{}, lastPieceTimes: map[Name]time.Time{}}
	for name, summary := range c.summaries {
		switch firstPiece := name.MakePieceName(0); name.Kind {
		case KindPiece:
			if summary.listedAt.After(pass.lastPieceTimes[firstPiece]) {
				pass.lastPieceTimes[firstPiece] = summary.listedAt
			}
		case KindTail:
			if blobs.hasBlob(name, isDurable) {
				for _, position := range summary.idlePositions {
					pass.idleUptimes[position.getChainID()] = max(pass.idleUptimes[position.getChainID()], summary.uptimeUs)
				}
			}
		default:
			bases := pass.chainBases[name.getChainID()]
			if name.Kind == KindBase {
				if pass.manifests[firstPiece] = name; summary.isRead && blobs.hasBlob(name, isDurable) {
					bases = append(bases, coveringBase{name: name, claim: summary.claim})
				}
			}
			pass.chainBases[name.getChainID()] = bases
		}
	}
	pass.coverage = newCoverage(slices.Concat(slices.Collect(maps.Values(pass.chainBases))...), blobs.groupNames(KindLog, isDurable))
	return pass
}

func (c *collection) isCoveredByOwnBase(name Name) bool {
	return slices.ContainsFunc(c.chainBases[name.getChainID()], func(base coveringBase) bool { return base.supersedesBlob(name) })
}

func (c *collection) isSuperseded(name Name) bool {
	switch summary := c.summaries[name]; {
	case name.Kind == KindPiece:
		if manifest, isFound := c.manifests[name.MakePieceName(0)]; isFound {
			return c.isSuperseded(manifest)
		}
		return c.isComplete && time.Since(c.lastPieceTimes[name.MakePieceName(0)]) >= orphanAge
	case name.Kind == KindLog && c.isCoveredByOtherLog(name):
		return true
	case !summary.isRead:
		return c.isComplete && !slices.ContainsFunc(c.blobs[name], mayBeReadable) && time.Since(summary.listedAt) >= orphanAge &&
			(name.Kind == KindTail || c.isCoveredByOwnBase(name))
	case name.Kind == KindBase:
		return c.isCoveredByBases(name, witness.GetSpan(summary.claim))
	case name.Kind == KindLog:
		return c.isCoveredByBases(name, summary.segments[0].span)
	default:
		return c.isTailSuperseded(summary)
	}
}

func (c *collection) isTailSuperseded(tail *blobSummary) bool {
	for _, position := range tail.idlePositions {
		if _, hasChain := c.chainBases[position.getChainID()]; hasChain && c.idleUptimes[position.getChainID()] <= tail.uptimeUs {
			return false
		}
	}
	return !slices.ContainsFunc(tail.segments, func(segment segmentSummary) bool { return !c.isSegmentCovered(segment.name, segment.span) })
}
