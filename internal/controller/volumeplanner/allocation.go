package volumeplanner

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/slotset"
)

const (
	// baseCopyCount applies while the erasure code is not in use; see computeRedundancy.
	baseCopyCount = 3
	minCopyCount  = 2
	// minCodedNodeCount is the number of live nodes from which coded volumes open.
	minCodedNodeCount = 8
	maxOpeningCount   = 256
	// suspensionTime keeps new members off a disk that has failed to create or rebuild one.
	suspensionTime = 2 * time.Second
	// openReportTimeout is how long a member of an open volume may be absent from its disk's reports.
	openReportTimeout = 5 * time.Second
	// retirementDelay lets gateways switch to other volumes before a healthy volume is sealed.
	retirementDelay = 3 * time.Second

	// A member is sealed early at 1/rotationDivisor of its disk's stored bytes, so that a nearly
	// empty cluster has members small enough to balance.
	rotationDivisor = 10
	minRotationSize = 1 << 20
	minRotationAge  = 10 * time.Second
)

type poolKind uint8

const (
	poolReplicated poolKind = iota
	poolCoded
	// poolReduced holds replicated volumes that have vacant slots, a draining disk or a worse placement, opened only on demand.
	poolReduced
	// poolReencoding holds coded volumes that one re-encoding task writes to, and that no gateway gets.
	poolReencoding
	// poolArchive, added to one of the first three kinds, gives its counterpart for archive volumes.
	poolArchive
	poolCount = poolArchive + poolReencoding
)

type allocator struct {
	openVolumes map[uint64]*openVolume
	// pools hold the volumes that gateways may get, including those still opening, in position order.
	pools        [poolCount][]*openVolume
	nextVolumeID uint64
	openingCount int
	isPoolStale  bool
	// hasArchiveWriters means that archive volumes were requested in this term.
	hasArchiveWriters bool
	// openErr is the error of the last attempt to open a volume.
	openErr error
	// poolChanged is closed and replaced when an attempt to open a volume ends.
	poolChanged chan struct{}
	// lacksVolumeSince has, by gateway name, the first of the consecutive requests that got no full volume.
	lacksVolumeSince map[string]time.Duration
}

type openVolume struct {
	id   uint64
	kind poolKind
	// disks has no vacant slots.
	disks []*disk
	// record is nil while the volume is opening.
	record *pb.Volume
	// afterOpening is set for a volume of poolReencoding that this planner has opened, and is called with the outcome.
	afterOpening func(error)
	// isClosing means that the volume has left its pool and is sealed at sealAt.
	isClosing bool

	openedAt, confirmedAt, sealAt time.Duration
	// neededUntil keeps a volume with a vacant slot open although a full one could replace it.
	neededUntil time.Duration
	// measuredDiskSize is the stored bytes of disks[0] when the volume's size was last requested.
	measuredDiskSize int64
}

// getPosition returns the volume's pseudo-random position on the ring of its pool.
func (o *openVolume) getPosition() uint64 { return o.id * 0x9e3779b97f4a7c15 }

func (o *openVolume) hasMemberOn(n *node) bool {
	return slices.ContainsFunc(o.disks, func(d *disk) bool { return d.node == n })
}

func findPosition(pool []*openVolume, position uint64) int {
	index, _ := slices.BinarySearchFunc(pool, position, func(o *openVolume, target uint64) int {
		return cmp.Compare(o.getPosition(), target)
	})
	return index
}

func (p *Planner) addOpenVolume(id uint64, kind poolKind, disks []*disk) *openVolume {
	open := &openVolume{id: id, kind: kind, disks: disks, openedAt: p.now, confirmedAt: p.now, neededUntil: p.now + time.Second}
	p.openVolumes[id] = open
	p.pools[kind] = slices.Insert(p.pools[kind], findPosition(p.pools[kind], open.getPosition()), open)
	for _, d := range disks {
		d.poolMemberCount[kind]++
		d.node.poolVolumes[kind] = append(d.node.poolVolumes[kind], open)
	}
	return open
}

