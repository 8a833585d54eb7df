package volumeplanner

import (
	"slices"
	"strings"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// CheckStop returns nil if the storage nodes at addresses can stop together for a while: all other members of their volumes
// are usable and answer, each volume keeps a spare member or loses only one, no volume needs one of their former members, and
// the writes that succeed now still would. A volume that has no disk left does not depend on them.
func (p *Planner) CheckStop(addresses ...string) error {
	stopped := map[*node]bool{}
	var disks []*disk
	err := p.checkCluster(func() error {
		for _, address := range addresses {
			if n := p.nodes[address]; n != nil {
				stopped[n], disks = true, append(disks, n.disks...)
			}
		}
		before, after := p.allocator.predictWrites(nil), p.allocator.predictWrites(stopped)
		if after.failure != "" && before.failure == "" || after.refusesSmallChunks && !before.refusesSmallChunks {
			return object.NewError(object.Conflict, "writes would fail without %s, because %s", strings.Join(addresses, ", "), after.failure)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return p.checkEachDisk(disks, func(d *disk) error { return p.checkDiskStop(d, stopped) })
}

// mayServeAgain is false if the node of d runs without it, or has left the cluster. d may be nil.
func (d *disk) mayServeAgain() bool {
	if d == nil || d.condition == conditionOnline {
		return d != nil
	}
	return d.mayStillExist() && d.node.isRegistered && d.node.state != pb.NodeState_NODE_STATE_DECOMMISSIONED
}

func (s *state) checkDiskStop(d *disk, stopped map[*node]bool) error {
	for _, v := range d.volumes {
		assessment, requiredCount := v.assessState(), s.getRequiredSlotCount(v)
		slots := v.selectSlots(func(held *disk) bool { return held != nil && stopped[held.node] })
		stalledSlots := v.selectSlots((*disk).isStalled) &^ slots
		assessment.Usable &^= stalledSlots
		if !assessment.MayStopMembers(slots, requiredCount, int(v.dataCount)) && slices.ContainsFunc(v.disks, (*disk).mayServeAgain) {
			stall := ""
			for slot := range stalledSlots.ListSlots() {
				stall = ", because a disk of " + v.disks[slot].node.address + " hangs"
			}
			return object.NewError(object.Conflict, "volume %d would have %d of %d members without %s%s",
				v.id, (assessment.Usable &^ slots).GetCount(), requiredCount, d.node.address, stall)
		}
	}
	for id, member := range d.staleMembers {
		v := s.volumes.getVolume(id)
		if d.condition == conditionOnline && v != nil && member.slot != unknownSlot && !v.assessState().MayStopFormerMembers() {
			return object.NewError(object.Conflict, "volume %d may need its replaced member on %s", id, d.node.address)
		}
	}
	return nil
}
