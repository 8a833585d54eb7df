package volumeplanner

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// listPoolCandidates returns the nodes on which a volume of a pool may open. Coded volumes use only
// active nodes, since a narrower code or copies are as safe.
func (s *state) listPoolCandidates(kind poolKind, excluded map[*node]bool) []*node {
	if kind.getLayout() == poolCoded {
		return filterNodes(s.listPoolNodes(kind, excluded), (*node).isActive)
	}
	return s.listPoolNodes(kind, excluded)
}

func (a *allocator) canOpen(kind poolKind, candidates []*node) bool {
	return a.canPlaceVolume(kind, candidates) && a.openingCount < maxOpeningCount
}

func (s *state) canPlaceVolume(kind poolKind, candidates []*node) bool {
	dataCount, memberCount := s.getShape(kind)
	if kind.getLayout() == poolCoded && (!s.isCodingEnabled() ||
		s.eligibleCounts.CanPlace(memberCount, memberCount-dataCount) && s.getDomainLimit(kind, candidates) == noDomainLimit) {
		return false
	}
	return len(candidates) >= memberCount
}

// getPoolTarget returns the pool size that gives a node as many open members as there are copies,
// so that each node is the home of a replicated volume, or 1.5 per disk if that is more.
// If every volume must use every node, more than one member per disk would gain nothing.
func (a *allocator) getPoolTarget(kind poolKind, candidates []*node) int {
	if kind.isArchive() {
		return 1 + len(candidates)/nodesPerArchiveVolume
	}
	_, memberCount := a.getShape(kind)
	totalCount, copyCount := 0, a.redundancy.copyCount
	candidates = filterNodes(candidates, (*node).isActive)
	for _, n := range candidates {
		diskCount := n.space.diskCount
		if len(candidates) > memberCount {
			diskCount = max(copyCount, diskCount*3/2)
		}
		totalCount += diskCount
	}
	return max(1, (totalCount+memberCount-1)/max(memberCount, 1))
}

func (a *allocator) fillPoolsIfStale() {
	if a.isPoolStale {
		a.fillPools()
	}
}

// fillPools opens volumes until each pool has its target size, has a member on every active node,
// and has for every node a volume without it, unless such a volume would be placed worse. Archive pools stay small: they need
// no member on every node, and only the replicated one must survive the failure of a node.
func (a *allocator) fillPools() {
	a.isPoolStale = false
	kinds := a.listFilledPools()
	// A partial step would make the placement depend on the order in which openings end. Each of those repeats this call.
	if a.openingCount+len(kinds)*maxOpeningStepCount > maxOpeningCount {
		return
	}
	for _, kind := range kinds {
		candidates := a.listPoolCandidates(kind, nil)
		target := 1 // Open volumes may be among the records that are yet to be loaded.
		if a.isLoaded {
			target = a.getPoolTarget(kind, candidates)
		}
		for openedCount := 0; a.canOpen(kind, candidates); openedCount++ {
			if openedCount == maxOpeningStepCount {
				a.isPoolStale = true
				a.wakeLoop()
				break
			}
			var unused *node
			for _, n := range candidates {
				if !kind.isArchive() && n.isActive() && len(n.poolVolumes[kind]) == 0 {
					unused = n
				}
			}
			remaining := candidates
			if kind != poolArchive+poolCoded {
				remaining = a.omitUbiquitousNodes(kind, candidates)
			}
			if unused == nil && len(remaining) == len(candidates) && len(a.pools[kind]) >= target {
				break
			}
			a.startOpening(kind, a.chooseMembers(kind, remaining, unused))
		}
		a.replaceSlowVolumes(kind, candidates)
	}
}

// omitUbiquitousNodes returns candidates without the nodes that every volume of a pool uses, as far as
// the other active nodes allow an equally good placement.
func (a *allocator) omitUbiquitousNodes(kind poolKind, candidates []*node) []*node {
	_, memberCount := a.getShape(kind)
	remaining := candidates
	for _, omitted := range candidates {
		if count := len(omitted.poolVolumes[kind]); count == 0 || count < len(a.pools[kind]) {
			continue
		}
		others := filterNodes(remaining, func(n *node) bool { return n != omitted })
		if countByDomain(others, (*node).isActive).CanPlace(memberCount, a.getDomainLimit(kind, candidates)) {
			remaining = others
		}
	}
	return remaining
}

