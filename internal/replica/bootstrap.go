package replica

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/engine"
)

// The position at which the log of a new range begins.
const (
	initialTerm  = 1
	initialIndex = 1
)

// GetIdentity returns a copy of the store's identity.
func (s *Store) GetIdentity() *pb.StoreIdentity { return s.identity.Load().CloneVT() }

// SetClusterID joins the store to a cluster. It fails if the store belongs to another.
func (s *Store) SetClusterID(clusterID uint64) error {
	if clusterID != 0 && s.clusterID.Load() == clusterID {
		return nil
	}
	return s.joinCluster(clusterID, nil)
}

// BootstrapRanges atomically stores the cluster ID, the plan and this store's replicas of it. It is idempotent.
func (s *Store) BootstrapRanges(plan *pb.BootstrapPlan) error {
	return s.joinCluster(plan.GetClusterId(), plan.CloneVT())
}

func (s *Store) joinCluster(clusterID uint64, plan *pb.BootstrapPlan) error {
	if err := s.beginUse(); err != nil {
		return err
	}
	defer s.endUse()
	s.installMutex.Lock()
	defer s.installMutex.Unlock()
	identity := s.GetIdentity()
	switch {
	case clusterID == 0:
		return object.NewError(object.InvalidArgument, "the cluster ID must not be 0")
	case identity.ClusterId != 0 && identity.ClusterId != clusterID:
		return object.NewError(object.Conflict, "the store in %s belongs to cluster %016x, not %016x", s.options.Directory, identity.ClusterId, clusterID)
	case identity.Plan != nil:
		return nil
	}
	identity.ClusterId, identity.Plan = clusterID, plan

	batch := s.db.NewBatch()
	var replicas []*replica
	for _, descriptor := range plan.GetRanges() {
		// A store that joined before it received the plan may already have newer replicas.
		local := findStoreReplica(descriptor, s.storeID)
		if local == nil || s.registry.findOverlap(getSpan(descriptor)) != nil || s.registry.isTombstoned(descriptor.RangeId, local.ReplicaId) ||
			s.IsFenced(descriptor) || len(s.fenced.listOverlappingReplicas(getSpan(descriptor))) > 0 {
			continue
		}
		record := &pb.RangeRecord{Range: descriptor.CloneVT(), CreationBootIds: make([]uint64, len(descriptor.Replicas))}
		for _, listed := range descriptor.Replicas {
			record.Range.NextReplicaId = max(record.Range.NextReplicaId, listed.ReplicaId+1)
		}
		r, err := newReplica(s, record, newInitialAppliedRecord(nil, 0), logState{})
		if err == nil {
			err = putRangeRecords(batch, record, r.applied)
		}
		if err != nil {
			return errors.Join(err, batch.Close())
		}
		r.election.shouldCampaign = r.getRank() == 0
		replicas = append(replicas, r)
	}
	if err := s.engine.SetClusterID(clusterID); err != nil {
		return errors.Join(err, batch.Close())
	}
	if err := s.commitIdentity(batch, identity); err != nil {
		return err
	}
	s.identity.Store(identity)
	s.clusterID.Store(clusterID)
	s.registry.registerReplicas(nil, replicas...)
	return nil
}

// commitIdentity adds identity to batch, commits it durably and closes it.
func (s *Store) commitIdentity(batch *pebble.Batch, identity *pb.StoreIdentity) error {
	defer batch.Close()
	record := &pb.StoreRecord{FormatVersion: engine.FormatVersion, Identity: identity, NeedsPurge: s.needsPurge.Load(), HasScheduledComparisons: true}
	if err := engine.PutRecord(batch, []byte{prefixStore}, record); err != nil {
		return err
	}
	return s.syncs.commitSynced(batch)
}

func newInitialAppliedRecord(machineState []byte, size int64) *pb.AppliedRecord {
	return &pb.AppliedRecord{
		Index: initialIndex, Term: initialTerm, TruncatedIndex: initialIndex, TruncatedTerm: initialTerm, Size: size, MachineState: machineState,
	}
}

func putRangeRecords(batch *pebble.Batch, record *pb.RangeRecord, applied *pb.AppliedRecord) error {
	return errors.Join(
		engine.PutRecord(batch, makeLocalKey(prefixRange, record.Range.RangeId), record),
		engine.PutRecord(batch, makeLocalKey(prefixApplied, record.Range.RangeId), applied))
}
