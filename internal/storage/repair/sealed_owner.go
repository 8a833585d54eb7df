package repair

import (
	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// openOwners sets the reference of each chunk whose owner is authentic, and returns the number of the others.
func (w *Worker) openOwners(record *pb.Volume, chunks []*listedChunk) (failureCount int, err error) {
	key := w.options.GetKey()
	for _, chunk := range chunks {
		stored := chunk.header.Chunk
		if len(stored.Owner.SealedRangeKey) == 0 {
			chunk.reference = stored
		} else if key == nil {
			return 0, object.NewError(object.ServiceUnavailable, "node %s has not received the cluster key yet", w.address)
		} else if owner, err := key.OpenOwner(stored.WriteId, stored.Owner); err == nil {
			chunk.reference = &pb.ChunkReference{Owner: owner, WriteId: stored.WriteId, ChunkIndex: stored.ChunkIndex}
		} else if failureCount++; failureCount == 1 {
			w.options.Logger.Error("keeping a chunk whose shard header fails authentication", "volume_id", record.Id, "error", err)
		}
	}
	return failureCount, nil
}

// sealHeader returns the header for a new shard of a chunk. It has no object key in plain text.
func (w *Worker) sealHeader(header *pb.ShardHeader) *pb.ShardHeader {
	key, chunk := w.options.GetKey(), header.Chunk
	if key == nil || keys.RangeKey(chunk.GetOwner().GetRangeKey()).GetSpace() != keys.SpaceObject {
		return header
	}
	sealed := header.CloneVT()
	clusterkey.SealOwner(key.GetActiveKey().NewPartCipher(object.WriteID(chunk.WriteId)), sealed.Chunk.Owner)
	return sealed
}
