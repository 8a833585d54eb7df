package archive

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/archivestore"
	"github.com/rangestore/rangestore/internal/witness"
)

const (
	collectorConcurrency = 8
	// orphanAge is how long unreadable tails, and pieces without a manifest, are kept. It far exceeds writeTimeout and maxLogAge.
	orphanAge         = 15 * time.Minute
	deletionBatchSize = 4096
)

// collector deletes the superseded blobs of all ranges, and merges small logs. A pass streams the scan twice: for the overview, and
// then to compare the logs of each chain and the pieces of each base with it.
type collector struct {
	*Writer
	// summaries has the manifests, the tails, the first piece of each base, and the candidates: logs that may be superseded.
	summaries map[Name]*blobSummary
	// maxCandidateCount bounds the logs that a pass adds to summaries, and those that it merges.
	maxCandidateCount int
	// firstCandidate is the blob name from which the next pass takes candidates, or "" unless they have exceeded the bound.
	firstCandidate string
	// unmergeable has the small logs whose merge with their successors has exceeded the size of a segment.
	unmergeable map[Name]bool
	// isCopied has the names that the last pass has listed both in a volume that a conversion empties, and durably in another.
	isCopied map[Name]bool
}

// collection is one pass over a scan.
type collection struct {
	*collector
	*overview
	*coverage
	scan archivestore.Scan
	// chainBases has the durable bases by range and epoch. It has an entry for every chain with a manifest.
	chainBases map[chainID][]coveringBase
	// idleUptimes has the time of the last durable tail that lists a chain as idle.
	idleUptimes map[chainID]int64
	// manifests is keyed by the name of the first piece.
	manifests map[Name]Name

	// isReplacedLog has an entry for each candidate, which is true if another log contains it.
	isReplacedLog      map[Name]bool
	addedCount         int
	nextFirstCandidate string
	wasUnmergeable     map[Name]bool
	merges             []*plannedMerge
}

func newCollector(w *Writer) *collector {
	return &collector{Writer: w, summaries: map[Name]*blobSummary{}, maxCandidateCount: 1 << 15}
}

// getSummary creates it if necessary.
func (c *collector) getSummary(name Name) *blobSummary {
	if c.summaries[name] == nil {
		c.summaries[name] = &blobSummary{listedAt: time.Now()}
	}
	return c.summaries[name]
}

func (c *collection) readManifestsAndTails(ctx context.Context) error {
	maps.DeleteFunc(c.summaries, func(name Name, _ *blobSummary) bool {
		return name.Kind != KindLog && c.blobs[name] == nil && c.pieceGroups[name].count == 0
	})
	for name, group := range c.pieceGroups {
		if summary := c.getSummary(name); summary.pieces != group {
			summary.pieces, summary.listedAt = group, time.Now()
		}
	}
	return c.readSummaries(ctx, func(Name) bool { return true })
}

// readSummaries reads those of c.blobs that isNeeded accepts, each at most once while it has a summary.
func (c *collection) readSummaries(ctx context.Context, isNeeded func(Name) bool) error {
	var reads errgroup.Group
	reads.SetLimit(collectorConcurrency)
	for name := range c.blobs {
		summary := c.getSummary(name)
		if blob, isFound := c.blobs.findBlob(name, isReadable); isFound && !summary.isRead && isNeeded(name) {
			reads.Go(func() error {
				data, err := c.Blobs.ReadBlob(ctx, blob)
				if err != nil {
					return err
				}
				return summary.decodeBlob(name, data)
			})
		}
	}
	return reads.Wait()
}

// collectBlobs follows readManifestsAndTails.
func (c *collection) collectBlobs(ctx context.Context) error {
	c.findCoverage()
	c.isReplacedLog, c.wasUnmergeable, c.unmergeable = map[Name]bool{}, c.unmergeable, map[Name]bool{}
	var deletable, manifests []archivestore.Blob
	var deletionErr error
	addDeletable := func(name Name, instances []archivestore.ListedBlob) {
		for _, instance := range instances {
			// A manifest goes last, because it has the span of its pieces.
			if name.Kind == KindBase {
				manifests = append(manifests, instance.Blob)
			} else if deletable = append(deletable, instance.Blob); len(deletable) == deletionBatchSize {
				deletionErr, deletable = cmp.Or(c.Blobs.DeleteBlobs(ctx, deletable), deletionErr), nil
			}
		}
	}
	err := visitGroups(ctx, c.scan, func(group Name, members catalog) {
		if group.Kind == KindLog {
			c.selectCandidates(group, members)
		} else if group.Kind == KindPiece && c.updateSupersession(group) {
			for name, instances := range members {
				addDeletable(name, instances)
			}
		}
	})
	maps.DeleteFunc(c.summaries, func(name Name, _ *blobSummary) bool { return name.Kind == KindLog && c.blobs[name] == nil })
	if err != nil {
		return err
	}
	c.firstCandidate = c.nextFirstCandidate
	readErr := c.readSummaries(ctx, func(name Name) bool { return name.Kind == KindLog && !c.isReplacedLog[name] })
	for name, instances := range c.blobs {
		if c.updateSupersession(name) {
			// During a backlog, logs that cannot be deleted must not accumulate.
			if addDeletable(name, instances); name.Kind == KindLog && c.firstCandidate != "" {
				delete(c.summaries, name)
			}
		}
	}
	return errors.Join(readErr, deletionErr, c.Blobs.DeleteBlobs(ctx, deletable), c.Blobs.DeleteBlobs(ctx, manifests), c.runMerges(ctx))
}

