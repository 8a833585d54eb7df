package volume

import (
	"context"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

const (
	reportTimeout = 10 * time.Second
	// maxReportCount bounds the reports in progress. A later read repeats one that is dropped.
	maxReportCount = 16
)

// CheckMissingShard has a member record the chunk of a header as damaged, if it lacks the chunk although its owner references
// it. The request has no payload.
var CheckMissingShard = rpc.NewMethod[pb.WriteShardRequest, pb.Empty](146, rpc.LaneBackground)

// ReportUnreadableChunk tells the members of a volume in the background that a chunk has too few shards. A member notices damage
// by itself, but not a shard that it has never had.
func (c *Client) ReportUnreadableChunk(address ChunkAddress, owner *pb.ChunkOwner) {
	if c.reportCount.Add(1) > maxReportCount {
		c.reportCount.Add(-1)
		return
	}
	chunk := &pb.ChunkReference{Owner: owner.CloneVT(), WriteId: address.WriteID[:], ChunkIndex: address.Index}
	go func() {
		defer c.reportCount.Add(-1)
		ctx, cancel := context.WithTimeout(c.ctx, reportTimeout)
		defer cancel()
		record, err := c.getRecord(ctx, address.VolumeID)
		if err != nil {
			return
		}
		var calls sync.WaitGroup
		for slot, disk := range record.disks {
			if disk != nil {
				request := &pb.WriteShardRequest{Member: record.getMemberID(slot), Header: &pb.ShardHeader{Chunk: chunk, ChunkSize: uint32(address.Size)}}
				calls.Go(func() { _, _ = CheckMissingShard.Call(ctx, c.options.Client, disk.address, request) }) // One member suffices.
			}
		}
		calls.Wait()
	}()
}
