package volumeplanner

import (
	"context"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/starvation"
	"github.com/rangestore/rangestore/internal/storage/repair"
)

const (
	// memberTimeout bounds opening and sealing a member, which a stalled disk must not hold up.
	memberTimeout = 5 * time.Second
	listTimeout   = time.Minute
)

// Records is the part of *metadataclient.Client that a Planner uses.
type Records interface {
	GetVolume(ctx context.Context, volumeID uint64) (*pb.Volume, error)
	PutVolume(ctx context.Context, volume *pb.Volume) error
	ScanVolumes(ctx context.Context, firstVolumeID uint64, visit func(*pb.Volume)) error
	// FindLastVolumeID only orders the loading, so any result is safe.
	FindLastVolumeID(ctx context.Context) (uint64, error)
}

// storageClient sends the planner's requests to the storage node at address. Tests replace it to
// simulate large clusters.
type storageClient interface {
	OpenMember(ctx context.Context, address string, request *pb.OpenMemberRequest) error
	SealMember(ctx context.Context, address string, member *pb.MemberID) (*pb.MemberInfo, error)
	ListMembers(ctx context.Context, address string, request *pb.ListMembersRequest) (*pb.ListMembersResponse, error)
	ExchangeComparedBoot(ctx context.Context, address string, request *pb.ComparedBoot) (*pb.ComparedBoot, error)
	RepairMember(ctx context.Context, address string, request *pb.RepairMemberRequest) (*pb.VolumeTaskResult, error)
	SweepVolume(ctx context.Context, address string, request *pb.SweepVolumeRequest) (*pb.VolumeTaskResult, error)
	DropStaleMember(ctx context.Context, address string, request *pb.StaleMemberRequest) (*pb.VolumeTaskResult, error)
	AdoptMember(ctx context.Context, address string, request *pb.AdoptMemberRequest) (*pb.VolumeTaskResult, error)
	ReencodeVolume(ctx context.Context, address string, request *pb.ReencodeVolumeRequest) (*pb.VolumeTaskResult, error)
}

type rpcStorageClient struct{ client *rpc.Client }

func (c rpcStorageClient) OpenMember(ctx context.Context, address string, request *pb.OpenMemberRequest) error {
	ctx, cancel := context.WithTimeout(ctx, starvation.ExtendTimeout(memberTimeout, c.client.GetSchedulingDelay()))
	defer cancel()
	_, err := rpc.OpenMember.Call(ctx, c.client, address, request)
	return err
}

func (c rpcStorageClient) SealMember(ctx context.Context, address string, member *pb.MemberID) (*pb.MemberInfo, error) {
	ctx, cancel := context.WithTimeout(ctx, starvation.ExtendTimeout(memberTimeout, c.client.GetSchedulingDelay()))
	defer cancel()
	return rpc.SealMember.Call(ctx, c.client, address, member)
}

func (c rpcStorageClient) ListMembers(ctx context.Context, address string, request *pb.ListMembersRequest) (*pb.ListMembersResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	return rpc.ListMembers.Call(ctx, c.client, address, request)
}

func (c rpcStorageClient) ExchangeComparedBoot(ctx context.Context, address string, request *pb.ComparedBoot) (*pb.ComparedBoot, error) {
	return repair.ExchangeComparedBoot.Call(ctx, c.client, address, request)
}

func (c rpcStorageClient) RepairMember(ctx context.Context, address string, request *pb.RepairMemberRequest) (*pb.VolumeTaskResult, error) {
	return repair.RepairMember.Call(ctx, c.client, address, request)
}

func (c rpcStorageClient) SweepVolume(ctx context.Context, address string, request *pb.SweepVolumeRequest) (*pb.VolumeTaskResult, error) {
	return repair.SweepVolume.Call(ctx, c.client, address, request)
}

func (c rpcStorageClient) DropStaleMember(ctx context.Context, address string, request *pb.StaleMemberRequest) (*pb.VolumeTaskResult, error) {
	return repair.DropStaleMember.Call(ctx, c.client, address, request)
}

func (c rpcStorageClient) ReencodeVolume(ctx context.Context, address string, request *pb.ReencodeVolumeRequest) (*pb.VolumeTaskResult, error) {
	return repair.ReencodeVolume.Call(ctx, c.client, address, request)
}

func (c rpcStorageClient) AdoptMember(ctx context.Context, address string, request *pb.AdoptMemberRequest) (*pb.VolumeTaskResult, error) {
	return repair.AdoptMember.Call(ctx, c.client, address, request)
}
