package scale

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/membership"
	"github.com/rangestore/rangestore/internal/metadataclient"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/slownode"
	"github.com/rangestore/rangestore/internal/storage/repair"
	"github.com/rangestore/rangestore/internal/volume"
	"github.com/rangestore/rangestore/internal/volumefile"
	"github.com/rangestore/rangestore/internal/witness"
)

// syntheticTier is what the synthetic nodes of a cluster share.
type syntheticTier struct {
	credentials   *rpc.Credentials
	joinAddresses []string
	// Without hasSpace the disks are full, and no volume opens.
	hasSpace atomic.Bool
	// isWriting makes the disks report new syncs, and the gateways ask for volumes each second, as during a backup window.
	isWriting, hasSlowDisks atomic.Bool
	// replacedAddresses has the nodes whose members a rebuild has begun to replace. A rebuild ends only with its request.
	replacedAddresses sync.Map
}

// syntheticNode is a storage node whose connections, heartbeats, pings and probes are real, and whose disks are not. It is no witness.
type syntheticNode struct {
	*syntheticTier
	name, address, failureDomain string
	// receivedBytes is the size of the heartbeat responses.
	receivedBytes atomic.Int64

	mutex        sync.Mutex
	disks        [agedDiskCount]syntheticDisk
	bootID       uint64
	requestCount uint64

	// These belong to the current boot.
	metadata *metadataclient.Client
	stop     func()
}

func (n *syntheticNode) startNode(listener net.Listener) {
	logger := slog.New(slog.DiscardHandler)
	n.bootID = object.NewRandomID()
	for index := range n.disks {
		n.disks[index].comparedBootID = 0
		for _, member := range n.disks[index].storedMembers {
			member.isSealed = true
		}
	}
	server := rpc.NewServer(n.address, n.credentials, logger)
	client := rpc.NewClient(rpc.ClientOptions{Credentials: n.credentials})
	n.metadata = metadataclient.New(client, n.joinAddresses)
	n.metadata.ServeContacts(server)
	monitor := slownode.NewMonitor(client, server, n.address, n.bootID)
	n.serveMembers(server)
	n.serveShards(server)
	n.serveTasks(server)
	server.Start(listener)
	// Monitor.MakeReport reads /proc/stat, which 1,000 nodes in one process cannot afford.
	latency := &pb.LatencyReport{}
	member := membership.New(membership.Options{
		Metadata: n.metadata, Clock: &clock.Local{}, Logger: logger, OnContacts: n.metadata.SetContacts,
		Report: func() *pb.NodeReport { return n.makeReport(latency) },
		OnResponse: func(response *pb.HeartbeatResponse, _ time.Duration) {
			n.receivedBytes.Add(int64(response.SizeVT()))
			if list := response.Exclusions; list != nil {
				latency = &pb.LatencyReport{ExclusionVersion: list.Version, OwnExclusions: slices.DeleteFunc(list.Exclusions,
					func(exclusion *pb.Exclusion) bool { return exclusion.Address != n.address })}
			}
		},
	})
	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	// Real nodes do not start at one instant.
	startWorker := func(run func()) {
		workers.Go(func() {
			if clock.WaitForDuration(ctx, rand.N(time.Second)) == nil {
				run()
			}
		})
	}
	startWorker(func() { member.Run(ctx) })
	startWorker(func() {
		slownode.SendPings(ctx, client, &pb.ClientPing{Name: n.name, Address: n.address}, func() []string { return n.joinAddresses })
	})
	startWorker(func() {
		const idleRefreshSeconds = 10
		for second := rand.N(idleRefreshSeconds); clock.WaitForDuration(ctx, time.Second) == nil; second++ {
			if monitor.ProbeLinks(n.joinAddresses); n.isWriting.Load() || n.hasSpace.Load() && second%idleRefreshSeconds == 0 {
				_ = n.requestVolumes(ctx) // The next request repeats it.
			}
		}
	})
	n.stop = sync.OnceFunc(func() {
		cancel()
		workers.Wait()
		client.Close()
		server.Close()
		_ = listener.Close()
	})
}

func (n *syntheticNode) requestVolumes(ctx context.Context) error {
	request := &pb.VolumeControlRequest{Operation: &pb.VolumeControlRequest_GetOpenVolumes{
		GetOpenVolumes: &pb.GetOpenVolumes{NodeName: n.name, LocalAddress: n.address},
	}}
	response, err := n.metadata.CallController(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_Volume{Volume: request}})
	if volumes := response.GetVolume().GetOpenVolumes(); err == nil && (len(volumes.Replicated) == 0 || len(volumes.Coded) == 0) {
		return errors.New("the gateway lacks a replicated or a coded volume")
	}
	return err
}

