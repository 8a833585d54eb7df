package objectstate

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// Limits of one GarbagePage. They also bound the apply time of the RemoveGarbage that follows.
const (
	maxGarbageScanCount  = 4096
	maxGarbageDueCount   = 512
	maxGarbageChunkCount = 16384
)

func (r *reader) isBehindFloor(writeID object.WriteID) bool {
	return writeID.GetStartUptime() < r.state.FloorUptimeUs
}

// checkFloor reports an unknown outcome, because the fence of a committed write may have expired.
func (r *reader) checkFloor(writeID object.WriteID) error {
	if r.isBehindFloor(writeID) {
		return object.NewError(object.ServiceUnavailable, "the write began at uptime %d µs, before the commit floor at %d µs",
			writeID.GetStartUptime(), r.state.FloorUptimeUs)
	}
	return r.checkReconciled() // A recovered floor may be too low.
}

func (t *transaction) advanceFloor(lag int64) error {
	if lag <= 0 {
		return object.NewError(object.InvalidArgument, "commit floor lag %d µs is not positive", lag)
	}
	t.state.FloorUptimeUs = max(t.state.FloorUptimeUs, t.now.uptime-lag)
	return nil
}

// addFence makes every later command with writeID return outcome, until the floor passes it.
func (t *transaction) addFence(key keys.RangeKey, writeID object.WriteID, outcome *pb.Outcome) {
	if !t.isBehindFloor(writeID) {
		t.setOutcomeRecord(key, kindFence, writeID[:], &pb.OutcomeRecord{Outcome: outcome})
	}
}

func (t *transaction) addGarbage(key keys.RangeKey, id identifier, encodedPart []byte) {
	t.setMessage(keys.ColumnGarbage, key, id[:], &pb.GarbageRecord{CreatedUptimeUs: t.now.latestUptime, Part: encodedPart})
	t.state.GarbageWriteCount++
}

// discardWrite fences a write that no part record references, and turns its chunks into garbage.
func (t *transaction) discardWrite(writeID object.WriteID, encodedPart []byte, outcome *pb.Outcome) {
	t.addFence(t.key, writeID, outcome)
	t.addGarbage(t.key, writeID, encodedPart)
}

// discardVersionContent leaves the part records in place, for GETs in progress and for the reclaimer.
// The parts of an upload need no fences, because the upload never reopens. The fence of a PutObject holds its
// outcome, so it is written when that version goes, even if another shares the content.
func (t *transaction) discardVersionContent(key keys.RangeKey, v *version) {
	if v.partCount == 0 && !v.details.IsRestored {
		t.addFence(key, v.contentID, &pb.Outcome{Version: v.describeOutcome(), Versioning: t.getBucket().GetVersioning()})
	}
	switch {
	case !t.releaseContent(key, v.contentID):
	// A secondary lists the parts of a removed version, even of an empty one.
	case v.partCount == 0 && v.size == 0 && (t.version < clusterversion.Version6 || !object.HasPeer(t.getBucket().GetLink())):
		t.deletePartRecord(key, v.contentID, 1)
	default:
		t.addGarbage(key, v.contentID, nil)
	}
}

func (r *reader) getGarbage(key keys.RangeKey, id []byte) *pb.GarbageRecord {
	value, found := r.getRecord(keys.ColumnGarbage, key, id)
	if !found {
		return nil
	}
	record := &pb.GarbageRecord{}
	r.decodeMessage(record, value)
	return record
}

func (t *transaction) removeGarbage(request *pb.RemoveGarbage) {
	for _, target := range request.Records {
		if !t.span.Contains(target.RangeKey) {
			continue
		}
		record := t.getGarbage(target.RangeKey, target.Id)
		if record == nil {
			continue
		}
		quarantinedWrites := t.listQuarantinedWrites(target, record)
		t.deleteRecord(keys.ColumnGarbage, target.RangeKey, target.Id)
		if len(record.Part) == 0 && record.MovedChunk == nil {
			contentID := identifier(target.Id)
			first, found := t.openParts(target.RangeKey, contentID).getPart(1)
			isPut := found && first.writeID == contentID
			if request.TombstoneLifetimeUs > 0 && !t.predatesVersion4() && !isPut {
				t.addUploadTombstone(target.RangeKey, contentID, request.TombstoneLifetimeUs)
			}
			t.deleteContent(target.RangeKey, contentID, isPut)
		}
		for _, writeID := range quarantinedWrites {
			t.markReclaimed(target.RangeKey, writeID)
		}
	}
}

