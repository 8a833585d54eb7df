package volumeplanner

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/referencescan"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

const (
	agedDiskCount, agedRackSize  = 36, 10
	agedCapacity, agedStoredSize = 24e12, 0.85 * 24e12
	agedDataCount, agedSlotCount = 4, 7
	agedHeartbeatInterval        = 500 * time.Millisecond
	agedRequestTime              = time.Millisecond
)

type agedDisk struct {
	// sealedIDs ascend.
	sealedIDs    []uint32
	openSlots    map[uint64]uint32
	comparedBoot uint64
}

type agedNode struct {
	address string
	bootID  uint64
	isLive  bool
	disks   [agedDiskCount]agedDisk
	// encodedReport is nil after a change.
	encodedReport []byte
	report        *pb.NodeReport
}

// agedCluster stands in for the controller, the volume ranges and storage nodes with 36 disks that are 85% full. Unlike
// the simulator it runs in real time, and needs 56 bytes for each sealed volume. Its rebuilds never end.
type agedCluster struct {
	storageClient
	settings   *pb.Settings
	memberSize int64
	// sealedDisks has the disk indexes of the volumes with the IDs from 1.
	sealedDisks [][agedSlotCount]uint32

	mutex sync.Mutex
	nodes []*agedNode
	// records has the volumes that planners have written.
	records map[uint64]*pb.Volume

	rebuildCount atomic.Int64
	// onScan is called during each reference scan, with the number of its volumes.
	onScan func(int)
}

// newAgedCluster requires nodeCount to be a multiple of agedRackSize, and at least 60.
func newAgedCluster(nodeCount int, memberSize int64) *agedCluster {
	c := &agedCluster{settings: systemstate.GetDefaultSettings(), memberSize: memberSize, records: map[uint64]*pb.Volume{}}
	for index := range nodeCount {
		c.nodes = append(c.nodes, &agedNode{address: fmt.Sprintf("storage-%04d.example.com:7000", index), bootID: 1, isLive: true})
		for diskIndex := range agedDiskCount {
			c.nodes[index].disks[diskIndex] = agedDisk{openSlots: map[uint64]uint32{}, comparedBoot: 1}
		}
	}
	c.sealedDisks = make([][agedSlotCount]uint32, int64(nodeCount)*agedDiskCount*agedStoredSize/memberSize/agedSlotCount)
	random, rackCount := rand.New(rand.NewPCG(1, 1)), nodeCount/agedRackSize
	for index := range c.sealedDisks {
		for slot := range agedSlotCount {
			// With 6 racks, slots 0 and 6 share a rack, so the parity of the node's index keeps them apart.
			nodeIndex := (index+slot)%rackCount*agedRackSize + random.IntN(agedRackSize/2)*2 + (index/rackCount+slot/6)%2
			diskIndex := random.IntN(agedDiskCount)
			c.sealedDisks[index][slot] = uint32(nodeIndex*agedDiskCount + diskIndex)
			d := &c.nodes[nodeIndex].disks[diskIndex]
			d.sealedIDs = append(d.sealedIDs, uint32(index+1))
		}
	}
	for index := range c.nodes {
		c.receiveHeartbeat(index)
	}
	return c
}

// receiveHeartbeat decodes a report, as the controller does.
func (c *agedCluster) receiveHeartbeat(index int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	n := c.nodes[index]
	if n.encodedReport == nil {
		report := &pb.NodeReport{Name: n.address, Address: n.address, BootId: n.bootID, FailureDomain: fmt.Sprint("rack-", index/agedRackSize)}
		for diskIndex, d := range n.disks {
			disk := &pb.DiskReport{
				DiskId: uint64(1 + index*agedDiskCount + diskIndex), BootId: n.bootID, Path: fmt.Sprint("/srv/rangestore/disk-", diskIndex),
				CapacityBytes: agedCapacity, StoredBytes: agedStoredSize, AvailableBytes: agedCapacity - agedStoredSize,
			}
			for id := range d.openSlots {
				disk.OpenVolumeIds = append(disk.OpenVolumeIds, id)
			}
			report.Disks = append(report.Disks, disk)
		}
		n.encodedReport, _ = report.MarshalVT()
	}
	n.report = &pb.NodeReport{}
	_ = n.report.UnmarshalVT(n.encodedReport)
}

