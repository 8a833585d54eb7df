package repair

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

func findSlot(record *pb.Volume, diskID uint64) int {
	return slices.IndexFunc(record.Members, func(member *pb.VolumeMember) bool { return member.DiskId == diskID })
}

func isFormerMember(record *pb.Volume, diskID uint64) bool {
	return slices.ContainsFunc(record.FormerMembers, func(member *pb.VolumeMember) bool { return member.DiskId == diskID })
}

// addFormerMember ignores the member of a vacant slot.
func addFormerMember(record *pb.Volume, member *pb.VolumeMember) {
	if member.DiskId != 0 && !isFormerMember(record, member.DiskId) {
		record.FormerMembers = append(record.FormerMembers, member)
	}
}

func removeFormerMember(record *pb.Volume, diskID uint64) {
	record.FormerMembers = slices.DeleteFunc(record.FormerMembers,
		func(member *pb.VolumeMember) bool { return member.DiskId == diskID })
	record.UncomparedDiskIds = slices.DeleteFunc(record.UncomparedDiskIds, func(id uint64) bool { return id == diskID })
}

// mayHoldUnknownChunks reports whether the member on diskID may have chunks that even a compared member lacks.
func mayHoldUnknownChunks(record *pb.Volume, diskID uint64) bool {
	return slices.Contains(record.UncomparedDiskIds, diskID) ||
		isFormerMember(record, diskID) && (object.IsArchiveVolume(record.Id) || findSlot(record, diskID) >= 0)
}

// releaseFormerMember raises the generation of record, and removes diskID from its former members.
func (w *Worker) releaseFormerMember(ctx context.Context, record *pb.Volume, diskID uint64) (*pb.Volume, error) {
	return w.updateRecord(ctx, record, func(updated *pb.Volume) { removeFormerMember(updated, diskID) })
}

func (w *Worker) dropStaleMember(ctx context.Context, request *pb.StaleMemberRequest) (*pb.VolumeTaskResult, error) {
	member := &pb.MemberID{DiskId: request.DiskId, VolumeId: request.VolumeId}
	unlock, err := w.lockVolume(ctx, member.VolumeId)
	if err != nil {
		return nil, err
	}
	defer unlock()
	record, err := w.options.Metadata.GetVolume(ctx, member.VolumeId)
	result := &pb.VolumeTaskResult{Volume: record}
	if errors.Is(err, object.NotFound) {
		// The fence for a volume that was never recorded is a tombstone: a record without members.
		record, result.Volume = &pb.Volume{Id: member.VolumeId, IsSealed: true, IsSwept: true}, nil
	} else if err != nil {
		return nil, err
	}
	if request.Action == pb.StaleMemberAction_STALE_MEMBER_ACTION_RELEASE && record.Generation != request.Generation {
		return nil, object.NewError(object.Conflict, "volume %d has generation %d, and the scan has verified generation %d",
			record.Id, record.Generation, request.Generation)
	}
	isCurrent, isFormer := findSlot(record, member.DiskId) >= 0, isFormerMember(record, member.DiskId)
	if isCurrent && !record.IsSealed {
		return result, nil
	}
	info, err := w.rereadMember(ctx, member)
	isMissing := errors.Is(err, object.NoSuchMember)
	if err != nil && !isMissing {
		return nil, err
	}
	if (isMissing || isCurrent) && !isFormer {
		return result, nil
	}
	hasContent := info.GetShardCount() > 0 || info.GetIsDamaged()
	// No member of an open volume has been replaced.
	isKept := request.Action == pb.StaleMemberAction_STALE_MEMBER_ACTION_KEEP && record.IsSealed && len(record.Members) > 0 &&
		(hasContent || isFormer)
	if isKept && !isFormer {
		record, err = w.updateRecord(ctx, record, func(updated *pb.Volume) {
			addFormerMember(updated, &pb.VolumeMember{DiskId: member.DiskId, Address: w.address})
		})
		if err != nil {
			return nil, err
		}
	}
	if hasContent {
		if record, err = w.copyStaleShards(ctx, record, member, info, request.Action); err != nil {
			return nil, err
		}
	}
	switch {
	case isKept:
		return &pb.VolumeTaskResult{Volume: record}, nil
	case isMissing || isCurrent:
		result.Volume, err = w.releaseFormerMember(ctx, record, member.DiskId)
	default:
		result.Volume, err = w.fenceAndDrop(ctx, record, member)
	}
	return result, err
}

