package nodes

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/directory"
	"github.com/rangestore/rangestore/internal/controller/lease"
	"github.com/rangestore/rangestore/internal/controller/rangeplanner"
	"github.com/rangestore/rangestore/internal/controller/term"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// StateManagerOptions holds the dependencies of a StateManager.
type StateManagerOptions struct {
	Term        Term
	Clock       clock.Clock
	Registrar   *Registrar
	Nodes       *Registry
	Lease       *lease.Renewer
	Witnesses   *lease.SetManager
	Ranges      *rangeplanner.Planner
	Volumes     VolumePlanner
	GetTopology func() *rangeplanner.Topology
}

// StateManager drains, decommissions and activates nodes and disks.
type StateManager struct {
	term        Term
	clock       clock.Clock
	registrar   *Registrar
	nodes       *Registry
	lease       *lease.Renewer
	witnesses   *lease.SetManager
	ranges      *rangeplanner.Planner
	volumes     VolumePlanner
	getTopology func() *rangeplanner.Topology

	// mutex makes a feasibility check atomic with the state change that it permits, and guards removalStarts.
	mutex         sync.Mutex
	removalStarts map[string]removalStart
}

// NewStateManager returns the StateManager of one term.
func NewStateManager(options StateManagerOptions) *StateManager {
	return &StateManager{
		term:          options.Term,
		clock:         options.Clock,
		registrar:     options.Registrar,
		nodes:         options.Nodes,
		lease:         options.Lease,
		witnesses:     options.Witnesses,
		ranges:        options.Ranges,
		volumes:       options.Volumes,
		getTopology:   options.GetTopology,
		removalStarts: make(map[string]removalStart),
	}
}

// removalStart is the first observation of a decommission in this term.
type removalStart struct {
	observedAt     time.Duration
	remainingCount uint64
}

// SetNodeState carries out an operator's drain, decommission or activation, if it is feasible.
func (m *StateManager) SetNodeState(change *pb.SetNodeState, requestID []byte) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	node, err := m.nodes.GetNode(change.GetName())
	if err != nil {
		return err
	}
	if change.DiskId != 0 {
		return m.setDiskState(node, change, requestID)
	}
	switch change.State {
	case pb.NodeState_NODE_STATE_ACTIVE, pb.NodeState_NODE_STATE_DRAINING:
	case pb.NodeState_NODE_STATE_DECOMMISSIONING:
		if rangeplanner.IsLeaving(node) {
			return nil
		}
		if err := m.checkDecommission(node); errors.Is(err, object.ServiceUnavailable) {
			return err
		} else if err != nil {
			return object.NewError(object.InvalidRequest, "cannot decommission node %q: %s", change.Name, object.EncodeError(err).Message)
		}
	default:
		return object.NewError(object.InvalidArgument, "node state is %v, expected active, draining or decommissioning", change.State)
	}
	return m.storeNodeState(node, change, requestID)
}

func (m *StateManager) checkDecommission(node *pb.NodeStatus) error {
	if name := m.nodes.FindAwaitedNode(node.Report.Role); name != "" {
		return object.NewError(object.ServiceUnavailable, "node %q has not reported to the new controller", name)
	}
	switch node.Report.Role {
	case pb.NodeRole_NODE_ROLE_METADATA:
		return m.getTopology().CheckDecommission(node.Report.Name)
	case pb.NodeRole_NODE_ROLE_STORAGE:
		return m.volumes.CheckDecommission(node.Report.Address)
	default:
		return nil
	}
}

// storeNodeState applies change to node, and to no other node that takes its name meanwhile. The caller holds the mutex.
func (m *StateManager) storeNodeState(node *pb.NodeStatus, change *pb.SetNodeState, requestID []byte) error {
	if err := m.proposeNodeState(node, change, requestID); err != nil {
		return err
	}
	if change.DiskId != 0 {
		m.term.LogAudit("disk state changed", "name", change.Name, "disk_id", term.FormatID(change.DiskId), "state", change.State.String())
	} else {
		m.term.LogAudit("node state changed", "name", change.Name, "state", change.State.String())
		delete(m.removalStarts, change.Name)
	}
	return nil
}

