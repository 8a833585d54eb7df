package site

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// MaxPageChangeCount is the number of changes that a Source should return at once.
	MaxPageChangeCount = 4096
	// No further versions are read here for one page of the source after either limit. The size keeps their difference within one command.
	maxLocalChangeCount = 2 * MaxPageChangeCount
	maxLocalChangeSize  = 2 << 20
)

// scanPoint orders the changes of a scan. Consumed ETags have sequence 0.
type scanPoint struct {
	key      []byte
	sequence uint64
	// etagEnd, unless nil, excludes the consumed ETags of key from that record suffix on.
	etagEnd []byte
	// isBeforeKey marks the point that precedes everything of key. isEnd marks the one after all keys.
	isBeforeKey, isEnd bool
}

func getScanPoint(change *pb.Change) scanPoint {
	return scanPoint{key: change.Key, sequence: change.Version.GetId().GetSequence()}
}

// getPageEnd returns the last point that a page covers.
func getPageEnd(scanned *pb.ScanPage) scanPoint {
	next := scanned.NextPosition
	if next == nil {
		return scanPoint{isEnd: true}
	}
	if count := len(scanned.Changes); count > 0 && bytes.Equal(scanned.Changes[count-1].Key, next.Key) {
		point := getScanPoint(scanned.Changes[count-1])
		if suffix, isAmongETags := bytes.CutPrefix(next.Suffix, []byte{byte(keys.ColumnETag)}); isAmongETags {
			point.etagEnd = suffix
		}
		return point
	}
	return scanPoint{key: next.Key, isBeforeKey: true}
}

func compareBooleans(left, right bool) int {
	switch {
	case left == right:
		return 0
	case left:
		return 1
	default:
		return -1
	}
}

func compareScanPoints(left, right scanPoint) int {
	return cmp.Or(compareBooleans(left.isEnd, right.isEnd), bytes.Compare(left.key, right.key),
		compareBooleans(right.isBeforeKey, left.isBeforeKey), cmp.Compare(left.sequence, right.sequence),
		compareBooleans(left.etagEnd == nil, right.etagEnd == nil), bytes.Compare(left.etagEnd, right.etagEnd))
}

// subtractETags returns a change for the consumed ETags of changes that others lacks, up to end.
func subtractETags(changes, others []*pb.Change, end scanPoint) (difference []*pb.Change) {
	makeSuffix := func(etag *pb.ETag) []byte {
		return binary.BigEndian.AppendUint16(bytes.Clone(etag.GetDigest()), uint16(etag.GetPartCount()))
	}
	isInOthers := map[[2]string]bool{}
	for _, other := range others {
		key := string(other.Key)
		for _, etag := range other.ConsumedEtags {
			isInOthers[[2]string{key, string(makeSuffix(etag))}] = true
		}
	}
	for _, change := range changes {
		etags := slices.DeleteFunc(slices.Clone(change.ConsumedEtags), func(etag *pb.ETag) bool {
			suffix := makeSuffix(etag)
			return isInOthers[[2]string{string(change.Key), string(suffix)}] || compareScanPoints(scanPoint{key: change.Key, etagEnd: suffix}, end) >= 0
		})
		if len(etags) > 0 {
			difference = append(difference, &pb.Change{Key: change.Key, Type: pb.ChangeType_CHANGE_TYPE_CONSUMED_ETAGS, ConsumedEtags: etags})
		}
	}
	return difference
}

// limitScanPage ends a page at the first key before which it has maxContentSize.
func limitScanPage(scanned *pb.ScanPage, position *pb.ScanPosition, maxContentSize int64) *pb.ScanPage {
	var size int64
	for index, change := range scanned.Changes {
		if size >= maxContentSize && !bytes.Equal(change.Key, scanned.Changes[index-1].Key) {
			return &pb.ScanPage{Changes: scanned.Changes[:index], NextPosition: &pb.ScanPosition{Key: change.Key, EndKey: position.EndKey}}
		}
		size += change.Version.GetSize()
	}
	return scanned
}