// copyStaleShards completes the recorded members from the local one with info. It returns the current record if that member is
// surplus, which takes a complete set of other members. A missing record proves nothing.
func (w *Worker) copyStaleShards(
	ctx context.Context, record *pb.Volume, member *pb.MemberID, info *pb.MemberInfo, action pb.StaleMemberAction,
) (*pb.Volume, error) {
	members := w.collectMemberStatuses(ctx, record, 0, rpc.GetMember)
	pass := w.newRestorePass(members, member, info)
	pass.isVerified = action == pb.StaleMemberAction_STALE_MEMBER_ACTION_RELEASE
	if len(record.Members) == 0 {
		return record, pass.checkUnrecordedMember(ctx)
	}
	presentCount := members.present.GetCount()
	var keepErr error
	if presentCount < len(record.Members) {
		keepErr = object.NewError(object.ServiceUnavailable, "keeping %d shards of volume %d on disk %x: %d of its %d recorded members answer",
			info.ShardCount, record.Id, member.DiskId, presentCount, len(record.Members))
	} else if info.HasUnreadRecords {
		isSurplus := !isFormerMember(record, member.DiskId) && !mayHoldUnknownChunks(record, member.DiskId) && members.hasNoKnownDamage()
		if err := w.checkUnreadRecords(ctx, members, member, pass.isVerified || isSurplus); err != nil {
			keepErr = object.NewError(object.ShardDamaged, "%v", err)
		}
	}
	if info.IsUnreadable || presentCount == 0 {
		return record, keepErr
	}
	restoreErr := pass.restoreChunks(ctx)
	if pass.restoredCount > 0 {
		w.options.Logger.Warn("restored chunks from a stale volume member", "volume_id", record.Id, "chunk_count", pass.restoredCount)
		// A chunk may have been deleted just before its copy was written.
		var err error
		if record, err = w.updateRecord(ctx, record, func(updated *pb.Volume) { updated.IsSwept = false }); err != nil {
			return nil, err
		}
	}
	return record, cmp.Or(restoreErr, keepErr)
}

// hasNoKnownDamage requires every member to be present. Their inventories differ after interrupted writes too, so that counts
// only if a repair has skipped chunks.
func (s *memberStatusSet) hasNoKnownDamage() bool {
	return !slices.ContainsFunc(s.infos, (*pb.MemberInfo).GetIsDamaged) &&
		(!s.record.HasSkippedChunks || s.countEqualInventories(s.infos[0]) == len(s.infos))
}

// fenceAndDrop drops a local member that holds no slot of record, provided that record is current.
// The caller holds the volume's lock.
func (w *Worker) fenceAndDrop(ctx context.Context, record *pb.Volume, member *pb.MemberID) (*pb.Volume, error) {
	// Answers about volumes need no lease, and the record of a replaced tier says nothing of the current one.
	if err := w.checkTierLease(); err != nil {
		return nil, err
	}
	record, err := w.releaseFormerMember(ctx, record, member.DiskId)
	if err := cmp.Or(err, w.checkTierLease()); err != nil {
		return nil, err
	}
	// The drop must end before the lock is released, so it cannot be abandoned. It ends when its disk fails.
	if _, err := rpc.DropMember.Call(context.WithoutCancel(ctx), w.options.Client, w.address, member); err != nil {
		return nil, err
	}
	w.options.Logger.Debug("dropped stale volume member", "volume_id", member.VolumeId, "disk_id", member.DiskId)
	return record, nil
}

func (w *Worker) checkTierLease() error {
	if w.options.CheckTierLease == nil {
		return nil
	}
	return w.options.CheckTierLease()
}
