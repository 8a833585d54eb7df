package volumeplanner

import (
	"slices"
	"strings"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// CheckStop returns nil if the storage nodes at addresses can stop together for a while: all other members of their volumes
// are usable, each volume keeps a spare member or loses only one, no volume needs one of their former members, and enough nodes
// remain to accept writes. A volume that has no disk left does not depend on them.
func (p *Planner) CheckStop(addresses ...string) error {
	stopped := map[*node]bool{}
	var disks []*disk
	err := p.checkCluster(func() error {
		takesWrites := false
		for _, address := range addresses {
			if n := p.nodes[address]; n != nil {
				stopped[n], disks, takesWrites = true, append(disks, n.disks...), takesWrites || n.weight > 0
			}
		}
		if count := len(p.listWritableNodes(stopped)); count < minCopyCount && takesWrites {
			return object.NewError(object.Conflict, "writes need %d storage nodes, and %d would remain without %s",
				minCopyCount, count, strings.Join(addresses, ", "))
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
		if !assessment.MayStopMembers(slots, requiredCount, int(v.dataCount)) && slices.ContainsFunc(v.disks, (*disk).mayServeAgain) {
			return object.NewError(object.Conflict, "volume %d would have %d of %d members without %s",
				v.id, (assessment.Usable &^ slots).GetCount(), requiredCount, d.node.address)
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
