package scale

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

// AgedVolumes describes sealed volumes that give a cluster the record and member counts of an old one. The members are
// empty, so they cost memory and requests as full ones do, but no disk time.
type AgedVolumes struct {
	FirstID     uint64 `default:"1000000" help:"ID of the first volume, above those that the controller assigns meanwhile."`
	Count       int    `required:"" help:"Number of volumes."`
	DataCount   uint32 `default:"4" help:"Data shards of each volume; 1 means copies."`
	ParityCount uint32 `default:"3" help:"Parity shards or further copies of each volume."`
	RecordsOnly bool   `help:"Create no members, and name the disks of nodes that the cluster does not have."`
}

const (
	agingConcurrency = 1024
	// With RecordsOnly, the records name this many nodes and disks per node.
	absentNodeCount, absentDiskCount = 200, 36
)

// GetClusterStatus returns the controller's report.
func GetClusterStatus(ctx context.Context, client *admin.Client) (*pb.ClusterStatus, error) {
	request := &pb.ControlRequest{Operation: &pb.ControlRequest_GetStatus{GetStatus: &pb.Empty{}}}
	response, err := client.Metadata.CallController(ctx, request)
	return response.GetStatus(), err
}

// AddVolumes writes the volumes without the controller, whose next term loads them.
func AddVolumes(ctx context.Context, client *admin.Client, volumes AgedVolumes) error {
	status, err := GetClusterStatus(ctx, client)
	if err != nil {
		return err
	}
	nodes := slices.DeleteFunc(status.Nodes, func(node *pb.NodeStatus) bool {
		return node.Report.Role != pb.NodeRole_NODE_ROLE_STORAGE
	})
	memberCount := int(volumes.DataCount + volumes.ParityCount)
	if !volumes.RecordsOnly && len(nodes) < memberCount {
		return fmt.Errorf("each volume has %d members, and the cluster has %d storage nodes", memberCount, len(nodes))
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(agingConcurrency)
	// The highest ID comes first, because a controller that starts meanwhile allocates IDs above the stored ones.
	for index := volumes.Count - 1; index >= 0 && ctx.Err() == nil; index-- {
		group.Go(func() (err error) {
			record := &pb.Volume{
				Id: volumes.FirstID + uint64(index), Generation: 1, IsSealed: true, IsSwept: true,
				Code:    &pb.RedundancyCode{DataCount: volumes.DataCount, ParityCount: volumes.ParityCount},
				Members: make([]*pb.VolumeMember, memberCount),
			}
			for slot := range record.Members {
				if volumes.RecordsOnly {
					record.Members[slot] = describeAbsentMember(index, slot)
					continue
				}
				node := nodes[(index+slot)%len(nodes)].Report
				disk := node.Disks[index/len(nodes)%len(node.Disks)]
				record.Members[slot] = &pb.VolumeMember{DiskId: disk.DiskId, Address: node.Address}
				request := &pb.OpenMemberRequest{
					Member: &pb.MemberID{DiskId: disk.DiskId, VolumeId: record.Id},
					BootId: disk.BootId, Slot: uint32(slot), IsSealed: true,
				}
				if _, err := rpc.OpenMember.Call(ctx, client.Transport, node.Address, request); err != nil {
					return fmt.Errorf("create slot %d of volume %d on %s: %w", slot, record.Id, node.Name, err)
				}
			}
			return client.Metadata.PutVolume(ctx, record)
		})
	}
	return group.Wait()
}

// describeAbsentMember uses port 0 of loopback addresses, on which nothing can listen.
func describeAbsentMember(volumeIndex, slot int) *pb.VolumeMember {
	nodeIndex := (volumeIndex + slot) % absentNodeCount
	diskIndex := nodeIndex*absentDiskCount + volumeIndex/absentNodeCount%absentDiskCount
	return &pb.VolumeMember{DiskId: uint64(1 + diskIndex), Address: fmt.Sprintf("127.0.1.%d:0", 1+nodeIndex)}
}
