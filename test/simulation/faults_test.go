package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

const (
	maxClockSkew = 2 * time.Second
	clockJump    = 10 * 365 * 24 * time.Hour
	// toleratedDiskLossCount follows from the three copies of a small chunk.
	toleratedDiskLossCount = 2
)

// fault lasts for a random duration. The next one starts without waiting for recovery.
type fault struct {
	name   string
	inject func(*simulation)
}

func listFaults() []fault {
	return []fault{
		{"power loss of one node", func(s *simulation) { s.interruptPower(selectOne(s.random, s.listMachines()...)) }},
		{"power loss of a minority", func(s *simulation) { s.interruptPower(s.selectMinority()...) }},
		{"power loss of all nodes", func(s *simulation) { s.interruptPower(s.listMachines()...) }},
		{"partition", (*simulation).partitionNetwork},
		{"stalled disks", (*simulation).stallDisks},
		{"clock jump", (*simulation).jumpClocks},
		{"empty disks", (*simulation).eraseDisks},
		{"old disks", (*simulation).restoreOldDisks},
		{"decommission", (*simulation).decommissionNodes},
	}
}

// selectMinority returns as many metadata and storage machines as may lose their disks at once, or fewer.
func (s *simulation) selectMinority() []*machine {
	return slices.Concat(selectMany(s.random, s.metadataMachines, s.replicaCount/2),
		selectMany(s.random, s.storageMachines, 1+s.random.IntN(toleratedDiskLossCount)))
}

// holdFault sleeps for less or for longer than the timeouts for failover and repair.
func (s *simulation) holdFault() {
	time.Sleep(selectDuration(s.random, 0, selectOne(s.random, 300*time.Millisecond, 1500*time.Millisecond, 4*time.Second)))
}

func (s *simulation) interruptPower(machines ...*machine) {
	s.stopMachines(machines...)
	s.holdFault()
	s.startMachines(machines...)
	if s.random.IntN(3) == 0 {
		// A second power loss interrupts the recovery from the first.
		time.Sleep(selectDuration(s.random, 0, 300*time.Millisecond))
		s.stopMachines(machines...)
		s.startMachines(machines...)
	}
}

func (s *simulation) partitionNetwork() {
	minority := s.selectMinority()
	majority := slices.DeleteFunc(s.listMachines(), func(m *machine) bool { return slices.Contains(minority, m) })
	direction := selectOne(s.random, "both", "outbound", "inbound")
	s.logEvent("block traffic of %v, direction %s", minority, direction)
	if direction != "inbound" {
		s.network.blockLinks(minority, majority)
	}
	if direction != "outbound" {
		s.network.blockLinks(majority, minority)
	}
	s.holdFault()
	s.network.unblockLinks()
}

func (s *simulation) stallDisks() {
	for _, m := range s.selectMinority() {
		m.syncGate.Lock()
		defer m.syncGate.Unlock()
	}
	s.holdFault()
}

// jumpClocks sets some or all wall clocks, which stay wrong during the following faults.
func (s *simulation) jumpClocks() {
	machines := s.listMachines()
	machines = selectMany(s.random, machines, selectOne(s.random, 1, len(machines)/2, len(machines)))
	offset := selectOne(s.random, clockJump, -clockJump, time.Hour, -time.Minute)
	s.logEvent("set the clock offset of %v to %v", machines, offset)
	s.resetClocks()
	for _, m := range machines {
		m.clock.SetWallOffset(offset)
	}
	if len(machines) == len(s.listMachines()) {
		s.confirmClocks(offset)
	}
}

// confirmClocks sets the cluster time to the clocks, which have offset, in the runs that do so.
func (s *simulation) confirmClocks(offset time.Duration) {
	if !s.confirmsClocks {
		return
	}
	// The final checks need a short lock to expire, which it does only without an unverified offset.
	for _, clearsOffset := range []bool{false, true} {
		s.logEvent("confirm the clock offset %v; clear the unverified offset: %t", offset, clearsOffset)
		s.waitUntil(func() error {
			_, err := s.admin.ConfirmClock(s.Context(), time.Now().Add(offset), clearsOffset)
			return err
		})
		s.waitForWrites()
	}
}

func (s *simulation) resetClocks() {
	for _, m := range s.listMachines() {
		m.clock.SetWallOffset(selectDuration(s.random, -maxClockSkew, maxClockSkew))
	}
}

// waitForRedundancy precedes the loss of disks: no promise holds if more of them fail than the redundancy allows.
func (s *simulation) waitForRedundancy() {
	s.network.setFaultProbability(0)
	s.waitUntilHealthy()
	s.network.setFaultProbability(s.faultProbability)
}

func (s *simulation) eraseDisks() {
	s.waitForRedundancy()
	s.eraseMachines(s.selectMinority()...)
}

