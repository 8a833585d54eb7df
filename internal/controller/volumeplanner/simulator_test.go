package volumeplanner

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/starvation"
)

const (
	simulatedCapacity   = 1 << 40
	simulatedRepairTime = 200 * time.Millisecond
	simulatedDelay      = 10 * time.Minute
)

type simulatedDisk struct {
	members      map[uint64]*pb.MemberInfo
	usedBytes    int64
	comparedBoot uint64
	isFailed     bool
	// isLoading hides the members from the reports, and fails their listing.
	isLoading bool
	// bootID is 0 for the boot of the node.
	bootID uint64
	// damagedVolumeIDs and unreadOnlyVolumeIDs are sent in each heartbeat.
	damagedVolumeIDs, unreadOnlyVolumeIDs []uint64
}

func (d *simulatedDisk) getUsedBytes() int64 {
	usedBytes := d.usedBytes
	for _, member := range d.members {
		usedBytes += member.StoredBytes
	}
	return usedBytes
}

type simulatedNode struct {
	schedulingDelay time.Duration
	// writeAge is the age of the oldest unfinished write on each disk.
	writeAge time.Duration

	address, domain string
	bootID          uint64
	isLive          bool
	// isUnreportedInTerm means that the controller has only the registration of the node.
	isUnreportedInTerm bool
	state              pb.NodeState
	disks              map[uint64]*simulatedDisk
	drainingDiskIDs    []uint64
	exclusions         []*pb.Exclusion
	// openErr is the answer to every OpenMember request.
	openErr error
	// repairErrs holds the answer to every RepairMember request for some disks.
	repairErrs map[uint64]error
	// dropErr is the answer to every DropStaleMember request, which first changes the record, as after a restored chunk.
	dropErr error
	// report is nil after a change, until the next heartbeat is built.
	report *pb.NodeReport
}

// simulator stands in for the controller, the volume ranges and the storage nodes. It runs in a
// synctest bubble, so minutes of cluster time take no real time.
type simulator struct {
	t         *testing.T
	startTime time.Time
	planner   *Planner
	stop      func()
	// meter is that of the next planner, and may be nil.
	meter *starvation.Meter

	mutex     sync.Mutex
	settings  *pb.Settings
	nodes     []*simulatedNode
	byAddress map[string]*simulatedNode
	records   map[uint64]*pb.Volume
	lastID    uint64
	// repairs lists the requests in the order in which they started.
	repairs []*pb.RepairMemberRequest
	// isRepairStalled, if set, selects the repairs that end only when they are canceled.
	isRepairStalled func(*pb.RepairMemberRequest) bool
	sweepCount      int
	// writeMember, if set, is called without the mutex for each repair, and takes the time of the target disk.
	writeMember func(diskID uint64)
	// sweptIDs has the volume of each sweep of a sealed one.
	sweptIDs   []uint64
	writeCount int
	// copiedBytes has the size of the large chunks in replicated volumes, by volume ID.
	copiedBytes map[uint64]int64
	// moveChunks, if set, is called with the mutex for each re-encoding.
	moveChunks  func(sourceID, targetID uint64) error
	isUpgrading bool
	// referencedCounts has the number of referenced chunks by volume ID.
	referencedCounts map[uint64]uint64
	// lostIndexOffset is added to the index of each lost chunk, so a change of it stands for deletions and as many new losses.
	lostIndexOffset uint32
	// recordWriteErr fails the planner's writes of records with refuted slots.
	recordWriteErr   error
	areDeletionsHeld bool
	// lastQuarantinedVolumeID is that of every scan.
	lastQuarantinedVolumeID uint64
	// recovery is that of the next planner, and may be nil.
	recovery *pb.ClusterRecovery
	// scannedCount adds up the volumes of all reference scans. extraScanTime is a time.Duration.
	scannedCount  int
	extraScanTime atomic.Int64
	// deferredVolumeID is deferred by the next scan that requests it.
	deferredVolumeID uint64
	// beforeLoad, if set, is called without the mutex before a scan of the records visits one. Its error ends the scan.
	beforeLoad func(*pb.Volume) error
	// beforeOpenMember, if set, is called without the mutex for each OpenMember request. Its error is the answer.
	beforeOpenMember func() error
}

func runSimulation(t *testing.T, nodeCount, diskCount int, run func(*simulator)) {
	synctest.Test(t, func(t *testing.T) {
		s := &simulator{
			t:                t,
			startTime:        time.Now(),
			byAddress:        map[string]*simulatedNode{},
			records:          map[uint64]*pb.Volume{},
			stop:             func() {},
			copiedBytes:      map[uint64]int64{},
			referencedCounts: map[uint64]uint64{},
			settings: &pb.Settings{
				ErasureCode:   &pb.RedundancyCode{DataCount: 4, ParityCount: 3},
				RepairDelayUs: simulatedDelay.Microseconds(),
				CommitFloorUs: time.Minute.Microseconds(),
			},
		}
		for range nodeCount {
			s.addNode(diskCount)
		}
		defer func() { s.stop() }()
		run(s)
	})
}

