package referencescan

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/slotset"
)

// maxLookupCount bounds the chunks of one request, each of which may cost a member one seek.
const maxLookupCount = 512

func (s *scan) listListedVolumeIDs() (volumeIDs []uint64) {
	for index := range s.volumes {
		if s.volumes[index].isListed {
			volumeIDs = append(volumeIDs, s.requests[index].Volume.Id)
		}
	}
	slices.Sort(volumeIDs)
	return volumeIDs
}

// lookUpChunks is the second pass. Afterward, a member that has answered every lookup and lacked no chunk is complete.
func (s *scan) lookUpChunks(ctx context.Context) error {
	volumeIDs := s.listListedVolumeIDs()
	err := s.runStep(ctx, "looking up the chunks of the ranges", len(s.spans), s.getPageConcurrency(),
		func(ctx context.Context, index int) error { return s.lookUpSpan(ctx, s.spans[index], volumeIDs) })
	if err != nil {
		return err
	}
	for index, v := range s.volumes {
		if result := &s.report.Results[index]; result.IsSealed {
			result.CompleteSlots = (v.matchingSlots | v.lookupSlots) &^ result.IncompleteSlots
		}
	}
	return nil
}

// lookUpSpan first reads each page as digests, which name its volumes. So no request grows with volumeIDs.
func (s *scan) lookUpSpan(ctx context.Context, covered *span, volumeIDs []uint64) error {
	var batch []*pb.ReferencedChunk
	collectChunks := func(_ []byte, page *pb.ReferencePage) error {
		batch = append(batch, page.Chunks...)
		if len(batch) < s.lookupBatchSize {
			return nil
		}
		full := batch
		batch = nil
		return s.lookUpBatch(ctx, full)
	}
	listChunks := func(start []byte, page *pb.ReferencePage) error {
		var presentIDs []uint64
		for _, summed := range page.Digests {
			if _, isListed := slices.BinarySearch(volumeIDs, summed.VolumeId); isListed {
				presentIDs = append(presentIDs, summed.VolumeId)
			}
		}
		if len(presentIDs) == 0 {
			return nil
		}
		return s.readPages(ctx, covered, start, page.End, presentIDs, collectChunks)
	}
	for _, pages := range covered.extents {
		index, _ := slices.BinarySearch(volumeIDs, pages.minVolumeID)
		if index == len(volumeIDs) || volumeIDs[index] > pages.maxVolumeID {
			continue
		}
		if err := s.readPages(ctx, covered, pages.start, pages.end, nil, listChunks); err != nil {
			return err
		}
	}
	return s.lookUpBatch(ctx, batch)
}

// lookUpBatch takes chunks in key order. A range can name thousands of volumes, so the readers of pages share callCount lookups.
func (s *scan) lookUpBatch(ctx context.Context, chunks []*pb.ReferencedChunk) error {
	byVolumeID := map[uint64][]*pb.ReferencedChunk{}
	for _, chunk := range chunks {
		byVolumeID[chunk.VolumeId] = append(byVolumeID[chunk.VolumeId], chunk)
	}
	volumeIDs := slices.Sorted(maps.Keys(byVolumeID))
	return runConcurrently(ctx, len(volumeIDs), s.callCount/s.getPageConcurrency(), func(ctx context.Context, index int) error {
		for request := range slices.Chunk(byVolumeID[volumeIDs[index]], maxLookupCount) {
			if err := s.lookUpVolumeChunks(ctx, s.indexByVolumeID[volumeIDs[index]], request); err != nil {
				return err
			}
		}
		return nil
	})
}

// missingChunk was referenced before the lookup, and some members lack it.
type missingChunk struct {
	reference    *pb.ChunkReference
	lackingSlots slotset.Set
	isLost       bool
}

func (s *scan) lookUpVolumeChunks(ctx context.Context, volumeIndex int, chunks []*pb.ReferencedChunk) error {
	record, v, result := s.requests[volumeIndex].Volume, &s.volumes[volumeIndex], &s.report.Results[volumeIndex]
	s.mutex.Lock()
	askedSlots := v.lookupSlots
	s.mutex.Unlock()
	holders, answered, absent := s.findHolders(ctx, record, askedSlots, chunks)
	if err := ctx.Err(); err != nil {
		return err
	}
	s.mutex.Lock()
	v.lookupSlots &^= askedSlots &^ answered
	result.IncompleteSlots |= absent
	result.ReferencedCount += uint64(len(chunks))
	knownIncomplete := result.IncompleteSlots
	s.mutex.Unlock()

	var missing []missingChunk
	for index, chunk := range chunks {
		lackingSlots := answered &^ holders[index]
		isLost := (holders[index] | v.matchingSlots).GetCount() < int(record.Code.GetDataCount())
		if !isLost && lackingSlots&^knownIncomplete == 0 {
			continue
		}
		reference, err := objectstate.ParseReferencedChunk(chunk)
		if err != nil {
			return err
		}
		missing = append(missing, missingChunk{reference, lackingSlots, isLost})
	}
	return s.confirmMissingChunks(ctx, volumeIndex, missing)
}

