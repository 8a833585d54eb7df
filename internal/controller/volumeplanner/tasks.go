package volumeplanner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/slotset"
)

// failedSweepDelay is the time between attempts to sweep a volume.
const failedSweepDelay = 10 * time.Second

// reloadAfterError returns the record that a task may have changed or conflicted with before it
// failed with err. It returns nil if the task succeeded or the record cannot be read.
func (s *scheduler) reloadAfterError(ctx context.Context, id uint64, err error) *pb.Volume {
	if err == nil {
		return nil
	}
	record, _ := s.records.GetVolume(ctx, id) // The next attempt conflicts and reloads again.
	return record
}

// finishTask releases v and adopts the records that its task obtained. Nil records are skipped.
func (s *scheduler) finishTask(v *volume, records ...*pb.Volume) {
	v.isBusy = false
	for _, record := range records {
		if record != nil {
			s.allocator.applyRecord(record)
		}
	}
}

// startSeal seals the online members and then the record. Safety does not depend on it: repair and
// sweeping seal or check every member that they list.
func (s *scheduler) startSeal(v *volume) {
	v.isBusy = true
	slotCount := len(v.disks)
	if v.dataCount == 1 {
		slotCount = max(slotCount, s.redundancy.copyCount) // The cluster may have grown since the volume opened.
	}
	record := makeRecord(v.id, v.generation+1, int(v.dataCount), slotCount, v.disks)
	record.IsSealed, record.ReencodingUptimeUs = true, v.reencodingUptime
	record.HasLargeCopies = s.copiedVolumes[v] != nil
	// No member of an open volume has been replaced.
	record.TracksFormerMembers = s.version >= clusterversion.Version5 && !object.IsArchiveVolume(v.id)
	s.setInitialMemberCount(record)
	online := v.getSlotsIn(conditionOnline)
	s.startTask(func(ctx context.Context) func() {
		var group sync.WaitGroup
		infos, memberErrors := make([]*pb.MemberInfo, len(record.Members)), make([]error, len(record.Members))
		for slot := range online.ListSlots() {
			group.Go(func() {
				member := record.Members[slot]
				infos[slot], memberErrors[slot] = s.storage.SealMember(ctx, member.Address, &pb.MemberID{DiskId: member.DiskId, VolumeId: record.Id})
			})
		}
		group.Wait()
		err := s.records.PutVolume(ctx, record)
		reloaded := s.reloadAfterError(ctx, record.Id, err)
		return func() {
			for slot, info := range infos {
				v.memberSize = max(v.memberSize, info.GetStoredBytes())
				if errors.Is(memberErrors[slot], object.NoSuchMember) {
					v.invalidateMembers(1 << slot)
				}
			}
			if err == nil {
				s.clearFailure(v)
				s.finishTask(v, record)
				if slices.ContainsFunc(infos, func(info *pb.MemberInfo) bool { return info != nil }) {
					s.setMemberSize(v, v.memberSize)
				}
			} else {
				s.recordFailure(v, "seal: "+err.Error())
				s.finishTask(v, reloaded)
			}
			s.evaluateVolume(v)
		}
	})
}

// repairTask is a running RepairMember request, with the state of the volume at its start.
type repairTask struct {
	action
	request *pb.RepairMemberRequest
	// disks has the target in its slot, and bootIDs has their boots.
	disks   []*disk
	bootIDs []uint64
	// absent slots were not online.
	absent slotset.Set
}

func (s *scheduler) makeRepairRequest(v *volume, next action) *pb.RepairMemberRequest {
	request := &pb.RepairMemberRequest{
		Target:          &pb.MemberID{DiskId: next.target.id, VolumeId: v.id},
		Generation:      v.generation,
		Slot:            uint32(next.slot),
		OfflineSlots:    uint64(v.getOfflineSlots()),
		CompleteBootIds: make([]uint64, len(v.disks)),
		ReliesOnScan:    !object.IsArchiveVolume(v.id),
		IsUnreferenced:  v.getEvidence().MayRebuildWithoutSource(),
	}
	for slot := range v.assessState().Usable.ListSlots() {
		request.CompleteBootIds[slot] = v.disks[slot].bootID
	}
	if next.priority >= priorityLowestRepair {
		request.SpareCount = new(uint32(priorityHighestRepair - next.priority))
	}
	if failed := s.failedScans[v]; failed != nil && next.kind == actionHeal {
		request.VerifiedDigest = failed.verifiedDigests[next.slot]
	}
	return request
}