// addUploadTombstone keeps reclaimed parts from looking like writes in progress, which repair would copy back from a member
// that has missed their deletion. A PutObject has a fence instead.
func (t *transaction) addUploadTombstone(key keys.RangeKey, contentID identifier, lifetime int64) {
	t.setOutcomeRecord(key, kindTombstone, contentID[:], &pb.OutcomeRecord{ExpiryUptimeUs: t.now.latestUptime + lifetime})
}

// ChunkAddress locates the bytes of one chunk.
type ChunkAddress struct {
	VolumeID uint64
	WriteID  object.WriteID
	Index    uint32
}

// Garbage is a garbage record and its chunks. Once they are deleted, pb.RemoveGarbage drops the record.
type Garbage struct {
	ID            *pb.GarbageID
	CreatedUptime int64
	Chunks        []ChunkAddress
}

// ComputeDigest returns a value that is equal on two replicas only if both would delete the same chunks at the same time.
func (g *Garbage) ComputeDigest() []byte {
	encoded := binary.BigEndian.AppendUint64(nil, uint64(g.CreatedUptime))
	for _, chunk := range g.Chunks {
		encoded = binary.BigEndian.AppendUint64(append(encoded, chunk.WriteID[:]...), chunk.VolumeID)
		encoded = binary.BigEndian.AppendUint32(encoded, chunk.Index)
	}
	digest := sha256.Sum256(encoded)
	return digest[:]
}

// GarbagePage is a bounded part of the garbage column.
type GarbagePage struct {
	Due []Garbage
	// WaitingCount counts the scanned records that are not due, and OldestWaitingUptime is their
	// earliest creation uptime, or math.MaxInt64.
	WaitingCount        int
	OldestWaitingUptime int64
	// NextCursor continues the scan; nil at the end of the range.
	NextCursor []byte
}

// ScanGarbage reads one page of garbage records from cursor, which is nil at first. A record is due
// if it was created at or before dueUptime. view may be stale, because garbage never becomes live.
func ScanGarbage(view statemachine.View, cursor []byte, dueUptime int64) (GarbagePage, error) {
	page := GarbagePage{OldestWaitingUptime: math.MaxInt64}
	r, err := newViewReader(view)
	if err != nil {
		return page, err
	}
	var records recordList
	lower, upper := r.span.GetBounds(keys.ColumnGarbage)
	for recordKey, value := range r.scanRecords(selectGreater(lower, cursor), upper) {
		if records.getCount() == maxGarbageScanCount {
			page.NextCursor = bytes.Clone(recordKey)
			break
		}
		records.addRecord(recordKey, value)
	}
	chunkCount := 0
	for recordKey, value := range records.iterateRecords {
		if len(page.Due) == maxGarbageDueCount || chunkCount >= maxGarbageChunkCount {
			page.NextCursor = recordKey
			break
		}
		var record pb.GarbageRecord
		if r.decodeMessage(&record, value); record.CreatedUptimeUs > dueUptime {
			page.WaitingCount++
			page.OldestWaitingUptime = min(page.OldestWaitingUptime, record.CreatedUptimeUs)
			continue
		}
		garbage := r.collectChunks(recordKey, &record)
		page.Due, chunkCount = append(page.Due, garbage), chunkCount+len(garbage.Chunks)
	}
	return page, r.releaseView()
}

func (r *reader) collectChunks(recordKey []byte, record *pb.GarbageRecord) Garbage {
	key, id := r.parseRecordKey(nil, recordKey)
	garbage := Garbage{ID: &pb.GarbageID{RangeKey: key, Id: id}, CreatedUptime: record.CreatedUptimeUs}
	addChunks := func(part *partRecord) bool {
		for index, volumeID := range part.getVolumeIDs() {
			garbage.Chunks = append(garbage.Chunks, ChunkAddress{VolumeID: volumeID, WriteID: part.writeID, Index: uint32(index)})
		}
		return true
	}
	moved := record.MovedChunk
	r.checkDecoded(len(id) == object.IDSize && (moved == nil || len(moved.WriteId) == object.IDSize), "garbage", recordKey)
	switch {
	case r.err != nil:
	case moved != nil:
		garbage.Chunks = []ChunkAddress{{VolumeID: moved.VolumeId, WriteID: object.WriteID(moved.WriteId), Index: moved.Index}}
	case len(record.Part) == 0:
		r.openParts(key, identifier(id)).scanParts(1, addChunks)
	default:
		var part partRecord
		r.decodePart(&part, 0, record.Part)
		addChunks(&part)
	}
	return garbage
}

