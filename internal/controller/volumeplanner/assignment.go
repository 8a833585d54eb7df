package volumeplanner

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	openWaitTimeout = 2 * time.Second
	// avoidanceTimeout keeps a reduced volume open between the requests of a gateway that avoids live nodes.
	avoidanceTimeout = 12 * time.Second
	// topologySettleTime keeps a starting cluster from opening reduced volumes between heartbeats.
	topologySettleTime = time.Second

	// Of each pool a gateway gets up to maxLocalCount volumes whose home is its own node, or
	// minLocalCount with any member there, or remoteCount if it has no such node.
	minLocalCount = 3
	maxLocalCount = 8
	remoteCount   = 8
	// A gateway also gets alternatives: totalAlternativeCount for all nodes together, within these limits for each.
	minAlternativeCount, maxAlternativeCount = 8, 96
	totalAlternativeCount                    = 8192
	// extraVolumeCount bounds how far volumes opened on demand grow a pool beyond twice its target.
	extraVolumeCount = 8
)

func (p *Planner) waitForOpenVolumes(ctx context.Context, request *pb.GetOpenVolumes) (*pb.OpenVolumes, error) {
	ctx, cancel := context.WithTimeout(ctx, openWaitTimeout)
	defer cancel()
	for {
		var volumes *pb.OpenVolumes
		var poolChanged chan struct{}
		p.runLocked(func() { volumes, poolChanged = p.assignVolumes(request), p.poolChanged })
		if volumes != nil {
			return volumes, nil
		}
		select {
		case <-poolChanged:
		case <-time.After(tickInterval):
		case <-ctx.Done():
			return nil, object.NewError(object.ServiceUnavailable,
				"no volume is open for gateway %q: a volume needs %d live storage nodes", request.NodeName, minCopyCount)
		}
	}
}

// assignVolumes returns the volumes of one gateway, or nil if it must wait for one to open.
func (p *Planner) assignVolumes(request *pb.GetOpenVolumes) *pb.OpenVolumes {
	if !p.isLoaded {
		return nil
	}
	for _, id := range request.ClosedVolumeIds {
		p.closeVolume(id, 0)
	}
	if request.IsArchive {
		return p.assignArchiveVolumes(request)
	}
	p.recordNewCopies(request.CopiedVolumeIds)
	p.markFullDisks(request.FullDiskIds)
	avoided := p.selectAvoidedNodes(poolReplicated, request)
	volumes := &pb.OpenVolumes{
		Replicated: p.selectVolumes(poolReplicated, request, avoided),
		Coded:      p.selectVolumes(poolCoded, request, avoided),
	}
	volumes.IsCodedOpening = len(volumes.Coded) == 0 && p.openOnDemand(poolCoded, avoided)
	// A failure to open a volume, unlike a lack of space, still leads to copies. A disk that a failed move has suspended returns soon.
	lacksCoded := len(volumes.Coded) == 0 && !volumes.IsCodedOpening && p.isCodingEnabled()
	avoidsUnreachableNode := slices.ContainsFunc(request.AvoidedAddresses, func(address string) bool {
		return avoided[p.nodes[address]] && !slices.Contains(request.SlowAddresses, address)
	})
	volumes.ForbidsCopies = !avoidsUnreachableNode && (!lacksCoded || p.openErr == nil || errors.Is(p.openErr, object.StorageFull)) && p.isFreeSpaceLow()
	volumes.IsCodedOpening = volumes.IsCodedOpening || lacksCoded && volumes.ForbidsCopies
	if len(volumes.Replicated) > 0 {
		delete(p.lacksVolumeSince, request.NodeName)
		volumes.Alternatives = p.selectAlternatives(request.NodeName, avoided, volumes.Replicated)
		return volumes
	}
	if p.isOutOfSpace(nil) {
		return &pb.OpenVolumes{IsFull: true}
	}
	return p.addReducedVolumes(volumes, poolReplicated, request, avoided)
}

// selectAvoidedNodes returns the nodes that the volumes of a writer must not use. kind is its replicated pool.
func (p *Planner) selectAvoidedNodes(kind poolKind, request *pb.GetOpenVolumes) map[*node]bool {
	avoided := map[*node]bool{}
	for _, address := range request.AvoidedAddresses {
		if n := p.nodes[address]; n != nil && n.condition != conditionOffline && n.condition != conditionOverdue {
			avoided[n] = true
		}
	}
	if len(request.SlowAddresses) > 0 && !p.openOnDemand(kind, avoided) {
		for _, address := range request.SlowAddresses {
			delete(avoided, p.nodes[address]) // Only unreachable nodes lower the redundancy of a write.
		}
	}
	if len(avoided) > 0 && (len(p.listPoolNodes(kind+poolReduced, avoided)) < minCopyCount || !kind.isArchive() && p.isOutOfSpace(avoided)) {
		clear(avoided) // No volume can exclude them all, so the gateway has to try them again.
	}
	return avoided
}

// addReducedVolumes completes the answer to a writer that has no volume in its replicated pool, or returns nil if it must wait.
func (p *Planner) addReducedVolumes(
	volumes *pb.OpenVolumes, kind poolKind, request *pb.GetOpenVolumes, avoided map[*node]bool,
) *pb.OpenVolumes {
	if p.openOnDemand(kind, avoided) || p.shouldAwaitStarvedNodes(request.NodeName, avoided) {
		return nil
	}
	if volumes.Replicated = p.selectVolumes(kind+poolReduced, request, avoided); len(volumes.Replicated) > 0 {
		return volumes
	}
	if p.countNodes(conditionUnknown) == 0 && (len(p.volumes) > 0 || p.now-p.topologyChangedAt >= topologySettleTime) {
		p.openOnDemand(kind+poolReduced, avoided)
	}
	return nil
}

