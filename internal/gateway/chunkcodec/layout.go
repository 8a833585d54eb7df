package chunkcodec

import (
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// DescribeCiphertext returns a part without encryption whose bytes are the stored form of an encrypted one.
func DescribeCiphertext(part *pb.Part) *pb.Part {
	stored := &pb.Part{Number: part.Number, WriteId: part.WriteId, VolumeIds: part.VolumeIds}
	for offset := int64(0); offset < part.Size; {
		_, size, _ := LocateChunk(part, offset)
		stored.ChunkSizes = append(stored.ChunkSizes, uint32(GetEncryptedSize(size)))
		stored.Size, offset = stored.Size+int64(GetEncryptedSize(size)), offset+int64(size)
	}
	return stored
}

// LocateChunk returns the chunk that holds the byte at partOffset, and that byte's offset in it.
func LocateChunk(part *pb.Part, partOffset int64) (index, size, offset int) {
	if len(part.ChunkSizes) == 0 {
		start := partOffset / object.ChunkSize * object.ChunkSize
		return int(start / object.ChunkSize), int(min(object.ChunkSize, part.Size-start)), int(partOffset - start)
	}
	for ; partOffset >= int64(part.ChunkSizes[index]); index++ {
		partOffset -= int64(part.ChunkSizes[index])
	}
	return index, int(part.ChunkSizes[index]), int(partOffset)
}

// ValidateChunks fails unless the chunks of part cover its size.
func ValidateChunks(part *pb.Part) error {
	chunkCount, coveredSize := int((part.Size+object.ChunkSize-1)/object.ChunkSize), part.Size
	if len(part.ChunkSizes) > 0 {
		chunkCount, coveredSize = len(part.ChunkSizes), 0
		for _, size := range part.ChunkSizes {
			coveredSize += int64(size)
		}
	}
	if len(part.WriteId) != object.IDSize || len(part.VolumeIds) != chunkCount || coveredSize != part.Size {
		return object.NewError(object.InternalError, "part %d of %d bytes has write ID %x and %d chunks",
			part.Number, part.Size, part.WriteId, len(part.VolumeIds))
	}
	return nil
}