// findHolders returns, for each chunk, the slots among answered that have an intact shard.
func (s *scan) findHolders(ctx context.Context, record *pb.Volume, slots slotset.Set, chunks []*pb.ReferencedChunk,
) (holders []slotset.Set, answered, absent slotset.Set) {
	ids := make([]*pb.ChunkID, len(chunks))
	for index, chunk := range chunks {
		ids[index] = &pb.ChunkID{WriteId: chunk.WriteId, Index: chunk.Index}
	}
	isIntact := make([][]bool, len(record.Members))
	answered, absent = s.members.callSlots(ctx, record, slots,
		func(ctx context.Context, slot int, address string, member *pb.MemberID) error {
			response, err := s.Members.FindShards(ctx, address, &pb.FindShardsRequest{Member: member, Chunks: ids})
			isIntact[slot] = response.GetIsIntact()
			if err == nil && len(isIntact[slot]) != len(ids) {
				return fmt.Errorf("FindShards returned %d answers for %d chunks", len(isIntact[slot]), len(ids))
			}
			return err
		})
	holders = make([]slotset.Set, len(chunks))
	for slot := range answered.ListSlots() {
		for index := range chunks {
			if isIntact[slot][index] {
				holders[index] |= 1 << slot
			}
		}
	}
	return holders, answered, absent
}

// confirmMissingChunks ignores the chunks that were deleted or moved since they were listed, which the members may have reclaimed.
func (s *scan) confirmMissingChunks(ctx context.Context, volumeIndex int, missing []missingChunk) error {
	record := s.requests[volumeIndex].Volume
	for len(missing) > 0 {
		check := &pb.CheckChunks{VolumeId: record.Id, ReencodingUptimeUs: record.ReencodingUptimeUs}
		for _, chunk := range missing {
			check.Chunks = append(check.Chunks, chunk.reference)
		}
		var states []pb.ChunkState
		err := s.progress.retryOperation(ctx, func() error {
			query := &pb.Query{Operation: &pb.Query_CheckChunks{CheckChunks: check}}
			result, err := s.Ranges.Query(ctx, check.Chunks[0].Owner.RangeKey, query)
			states = result.GetChunkStates()
			if err == nil && (len(states) == 0 || len(states) > len(missing)) {
				return fmt.Errorf("CheckChunks returned %d states for %d chunks of volume %d", len(states), len(missing), record.Id)
			}
			return err
		})
		if err != nil {
			return err
		}
		for index, state := range states {
			if state == pb.ChunkState_CHUNK_STATE_REFERENCED {
				s.recordMissingChunk(volumeIndex, missing[index])
			}
		}
		missing = missing[len(states):]
	}
	return nil
}

func (s *scan) recordMissingChunk(volumeIndex int, chunk missingChunk) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	result := &s.report.Results[volumeIndex]
	result.IncompleteSlots |= chunk.lackingSlots
	if !chunk.isLost {
		return
	}
	result.LostCount++
	result.LostDigest += object.HashChunk(object.WriteID(chunk.reference.WriteId), chunk.reference.ChunkIndex)
	if len(s.report.LostChunks) == MaxLostChunkCount {
		return
	}
	owner := chunk.reference.Owner
	bucketID, key, _ := keys.RangeKey(owner.RangeKey).ParseObjectKey()
	s.report.LostChunks = append(s.report.LostChunks, LostChunk{
		VolumeID: s.requests[volumeIndex].Volume.Id, WriteID: object.WriteID(chunk.reference.WriteId),
		Index: chunk.reference.ChunkIndex, BucketID: bucketID, Key: string(key),
		ContentID: [object.IDSize]byte(owner.ContentId), PartNumber: owner.PartNumber,
	})
}

func compareKeys(left, right LostChunk) int {
	return cmp.Or(cmp.Compare(left.BucketID, right.BucketID), cmp.Compare(left.Key, right.Key))
}

// findLostVersions reads the versions of each key with a lost chunk once. Several versions may share a content.
func (s *scan) findLostVersions(ctx context.Context) error {
	lost := s.report.LostChunks
	slices.SortFunc(lost, func(left, right LostChunk) int {
		return cmp.Or(compareKeys(left, right), bytes.Compare(left.ContentID[:], right.ContentID[:]),
			cmp.Compare(left.PartNumber, right.PartNumber), cmp.Compare(left.Index, right.Index))
	})
	var groups [][]LostChunk
	for start, index := 0, 1; index <= len(lost); index++ {
		if index == len(lost) || compareKeys(lost[start], lost[index]) != 0 {
			groups, start = append(groups, lost[start:index]), index
		}
	}
	return s.runStep(ctx, "finding the versions of the keys with lost chunks", len(groups), s.getPageConcurrency(),
		func(ctx context.Context, index int) error { return s.findKeyVersions(ctx, groups[index]) })
}

func (s *scan) findKeyVersions(ctx context.Context, chunks []LostChunk) error {
	key, request := keys.MakeObjectKey(chunks[0].BucketID, chunks[0].Key), &pb.FindContentVersions{}
	for index := range chunks {
		request.ContentIds = append(request.ContentIds, chunks[index].ContentID[:])
	}
	request.ContentIds = slices.CompactFunc(request.ContentIds, bytes.Equal)
	for {
		var result *pb.QueryResult
		err := s.progress.retryOperation(ctx, func() (err error) {
			result, err = s.Ranges.FindContentVersions(ctx, key, request)
			return err
		})
		if err != nil {
			return err
		}
		for _, version := range result.ContentVersions {
			for index := range chunks {
				if bytes.Equal(chunks[index].ContentID[:], version.ContentId) {
					chunks[index].Versions = append(chunks[index].Versions, version.Id)
				}
			}
		}
		if result.NextSequence == 0 {
			return nil
		}
		request.FirstSequence = result.NextSequence
	}
}
