package referencescan

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// span is an object range as it was at the start of the scan. It may have split since.
type span struct {
	keys.Span
	recoveryEpoch uint64
	// position is the end of the last page of the first pass, or empty.
	position []byte
	// extents are the parts of the span that have chunks of the requested volumes, in key order.
	extents []extent
}

// extent covers consecutive pages. Volume IDs rise with time, and keys often do, so the bounds let the second pass skip most.
type extent struct {
	start, end               []byte
	pageCount                int
	minVolumeID, maxVolumeID uint64
}

// digest identifies a set of chunks.
type digest struct{ count, hash uint64 }

func (d digest) addDigest(other digest) digest {
	return digest{d.count + other.count, d.hash ^ other.hash}
}

func (s *scan) queryPage(ctx context.Context, request *pb.ScanReferences) (*pb.ReferencePage, error) {
	key, _, err := keys.ParseRecordKey(nil, request.Start)
	if err != nil {
		return nil, err
	}
	result, err := s.Ranges.Query(ctx, key, &pb.Query{Operation: &pb.Query_ScanReferences{ScanReferences: request}})
	if errors.Is(err, object.InvalidArgument) {
		return nil, fmt.Errorf("the leader of key %s needs the current release: %w", key, err)
	}
	if err != nil {
		return nil, err
	}
	return result.ReferencePage, nil
}

func (s *scan) readRangeState(ctx context.Context, key keys.RangeKey) (*pb.ReferencePage, error) {
	position := keys.AppendRecordKey(nil, keys.ColumnPart, key)
	return s.queryPage(ctx, &pb.ScanReferences{Start: position, End: position})
}

func (s *scan) checkRangeState(covered *span, state *pb.ReferencePage) error {
	if epoch := state.Recovery.GetEpoch(); epoch != covered.recoveryEpoch || state.FloorUptimeUs < s.floorUptime {
		return fmt.Errorf("%w: key %s has recovery epoch %d and commit floor %d µs, expected %d and at least %d µs",
			ErrRangeChanged, covered.Start, epoch, state.FloorUptimeUs, covered.recoveryEpoch, s.floorUptime)
	}
	return nil
}

