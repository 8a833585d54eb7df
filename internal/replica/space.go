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
	isFull, refusesNewData atomic.Bool
}

// prefersOtherLeader reports whether only this store's leadership would make its ranges refuse new data.
func (s *spaceState) prefersOtherLeader() bool { return s.isFull.Load() && !s.refusesNewData.Load() }

// UpdateSpace takes a measurement of the store's disk, and reports whether all ranges with a replica here must refuse new data.
func (s *Store) UpdateSpace(disk *pb.DiskReport) (refusesNewData bool) {
	isFull, isCritical := object.IsMetadataDiskFull(disk), object.IsMetadataDiskCritical(disk)
	refusesNewData = isFull && slices.ContainsFunc(s.registry.listRoutes(), func(entry route) bool {
		descriptor := entry.replica.getStatus().descriptor
		return !hasQuorum(descriptor, func(replicaID uint64) bool {
			p := s.getPeer(descriptor.Replicas[findReplicaIndex(descriptor, replicaID)])
			// A failed peer counts until disk is critical, so that its restart interrupts no writes.
			return p != nil && !p.space.isFull.Load() && (!isCritical || !p.isFailed())
		})
	})
	s.space.isFull.Store(isFull)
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

// refusesNewData is false for a nil peer, and for an unresponsive one, whose announcement is outdated.
func (p *peer) refusesNewData() bool {
	return p != nil && p.space.refusesNewData.Load() && !p.isUnresponsive()
}
