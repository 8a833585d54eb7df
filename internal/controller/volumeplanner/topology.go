package volumeplanner

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/controller/failuredomain"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// firstReportTimeout is how long a new planner waits for a node's heartbeat before it takes the
	// node for offline.
	firstReportTimeout = 3 * time.Second
	// damageReportLag covers the heartbeats that still list damage that has just been repaired.
	damageReportLag = 2 * time.Second
)

// condition is the availability of a node or a disk.
type condition uint8

const (
	// conditionUnknown lasts from the start of the term until the first report or firstReportTimeout.
	conditionUnknown condition = iota
	conditionOnline
	conditionOffline
	// conditionOverdue is offline for longer than the repair delay.
	conditionOverdue
	// conditionLost is a disk that has failed or that its node no longer has.
	conditionLost
)

type topology struct {
	nodes map[string]*node
	// nodeList holds the values of nodes in order of appearance.
	nodeList []*node
	disks    map[uint64]*disk
	// topologyChangedAt is the last time that a disk changed its condition or boot.
	topologyChangedAt time.Duration
	// scarceUntil is scarcityTime after a disk last became full.
	scarceUntil time.Duration
}

type node struct {
	address       string
	failureDomain string
	state         pb.NodeState
	condition     condition
	report        *pb.NodeReport
	exclusions    []*pb.Exclusion
	// isRegistered is false for an address that only volume records name, or that its node has left.
	isRegistered bool
	// isEligible means that the node can take members, now or when it returns within the repair delay.
	isEligible bool
	// lastLiveAt is the last time that the node was live, or the time at which it became known.
	lastLiveAt time.Duration
	// reportedAt is when the last heartbeat arrived.
	reportedAt time.Duration
	disks      []*disk

	// weight is the node's share of new members relative to the mean, or 0 if it can take none.
	weight float64
	// relativeFill is the node's stored bytes per capacity, relative to the cluster's.
	relativeFill float64
	poolVolumes  [poolCount][]*openVolume

	taskLoad    int
	taskCancels map[*context.CancelFunc]struct{}
	// waiting holds volumes whose next task found the node saturated.
	waiting volumeQueue
}

type disk struct {
	id        uint64
	node      *node
	condition condition
	bootID    uint64
	report    *pb.DiskReport
	// observedReport is the last report whose members were compared with the loaded records.
	observedReport *pb.DiskReport
	// volumes are those whose record names the disk.
	volumes         []*volume
	poolMemberCount [poolCount]int
	// staleMembers is indexed by volume ID. formerCount of them are former members, and all hold about staleBytes.
	staleMembers map[uint64]*staleMember
	formerCount  int
	staleBytes   int64
	// isDraining means that the disk gets members only where a write would lack a copy, and that its own move away.
	isDraining bool
	// repairCount counts the running tasks that may put the disk into a record.
	repairCount int
	// suspendedUntil excludes the disk from placement after it failed a request.
	suspendedUntil time.Duration
	// wasFilled keeps the disk full until refusedUntil, and until it has resumeAvailablePercent.
	wasFilled    bool
	refusedUntil time.Duration
	// archiveRefusedUntil is refusedUntil for blobs.
	archiveRefusedUntil time.Duration

	unprovenCount int
	inspection    inspectionState
	inspectAt     time.Duration
	isInspecting  bool
	// hasInspectionFailed keeps a disk that cannot be inspected from delaying repairs.
	hasInspectionFailed bool
}

// isAwaitingInspection reports whether the first inspection of the current boot is about to end. d may be nil.
func (d *disk) isAwaitingInspection() bool {
	return d != nil && d.condition == conditionOnline && d.inspection == inspectionPending && !d.hasInspectionFailed
}

// withdrawComparison has the comparison of d recorded again once it has no unproven member.
func (d *disk) withdrawComparison() {
	if d.inspection == inspectionRecorded {
		d.inspection = inspectionComparing
	}
}

// mayStillExist is false once the node of d has reported that all its directories work, and hold other disks.
func (d *disk) mayStillExist() bool {
	return d.condition != conditionLost || slices.ContainsFunc(d.node.report.GetDisks(), (*pb.DiskReport).GetIsFailed)
}

func (n *node) getMemberCount() (memberCount int) {
	for _, d := range n.disks {
		memberCount += len(d.volumes)
	}
	return memberCount
}

func (n *node) isEvacuating() bool {
	return n.state == pb.NodeState_NODE_STATE_DECOMMISSIONING || n.state == pb.NodeState_NODE_STATE_DECOMMISSIONED
}

func (d *disk) isActive() bool {
	return d.condition == conditionOnline && d.node.state == pb.NodeState_NODE_STATE_ACTIVE && !d.isDraining
}

// isReachable includes the disks of draining and decommissioning nodes.
func (d *disk) isReachable() bool {
	return d.condition == conditionOnline && d.node.state != pb.NodeState_NODE_STATE_DECOMMISSIONED
}

// acceptsWrites disregards free space.
func (d *disk) acceptsWrites() bool { return d.isReachable() && !d.isDraining }

// canTakeMember is also true on a node that is not active. See getPlacementRank for when that gets members.
func (d *disk) canTakeMember(now time.Duration) bool {
	return d.acceptsWrites() && !d.isFull() && now >= d.suspendedUntil
}

func (p *Planner) getOrAddNode(address string) *node {
	n := p.nodes[address]
	if n == nil {
		n = &node{
			address: address, failureDomain: address, lastLiveAt: p.now,
			taskCancels: map[*context.CancelFunc]struct{}{},
		}
		p.nodes[address] = n
		p.nodeList = append(p.nodeList, n)
	}
	return n
}