// compareScanPage returns the changes that make the secondary equal to source, the page at position. If the secondary
// has far more versions there, the result covers only the start of that page.
func (r Replica) compareScanPage(ctx context.Context, position *pb.ScanPosition, source *pb.ScanPage) (*pb.ScanPage, error) {
	end, difference := getPageEnd(source), &pb.ScanPage{NextPosition: source.NextPosition}
	local := &pb.ScanPage{NextPosition: position}
	for size, continues := 0, true; continues; {
		scanned, err := r.getFeed().ScanVersions(ctx, r.BucketID, local.NextPosition, MaxPageChangeCount)
		if err != nil {
			return nil, err
		}
		local.Changes, local.NextPosition = append(local.Changes, scanned.Changes...), scanned.NextPosition
		size += scanned.SizeVT()
		continues = compareScanPoints(getPageEnd(local), end) < 0 && len(local.Changes) < maxLocalChangeCount && size < maxLocalChangeSize
	}
	if localEnd := getPageEnd(local); compareScanPoints(localEnd, end) < 0 {
		end, difference.NextPosition = localEnd, local.NextPosition
	}
	// A page is applied by key, so the ETags still precede the versions of their key.
	if difference.Changes = subtractETags(source.Changes, local.Changes, end); r.ClusterVersion >= clusterversion.Version6 {
		for _, absent := range subtractETags(local.Changes, source.Changes, end) {
			absent.AbsentEtags, absent.ConsumedEtags = absent.ConsumedEtags, nil
			difference.Changes = append(difference.Changes, absent)
		}
	}
	isExcluded := func(change *pb.Change) bool {
		return change.Type == pb.ChangeType_CHANGE_TYPE_CONSUMED_ETAGS || compareScanPoints(getScanPoint(change), end) > 0
	}
	remaining := slices.DeleteFunc(local.Changes, isExcluded)
	diverged, err := r.findDiverged(ctx, remaining)
	if err != nil {
		return nil, err
	}
	for _, change := range slices.DeleteFunc(source.Changes, isExcluded) {
		point := getScanPoint(change)
		for ; len(remaining) > 0 && compareScanPoints(getScanPoint(remaining[0]), point) < 0; remaining = remaining[1:] {
			difference.Changes = appendAbsence(difference.Changes, remaining[0])
		}
		isEqual := false
		if len(remaining) > 0 && compareScanPoints(getScanPoint(remaining[0]), point) == 0 {
			if remaining[0].Version.Id.Tag != change.Version.GetId().GetTag() {
				difference.Changes = appendAbsence(difference.Changes, remaining[0])
			}
			isEqual, remaining = isEqualChange(remaining[0], change) && !diverged[versionName{string(point.key), point.sequence}], remaining[1:]
		}
		if !isEqual {
			difference.Changes = append(difference.Changes, change)
		}
	}
	for _, change := range remaining {
		difference.Changes = appendAbsence(difference.Changes, change)
	}
	return difference, nil
}

type versionName struct {
	key      string
	sequence uint64
}

// findDiverged returns the diverged versions among changes, which are in scan order.
func (r Replica) findDiverged(ctx context.Context, changes []*pb.Change) (map[versionName]bool, error) {
	if len(changes) == 0 {
		return nil, nil
	}
	first, last := getScanPoint(changes[0]), getScanPoint(changes[len(changes)-1])
	span, diverged := keys.Span{Start: r.makeKey(first.key), End: append(r.makeKey(last.key), 0)}, map[versionName]bool{}
	return diverged, r.visitDivergedSpan(ctx, span, func(versions []*pb.DivergedVersion) error {
		for _, listed := range versions {
			point := scanPoint{key: listed.Version.ObjectKey, sequence: listed.Version.Sequence}
			if compareScanPoints(first, point) <= 0 && compareScanPoints(point, last) <= 0 {
				diverged[versionName{string(point.key), point.sequence}] = true
			}
		}
		return nil
	})
}

// appendAbsence adds the change for a local version that the source lacks.
func appendAbsence(changes []*pb.Change, local *pb.Change) []*pb.Change {
	version := &pb.Version{Id: local.Version.Id, IsDeleteMarker: local.Version.IsDeleteMarker, Etag: local.Version.Etag}
	return append(changes, &pb.Change{Key: local.Key, Type: pb.ChangeType_CHANGE_TYPE_ABSENT, Version: version})
}

// isEqualChange compares what replication preserves.
func isEqualChange(local, source *pb.Change) bool {
	normalize := func(change *pb.Change) *pb.Change {
		normalized := &pb.Change{Version: change.Version.CloneVT(), CurrentEtag: change.CurrentEtag}
		if version := normalized.Version; version != nil {
			version.ContentId, version.Attributes = nil, cmp.Or(version.Attributes, &pb.ObjectAttributes{})
		}
		return normalized
	}
	return normalize(local).EqualVT(normalize(source))
}
