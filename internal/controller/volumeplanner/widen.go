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

// copyCountPlanner adds copies to replicated volumes. Unlike repair it waits for re-encoding, which frees space, and fills neither a
// disk nor the cluster beyond object.FillingDiskPercent.
type copyCountPlanner struct {
	// wideningTargets has the disk and the size of each running widening, and wideningBytes the sum of those.
	wideningTargets map[*disk]int64
	wideningBytes   int64
	// waitingWidenings found no free target while others were running.
	waitingWidenings volumeQueue
	// wideningCause is why the last attempt did not start.
	wideningCause string
}

func (s *scheduler) awaitsReencoding(v *volume) bool {
	state := s.copiedVolumes[v]
	return state != nil && !state.isWatched && state.delay < maxReencodingWait &&
		s.redundancy.parityCount > 0 && s.settings.GetErasureCode().GetDataCount() > 1 && (!s.hasDrainedNode() || s.canReencode())
}

// hasDrainedNode matters because a node stays drained until an operator activates it, and takes no re-encoded shards.
func (s *state) hasDrainedNode() bool {
	return slices.ContainsFunc(s.nodeList, func(n *node) bool { return n.state == pb.NodeState_NODE_STATE_DRAINING })
}

func (s *scheduler) dispatchWidening(v *volume) {
	if s.awaitsReencoding(v) {
		s.postponeWidening(v, fmt.Sprintf("its large chunks are re-encoded first, on disks that are under %d%% full", maxReencodingPercent))
		return
	}
	// An empty disk among full ones is needed for moves, which let the others take writes again.
	if s.space.usedBytes+s.wideningBytes+v.memberSize >= s.space.writableBytes/100*object.FillingDiskPercent {
		s.postponeWidening(v, fmt.Sprintf("it needs disks that stay under %d%% full on average", object.FillingDiskPercent))
		return
	}
	isExcluded := func(d *disk) bool {
		_, isTarget := s.wideningTargets[d]
		return isTarget || d.report.GetAvailableBytes()-v.memberSize <= d.report.GetCapacityBytes()/100*(100-object.FillingDiskPercent)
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
	v.isBusy, s.wideningCause = true, ""
	s.wideningTargets[target], s.wideningBytes = v.memberSize, s.wideningBytes+v.memberSize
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
	s.wideningBytes -= s.wideningTargets[target]
	delete(s.wideningTargets, target)
	for count := 0; s.waitingWidenings.length > 0 && count < wideningDispatchCount; count++ {
		s.dispatchVolume(s.waitingWidenings.popVolume())
	}
	if s.waitingWidenings.length > 0 && len(s.wideningTargets) == 0 {
		s.waitingWidenings = volumeQueue{}
		s.requestPass(passCopyCount)
	}
}
