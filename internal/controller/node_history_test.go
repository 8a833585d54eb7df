package controller

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/controller/nodes"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	historySeedCount = 12
	historyStepCount = 60
)

// modelHost is one set of disks. They keep their address for life.
type modelHost struct {
	address string
	diskIDs [2]uint64
	// nodeID is 0 unless the last process of that node has run on this host.
	nodeID uint64
}

// nodeHistory applies random operations to storage nodes, and compares the controller with what the operator knows.
type nodeHistory struct {
	*testCluster
	emptyVolumePlanner
	random     *rand.Rand
	operations []string
	lastDiskID uint64
	hosts      []*modelHost
	// These are keyed by address.
	processes    map[string]*testNode
	runningHosts map[string]*modelHost
	// dataAddresses has the addresses whose disks hold members.
	dataAddresses sync.Map
	// isLeaving is keyed by node ID, and has every node that was ever listed.
	isLeaving      map[uint64]bool
	isDiskDraining map[uint64]bool
}

func (h *nodeHistory) CheckDecommission(string) error      { return nil }
func (h *nodeHistory) CheckDiskDrain(string, uint64) error { return nil }

func (h *nodeHistory) CheckRemoval(address string) error {
	if _, hasData := h.dataAddresses.Load(address); hasData {
		return object.Conflict
	}
	return nil
}

func (h *nodeHistory) logOperation(format string, arguments ...any) {
	h.operations = append(h.operations, fmt.Sprintf(format, arguments...))
}

func (h *nodeHistory) listStorageNodes() []*pb.NodeStatus {
	return slices.DeleteFunc(h.getStatus().Nodes, func(node *pb.NodeStatus) bool {
		return node.Report.Role != pb.NodeRole_NODE_ROLE_STORAGE
	})
}

func (h *nodeHistory) findNodeAt(address string) *pb.NodeStatus {
	for _, node := range h.listStorageNodes() {
		if node.Report.Address == address {
			return node
		}
	}
	return nil
}

func (h *nodeHistory) stopProcess(address string) {
	if process := h.processes[address]; process != nil {
		process.stop()
	}
	delete(h.processes, address)
	delete(h.runningHosts, address)
}

func (h *nodeHistory) formatDisk() uint64 {
	h.lastDiskID++
	return h.lastDiskID
}

// restartProcess starts a former or an erased host at address, under any name, with at most one new or unopened disk.
func (h *nodeHistory) restartProcess(address string) error {
	h.stopProcess(address)
	candidates := slices.DeleteFunc(slices.Clone(h.hosts), func(host *modelHost) bool { return host.address != address })
	if len(candidates) == 0 || h.random.IntN(5) == 0 {
		candidates = []*modelHost{{address: address, diskIDs: [2]uint64{h.formatDisk(), h.formatDisk()}}}
		h.hosts = append(h.hosts, candidates[0])
	}
	host := candidates[h.random.IntN(len(candidates))]
	diskIDs, unopenedIndex := host.diskIDs, -1
	switch choice := h.random.IntN(4); {
	case choice == 0:
		diskIDs[h.random.IntN(2)] = h.formatDisk()
	case choice <= 2 && host.nodeID != 0:
		unopenedIndex = h.random.IntN(2)
	}
	report := &pb.NodeReport{Name: fmt.Sprint("name-", h.random.IntN(3)), Role: pb.NodeRole_NODE_ROLE_STORAGE, Address: address}
	for index, id := range diskIDs {
		disk := &pb.DiskReport{Path: fmt.Sprint("/disk-", index), DiskId: id, BootId: 1}
		if index == unopenedIndex {
			disk = &pb.DiskReport{Path: disk.Path, IsFailed: true}
		}
		report.Disks = append(report.Disks, disk)
	}
	h.logOperation("start %s at %s with disks %v, unopened index %d", report.Name, address, diskIDs, unopenedIndex)
	process := h.makeNode(report)
	process.startMember(nil)
	time.Sleep(nodes.LivenessTimeout + time.Second)
	if !process.IsReady() {
		process.stop()
		if !slices.ContainsFunc(h.listStorageNodes(), func(node *pb.NodeStatus) bool {
			return node.Report.Name == report.Name && node.Report.Address != address &&
				(node.IsLive || node.State != pb.NodeState_NODE_STATE_DECOMMISSIONED)
		}) {
			return fmt.Errorf("%s was refused, although its name is free", report.Name)
		}
		return nil
	}
	h.processes[address], h.runningHosts[address], host.diskIDs = process, host, diskIDs
	id := h.findNodeAt(address).NodeId
	if host.nodeID != 0 && host.nodeID != id {
		return fmt.Errorf("the node with disks %v has changed its ID", diskIDs)
	}
	for _, other := range h.hosts {
		if other.nodeID == id {
			other.nodeID = 0
		}
	}
	host.nodeID = id
	if _, isKnown := h.isLeaving[id]; !isKnown {
		h.isLeaving[id] = false
	}
	return nil
}

