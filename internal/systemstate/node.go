package systemstate

import (
	"cmp"
	"errors"
	"slices"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// kindNodeTombstone holds the nodes that are no longer listed, by ID: pb.NodeRecord. From cluster version 5.
const kindNodeTombstone recordKind = 52

// GetNodeID returns the permanent ID of a registered node. A registration from before cluster version 5 has none. Its
// boot ID, which is random too, serves instead, and the node's next registration stores that as its ID.
func GetNodeID(registration *pb.NodeReport) uint64 {
	return cmp.Or(registration.GetNodeId(), registration.GetBootId())
}

// ReadNodeTombstones returns the storage and metadata nodes that were replaced, or decommissioned and then stopped.
func ReadNodeTombstones(view statemachine.View) ([]*pb.NodeRecord, error) {
	return scanKind[pb.NodeRecord](view, kindNodeTombstone)
}

// registerNode stores report in the record of its ID, or below cluster version 5 in that of its name.
func (t *transaction) registerNode(report *pb.NodeReport) *pb.SystemResult {
	key, record := makeRecordKey(kindNode, report.GetName()), &pb.NodeRecord{}
	t.getRecord(key, record)
	stored := record.Report
	isInPlace := stored != nil && stored.Address == report.GetAddress() && stored.Role == report.GetRole() &&
		(stored.NodeId == 0 || stored.NodeId == report.GetNodeId())
	if report.GetNodeId() != 0 && !isInPlace {
		record = t.claimNameAndAddress(report)
	}
	record.Report = report
	t.putRecord(key, record)
	return &pb.SystemResult{Node: record}
}

// claimNameAndAddress deletes and returns the record or tombstone with the ID of report, which is empty for a new node.
// It retires the other nodes with that name or address.
//
// A disk keeps its address for life, so the node at an address answers for every disk of it. It takes over their
// drains, and repeats its decommission if it replaces a node that may hold data.
func (t *transaction) claimNameAndAddress(report *pb.NodeReport) *pb.NodeRecord {
	claimant, replacesData := &pb.NodeRecord{}, false
	var drainingDiskIDs []uint64
	takeDrains := func(record *pb.NodeRecord) {
		drainingDiskIDs = append(drainingDiskIDs, record.DrainingDiskIds...)
		record.DrainingDiskIds = nil
	}
	hasAddress := func(record *pb.NodeRecord) bool {
		return report.Address != "" && record.Report.Address == report.Address
	}
	for _, tombstone := range t.listNodeRecords(kindNodeTombstone) {
		id := GetNodeID(tombstone.Report)
		switch key := makeNumberedKey(kindNodeTombstone, id); {
		case id == report.NodeId:
			claimant = tombstone
			t.deleteRecord(key)
		case hasAddress(tombstone) && len(tombstone.DrainingDiskIds) > 0:
			takeDrains(tombstone)
			t.putRecord(key, tombstone)
		}
	}
	for _, record := range t.listNodeRecords(kindNode) {
		switch {
		case GetNodeID(record.Report) == report.NodeId:
			claimant = record
			t.deleteRecord(makeRecordKey(kindNode, record.Report.Name))
		case hasAddress(record):
			replacesData = record.State != pb.NodeState_NODE_STATE_DECOMMISSIONED
			takeDrains(record)
			t.retireNodeRecord(record)
		case record.Report.Name == report.Name:
			t.retireNodeRecord(record)
		}
	}
	takeDrains(claimant)
	claimant.DrainingDiskIds = slices.Compact(slices.Sorted(slices.Values(drainingDiskIDs)))
	claimant.State = GetStateAfterClaim(claimant.State, replacesData)
	return claimant
}

// GetStateAfterClaim returns the state of a node that takes an address. replacesData means that the node which it
// replaces there is not decommissioned.
func GetStateAfterClaim(state pb.NodeState, replacesData bool) pb.NodeState {
	if replacesData && state == pb.NodeState_NODE_STATE_DECOMMISSIONED {
		return pb.NodeState_NODE_STATE_DECOMMISSIONING
	}
	return state
}

func (t *transaction) retireNode(name string) {
	if record := (&pb.NodeRecord{}); t.getRecord(makeRecordKey(kindNode, name), record) {
		t.retireNodeRecord(record)
	}
}

// retireNodeRecord turns the record of a listed node into its tombstone. A gateway has no data, and leaves none.
func (t *transaction) retireNodeRecord(record *pb.NodeRecord) {
	t.deleteRecord(makeRecordKey(kindNode, record.Report.Name))
	if record.Report.Role != pb.NodeRole_NODE_ROLE_GATEWAY {
		t.putRecord(makeNumberedKey(kindNodeTombstone, GetNodeID(record.Report)), record)
	}
}

func (t *transaction) listNodeRecords(kind recordKind) []*pb.NodeRecord {
	var records []*pb.NodeRecord
	iterator, err := t.batch.NewIter(nil)
	if err == nil {
		records, err = scanKind[pb.NodeRecord](statemachine.View{Iterator: iterator}, kind)
		err = errors.Join(err, iterator.Close())
	}
	t.recordFailure("scan", makeRecordKey(kind, ""), err)
	return records
}

func (t *transaction) setNodeState(change *pb.SetNodeState) (*pb.SystemResult, error) {
	key, record := makeRecordKey(kindNode, change.GetName()), &pb.NodeRecord{}
	if !t.getRecord(key, record) {
		return nil, object.NewError(object.NotFound, "no node is named %q", change.GetName())
	}
	if id := change.GetNodeId(); id != 0 && id != GetNodeID(record.Report) {
		return nil, object.NewError(object.Conflict, "another node has taken the name %q", change.Name)
	}
	if diskID := change.GetDiskId(); diskID == 0 {
		record.State = change.GetState()
	} else {
		record.DrainingDiskIds = slices.DeleteFunc(record.DrainingDiskIds, func(id uint64) bool { return id == diskID })
		if change.State == pb.NodeState_NODE_STATE_DRAINING {
			record.DrainingDiskIds = append(record.DrainingDiskIds, diskID)
		}
	}
	t.putRecord(key, record)
	return &pb.SystemResult{Node: record}, nil
}
