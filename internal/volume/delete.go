package volume

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

const maxDeletionsPerRequest = 4096

// DeleteChunks deletes chunks on every member that it can reach. It returns nil only if every
// member of the volume's current record has acknowledged. Absent chunks are no error. That includes
// the former members, from which repair would otherwise copy the chunks back.
func (c *Client) DeleteChunks(ctx context.Context, volumeID uint64, chunks []*pb.ChunkID) error {
	record, err := c.getRecord(ctx, volumeID)
	for err == nil {
		deleteErr := c.deleteOnMembers(ctx, record, chunks)
		// The record is read afterward, so a member that repair added meanwhile is not missed.
		previous := record
		record, err = c.fetchRecord(ctx, volumeID)
		if err == nil && slices.EqualFunc(record.listHolders(), previous.listHolders(), (*pb.VolumeMember).EqualVT) {
			return deleteErr
		}
	}
	if errors.Is(err, errTombstone) {
		return nil // A recovery has lost the record of an emptied volume. A member that returns later is adopted and swept.
	}
	return err
}

// listHolders returns the members and the former members.
func (r *volumeRecord) listHolders() []*pb.VolumeMember {
	return slices.DeleteFunc(slices.Concat(r.Members, r.FormerMembers), func(member *pb.VolumeMember) bool { return member.DiskId == 0 })
}

func (c *Client) deleteOnMembers(ctx context.Context, record *volumeRecord, chunks []*pb.ChunkID) error {
	holders := record.listHolders()
	failures := make([]error, len(holders))
	var calls sync.WaitGroup
	for index, holder := range holders {
		calls.Go(func() {
			err := c.deleteOnMember(ctx, holder.Address, &pb.MemberID{DiskId: holder.DiskId, VolumeId: record.Id}, chunks)
			isFormer := index >= len(holders)-len(record.FormerMembers)
			if err != nil && (!isFormer || !errors.Is(err, object.NoSuchMember)) {
				failures[index] = fmt.Errorf("delete chunks of volume %d on %s: %w", record.Id, holder.Address, err)
			}
		})
	}
	calls.Wait()
	return errors.Join(failures...)
}

func (c *Client) deleteOnMember(ctx context.Context, address string, member *pb.MemberID, chunks []*pb.ChunkID) error {
	for group := range slices.Chunk(chunks, maxDeletionsPerRequest) {
		request := &pb.DeleteShardsRequest{Member: member, Chunks: group}
		if _, err := rpc.DeleteShards.Call(ctx, c.options.Client, address, request); err != nil {
			return err
		}
	}
	return nil
}
