package storage

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/rangestore/rangestore/internal/pb"
)

func (s *Service) describeStorage(context.Context, *pb.Empty) (*pb.StorageDescription, error) {
	description := &pb.StorageDescription{ClusterId: s.GetClusterID(), Address: s.options.Address, WrappedKeys: s.listWrappedKeys()}
	for index, report := range s.ListDisks() {
		described := &pb.ArchiveDisk{DiskId: report.DiskId, Path: report.Path}
		description.Disks = append(description.Disks, described)
		d, err := s.getDisk(report.DiskId)
		if err != nil {
			described.Failure, described.IsRebuilt = err.Error(), s.slots[index].isRebuilt.Load()
			continue
		}
		for _, member := range d.store.ListArchiveMembers() {
			described.Members = append(described.Members, &pb.MemberInfo{VolumeId: member.GetVolumeID(), Slot: member.GetSlot()})
		}
	}
	return description, nil
}

func (s *Service) listWrappedKeys() (keys [][]byte) {
	for _, d := range s.listDisks() {
		if key := cmp.Or(d.clusterKey.Load(), &d.storedClusterKey).WrappedKey; key != nil {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}
