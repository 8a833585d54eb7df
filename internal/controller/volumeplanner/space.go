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

func (d *disk) hasAvailablePercent(percent int64) bool {
	return d.report.GetAvailableBytes() > d.report.GetCapacityBytes()/100*percent
}

// isFull is also true for a disk without a report.
func (d *disk) isFull() bool { return d.wasFilled || !d.hasAvailablePercent(minAvailablePercent) }

func (p *Planner) observeSpace(d *disk) {
	if d.report.GetCapacityBytes() > 0 {
		if p.isLoaded && d.isFull() && !d.wasFilled {
			p.scarceUntil = p.now + scarcityTime
		}
		d.wasFilled = d.isFull() && (p.now < d.refusedUntil || !d.hasAvailablePercent(resumeAvailablePercent))
	}
}

// markFullDisks acts on refused writes before a heartbeat does, so that the closed volumes do not reopen on the same disks.
func (p *Planner) markFullDisks(diskIDs []uint64) {
	for _, id := range diskIDs {
		if d := p.disks[id]; d != nil && !d.isFull() {
			d.wasFilled, d.refusedUntil, p.scarceUntil = true, p.now+refusalReportLag, p.now+scarcityTime
			p.computePlacementInputs()
		}
	}
}

// isFreeSpaceLow reports whether the cluster has enough nodes for a code, a node is full, and any copies would go to
// disks that are nearly full.
func (p *Planner) isFreeSpaceLow() bool {
	if p.countNodes(conditionOnline) < minCodedNodeCount || p.settings.GetErasureCode().GetDataCount() < 2 {
		return false
	}
	hasFullNode, spaciousCount := false, 0
	for _, n := range p.nodeList {
		hasFullNode = hasFullNode || !n.hasSpace() && slices.ContainsFunc(n.disks, (*disk).acceptsWrites)
		spaciousCount += convertBool(slices.ContainsFunc(n.disks, func(d *disk) bool {
			return d.acceptsWrites() && !d.isFull() && d.hasAvailablePercent(100-object.FillingDiskPercent)
		}))
	}
	return hasFullNode && (p.now < p.scarceUntil || spaciousCount < p.redundancy.copyCount)
}
