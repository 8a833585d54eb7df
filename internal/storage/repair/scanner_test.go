package repair_test

import (
	"context"

	"github.com/rangestore/rangestore/internal/controller/referencescan"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

// scanner is a reference scan over the real members and the modeled ranges.
type scanner struct{ *cluster }

func (scanner) GetProgress() string { return "" }

func (s scanner) ScanVolumes(ctx context.Context, requests []referencescan.Request) (*referencescan.Report, error) {
	report := &referencescan.Report{Results: make([]referencescan.Result, len(requests))}
	for index, request := range requests {
		report.Results[index].Infos = s.sealMembers(ctx, request, &report.Results[index])
	}
	select {
	case <-s.waitForWrites():
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	s.runLocked(func() {
		s.uptime += 1000
		for index := range s.floors {
			s.floors[index] = s.uptime.Microseconds()
		}
	})
	for index, request := range requests {
		s.compareMembers(ctx, request.Volume, &report.Results[index])
	}
	return report, ctx.Err()
}

// waitForWrites returns a channel that is closed once the writes that hold cluster.runningWrites have ended.
func (s scanner) waitForWrites() <-chan struct{} {
	ended := make(chan struct{})
	go func() {
		s.runningWrites.Lock()
		defer s.runningWrites.Unlock()
		close(ended)
	}()
	return ended
}

func (s scanner) sealMembers(ctx context.Context, request referencescan.Request, result *referencescan.Result) []*pb.MemberInfo {
	record := request.Volume
	infos := make([]*pb.MemberInfo, len(record.Members))
	for slot, member := range record.Members {
		if member.DiskId == 0 || request.OfflineSlots.HasSlot(slot) {
			continue
		}
		info, err := rpc.SealMember.Call(ctx, s.client, member.Address, &pb.MemberID{DiskId: member.DiskId, VolumeId: record.Id})
		switch code := object.GetCode(err); {
		case err == nil && (record.Code.DataCount == 1 || int(info.Slot) == slot):
			infos[slot], result.IsSealed = info, true
		case err == nil, code == object.NoSuchDisk, code == object.NoSuchMember:
			result.IncompleteSlots, result.IsSealed = result.IncompleteSlots|1<<slot, true
		}
	}
	return infos
}

func (s scanner) compareMembers(ctx context.Context, record *pb.Volume, result *referencescan.Result) {
	shardCounts := map[object.WriteID]uint32{}
	s.runLocked(func() {
		for writeID, id := range s.referenced {
			if id == record.Id {
				shardCounts[writeID] = 0
			}
		}
	})
	for slot, info := range result.Infos {
		if info == nil {
			continue
		}
		member := record.Members[slot]
		request := &pb.ListShardsRequest{Member: &pb.MemberID{DiskId: member.DiskId, VolumeId: record.Id}, Limit: 4096}
		page, err := rpc.ListShards.Call(ctx, s.client, member.Address, request)
		foundCount := 0
		for _, shard := range page.GetShards() {
			writeID := object.WriteID(shard.Header.Chunk.WriteId)
			if _, isReferenced := shardCounts[writeID]; isReferenced && !shard.IsDamaged {
				shardCounts[writeID]++
				foundCount++
			}
		}
		if err == nil && foundCount == len(shardCounts) {
			result.CompleteSlots |= 1 << slot
		} else if err == nil {
			result.IncompleteSlots |= 1 << slot
		}
	}
	for _, shardCount := range shardCounts {
		if result.ReferencedCount++; shardCount < record.Code.DataCount {
			result.LostCount++
		}
	}
}