// visitRanges calls visit, until it succeeds, with the first key of each range in covered.
func (s *scan) visitRanges(ctx context.Context, covered *span, visit func(keys.RangeKey) (rangeEnd keys.RangeKey, err error)) error {
	for key := covered.Start; covered.Contains(key); {
		err := s.progress.retryOperation(ctx, func() error {
			rangeEnd, err := visit(key)
			if err == nil {
				key = rangeEnd
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// prefetchRangeStates reads the states at the presumed starts of the ranges concurrently. It omits those that fail.
func (s *scan) prefetchRangeStates(ctx context.Context) (map[string]*pb.ReferencePage, error) {
	var pieces []keys.Span
	if s.SplitSpan != nil {
		pieces = s.SplitSpan(keys.SpaceObject.GetSpan())
	}
	states := make(map[string]*pb.ReferencePage, len(pieces))
	return states, s.runStep(ctx, "listing the ranges", len(pieces), s.callCount, func(ctx context.Context, index int) error {
		if state, err := s.readRangeState(ctx, pieces[index].Start); err == nil {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			states[string(pieces[index].Start)] = state
		}
		return nil
	})
}

// listSpans takes the end of each span from the range itself, because the controller's directory is only a cache.
func (s *scan) listSpans(ctx context.Context) error {
	prefetched, err := s.prefetchRangeStates(ctx)
	if err != nil {
		return err
	}
	return s.visitRanges(ctx, &span{Span: keys.SpaceObject.GetSpan()}, func(key keys.RangeKey) (_ keys.RangeKey, err error) {
		state := prefetched[string(key)]
		delete(prefetched, string(key))
		if state == nil {
			if state, err = s.readRangeState(ctx, key); err != nil {
				return nil, err
			}
		}
		if state.Recovery.GetIsUnreconciled() {
			return nil, fmt.Errorf("the range of key %s was recovered, and is not reconciled yet", key)
		}
		s.spans = append(s.spans, &span{Span: keys.Span{Start: key, End: state.RangeEndKey}, recoveryEpoch: state.Recovery.GetEpoch()})
		return state.RangeEndKey, nil
	})
}

// readPages visits the pages from start to end. It pauses after each for as long as the range has taken.
func (s *scan) readPages(ctx context.Context, covered *span, start, end []byte, volumeIDs []uint64,
	visit func(start []byte, page *pb.ReferencePage) error,
) error {
	for bytes.Compare(start, end) < 0 {
		request := &pb.ScanReferences{Start: start, End: end, MaxChunkCount: s.pageChunkCount, VolumeIds: volumeIDs}
		var page *pb.ReferencePage
		var duration time.Duration
		err := s.progress.retryOperation(ctx, func() (err error) {
			startedAt := time.Now()
			if page, err = s.queryPage(ctx, request); err != nil {
				return err
			}
			duration = time.Since(startedAt)
			return s.checkRangeState(covered, page)
		})
		if err != nil {
			return err
		}
		if err := visit(start, page); err != nil {
			return err
		}
		if err := clock.WaitForDuration(ctx, min(duration, maxRetryDelay)); err != nil {
			return err
		}
		start = page.End
	}
	return nil
}

// listMetadataAddresses omits the nodes that are not live.
func listMetadataAddresses(cluster Cluster) (addresses []string) {
	for _, node := range cluster.ListNodes() {
		if node.IsLive && node.Report.Role == pb.NodeRole_NODE_ROLE_METADATA {
			addresses = append(addresses, node.Report.Address)
		}
	}
	return addresses
}

// getPageConcurrency gives the metadata nodes one reader of pages each.
func (s *scan) getPageConcurrency() int {
	return min(max(len(listMetadataAddresses(s.Cluster)), 1), s.callCount)
}

// sumDigests is the first pass.
func (s *scan) sumDigests(ctx context.Context) error {
	return s.runStep(ctx, "reading the part records of the ranges", len(s.spans), s.getPageConcurrency(),
		func(ctx context.Context, index int) error {
			covered := s.spans[index]
			start, end := covered.GetBounds(keys.ColumnPart)
			if len(covered.position) > 0 {
				start = covered.position
			}
			return s.readPages(ctx, covered, start, end, nil, func(start []byte, page *pb.ReferencePage) error {
				s.addPage(covered, start, page)
				return nil
			})
		})
}

func (s *scan) addPage(covered *span, start []byte, page *pb.ReferencePage) {
	added := extent{start: start, end: page.End, pageCount: 1, minVolumeID: math.MaxUint64}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	covered.position, s.hasUnsavedPages = page.End, true
	for _, summed := range page.Digests {
		index, isRequested := s.indexByVolumeID[summed.VolumeId]
		if !isRequested {
			continue
		}
		v := &s.volumes[index]
		v.referenced = v.referenced.addDigest(digest{summed.ReferencedCount, summed.ReferencedDigest})
		v.garbage = v.garbage.addDigest(digest{summed.GarbageCount, summed.GarbageDigest})
		v.isDisputed = v.isDisputed || summed.IsDisputed
		added.minVolumeID, added.maxVolumeID = min(added.minVolumeID, summed.VolumeId), max(added.maxVolumeID, summed.VolumeId)
	}
	if added.minVolumeID > added.maxVolumeID {
		return
	}
	lastIndex := len(covered.extents) - 1
	if lastIndex < 0 || covered.extents[lastIndex].pageCount == s.extentPageCount {
		covered.extents = append(covered.extents, added)
		return
	}
	last := &covered.extents[lastIndex]
	last.end = added.end
	last.pageCount++
	last.minVolumeID, last.maxVolumeID = min(last.minVolumeID, added.minVolumeID), max(last.maxVolumeID, added.maxVolumeID)
}

// waitForArchive keeps a later recovery from restoring a reference, or lowering a floor, on whose absence the scan has relied.
func (s *scan) waitForArchive(ctx context.Context) error {
	return s.runStep(ctx, "waiting for the archive of the ranges", len(s.spans), s.callCount,
		func(ctx context.Context, index int) error {
			covered, deadline := s.spans[index], time.Now().Add(archiveTimeout)
			return s.visitRanges(ctx, covered, func(key keys.RangeKey) (keys.RangeKey, error) {
				archivedEnd, err := s.waitForRangeArchive(ctx, key, deadline)
				if err != nil {
					return nil, err
				}
				state, err := s.readRangeState(ctx, key)
				if err != nil {
					return nil, err
				}
				s.mutex.Lock()
				s.report.AreDeletionsHeld = s.report.AreDeletionsHeld || state.Recovery.GetHoldsDeletions()
				s.report.LastQuarantinedVolumeID = max(s.report.LastQuarantinedVolumeID, state.LastQuarantinedVolumeId)
				s.mutex.Unlock()
				if archivedEnd == nil {
					archivedEnd = state.RangeEndKey
				}
				// After a split or a merge between the two answers, both cover only the lower end.
				return keys.RangeKey(min(string(archivedEnd), string(state.RangeEndKey))), s.checkRangeState(covered, state)
			})
		})
}

// archiveTimeout keeps a stalled archive from stalling the health of the volumes too.
const archiveTimeout = 15 * time.Second

// waitForRangeArchive returns a nil rangeEnd once the archive of any range has missed its deadline.
func (s *scan) waitForRangeArchive(ctx context.Context, key keys.RangeKey, deadline time.Time) (rangeEnd keys.RangeKey, err error) {
	s.mutex.Lock()
	s.report.IsArchiveLagging = s.report.IsArchiveLagging || !time.Now().Before(deadline)
	isLagging := s.report.IsArchiveLagging
	s.mutex.Unlock()
	if isLagging {
		return nil, nil
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	return s.Ranges.WaitUntilArchived(ctx, key)
}