func (p *Planner) getOrAddDisk(id uint64, address string) *disk {
	d := p.disks[id]
	if d == nil {
		d = &disk{id: id, node: p.getOrAddNode(address), staleMembers: map[uint64]*staleMember{}}
		p.disks[id] = d
		d.node.disks = append(d.node.disks, d)
	}
	return d
}

// observeCluster applies the controller's current view of the nodes and settings.
func (p *Planner) observeCluster() {
	p.observeMutex.Lock()
	defer p.observeMutex.Unlock()
	statuses, settings := p.cluster.ListStorageNodes(), p.cluster.GetSettings()
	version := p.cluster.GetClusterVersion()
	p.runLocked(func() {
		p.version = version
		p.settings = cmp.Or(settings, p.settings)
		statusByNode := make(map[*node]*pb.NodeStatus, len(statuses))
		for _, status := range statuses {
			// A replacement node may reuse an address under another name.
			if n := p.getOrAddNode(status.GetReport().GetAddress()); !statusByNode[n].GetIsLive() {
				statusByNode[n] = status
			}
		}
		for _, n := range p.nodeList {
			p.observeNode(n, statusByNode[n])
		}
		p.computePlacementInputs()
	})
}

func (p *Planner) computePlacementInputs() {
	p.computeWeights()
	p.observeDomains()
	p.setRedundancy(p.computeRedundancy())
}

func (p *Planner) observeNode(n *node, status *pb.NodeStatus) {
	silence := max(p.now-n.lastLiveAt, time.Duration(status.GetSilenceUs())*time.Microsecond)
	switch {
	case status.GetIsLive() && status.GetHasReported():
		n.condition, n.lastLiveAt, n.reportedAt = conditionOnline, p.now, p.now-time.Duration(status.SilenceUs)*time.Microsecond
	case n.condition == conditionUnknown && (silence < firstReportTimeout || status.GetIsLive()):
	case silence < time.Duration(p.settings.GetRepairDelayUs())*time.Microsecond:
		n.condition = conditionOffline
	default:
		n.condition = conditionOverdue
	}
	// The registration has the domain of a node that has not reported in this term.
	n.isRegistered, n.exclusions = status != nil, status.GetExclusions()
	isStateChanged := n.isRegistered && (status.State != n.state || failuredomain.GetName(status.Report) != n.failureDomain)
	if isStateChanged {
		n.state, n.failureDomain = status.State, failuredomain.GetName(status.Report)
	}
	isNewReport := status.GetHasReported() && status.Report != n.report
	if n.condition != conditionOnline || isNewReport && n.report != nil && n.report.BootId != status.Report.BootId {
		for cancel := range n.taskCancels {
			(*cancel)()
		}
	}
	if isNewReport {
		n.report = status.Report
		for _, d := range n.disks {
			d.report = nil
		}
		for _, report := range n.report.Disks {
			if report.DiskId != 0 {
				p.getOrAddDisk(report.DiskId, n.address).report = report
			}
		}
	}
	for _, d := range n.disks {
		wasDraining := d.isDraining
		d.isDraining = slices.Contains(status.GetDrainingDiskIds(), d.id)
		p.observeSpace(d)
		p.observeDisk(d, isStateChanged || d.isDraining != wasDraining)
		if p.isLoaded && d.condition == conditionOnline && d.observedReport != d.report {
			d.observedReport = d.report
			p.observeReportedMembers(d)
		}
	}
}

func (p *Planner) observeDisk(d *disk, isStateChanged bool) {
	current := d.node.condition
	if d.node.report != nil && (d.report == nil || d.report.IsFailed) {
		current = conditionLost
	}
	bootID := cmp.Or(d.report.GetBootId(), d.node.report.GetBootId())
	isNewBoot := d.report != nil && d.bootID != bootID
	if current == d.condition && !isNewBoot && !isStateChanged {
		return
	}
	hasReturned := current == conditionOnline && (isNewBoot || d.condition != conditionOnline)
	d.condition, p.topologyChangedAt = current, p.now
	isRestart := isNewBoot && d.bootID != 0
	if isNewBoot {
		d.bootID, d.inspection, d.inspectAt, d.hasInspectionFailed = bootID, inspectionPending, 0, false
	}
	for _, v := range d.volumes {
		if isNewBoot {
			v.invalidateMembers(v.getSlotsOn(d))
		}
		if hasReturned {
			p.retryProof(v)
		}
		if isRestart {
			p.closeVolume(v.id, 0)
		}
		if current != conditionOnline {
			v.retryAt = 0 // The backoff of a blocked move must not delay the repair of this member.
		}
		p.evaluateVolume(v)
	}
	if current == conditionOnline {
		p.retryBlockedVolumes()
	}
	p.evaluateFormerVolumes(d)
}

// observeReportedMembers handles the open and damaged members that a heartbeat lists.
func (p *Planner) observeReportedMembers(d *disk) {
	for _, id := range d.report.OpenVolumeIds {
		switch v := p.volumes[id]; {
		case v == nil || v.isSealed || !slices.Contains(v.disks, d):
			p.addStaleMember(d, id)
		case v.evidence.GetUnprovenSlots()&v.getSlotsOn(d) != 0:
			// A member is open only in the boot that created it, so it has every shard.
			v.recordCompleteMembers(v.getSlotsOn(d))
			p.evaluateVolume(v)
		}
	}
	for _, id := range d.report.DamagedVolumeIds {
		v := p.volumes[id]
		if v == nil {
			continue
		}
		if slots := v.getSlotsOn(d) &^ v.evidence.GetDamagedSlots(); slots != 0 {
			v.evidence.RecordDamage(slots)
			v.retryAt = max(v.retryAt, v.repairedAt+damageReportLag)
			p.closeVolume(id, 0)
			p.evaluateVolume(v)
		}
	}
}
