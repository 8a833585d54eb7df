package objectstate

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func isValidReference(chunk *pb.ChunkReference) bool {
	owner := chunk.GetOwner()
	return len(chunk.GetWriteId()) == object.IDSize && len(owner.GetContentId()) == object.IDSize &&
		owner.PartNumber >= 1 && owner.PartNumber <= object.MaxPartCount
}

// makeMovedChunkID returns the ID of the garbage record that owns chunk in the volume that it has left.
func makeMovedChunkID(chunk *pb.ChunkReference, volumeID uint64) []byte {
	address := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(bytes.Clone(chunk.WriteId), volumeID), chunk.ChunkIndex)
	digest := sha256.Sum256(address)
	return digest[:object.IDSize]
}

// moveChunk changes nothing but the chunk's volume ID, and leaves its former address to a garbage record.
func (t *transaction) moveChunk(request *pb.MoveChunk) error {
	chunk := request.Chunk
	if !isValidReference(chunk) || !bytes.Equal(chunk.Owner.RangeKey, t.key) || request.TargetVolumeId == 0 {
		return object.NewError(object.InvalidArgument, "chunk %v or target volume %d is invalid for key %s",
			chunk, request.TargetVolumeId, t.key)
	}
	contentID := identifier(chunk.Owner.ContentId)
	part, found := t.openParts(t.key, contentID).getPart(chunk.Owner.PartNumber)
	volumeIDs := part.getVolumeIDs()
	if !found || part.writeID != object.WriteID(chunk.WriteId) || uint64(chunk.ChunkIndex) >= uint64(len(volumeIDs)) {
		return object.NewError(object.Conflict, "no part has chunk %x/%d", chunk.WriteId, chunk.ChunkIndex)
	}
	currentID := volumeIDs[chunk.ChunkIndex]
	volumeIDs[chunk.ChunkIndex] = request.TargetVolumeId
	record := part.encodeWithVolumeIDs(volumeIDs) // The next read invalidates part.
	switch {
	case currentID == request.TargetVolumeId:
		return nil
	case currentID != request.SourceVolumeId:
		return object.NewError(object.Conflict, "the chunk is in volume %d, expected %d", currentID, request.SourceVolumeId)
	case request.ReencodingUptimeUs < t.state.FloorUptimeUs:
		return object.NewError(object.Conflict, "the re-encoding began at uptime %d µs, before the commit floor at %d µs",
			request.ReencodingUptimeUs, t.state.FloorUptimeUs)
	case t.hasRecord(keys.ColumnGarbage, t.key, contentID[:]):
		// The reclaimer may have read the addresses already, and would miss the new one.
		return object.NewError(object.Conflict, "content %x is being reclaimed", contentID)
	}
	t.replacePart(contentID, chunk.Owner.PartNumber, record)
	t.setMessage(keys.ColumnGarbage, t.key, makeMovedChunkID(chunk, currentID), &pb.GarbageRecord{
		CreatedUptimeUs: t.now.latestUptime,
		MovedChunk:      &pb.MovedChunk{VolumeId: currentID, WriteId: chunk.WriteId, Index: chunk.ChunkIndex},
	})
	t.state.GarbageWriteCount++
	return nil
}

// encodeWithVolumeIDs returns a new record that differs from p only in its volume IDs, whichever format p has.
func (p *partRecord) encodeWithVolumeIDs(volumeIDs []uint64) []byte {
	var suffix []byte
	if p.sequence != 0 {
		suffix = binary.AppendUvarint(nil, p.sequence)
	}
	record := bytes.Clone(p.encoded[:len(p.encoded)-len(suffix)-len(p.volumeIDs)])
	for _, volumeID := range volumeIDs {
		record = binary.AppendUvarint(record, volumeID)
	}
	return append(record, suffix...)
}
