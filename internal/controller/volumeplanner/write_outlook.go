package volumeplanner

import (
	"fmt"
	"slices"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// writeOutlook is what a gateway would get for new chunks. The status and CheckStop both derive from it.
type writeOutlook struct {
	// failure is why large chunks are refused, or "". Small chunks are refused too if refusesSmallChunks.
	failure            string
	refusesSmallChunks bool
	// code is that of large chunks. While they are refused, it is the one that they would get.
	code                  *pb.RedundancyCode
	isDomainLossTolerated bool
}

// predictWrites applies the rules of assignVolumes to the cluster without the stopped nodes and those whose disks all hang.
func (a *allocator) predictWrites(stopped map[*node]bool) writeOutlook {
	s := a.simulateAbsence(func(n *node) bool { return stopped[n] || n.hasOnlyStalledDisks() })
	remains := func(d *disk) bool { return !stopped[d.node] && !d.node.hasOnlyStalledDisks() }
	// An open volume outlasts the short suspension of a disk, during which no other could be opened.
	isOffered := func(kind poolKind) bool {
		return s.canPlaceVolume(kind, s.listPoolCandidates(kind, nil)) || slices.ContainsFunc(a.pools[kind], func(open *openVolume) bool {
			return open.record != nil && !slices.ContainsFunc(open.disks, func(d *disk) bool { return !remains(d) })
		})
	}
	kind := poolReplicated
	if s.isCodingEnabled() && (isOffered(poolCoded) || s.isFreeSpaceLow()) {
		kind = poolCoded
	}
	outlook := writeOutlook{refusesSmallChunks: true}
	usable := filterNodes(s.nodeList, func(n *node) bool { return slices.ContainsFunc(n.disks, (*disk).isReachable) })
	switch liveCount := s.countNodes(conditionOnline); {
	case liveCount < minCopyCount:
		outlook.failure = fmt.Sprintf("too few storage nodes are live (%d, and a write needs %d)", liveCount, minCopyCount)
	case len(usable) < minCopyCount:
		outlook.failure = fmt.Sprintf("too few storage nodes have a usable disk (%d, and a write needs %d)", len(usable), minCopyCount)
	default:
		outlook.refusesSmallChunks = s.isOutOfSpace(nil)
		if outlook.refusesSmallChunks || s.isFreeSpaceLow() && (kind != poolCoded || !isOffered(kind)) {
			outlook.failure = fmt.Sprintf("the storage disks are full (%d of %d nodes have space)", len(filterNodes(usable, (*node).hasSpace)), len(usable))
		}
	}
	dataCount, memberCount := s.getShape(kind)
	candidates := s.listPoolCandidates(kind, nil)
	if outlook.failure == "" && !isOffered(kind) {
		memberCount = max(minCopyCount, len(candidates)) // The gateway gets a reduced volume.
	}
	parityCount := max(0, memberCount-dataCount)
	outlook.code = &pb.RedundancyCode{DataCount: uint32(dataCount), ParityCount: uint32(parityCount)}
	outlook.isDomainLossTolerated = s.declaredDomainCount > 1 && countByDomain(candidates, (*node).isInService).CanPlace(memberCount, parityCount)
	return outlook
}

// simulateAbsence returns the inputs of placement as they would be with the selected nodes offline. The result has no
// volumes, and shares the other nodes with s.
func (s *state) simulateAbsence(isAbsent func(*node) bool) *state {
	if !slices.ContainsFunc(s.nodeList, isAbsent) {
		return s
	}
	simulated := &state{now: s.now, settings: s.settings, isLoaded: s.isLoaded, domainTotals: s.domainTotals, growth: s.growth}
	simulated.scarceUntil, simulated.codedCount, simulated.nodeList = s.scarceUntil, s.codedCount, slices.Clone(s.nodeList)
	for index, n := range s.nodeList {
		if isAbsent(n) && n.condition == conditionOnline {
			simulated.nodeList[index] = &node{
				address: n.address, failureDomain: n.failureDomain, state: n.state, isRegistered: n.isRegistered, isEligible: n.isEligible,
				condition: conditionOffline, space: nodeSpace{lacksSpace: n.space.lacksSpace, objectBytes: n.space.objectBytes},
			}
		}
	}
	simulated.sumClusterSpace()
	simulated.observeGrowth()
	simulated.redundancy = simulated.computeRedundancy()
	return simulated
}

// isStalled reports whether d counts as online, although it has stopped answering. d may be nil.
func (d *disk) isStalled() bool {
	return d != nil && d.condition == conditionOnline && object.IsDiskStalled(d.report)
}

func (n *node) hasOnlyStalledDisks() bool {
	return n.onlineDiskCount > 0 && !slices.ContainsFunc(n.disks, func(d *disk) bool { return d.condition == conditionOnline && !d.isStalled() })
}

// describeWriteFailure returns why gateways get no volume for new chunks, or "".
func (a *allocator) describeWriteFailure(outlook writeOutlook) string {
	isOpen := func(open *openVolume) bool { return open.record != nil }
	switch {
	case !a.isLoaded || a.countNodes(conditionUnknown) > 0:
		return ""
	case outlook.failure == "" && a.openErr != nil &&
		!slices.ContainsFunc(a.pools[poolReplicated], isOpen) && !slices.ContainsFunc(a.pools[poolReduced], isOpen):
		return fmt.Sprintf("no volume can be opened (%v)", a.openErr)
	default:
		return outlook.failure
	}
}