// adoptOpenVolume makes an unsealed record available to gateways, whoever created it.
func (p *Planner) adoptOpenVolume(v *volume, record *pb.Volume) {
	disks := slices.DeleteFunc(slices.Clone(v.disks), func(d *disk) bool { return d == nil })
	open := p.openVolumes[v.id]
	if open == nil || !slices.Equal(open.disks, disks) {
		p.removeOpenVolume(v.id)
		kind := poolReplicated
		switch {
		case v.reencodingUptime != 0:
			kind = poolReencoding
		case v.dataCount > 1:
			kind = poolCoded
		case len(disks) < len(v.disks):
			kind = poolReduced
		}
		if object.IsArchiveVolume(v.id) {
			kind += poolArchive
		}
		open = p.addOpenVolume(v.id, kind, disks)
	}
	open.record, open.confirmedAt = record, p.now
}

// closeVolume stops handing out an open volume, and has it sealed after delay.
func (p *Planner) closeVolume(id uint64, delay time.Duration) {
	open := p.openVolumes[id]
	if open == nil || open.isClosing && open.sealAt <= p.now+delay {
		return
	}
	if !open.isClosing {
		isThis := func(other *openVolume) bool { return other == open }
		p.pools[open.kind] = slices.DeleteFunc(p.pools[open.kind], isThis)
		for _, d := range open.disks {
			d.poolMemberCount[open.kind]--
			d.node.poolVolumes[open.kind] = slices.DeleteFunc(d.node.poolVolumes[open.kind], isThis)
		}
	}
	open.isClosing, open.sealAt, p.isPoolStale = true, p.now+delay, true
	if open.record != nil {
		p.evaluateVolume(p.volumes[id])
	}
	p.wakeLoop()
}

func (p *Planner) removeOpenVolume(id uint64) {
	p.closeVolume(id, 0)
	delete(p.openVolumes, id)
}

// checkOpenVolumes closes the volumes that should take no more writes.
func (p *Planner) checkOpenVolumes() {
	objectNodes, archiveNodes := p.listWritableNodes(nil), p.listPoolNodes(poolArchive, nil)
	var canReplace [poolCount]bool
	var domainLimits [poolCount]int
	for _, kind := range []poolKind{poolReplicated, poolCoded, poolArchive + poolReplicated, poolArchive + poolCoded} {
		poolCandidates := p.listPoolCandidates(kind, nil)
		canReplace[kind], domainLimits[kind] = p.canOpen(kind, poolCandidates), p.getDomainLimit(kind, poolCandidates)
	}
	for id, open := range p.openVolumes {
		layout, candidates := open.kind.getLayout(), objectNodes
		if open.kind.isArchive() {
			candidates = archiveNodes
		}
		// A report that is merely late is no evidence that a member has closed.
		isBroken, isConfirmed, drainingCount := false, true, 0
		for _, d := range open.disks {
			drainingCount += convertBool(d.isDraining)
			if d.condition != conditionUnknown {
				isBroken = isBroken || !d.isReachable() || p.isDiskFull(open.kind, d) || layout == poolCoded && !d.isActive()
				if open.record != nil && !slices.Contains(d.report.GetOpenVolumeIds(), id) {
					isBroken, isConfirmed = isBroken || d.node.reportedAt-open.confirmedAt > openReportTimeout, false
				}
			}
		}
		if isConfirmed {
			open.confirmedAt = p.now
		}
		switch {
		case isBroken, drainingCount > 0 && layout != poolReduced:
			p.closeVolume(id, 0)
		case open.record == nil || open.isClosing || open.afterOpening != nil:
		case open.kind == poolReencoding:
			p.closeVolume(id, 0)
		case layout != poolCoded && len(open.record.Members) < p.redundancy.copyCount:
			p.closeVolume(id, 0) // Sealing adds the missing slots.
		case layout == poolReduced && len(candidates) > len(open.disks)-drainingCount && p.now > open.neededUntil:
			p.closeVolume(id, retirementDelay)
		case layout == poolCoded && !p.redundancy.matchesCode(open.record.Code):
			p.closeVolume(id, retirementDelay)
		case layout != poolReduced && hasBetterPlacement(open.disks, candidates, domainLimits[open.kind]):
			p.closeVolume(id, 0)
		case canReplace[open.kind] && !open.kind.isArchive() && p.now-open.openedAt >= minRotationAge:
			p.checkRotation(open)
		}
	}
}

