package volume

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

const maxDeletionsPerRequest = 4096

// DeleteChunks deletes chunks on every member that it can reach. It returns nil only if every
// member of the volume's current record has acknowledged. Absent chunks are no error.
func (c *Client) DeleteChunks(ctx context.Context, volumeID uint64, chunks []*pb.ChunkID) error {
	record, err := c.getRecord(ctx, volumeID)
	for err == nil {
		deleteErr := c.deleteOnMembers(ctx, record, chunks)
		// The record is read afterward, so a member that repair added meanwhile is not missed.
		previous := record
		if record, err = c.fetchRecord(ctx, volumeID); err == nil && slices.Equal(record.disks, previous.disks) {
			return deleteErr
		}
	}
	if errors.Is(err, errTombstone) {
		return nil // A recovery has lost the record of an emptied volume. A member that returns later is adopted and swept.
	}
	return err
}

func (c *Client) deleteOnMembers(ctx context.Context, record *volumeRecord, chunks []*pb.ChunkID) error {
	failures := make([]error, len(record.disks))
	var calls sync.WaitGroup
	for slot, disk := range record.disks {
		if disk == nil {
			continue
		}
		calls.Go(func() {
			for group := range slices.Chunk(chunks, maxDeletionsPerRequest) {
				request := &pb.DeleteShardsRequest{Member: record.getMemberID(slot), Chunks: group}
				if _, err := rpc.DeleteShards.Call(ctx, c.options.Client, disk.address, request); err != nil {
					failures[slot] = fmt.Errorf("delete chunks of volume %d on %s: %w", record.Id, disk.address, err)
					return
				}
			}
		})
	}
	calls.Wait()
	return errors.Join(failures...)
}
