package scale

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	syntheticCapacity, syntheticStoredSize = 24e12, 0.85 * 24e12
	syntheticMemberSize                    = 62 << 30
)

// sealedMember stands for a full member of an aged volume.
type sealedMember struct{ volumeID, slot uint32 }

// storedMember has its shards in memory, by write ID. Only the archive writes any.
type storedMember struct {
	slot     uint32
	isSealed bool
	shards   map[string]storedShard
}

type storedShard struct {
	header  *pb.ShardHeader
	payload []byte
}

// syntheticDisk reports that it is 85% full. The mutex of its node guards it.
type syntheticDisk struct {
	id, comparedBootID uint64
	// sealedMembers are in the order of their volume IDs, which are below those of storedMembers.
	sealedMembers []sealedMember
	storedMembers map[uint64]*storedMember
	syncs         pb.SyncTotals
}

// addSync takes 8 ms, or 300 ms on one disk in twenty if hasSlowDisks is set.
func (d *syntheticDisk) addSync(hasSlowDisks bool) {
	d.syncs.Count++
	if d.syncs.DurationUs += 8000 + int64(d.id%1000); hasSlowDisks && d.id%20 == 0 {
		d.syncs.DurationUs += 300_000
	}
}

func (d *syntheticDisk) makeReport(index int, bootID uint64) *pb.DiskReport {
	report := &pb.DiskReport{
		DiskId: d.id, BootId: bootID, Path: fmt.Sprint("/srv/rangestore/disk-", index), Device: uint64(2048 + 16*index),
		CapacityBytes: syntheticCapacity, StoredBytes: syntheticStoredSize, AvailableBytes: syntheticCapacity - syntheticStoredSize,
		MountPosition: &pb.MountPosition{Depth: 3}, Syncs: d.syncs.CloneVT(),
	}
	for volumeID, member := range d.storedMembers {
		if !member.isSealed {
			report.OpenVolumeIds = append(report.OpenVolumeIds, volumeID)
		}
	}
	slices.Sort(report.OpenVolumeIds)
	return report
}

func (d *syntheticDisk) findSealedMember(volumeID uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(d.sealedMembers, volumeID, func(member sealedMember, id uint64) int {
		return cmp.Compare(uint64(member.volumeID), id)
	})
}

func (m sealedMember) describeMember() *pb.MemberInfo {
	return &pb.MemberInfo{VolumeId: uint64(m.volumeID), Slot: m.slot, IsSealed: true, ShardCount: 1, StoredBytes: syntheticMemberSize}
}

func (d *syntheticDisk) describeMember(volumeID uint64) (*pb.MemberInfo, error) {
	if index, isFound := d.findSealedMember(volumeID); isFound {
		return d.sealedMembers[index].describeMember(), nil
	}
	member := d.storedMembers[volumeID]
	if member == nil {
		return nil, object.NoSuchMember
	}
	info := &pb.MemberInfo{VolumeId: volumeID, Slot: member.slot, IsSealed: member.isSealed, ShardCount: uint64(len(member.shards))}
	for writeID, shard := range member.shards {
		info.StoredBytes += int64(len(shard.payload))
		info.InventoryDigest ^= object.HashChunk(object.WriteID([]byte(writeID)), 0)
	}
	return info, nil
}

func (d *syntheticDisk) listMembers(request *pb.ListMembersRequest) *pb.ListMembersResponse {
	page := &pb.ListMembersResponse{}
	start, _ := d.findSealedMember(request.FirstVolumeId)
	for _, member := range d.sealedMembers[start:] {
		page.Members = append(page.Members, member.describeMember())
	}
	for _, volumeID := range slices.Sorted(maps.Keys(d.storedMembers)) {
		if info, _ := d.describeMember(volumeID); volumeID >= request.FirstVolumeId {
			page.Members = append(page.Members, info)
		}
	}
	if page.HasMore = len(page.Members) > int(request.Limit); page.HasMore {
		page.Members = page.Members[:request.Limit]
	}
	return page
}

func (m *storedMember) listShards(request *pb.ListShardsRequest) *pb.ListShardsResponse {
	page := &pb.ListShardsResponse{HasFullHistory: true}
	for _, writeID := range slices.Sorted(maps.Keys(m.shards)) {
		if bytes.Compare([]byte(writeID), request.After.GetWriteId()) > 0 {
			page.Shards = append(page.Shards, &pb.ShardInfo{Header: m.shards[writeID].header})
		}
	}
	if page.HasMore = len(page.Shards) > int(request.Limit); page.HasMore {
		page.Shards = page.Shards[:request.Limit]
	}
	return page
}