// toggleDiskDrain names the disk as the command does, by the ID that the status lists for its directory.
func (h *nodeHistory) toggleDiskDrain(node *pb.NodeStatus, host *modelHost) {
	index, state := h.random.IntN(2), pb.NodeState_NODE_STATE_DRAINING
	id := host.diskIDs[index]
	if h.isDiskDraining[id] {
		state = pb.NodeState_NODE_STATE_ACTIVE
	}
	h.logOperation("set disk %d to %v", id, state)
	change := &pb.SetNodeState{Name: node.Report.Name, State: state, DiskId: node.Report.Disks[index].DiskId}
	h.requireControlResponse(&pb.ControlRequest{Operation: &pb.ControlRequest_SetNodeState{SetNodeState: change}})
	h.isDiskDraining[id] = !h.isDiskDraining[id]
}

func (h *nodeHistory) applyOperation() error {
	address := fmt.Sprintf("storage-%d:1", h.random.IntN(2))
	node := h.findNodeAt(address)
	switch choice := h.random.IntN(16); {
	case choice < 6 || node == nil:
		return h.restartProcess(address)
	case choice < 7:
		h.logOperation("activate %s", node.Report.Name)
		require.NoError(h, h.setNodeState(node.Report.Name, pb.NodeState_NODE_STATE_ACTIVE))
		h.isLeaving[node.NodeId] = false
	case choice < 10:
		h.logOperation("decommission %s", node.Report.Name)
		require.NoError(h, h.setNodeState(node.Report.Name, pb.NodeState_NODE_STATE_DECOMMISSIONING))
		h.isLeaving[node.NodeId] = true
		if h.random.IntN(3) > 0 {
			h.logOperation("move all members from %s", address)
			h.dataAddresses.Delete(address)
		}
	case choice < 12 && h.runningHosts[address] != nil:
		h.toggleDiskDrain(node, h.runningHosts[address])
	case choice < 14:
		h.logOperation("stop the process at %s for an hour", address)
		h.stopProcess(address)
		h.skipMonotonicTime(nodes.NodeExpiry + time.Second)
	case choice < 15:
		h.logOperation("change the controller")
		h.setLeader((h.leaderIndex + 1) % len(h.nodes))
		time.Sleep(nodes.LivenessTimeout)
	default:
		return h.checkBlockedAddress(address)
	}
	time.Sleep(time.Second)
	return nil
}

func (h *nodeHistory) checkBlockedAddress(address string) error {
	h.logOperation("block the connections to %s", address)
	h.blockedAddresses.Store(address, true)
	defer h.blockedAddresses.Delete(address)
	time.Sleep(2 * nodes.ProbeTimeout)
	if h.processes[address] != nil && h.findNodeAt(address).State != pb.NodeState_NODE_STATE_DECOMMISSIONED &&
		h.getStatus().IsHealthy {
		return fmt.Errorf("the cluster is healthy, although %s answers no call", address)
	}
	return nil
}

