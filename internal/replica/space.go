package replica

import (
	"slices"
	"sync/atomic"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// spaceState is what a store announces about its disk.
//
// A follower appends whatever its leader accepts, and stops when its disk has no space left. Full stores may stop while every range
// keeps a quorum without them. Otherwise they refuse new data in all their ranges, because all of those fill the same disk.
type spaceState struct {
	isFull, isCritical, refusesNewData atomic.Bool
	// availableBytes is nil unless the disk is critical. Its target is immutable.
	availableBytes atomic.Pointer[int64]
	// writableStoreIDs are the store and its live peers, without those whose disks are full. The slice is immutable.
	writableStoreIDs atomic.Pointer[[]uint64]
}

func (s *spaceState) getWritableStoreIDs() []uint64 {
	if storeIDs := s.writableStoreIDs.Load(); storeIDs != nil {
		return *storeIDs
	}
	return nil
}

func (s *spaceState) setWritableStoreIDs(storeIDs []uint64) {
	if !slices.Equal(storeIDs, s.getWritableStoreIDs()) {
		cloned := slices.Clone(storeIDs)
		s.writableStoreIDs.Store(&cloned)
	}
}

func (s *spaceState) setAvailableBytes(availableBytes int64, isAnnounced bool) {
	if isAnnounced {
		s.availableBytes.Store(new(availableBytes))
	} else {
		s.availableBytes.Store(nil)
	}
}

func (s *spaceState) stampBatch(batch *pb.RaftBatch, recipient *peer) {
	batch.IsDiskFull, batch.IsDiskCritical, batch.RefusesNewData = s.isFull.Load(), s.isCritical.Load(), s.refusesNewData.Load()
	batch.AvailableBytes = s.availableBytes.Load()
	if recipient.space.isFull.Load() {
		batch.WritableStoreIds = s.getWritableStoreIDs()
	}
}

func (s *spaceState) recordBatch(batch *pb.RaftBatch) {
	s.isFull.Store(batch.IsDiskFull)
	s.isCritical.Store(batch.IsDiskCritical)
	s.setAvailableBytes(batch.GetAvailableBytes(), batch.AvailableBytes != nil)
	s.refusesNewData.Store(batch.RefusesNewData)
	s.setWritableStoreIDs(batch.WritableStoreIds)
}

func (t *transport) updateWritablePeers() {
	var storeIDs []uint64
	if !t.store.space.isFull.Load() {
		storeIDs = append(storeIDs, t.store.storeID)
	}
	for _, p := range t.listPeers() {
		if p.isMonitored() && !p.isFailed() && !p.space.isFull.Load() {
			storeIDs = append(storeIDs, p.storeID)
		}
	}
	t.store.space.setWritableStoreIDs(storeIDs)
}

// isWritableThroughPeer reports whether a live replica of descriptor announces storeID as live and not full.
func (s *Store) isWritableThroughPeer(descriptor *pb.RangeDescriptor, storeID uint64) bool {
	return slices.ContainsFunc(descriptor.Replicas, func(listed *pb.ReplicaDescriptor) bool {
		p := s.getPeer(listed)
		return p != nil && !p.isFailed() && slices.Contains(p.space.getWritableStoreIDs(), storeID)
	})
}

// hasWritableQuorum reports whether the peers whose disks are not full are a quorum of descriptor. With isCritical they must
// also be live, and one must reach the others. Until then, a restart of a peer interrupts no writes.
func (s *Store) hasWritableQuorum(descriptor *pb.RangeDescriptor, isCritical bool) bool {
	isWritable := func(p *peer) bool {
		return p.isUnresponsive() && s.isWritableThroughPeer(descriptor, p.storeID) ||
			p != nil && !p.space.isFull.Load() && (!isCritical || !p.isFailed())
	}
	return slices.ContainsFunc(descriptor.Replicas, func(listed *pb.ReplicaDescriptor) bool {
		leader := s.getPeer(listed)
		return listed.Role != roleLearner && isWritable(leader) && hasQuorum(descriptor, func(replicaID uint64) bool {
			p := s.getPeer(descriptor.Replicas[findReplicaIndex(descriptor, replicaID)])
			return isWritable(p) && (!isCritical || leader.mayReachStore(p.storeID))
		})
	})
}

// mayReachStore is false only if a current announcement of p omits storeID. The previous release announces no stores.
func (p *peer) mayReachStore(storeID uint64) bool {
	storeIDs := p.space.getWritableStoreIDs()
	return p.storeID == storeID || p.isUnresponsive() || len(storeIDs) == 0 || slices.Contains(storeIDs, storeID)
}

// UpdateSpace takes a measurement of the store's disk, and reports whether all ranges with a replica here must refuse new data.
func (s *Store) UpdateSpace(disk *pb.DiskReport) (refusesNewData bool) {
	isFull, isCritical := object.IsMetadataDiskFull(disk), object.IsMetadataDiskCritical(disk)
	refusesNewData = isFull && slices.ContainsFunc(s.registry.listRoutes(), func(entry route) bool {
		return !s.hasWritableQuorum(entry.replica.getStatus().descriptor, isCritical)
	})
	s.space.isFull.Store(isFull)
	s.space.isCritical.Store(isCritical)
	s.space.setAvailableBytes(disk.GetAvailableBytes(), isCritical)
	if s.space.refusesNewData.Swap(refusesNewData) != refusesNewData {
		s.logger.Info("disk space changed", "refuses_new_data", refusesNewData, "available_bytes", disk.GetAvailableBytes())
	}
	return refusesNewData
}

// FindFullStore returns the address of a store whose disk keeps the range of key from accepting new data. It returns "" if there is
// none, or if this store does not lead the range.
func (s *Store) FindFullStore(key keys.RangeKey) (address string) {
	isFull := s.space.isFull.Load()
	if !isFull && !s.transport.hasRefusingPeer.Load() {
		return ""
	}
	location, isLeader := s.LocateRange(key)
	if !isLeader {
		return ""
	}
	if isFull {
		return s.options.Address
	}
	for _, listed := range location.Range.Replicas {
		if s.getPeer(listed).refusesNewData() {
			return listed.Address
		}
	}
	return ""
}

// SpaceLevel is how little space a store has left. Each level refuses more commands than the one before.
type SpaceLevel int

// The values of SpaceLevel.
const (
	SpaceNotCritical SpaceLevel = iota
	SpaceCritical
	// SpaceLow keeps what a restart needs, apart from the records of deletions.
	SpaceLow
	// SpaceExhausted keeps what the store's own work needs.
	SpaceExhausted
)

const lowSpaceSize, exhaustedSpaceSize = 160 << 20, 32 << 20

func (s *spaceState) getLevel() SpaceLevel {
	return computeSpaceLevel(s.isCritical.Load(), s.availableBytes.Load())
}

// GetDiskSpaceLevel returns the level of a store whose metadata disk has this report.
func GetDiskSpaceLevel(disk *pb.DiskReport) SpaceLevel {
	return computeSpaceLevel(object.IsMetadataDiskCritical(disk), new(disk.GetAvailableBytes()))
}

// computeSpaceLevel takes nil for availableBytes that a store has not announced.
func computeSpaceLevel(isCritical bool, availableBytes *int64) SpaceLevel {
	switch {
	case !isCritical:
		return SpaceNotCritical
	case availableBytes == nil || *availableBytes > lowSpaceSize:
		return SpaceCritical
	case *availableBytes > exhaustedSpaceSize:
		return SpaceLow
	default:
		return SpaceExhausted
	}
}

// GetSpaceLevel returns the highest level among the stores of the range of key that refuse new data, if this store leads it.
func (s *Store) GetSpaceLevel(key keys.RangeKey) (level SpaceLevel) {
	location, isLeader := s.LocateRange(key)
	if !isLeader {
		return SpaceNotCritical
	}
	for _, listed := range location.Range.Replicas {
		if p := s.getPeer(listed); p.refusesNewData() {
			level = max(level, p.space.getLevel())
		} else if p == nil && s.space.refusesNewData.Load() {
			level = max(level, s.space.getLevel())
		}
	}
	return level
}

// refusesNewData is false for a nil peer, and for an unresponsive one, whose announcement is outdated.
func (p *peer) refusesNewData() bool {
	return p != nil && p.space.refusesNewData.Load() && !p.isUnresponsive()
}