// checkRotation retires a volume that has grown large relative to its disk. The growth of the disk
// bounds that of the member, so the member's size is requested only when it may be over the limit.
func (p *Planner) checkRotation(open *openVolume) {
	v, d := p.volumes[open.id], open.disks[0]
	diskSize := d.report.GetStoredBytes()
	limit := max(minRotationSize, diskSize/rotationDivisor)
	open.measuredDiskSize = min(open.measuredDiskSize, diskSize)
	if v.memberSize >= limit {
		p.closeVolume(v.id, retirementDelay)
	} else if diskSize-open.measuredDiskSize >= max(limit-v.memberSize, limit/4) {
		open.measuredDiskSize = diskSize
		p.startTask(func(ctx context.Context) func() {
			request := &pb.ListMembersRequest{DiskId: d.id, FirstVolumeId: open.id, Limit: 1}
			page, _ := p.storage.ListMembers(ctx, d.node.address, request) // More growth repeats the request.
			return func() {
				if members := page.GetMembers(); len(members) > 0 && members[0].VolumeId == v.id {
					v.memberSize = members[0].StoredBytes
				}
			}
		})
	}
}

// getShape returns the data shards and the least number of members of a new volume of a pool.
func (p *Planner) getShape(kind poolKind) (dataCount, memberCount int) {
	switch kind.getLayout() {
	case poolCoded, poolReencoding:
		return p.redundancy.dataCount, p.redundancy.dataCount + p.redundancy.parityCount
	case poolReduced:
		return 1, minCopyCount
	default:
		return 1, p.redundancy.copyCount
	}
}

// listPoolCandidates returns the nodes on which a volume of a pool may open. Coded volumes use only
// active nodes, since a narrower code or copies are as safe.
func (p *Planner) listPoolCandidates(kind poolKind, excluded map[*node]bool) []*node {
	if kind.getLayout() == poolCoded {
		return filterNodes(p.listPoolNodes(kind, excluded), (*node).isActive)
	}
	return p.listPoolNodes(kind, excluded)
}

func (p *Planner) countNodes(expected condition) (nodeCount int) {
	for _, n := range p.nodeList {
		if n.condition == expected && n.state != pb.NodeState_NODE_STATE_DECOMMISSIONED {
			nodeCount++
		}
	}
	return nodeCount
}

func (p *Planner) canOpen(kind poolKind, candidates []*node) bool {
	dataCount, memberCount := p.getShape(kind)
	if kind.getLayout() == poolCoded && (!p.isCodingEnabled() ||
		p.eligibleCounts.CanPlace(memberCount, memberCount-dataCount) && p.getDomainLimit(kind, candidates) == noDomainLimit) {
		return false
	}
	return len(candidates) >= memberCount && p.openingCount < maxOpeningCount
}

// getPoolTarget returns the pool size that gives a node as many open members as there are copies,
// so that each node is the home of a replicated volume, or 1.5 per disk if that is more.
// If every volume must use every node, more than one member per disk would gain nothing.
func (p *Planner) getPoolTarget(kind poolKind, candidates []*node) int {
	if kind.isArchive() {
		return 1 + len(candidates)/nodesPerArchiveVolume
	}
	_, memberCount := p.getShape(kind)
	totalCount, copyCount := 0, p.redundancy.copyCount
	candidates = filterNodes(candidates, (*node).isActive)
	for _, n := range candidates {
		diskCount := 0
		for _, d := range n.disks {
			if d.canTakeMember(p.now) {
				diskCount++
			}
		}
		if len(candidates) > memberCount {
			diskCount = max(copyCount, diskCount*3/2)
		}
		totalCount += diskCount
	}
	return max(1, (totalCount+memberCount-1)/max(memberCount, 1))
}

// fillPools opens volumes until each pool has its target size, has a member on every active node,
// and has for every node a volume without it, unless such a volume would be placed worse. Archive pools stay small: they need
// no member on every node, and only the replicated one must survive the failure of a node.
func (p *Planner) fillPools() {
	p.isPoolStale = false
	for _, kind := range p.listFilledPools() {
		candidates := p.listPoolCandidates(kind, nil)
		target := p.getPoolTarget(kind, candidates)
		for p.canOpen(kind, candidates) {
			var unused *node
			for _, n := range candidates {
				if !kind.isArchive() && n.isActive() && len(n.poolVolumes[kind]) == 0 {
					unused = n
				}
			}
			remaining := candidates
			if kind != poolArchive+poolCoded {
				remaining = p.omitUbiquitousNodes(kind, candidates)
			}
			if unused == nil && len(remaining) == len(candidates) && len(p.pools[kind]) >= target {
				break
			}
			p.startOpening(kind, p.chooseMembers(kind, remaining, unused))
		}
		p.replaceSlowVolumes(kind, candidates)
	}
}

