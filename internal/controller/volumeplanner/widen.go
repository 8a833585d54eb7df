package volumeplanner

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// A volume whose re-encoding has backed off to maxReencodingWait gets its copy without it.
	maxReencodingWait = time.Minute
	// wideningDispatchCount is the number of waiting volumes that the end of a widening tries.
	wideningDispatchCount = 8
)

// copyCountPlanner adds copies to replicated volumes. Unlike repair it waits for re-encoding, which frees space, and fills no disk
// beyond object.FillingDiskPercent.
type copyCountPlanner struct {
	// narrowCount counts the volumes with lacksCopies.
	narrowCount int
	// wideningTargets has the disk of each running widening.
	wideningTargets map[*disk]bool
	// waitingWidenings found no free target while others were running.
	waitingWidenings volumeQueue
	// wideningCause is why the last attempt did not start.
	wideningCause string
}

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
	previousCount := p.redundancy.copyCount
	p.redundancy = next
	if next.copyCount == previousCount {
		return
	}
	for _, v := range p.volumes {
		if v.dataCount == 1 {
			p.evaluateVolume(v)
		}
	}
}

func (p *Planner) awaitsReencoding(v *volume) bool {
	state := p.copiedVolumes[v]
	return state != nil && !state.isWatched && state.delay < maxReencodingWait && p.redundancy.dataCount > 1
}

func (p *Planner) dispatchWidening(v *volume) {
	if p.awaitsReencoding(v) {
		p.postponeWidening(v, "its large chunks are re-encoded first")
		return
	}
	isExcluded := func(d *disk) bool {
		return p.wideningTargets[d] || d.report.GetAvailableBytes()-v.memberSize <= d.report.GetCapacityBytes()/100*(100-object.FillingDiskPercent)
	}
	widened := &volume{disks: append(slices.Clone(v.disks), nil), dataCount: v.dataCount}
	switch target := p.chooseTargetOutside(widened, len(v.disks), false, isExcluded); {
	case target != nil && !target.node.isEvacuating():
		p.startWidening(v, target)
	case len(p.wideningTargets) > 0:
		p.waitingWidenings.pushVolume(v, priorityMove)
	default:
		p.postponeWidening(v, fmt.Sprintf("it needs another node with a disk that stays under %d%% full", object.FillingDiskPercent))
	}
}

func (p *Planner) postponeWidening(v *volume, cause string) {
	p.wideningCause = fmt.Sprintf("volume %d has %d of %d copies; %s", v.id, len(v.disks), p.getRequiredSlotCount(v), cause)
	v.widenAt = p.now + maxRetryDelay
	p.evaluateVolume(v)
}

// startWidening adds a slot to the record of a sealed volume, and then has target fill it.
func (p *Planner) startWidening(v *volume, target *disk) {
	v.isBusy, p.wideningTargets[target], p.wideningCause = true, true, ""
	id, slot := v.id, len(v.disks)
	p.startTask(func(ctx context.Context) func() {
		record, err := p.records.GetVolume(ctx, id)
		if err == nil && record.Code.GetDataCount() == 1 && len(record.Members) == slot {
			record = record.CloneVT()
			record.Generation++
			record.Code.ParityCount++
			record.Members = append(record.Members, &pb.VolumeMember{})
			err = p.records.PutVolume(ctx, record)
		}
		return func() {
			if err != nil {
				p.finishTask(v)
				p.postponeWidening(v, err.Error())
			} else if p.finishTask(v, record); slot < len(v.disks) && v.disks[slot] == nil {
				p.startRepair(v, action{kind: actionReplace, slot: slot, target: target, isWidening: true})
			}
			if p.evaluateVolume(v); !v.isBusy {
				p.finishWidening(target)
			}
		}
	})
}

func (p *Planner) finishWidening(target *disk) {
	delete(p.wideningTargets, target)
	for count := 0; p.waitingWidenings.length > 0 && (count < wideningDispatchCount || len(p.wideningTargets) == 0); count++ {
		p.dispatchVolume(p.waitingWidenings.popVolume())
	}
}
