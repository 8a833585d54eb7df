package nodes

import (
	"fmt"
	"slices"

	"github.com/rangestore/rangestore/internal/controller/rangeplanner"
	"github.com/rangestore/rangestore/internal/controller/referencescan"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// AcceptLoss lets a drain or a decommission that has begun end without the chunks that are known to be lost.
func (m *StateManager) AcceptLoss(request *pb.AcceptLoss) (*pb.AcceptedLoss, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	node, err := m.nodes.GetNode(request.GetName())
	if err != nil {
		return nil, err
	}
	if node.Report.Role != pb.NodeRole_NODE_ROLE_STORAGE {
		return &pb.AcceptedLoss{}, nil
	}
	if !rangeplanner.IsLeaving(node) && !slices.Contains(node.DrainingDiskIds, request.DiskId) {
		return nil, object.NewError(object.InvalidRequest, "node %q is not being decommissioned, and does not drain disk %016x",
			request.Name, request.DiskId)
	}
	chunks, chunkCount, err := m.volumes.AcceptLoss(node.Report.Address, request.DiskId)
	if err != nil {
		return nil, err
	}
	if chunkCount > 0 {
		m.term.LogAudit("loss accepted", "node", request.Name, "disk_id", fmt.Sprintf("%016x", request.DiskId), "chunk_count", chunkCount)
	}
	return describeLoss(chunks[:min(len(chunks), referencescan.MaxLostChunkCount)], chunkCount), nil
}

func describeLoss(chunks []referencescan.LostChunk, chunkCount uint64) *pb.AcceptedLoss {
	loss := &pb.AcceptedLoss{ChunkCount: chunkCount, NamedChunkCount: uint64(len(chunks))}
	isNamed := map[[object.IDSize]byte]bool{}
	for _, chunk := range chunks {
		if !isNamed[chunk.ContentID] {
			isNamed[chunk.ContentID] = true
			loss.Contents = append(loss.Contents, &pb.LostContent{
				BucketId: chunk.BucketID, Key: []byte(chunk.Key), ContentId: chunk.ContentID[:], Versions: chunk.Versions,
			})
		}
	}
	return loss
}
