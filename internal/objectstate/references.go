package objectstate

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
)

// A chunk is referenced if a part names it and no garbage record owns the part's content, as in getWriteState.

const (
	// maxPageChunkCount bounds the work of a page, whatever its request allows.
	maxPageChunkCount = 1 << 18
	// listedChunkWeight is how many chunks a listed one counts as. That bounds a page of the longest keys to 40 MiB.
	listedChunkWeight = 16
	// followerPageFactor lets a follower cover the leader's page although it has applied more parts.
	followerPageFactor  = 4
	maxVersionScanCount = 4096
)

// garbageCursor tells which contents have a garbage record, for contents in ascending order.
type garbageCursor struct {
	iterator  *pebble.Iterator
	recordKey []byte
	isValid   bool
}

// hasRecord takes the record key of a content in the part column, without a part number.
func (c *garbageCursor) hasRecord(prefix []byte) bool {
	if c.isValid && bytes.Compare(c.iterator.Key()[1:], prefix[1:]) < 0 {
		c.recordKey = append(append(c.recordKey[:0], byte(keys.ColumnGarbage)), prefix[1:]...)
		c.isValid = c.iterator.SeekGE(c.recordKey)
	}
	return c.isValid && bytes.Equal(c.iterator.Key()[1:], prefix[1:])
}

func (r *reader) openGarbageCursor(start []byte) (*garbageCursor, error) {
	lower, upper := r.span.GetBounds(keys.ColumnGarbage)
	iterator, err := r.iterator.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{LowerBound: lower, UpperBound: upper}})
	if err != nil {
		return nil, err
	}
	key, _ := r.parseRecordKey(nil, start)
	isValid := iterator.SeekGE(makeRecordKey(keys.ColumnGarbage, key, nil))
	return &garbageCursor{iterator: iterator, isValid: isValid}, iterator.Error()
}

// pageBuilder adds the chunks of parts to a page.
type pageBuilder struct {
	page      *pb.ReferencePage
	volumeIDs []uint64
	hashes    []chunkHash
	// recentIndexes has, by the low bits of a volume ID, 1 plus the index of the last of hashes with those bits.
	recentIndexes [256]int32
	// remainingCount is the number of chunks after which the page is full.
	remainingCount int
}

func makePosition(prefix []byte, partNumber uint32) []byte {
	return binary.BigEndian.AppendUint16(slices.Clip(prefix), uint16(partNumber))
}

func (b *pageBuilder) addPart(prefix []byte, part *partRecord, isGarbage bool) {
	index := uint32(0)
	for d := (packed.Decoder{Data: part.volumeIDs}); len(d.Data) > 0; index++ {
		volumeID := d.ReadVarint()
		if len(b.volumeIDs) == 0 {
			b.addHash(volumeID, object.HashChunk(part.writeID, index), isGarbage)
		} else if _, isListed := slices.BinarySearch(b.volumeIDs, volumeID); isListed && !isGarbage {
			b.page.Chunks = append(b.page.Chunks, &pb.ReferencedChunk{
				VolumeId: volumeID, Position: makePosition(prefix, part.number), WriteId: bytes.Clone(part.writeID[:]), Index: index,
			})
			b.remainingCount -= listedChunkWeight
		}
	}
	b.remainingCount -= max(1, int(index))
}

// chunkHash is the digest of some chunks of one volume.
type chunkHash struct {
	volumeID, hash uint64
	count          uint32
	isGarbage      bool
}

// addHash adds to a recent entry if it can, so that an image in few volumes leaves little to sort.
func (b *pageBuilder) addHash(volumeID, hash uint64, isGarbage bool) {
	index := &b.recentIndexes[uint8(volumeID)]
	if *index == 0 || b.hashes[*index-1].volumeID != volumeID || b.hashes[*index-1].isGarbage != isGarbage {
		b.hashes = append(b.hashes, chunkHash{volumeID: volumeID, isGarbage: isGarbage})
		*index = int32(len(b.hashes))
	}
	b.hashes[*index-1].count++
	b.hashes[*index-1].hash ^= hash
}

