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

func (p *Planner) hasFastDisk(n *node) bool {
	return slices.ContainsFunc(n.disks, func(d *disk) bool { return d.canTakeMember(p.now) && !d.isSlow() })
}

// replaceSlowVolumes opens volumes without slow members until a pool has its target number of them, but
// only with the full member count and an equally good placement. The other volumes stay open as a fallback.
func (p *Planner) replaceSlowVolumes(kind poolKind, candidates []*node) {
	fastCount := 0
	for _, open := range p.pools[kind] {
		fastCount += convertBool(!open.hasSlowMember())
	}
	if fastCount == len(p.pools[kind]) {
		return
	}
	fastNodes := filterNodes(candidates, p.hasFastDisk)
	target, maxPoolSize := p.getPoolTarget(kind, fastNodes), 2*p.getPoolTarget(kind, candidates)+extraVolumeCount
	for ; fastCount < target && len(p.pools[kind]) < maxPoolSize && p.canOpen(kind, fastNodes); fastCount++ {
		members := p.chooseMembers(kind, fastNodes, nil)
		if hasBetterPlacement(members, candidates, p.getDomainLimit(kind, candidates)) {
			return
		}
		p.startOpening(kind, members)
	}
}

// selectVolumes returns a gateway's part of a pool. It has slow members only if no suitable volume lacks them.
func (p *Planner) selectVolumes(kind poolKind, request *pb.GetOpenVolumes, avoided map[*node]bool) []*pb.Volume {
	isSuitable := p.newVolumeFilter(kind, avoided)
	isFast := func(open *openVolume) bool { return !open.hasSlowMember() && isSuitable(open) }
	if records := p.selectMatchingVolumes(kind, request, avoided, isFast); len(records) > 0 {
		return records
	}
	return p.selectMatchingVolumes(kind, request, avoided, isSuitable)
}