func (s *simulator) addNode(diskCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	n := &simulatedNode{address: fmt.Sprintf("storage-%d", len(s.nodes)), bootID: 1, isLive: true}
	s.replaceDisks(n, diskCount)
	s.nodes, s.byAddress[n.address] = append(s.nodes, n), n
}

func (s *simulator) replaceDisks(n *simulatedNode, diskCount int) {
	n.disks = map[uint64]*simulatedDisk{}
	for range diskCount {
		s.lastID++
		n.disks[s.lastID] = &simulatedDisk{members: map[uint64]*pb.MemberInfo{}}
	}
}

// changeNode applies change to the node at index, which then sends a new heartbeat.
func (s *simulator) changeNode(index int, change func(*simulatedNode)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change(s.nodes[index])
	s.nodes[index].report = nil
}

func (s *simulator) stopNode(index int) {
	s.changeNode(index, func(n *simulatedNode) { n.isLive = false })
}

func (s *simulator) restartNode(index int) {
	s.changeNode(index, func(n *simulatedNode) {
		n.isLive = true
		n.bootID++
		for _, d := range n.disks {
			d.comparedBoot = 0
			for _, member := range d.members {
				member.IsSealed = true
			}
		}
	})
}

func (s *simulator) wipeNode(index int) {
	s.changeNode(index, func(n *simulatedNode) { s.replaceDisks(n, len(n.disks)) })
	s.restartNode(index)
}

// addSealedVolume stores a swept, replicated volume with a member of memberSize bytes on each listed node.
// It has one referenced chunk unless memberSize is 0.
func (s *simulator) addSealedVolume(memberSize int64, nodeIndexes ...int) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	code := &pb.RedundancyCode{DataCount: 1, ParityCount: baseCopyCount - 1}
	record := &pb.Volume{Id: uint64(len(s.records) + 1), Generation: 1, Code: code, IsSealed: true, IsSwept: true}
	record.TracksFormerMembers, s.referencedCounts[record.Id] = !s.isUpgrading, uint64(min(memberSize, 1))
	for slot, index := range nodeIndexes {
		n := s.nodes[index]
		diskID := slices.Min(slices.Collect(maps.Keys(n.disks)))
		n.disks[diskID].members[record.Id] = &pb.MemberInfo{VolumeId: record.Id, Slot: uint32(slot), IsSealed: true, StoredBytes: memberSize,
			ShardCount: s.referencedCounts[record.Id]}
		n.disks[diskID].comparedBoot, n.report = n.bootID, nil
		record.Members = append(record.Members, &pb.VolumeMember{DiskId: diskID, Address: n.address})
	}
	s.records[record.Id] = record
	return record.Id
}

// startPlanner begins a controller term, and ends the previous one.
func (s *simulator) startPlanner() {
	s.stop()
	s.planner, s.stop = s.launchPlanner()
}

func (s *simulator) launchPlanner() (planner *Planner, stop func()) {
	options := Options{Cluster: s, Metadata: s, Scanner: simulatedScanner{s}, Clock: s, Logger: slog.New(slog.DiscardHandler), Meter: s.meter,
		Recovery: s.recovery}
	planner = newPlanner(options, s, 1)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { planner.Run(ctx) })
	advanceTime(time.Second)
	return planner, func() { cancel(); running.Wait() }
}

func advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

func (s *simulator) requestVolumes(request *pb.GetOpenVolumes) (*pb.OpenVolumes, error) {
	response, err := s.planner.HandleRequest(s.t.Context(), &pb.VolumeControlRequest{Operation: &pb.VolumeControlRequest_GetOpenVolumes{GetOpenVolumes: request}})
	return response.GetOpenVolumes(), err
}

// getVolumes returns the volumes of the gateway on the storage node at index.
func (s *simulator) getVolumes(index int, avoided ...string) *pb.OpenVolumes {
	address := s.nodes[index].address
	volumes, err := s.requestVolumes(&pb.GetOpenVolumes{NodeName: address, LocalAddress: address, AvoidedAddresses: avoided})
	require.NoError(s.t, err)
	return volumes
}

func (s *simulator) listRecords(isSelected func(*pb.Volume) bool) (records []*pb.Volume) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(s.records)) {
		if isSelected(s.records[id]) {
			records = append(records, s.records[id])
		}
	}
	return records
}