func (n *syntheticNode) makeReport(latency *pb.LatencyReport) *pb.NodeReport {
	const durationBucketCount = 32
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isWriting.Load() {
		n.requestCount++
	}
	counts := slices.Repeat([]uint64{n.requestCount}, durationBucketCount)
	report := &pb.NodeReport{
		Name: n.name, Role: pb.NodeRole_NODE_ROLE_STORAGE, Address: n.address, FailureDomain: n.failureDomain, BootId: n.bootID,
		Version: "synthetic", MaxClusterVersion: clusterversion.Latest, Latency: latency, Secret: &pb.SecretReport{},
		Traffic: &pb.TrafficReport{RequestCounts: counts, TransferCounts: counts},
	}
	for index := range n.disks {
		// An excluded disk gets no writes, so its exclusion ends and begins again.
		if d := &n.disks[index]; n.isWriting.Load() && !slownode.CoversDisk(latency.OwnExclusions, d.id) && rand.N(2) == 0 {
			d.addSync(n.hasSlowDisks.Load())
		}
		report.Disks = append(report.Disks, n.disks[index].makeReport(index, n.bootID))
		if !n.hasSpace.Load() {
			report.Disks[index].AvailableBytes = 0
		}
	}
	return report
}

// getDisk relies on the IDs of a node's disks being consecutive.
func (n *syntheticNode) getDisk(id uint64) *syntheticDisk { return &n.disks[id-n.disks[0].id] }

// handleLocked serves method with the node's mutex.
func handleLocked[Request, Response rpc.Message](n *syntheticNode, server *rpc.Server, method rpc.Method[Request, Response],
	handle func(Request) (Response, error),
) {
	method.Handle(server, func(_ context.Context, request Request) (Response, error) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		return handle(request)
	})
}

func (n *syntheticNode) serveMembers(server *rpc.Server) {
	handleLocked(n, server, rpc.OpenMember, func(request *pb.OpenMemberRequest) (*pb.Empty, error) {
		n.getDisk(request.Member.DiskId).storedMembers[request.Member.VolumeId] = &storedMember{slot: request.Slot, shards: map[string]storedShard{}}
		return &pb.Empty{}, nil
	})
	handleLocked(n, server, rpc.SealMember, func(id *pb.MemberID) (*pb.MemberInfo, error) {
		if member := n.getDisk(id.DiskId).storedMembers[id.VolumeId]; member != nil {
			member.isSealed = true
		}
		return n.getDisk(id.DiskId).describeMember(id.VolumeId)
	})
	handleLocked(n, server, rpc.GetMember, func(id *pb.MemberID) (*pb.MemberInfo, error) {
		return n.getDisk(id.DiskId).describeMember(id.VolumeId)
	})
	handleLocked(n, server, rpc.ListMembers, func(request *pb.ListMembersRequest) (*pb.ListMembersResponse, error) {
		return n.getDisk(request.DiskId).listMembers(request), nil
	})
	handleLocked(n, server, witness.SubmitClaims, func(*pb.WitnessRequest) (*pb.WitnessResponse, error) { return &pb.WitnessResponse{}, nil })
	handleLocked(n, server, volume.ProbeDisk, func(*pb.MemberID) (*pb.DiskProgress, error) { return &pb.DiskProgress{}, nil })
	handleLocked(n, server, rpc.DescribeStorage, func(*pb.Empty) (*pb.StorageDescription, error) {
		description := &pb.StorageDescription{ClusterId: n.credentials.GetClusterID(), Address: n.address}
		for index := range n.disks {
			described := &pb.ArchiveDisk{DiskId: n.disks[index].id}
			for volumeID, member := range n.disks[index].storedMembers {
				if object.IsArchiveVolume(volumeID) {
					described.Members = append(described.Members, &pb.MemberInfo{VolumeId: volumeID, Slot: member.slot})
				}
			}
			description.Disks = append(description.Disks, described)
		}
		return description, nil
	})
}

// useStoredMember calls use with the node's mutex.
func (n *syntheticNode) useStoredMember(id *pb.MemberID, use func(*storedMember) error) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if member := n.getDisk(id.DiskId).storedMembers[id.VolumeId]; member != nil {
		return use(member)
	}
	return object.NoSuchMember
}

func (n *syntheticNode) storeShard(id *pb.MemberID, header *pb.ShardHeader, payload []byte) error {
	return n.useStoredMember(id, func(member *storedMember) error {
		if member.isSealed {
			return object.MemberSealed
		}
		member.shards[string(header.Chunk.WriteId)] = storedShard{header.CloneVT(), bytes.Clone(payload)}
		return nil
	})
}

