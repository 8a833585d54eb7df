package volumeplanner

import (
	"cmp"
	"context"
	"slices"
	"time"
	"unique"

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
	// changeCount numbers the restarts and returns of all disks.
	changeCount uint64
	// topologyChangedAt is the last time that a disk changed its condition or boot.
	topologyChangedAt time.Duration
	// scarceUntil is scarcityTime after a disk last became full.
	scarceUntil time.Duration
	space       clusterSpace
}

type node struct {
	address       string
	failureDomain string
	// domainKey is failureDomain in a form that is fast to compare.
	domainKey unique.Handle[string]
	state     pb.NodeState
	condition condition
	report    *pb.NodeReport
	// observedReport is the last report whose members were compared with the loaded records.
	observedReport  *pb.NodeReport
	drainingDiskIDs []uint64
	exclusions      []*pb.Exclusion
	// isRegistered is false for an address that only volume records name, or that its node has left.
	isRegistered bool
	// isEligible means that the node can take members, now or when it returns within the repair delay.
	isEligible bool
	// lastLiveAt is the last time that the node was live, or the time at which it became known.
	lastLiveAt time.Duration
	// reportedAt is when the last heartbeat arrived.
	reportedAt time.Duration
	disks      []*disk
	// needsObservation has the disks visited without a new report: one is new, or has a time limit.
	needsObservation bool
	// space and onlineDiskCount are as of the last visit.
	space           nodeSpace
	onlineDiskCount int

	// weight is the node's share of new members relative to the mean, or 0 if it can take none.
	weight float64
	// relativeFill is the node's stored bytes per capacity, relative to the cluster's.
	relativeFill float64
	poolVolumes  [poolCount][]*openVolume

	taskLoads   priorityCounts
	taskCancels map[*context.CancelFunc]struct{}
	// withheldTaskLoad is subtracted from the capacity for tasks.
	withheldTaskLoad int
	// waiting holds volumes whose next task found the node saturated.
	waiting volumeQueue
	// isReleased means that the node is in scheduler.releasedNodes.
	isReleased bool
}