// runEachInterval calls run for each node once per interval, in steps of 10 ms, until ctx ends.
func (c *agedCluster) runEachInterval(ctx context.Context, interval time.Duration, run func(index int)) {
	const step = 10 * time.Millisecond
	ticker, stepCount := time.NewTicker(step), int(interval/step)
	defer ticker.Stop()
	for stepIndex := 0; ctx.Err() == nil; stepIndex = (stepIndex + 1) % stepCount {
		<-ticker.C
		for index := stepIndex; index < len(c.nodes); index += stepCount {
			run(index)
		}
	}
}

// changeNodes applies change to the first nodeCount nodes, whose next heartbeats arrive at once.
func (c *agedCluster) changeNodes(nodeCount int, change func(*agedNode)) {
	c.mutex.Lock()
	for _, n := range c.nodes[:nodeCount] {
		change(n)
		n.encodedReport = nil
	}
	c.mutex.Unlock()
	for index := range nodeCount {
		c.receiveHeartbeat(index)
	}
}

func (n *agedNode) restartNode() {
	n.bootID, n.isLive = n.bootID+1, true
	for index := range n.disks {
		clear(n.disks[index].openSlots)
		n.disks[index].comparedBoot = 0
	}
}

func (c *agedCluster) GetSettings() *pb.Settings               { return c.settings }
func (*agedCluster) GetTimeSample() *pb.TimeSample             { return nil }
func (*agedCluster) GetClusterVersion() clusterversion.Version { return clusterversion.Latest }

func (c *agedCluster) ListStorageNodes() (statuses []*pb.NodeStatus) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, n := range c.nodes {
		status := &pb.NodeStatus{Report: n.report, IsLive: n.isLive, HasReported: true}
		if !n.isLive {
			status.SilenceUs = c.settings.RepairDelayUs
		}
		statuses = append(statuses, status)
	}
	return statuses
}

func (c *agedCluster) makeSealedRecord(id uint64) *pb.Volume {
	record := &pb.Volume{
		Id: id, Generation: 3, IsSealed: true, IsSwept: true, TracksFormerMembers: true, Members: make([]*pb.VolumeMember, agedSlotCount),
		Code: &pb.RedundancyCode{DataCount: agedDataCount, ParityCount: agedSlotCount - agedDataCount},
	}
	for slot, diskIndex := range c.sealedDisks[id-1] {
		record.Members[slot] = &pb.VolumeMember{DiskId: uint64(diskIndex + 1), Address: c.nodes[diskIndex/agedDiskCount].address}
	}
	return record
}

func (c *agedCluster) GetVolume(_ context.Context, id uint64) (*pb.Volume, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.records[id] != nil:
		return c.records[id], nil
	case id <= uint64(len(c.sealedDisks)):
		return c.makeSealedRecord(id), nil
	}
	return nil, object.NotFound
}

func (c *agedCluster) PutVolume(_ context.Context, record *pb.Volume) error {
	time.Sleep(agedRequestTime)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.records[record.Id] = record
	return nil
}

func (c *agedCluster) FindLastVolumeID(context.Context) (uint64, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	lastID := uint64(len(c.sealedDisks))
	for id := range c.records {
		lastID = max(lastID, id)
	}
	return lastID, nil
}

func (c *agedCluster) ScanVolumes(ctx context.Context, firstID uint64, visit func(*pb.Volume)) error {
	lastID, _ := c.FindLastVolumeID(ctx)
	for id := max(firstID, 1); id <= lastID && ctx.Err() == nil; id++ {
		if record, err := c.GetVolume(ctx, id); err == nil {
			visit(record)
		}
	}
	return ctx.Err()
}

// serveDisk runs handle after the time of a request.
func (c *agedCluster) serveDisk(diskID uint64, handle func(*agedNode, *agedDisk)) {
	time.Sleep(agedRequestTime)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	n := c.nodes[(diskID-1)/agedDiskCount]
	handle(n, &n.disks[(diskID-1)%agedDiskCount])
}

func (c *agedCluster) OpenMember(_ context.Context, _ string, request *pb.OpenMemberRequest) error {
	c.serveDisk(request.Member.DiskId, func(n *agedNode, d *agedDisk) {
		d.openSlots[request.Member.VolumeId], n.encodedReport = request.Slot, nil
	})
	return nil
}

