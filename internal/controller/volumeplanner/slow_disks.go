package volumeplanner

import (
	"slices"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/slownode"
)

// slowDiskCost makes a slow disk the last choice among those that are placed equally well.
const slowDiskCost = 1e6

func (d *disk) isSlow() bool { return slownode.CoversDisk(d.node.exclusions, d.id) }

func (o *openVolume) hasSlowMember() bool { return slices.ContainsFunc(o.disks, (*disk).isSlow) }

func (s *state) hasFastDisk(n *node) bool {
	return slices.ContainsFunc(n.disks, func(d *disk) bool { return d.canTakeMember(s.now) && !d.isSlow() })
}

// replaceSlowVolumes opens volumes without slow members until a pool has its target number of them, but
// only with the full member count and an equally good placement. The other volumes stay open as a fallback.
func (a *allocator) replaceSlowVolumes(kind poolKind, candidates []*node) {
	if !slices.ContainsFunc(a.nodeList, func(n *node) bool { return len(n.exclusions) > 0 }) {
		return
	}
	fastCount := 0
	for _, open := range a.pools[kind] {
		fastCount += convertBool(!open.hasSlowMember())
	}
	if fastCount == len(a.pools[kind]) {
		return
	}
	fastNodes := filterNodes(candidates, a.hasFastDisk)
	target, maxPoolSize := a.getPoolTarget(kind, fastNodes), 2*a.getPoolTarget(kind, candidates)+extraVolumeCount
	for ; fastCount < target && len(a.pools[kind]) < maxPoolSize && a.canOpen(kind, fastNodes); fastCount++ {
		members := a.chooseMembers(kind, fastNodes, nil)
		if hasBetterPlacement(members, candidates, a.getDomainLimit(kind, candidates)) {
			return
		}
		a.startOpening(kind, members)
	}
}

// selectVolumes returns a gateway's part of a pool. It has slow members only if no suitable volume lacks them.
func (a *allocator) selectVolumes(kind poolKind, request *pb.GetOpenVolumes, avoided map[*node]bool) []*pb.Volume {
	isSuitable := a.newVolumeFilter(kind, avoided)
	isFast := func(open *openVolume) bool { return !open.hasSlowMember() && isSuitable(open) }
	if records := a.selectMatchingVolumes(kind, request, avoided, isFast); len(records) > 0 {
		return records
	}
	return a.selectMatchingVolumes(kind, request, avoided, isSuitable)
}