type disk struct {
	id        uint64
	node      *node
	condition condition
	bootID    uint64
	report    *pb.DiskReport
	// bootChange and returnChange are topology.changeCount as of the disk's last new boot and its last return.
	bootChange, returnChange uint64
	// hasReturned and hasLeft describe the changes since the disk was last taken from the backlog.
	isInBacklog, hasReturned, hasLeft bool
	// member is the immutable entry for the disk in a record.
	member *pb.VolumeMember
	// volumes are those whose record names the disk.
	volumes []*volume
	// openVolumes includes those that are closing, which poolMemberCount omits.
	openVolumes     []*openVolume
	poolMemberCount [poolCount]int
	// openRecordIDs has those of them that have a record. Each heartbeat is compared with it.
	openRecordIDs []uint64
	// staleMembers is indexed by volume ID. formerCount of them are former members, and all hold about staleBytes.
	staleMembers map[uint64]*staleMember
	formerCount  int
	staleBytes   int64
	// isDraining means that the disk gets members only where a write would lack a copy, and that its own move away.
	isDraining bool
	// repairCount counts the running tasks that may put the disk into a record.
	repairCount int
	// rebuildCount counts those of them that write a whole member.
	rebuildCount int
	// sizeReportedAt is when the reports include the last member that the disk has loaded, gained or dropped.
	sizeReportedAt time.Duration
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
	// hasLostBlobs means that an archive volume was retired with a member on the disk.
	hasLostBlobs bool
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

func (s *state) getOrAddNode(address string) *node {
	n := s.nodes[address]
	if n == nil {
		n = &node{
			address: address, failureDomain: address, domainKey: unique.Make(address), lastLiveAt: s.now,
			taskCancels: map[*context.CancelFunc]struct{}{},
		}
		s.nodes[address] = n
		s.nodeList = append(s.nodeList, n)
	}
	return n
}

func (s *state) getOrAddDisk(id uint64, address string) *disk {
	d := s.disks[id]
	if d == nil {
		d = &disk{id: id, node: s.getOrAddNode(address), staleMembers: map[uint64]*staleMember{}}
		d.member = &pb.VolumeMember{DiskId: id, Address: address}
		s.disks[id] = d
		d.node.disks, d.node.needsObservation = append(d.node.disks, d), true
	}
	return d
}

// diskChange is a change of the condition, the boot or the state of a disk.
type diskChange struct {
	disk      *disk
	isRestart bool
}

// observeNodes applies the controller's view of the nodes. It visits the disks only of those that have changed.
func (s *state) observeNodes(statuses []*pb.NodeStatus) (changes []diskChange) {
	statusByNode := make(map[*node]*pb.NodeStatus, len(statuses))
	for _, status := range statuses {
		// A replacement node may reuse an address under another name.
		if n := s.getOrAddNode(status.GetReport().GetAddress()); !statusByNode[n].GetIsLive() {
			statusByNode[n] = status
		}
	}
	for _, n := range s.nodeList {
		changes = s.observeNode(n, statusByNode[n], changes)
	}
	s.computePlacementInputs()
	return changes
}

func (s *state) computePlacementInputs() {
	s.sumClusterSpace()
	s.computeWeights()
	s.observeDomains()
	s.observeGrowth()
	previousCount := s.redundancy.copyCount
	if s.redundancy = s.computeRedundancy(); s.redundancy.copyCount != previousCount {
		s.requestPass(passCopyCount)
	}
}

// observeNode appends the changes of the disks of n to changes.
func (s *state) observeNode(n *node, status *pb.NodeStatus, changes []diskChange) []diskChange {
	previousCondition := n.condition
	silence := max(s.now-n.lastLiveAt, time.Duration(status.GetSilenceUs())*time.Microsecond)
	switch {
	case status.GetIsLive() && status.GetHasReported():
		n.condition, n.lastLiveAt, n.reportedAt = conditionOnline, s.now, s.now-time.Duration(status.SilenceUs)*time.Microsecond
	case n.condition == conditionUnknown && (silence < firstReportTimeout || status.GetIsLive()):
	case silence < time.Duration(s.settings.GetRepairDelayUs())*time.Microsecond:
		n.condition = conditionOffline
	default:
		n.condition = conditionOverdue
	}
	// The registration has the domain of a node that has not reported in this term.
	n.isRegistered, n.exclusions = status != nil, status.GetExclusions()
	isStateChanged := n.isRegistered && (status.State != n.state || failuredomain.GetName(status.Report) != n.failureDomain)
	if isStateChanged {
		n.state, n.failureDomain = status.State, failuredomain.GetName(status.Report)
		n.domainKey = unique.Make(n.failureDomain)
	}
	isNewReport := status.GetHasReported() && status.Report != n.report
	hasRestarted := isNewReport && n.report != nil && n.report.BootId != status.Report.BootId
	if n.adjustTaskCapacity(previousCondition, isNewReport, hasRestarted); n.condition != conditionOnline || hasRestarted {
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
				s.getOrAddDisk(report.DiskId, n.address).report = report
			}
		}
	}
	if !isNewReport && !isStateChanged && n.condition == previousCondition && !n.needsObservation &&
		slices.Equal(n.drainingDiskIDs, status.GetDrainingDiskIds()) {
		return changes
	}
	n.drainingDiskIDs, n.needsObservation, n.onlineDiskCount = status.GetDrainingDiskIds(), false, 0
	for _, d := range n.disks {
		wasDraining := d.isDraining
		d.isDraining = slices.Contains(n.drainingDiskIDs, d.id)
		s.observeSpace(d)
		if change, isChanged := s.observeDisk(d, isStateChanged || d.isDraining != wasDraining); isChanged {
			changes = append(changes, change)
		}
		n.onlineDiskCount += convertBool(d.condition == conditionOnline)
		n.needsObservation = n.needsObservation || s.now < max(d.refusedUntil, d.suspendedUntil)
	}
	s.sumSpace(n)
	return changes
}

// observeDisk leaves the volumes of d to the backlog.
func (s *state) observeDisk(d *disk, isStateChanged bool) (_ diskChange, isChanged bool) {
	current := d.node.condition
	if d.node.report != nil && (d.report == nil || d.report.IsFailed) {
		current = conditionLost
	}
	bootID := cmp.Or(d.report.GetBootId(), d.node.report.GetBootId())
	isNewBoot := d.report != nil && d.bootID != bootID
	if current == d.condition && !isNewBoot && !isStateChanged {
		return diskChange{}, false
	}
	s.changeCount++
	if current == conditionOnline && (isNewBoot || d.condition != conditionOnline) {
		d.returnChange, d.hasReturned = s.changeCount, true
	}
	d.condition, d.hasLeft, s.topologyChangedAt = current, d.hasLeft || current != conditionOnline, s.now
	change := diskChange{disk: d, isRestart: isNewBoot && d.bootID != 0}
	if isNewBoot {
		d.bootID, d.bootChange = bootID, s.changeCount
		d.inspection, d.inspectAt, d.hasInspectionFailed = inspectionPending, 0, false
	}
	if s.backlog.addDisk(d); current == conditionOnline {
		s.requestPass(passRetry)
	}
	return change, true
}

// suspendDisk keeps new members off d, which has failed a request.
func (s *state) suspendDisk(d *disk) {
	d.suspendedUntil, d.node.needsObservation = s.now+suspensionTime, true
	s.sumSpace(d.node)
}
