package controller

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/controller/rangeplanner"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

const (
	nodeMaintenanceInterval = 500 * time.Millisecond
	// nodeExpiry is the silence after which a gateway or a decommissioned node is unregistered.
	nodeExpiry = time.Hour
)

// removalStart is the first observation of a decommission in this term.
type removalStart struct {
	observedAt     time.Duration
	remainingCount uint64
}

func (t *term) setNodeState(change *pb.SetNodeState, requestID []byte) error {
	t.nodeStateMutex.Lock()
	defer t.nodeStateMutex.Unlock()
	node, err := t.nodes.getNode(change.GetName())
	if err != nil {
		return err
	}
	if change.DiskId != 0 {
		return t.setDiskState(node, change, requestID)
	}
	switch change.State {
	case pb.NodeState_NODE_STATE_ACTIVE, pb.NodeState_NODE_STATE_DRAINING:
	case pb.NodeState_NODE_STATE_DECOMMISSIONING:
		if rangeplanner.IsLeaving(node) {
			return nil
		}
		if err := t.checkDecommission(node); errors.Is(err, object.ServiceUnavailable) {
			return err
		} else if err != nil {
			return object.NewError(object.InvalidRequest, "cannot decommission node %q: %s", change.Name, object.EncodeError(err).Message)
		}
	default:
		return object.NewError(object.InvalidArgument, "node state is %v, expected active, draining or decommissioning", change.State)
	}
	return t.storeNodeState(change, requestID)
}

func (t *term) checkDecommission(node *pb.NodeStatus) error {
	if name := t.findAwaitedNode(node.Report.Role); name != "" {
		return object.NewError(object.ServiceUnavailable, "node %q has not reported to the new controller", name)
	}
	switch node.Report.Role {
	case pb.NodeRole_NODE_ROLE_METADATA:
		return t.getTopology().CheckDecommission(node.Report.Name)
	case pb.NodeRole_NODE_ROLE_STORAGE:
		return t.volumes.CheckDecommission(node.Report.Address)
	default:
		return nil
	}
}

// findAwaitedNode returns the name of a node that has neither reported in this term nor timed out, or "".
func (t *term) findAwaitedNode(role pb.NodeRole) string {
	for _, node := range t.nodes.listNodes(role) {
		if node.IsLive && !node.HasReported {
			return node.Report.Name
		}
	}
	return ""
}

// storeNodeState reads the states back, because a replayed outcome need not be the current state.
// The caller holds nodeStateMutex.
func (t *term) storeNodeState(change *pb.SetNodeState, requestID []byte) error {
	if err := t.proposeNodeState(change, requestID); err != nil {
		return err
	}
	if change.DiskId != 0 {
		t.logAudit("disk state changed", "name", change.Name, "disk_id", formatID(change.DiskId), "state", change.State.String())
	} else {
		t.logAudit("node state changed", "name", change.Name, "state", change.State.String())
		delete(t.removalStarts, change.Name)
	}
	err := t.readView(func(view statemachine.View) error {
		records, err := systemstate.ReadNodes(view)
		t.nodes.setStates(records)
		return err
	})
	if err != nil {
		t.cancel(err)
	}
	return err
}

