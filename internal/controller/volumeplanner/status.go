package volumeplanner

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/controller/failuredomain"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// GetStatus describes the volumes as of the latest heartbeats. Every volume has full redundancy if
// and only if IsLoaded is true and DegradedCount is 0.
func (p *Planner) GetStatus() *pb.VolumeStatus {
	p.observeCluster()
	status := &pb.VolumeStatus{MemberCounts: map[string]uint64{}}
	p.runLocked(func() {
		p.scheduler.evaluateBacklog()
		status.IsLoaded, status.QuarantinedBytes = p.isLoaded, p.quarantinedBytes
		status.LastVolumeId, status.AreMembersAdopted = p.nextVolumeID-1, p.areComparisonsInvalid() && p.scheduler.areMembersAdopted()
		status.VolumeCount = uint64(p.volumes.volumeCount - p.tombstoneCount)
		status.DegradedCount, status.UnavailableCount = uint64(p.degradedCount+p.misplacedCount+p.narrowCount), uint64(p.unavailableCount)
		status.MisplacedCount, status.ErasureCodeProblem = uint64(p.misplacedCount), p.describeCodeProblem()
		status.ExposedCount, status.WeakCount = uint64(p.exposedCount-p.misplacedCount), uint64(p.weakCount)
		status.RunningRepairCount, status.RepairedBytes = uint64(p.scheduler.runningRepairCount), p.scheduler.repairedBytes
		for _, open := range p.allocator.openVolumes {
			if open.record != nil && !open.kind.isArchive() {
				status.OpenCount++
			}
		}
		for _, n := range p.nodeList {
			status.MemberCounts[n.address] = uint64(n.getMemberCount())
		}
		status.BlockingCause, status.DiskDrains = p.scheduler.getBlockingCause(), p.scheduler.listDrains()
		status.ReencodingCount, status.ReencodedBytes = p.countPendingReencodings(), p.scheduler.reencodedBytes
		status.WriteFailure, status.Redundancy = p.allocator.describeWriteFailure(), p.risks.getRedundancy()
		isCounted := map[*volume]bool{}
		for member, cause := range p.scheduler.keptMembers {
			if v := p.volumes.getVolume(member.volumeID); v != nil {
				status.DegradedCount += uint64(convertBool(!v.isDegraded && !v.isMisplaced && !v.lacksCopies && !isCounted[v]))
				status.BlockingCause, isCounted[v] = cmp.Or(status.BlockingCause, cause), true
			}
		}
		// A volume is healthy only once that is known.
		status.DegradedCount = max(status.DegradedCount, min(status.VolumeCount, uint64(p.backlog.countVolumes())))
		if p.unavailableCount > 0 {
			status.UnavailableCause = p.describeLostVolume()
		}
	})
	return status
}

func (s *scheduler) getBlockingCause() string {
	var first *volume
	for v := range s.blockingCauses {
		if first == nil || v.id < first.id {
			first = v
		}
	}
	if first != nil {
		return fmt.Sprintf("volume %d (1 of %d blocked): %s", first.id, len(s.blockingCauses), s.blockingCauses[first])
	}
	if cause := s.describeSkippedChunks(); cause != "" {
		return cause
	}
	if lost := s.findFirstLoss(func(*volume) bool { return true }); lost != nil {
		return s.describeLoss(lost)
	}
	for _, n := range s.nodeList {
		if n.condition == conditionOffline && n.getMemberCount() > 0 {
			delay := time.Duration(s.settings.GetRepairDelayUs()) * time.Microsecond
			return fmt.Sprintf("storage node %s is offline; its members are rebuilt after the repair delay of %s", n.address, delay)
		}
	}
	if s.narrowCount > 0 {
		return s.wideningCause
	}
	for _, n := range s.nodeList {
		hasFormerMembers := slices.ContainsFunc(n.disks, func(d *disk) bool { return d.formerCount > 0 })
		if s.degradedCount > 0 && s.runningRepairCount == 0 && !s.isVerifying && n.condition == conditionOverdue && hasFormerMembers {
			return fmt.Sprintf("volumes may lack chunks of their replaced members on %s; "+
				"start that node, or decommission it if it will not return", n.address)
		}
	}
	if s.degradedCount > 0 && s.runningRepairCount == 0 && s.isVerifying {
		return s.scanner.GetProgress()
	}
	return ""
}

