package volumeplanner

import (
	"cmp"
	"slices"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volumestate"
)

// isEvacuating reports whether the members of d are to move. d may be nil.
func (d *disk) isEvacuating() bool { return d != nil && (d.isDraining || d.node.isEvacuating()) }

// getUsableBytes returns the space that new members may take.
func (d *disk) getUsableBytes() int64 {
	return max(0, d.report.GetAvailableBytes()-d.report.GetCapacityBytes()/100*minAvailablePercent)
}

// CheckDiskDrain returns why the other disks cannot take over the members of a disk of the storage node at
// address, together with those of the disks that are draining already, or nil.
func (p *Planner) CheckDiskDrain(address string, diskID uint64) error {
	var sources []*disk
	usableBytes := map[*node]int64{}
	err := p.checkNode(address, func(*node) error {
		leaving := p.disks[diskID]
		if leaving == nil {
			return object.NewError(object.ServiceUnavailable, "node %s has not reported disk %016x to the new controller", address, diskID)
		}
		for _, n := range p.nodeList {
			for _, d := range n.disks {
				if d == leaving || d.isDraining {
					sources = append(sources, d)
				} else if d.isReachable() && n.isInService() {
					usableBytes[n] += d.getUsableBytes()
				}
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return p.checkEachDisk(sources, func(source *disk) error { return p.reserveTargets(source, usableBytes) })
}

// reserveTargets subtracts each member of source, at their mean size, from a node that may take it.
func (s *state) reserveTargets(source *disk, usableBytes map[*node]int64) error {
	memberSize := source.report.GetStoredBytes() / int64(max(1, len(source.volumes)))
	for _, v := range source.volumes {
		others, domainLimit := v.getOtherMembers(slices.Index(v.disks, source)), noDomainLimit
		if s.canSpread(v) {
			domainLimit = v.getDomainLimit()
		}
		// The source's own node comes last, because it is the only one that suits every member.
		var target *node
		for _, n := range s.nodeList {
			if usableBytes[n] <= memberSize || target != nil && target != source.node && (n == source.node || usableBytes[n] <= usableBytes[target]) {
				continue
			}
			if domainCount, hasMember := countConflicts(n, others); !hasMember && domainCount < domainLimit {
				target = n
			}
		}
		if target == nil {
			return object.NewError(object.Conflict,
				"the %d members of disk %016x hold %d bytes, and no other disk has the space and the placement for that of volume %d; "+
					"add a disk to its node, or add a node", len(source.volumes), source.id, source.report.GetStoredBytes(), v.id)
		}
		usableBytes[target] -= memberSize
	}
	return nil
}

// listDrains describes the disks that are draining.
func (s *scheduler) listDrains() (drains []*pb.DiskDrain) {
	for _, n := range s.nodeList {
		for _, d := range n.disks {
			if d.isDraining {
				drains = append(drains, s.describeDrain(d))
			}
		}
	}
	return drains
}

// describeDrain counts the unreported disks of the node for a failed d. A directory that does not open is listed
// with its last disk, but may hold any of them.
func (s *scheduler) describeDrain(d *disk) *pb.DiskDrain {
	drain := s.describeRemainingMembers(d)
	for _, other := range d.node.disks {
		if d.report.GetIsFailed() && other.report == nil {
			unreported := s.describeRemainingMembers(other)
			drain.RemainingMemberCount += unreported.RemainingMemberCount
			drain.BlockingCause, drain.IsDrained = cmp.Or(drain.BlockingCause, unreported.BlockingCause), drain.IsDrained && unreported.IsDrained
		}
	}
	return drain
}

func (s *scheduler) describeRemainingMembers(d *disk) *pb.DiskDrain {
	blocker, cause := s.checkRelease(d)
	return &pb.DiskDrain{
		DiskId: d.id, RemainingMemberCount: uint64(d.countRemainingMembers()), BlockingCause: cause,
		IsDrained: s.isLoaded && blocker == volumestate.BlockerNone,
	}
}
