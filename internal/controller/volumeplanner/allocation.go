package volumeplanner

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volumestate"
)

const (
	// baseCopyCount applies while the erasure code is not in use; see computeRedundancy.
	baseCopyCount = 3
	minCopyCount  = volumestate.MinCopyCount
	// minCodedNodeCount is the number of live nodes from which coded volumes open.
	minCodedNodeCount = 8
	maxOpeningCount   = 256
	// maxOpeningStepCount bounds the volumes of one pool that are placed in one hold of the mutex.
	maxOpeningStepCount = 16
	// maxCheckCount is the number of open volumes that one tick checks.
	maxCheckCount = 512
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

// allocator opens volumes, hands them to gateways, and closes them. It leaves their sealing to the scheduler.
type allocator struct {
	*state
	*runner
	// getTimeSample is called without the mutex.
	getTimeSample func() *pb.TimeSample

	openVolumes map[uint64]*openVolume
	// pools hold the volumes that gateways may get, including those still opening, in position order.
	pools [poolCount][]*openVolume
	// uncheckedVolumes are the open volumes that checkOpenVolumes has yet to visit in its current round.
	uncheckedVolumes []*openVolume
	openingCount     int
	isPoolStale      bool
	// hasArchiveWriters means that archive volumes were requested in this term.
	hasArchiveWriters bool
	// openErr is the error of the last attempt to open a volume.
	openErr error
	// poolChanged is closed and replaced when an attempt to open a volume ends.
	poolChanged chan struct{}
	// lacksVolumeSince has, by gateway name, the first of the consecutive requests that got no full volume.
	lacksVolumeSince map[string]time.Duration
}

func newAllocator(state *state, runner *runner, getTimeSample func() *pb.TimeSample) *allocator {
	return &allocator{
		state: state, runner: runner, getTimeSample: getTimeSample, openVolumes: map[uint64]*openVolume{}, isPoolStale: true,
		poolChanged: make(chan struct{}), lacksVolumeSince: map[string]time.Duration{},
	}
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

func (a *allocator) addOpenVolume(id uint64, kind poolKind, disks []*disk) *openVolume {
	open := &openVolume{id: id, kind: kind, disks: disks, openedAt: a.now, confirmedAt: a.now, neededUntil: a.now + time.Second}
	a.openVolumes[id] = open
	a.pools[kind] = slices.Insert(a.pools[kind], findPosition(a.pools[kind], open.getPosition()), open)
	for _, d := range disks {
		d.openVolumes = append(d.openVolumes, open)
		d.poolMemberCount[kind]++
		d.node.poolVolumes[kind] = append(d.node.poolVolumes[kind], open)
	}
	return open
}

// applyRecord is state.updateVolume, and keeps the pools in step. The caller has the returned volume evaluated.
func (a *allocator) applyRecord(record *pb.Volume) *volume {
	v, isChanged := a.updateVolume(record)
	if open := a.openVolumes[v.id]; isChanged && v.isSealed {
		a.removeOpenVolume(v.id)
	} else if isChanged && (open == nil || open.record == nil) {
		a.adoptOpenVolume(v, record)
	}
	return v
}

// adoptOpenVolume makes an unsealed record available to gateways, whoever created it.
func (a *allocator) adoptOpenVolume(v *volume, record *pb.Volume) {
	disks := slices.DeleteFunc(slices.Clone(v.disks), func(d *disk) bool { return d == nil })
	open := a.openVolumes[v.id]
	if open == nil || !slices.Equal(open.disks, disks) {
		a.removeOpenVolume(v.id)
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
		open = a.addOpenVolume(v.id, kind, disks)
	}
	open.record, open.confirmedAt = record, a.now
	for _, d := range disks {
		d.openRecordIDs = append(d.openRecordIDs, v.id)
	}
}

// closeVolume stops handing out an open volume, and has it sealed after delay.
func (a *allocator) closeVolume(id uint64, delay time.Duration) {
	open := a.openVolumes[id]
	if open == nil || open.isClosing && open.sealAt <= a.now+delay {
		return
	}
	if !open.isClosing {
		isThis := func(other *openVolume) bool { return other == open }
		index := findPosition(a.pools[open.kind], open.getPosition())
		a.pools[open.kind] = slices.Delete(a.pools[open.kind], index, index+1)
		for _, d := range open.disks {
			d.poolMemberCount[open.kind]--
			d.node.poolVolumes[open.kind] = slices.DeleteFunc(d.node.poolVolumes[open.kind], isThis)
		}
	}
	open.isClosing, open.sealAt, a.isPoolStale = true, a.now+delay, true
	if open.record != nil {
		a.backlog.addVolume(a.volumes.getVolume(id))
	}
	a.wakeLoop()
}

func (a *allocator) removeOpenVolume(id uint64) {
	if open := a.openVolumes[id]; open != nil {
		a.closeVolume(id, 0)
		delete(a.openVolumes, id)
		for _, d := range open.disks {
			d.openVolumes = slices.DeleteFunc(d.openVolumes, func(other *openVolume) bool { return other == open })
			d.openRecordIDs = slices.DeleteFunc(d.openRecordIDs, func(other uint64) bool { return other == id })
		}
	}
}

// handleDiskChange closes the volumes that can no longer take writes.
func (a *allocator) handleDiskChange(change diskChange) {
	for _, open := range change.disk.openVolumes {
		if change.isRestart && open.record != nil || a.isMemberBroken(open, change.disk) {
			a.closeVolume(open.id, 0)
		}
	}
}

func (a *allocator) isMemberBroken(open *openVolume, d *disk) bool {
	layout := open.kind.getLayout()
	return d.isDraining && layout != poolReduced ||
		d.condition != conditionUnknown && (!d.isReachable() || a.isDiskFull(open.kind, d) || layout == poolCoded && !d.isActive())
}

// checkOpenVolumes closes those of the next maxCheckCount volumes that should take no more writes. The failure of a disk
// does not wait for it; see handleDiskChange.
func (a *allocator) checkOpenVolumes() {
	if a.isPoolStale = true; len(a.uncheckedVolumes) == 0 {
		a.uncheckedVolumes = slices.AppendSeq(make([]*openVolume, 0, len(a.openVolumes)), maps.Values(a.openVolumes))
	}
	checked := a.uncheckedVolumes[:min(len(a.uncheckedVolumes), maxCheckCount)]
	a.uncheckedVolumes = a.uncheckedVolumes[len(checked):]
	objectNodes, archiveNodes := a.listWritableNodes(nil), a.listPoolNodes(poolArchive, nil)
	var canReplace [poolCount]bool
	var domainLimits [poolCount]int
	for _, kind := range []poolKind{poolReplicated, poolCoded, poolArchive + poolReplicated, poolArchive + poolCoded} {
		poolCandidates := a.listPoolCandidates(kind, nil)
		canReplace[kind], domainLimits[kind] = a.canOpen(kind, poolCandidates), a.getDomainLimit(kind, poolCandidates)
	}
	for _, open := range checked {
		id, layout, candidates := open.id, open.kind.getLayout(), objectNodes
		if a.openVolumes[id] != open {
			continue
		}
		if open.kind.isArchive() {
			candidates = archiveNodes
		}
		// A report that is merely late is no evidence that a member has closed.
		isBroken, isConfirmed, drainingCount := false, true, 0
		for _, d := range open.disks {
			drainingCount += convertBool(d.isDraining)
			isBroken = isBroken || a.isMemberBroken(open, d)
			if d.condition != conditionUnknown && open.record != nil && !slices.Contains(d.report.GetOpenVolumeIds(), id) {
				isBroken, isConfirmed = isBroken || d.node.reportedAt-open.confirmedAt > openReportTimeout, false
			}
		}
		if isConfirmed {
			open.confirmedAt = a.now
		}
		switch {
		case isBroken:
			a.closeVolume(id, 0)
		case open.record == nil || open.isClosing || open.afterOpening != nil:
		case open.kind == poolReencoding:
			a.closeVolume(id, 0)
		case layout != poolCoded && len(open.record.Members) < a.redundancy.copyCount:
			a.closeVolume(id, 0) // Sealing adds the missing slots.
		case layout == poolReduced && len(candidates) > len(open.disks)-drainingCount && a.now > open.neededUntil:
			a.closeVolume(id, retirementDelay)
		case layout == poolCoded && !a.redundancy.matchesCode(open.record.Code):
			a.closeVolume(id, retirementDelay)
		case layout != poolReduced && hasBetterPlacement(open.disks, candidates, domainLimits[open.kind]):
			a.closeVolume(id, 0)
		case canReplace[open.kind] && !open.kind.isArchive() && a.now-open.openedAt >= minRotationAge:
			a.checkRotation(open)
		}
	}
}

// checkRotation retires a volume that has grown large relative to its disk. The growth of the disk
// bounds that of the member, so the member's size is requested only when it may be over the limit.
func (a *allocator) checkRotation(open *openVolume) {
	v, d := a.volumes.getVolume(open.id), open.disks[0]
	diskSize := d.report.GetStoredBytes()
	limit := max(minRotationSize, diskSize/rotationDivisor)
	open.measuredDiskSize = min(open.measuredDiskSize, diskSize)
	if v.memberSize >= limit {
		a.closeVolume(v.id, retirementDelay)
	} else if diskSize-open.measuredDiskSize >= max(limit-v.memberSize, limit/4) {
		open.measuredDiskSize = diskSize
		a.startTask(func(ctx context.Context) func() {
			request := &pb.ListMembersRequest{DiskId: d.id, FirstVolumeId: open.id, Limit: 1}
			page, _ := a.storage.ListMembers(ctx, d.node.address, request) // More growth repeats the request.
			return func() {
				if members := page.GetMembers(); len(members) > 0 && members[0].VolumeId == v.id {
					v.memberSize = members[0].StoredBytes
				}
			}
		})
	}
}
