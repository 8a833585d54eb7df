package volumeplanner

import (
	"context"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/controller/referencescan"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/slotset"
)

// The chunks of a simulated volume are numbered in the order of their writes. A member has the first ShardCount of them, and
// the first simulator.referencedCounts are referenced.

const simulatedScanTime = 100 * time.Millisecond

func namesDisk(members []*pb.VolumeMember, diskID uint64) bool {
	return slices.ContainsFunc(members, func(member *pb.VolumeMember) bool { return member.DiskId == diskID })
}

func removeFormerMember(record *pb.Volume, diskID uint64) {
	record.FormerMembers = slices.DeleteFunc(record.FormerMembers,
		func(member *pb.VolumeMember) bool { return member.DiskId == diskID })
}

// findMember returns nil for a member that does not answer.
func (s *simulator) findMember(record *pb.Volume, slot int) *pb.MemberInfo {
	d, err := s.findDisk(record.Members[slot].Address, record.Members[slot].DiskId)
	if err != nil || d.isFailed {
		return nil
	}
	return d.members[record.Id]
}

func (s *simulator) hasSource(record *pb.Volume) bool {
	for slot := range record.Members {
		if s.findMember(record, slot) != nil {
			return true
		}
	}
	return false
}

func (s *simulator) RepairMember(ctx context.Context, address string, request *pb.RepairMemberRequest) (*pb.VolumeTaskResult, error) {
	s.mutex.Lock()
	s.repairs = append(s.repairs, request)
	isStalled := s.isRepairStalled != nil && s.isRepairStalled(request)
	s.mutex.Unlock()
	if isStalled {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if s.writeMember != nil {
		s.writeMember(request.Target.DiskId)
	}
	time.Sleep(simulatedRepairTime)
	return serveRequest(s, address, request.Target.DiskId, func(target *simulatedDisk) (*pb.VolumeTaskResult, error) {
		if err := s.byAddress[address].repairErrs[request.Target.DiskId]; err != nil {
			return nil, err
		}
		record := s.records[request.Target.VolumeId].CloneVT()
		if record.Generation != request.Generation {
			return nil, object.Conflict
		}
		if !request.IsUnreferenced && target.members[record.Id] == nil && !s.hasSource(record) {
			return nil, object.ServiceUnavailable
		}
		rebuilt := &pb.MemberInfo{VolumeId: record.Id, Slot: request.Slot, IsSealed: true}
		rebuilt.ShardCount = target.members[record.Id].GetShardCount()
		result := &pb.VolumeTaskResult{Volume: record, CompleteSlots: 1 << request.Slot}
		result.NeedsScan = request.ReliesOnScan && !request.IsUnreferenced
		result.KeepsUnreadBlocks = slices.Contains(target.unreadOnlyVolumeIDs, record.Id)
		for slot := range record.Members {
			source := s.findMember(record, slot)
			rebuilt.StoredBytes = max(rebuilt.StoredBytes, source.GetStoredBytes())
			rebuilt.ShardCount = max(rebuilt.ShardCount, source.GetShardCount())
			result.NeedsScan = result.NeedsScan && (source == nil || request.CompleteBootIds[slot] == 0)
		}
		if target.getUsedBytes()+rebuilt.StoredBytes-target.members[record.Id].GetStoredBytes() > simulatedCapacity/100*98 {
			return nil, object.StorageFull
		}
		if result.NeedsScan {
			result.UnreachableSlots, target.comparedBoot = request.OfflineSlots&^(1<<request.Slot), 0
		}
		target.members[record.Id], result.MemberSize = rebuilt, rebuilt.StoredBytes
		replaced := record.Members[request.Slot]
		if replaced.DiskId == request.Target.DiskId {
			return result, nil
		}
		if removeFormerMember(record, request.Target.DiskId); request.ReliesOnScan && replaced.DiskId != 0 {
			record.FormerMembers = append(record.FormerMembers, replaced)
		}
		record.Generation++
		record.Members[request.Slot], record.IsSwept = &pb.VolumeMember{DiskId: request.Target.DiskId, Address: address}, false
		result.WrittenBytes = rebuilt.StoredBytes
		return result, s.storeRecord(record)
	})
}

func (s *simulator) DropStaleMember(_ context.Context, address string, request *pb.StaleMemberRequest) (*pb.VolumeTaskResult, error) {
	return serveRequest(s, address, request.DiskId, func(d *simulatedDisk) (*pb.VolumeTaskResult, error) {
		stored, info := s.records[request.VolumeId], d.members[request.VolumeId]
		record := stored.CloneVT()
		if err := s.byAddress[address].dropErr; err != nil {
			record.Generation, record.IsSwept = record.Generation+1, false
			s.records[record.Id] = record
			return nil, err
		}
		isFormer := namesDisk(record.GetFormerMembers(), request.DiskId)
		restoreChunks := func() {
			for slot := range record.Members {
				if member := s.findMember(record, slot); member != nil && member.ShardCount < info.GetShardCount() {
					member.ShardCount, record.Generation, record.IsSwept = info.ShardCount, stored.Generation+1, false
				}
			}
		}
		switch {
		case namesDisk(record.GetMembers(), request.DiskId):
			if info != nil && record.IsSealed {
				info.IsSealed = true
			}
		case stored != nil && len(stored.Members) == 0 && info.GetShardCount() > 0:
			return nil, object.ServiceUnavailable
		case request.Action == pb.StaleMemberAction_STALE_MEMBER_ACTION_KEEP && (isFormer || info.GetShardCount() > 0):
			if !isFormer {
				record.FormerMembers = append(record.FormerMembers, &pb.VolumeMember{DiskId: request.DiskId, Address: address})
			}
			restoreChunks()
		default:
			if isFormer && request.VolumeId <= s.lastQuarantinedVolumeID {
				restoreChunks()
			}
			if delete(d.members, request.VolumeId); isFormer {
				removeFormerMember(record, request.DiskId)
			}
		}
		if record.EqualVT(stored) {
			return &pb.VolumeTaskResult{Volume: stored}, nil
		}
		record.Generation = stored.Generation + 1
		return &pb.VolumeTaskResult{Volume: record}, s.storeRecord(record)
	})
}

// simulatedScanner is the Scanner of a simulator.
type simulatedScanner struct{ *simulator }

func (simulatedScanner) GetProgress() string { return "the reference scan is running" }

func (s simulatedScanner) ScanVolumes(ctx context.Context, requests []referencescan.Request) (*referencescan.Report, error) {
	report := s.makeScanReport(requests)
	select {
	case <-time.After(simulatedScanTime + time.Duration(s.extraScanTime.Load())):
		return report, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s *simulator) makeScanReport(requests []referencescan.Request) *referencescan.Report {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.scannedCount += len(requests)
	report := &referencescan.Report{AreDeletionsHeld: s.areDeletionsHeld, LastQuarantinedVolumeID: s.lastQuarantinedVolumeID}
	for _, request := range requests {
		record := request.Volume
		if record.Id == s.deferredVolumeID {
			report.Results, s.deferredVolumeID = append(report.Results, referencescan.Result{IsDeferred: true}), 0
			continue
		}
		result := referencescan.Result{ReferencedCount: s.referencedCounts[record.Id], Infos: make([]*pb.MemberInfo, len(record.Members))}
		var readableCount uint64
		for slot, member := range record.Members {
			if n := s.byAddress[member.Address]; n == nil || !n.isLive || request.OfflineSlots.HasSlot(slot) {
				continue
			}
			info, slots := s.findMember(record, slot), slotset.Set(1)<<slot
			result.Infos[slot] = info.CloneVT()
			result.IsSealed, readableCount = true, max(readableCount, info.GetShardCount())
			if info.GetHasFullHistory() {
				result.FullHistorySlots |= slots
			}
			if info != nil && info.ShardCount == result.ReferencedCount {
				result.ExactSlots |= slots
			}
			if info != nil && info.ShardCount >= result.ReferencedCount {
				result.CompleteSlots |= slots
			} else {
				result.IncompleteSlots |= slots
			}
		}
		for index := readableCount; index < result.ReferencedCount; index++ {
			chunk := referencescan.LostChunk{VolumeID: record.Id, Index: uint32(index) + s.lostIndexOffset, Key: "backup"}
			result.LostCount++
			result.LostDigest += object.HashChunk(chunk.WriteID, chunk.Index)
			if len(report.LostChunks) < referencescan.MaxLostChunkCount {
				report.LostChunks = append(report.LostChunks, chunk)
			}
		}
		report.Results = append(report.Results, result)
	}
	return report
}