// isOutOfSpace reports whether full disks, and not unreachable or avoided nodes, leave a new volume short of members.
func (p *Planner) isOutOfSpace(avoided map[*node]bool) bool {
	reachableCount, spaciousCount := 0, 0
	for _, n := range p.nodeList {
		if !avoided[n] && slices.ContainsFunc(n.disks, (*disk).isReachable) {
			reachableCount++
			spaciousCount += convertBool(slices.ContainsFunc(n.disks, func(d *disk) bool { return d.isReachable() && !d.isFull() }))
		}
	}
	return spaciousCount < min(reachableCount, p.redundancy.copyCount)
}

// newVolumeFilter returns the predicate for the volumes of a pool that a gateway may get. A reduced volume must
// have as many members as a new one would, so that no gateway loses a copy because another one avoids a node.
func (p *Planner) newVolumeFilter(kind poolKind, avoided map[*node]bool) func(*openVolume) bool {
	minMemberCount := 0
	if kind.getLayout() == poolReduced {
		minMemberCount = min(len(p.listPoolNodes(kind, avoided)), p.redundancy.copyCount)
	}
	return func(o *openVolume) bool { return len(o.disks) >= minMemberCount && o.avoidsNodes(avoided) }
}

func (o *openVolume) avoidsNodes(avoided map[*node]bool) bool {
	return len(avoided) == 0 || !slices.ContainsFunc(o.disks, func(d *disk) bool { return avoided[d.node] })
}

// openOnDemand reports whether a volume without the avoided nodes is opening, and starts one if it can.
func (p *Planner) openOnDemand(kind poolKind, avoided map[*node]bool) bool {
	if slices.ContainsFunc(p.pools[kind], p.newVolumeFilter(kind, avoided)) {
		return true
	}
	candidates, allCandidates := p.listPoolCandidates(kind, avoided), p.listPoolCandidates(kind, nil)
	if !p.canOpen(kind, candidates) {
		return false
	}
	members := p.chooseMembers(kind, candidates, nil)
	if kind.getLayout() != poolReduced && hasBetterPlacement(members, allCandidates, p.getDomainLimit(kind, allCandidates)) {
		return false // The gateways that avoid no node would get the volume too.
	}
	if pool := p.pools[kind]; len(pool) >= 2*p.getPoolTarget(kind, allCandidates)+extraVolumeCount {
		if kind.getLayout() == poolCoded {
			return false // The gateway writes copies instead.
		}
		p.closeVolume(pool[p.random.IntN(len(pool))].id, retirementDelay)
	}
	p.startOpening(kind, members)
	return true
}

// selectMatchingVolumes returns a gateway's part of a pool, local volumes first. It depends only on the
// pool and the request, and changes little when the pool does. As far as the pool allows, it has
// for every node a volume without that node.
func (p *Planner) selectMatchingVolumes(
	kind poolKind, request *pb.GetOpenVolumes, avoided map[*node]bool, isSuitable func(*openVolume) bool,
) []*pb.Volume {
	var records []*pb.Volume
	var common []*disk // Members on the nodes that every selected volume uses.
	addVolume := func(open *openVolume) {
		if open.record == nil || !isSuitable(open) || slices.Contains(records, open.record) {
			return
		}
		if records = append(records, open.record); len(records) == 1 {
			common = slices.Clone(open.disks)
		}
		common = slices.DeleteFunc(common, func(d *disk) bool { return !open.hasMemberOn(d.node) })
		if len(avoided) > 0 {
			open.neededUntil = p.now + avoidanceTimeout
		}
	}
	if local := p.nodes[request.LocalAddress]; local != nil {
		for _, open := range local.poolVolumes[kind] {
			if open.disks[0].node == local && len(records) < maxLocalCount {
				addVolume(open)
			}
		}
		// Several home volumes already spread the writes, and adding to them would load the pool unevenly.
		hasFewHomes := len(records) < 2
		for _, open := range local.poolVolumes[kind] {
			if hasFewHomes && len(records) < minLocalCount {
				addVolume(open)
			}
		}
	}
	minCount := 0
	if len(records) == 0 {
		minCount = remoteCount
	}
	pool := p.pools[kind]
	start := findGatewayPosition(pool, request.NodeName)
	for offset := 0; offset < len(pool) && (len(records) < minCount || len(common) > 0); offset++ {
		open := pool[(start+offset)%len(pool)]
		if len(records) < minCount || slices.ContainsFunc(common, func(d *disk) bool { return !open.hasMemberOn(d.node) }) {
			addVolume(open)
		}
	}
	return records
}

func findGatewayPosition(pool []*openVolume, nodeName string) int {
	nameHash := sha256.Sum256([]byte(nodeName))
	return findPosition(pool, binary.BigEndian.Uint64(nameHash[:]))
}

// selectAlternatives returns replicated volumes besides selected, in an order that differs between gateways.
func (p *Planner) selectAlternatives(nodeName string, avoided map[*node]bool, selected []*pb.Volume) (records []*pb.Volume) {
	pool := p.pools[poolReplicated]
	start := findGatewayPosition(pool, nodeName)
	for offset := range min(len(pool), max(totalAlternativeCount/len(p.nodeList), minAlternativeCount), maxAlternativeCount) {
		open := pool[(start+offset)%len(pool)]
		if open.record != nil && open.avoidsNodes(avoided) && !open.hasSlowMember() && !slices.Contains(selected, open.record) {
			records = append(records, open.record)
		}
	}
	return records
}
