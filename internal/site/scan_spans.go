package site

import (
	"bytes"
	"context"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// maxScanSpanCount bounds the pages that a scan reads in one round trip.
const maxScanSpanCount = 8

// listScans returns the remaining spans of the scan, in key order.
func listScans(cursor *pb.PullCursor) []*pb.ScanPosition {
	if cursor.Scan == nil {
		return nil
	}
	return append([]*pb.ScanPosition{cursor.Scan}, cursor.LaterScans...)
}

// setScans omits the spans that have ended, which are nil.
func setScans(cursor *pb.PullCursor, scans []*pb.ScanPosition) {
	scans = slices.DeleteFunc(slices.Clone(scans), func(scan *pb.ScanPosition) bool { return scan == nil })
	if cursor.Scan, cursor.LaterScans = nil, nil; len(scans) > 0 {
		cursor.Scan, cursor.LaterScans = scans[0], scans[1:]
	}
}

// joinScans returns the smallest span that has all remaining keys of the scan, or nil.
func joinScans(cursor *pb.PullCursor) *pb.ScanPosition {
	joined := cursor.Scan.CloneVT()
	if count := len(cursor.LaterScans); count > 0 {
		joined.EndKey = cursor.LaterScans[count-1].EndKey
	}
	return joined
}

// splitScan divides scan after the keys with the shortest possible prefix of densePrefix, with which a whole page has begun.
// It returns nil if no such key is inside scan. It needs no request, because a span without keys costs only one empty page.
func splitScan(scan *pb.ScanPosition, densePrefix []byte) []*pb.ScanPosition {
	for index, value := range densePrefix {
		boundary := append(bytes.Clone(densePrefix[:index]), value+1)
		if value < math.MaxUint8 && bytes.Compare(scan.Key, boundary) < 0 && (len(scan.EndKey) == 0 || bytes.Compare(boundary, scan.EndKey) < 0) {
			return []*pb.ScanPosition{{Key: scan.Key, Suffix: scan.Suffix, EndKey: boundary}, {Key: boundary, EndKey: scan.EndKey}}
		}
	}
	return nil
}

// getDensePrefix returns what all keys of a page have in common with the key at which its span continues.
func getDensePrefix(scanned *pb.ScanPage) []byte {
	if len(scanned.Changes) == 0 {
		return nil
	}
	first, next, length := scanned.Changes[0].Key, scanned.NextPosition.GetKey(), 0
	for length < min(len(first), len(next)) && first[length] == next[length] {
		length++
	}
	return first[:length]
}

// scanStep is the result of one page of one span.
type scanStep struct {
	difference  *pb.ScanPage
	densePrefix []byte
}

// splitScans returns the spans that continue steps, split up to maxScanSpanCount. It splits none below cluster version 6,
// because a controller of version 5 ends the scan with its first span.
func splitScans(steps []scanStep, version clusterversion.Version) (scans []*pb.ScanPosition) {
	steps = slices.DeleteFunc(steps, func(step scanStep) bool { return step.difference.NextPosition == nil })
	freeCount := 0
	if version >= clusterversion.Version6 {
		freeCount = maxScanSpanCount - len(steps)
	}
	for index, step := range steps {
		// Each span gets an equal share of the free ones.
		divided, share := []*pb.ScanPosition{step.difference.NextPosition}, (freeCount+len(steps)-index-1)/(len(steps)-index)
		for ; share > 0; share, freeCount = share-1, freeCount-1 {
			halves := splitScan(divided[0], step.densePrefix)
			if halves == nil {
				break
			}
			divided = append(halves, divided[1:]...)
		}
		scans = append(scans, divided...)
	}
	return scans
}

// readScanSteps compares the next page of each span in parallel.
func (a *appender) readScanSteps(ctx context.Context, scans []*pb.ScanPosition) ([]scanStep, error) {
	steps := make([]scanStep, len(scans))
	group, ctx := errgroup.WithContext(ctx)
	for index, scan := range scans {
		group.Go(func() error {
			source, err := a.Source.ScanVersions(ctx, scan)
			if err != nil {
				return err
			}
			if source.HoldsDeletions {
				// Until its operator has dealt with the loss, the last cut is the only state that is known to be consistent.
				return object.NewError(object.InvalidBucketState, "the primary has run `rangestore recover`, so it may have a manifest whose image it has lost; "+
					"check the backups there, and then run `rangestore range resume-deletions` there")
			}
			steps[index].densePrefix = getDensePrefix(source)
			steps[index].difference, err = a.Replica.compareScanPage(ctx, scan, limitScanPage(source, scan, maxScanLeadContentSize/int64(len(scans))))
			return err
		})
	}
	return steps, group.Wait()
}

// appendScanPages advances every span by one page. No change of the feed is appended between their reads and their appends.
func (a *appender) appendScanPages(ctx context.Context) error {
	scans := listScans(a.control.cursor)
	steps, err := a.readScanSteps(ctx, scans)
	if err != nil {
		return err
	}
	// Each command has one page, and the last one stores the positions of the spans without a difference too.
	var changes []*pb.Change
	for index, step := range steps {
		if len(changes) > 0 && len(step.difference.Changes) > 0 {
			cursor := a.control.cursor.CloneVT()
			setScans(cursor, scans)
			if err := a.appendPages(ctx, cursor, a.makePage(cursor, changes, nil)); err != nil {
				return err
			}
			changes = nil
		}
		changes, scans[index] = append(changes, step.difference.Changes...), step.difference.NextPosition
	}
	cursor := a.control.cursor.CloneVT()
	setScans(cursor, splitScans(steps, a.Replica.ClusterVersion))
	last := a.makePage(cursor, changes, nil)
	if cursor.Scan == nil {
		a.releaseScanSlotIfIdle(cursor)
		_, cut, err := a.Source.WaitForCut(ctx)
		if err != nil {
			return err
		}
		cursor.MinRound = cut.GetRound()
	}
	return a.appendPages(ctx, cursor, last)
}