func (c *agedCluster) SealMember(_ context.Context, _ string, member *pb.MemberID) (*pb.MemberInfo, error) {
	c.serveDisk(member.DiskId, func(n *agedNode, d *agedDisk) {
		delete(d.openSlots, member.VolumeId)
		n.encodedReport = nil
	})
	return &pb.MemberInfo{ShardCount: 1, StoredBytes: c.memberSize}, nil
}

// ListMembers omits the members of the volumes that were open at a restart, which the planner then rebuilds.
func (c *agedCluster) ListMembers(_ context.Context, _ string, request *pb.ListMembersRequest) (*pb.ListMembersResponse, error) {
	page := &pb.ListMembersResponse{}
	var sealedIDs []uint32
	var open []*pb.MemberInfo
	c.serveDisk(request.DiskId, func(_ *agedNode, d *agedDisk) {
		start, _ := slices.BinarySearch(d.sealedIDs, uint32(request.FirstVolumeId))
		sealedIDs = d.sealedIDs[start:]
		for id, slot := range d.openSlots {
			open = append(open, &pb.MemberInfo{VolumeId: id, Slot: slot})
		}
	})
	page.HasMore = len(sealedIDs) > int(request.Limit)
	for _, id := range sealedIDs[:min(len(sealedIDs), int(request.Limit))] {
		slot := slices.Index(c.sealedDisks[id-1][:], uint32(request.DiskId-1))
		page.Members = append(page.Members,
			&pb.MemberInfo{VolumeId: uint64(id), Slot: uint32(slot), IsSealed: true, ShardCount: 1, StoredBytes: c.memberSize})
	}
	if !page.HasMore {
		page.Members = append(page.Members, open...)
	}
	return page, nil
}

func (c *agedCluster) ExchangeComparedBoot(_ context.Context, _ string, request *pb.ComparedBoot) (*pb.ComparedBoot, error) {
	response := &pb.ComparedBoot{}
	c.serveDisk(request.DiskId, func(_ *agedNode, d *agedDisk) {
		if request.BootId != 0 {
			d.comparedBoot = request.BootId
		}
		response.BootId = d.comparedBoot
	})
	return response, nil
}

func (c *agedCluster) RepairMember(ctx context.Context, _ string, request *pb.RepairMemberRequest) (*pb.VolumeTaskResult, error) {
	time.Sleep(agedRequestTime)
	record, _ := c.GetVolume(ctx, request.Target.VolumeId)
	if record.Members[request.Slot].DiskId != request.Target.DiskId {
		c.rebuildCount.Add(1)
		defer c.rebuildCount.Add(-1)
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return &pb.VolumeTaskResult{
		Volume: record, MemberSize: c.memberSize, CompleteSlots: (1<<len(record.Members) - 1) &^ request.OfflineSlots,
		NeedsScan: slices.Max(request.CompleteBootIds) == 0,
	}, nil
}

func (c *agedCluster) SweepVolume(ctx context.Context, _ string, request *pb.SweepVolumeRequest) (*pb.VolumeTaskResult, error) {
	time.Sleep(agedRequestTime)
	record, err := c.GetVolume(ctx, request.VolumeId)
	return &pb.VolumeTaskResult{Volume: record, MemberSize: c.memberSize, NextSweepDelayUs: c.settings.CommitFloorUs}, err
}

func (c *agedCluster) DropStaleMember(ctx context.Context, _ string, request *pb.StaleMemberRequest) (*pb.VolumeTaskResult, error) {
	_, err := c.SealMember(ctx, "", &pb.MemberID{DiskId: request.DiskId, VolumeId: request.VolumeId})
	return &pb.VolumeTaskResult{}, err
}

// agedScanner finds every member complete.
type agedScanner struct{ *agedCluster }

func (agedScanner) GetProgress() string { return "" }

func (s agedScanner) ScanVolumes(_ context.Context, requests []referencescan.Request) (*referencescan.Report, error) {
	report := &referencescan.Report{Results: make([]referencescan.Result, len(requests))}
	for index, request := range requests {
		report.Results[index] = referencescan.Result{IsSealed: true, ReferencedCount: 1, CompleteSlots: ^request.OfflineSlots}
	}
	s.onScan(len(requests))
	return report, nil
}
