package repair

import (
	"context"
	"errors"
	"slices"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/slotset"
)

// adoptMember deletes nothing. The member counts toward redundancy only after the planner has had it compared.
func (w *Worker) adoptMember(ctx context.Context, request *pb.AdoptMemberRequest) (*pb.VolumeTaskResult, error) {
	member := request.Member
	unlock, err := w.lockVolume(ctx, member.GetVolumeId())
	if err != nil {
		return nil, err
	}
	defer unlock()
	record, err := w.options.Metadata.GetVolume(ctx, member.GetVolumeId())
	if err != nil && !errors.Is(err, object.NotFound) {
		return nil, err
	}
	result, isLost := &pb.VolumeTaskResult{Volume: record}, len(record.GetMembers()) == 0
	if !isLost && !record.IsSealed {
		return result, nil // A recovery seals every record.
	}
	info, err := callLocal(ctx, w, rpc.SealMember, member)
	switch {
	case errors.Is(err, object.NoSuchMember), err == nil && isLost && info.ShardCount == 0:
		return result, nil
	case err != nil:
		return nil, err
	}
	updated := record.CloneVT()
	if isLost {
		if updated, err = w.makeVacantRecord(ctx, request, info); err != nil {
			return nil, err
		}
		updated.Generation = record.GetGeneration()
	}
	for len(updated.Members) <= int(info.Slot) && updated.Code.DataCount > 1 {
		// A parity shard does not depend on how many others there are.
		updated.Members, updated.Code.ParityCount = append(updated.Members, &pb.VolumeMember{}), updated.Code.ParityCount+1
	}
	members := w.collectMemberStatuses(ctx, updated, slotset.Set(request.OfflineSlots), rpc.SealMember)
	if members.placeMember(&pb.VolumeMember{DiskId: member.DiskId, Address: w.address}, info); updated.EqualVT(record) {
		return result, nil
	}
	w.withdrawComparison(member.DiskId)
	if result.Volume, err = w.updateRecord(ctx, updated, func(changed *pb.Volume) { changed.IsSwept = false }); err != nil {
		return nil, err
	}
	w.options.Logger.Info("adopted volume member", "volume_id", member.VolumeId, "disk_id", member.DiskId, "is_record_new", isLost)
	return result, nil
}

// makeVacantRecord returns a sealed record with the code of the member's shards, and without members.
func (w *Worker) makeVacantRecord(ctx context.Context, request *pb.AdoptMemberRequest, info *pb.MemberInfo) (*pb.Volume, error) {
	code := &pb.RedundancyCode{ParityCount: request.CopyCount - 1}
	record := &pb.Volume{Id: request.Member.VolumeId, Code: code, IsSealed: true}
	var err error
	if object.IsArchiveVolume(record.Id) {
		code.DataCount, code.ParityCount = object.GetArchiveCode(record.Id)
	} else if code.DataCount, err = w.measureDataCount(ctx, request.Member, info); err != nil {
		return nil, err
	} else if code.DataCount > 1 {
		now := w.options.Cluster.GetTime()
		if now == nil {
			return nil, object.NewError(object.ServiceUnavailable, "node %s has no cluster time yet", w.address)
		}
		// It may be the target of a re-encoding whose moves can still commit.
		code.ParityCount, record.ReencodingUptimeUs = request.ParityCount, now.UptimeUs+now.ElapsedUs
	}
	for range code.DataCount + code.ParityCount {
		record.Members = append(record.Members, &pb.VolumeMember{})
	}
	return record, nil
}

// measureDataCount divides the size of a chunk by that of its shard. A coded chunk is large, so its padding does not matter.
func (w *Worker) measureDataCount(ctx context.Context, member *pb.MemberID, info *pb.MemberInfo) (uint32, error) {
	for cursors := []*cursor{newCursor(w.address, member, info)}; ; {
		chunk, err := w.readNextChunk(ctx, cursors)
		if err != nil {
			return 0, err
		} else if chunk == nil {
			return 0, object.NewError(object.ShardDamaged, "volume %d has no record, and no intact shard on disk %x", member.VolumeId, member.DiskId)
		}
		read := &pb.ReadShardRequest{Member: member, Chunk: getChunkID(chunk.header.Chunk), IsRepair: true}
		_, shard, err := rpc.ReadShard.CallWithPayload(ctx, w.options.Client, w.address, read, buffer.Slice{})
		shardSize := uint32(len(shard.Bytes))
		shard.Release()
		if err != nil && !errors.Is(err, object.ShardDamaged) {
			return 0, err
		} else if shardSize > 0 && chunk.header.ChunkSize > 0 {
			return (chunk.header.ChunkSize + shardSize - 1) / shardSize, nil
		}
	}
}

// placeMember changes s.record. The candidate takes a slot whose member is absent. Otherwise it becomes a former member if
// it may have shards that the holder of the slot lacks, because either of the two may be the target of an interrupted repair.
func (s *memberStatusSet) placeMember(candidate *pb.VolumeMember, info *pb.MemberInfo) {
	record := s.record
	localSlot := slices.IndexFunc(record.Members, func(member *pb.VolumeMember) bool { return member.Address == candidate.Address })
	if localSlot >= 0 && record.Members[localSlot].DiskId == candidate.DiskId && !s.lost.HasSlot(localSlot) {
		return
	}
	slot := s.findSlotOutside(s.present|s.unreachable, info)
	if slot < 0 && s.present.GetCount() < int(record.Code.DataCount) {
		slot = s.findSlotOutside(s.present, info)
	}
	if slot < 0 || localSlot >= 0 && !s.lost.HasSlot(localSlot) {
		if info.ShardCount > 0 && s.countEqualInventories(info) < max(s.present.GetCount(), int(record.Code.DataCount)) {
			addFormerMember(record, candidate)
		}
		return
	}
	if s.unreachable.HasSlot(slot) || !object.IsArchiveVolume(record.Id) {
		addFormerMember(record, record.Members[slot])
	}
	if localSlot >= 0 {
		record.Members[localSlot] = &pb.VolumeMember{}
	}
	record.Members[slot] = candidate
}

// findSlotOutside returns a slot that is not in excluded and whose shards the member with info has, or -1.
func (s *memberStatusSet) findSlotOutside(excluded slotset.Set, info *pb.MemberInfo) int {
	for slot := range s.record.Members {
		if !excluded.HasSlot(slot) && holdsSlot(s.record, slot, info) {
			return slot
		}
	}
	return -1
}