func (r *reader) checkGarbage(request *pb.CheckGarbage) *pb.QueryResult {
	result := &pb.QueryResult{}
	for _, id := range request.Records {
		if !r.span.Contains(id.RangeKey) {
			break
		}
		var digest []byte
		if record := r.getGarbage(id.RangeKey, id.Id); record != nil {
			garbage := r.collectChunks(makeRecordKey(keys.ColumnGarbage, id.RangeKey, id.Id), record)
			digest = garbage.ComputeDigest()
		}
		result.GarbageDigests = append(result.GarbageDigests, digest)
	}
	return result
}

func (r *reader) checkChunks(request *pb.CheckChunks) *pb.QueryResult {
	result := &pb.QueryResult{}
	for _, chunk := range request.Chunks {
		if !r.span.Contains(chunk.Owner.GetRangeKey()) {
			break
		}
		result.ChunkStates = append(result.ChunkStates, r.getChunkState(request, chunk))
	}
	return result
}

// getChunkState relies on the floor being no newer than the records: a write or a move that the floor refuses
// cannot have committed after they were read.
func (r *reader) getChunkState(request *pb.CheckChunks, chunk *pb.ChunkReference) pb.ChunkState {
	if !isValidReference(chunk) {
		return pb.ChunkState_CHUNK_STATE_UNDECIDED
	}
	state, reencodingUptime := r.getWriteState(request.VolumeId, chunk), request.ReencodingUptimeUs
	switch {
	case state != pb.ChunkState_CHUNK_STATE_RECLAIMABLE:
		return state
	case reencodingUptime != 0 && reencodingUptime >= r.state.FloorUptimeUs,
		r.hasRecord(keys.ColumnGarbage, chunk.Owner.RangeKey, makeMovedChunkID(chunk, request.VolumeId)):
		return pb.ChunkState_CHUNK_STATE_UNDECIDED
	// A lost move matters only while its part exists. The write's own start decides whether its commit may be lost too.
	// Before cluster version 6 the part is ignored, because the answer is compared with those of earlier releases.
	case reencodingUptime != 0 && r.isQuarantined(request.VolumeId, reencodingUptime) &&
		(r.state.FormatVersion < clusterversion.Version6 || r.hasPartOfWrite(chunk)):
		return pb.ChunkState_CHUNK_STATE_QUARANTINED
	}
	return state
}

func (r *reader) hasPartOfWrite(chunk *pb.ChunkReference) bool {
	part, found := r.openParts(chunk.Owner.RangeKey, identifier(chunk.Owner.ContentId)).getPart(chunk.Owner.PartNumber)
	return found && part.writeID == object.WriteID(chunk.WriteId)
}

// getWriteState is getChunkState without regard to MoveChunk.
func (r *reader) getWriteState(volumeID uint64, chunk *pb.ChunkReference) pb.ChunkState {
	owner := chunk.Owner
	writeID := object.WriteID(chunk.WriteId)
	parts := r.openParts(owner.RangeKey, identifier(owner.ContentId))
	if part, found := parts.getPart(owner.PartNumber); found && part.writeID == writeID {
		volumeIDs := part.getVolumeIDs()
		switch {
		case uint64(chunk.ChunkIndex) >= uint64(len(volumeIDs)) || volumeIDs[chunk.ChunkIndex] != volumeID:
			// The write has committed with another address, and commits only once.
			return pb.ChunkState_CHUNK_STATE_RECLAIMABLE
		case r.hasRecord(keys.ColumnGarbage, owner.RangeKey, owner.ContentId):
			return pb.ChunkState_CHUNK_STATE_UNDECIDED
		default:
			return pb.ChunkState_CHUNK_STATE_REFERENCED
		}
	}
	if r.hasRecord(keys.ColumnGarbage, owner.RangeKey, chunk.WriteId) || r.isWriteDelegated(owner.RangeKey, writeID) {
		return pb.ChunkState_CHUNK_STATE_UNDECIDED
	}
	isBehindFloor, isQuarantined := r.isBehindFloor(writeID), r.isQuarantined(volumeID, writeID.GetStartUptime())
	switch {
	case isQuarantined && r.isMarkedReclaimed(owner.RangeKey, writeID):
		return pb.ChunkState_CHUNK_STATE_RECLAIMABLE
	case isQuarantined && isBehindFloor:
		return pb.ChunkState_CHUNK_STATE_QUARANTINED
	case isBehindFloor || r.hasRecord(keys.ColumnToken, owner.RangeKey, makeTokenSuffix(kindFence, chunk.WriteId)),
		!isQuarantined && r.hasRecord(keys.ColumnToken, owner.RangeKey, makeTokenSuffix(kindTombstone, owner.ContentId)):
		return pb.ChunkState_CHUNK_STATE_RECLAIMABLE
	default:
		return pb.ChunkState_CHUNK_STATE_UNDECIDED
	}
}
