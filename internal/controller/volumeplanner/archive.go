package volumeplanner

import (
	"context"
	"slices"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// nodesPerArchiveVolume adds open archive volumes, and so disk bandwidth, as a cluster grows.
const nodesPerArchiveVolume = 128

func (k poolKind) isArchive() bool { return k >= poolArchive }

// getLayout returns the kind without poolArchive.
func (k poolKind) getLayout() poolKind { return k % poolArchive }

func (p *Planner) listFilledPools() []poolKind {
	if p.hasArchiveWriters {
		return []poolKind{poolArchive + poolReplicated, poolArchive + poolCoded, poolReplicated, poolCoded}
	}
	return []poolKind{poolReplicated, poolCoded}
}

func (p *Planner) isDiskFull(kind poolKind, d *disk) bool {
	if !kind.isArchive() {
		return d.isFull()
	}
	return p.now < d.archiveRefusedUntil || !object.HasArchiveSpace(d.report.GetCapacityBytes(), d.report.GetAvailableBytes())
}

// canOpenMember is disk.canTakeMember for a new volume of a pool. A reduced volume may use a draining disk.
func (p *Planner) canOpenMember(kind poolKind, d *disk) bool {
	return d.isReachable() && (!d.isDraining || kind.getLayout() == poolReduced) && !p.isDiskFull(kind, d) && p.now >= d.suspendedUntil
}

func (p *Planner) allocateVolumeID(kind poolKind, dataCount, slotCount int) uint64 {
	if kind.isArchive() {
		return object.NewArchiveVolumeID(uint32(dataCount), uint32(slotCount-dataCount))
	}
	p.nextVolumeID++
	return p.nextVolumeID - 1
}

func (p *Planner) reserveVolumeID(id uint64) {
	if !object.IsArchiveVolume(id) {
		p.nextVolumeID = max(p.nextVolumeID, id+1)
	}
}

// assignArchiveVolumes is assignVolumes for a writer of blobs. Unlike a gateway, it gets copies instead of a code, or fewer copies,
// when disks are full: no deletion frees space until it is archived.
func (p *Planner) assignArchiveVolumes(request *pb.GetOpenVolumes) *pb.OpenVolumes {
	const replicated, coded = poolArchive + poolReplicated, poolArchive + poolCoded
	for _, id := range request.FullDiskIds {
		if d := p.disks[id]; d != nil {
			d.archiveRefusedUntil = p.now + scarcityTime
		}
	}
	if !p.hasArchiveWriters {
		p.hasArchiveWriters = true
		p.fillPools()
	}
	avoided := p.selectAvoidedNodes(replicated, request)
	volumes := &pb.OpenVolumes{Replicated: p.selectVolumes(replicated, request, avoided), Coded: p.selectVolumes(coded, request, avoided)}
	volumes.IsCodedOpening = len(volumes.Coded) == 0 && p.openOnDemand(coded, avoided)
	switch {
	case len(volumes.Replicated) > 0:
		delete(p.lacksVolumeSince, request.NodeName)
		return volumes
	case len(p.listPoolNodes(replicated+poolReduced, nil)) < minCopyCount && p.isOutOfSpace(nil):
		return &pb.OpenVolumes{IsFull: true}
	}
	return p.addReducedVolumes(volumes, replicated, request, avoided)
}

// isLostArchiveVolume reports whether every member is on a lost disk, or on a dead node that is being decommissioned.
// No repair can run then, and the archive's audit replaces the blobs.
func (p *Planner) isLostArchiveVolume(v *volume) bool {
	mayReturn := func(d *disk) bool {
		return d != nil && d.condition != conditionLost && (d.condition != conditionOverdue || !d.node.isEvacuating())
	}
	return object.IsArchiveVolume(v.id) && v.isSealed && len(v.disks) > 0 && !p.awaitsAdoption(v.id) &&
		!slices.ContainsFunc(v.disks, mayReturn) && !slices.ContainsFunc(v.formers, mayReturn)
}

// startRetirement deletes no blob. A member that returns is adopted.
func (p *Planner) startRetirement(v *volume) {
	v.isBusy = true
	tombstone := &pb.Volume{Id: v.id, Generation: v.generation + 1, IsSealed: true, IsSwept: true}
	p.startTask(func(ctx context.Context) func() {
		err := p.records.PutVolume(ctx, tombstone)
		reloaded := p.reloadAfterError(ctx, tombstone.Id, err)
		return func() {
			if err == nil {
				p.logger.Warn("removed an archive volume that has lost all of its disks", "volume_id", v.id)
				p.finishTask(v, tombstone)
			} else {
				v.retryAt = p.now + failedSweepDelay
				p.finishTask(v, reloaded)
			}
			p.evaluateVolume(v)
		}
	})
}

// retireVolume turns v into a tombstone, as its record has become.
func (p *Planner) retireVolume(v *volume) {
	for slot := range v.disks {
		p.replaceMember(v, slot, nil)
	}
	v.disks, v.dataCount = nil, 0
	p.tombstoneCount++
}