// sumHashes sorts hashes. That is cheaper than a map when a load balancer has spread each image over thousands of volumes.
func sumHashes(hashes []chunkHash) (digests []*pb.VolumeDigest) {
	const slabSize = 256
	slices.SortFunc(hashes, func(left, right chunkHash) int { return cmp.Compare(left.volumeID, right.volumeID) })
	var digest *pb.VolumeDigest
	var slab []pb.VolumeDigest
	for index, chunk := range hashes {
		if digest == nil || digest.VolumeId != chunk.volumeID {
			if len(slab) == 0 {
				slab = make([]pb.VolumeDigest, min(slabSize, len(hashes)-index))
			}
			digest, slab = &slab[0], slab[1:]
			digest.VolumeId, digests = chunk.volumeID, append(digests, digest)
		}
		if chunk.isGarbage {
			digest.GarbageCount += uint64(chunk.count)
			digest.GarbageDigest ^= chunk.hash
		} else {
			digest.ReferencedCount += uint64(chunk.count)
			digest.ReferencedDigest ^= chunk.hash
		}
	}
	return digests
}

func sortDigests(digests map[uint64]*pb.VolumeDigest) []*pb.VolumeDigest {
	return slices.SortedFunc(maps.Values(digests), func(left, right *pb.VolumeDigest) int {
		return cmp.Compare(left.VolumeId, right.VolumeId)
	})
}

// scanReferences relies on the floor being no newer than the records, as getChunkState does.
func (r *reader) scanReferences(request *pb.ScanReferences) *pb.ReferencePage {
	lower, upper := r.span.GetBounds(keys.ColumnPart)
	start := selectGreater(lower, request.Start)
	page := &pb.ReferencePage{
		End: start, RangeEndKey: r.span.End, FloorUptimeUs: r.getSettledFloor(), Recovery: r.state.Recovery,
		LastQuarantinedVolumeId: r.getLastQuarantinedVolumeID(),
	}
	end := selectLesser(upper, request.End)
	if request.MaxChunkCount == 0 || bytes.Compare(start, end) >= 0 {
		return page
	}
	garbage, err := r.openGarbageCursor(start)
	if r.recordFailure(err); garbage == nil {
		return page
	}
	builder := pageBuilder{
		page: page, volumeIDs: request.VolumeIds,
		remainingCount: int(min(request.MaxChunkCount, maxPageChunkCount)),
	}
	var part partRecord
	var prefix []byte
	var firstNumber, endNumber uint32
	var isGarbage, isEnded bool
	page.End = end
	visitPart := func(number uint32, record []byte) bool {
		switch {
		case number < firstNumber:
		case number >= endNumber:
			isEnded = true
		case builder.remainingCount <= 0:
			page.End, isEnded = makePosition(prefix, number), true
		default:
			r.decodePart(&part, number, record)
			builder.addPart(prefix, &part, isGarbage)
		}
		return !isEnded && r.err == nil
	}
	r.scanContents(start, func(contentPrefix []byte, scanParts func(partVisitor)) bool {
		prefix, isGarbage = contentPrefix, garbage.hasRecord(contentPrefix)
		firstNumber, endNumber = getNumberBound(prefix, start), getNumberBound(prefix, end)
		if endNumber == 0 {
			return false
		}
		if builder.remainingCount <= 0 {
			page.End = makePosition(prefix, 0)
			return false
		}
		remainingCount := builder.remainingCount
		scanParts(visitPart)
		// A reclaimed write leaves a content without parts, which costs as much as one with a part.
		builder.remainingCount = min(builder.remainingCount, remainingCount-1)
		return !isEnded
	})
	r.recordFailure(garbage.iterator.Close())
	page.Digests = sumHashes(builder.hashes)
	return page
}

// MakeFollowerScan returns the request with which another replica reads the positions of the leader's page.
func MakeFollowerScan(request *pb.ScanReferences, leaderPage *pb.ReferencePage) *pb.ScanReferences {
	return &pb.ScanReferences{
		Start: request.Start, End: leaderPage.End, VolumeIds: request.VolumeIds,
		MaxChunkCount: followerPageFactor * request.MaxChunkCount,
	}
}