// eraseMachines restarts machines without their data and their witness state.
func (s *simulation) eraseMachines(machines ...*machine) {
	s.stopMachines(machines...)
	var witnessAddresses []string
	for _, m := range machines {
		if m.disk = newDisk(m.isMetadata); !m.isMetadata {
			witnessAddresses = append(witnessAddresses, m.address)
		}
	}
	s.holdFault()
	s.startMachines(machines...)
	s.hasLostReplicas = true
	// The loss of a minority needs no statement.
	if 2*len(witnessAddresses) >= s.storageCount {
		s.destroyedAddresses = witnessAddresses
	}
}

// restoreOldDisks restarts machines on images that lack writes which they have acknowledged.
// Unlike an empty disk, an old one answers, so only a minority of three copies may be old.
func (s *simulation) restoreOldDisks() {
	machines := s.selectMinority()[:s.replicaCount/2+1]
	var images []disk
	for _, m := range machines {
		images = append(images, m.disk.cloneAfterCrash(s.random))
	}
	s.holdFault()
	s.waitForRedundancy()
	s.stopMachines(machines...)
	for index, m := range machines {
		m.disk = images[index]
	}
	s.startMachines(machines...)
}

// decommissionNodes moves replicas and volume members off two nodes while a third restarts
// gracefully, and then cancels that. The controller refuses it in a cluster without spare nodes.
func (s *simulation) decommissionNodes() {
	machines := []*machine{selectOne(s.random, s.metadataMachines...), selectOne(s.random, s.storageMachines...)}
	for _, m := range machines {
		s.logEvent("decommission %s: %v", m, s.admin.SetNodeState(s.Context(), m.name, pb.NodeState_NODE_STATE_DECOMMISSIONING))
	}
	s.holdFault()
	restarted := selectOne(s.random, s.listMachines()...)
	ctx, cancel := context.WithTimeout(s.Context(), time.Second)
	defer cancel()
	s.logEvent("drain and restart %s: %v", restarted, restarted.node.DrainRequests(ctx))
	require.NoError(s, restarted.stopNode())
	s.startMachines(restarted)
	s.holdFault()
	for _, m := range machines {
		s.waitUntil(func() error { return s.admin.SetNodeState(s.Context(), m.name, pb.NodeState_NODE_STATE_ACTIVE) })
	}
}

// changeRanges requests splits, leadership transfers and replica moves until ctx ends. Many are
// refused, because the directory lags or a node is down.
func (s *simulation) changeRanges(ctx context.Context, random *rand.Rand, listingBucketID uint64) {
	for ; ctx.Err() == nil; time.Sleep(selectDuration(random, 0, 400*time.Millisecond)) {
		requestContext, cancel := context.WithTimeout(ctx, time.Second)
		if s.changeRange(requestContext, random, keys.MakeObjectKey(listingBucketID, s.listings.GetRandomKey(random))) {
			s.rangeChangeCount.Add(1)
		}
		cancel()
	}
}

func (s *simulation) changeRange(ctx context.Context, random *rand.Rand, splitKey keys.RangeKey) (isChanged bool) {
	response, err := s.admin.Metadata.CallController(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_ListRanges{
		ListRanges: &pb.ListRanges{Key: keys.MakeSystemKey()}}})
	if err != nil || len(response.RangeReports) == 0 {
		return false
	}
	location := selectOne(random, response.RangeReports...).Location
	request := &pb.ChangeRangeRequest{}
	switch random.IntN(4) {
	case 0:
		request.SplitKey = splitKey
		for _, report := range response.RangeReports {
			if slices.Compare(report.Location.Range.StartKey, splitKey) <= 0 {
				location = report.Location
			}
		}
	case 1:
		// The replacement comes from another range, so that it names a store that exists.
		candidate := selectOne(random, selectOne(random, response.RangeReports...).Location.Range.Replicas...)
		replicas := location.Range.Replicas
		if len(replicas) != s.replicaCount || slices.ContainsFunc(replicas, func(r *pb.ReplicaDescriptor) bool { return r.Address == candidate.Address }) {
			return false
		}
		for _, replica := range append(selectMany(random, replicas, len(replicas)-1), candidate) {
			request.Voters = append(request.Voters, &pb.ReplicaDescriptor{StoreId: replica.StoreId, Address: replica.Address})
		}
	default:
		request.TransferToStoreId = selectOne(random, location.Range.Replicas...).StoreId
	}
	request.RangeId, request.Generation = location.Range.RangeId, location.Range.Generation
	for _, replica := range location.Range.Replicas {
		if replica.StoreId == location.LeaderStoreId {
			_, err := rpc.ChangeRange.Call(ctx, s.admin.Transport, replica.Address, request)
			return err == nil
		}
	}
	return false
}
