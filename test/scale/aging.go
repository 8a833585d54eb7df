package scale

import (
	"context"
	"crypto/md5"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/volume"
)

// AgedVolumes describes sealed volumes that give a cluster the record and member counts of an old one. Each chunk is a small,
// readable object. So a member has an index and a footer, and a scan has references to check, but reads take little disk time.
type AgedVolumes struct {
	FirstID         uint64 `default:"1000000" help:"ID of the first volume, above those that the controller assigns meanwhile."`
	Count           int    `required:"" help:"Number of volumes."`
	DataCount       uint32 `default:"4" help:"Data shards of each volume; 1 means copies."`
	ParityCount     uint32 `default:"3" help:"Parity shards or further copies of each volume."`
	ChunksPerVolume int    `default:"1" help:"Objects of the bucket in each volume."`
	RecordsOnly     bool   `help:"Create no members or objects, and name the disks of nodes that the cluster does not have."`
}

const (
	agingConcurrency = 512
	// With RecordsOnly, the records name this many nodes and disks per node.
	absentNodeCount, absentDiskCount = 200, 36
)

// GetClusterStatus returns the controller's report.
func GetClusterStatus(ctx context.Context, client *admin.Client) (*pb.ClusterStatus, error) {
	request := &pb.ControlRequest{Operation: &pb.ControlRequest_GetStatus{GetStatus: &pb.Empty{}}}
	response, err := client.Metadata.CallController(ctx, request)
	return response.GetStatus(), err
}

// ager writes AgedVolumes. Its writer is nil with RecordsOnly.
type ager struct {
	AgedVolumes
	*writer
	coder volume.Coder
	nodes []*pb.NodeStatus
}

// AddVolumes writes the volumes without the controller, whose next term loads them. Their objects go into the existing bucket,
// and each has its key as its content.
func AddVolumes(ctx context.Context, client *admin.Client, bucket string, volumes AgedVolumes) error {
	status, err := GetClusterStatus(ctx, client)
	if err != nil {
		return err
	}
	a := &ager{AgedVolumes: volumes, nodes: slices.DeleteFunc(status.Nodes, func(node *pb.NodeStatus) bool {
		return node.Report.Role != pb.NodeRole_NODE_ROLE_STORAGE
	})}
	memberCount := int(volumes.DataCount + volumes.ParityCount)
	if !volumes.RecordsOnly {
		if len(a.nodes) < memberCount {
			return fmt.Errorf("each volume has %d members, and the cluster has %d storage nodes", memberCount, len(a.nodes))
		}
		if a.writer, err = newWriter(ctx, client, Dataset{Bucket: bucket}); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(agingConcurrency)
	// The highest ID comes first, because a controller that starts meanwhile allocates IDs above the stored ones.
	for index := volumes.Count - 1; index >= 0 && ctx.Err() == nil; index-- {
		group.Go(func() error {
			record := &pb.Volume{
				Id: volumes.FirstID + uint64(index), Generation: 1, IsSealed: true, IsSwept: true,
				Code:    &pb.RedundancyCode{DataCount: volumes.DataCount, ParityCount: volumes.ParityCount},
				Members: make([]*pb.VolumeMember, memberCount),
			}
			if !volumes.RecordsOnly {
				record.TracksFormerMembers = status.ClusterVersion >= clusterversion.Version5
				return a.addFilledVolume(ctx, index, record)
			}
			for slot := range record.Members {
				record.Members[slot] = describeAbsentMember(index, slot)
			}
			return client.Metadata.PutVolume(ctx, record)
		})
	}
	return group.Wait()
}

// addFilledVolume stores the members, the record and the objects, in that order. The members are sealed from the start, because the
// controller drops an open member without a record.
func (a *ager) addFilledVolume(ctx context.Context, index int, record *pb.Volume) error {
	for slot := range record.Members {
		node := a.nodes[(index+slot)%len(a.nodes)].Report
		disk := node.Disks[index/len(a.nodes)%len(node.Disks)]
		record.Members[slot] = &pb.VolumeMember{DiskId: disk.DiskId, Address: node.Address}
		request := &pb.OpenMemberRequest{Member: &pb.MemberID{DiskId: disk.DiskId, VolumeId: record.Id}, BootId: disk.BootId,
			Slot: uint32(slot), IsSealed: true}
		if _, err := rpc.OpenMember.Call(ctx, a.client.Transport, node.Address, request); err != nil {
			return fmt.Errorf("create slot %d of volume %d on %s: %w", slot, record.Id, node.Name, err)
		}
	}
	parts := make([]*pb.Part, a.ChunksPerVolume)
	for offset := range parts {
		var err error
		if parts[offset], err = a.writeChunk(ctx, record, FormatKey(index*len(parts)+offset)); err != nil {
			return err
		}
	}
	if err := a.client.Metadata.PutVolume(ctx, record); err != nil {
		return err
	}
	for offset, part := range parts {
		command := &pb.Command{Time: a.getTime(ctx), Operation: &pb.Command_PutObject{PutObject: &pb.PutObject{Part: part}}}
		if _, err := a.client.Metadata.Propose(ctx, keys.MakeObjectKey(a.bucketID, FormatKey(index*len(parts)+offset)), command); err != nil {
			return fmt.Errorf("commit an object of volume %d: %w", record.Id, err)
		}
	}
	return nil
}

// writeChunk stores the content of the object with key, unencrypted, and returns its part.
func (a *ager) writeChunk(ctx context.Context, record *pb.Volume, key string) (*pb.Part, error) {
	content := buffer.GetBuffer(len(key))
	defer content.Release()
	copy(content.Bytes, key)
	shards, err := a.coder.EncodeChunk(record.Code, content)
	if err != nil {
		return nil, err
	}
	now := a.getTime(ctx)
	writeID, digest := object.NewWriteID(now.UptimeUs+now.ElapsedUs), md5.Sum(content.Bytes)
	owner := &pb.ChunkOwner{RangeKey: keys.MakeObjectKey(a.bucketID, key), ContentId: writeID[:], PartNumber: 1}
	header := &pb.ShardHeader{Chunk: &pb.ChunkReference{Owner: owner, WriteId: writeID[:]}, ChunkSize: uint32(len(key))}
	for slot, member := range record.Members {
		request := &pb.WriteShardRequest{Member: &pb.MemberID{DiskId: member.DiskId, VolumeId: record.Id}, Header: header, IsRepair: true}
		_, _, err := rpc.WriteShard.CallWithPayload(ctx, a.client.Transport, member.Address, request, shards[slot])
		if shards[slot].Release(); err != nil {
			return nil, fmt.Errorf("write slot %d of volume %d on %s: %w", slot, record.Id, member.Address, err)
		}
	}
	return &pb.Part{Number: 1, WriteId: writeID[:], Size: int64(len(key)), Md5: digest[:], VolumeIds: []uint64{record.Id}}, nil
}

// describeAbsentMember uses port 0 of loopback addresses, on which nothing can listen.
func describeAbsentMember(volumeIndex, slot int) *pb.VolumeMember {
	nodeIndex := (volumeIndex + slot) % absentNodeCount
	diskIndex := nodeIndex*absentDiskCount + volumeIndex/absentNodeCount%absentDiskCount
	return &pb.VolumeMember{DiskId: uint64(1 + diskIndex), Address: fmt.Sprintf("127.0.1.%d:0", 1+nodeIndex)}
}