// MergeReferencePages joins the pages that the replicas of a range have for the same positions, that of the leader first.
// A chunk is listed if any page lists it, and a digest is disputed unless all pages have the same referenced chunks. Replicas
// differ if one is damaged or has applied more commands, so a busy range might never agree on a whole page.
func MergeReferencePages(pages []*pb.ReferencePage) *pb.ReferencePage {
	leader := pages[0]
	merged := &pb.ReferencePage{
		End: leader.End, RangeEndKey: leader.RangeEndKey, FloorUptimeUs: leader.FloorUptimeUs, Recovery: leader.Recovery,
	}
	digests, agreeingCounts := map[uint64]*pb.VolumeDigest{}, map[uint64]int{}
	for _, page := range pages {
		merged.FloorUptimeUs = min(merged.FloorUptimeUs, page.FloorUptimeUs)
		merged.LastQuarantinedVolumeId = max(merged.LastQuarantinedVolumeId, page.LastQuarantinedVolumeId)
		merged.Chunks = append(merged.Chunks, page.Chunks...)
		for _, digest := range page.Digests {
			first := digests[digest.VolumeId]
			if first == nil {
				first = digest.CloneVT()
				digests[digest.VolumeId] = first
			}
			if first.ReferencedCount == digest.ReferencedCount && first.ReferencedDigest == digest.ReferencedDigest {
				agreeingCounts[digest.VolumeId]++
			}
		}
	}
	for volumeID, digest := range digests {
		digest.IsDisputed = agreeingCounts[volumeID] < len(pages)
	}
	merged.Digests = sortDigests(digests)
	slices.SortFunc(merged.Chunks, func(left, right *pb.ReferencedChunk) int {
		return cmp.Or(bytes.Compare(left.Position, right.Position), cmp.Compare(left.Index, right.Index),
			bytes.Compare(left.WriteId, right.WriteId), cmp.Compare(left.VolumeId, right.VolumeId))
	})
	merged.Chunks = slices.CompactFunc(merged.Chunks, (*pb.ReferencedChunk).EqualVT)
	return merged
}

// ParseReferencedChunk returns chunk with its owner.
func ParseReferencedChunk(chunk *pb.ReferencedChunk) (*pb.ChunkReference, error) {
	key, suffix, err := keys.ParseRecordKey(nil, chunk.Position)
	if err != nil || len(suffix) != partSuffixSize {
		return nil, object.NewError(object.InternalError, "position %x names no part", chunk.Position)
	}
	owner := &pb.ChunkOwner{RangeKey: key, ContentId: suffix[:object.IDSize], PartNumber: parsePartNumber(suffix)}
	return &pb.ChunkReference{Owner: owner, WriteId: chunk.WriteId, ChunkIndex: chunk.Index}, nil
}

// MakeFloorCommand returns the command that takes a range with the encoded state to the floor of request. AdvanceFloor is
// relative to the range's uptime, so the floor ends higher by as much as that uptime advances until the command applies.
func MakeFloorCommand(state []byte, request *pb.RaiseFloor) (*pb.Command, error) {
	decoded, err := DecodeState(state)
	if err != nil {
		return nil, err
	}
	advance := &pb.AdvanceFloor{LagUs: max(decoded.UptimeUs, request.Time.GetUptimeUs()) - request.FloorUptimeUs}
	return &pb.Command{Time: request.Time, Operation: &pb.Command_AdvanceFloor{AdvanceFloor: advance}}, nil
}

func (r *reader) findContentVersions(key keys.RangeKey, request *pb.FindContentVersions) *pb.QueryResult {
	isRequested := make(map[string]bool, len(request.ContentIds))
	for _, contentID := range request.ContentIds {
		isRequested[string(contentID)] = true
	}
	lower, upper := getKeyBounds(keys.ColumnVersion, key)
	suffixOffset := len(lower)
	if request.FirstSequence != 0 {
		suffix := makeVersionSuffix(request.FirstSequence)
		lower = append(lower, suffix[:]...)
	}
	result, versionCount := &pb.QueryResult{}, 0
	for recordKey, value := range r.scanRecords(lower, upper) {
		v := r.decodeVersion(recordKey[suffixOffset:], value)
		if versionCount == maxVersionScanCount {
			result.NextSequence = v.sequence
			break
		}
		versionCount++
		if !v.isDeleteMarker && isRequested[string(v.contentID[:])] {
			result.ContentVersions = append(result.ContentVersions, &pb.Version{Id: v.describeOutcome().Id, ContentId: v.contentID[:]})
		}
	}
	return result
}
