package volumeplanner

import (
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// nodesPerArchiveVolume adds open archive volumes, and so disk bandwidth, as a cluster grows.
const nodesPerArchiveVolume = 128

func (k poolKind) isArchive() bool { return k >= poolArchive }

// getLayout returns the kind without poolArchive.
func (k poolKind) getLayout() poolKind { return k % poolArchive }

func (a *allocator) listFilledPools() []poolKind {
	if a.hasArchiveWriters {
		return []poolKind{poolArchive + poolReplicated, poolArchive + poolCoded, poolReplicated, poolCoded}
	}
	return []poolKind{poolReplicated, poolCoded}
}

func (a *allocator) allocateVolumeID(kind poolKind, dataCount, slotCount int) uint64 {
	if kind.isArchive() {
		return object.NewArchiveVolumeID(uint32(dataCount), uint32(slotCount-dataCount))
	}
	a.nextVolumeID++
	return a.nextVolumeID - 1
}

// assignArchiveVolumes is assignVolumes for a writer of blobs. Unlike a gateway, it gets copies instead of a code, or fewer copies,
// when disks are full: no deletion frees space until it is archived.
func (a *allocator) assignArchiveVolumes(request *pb.GetOpenVolumes) *pb.OpenVolumes {
	const replicated, coded = poolArchive + poolReplicated, poolArchive + poolCoded
	for _, id := range request.FullDiskIds {
		if d := a.disks[id]; d != nil {
			d.archiveRefusedUntil = a.now + scarcityTime
		}
	}
	if !a.hasArchiveWriters {
		a.hasArchiveWriters = true
		a.fillPools()
	}
	avoided := a.selectAvoidedNodes(replicated, request)
	volumes := &pb.OpenVolumes{Replicated: a.selectVolumes(replicated, request, avoided), Coded: a.selectVolumes(coded, request, avoided)}
	volumes.IsCodedOpening = len(volumes.Coded) == 0 && a.openOnDemand(coded, avoided)
	switch {
	case len(volumes.Replicated) > 0:
		delete(a.lacksVolumeSince, request.NodeName)
		return volumes
	case len(a.listPoolNodes(replicated+poolReduced, nil)) < minCopyCount && a.isOutOfSpace(nil):
		return &pb.OpenVolumes{IsFull: true}
	}
	return a.addReducedVolumes(volumes, replicated, request, avoided)
}
