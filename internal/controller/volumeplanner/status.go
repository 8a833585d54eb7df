package volumeplanner

import (
	"cmp"
	"fmt"
	"time"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// GetStatus describes the volumes as of the latest heartbeats. Every volume has full redundancy if
// and only if IsLoaded is true and DegradedCount is 0.
func (p *Planner) GetStatus() *pb.VolumeStatus {
	p.observeCluster()
	status := &pb.VolumeStatus{MemberCounts: map[string]uint64{}}
	p.runLocked(func() {
		status.IsLoaded = p.isLoaded
		status.VolumeCount = uint64(len(p.volumes) - p.tombstoneCount)
		status.DegradedCount, status.UnavailableCount = uint64(p.degradedCount), uint64(p.unavailableCount)
		status.RunningRepairCount, status.RepairedBytes = uint64(p.runningRepairCount), p.repairedBytes
		for _, open := range p.openVolumes {
			if open.record != nil {
				status.OpenCount++
			}
		}
		for _, n := range p.nodeList {
			status.MemberCounts[n.address] = uint64(n.getMemberCount())
		}
		status.BlockingCause = p.getBlockingCause()
		isCounted := map[*volume]bool{}
		countVolume := func(v *volume) {
			if !v.isDegraded && !isCounted[v] {
				isCounted[v] = true
				status.DegradedCount++
			}
		}
		for key, cause := range p.keptMembers {
			if v := p.volumes[key.volumeID]; v != nil {
				countVolume(v)
				status.BlockingCause = cmp.Or(status.BlockingCause, cause)
			}
		}
		for v, disks := range p.uncheckedDisks {
			if countVolume(v); status.BlockingCause == "" {
				status.BlockingCause = describeUncheckedMember(v, disks[0])
			}
		}
	})
	return status
}

func (p *Planner) getBlockingCause() string {
	var first *volume
	for v := range p.blockingCauses {
		if first == nil || v.id < first.id {
			first = v
		}
	}
	if first != nil {
		return fmt.Sprintf("volume %d (1 of %d blocked): %s", first.id, len(p.blockingCauses), p.blockingCauses[first])
	}
	for _, n := range p.nodeList {
		if n.condition == conditionOffline && n.getMemberCount() > 0 {
			delay := time.Duration(p.settings.GetRepairDelayUs()) * time.Microsecond
			return fmt.Sprintf("storage node %s is offline; its members are rebuilt after the repair delay of %s", n.address, delay)
		}
	}
	return ""
}

// checkNode runs check on the storage node at address. A node that the planner does not know passes.
func (p *Planner) checkNode(address string, check func(*node) error) (err error) {
	p.observeCluster()
	p.runLocked(func() {
		if !p.isLoaded {
			err = object.NewError(object.ServiceUnavailable, "the volume records are not loaded yet")
		} else if n := p.nodes[address]; n != nil {
			err = check(n)
		}
	})
	return err
}

// CheckDecommission returns why the other nodes cannot take over the members of the storage node at
// address, or nil. The planner moves the members of every node in the state DECOMMISSIONING whatever
// this returns, and never below full redundancy: a failed check only predicts that it will stall.
func (p *Planner) CheckDecommission(address string) error {
	return p.checkNode(address, func(n *node) error {
		requiredCount, requiredBytes := baseCopyCount, int64(0)
		for _, d := range n.disks {
			requiredBytes += d.report.GetStoredBytes()
			for _, v := range d.volumes {
				requiredCount = max(requiredCount, len(v.disks))
			}
		}
		remainingCount, availableBytes := 0, int64(0)
		for _, other := range p.nodeList {
			if other == n || other.isEvacuating() || other.report == nil && other.getMemberCount() == 0 {
				continue
			}
			remainingCount++
			for _, d := range other.disks {
				availableBytes += max(0, d.report.GetAvailableBytes()-d.report.GetCapacityBytes()/100*minAvailablePercent)
			}
		}
		if remainingCount < requiredCount {
			return object.NewError(object.Conflict, "the volumes of %s need %d storage nodes, and %d would remain", address, requiredCount, remainingCount)
		}
		if availableBytes < requiredBytes {
			return object.NewError(object.Conflict, "%s stores %d bytes, and the other storage nodes have space for %d", address, requiredBytes, availableBytes)
		}
		return nil
	})
}

// CheckRemoval returns nil once no volume uses the storage node at address, so that it can be
// marked DECOMMISSIONED and its disks erased. Otherwise the error gives the progress and any blocking cause.
func (p *Planner) CheckRemoval(address string) error {
	return p.checkNode(address, func(n *node) error {
		memberCount := n.getMemberCount()
		for _, open := range p.openVolumes {
			if open.record == nil && open.hasMemberOn(n) {
				memberCount++
			}
		}
		// A running task may be about to put one of the node's disks into a record.
		if memberCount == 0 && n.taskLoad == 0 {
			return nil
		}
		for v, cause := range p.blockingCauses {
			if v.selectSlots(func(d *disk) bool { return d != nil && d.node == n }) != 0 {
				return object.NewError(object.Conflict, "%d volume members remain on %s; volume %d is blocked: %s", memberCount, address, v.id, cause)
			}
		}
		return object.NewError(object.Conflict, "%d volume members remain on %s", memberCount, address)
	})
}

// CheckStop returns nil if the storage node at address can stop for a while: all other members of
// its volumes are usable, and enough nodes remain to accept writes.
func (p *Planner) CheckStop(address string) error {
	return p.checkNode(address, func(n *node) error {
		if count := len(p.listWritableNodes(map[*node]bool{n: true})); count < minCopyCount && n.weight > 0 {
			return object.NewError(object.Conflict, "writes need %d storage nodes, and %d would remain without %s", minCopyCount, count, address)
		}
		for _, d := range n.disks {
			for _, v := range d.volumes {
				if count := (v.getUsableSlots() &^ v.getSlotsOn(d)).getCount(); count < len(v.disks)-1 {
					return object.NewError(object.Conflict, "volume %d would have %d of %d members without %s", v.id, count, len(v.disks), address)
				}
			}
		}
		return nil
	})
}
