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
	// maxDomainSearchCount bounds the further volumes that are examined for one without a failure domain. None may exist.
	maxDomainSearchCount = 64
	// extraVolumeCount bounds how far volumes opened on demand grow a pool beyond twice its target.
	extraVolumeCount = 8
)

func (a *allocator) waitForOpenVolumes(ctx context.Context, request *pb.GetOpenVolumes) (*pb.OpenVolumes, error) {
	ctx, cancel := context.WithTimeout(ctx, openWaitTimeout)
	defer cancel()
	for {
		var volumes *pb.OpenVolumes
		var poolChanged chan struct{}
		a.runLocked(func() { volumes, poolChanged = a.assignVolumes(request), a.poolChanged })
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
func (a *allocator) assignVolumes(request *pb.GetOpenVolumes) *pb.OpenVolumes {
	if !a.hasNewestVolumes {
		return nil
	}
	for _, id := range request.ClosedVolumeIds {
		a.closeVolume(id, 0)
	}
	if request.IsArchive {
		return a.assignArchiveVolumes(request)
	}
	a.recordNewCopies(request.CopiedVolumeIds)
	a.markFullDisks(request.FullDiskIds)
	avoided := a.selectAvoidedNodes(poolReplicated, request)
	volumes := &pb.OpenVolumes{
		Replicated: a.selectVolumes(poolReplicated, request, avoided),
		Coded:      a.selectVolumes(poolCoded, request, avoided),
	}
	volumes.IsCodedOpening = len(volumes.Coded) == 0 && a.openOnDemand(poolCoded, avoided)
	// A failure to open a volume, unlike a lack of space, still leads to copies. A disk that a failed move has suspended returns soon.
	lacksCoded := len(volumes.Coded) == 0 && !volumes.IsCodedOpening && a.isCodingEnabled()
	avoidsUnreachableNode := slices.ContainsFunc(request.AvoidedAddresses, func(address string) bool {
		return avoided[a.nodes[address]] && !slices.Contains(request.SlowAddresses, address)
	})
	volumes.ForbidsCopies = !avoidsUnreachableNode && (!lacksCoded || a.openErr == nil || errors.Is(a.openErr, object.StorageFull)) && a.isFreeSpaceLow()
	volumes.IsCodedOpening = volumes.IsCodedOpening || lacksCoded && volumes.ForbidsCopies
	if len(volumes.Replicated) > 0 {
		delete(a.lacksVolumeSince, request.NodeName)
		volumes.Alternatives = a.selectAlternatives(request.NodeName, avoided, volumes.Replicated)
		return volumes
	}
	if a.isOutOfSpace(nil) {
		return &pb.OpenVolumes{IsFull: true}
	}
	return a.addReducedVolumes(volumes, poolReplicated, request, avoided)
}

// selectAvoidedNodes returns the nodes that the volumes of a writer must not use. kind is its replicated pool.
func (a *allocator) selectAvoidedNodes(kind poolKind, request *pb.GetOpenVolumes) map[*node]bool {
	avoided := map[*node]bool{}
	for _, address := range request.AvoidedAddresses {
		if n := a.nodes[address]; n != nil && n.condition != conditionOffline && n.condition != conditionOverdue {
			avoided[n] = true
		}
	}
	if len(request.SlowAddresses) > 0 && !a.openOnDemand(kind, avoided) {
		for _, address := range request.SlowAddresses {
			delete(avoided, a.nodes[address]) // Only unreachable nodes lower the redundancy of a write.
		}
	}
	if len(avoided) > 0 && (len(a.listPoolNodes(kind+poolReduced, avoided)) < minCopyCount || !kind.isArchive() && a.isOutOfSpace(avoided)) {
		clear(avoided) // No volume can exclude them all, so the gateway has to try them again.
	}
	return avoided
}

// addReducedVolumes completes the answer to a writer that has no volume in its replicated pool, or returns nil if it must wait.
func (a *allocator) addReducedVolumes(
	volumes *pb.OpenVolumes, kind poolKind, request *pb.GetOpenVolumes, avoided map[*node]bool,
) *pb.OpenVolumes {
	if a.openOnDemand(kind, avoided) || a.shouldAwaitStarvedNodes(request.NodeName, avoided) {
		return nil
	}
	if volumes.Replicated = a.selectVolumes(kind+poolReduced, request, avoided); len(volumes.Replicated) > 0 {
		return volumes
	}
	if a.countNodes(conditionUnknown) == 0 && (a.volumes.volumeCount > 0 || a.now-a.topologyChangedAt >= topologySettleTime) {
		a.openOnDemand(kind+poolReduced, avoided)
	}
	return nil
}

// newVolumeFilter returns the predicate for the volumes of a pool that a gateway may get. A reduced volume must
// have as many members as a new one would, so that no gateway loses a copy because another one avoids a node.
func (a *allocator) newVolumeFilter(kind poolKind, avoided map[*node]bool) func(*openVolume) bool {
	minMemberCount := 0
	if kind.getLayout() == poolReduced {
		minMemberCount = min(len(a.listPoolNodes(kind, avoided)), a.redundancy.copyCount)
	}
	return func(o *openVolume) bool { return len(o.disks) >= minMemberCount && o.avoidsNodes(avoided) }
}

func (o *openVolume) avoidsNodes(avoided map[*node]bool) bool {
	return len(avoided) == 0 || !slices.ContainsFunc(o.disks, func(d *disk) bool { return avoided[d.node] })
}

// openOnDemand reports whether a volume without the avoided nodes is opening, and starts one if it can.
func (a *allocator) openOnDemand(kind poolKind, avoided map[*node]bool) bool {
	if slices.ContainsFunc(a.pools[kind], a.newVolumeFilter(kind, avoided)) {
		return true
	}
	candidates, allCandidates := a.listPoolCandidates(kind, avoided), a.listPoolCandidates(kind, nil)
	if !a.canOpen(kind, candidates) {
		return false
	}
	members := a.chooseMembers(kind, candidates, nil)
	if kind.getLayout() != poolReduced && hasBetterPlacement(members, allCandidates, a.getDomainLimit(kind, allCandidates)) {
		return false // The gateways that avoid no node would get the volume too.
	}
	if pool := a.pools[kind]; len(pool) >= 2*a.getPoolTarget(kind, allCandidates)+extraVolumeCount {
		if kind.getLayout() == poolCoded {
			return false // The gateway writes copies instead.
		}
		a.closeVolume(pool[a.random.IntN(len(pool))].id, retirementDelay)
	}
	a.startOpening(kind, members)
	return true
}

// selectMatchingVolumes returns a gateway's part of a pool, local volumes first. It depends only on the
// pool and the request, and changes little when the pool does. As far as the pool allows, it has
// for every node a volume without that node.
func (a *allocator) selectMatchingVolumes(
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
			open.neededUntil = a.now + avoidanceTimeout
		}
	}
	if local := a.nodes[request.LocalAddress]; local != nil {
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
	pool := a.pools[kind]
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

// selectAlternatives returns replicated volumes besides selected, in an order that differs between gateways. As far as the pool
// allows, the gateway then has for every failure domain a volume without it, and needs no controller to survive the domain's loss.
func (a *allocator) selectAlternatives(nodeName string, avoided map[*node]bool, selected []*pb.Volume) (records []*pb.Volume) {
	common := slices.Clone(a.openVolumes[selected[0].Id].disks) // Members in the domains that every volume of the gateway uses.
	for _, record := range selected[1:] {
		common = slices.DeleteFunc(common, a.openVolumes[record.Id].lacksDomainOf)
	}
	pool, minCount := a.pools[poolReplicated], min(max(totalAlternativeCount/len(a.nodeList), minAlternativeCount), maxAlternativeCount)
	start := findGatewayPosition(pool, nodeName)
	for offset := 0; offset < min(len(pool), minCount+maxDomainSearchCount) && (offset < minCount || len(common) > 0); offset++ {
		open := pool[(start+offset)%len(pool)]
		if open.record != nil && (offset < minCount || slices.ContainsFunc(common, open.lacksDomainOf)) &&
			open.avoidsNodes(avoided) && !open.hasSlowMember() && !slices.Contains(selected, open.record) {
			records, common = append(records, open.record), slices.DeleteFunc(common, open.lacksDomainOf)
		}
	}
	return records
}

func (o *openVolume) lacksDomainOf(other *disk) bool {
	return !slices.ContainsFunc(o.disks, func(d *disk) bool { return d.node.domainKey == other.node.domainKey })
}