// updateSupersession reports whether name was superseded in the last pass, and still is.
func (c *collection) updateSupersession(name Name) bool {
	summary := c.summaries[name]
	wasSuperseded := summary.wasSuperseded
	summary.wasSuperseded = c.isSuperseded(name)
	return wasSuperseded && summary.wasSuperseded
}

// selectCandidates adds the logs of one chain that may be superseded to c.blobs, and plans the merges of the others.
func (c *collection) selectCandidates(group Name, logs catalog) {
	durable := logs.listLogs(isDurable)
	maxEnds := make([]uint64, len(durable))
	for index, log := range durable {
		maxEnds[index] = max(log.Progress, maxEnds[max(0, index-1)])
	}
	hasBase := len(c.chainBases[group.getChainID()]) > 0
	var candidates []Name
	for name := range logs {
		if !hasBase || isCoveredByOtherLog(name, durable, maxEnds) || c.isCoveredByOwnBase(name) {
			candidates = append(candidates, name)
		}
	}
	// admitCandidate resumes in the order of the scan.
	slices.SortFunc(candidates, func(left, right Name) int { return cmp.Compare(logs[left][0].Name, logs[right][0].Name) })
	for _, name := range candidates {
		instances, isReplaced := logs[name], isCoveredByOtherLog(name, durable, maxEnds)
		wasSuperseded := c.summaries[name] != nil && c.summaries[name].wasSuperseded
		if wasSuperseded || c.admitCandidate(instances[0].Name) {
			c.blobs[name], c.isReplacedLog[name] = instances, isReplaced
		}
		if hasBase || isReplaced || wasSuperseded {
			delete(logs, name)
		}
	}
	c.planMerges(logs)
}

// admitCandidate takes turns among the candidates if they are too many, because some are never superseded.
func (c *collection) admitCandidate(blobName string) bool {
	if blobName < c.firstCandidate {
		return false
	}
	if c.addedCount++; c.addedCount == c.maxCandidateCount+1 {
		c.nextFirstCandidate = blobName
	}
	return c.addedCount <= c.maxCandidateCount
}

func (c *collection) findCoverage() {
	c.chainBases, c.idleUptimes, c.manifests = map[chainID][]coveringBase{}, map[chainID]int64{}, map[Name]Name{}
	for name := range c.blobs {
		summary := c.summaries[name]
		if name.Kind == KindBase {
			bases := c.chainBases[name.getChainID()]
			if c.manifests[name.MakePieceName(0)] = name; summary.isRead && c.durable.bases[name] {
				bases = append(bases, coveringBase{name: name, claim: summary.claim})
			}
			c.chainBases[name.getChainID()] = bases
		} else if c.blobs.hasBlob(name, isDurable) {
			for _, position := range summary.idlePositions {
				c.idleUptimes[position.getChainID()] = max(c.idleUptimes[position.getChainID()], summary.uptimeUs)
			}
		}
	}
	c.coverage = newCoverage(slices.Concat(slices.Collect(maps.Values(c.chainBases))...), c.durable.logs)
}

func (c *collection) isCoveredByOwnBase(name Name) bool {
	return slices.ContainsFunc(c.chainBases[name.getChainID()], func(base coveringBase) bool { return base.supersedesBlob(name) })
}

func (c *collection) isSuperseded(name Name) bool {
	switch summary := c.summaries[name]; {
	case name.Kind == KindPiece:
		if manifest, isFound := c.manifests[name]; isFound {
			return c.isSuperseded(manifest)
		}
		return c.scan.IsComplete && time.Since(summary.listedAt) >= orphanAge
	case c.isReplacedLog[name]:
		return true
	case !summary.isRead:
		return c.scan.IsComplete && !slices.ContainsFunc(c.blobs[name], mayBeReadable) && time.Since(summary.listedAt) >= orphanAge &&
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
		id := position.getChainID()
		if _, hasManifest := c.chainBases[id]; (hasManifest || c.hasLogs[id]) && c.idleUptimes[id] <= tail.uptimeUs {
			return false
		}
	}
	return !slices.ContainsFunc(tail.segments, func(segment segmentSummary) bool { return !c.isSegmentCovered(segment.name, segment.span) })
}
