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
	// wideningTargets has the disk of each running widening.
	wideningTargets map[*disk]bool
	// waitingWidenings found no free target while others were running.
	waitingWidenings volumeQueue
	// wideningCause is why the last attempt did not start.
	wideningCause string
}

func (s *scheduler) awaitsReencoding(v *volume) bool {
	state := s.copiedVolumes[v]
	return state != nil && !state.isWatched && state.delay < maxReencodingWait && s.redundancy.dataCount > 1
}

func (s *scheduler) dispatchWidening(v *volume) {
	if s.awaitsReencoding(v) {
		s.postponeWidening(v, "its large chunks are re-encoded first")
		return
	}
	isExcluded := func(d *disk) bool {
		return s.wideningTargets[d] || d.report.GetAvailableBytes()-v.memberSize <= d.report.GetCapacityBytes()/100*(100-object.FillingDiskPercent)
	}
	widened := &volume{disks: append(slices.Clone(v.disks), nil), dataCount: v.dataCount}
	switch target := s.chooseTargetOutside(widened, len(v.disks), false, isExcluded); {
	case target != nil && !target.node.isEvacuating():
		s.startWidening(v, target)
	case len(s.wideningTargets) > 0:
		s.waitingWidenings.pushVolume(v, priorityMove)
	default:
		s.postponeWidening(v, fmt.Sprintf("it needs another node with a disk that stays under %d%% full", object.FillingDiskPercent))
	}
}

func (s *scheduler) postponeWidening(v *volume, cause string) {
	s.wideningCause = fmt.Sprintf("volume %d has %d of %d copies; %s", v.id, len(v.disks), s.getRequiredSlotCount(v), cause)
	v.widenAt = s.now + maxRetryDelay
	s.evaluateVolume(v)
}

// startWidening adds a slot to the record of a sealed volume, and then has target fill it.
func (s *scheduler) startWidening(v *volume, target *disk) {
	v.isBusy, s.wideningTargets[target], s.wideningCause = true, true, ""
	id, slot := v.id, len(v.disks)
	s.startTask(func(ctx context.Context) func() {
		record, err := s.records.GetVolume(ctx, id)
		if err == nil && record.Code.GetDataCount() == 1 && len(record.Members) == slot {
			record = record.CloneVT()
			record.Generation++
			record.Code.ParityCount++
			record.Members = append(record.Members, &pb.VolumeMember{})
			err = s.records.PutVolume(ctx, record)
		}
		return func() {
			if err != nil {
				s.finishTask(v)
				s.postponeWidening(v, err.Error())
			} else if s.finishTask(v, record); slot < len(v.disks) && v.disks[slot] == nil {
				s.startRepair(v, action{kind: actionReplace, priority: priorityMove, slot: slot, target: target, isWidening: true})
			}
			if s.evaluateVolume(v); !v.isBusy {
				s.finishWidening(target)
			}
		}
	})
}

func (s *scheduler) finishWidening(target *disk) {
	delete(s.wideningTargets, target)
	for count := 0; s.waitingWidenings.length > 0 && (count < wideningDispatchCount || len(s.wideningTargets) == 0); count++ {
		s.dispatchVolume(s.waitingWidenings.popVolume())
	}
}