// checkNode runs check on the storage node at address. A node that the planner does not know passes.
func (p *Planner) checkNode(address string, check func(*node) error) (err error) {
	p.observeCluster()
	p.runLocked(func() {
		p.scheduler.evaluateBacklog()
		if !p.isLoaded || p.areComparisonsInvalid() && !p.scheduler.areMembersAdopted() {
			err = object.NewError(object.ServiceUnavailable, "the volume records are not loaded yet")
		} else if n := p.nodes[address]; n != nil {
			err = check(n)
		}
	})
	return err
}

// CheckDecommission returns why the other live nodes cannot take over the members of the storage node
// at address, or nil. The planner moves the members of every node in the state DECOMMISSIONING whatever
// this returns, and never below full redundancy.
func (p *Planner) CheckDecommission(address string) error {
	return p.checkNode(address, func(n *node) error {
		remaining := filterNodes(p.nodeList, func(other *node) bool {
			return other != n && other.isInService() && slices.ContainsFunc(other.disks, (*disk).isReachable)
		})
		requiredCount, requiredBytes, availableBytes := baseCopyCount, int64(0), int64(0)
		for _, d := range n.disks {
			for _, v := range d.volumes {
				requiredCount = max(requiredCount, len(v.disks))
			}
		}
		if len(remaining) < requiredCount {
			return object.NewError(object.Conflict, "the volumes of %s need %d storage nodes, and %d would remain; dead nodes do not count",
				address, requiredCount, len(remaining))
		}
		// Dead nodes and other decommissions compete for the same space.
		for _, other := range p.nodeList {
			isRemaining := slices.Contains(remaining, other)
			for _, d := range other.disks {
				if isRemaining && d.isReachable() && !d.isDraining {
					availableBytes += d.getUsableBytes()
				} else if len(d.volumes) > 0 {
					requiredBytes += d.report.GetStoredBytes() + d.report.GetArchiveBytes()
				}
			}
		}
		if availableBytes < requiredBytes {
			return object.NewError(object.Conflict,
				"%d bytes would have to move, and the live storage nodes other than %s have space for %d",
				requiredBytes, address, availableBytes)
		}
		return p.checkRemainingPlacement(n, remaining)
	})
}

// checkRemainingPlacement returns an error unless every volume of leaving fits on remaining. If leaving is live
// and enough domains remain, a volume that can survive the loss of a domain must still be able to.
func (s *state) checkRemainingPlacement(leaving *node, remaining []*node) error {
	spaciousCounts := countByDomain(remaining, (*node).hasSpace)
	declaredCounts := countByDomain(s.nodeList, func(n *node) bool { return n != leaving && n.isInService() && n.hasDeclaredDomain() })
	isProtected := leaving.condition == conditionOnline && len(declaredCounts) >= failuredomain.MinProtectedCount
	for _, d := range leaving.disks {
		for _, v := range d.volumes {
			counts := addHolders(spaciousCounts, v, func(held *disk) bool {
				return held != d && held.isReachable() && !held.node.hasSpace()
			})
			if !counts.CanPlace(len(v.disks), noDomainLimit) {
				return object.NewError(object.Conflict,
					"no live storage node with free space can take over volume %d from %s", v.id, leaving.address)
			}
			if isProtected && s.canSpread(v) && !counts.CanPlace(len(v.disks), v.getDomainLimit()) {
				return object.NewError(object.Conflict,
					"without %s, volume %d would not survive the loss of a failure domain; add a storage node to domain %q first",
					leaving.address, v.id, leaving.failureDomain)
			}
		}
	}
	return nil
}

// hasLostAllDisks reports whether the node of each current and former member of v runs without its disk.
func (v *volume) hasLostAllDisks() bool {
	mayExist := func(d *disk) bool { return d != nil && d.mayStillExist() }
	return !slices.ContainsFunc(v.disks, mayExist) && !slices.ContainsFunc(v.formers, mayExist)
}

// describeLostVolume returns the cause for the first volume that has lost all disks and referenced chunks, or "".
func (s *state) describeLostVolume() string {
	first := s.findFirstLoss((*volume).hasLostAllDisks)
	if first == nil {
		return ""
	}
	return fmt.Sprintf("volume %d has lost all of its disks; rangestore verify names the affected versions", first.id)
}