// startOpening creates the members of a new volume and then its record. If either step fails, the
// ID is skipped, and the members that exist become stale members.
func (a *allocator) startOpening(kind poolKind, disks []*disk) *openVolume {
	dataCount, slotCount := a.getShape(kind)
	if kind.getLayout() == poolReduced {
		slotCount = a.redundancy.copyCount
	}
	open := a.addOpenVolume(a.allocateVolumeID(kind, dataCount, slotCount), kind, disks)
	a.openingCount++
	record := makeRecord(open.id, 1, dataCount, slotCount, disks)
	a.setInitialMemberCount(record)
	bootIDs := getBootIDs(disks)
	a.startTask(func(ctx context.Context) func() {
		var group errgroup.Group
		memberErrors := make([]error, len(disks))
		for slot, d := range disks {
			group.Go(func() error {
				member := &pb.MemberID{DiskId: d.id, VolumeId: open.id}
				request := &pb.OpenMemberRequest{Member: member, BootId: bootIDs[slot], Slot: uint32(slot)}
				memberErrors[slot] = a.storage.OpenMember(ctx, d.node.address, request)
				return memberErrors[slot]
			})
		}
		err := group.Wait()
		if kind == poolReencoding {
			// The moves must commit within the commit floor from this uptime, so it is read as late as possible.
			record.ReencodingUptimeUs = max(1, a.getTimeSample().GetUptimeUs())
		}
		if err == nil {
			err = a.records.PutVolume(ctx, record)
		}
		return func() {
			if a.finishOpening(open, record, bootIDs, memberErrors, err); open.afterOpening != nil {
				open.afterOpening(err)
			}
		}
	})
	return open
}

func (a *allocator) finishOpening(open *openVolume, record *pb.Volume, bootIDs []uint64, memberErrors []error, err error) {
	a.openingCount--
	a.isPoolStale, a.openErr = true, err
	close(a.poolChanged)
	a.poolChanged = make(chan struct{})
	if err == nil {
		v := a.applyRecord(record)
		v.recordCompleteMembers(v.getUnchangedSlots(open.disks, bootIDs))
		v.sweepAt = a.now + time.Duration(a.settings.CommitFloorUs)*time.Microsecond
		if !slices.Equal(getBootIDs(open.disks), bootIDs) {
			a.closeVolume(v.id, 0)
		}
		a.backlog.addVolume(v)
		return
	}
	a.logger.Warn("volume was not opened", "volume_id", open.id, "error", err)
	if a.openVolumes[open.id] == open && open.record == nil {
		a.removeOpenVolume(open.id)
	}
	for slot, d := range open.disks {
		// Conflict means that another controller has used the ID, not that the disk is faulty.
		if memberErrors[slot] != nil && !errors.Is(memberErrors[slot], object.Conflict) {
			a.suspendDisk(d)
		}
		if errors.Is(memberErrors[slot], object.StorageFull) && !open.kind.isArchive() {
			a.markFullDisks([]uint64{d.id})
		}
		a.addStaleMember(d, open.id)
	}
}

// chooseMembers places a volume of a pool on distinct candidates, starting with required if it is
// not nil. The caller guarantees enough candidates.
func (a *allocator) chooseMembers(kind poolKind, candidates []*node, required *node) []*disk {
	_, memberCount := a.getShape(kind)
	if kind.getLayout() == poolReduced {
		memberCount = min(len(candidates), a.redundancy.copyCount)
	}
	// With plenty of nodes, a jitter above 1 varies the peers of a node, which spreads its repair.
	jitter := 1.0
	if len(candidates) >= 4*memberCount {
		jitter = 1.5
	}
	getCost := func(n *node) float64 {
		return (float64(len(n.poolVolumes[kind])) + jitter*a.random.Float64()) / max(n.weight, weightStep)
	}
	members, domainLimit := make([]*disk, 0, memberCount), a.getDomainLimit(kind, candidates)
	for n := required; len(members) < memberCount; n = nil {
		if n == nil {
			n, _ = a.chooseSampledNode(candidates, func(*node) bool { return true }, members, domainLimit, getCost)
		}
		members = append(members, a.chooseDisk(kind, n.disks, func(d *disk) int { return d.poolMemberCount[kind] }))
	}
	// Slot 0 is the volume's home: the gateway of that node always writes to it.
	home := 0
	for slot, d := range members {
		if d.node.countHomeVolumes(kind) < members[home].node.countHomeVolumes(kind) {
			home = slot
		}
	}
	members[0], members[home] = members[home], members[0]
	return members
}

func (n *node) countHomeVolumes(kind poolKind) (homeCount int) {
	for _, open := range n.poolVolumes[kind] {
		if open.disks[0].node == n {
			homeCount++
		}
	}
	return homeCount
}
