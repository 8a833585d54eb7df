package volumeplanner

import (
	"context"

	"github.com/rangestore/rangestore/internal/pb"
)

// getRequiredSlotCount returns the number of members that v needs for full redundancy. A replicated volume needs as many as
// a new one, since the cluster may have grown. A coded volume keeps its code.
func (p *Planner) getRequiredSlotCount(v *volume) int {
	if v.dataCount == 1 && len(v.disks) > 0 {
		return max(len(v.disks), p.redundancy.copyCount)
	}
	return len(v.disks)
}

// setRedundancy evaluates the replicated volumes again if the number of copies changes.
func (p *Planner) setRedundancy(next redundancy) {
	isChanged := next.copyCount != p.redundancy.copyCount
	if p.redundancy = next; !isChanged {
		return
	}
	for _, v := range p.volumes {
		if v.dataCount == 1 {
			p.evaluateVolume(v)
		}
	}
}

// startWidening adds the missing slots to the record of a sealed volume. Repair then fills them.
func (p *Planner) startWidening(v *volume) {
	v.isBusy = true
	id, slotCount := v.id, p.getRequiredSlotCount(v)
	p.wideningCount++
	p.startTask(func(ctx context.Context) func() {
		record, err := p.records.GetVolume(ctx, id)
		if err == nil && record.Code.GetDataCount() == 1 && len(record.Members) < slotCount {
			record = record.CloneVT()
			record.Generation++
			for ; len(record.Members) < slotCount; record.Code.ParityCount++ {
				record.Members = append(record.Members, &pb.VolumeMember{})
			}
			err = p.records.PutVolume(ctx, record)
		}
		return func() {
			if err != nil {
				p.recordFailure(v, "add a copy: "+err.Error())
				record = nil
			}
			p.finishTask(v, record)
			p.evaluateVolume(v)
			for p.wideningCount--; p.wideningCount < maxWideningCount && p.waitingWidenings.length > 0; {
				p.dispatchVolume(p.waitingWidenings.popVolume())
			}
		}
	})
}