func (s *simulator) listOpenRecords() []*pb.Volume {
	return s.listRecords(func(record *pb.Volume) bool { return !record.IsSealed })
}

// takeRepairs returns the repairs that have started since the previous call.
func (s *simulator) takeRepairs() (repairs []*pb.RepairMemberRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	repairs, s.repairs = s.repairs, nil
	return repairs
}

// requireFullRedundancy checks the planner's status, and the records and disks behind it.
func (s *simulator) requireFullRedundancy() {
	s.t.Helper()
	status := s.planner.GetStatus()
	require.True(s.t, status.IsLoaded && status.DegradedCount == 0 && status.BlockingCause == "", "status: %v", status)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, record := range s.records {
		for slot, member := range record.Members {
			d, err := s.findDisk(member.Address, member.DiskId)
			require.NoError(s.t, err, "volume %d slot %d", record.Id, slot)
			require.NotNil(s.t, d.members[record.Id], "volume %d slot %d", record.Id, slot)
		}
		require.Len(s.t, getAddresses(record), len(record.Members), "volume %d must be on distinct nodes", record.Id)
		require.False(s.t, s.dependsOnOneDomain(record) && s.canSpread(record),
			"volume %d is misplaced: %v", record.Id, s.countByDomain(record))
	}
}

func getAddresses(record *pb.Volume) map[string]bool {
	addresses := map[string]bool{}
	for _, member := range record.Members {
		if member.DiskId != 0 {
			addresses[member.Address] = true
		}
	}
	return addresses
}

func (*simulator) GetSuspendedDuration() time.Duration { return 0 }
func (s *simulator) GetWall() time.Time                { return time.Now() }
func (s *simulator) GetRawMonotonic() time.Duration    { return s.GetMonotonic() }

func (s *simulator) GetMonotonic() time.Duration { return time.Since(s.startTime) }

func (s *simulator) GetSettings() *pb.Settings {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.settings
}

func (s *simulator) ListStorageNodes() (statuses []*pb.NodeStatus) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, n := range s.nodes {
		if n.report == nil {
			n.report = &pb.NodeReport{Name: n.address, Address: n.address, FailureDomain: n.domain, BootId: n.bootID,
				SchedulingDelayUs: n.schedulingDelay.Microseconds()}
			for _, id := range slices.Sorted(maps.Keys(n.disks)) {
				report := &pb.DiskReport{DiskId: id, BootId: n.disks[id].bootID, CapacityBytes: simulatedCapacity, IsFailed: n.disks[id].isFailed}
				report.Syncs = &pb.SyncTotals{RunningUs: n.writeAge.Microseconds()}
				report.DamagedVolumeIds, report.UnreadOnlyVolumeIds = n.disks[id].damagedVolumeIDs, n.disks[id].unreadOnlyVolumeIDs
				for _, member := range n.disks[id].members {
					report.StoredBytes += member.StoredBytes
					if !member.IsSealed {
						report.OpenVolumeIds = append(report.OpenVolumeIds, member.VolumeId)
					}
				}
				report.AvailableBytes = simulatedCapacity - report.StoredBytes - n.disks[id].usedBytes
				if n.disks[id].isLoading {
					report.StoredBytes = 0
				}
				n.report.Disks = append(n.report.Disks, report)
			}
		}
		hasReported := n.isLive || !n.isUnreportedInTerm
		statuses = append(statuses, &pb.NodeStatus{Report: n.report, State: n.state, DrainingDiskIds: n.drainingDiskIDs,
			IsLive: n.isLive, HasReported: hasReported, Exclusions: n.exclusions})
	}
	return statuses
}

func (s *simulator) GetVolume(_ context.Context, id uint64) (*pb.Volume, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.records[id] == nil {
		return nil, object.NotFound
	}
	return s.records[id], nil
}

func (s *simulator) PutVolume(_ context.Context, record *pb.Volume) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.recordWriteErr != nil && record.RefutedSlots != 0 {
		return s.recordWriteErr
	}
	return s.storeRecord(record)
}

func (s *simulator) storeRecord(record *pb.Volume) error {
	if stored := s.records[record.Id]; stored.GetGeneration()+1 != record.Generation && !stored.EqualVT(record) {
		return object.Conflict
	}
	s.records[record.Id] = record
	s.writeCount++
	return nil
}

func (s *simulator) FindLastVolumeID(context.Context) (lastID uint64, _ error) {
	for _, record := range s.listRecords(func(record *pb.Volume) bool { return !object.IsArchiveVolume(record.Id) }) {
		lastID = record.Id
	}
	return lastID, nil
}