// storeBatch reads the format of volumefile.ShardHeaders.
func (n *syntheticNode) storeBatch(batch *volume.ShardBatch, payload []byte) (err error) {
	const checksumSize, checksumBlockSize = 4, 32 << 10
	for input := (packed.Decoder{Data: batch.Headers}); len(input.Data) > 0 && err == nil; {
		input.ReadBytes(len(volumefile.ChunkID{}))
		size, header := int(input.ReadVarint()), &pb.ShardHeader{}
		if err = header.UnmarshalVT(input.ReadField()); err == nil {
			err = n.storeShard(&pb.MemberID{DiskId: batch.DiskID, VolumeId: batch.VolumeID}, header, payload[:size])
		}
		input.ReadBytes((size + checksumBlockSize - 1) / checksumBlockSize * checksumSize)
		payload = payload[size:]
	}
	return err
}

func (n *syntheticNode) serveShards(server *rpc.Server) {
	rpc.WriteShard.HandleAsync(server, func(request *pb.WriteShardRequest, payload buffer.Slice, reply rpc.Reply[*pb.Empty]) {
		defer payload.Release()
		reply.Send(&pb.Empty{}, n.storeShard(request.Member, request.Header, payload.Bytes))
	})
	volume.WriteShardBatch.HandleAsync(server, func(batch *volume.ShardBatch, payload buffer.Slice, reply rpc.Reply[*pb.Empty]) {
		defer payload.Release()
		reply.Send(&pb.Empty{}, n.storeBatch(batch, payload.Bytes))
	})
	rpc.ReadShard.HandleAsync(server, func(request *pb.ReadShardRequest, payload buffer.Slice, reply rpc.Reply[*pb.Empty]) {
		payload.Release()
		if err := n.useStoredMember(request.Member, func(member *storedMember) error {
			shard, isStored := member.shards[string(request.Chunk.WriteId)]
			if !isStored {
				return object.NoSuchShard
			}
			content := shard.payload[request.Offset:]
			if request.Length > 0 {
				content = content[:request.Length]
			}
			reply.SendWithPayload(&pb.Empty{}, buffer.Slice{Bytes: content})
			return nil
		}); err != nil {
			reply.Send(nil, err)
		}
	})
	rpc.ListShards.Handle(server, func(_ context.Context, request *pb.ListShardsRequest) (page *pb.ListShardsResponse, err error) {
		err = n.useStoredMember(request.Member, func(member *storedMember) error {
			page = member.listShards(request)
			return nil
		})
		return page, err
	})
	rpc.DeleteShards.Handle(server, func(_ context.Context, request *pb.DeleteShardsRequest) (*pb.Empty, error) {
		return &pb.Empty{}, n.useStoredMember(request.Member, func(member *storedMember) error {
			for _, chunk := range request.Chunks {
				delete(member.shards, string(chunk.WriteId))
			}
			return nil
		})
	})
}

// serveTasks reads the record of each task's volume, as a real worker does.
func (n *syntheticNode) serveTasks(server *rpc.Server) {
	records := n.metadata.RequireMajority()
	handleLocked(n, server, repair.ExchangeComparedBoot, func(request *pb.ComparedBoot) (*pb.ComparedBoot, error) {
		d := n.getDisk(request.DiskId)
		if request.BootId != 0 {
			d.comparedBootID = request.BootId
		}
		return &pb.ComparedBoot{DiskId: d.id, BootId: d.comparedBootID}, nil
	})
	handleLocked(n, server, repair.DropStaleMember, func(request *pb.StaleMemberRequest) (*pb.VolumeTaskResult, error) {
		delete(n.getDisk(request.DiskId).storedMembers, request.VolumeId)
		return &pb.VolumeTaskResult{}, nil
	})
	repair.SweepVolume.Handle(server, func(ctx context.Context, request *pb.SweepVolumeRequest) (*pb.VolumeTaskResult, error) {
		record, err := records.GetVolume(ctx, request.VolumeId)
		return &pb.VolumeTaskResult{Volume: record, MemberSize: 1, NextSweepDelayUs: (12 * time.Hour).Microseconds()}, err
	})
	repair.RepairMember.Handle(server, func(ctx context.Context, request *pb.RepairMemberRequest) (*pb.VolumeTaskResult, error) {
		record, err := records.GetVolume(ctx, request.Target.VolumeId)
		if err != nil {
			return nil, err
		}
		if record.Members[request.Slot].DiskId != request.Target.DiskId {
			n.replacedAddresses.Store(record.Members[request.Slot].Address, true)
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return &pb.VolumeTaskResult{
			Volume: record, MemberSize: syntheticMemberSize, CompleteSlots: (1<<len(record.Members) - 1) &^ request.OfflineSlots,
			NeedsScan: request.ReliesOnScan && slices.Max(request.CompleteBootIds) == 0,
		}, nil
	})
}
