package volumeplanner

import (
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/object"
)

const (
	// minAvailablePercent is the free space at which a disk becomes full.
	minAvailablePercent = 100 - object.FullDiskPercent
	// resumeAvailablePercent is the free space that a full disk must regain. With less, its new volumes would close at once.
	resumeAvailablePercent = minAvailablePercent + 1
	// refusalReportLag covers the heartbeats that still show free space on a disk that has refused a write.
	refusalReportLag = 3 * time.Second
	// scarcityTime is how long space counts as scarce after a disk has filled, since the reports of the others may be outdated.
	scarcityTime = 10 * time.Second
)

// nodeSpace describes the disks of a node, so that no request has to visit them.
type nodeSpace struct {
	// The first four are totals of the disks that can take a member.
	diskCount                                  int
	availableBytes, storedBytes, capacityBytes int64
	// lacksSpace means that all disks are lost, full or draining.
	lacksSpace bool
	// isFull means that some of them accept writes all the same. isSpacious means that one of those is under
	// object.FillingDiskPercent.
	isFull, isSpacious bool
	// takesReencodings means that one is under maxReencodingPercent.
	takesReencodings bool
	// objectBytes is stored on all disks. The other two are totals of those that accept writes, full or not.
	objectBytes, usedBytes, writableBytes int64
}

// clusterSpace has the totals of the nodes.
type clusterSpace struct {
	inServiceNodeCount, onlineNodeCount, fullNodeCount, spaciousNodeCount int
	// usedBytes and writableBytes omit the nodes that are not in service.
	objectBytes, usedBytes, writableBytes int64
}

func (s *state) sumSpace(n *node) {
	n.space = nodeSpace{lacksSpace: n.report != nil && !slices.ContainsFunc(n.disks, func(d *disk) bool {
		return d.condition != conditionLost && !d.isFull() && !d.isDraining
	})}
	n.space.isFull = n.space.lacksSpace && slices.ContainsFunc(n.disks, (*disk).acceptsWrites)
	for _, d := range n.disks {
		n.space.isSpacious = n.space.isSpacious || d.acceptsWrites() && !d.isFull() && d.hasAvailablePercent(100-object.FillingDiskPercent)
		n.space.takesReencodings = n.space.takesReencodings || d.takesReencodings()
		n.space.objectBytes += d.report.GetStoredBytes()
		if d.acceptsWrites() {
			n.space.usedBytes += d.report.CapacityBytes - d.report.AvailableBytes
			n.space.writableBytes += d.report.CapacityBytes
		}
		if d.canTakeMember(s.now) {
			n.space.diskCount++
			n.space.availableBytes += d.report.AvailableBytes
			n.space.storedBytes += d.report.StoredBytes
			n.space.capacityBytes += d.report.CapacityBytes
		}
	}
}

func (s *state) sumClusterSpace() {
	s.space = clusterSpace{onlineNodeCount: s.countNodes(conditionOnline)}
	for _, n := range s.nodeList {
		s.space.fullNodeCount += convertBool(n.space.isFull)
		s.space.spaciousNodeCount += convertBool(n.space.isSpacious)
		s.space.objectBytes += n.space.objectBytes
		if n.isInService() {
			s.space.inServiceNodeCount++
			s.space.usedBytes, s.space.writableBytes = s.space.usedBytes+n.space.usedBytes, s.space.writableBytes+n.space.writableBytes
		}
	}
}

// hasOnlyFullDisks spares the requests in a full cluster a visit of every disk. Lost disks count as full.
func (n *node) hasOnlyFullDisks() bool { return n.space.lacksSpace && len(n.drainingDiskIDs) == 0 }

func (d *disk) hasAvailablePercent(percent int64) bool {
	return d.report.GetAvailableBytes() > d.report.GetCapacityBytes()/100*percent
}

func (d *disk) takesReencodings() bool {
	return d.acceptsWrites() && !d.isFull() && d.hasAvailablePercent(100-maxReencodingPercent)
}

// isFull is also true for a disk without a report.
func (d *disk) isFull() bool { return d.wasFilled || !d.hasAvailablePercent(minAvailablePercent) }

func (s *state) observeSpace(d *disk) {
	if d.report.GetCapacityBytes() > 0 {
		if s.isLoaded && d.isFull() && !d.wasFilled {
			s.scarceUntil = s.now + scarcityTime
		}
		d.wasFilled = d.isFull() && (s.now < d.refusedUntil || !d.hasAvailablePercent(resumeAvailablePercent))
	}
}

// markFullDisks acts on refused writes before a heartbeat does, so that the closed volumes do not reopen on the same disks.
func (s *state) markFullDisks(diskIDs []uint64) {
	for _, id := range diskIDs {
		if d := s.disks[id]; d != nil && !d.isFull() {
			d.wasFilled, d.refusedUntil, s.scarceUntil = true, s.now+refusalReportLag, s.now+scarcityTime
			d.node.needsObservation = true
			s.sumSpace(d.node)
			s.computePlacementInputs()
		}
	}
}

// isFreeSpaceLow reports whether the cluster uses a code, a node is full, and any copies would go to
// disks that are nearly full.
func (s *state) isFreeSpaceLow() bool {
	return !s.keepsBaseCopies && s.now >= s.codeDelayedUntil && s.space.onlineNodeCount >= minCodedNodeCount &&
		s.settings.GetErasureCode().GetDataCount() >= 2 &&
		s.space.fullNodeCount > 0 && (s.now < s.scarceUntil || s.space.spaciousNodeCount < s.redundancy.copyCount)
}

// isOutOfSpace reports whether full disks, and not unreachable or avoided nodes, leave a new volume short of members.
func (s *state) isOutOfSpace(avoided map[*node]bool) bool {
	reachableCount, spaciousCount := 0, 0
	for _, n := range s.nodeList {
		if !avoided[n] && slices.ContainsFunc(n.disks, (*disk).isReachable) {
			reachableCount++
			spaciousCount += convertBool(!n.hasOnlyFullDisks() &&
				slices.ContainsFunc(n.disks, func(d *disk) bool { return d.isReachable() && !d.isFull() }))
		}
	}
	return spaciousCount < min(reachableCount, s.redundancy.copyCount)
}

func (s *state) isDiskFull(kind poolKind, d *disk) bool {
	if !kind.isArchive() {
		return d.isFull()
	}
	return s.now < d.archiveRefusedUntil || !object.HasArchiveSpace(d.report.GetCapacityBytes(), d.report.GetAvailableBytes())
}

// canOpenMember is disk.canTakeMember for a new volume of a pool. A reduced volume may use a draining disk.
func (s *state) canOpenMember(kind poolKind, d *disk) bool {
	return d.isReachable() && (!d.isDraining || kind.getLayout() == poolReduced) && !s.isDiskFull(kind, d) && s.now >= d.suspendedUntil
}