func (s *simulator) ScanVolumes(_ context.Context, firstID uint64, visit func(*pb.Volume)) error {
	for _, record := range s.listRecords(func(record *pb.Volume) bool { return record.Id >= firstID }) {
		if s.beforeLoad != nil {
			if err := s.beforeLoad(record); err != nil {
				return err
			}
		}
		visit(record)
	}
	return nil
}

func (s *simulator) findDisk(address string, diskID uint64) (*simulatedDisk, error) {
	n := s.byAddress[address]
	if n == nil || !n.isLive {
		return nil, rpc.ErrUnreachable
	}
	if n.disks[diskID] == nil {
		return nil, object.NoSuchDisk
	}
	return n.disks[diskID], nil
}

// serveRequest runs handle on a disk of a live node.
func serveRequest[Response any](s *simulator, address string, diskID uint64, handle func(*simulatedDisk) (*Response, error)) (*Response, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	d, err := s.findDisk(address, diskID)
	if err != nil {
		return nil, err
	}
	s.byAddress[address].report = nil
	return handle(d)
}

func (s *simulator) OpenMember(_ context.Context, address string, request *pb.OpenMemberRequest) error {
	if s.beforeOpenMember != nil {
		if err := s.beforeOpenMember(); err != nil {
			return err
		}
	}
	_, err := serveRequest(s, address, request.Member.DiskId, func(d *simulatedDisk) (*pb.Empty, error) {
		if err := s.byAddress[address].openErr; err != nil {
			return nil, err
		}
		if existing := d.members[request.Member.VolumeId]; existing != nil && existing.Slot != request.Slot {
			return nil, object.Conflict
		} else if existing == nil {
			d.members[request.Member.VolumeId] = &pb.MemberInfo{VolumeId: request.Member.VolumeId, Slot: request.Slot}
		}
		return &pb.Empty{}, nil
	})
	return err
}

func (s *simulator) SealMember(_ context.Context, address string, member *pb.MemberID) (*pb.MemberInfo, error) {
	return serveRequest(s, address, member.DiskId, func(d *simulatedDisk) (*pb.MemberInfo, error) {
		if d.members[member.VolumeId] == nil {
			return nil, object.NoSuchMember
		}
		d.members[member.VolumeId].IsSealed = true
		return d.members[member.VolumeId].CloneVT(), nil
	})
}

func (s *simulator) ListMembers(_ context.Context, address string, request *pb.ListMembersRequest) (*pb.ListMembersResponse, error) {
	return serveRequest(s, address, request.DiskId, func(d *simulatedDisk) (*pb.ListMembersResponse, error) {
		if d.isLoading {
			return nil, context.DeadlineExceeded
		}
		page := &pb.ListMembersResponse{}
		for _, id := range slices.Sorted(maps.Keys(d.members)) {
			if page.HasMore = len(page.Members) == int(request.Limit); page.HasMore {
				break
			}
			if id >= request.FirstVolumeId {
				page.Members = append(page.Members, d.members[id].CloneVT())
			}
		}
		return page, nil
	})
}

func (s *simulator) ExchangeComparedBoot(_ context.Context, address string, request *pb.ComparedBoot) (*pb.ComparedBoot, error) {
	return serveRequest(s, address, request.DiskId, func(d *simulatedDisk) (*pb.ComparedBoot, error) {
		if request.BootId != 0 {
			d.comparedBoot = request.BootId
		}
		return &pb.ComparedBoot{BootId: d.comparedBoot}, nil
	})
}

func (s *simulator) SweepVolume(_ context.Context, _ string, request *pb.SweepVolumeRequest) (*pb.VolumeTaskResult, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sweepCount++
	record := s.records[request.VolumeId].CloneVT()
	result := &pb.VolumeTaskResult{Volume: record, NextSweepDelayUs: s.settings.CommitFloorUs}
	if d, err := s.findDisk(record.Members[0].Address, record.Members[0].DiskId); err == nil {
		result.MemberSize = d.members[record.Id].GetStoredBytes()
	}
	if !record.IsSealed || request.OfflineSlots != 0 {
		return result, nil
	}
	s.sweptIDs = append(s.sweptIDs, record.Id)
	record.Generation++
	record.IsSwept = true
	return result, s.storeRecord(record)
}

// AdoptMember handles only an empty member without a record. The rest is tested on real disks, in package repair.
func (s *simulator) AdoptMember(_ context.Context, address string, request *pb.AdoptMemberRequest) (*pb.VolumeTaskResult, error) {
	return serveRequest(s, address, request.Member.DiskId, func(d *simulatedDisk) (*pb.VolumeTaskResult, error) {
		if id := request.Member.VolumeId; s.records[id] != nil || d.members[id].GetShardCount() > 0 {
			panic("the simulator cannot adopt a member")
		}
		return &pb.VolumeTaskResult{}, nil
	})
}