func (h *nodeHistory) checkInvariants() error {
	listed := h.listStorageNodes()
	for address := range h.dataAddresses.Range {
		if node := h.findNodeAt(address.(string)); node == nil || node.State == pb.NodeState_NODE_STATE_DECOMMISSIONED {
			return fmt.Errorf("no node answers for the members at %s", address)
		}
	}
	for id, isLeaving := range h.isLeaving {
		record := h.getTombstone(id)
		if index := slices.IndexFunc(listed, func(node *pb.NodeStatus) bool { return node.NodeId == id }); index >= 0 {
			record = &pb.NodeRecord{State: listed[index].State}
		}
		if record == nil {
			return fmt.Errorf("node %016x has vanished", id)
		}
		if isLeaving == (record.State == pb.NodeState_NODE_STATE_ACTIVE) {
			return fmt.Errorf("node %016x has state %v, which no operator has set", id, record.State)
		}
	}
	for _, node := range listed {
		host := h.runningHosts[node.Report.Address]
		if host == nil {
			continue
		}
		for index, id := range host.diskIDs {
			if node.Report.Disks[index].DiskId != id {
				return fmt.Errorf("the directory of disk %d is listed with disk %d", id, node.Report.Disks[index].DiskId)
			}
			if slices.Contains(node.DrainingDiskIds, id) != h.isDiskDraining[id] {
				return fmt.Errorf("disk %d has a drain state that no operator has set", id)
			}
		}
		if node.State == pb.NodeState_NODE_STATE_ACTIVE {
			h.dataAddresses.Store(node.Report.Address, true)
		}
	}
	return nil
}

// runNodeHistory returns the first violation. seedOmission may break the cluster before the history begins.
func runNodeHistory(t *testing.T, seed uint64, seedOmission func(*testCluster)) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		h := &nodeHistory{
			testCluster: newTestCluster(t), random: rand.New(rand.NewPCG(seed, 0)), processes: map[string]*testNode{},
			runningHosts: map[string]*modelHost{}, isLeaving: map[uint64]bool{}, isDiskDraining: map[uint64]bool{},
		}
		h.changeControllers(func(controller *Controller) {
			controller.newVolumePlanner = func(*controllerTerm, *pb.ClusterRecovery) volumePlanner { return h }
		})
		seedOmission(h.testCluster)
		for range historyStepCount {
			err := h.applyOperation()
			if err == nil {
				err = h.checkInvariants()
			}
			if err != nil {
				violation = fmt.Errorf("seed %d: %w, after:\n%s", seed, err, strings.Join(h.operations, "\n"))
				return
			}
		}
	})
	return violation
}

func TestStatesFollowNodeIDsInRandomHistories(t *testing.T) {
	t.Parallel()
	for seed := range uint64(historySeedCount) {
		require.NoError(t, runNodeHistory(t, seed, func(*testCluster) {}))
	}
}

func TestNodeHistoriesDetectSeededOmissions(t *testing.T) {
	t.Parallel()
	changeCommands := func(change func(*pb.SystemCommand)) func(*testCluster) {
		return func(c *testCluster) { c.interceptSystem.Store(&change) }
	}
	for expectedViolation, seedOmission := range map[string]func(*testCluster){
		// Records belong to names.
		"has changed its ID": changeCommands(func(command *pb.SystemCommand) {
			if registration := command.GetRegisterNode(); registration != nil {
				registration.NodeId = 0
			}
		}),
		// An expired node leaves no tombstone.
		"has vanished": changeCommands(func(command *pb.SystemCommand) {
			if name := command.GetRetireNode(); name != "" {
				command.Operation = &pb.SystemCommand_RemoveNode{RemoveNode: name}
			}
		}),
		// An unopened directory loses its last disk.
		"is listed with disk 0": changeCommands(func(command *pb.SystemCommand) {
			for _, disk := range command.GetRegisterNode().GetDisks() {
				if disk.IsFailed {
					disk.DiskId = 0
				}
			}
		}),
		// A decommission ends without a check of the address.
		"no node answers for": changeCommands(func(command *pb.SystemCommand) {
			if change := command.GetSetNodeState(); change.GetState() == pb.NodeState_NODE_STATE_DECOMMISSIONING {
				change.State = pb.NodeState_NODE_STATE_DECOMMISSIONED
			}
		}),
		// Heartbeats count as answers.
		"answers no call": func(c *testCluster) {
			c.changeControllers(func(controller *Controller) {
				controller.probeNode = func(_ context.Context, address string) (uint64, error) { return c.getBootID(address), nil }
			})
		},
	} {
		var violation error
		for seed := uint64(0); seed < historySeedCount && violation == nil; seed++ {
			violation = runNodeHistory(t, seed, seedOmission)
		}
		require.ErrorContains(t, violation, expectedViolation)
	}
}