// omitUbiquitousNodes returns candidates without the nodes that every volume of a pool uses, as far as
// the other active nodes allow an equally good placement.
func (p *Planner) omitUbiquitousNodes(kind poolKind, candidates []*node) []*node {
	_, memberCount := p.getShape(kind)
	remaining := candidates
	for _, omitted := range candidates {
		if count := len(omitted.poolVolumes[kind]); count == 0 || count < len(p.pools[kind]) {
			continue
		}
		others := filterNodes(remaining, func(n *node) bool { return n != omitted })
		if countByDomain(others, (*node).isActive).CanPlace(memberCount, p.getDomainLimit(kind, candidates)) {
			remaining = others
		}
	}
	return remaining
}

// startOpening creates the members of a new volume and then its record. If either step fails, the
// ID is skipped, and the members that exist become stale members.
func (p *Planner) startOpening(kind poolKind, disks []*disk) {
	p.startOpeningWithUptime(kind, disks, 0)
}

// startOpeningWithUptime is startOpening with a value for pb.Volume.ReencodingUptimeUs.
func (p *Planner) startOpeningWithUptime(kind poolKind, disks []*disk, reencodingUptime int64) *openVolume {
	dataCount, slotCount := p.getShape(kind)
	if kind.getLayout() == poolReduced {
		slotCount = p.redundancy.copyCount
	}
	open := p.addOpenVolume(p.allocateVolumeID(kind, dataCount, slotCount), kind, disks)
	p.openingCount++
	record := makeRecord(open.id, 1, dataCount, slotCount, disks)
	record.ReencodingUptimeUs = reencodingUptime
	bootIDs := getBootIDs(disks)
	p.startTask(func(ctx context.Context) func() {
		var group errgroup.Group
		memberErrors := make([]error, len(disks))
		for slot, d := range disks {
			group.Go(func() error {
				member := &pb.MemberID{DiskId: d.id, VolumeId: open.id}
				request := &pb.OpenMemberRequest{Member: member, BootId: bootIDs[slot], Slot: uint32(slot)}
				memberErrors[slot] = p.storage.OpenMember(ctx, d.node.address, request)
				return memberErrors[slot]
			})
		}
		err := group.Wait()
		if err == nil {
			err = p.records.PutVolume(ctx, record)
		}
		return func() {
			if p.finishOpening(open, record, bootIDs, memberErrors, err); open.afterOpening != nil {
				open.afterOpening(err)
			}
		}
	})
	return open
}

func (p *Planner) finishOpening(open *openVolume, record *pb.Volume, bootIDs []uint64, memberErrors []error, err error) {
	p.openingCount--
	p.isPoolStale, p.openErr = true, err
	close(p.poolChanged)
	p.poolChanged = make(chan struct{})
	if err == nil {
		v := p.applyRecord(record)
		v.recordCompleteMembers(v.getUnchangedSlots(open.disks, bootIDs))
		v.sweepAt = p.now + time.Duration(p.settings.CommitFloorUs)*time.Microsecond
		if !slices.Equal(getBootIDs(open.disks), bootIDs) {
			p.closeVolume(v.id, 0)
		}
		p.evaluateVolume(v)
		return
	}
	p.logger.Warn("volume was not opened", "volume_id", open.id, "error", err)
	if p.openVolumes[open.id] == open && open.record == nil {
		p.removeOpenVolume(open.id)
	}
	for slot, d := range open.disks {
		// Conflict means that another controller has used the ID, not that the disk is faulty.
		if memberErrors[slot] != nil && !errors.Is(memberErrors[slot], object.Conflict) {
			d.suspendedUntil = p.now + suspensionTime
		}
		if errors.Is(memberErrors[slot], object.StorageFull) && !open.kind.isArchive() {
			p.markFullDisks([]uint64{d.id})
		}
		p.addStaleMember(d, open.id)
	}
}

func getBootIDs(disks []*disk) []uint64 {
	bootIDs := make([]uint64, len(disks))
	for slot, d := range disks {
		if d != nil {
			bootIDs[slot] = d.bootID
		}
	}
	return bootIDs
}

// getUnchangedSlots returns the slots that are still on disks, in the boots bootIDs.
func (v *volume) getUnchangedSlots(disks []*disk, bootIDs []uint64) (slots slotset.Set) {
	for slot, d := range disks {
		if d != nil && slot < len(v.disks) && d == v.disks[slot] && d.bootID == bootIDs[slot] {
			slots |= 1 << slot
		}
	}
	return slots
}