func (m *StateManager) proposeNodeState(node *pb.NodeStatus, change *pb.SetNodeState, requestID []byte) error {
	change = change.CloneVT()
	change.NodeId = node.NodeId
	command := &pb.SystemCommand{RequestId: requestID, Operation: &pb.SystemCommand_SetNodeState{SetNodeState: change}}
	if node.NodeId != 0 {
		command.RequiredVersion = clusterversion.Version5
	}
	propose := func() error { return m.registrar.commitStateChange(command) }
	if change.DiskId != 0 || node.Report.Role != pb.NodeRole_NODE_ROLE_STORAGE ||
		(node.State == pb.NodeState_NODE_STATE_DECOMMISSIONED) == (change.State == pb.NodeState_NODE_STATE_DECOMMISSIONED) {
		return propose()
	}
	// The status waits for the mutex, so no round begins that is expected to time out.
	if err := m.lease.CheckLastRenewal(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(m.term.GetContext(), lease.RenewalAge)
	defer cancel()
	return m.lease.ChangeStorageSet(ctx, func(records []*pb.NodeRecord) []*pb.NodeRecord {
		if record := findNodeRecord(records, change.Name); record != nil {
			record.State = change.State
		}
		return records
	}, propose)
}

func findNodeRecord(records []*pb.NodeRecord, name string) *pb.NodeRecord {
	for _, record := range records {
		if record.Report.Name == name {
			return record
		}
	}
	return nil
}

// GetProgress describes the drain or decommission of node.
func (m *StateManager) GetProgress(node *pb.NodeStatus, topology *rangeplanner.Topology) *pb.NodeProgress {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	progress, _ := m.assessProgress(node, topology)
	return progress
}

// FinishDecommissions gives the state DECOMMISSIONED to each leaving node that holds nothing.
func (m *StateManager) FinishDecommissions() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	getTopology := sync.OnceValue(m.getTopology)
	for _, node := range m.nodes.ListNodes() {
		if node.State != pb.NodeState_NODE_STATE_DECOMMISSIONING {
			continue
		}
		progress, isEmpty := m.assessProgress(node, getTopology())
		if !isEmpty {
			continue
		}
		change := &pb.SetNodeState{Name: progress.Name, State: pb.NodeState_NODE_STATE_DECOMMISSIONED}
		if err := m.storeNodeState(node, change, nil); err != nil {
			return err
		}
	}
	return nil
}

// assessProgress describes a drain or decommission, and reports whether the node is known to hold
// nothing. The caller holds the mutex.
func (m *StateManager) assessProgress(node *pb.NodeStatus, topology *rangeplanner.Topology) (progress *pb.NodeProgress, isEmpty bool) {
	progress = &pb.NodeProgress{Name: node.Report.Name, State: node.State}
	switch node.Report.Role {
	case pb.NodeRole_NODE_ROLE_METADATA:
		m.ranges.FillProgress(topology, node, progress)
		if name := m.nodes.FindAwaitedNode(node.Report.Role); name != "" {
			progress.BlockingCause = name + " has not reported to the new controller yet"
		} else if progress.BlockingCause == "" && len(directory.FindGaps(topology.Ranges)) > 0 {
			progress.BlockingCause = "some ranges have not been reported to the controller"
		}
		isEmpty = progress.RemainingReplicaCount == 0 && progress.BlockingCause == ""
	case pb.NodeRole_NODE_ROLE_STORAGE:
		if node.State == pb.NodeState_NODE_STATE_DECOMMISSIONING {
			volumes := m.volumes.GetStatus()
			progress.RemainingMemberCount, progress.BlockingCause = volumes.MemberCounts[node.Report.Address], volumes.BlockingCause
			err := m.volumes.CheckRemoval(node.Report.Address)
			if isEmpty = err == nil; errors.Is(err, object.ShardDamaged) {
				progress.BlockingCause = object.EncodeError(err).Message
			}
			if isEmpty && m.witnesses.IsWitness(node.Report.Address) {
				isEmpty, progress.BlockingCause = false, "the node has not left the witness set yet; see `rangestore status`"
			}
			// Without a serving quorum nothing counts as archived, so every other cause may be a consequence.
			if addresses := m.lease.ListMissedWitnesses(); len(addresses) > 0 {
				progress.BlockingCause = "too few witnesses answer; start or reconnect " + strings.Join(addresses, ", ")
			}
		}
	default:
		isEmpty = true
	}

	now, remainingCount := m.clock.GetMonotonic(), progress.RemainingReplicaCount+progress.RemainingMemberCount
	if start, isKnown := m.removalStarts[progress.Name]; !isKnown || remainingCount > start.remainingCount {
		m.removalStarts[progress.Name] = removalStart{observedAt: now, remainingCount: remainingCount}
	} else if now > start.observedAt {
		progress.MovesPerMinute = float64(start.remainingCount-remainingCount) / (now - start.observedAt).Minutes()
	}
	return progress, isEmpty
}
