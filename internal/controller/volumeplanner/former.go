package volumeplanner

import (
	"slices"

	"github.com/rangestore/rangestore/internal/slotset"
)

// formerMember is a stale member that may have the shards of slot.
type formerMember struct {
	disk *disk
	slot int
}

// addFormerMember notes the slot of a stale member.
func (p *Planner) addFormerMember(d *disk, volumeID uint64, slot int) {
	p.removeFormerMember(memberKey{d.id, volumeID})
	p.formerMembers[volumeID] = append(p.formerMembers[volumeID], formerMember{disk: d, slot: slot})
}

func (p *Planner) removeFormerMember(key memberKey) {
	members := slices.DeleteFunc(p.formerMembers[key.volumeID], func(member formerMember) bool { return member.disk.id == key.diskID })
	if p.formerMembers[key.volumeID] = members; len(members) == 0 {
		delete(p.formerMembers, key.volumeID)
	}
}

// evaluateFormerVolumes evaluates the degraded volumes that have a former member on d.
func (p *Planner) evaluateFormerVolumes(d *disk) {
	for id, members := range p.formerMembers {
		if v := p.volumes[id]; v != nil && v.isDegraded && slices.ContainsFunc(members, func(member formerMember) bool { return member.disk == d }) {
			p.evaluateVolume(v)
		}
	}
}

// listFormerMemberRepairs returns the replacements that put former members back into the record of v, if too few of its member files
// are online and they would end that. They need no space, and disregard placement and evacuation, which later moves restore.
func (p *Planner) listFormerMemberRepairs(v *volume) (repairs []action) {
	online := v.getSlotsIn(conditionOnline) &^ v.missing
	isReadable := (online | v.getSlotsIn(conditionUnknown)).GetCount() >= int(v.dataCount)
	mayReturn := func(d *disk) bool { return d != nil && d.condition != conditionOnline && d.mayStillExist() }
	// Without an online member, the target of an interrupted repair would count as complete although a complete disk may return.
	if isReadable || online == 0 && slices.ContainsFunc(v.disks, mayReturn) {
		return nil
	}
	var restored slotset.Set
	for _, member := range p.formerMembers[v.id] {
		for slot := range v.disks {
			if online.HasSlot(slot) || !member.disk.isReachable() || v.dataCount > 1 && slot != member.slot {
				continue
			}
			if _, hasMember := countConflicts(member.disk.node, v.getOtherMembers(slot)); !hasMember {
				repairs = append(repairs, action{kind: actionReplace, priority: priorityHighestRepair, slot: slot, target: member.disk})
				restored |= 1 << slot
				break
			}
		}
	}
	if (online | restored).GetCount() < int(v.dataCount) {
		return nil
	}
	return repairs
}
