package archivestore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/volume"
)

// recordTimeout is short, because the disks can tell what a volume record does.
const recordTimeout = 2 * time.Second

// Options configures a Client.
type Options struct {
	Volumes volume.Options
	// GetKey returns nil until the node has the cluster key.
	GetKey func() *clusterkey.Key
	// ListAddresses returns those of all storage nodes that are not decommissioned.
	ListAddresses func() []string
	// SpillDirectory gets unlinked files with the listings of large volumes. If it is "", they stay in memory.
	SpillDirectory string
}

// Client is the Store of a running cluster.
type Client struct {
	*DiskReader
	options volume.Options
	// Volumes writes the blobs.
	Volumes *volume.Client
}

// NewClient returns a client and starts its background work.
func NewClient(options Options) *Client {
	options.Volumes.IsArchive = true
	c := &Client{options: options.Volumes, Volumes: volume.NewClient(options.Volumes),
		DiskReader: NewReader(ReaderOptions{Client: options.Volumes.Client, Logger: options.Volumes.Logger})}
	c.getKey, c.listAddresses, c.listRecordedMembers = options.GetKey, options.ListAddresses, c.readRecordedMembers
	c.spillDirectory = options.SpillDirectory
	return c
}

// Close stops the background work, and fails the writes in progress.
func (c *Client) Close() { c.Volumes.Close() }

// WriteBlob implements Store.
func (c *Client) WriteBlob(ctx context.Context, name string, data []byte) (Blob, error) {
	key, err := c.requireKey()
	if err = cmp.Or(ValidateBlob(name, len(data)), err); err != nil {
		return Blob{}, err
	}
	// The time only keeps a member's index in the order of its file.
	writeID := object.NewWriteID(time.Now().UnixMicro())
	chunk := buffer.GetBuffer(len(data) + cipherOverhead)
	defer chunk.Release()
	key.SealBlob(chunk.Bytes[:0], writeID[:], name, data)
	header := &pb.ShardHeader{Chunk: &pb.ChunkReference{WriteId: writeID[:]}, ChunkSize: uint32(len(chunk.Bytes)), BlobName: name}
	volumeID, err := c.Volumes.WriteChunks(ctx, []*pb.ShardHeader{header}, chunk)
	if err != nil {
		return Blob{}, fmt.Errorf("write blob %q: %w", name, err)
	}
	return Blob{Name: name, Size: len(data), Address: &pb.BlobAddress{VolumeId: volumeID, WriteId: writeID[:]}}, nil
}

// readRecordedMembers returns none for a volume without a record.
func (c *Client) readRecordedMembers(ctx context.Context, volumeID uint64) (members []member, err error) {
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	record, err := c.options.Metadata.GetVolume(ctx, volumeID)
	if err != nil && !errors.Is(err, object.NotFound) {
		return nil, fmt.Errorf("look up volume %d: %w", volumeID, err)
	}
	for slot, recorded := range record.GetMembers() {
		if recorded.DiskId != 0 {
			members = append(members, member{recorded.Address, recorded.DiskId, volumeID, slot})
		}
	}
	return members, nil
}

// DeleteBlobs implements Store.
func (c *Client) DeleteBlobs(ctx context.Context, blobs []Blob) error {
	chunks := map[uint64][]*pb.ChunkID{}
	for _, blob := range blobs {
		if err := validateAddress(blob); err != nil {
			return err
		}
		chunks[blob.Address.VolumeId] = append(chunks[blob.Address.VolumeId], &pb.ChunkID{WriteId: blob.Address.WriteId})
	}
	var group errgroup.Group
	group.SetLimit(maxVolumeConcurrency)
	for volumeID, ids := range chunks {
		group.Go(func() error { return c.deleteChunks(ctx, volumeID, ids) })
	}
	return group.Wait()
}

// deleteChunks includes the members of the last listing that no record names, since they are kept as long as they have a shard.
func (c *Client) deleteChunks(ctx context.Context, volumeID uint64, chunks []*pb.ChunkID) error {
	members, recordErr := c.readRecordedMembers(ctx, volumeID)
	if locations := c.locations.Load(); locations != nil {
		for _, listed := range locations.members[volumeID] {
			if !slices.Contains(members, listed) {
				members = append(members, listed)
			}
		}
	}
	failures := make([]error, len(members))
	var calls sync.WaitGroup
	for index, target := range members {
		calls.Go(func() { failures[index] = c.deleteShards(ctx, target, chunks) })
	}
	calls.Wait()
	return errors.Join(append(failures, recordErr)...)
}

func (c *Client) deleteShards(ctx context.Context, target member, chunks []*pb.ChunkID) error {
	for batch := range slices.Chunk(chunks, listPageSize) {
		_, err := callMember(ctx, c.client, target, rpc.DeleteShards, &pb.DeleteShardsRequest{Member: target.getID(), Chunks: batch})
		if err != nil && !errors.Is(err, object.NoSuchMember) && !errors.Is(err, object.NoSuchDisk) {
			return fmt.Errorf("delete blobs of volume %d on %s: %w", target.volumeID, target.address, err)
		}
	}
	return nil
}