func (t *term) proposeNodeState(change *pb.SetNodeState, requestID []byte) error {
	propose := func() error {
		_, err := t.proposeCommand(&pb.SystemCommand{RequestId: requestID, Operation: &pb.SystemCommand_SetNodeState{SetNodeState: change}})
		return err
	}
	node, err := t.nodes.getNode(change.Name)
	if err != nil || change.DiskId != 0 || node.Report.Role != pb.NodeRole_NODE_ROLE_STORAGE ||
		(node.State == pb.NodeState_NODE_STATE_DECOMMISSIONED) == (change.State == pb.NodeState_NODE_STATE_DECOMMISSIONED) {
		return propose()
	}
	// The status waits for nodeStateMutex, so no round begins that is expected to time out.
	if addresses := t.lease.silentAddresses.Load(); addresses != nil {
		return makeStorageSetError(*addresses)
	}
	ctx, cancel := context.WithTimeout(t.ctx, leaseRenewalAge)
	defer cancel()
	return t.changeStorageSet(ctx, func(records []*pb.NodeRecord) []*pb.NodeRecord {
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

func (t *term) removeNode(name string) error {
	if _, err := t.proposeCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_RemoveNode{RemoveNode: name}}); err != nil {
		return err
	}
	t.nodes.removeNode(name)
	t.logger.Info("node unregistered", "name", name)
	return nil
}

// runNodeMaintenance finishes decommissions and unregisters expired nodes. A failed step is repeated.
func (t *term) runNodeMaintenance() {
	for t.sleepFor(nodeMaintenanceInterval) {
		err := errors.Join(t.finishDecommissions(), t.restoreWrappedKey(), t.recordSilences())
		for _, name := range t.nodes.listExpiredNames(nodeExpiry) {
			err = errors.Join(err, t.removeNode(name))
		}
		if err != nil && t.ctx.Err() == nil {
			t.logger.Warn("node maintenance failed", "error", err)
		}
	}
}

func (t *term) finishDecommissions() error {
	t.nodeStateMutex.Lock()
	defer t.nodeStateMutex.Unlock()
	getTopology := sync.OnceValue(t.getTopology)
	for _, node := range t.nodes.listNodes() {
		if node.State != pb.NodeState_NODE_STATE_DECOMMISSIONING {
			continue
		}
		progress, isEmpty := t.getProgress(node, getTopology())
		if !isEmpty {
			continue
		}
		if err := t.storeNodeState(&pb.SetNodeState{Name: progress.Name, State: pb.NodeState_NODE_STATE_DECOMMISSIONED}, nil); err != nil {
			return err
		}
	}
	return nil
}

// getProgress describes a drain or decommission, and reports whether the node is known to hold
// nothing. The caller holds nodeStateMutex.
func (t *term) getProgress(node *pb.NodeStatus, topology *rangeplanner.Topology) (progress *pb.NodeProgress, isEmpty bool) {
	progress = &pb.NodeProgress{Name: node.Report.Name, State: node.State}
	switch node.Report.Role {
	case pb.NodeRole_NODE_ROLE_METADATA:
		t.ranges.FillProgress(topology, node, progress)
		if name := t.findAwaitedNode(node.Report.Role); name != "" {
			progress.BlockingCause = name + " has not reported to the new controller yet"
		} else if progress.BlockingCause == "" && len(findGaps(topology.Ranges)) > 0 {
			progress.BlockingCause = "some ranges have not been reported to the controller"
		}
		isEmpty = progress.RemainingReplicaCount == 0 && progress.BlockingCause == ""
	case pb.NodeRole_NODE_ROLE_STORAGE:
		if node.State == pb.NodeState_NODE_STATE_DECOMMISSIONING {
			volumes := t.volumes.GetStatus()
			progress.RemainingMemberCount, progress.BlockingCause = volumes.MemberCounts[node.Report.Address], volumes.BlockingCause
			err := t.volumes.CheckRemoval(node.Report.Address)
			if isEmpty = err == nil; errors.Is(err, object.ShardDamaged) {
				progress.BlockingCause = object.EncodeError(err).Message
			}
		}
	default:
		isEmpty = true
	}

	now, remainingCount := t.clock.GetMonotonic(), progress.RemainingReplicaCount+progress.RemainingMemberCount
	if start, isKnown := t.removalStarts[progress.Name]; !isKnown || remainingCount > start.remainingCount {
		t.removalStarts[progress.Name] = removalStart{observedAt: now, remainingCount: remainingCount}
	} else if now > start.observedAt {
		progress.MovesPerMinute = float64(start.remainingCount-remainingCount) / (now - start.observedAt).Minutes()
	}
	return progress, isEmpty
}