func (s *scheduler) startRepair(v *volume, next action) {
	v.isBusy = true
	optionalCount := convertBool(next.isWidening || next.isBalancing)
	s.runningRepairCount, s.optionalRepairCount = s.runningRepairCount+1, s.optionalRepairCount+optionalCount
	target, term := next.target, s.term
	target.repairCount++
	task := &repairTask{action: next, request: s.makeRepairRequest(v, next), disks: slices.Clone(v.disks)}
	task.disks[next.slot] = target
	task.bootIDs, task.absent = getBootIDs(task.disks), ^v.getSlotsIn(conditionOnline)
	load := copyTaskLoad
	target.rebuildCount += convertBool(next.kind == actionReplace)
	s.rebuildCounts[next.priority] += convertBool(next.kind == actionReplace)
	if next.kind == actionHeal {
		load = checkTaskLoad
		// The disk's comparison must not be recorded while the member may be partial.
		v.changeMembers(func() { v.getEvidence().BeginRepair(next.slot) })
	}
	// The worker may keep the task waiting for hours at its present priority.
	running := &preemptibleTask{preemptingPriority: max(priorityUrgentRepair, next.priority+1)}
	s.preemptibleTasks[v] = running
	running.cancel = s.startNodeTask(target.node, next.priority, load, func(ctx context.Context) func() {
		result, err := s.storage.RepairMember(ctx, target.node.address, task.request)
		reloaded := s.reloadAfterError(term, v.id, err)
		return func() {
			s.runningRepairCount, s.optionalRepairCount = s.runningRepairCount-1, s.optionalRepairCount-optionalCount
			target.repairCount--
			delete(s.preemptibleTasks, v)
			delete(s.moves, v)
			if next.kind == actionReplace {
				target.rebuildCount--
				s.rebuildCounts[next.priority]--
				s.awaitSizeReport(target)
			}
			// The task may have withdrawn the comparison, without which the next planner knows no complete member on the disk.
			target.withdrawComparison()
			s.finishTask(v, result.GetVolume(), reloaded)
			if next.kind == actionHeal {
				v.changeMembers(func() { v.getEvidence().EndRepair(next.slot, isCompleteWithUnreadBlocks(result)) })
			}
			switch {
			case err == nil:
				s.finishRepair(v, task, result)
			case running.isPreempted:
				s.resumeRepair(v, next)
			default:
				s.handleRepairError(v, next, err)
			}
			if s.evaluateVolume(v); next.isWidening {
				s.finishWidening(target)
			}
		}
	})
}

// isCompleteWithUnreadBlocks is false for a nil result.
func isCompleteWithUnreadBlocks(result *pb.VolumeTaskResult) bool {
	return result.GetKeepsUnreadBlocks() && result.UnreachableSlots == 0 && !result.NeedsScan
}

func (s *scheduler) finishRepair(v *volume, task *repairTask, result *pb.VolumeTaskResult) {
	s.repairedBytes += result.WrittenBytes
	keepsUnreadBlocks := isCompleteWithUnreadBlocks(result)
	if keepsUnreadBlocks {
		if !v.getEvidence().GetKeepingUnreadSlots().HasSlot(task.slot) {
			s.logger.Warn("a complete member keeps unreadable blocks", "volume_id", v.id, "slot", task.slot, "cause", result.SkippedCause)
		}
		result.SkippedCause = ""
	}
	s.recordSkippedChunks(v, task.slot, result)
	unchanged := v.getUnchangedSlots(task.disks, task.bootIDs)
	for slot := range (slotset.Set(result.IncompleteSlots) & unchanged).ListSlots() {
		v.invalidateMembers(1 << slot)
		v.disks[slot].withdrawComparison()
	}
	compared := (slotset.Set(result.CompleteSlots) | 1<<task.slot) & unchanged
	silent := slotset.Set(result.UnreachableSlots) &^ task.absent
	hasMemberReturned := v.getSlotsIn(conditionOnline)&task.absent&^(1<<task.slot) != 0
	if result.UnreachableSlots == 0 && !result.NeedsScan && result.SkippedCause == "" {
		if v.recordCompleteMembers(compared); keepsUnreadBlocks {
			v.getEvidence().RecordKeptUnreadBlocks(compared & (1 << task.slot))
		}
	} else if silent == 0 && !hasMemberReturned {
		v.getEvidence().RecordComparedMembers(compared)
	}
	switch {
	case task.isReread && result.HasUnreadRecords && result.SkippedCause != "":
		// The other repairs keep their backoff and their order.
	case silent == 0:
		s.clearFailure(v)
	default:
		s.recordFailure(v, fmt.Sprintf("slots %v did not answer %s, or have unreadable records",
			slices.Collect(silent.ListSlots()), task.target.node.address))
	}
	v.getEvidence().ClearDamage(task.slot)
	v.missing &^= 1 << task.slot
	v.repairFailedSlots &^= 1 << task.slot
	s.setMemberSize(v, result.MemberSize)
	v.partialTarget, v.repairedAt, v.checkedDigest = nil, s.now, 0
}

// resumeRepair continues a preempted replacement on its partial member, if the volume now needs that slot urgently.
func (s *scheduler) resumeRepair(v *volume, preempted action) {
	if preempted.kind != actionReplace {
		return
	}
	s.addStaleMember(preempted.target, v.id)
	for _, repair := range s.listRepairs(v) {
		if repair.kind == actionReplace && repair.slot == preempted.slot && repair.priority > preempted.priority && repair.target == nil {
			v.partialTarget = preempted.target
			s.dispatchAction(v, repair)
			return
		}
	}
}

func (s *scheduler) handleRepairError(v *volume, failed action, err error) {
	cause := fmt.Sprintf("%v (rebuilding on %s)", err, failed.target.node.address)
	if cause != s.blockingCauses[v] {
		s.logger.Warn("volume repair failed", "volume_id", v.id, "slot", failed.slot, "target", failed.target.node.address, "error", err)
	}
	s.recordFailure(v, cause)
	if s.isRereadAllowed(v, failed) {
		s.suspendRereads(v)
	}
	code := object.GetCode(err)
	if code == object.StorageFull {
		s.markFullDisks([]uint64{failed.target.id})
	}
	isTargetAtFault := code != object.ShardDamaged && code != object.ServiceUnavailable && code != object.Conflict
	if failed.kind == actionReplace {
		s.addStaleMember(failed.target, v.id)
		if isTargetAtFault {
			s.suspendDisk(failed.target)
		}
		// A target that reaches no source looks like sources that are down, so it gets a second attempt only.
		if isTargetAtFault || code == object.ServiceUnavailable && v.partialTarget == failed.target {
			others := slices.DeleteFunc(s.failedTargets[v], func(d *disk) bool { return d == failed.target })
			v.partialTarget, s.failedTargets[v] = nil, append(others, failed.target)
		} else {
			v.partialTarget = failed.target
		}
	} else if _, isAnswer := errors.AsType[*object.Error](err); isAnswer && isTargetAtFault {
		v.repairFailedSlots |= 1 << failed.slot
	}
	if code == object.ShardDamaged || code == object.ServiceUnavailable {
		s.startMissingMemberCheck(v)
	}
}

func (s *scheduler) startSweep(v *volume, executor *node) {
	v.isBusy = true
	request := &pb.SweepVolumeRequest{VolumeId: v.id, OfflineSlots: uint64(v.getOfflineSlots()),
		CheckedDigest: v.checkedDigest, QuarantinedBytes: v.quarantinedBytes, RecordsLargeCopies: true}
	running := &preemptibleTask{preemptingPriority: priorityLowestRepair}
	s.preemptibleTasks[v] = running
	running.cancel = s.startNodeTask(executor, prioritySweep, copyTaskLoad, func(ctx context.Context) func() {
		result, err := s.storage.SweepVolume(ctx, executor.address, request)
		return func() {
			delete(s.preemptibleTasks, v)
			s.finishTask(v, result.GetVolume())
			if err != nil {
				s.logger.Debug("volume sweep failed", "volume_id", v.id, "error", err)
				v.sweepAt, v.executorOffset = s.now+failedSweepDelay, v.executorOffset+1
			} else {
				v.sweepAt = s.now + s.getSweepDelay(v, time.Duration(result.NextSweepDelayUs)*time.Microsecond)
				v.checkedDigest = result.CheckedDigest
				s.setMemberSize(v, result.MemberSize)
				if result.HasLargeCopies {
					s.addCopiedVolume(v)
				}
				if !v.isSwept {
					s.setQuarantinedBytes(v, result.QuarantinedBytes)
				}
			}
			s.evaluateVolume(v)
		}
	})
}
