package archivestore

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/starvation"
)

const describeTimeout = 3 * time.Second

// Discovery is what the storage nodes know without a metadata tier.
type Discovery struct {
	ClusterID uint64
	// WrappedKeys are the distinct wrapped cluster keys. An old disk may have one that a former secret wraps.
	WrappedKeys [][]byte
	// Nodes have answered, and are sorted by address. An erased one has cluster ID 0.
	Nodes       []*pb.StorageDescription
	Unreachable map[string]error
}

// DiscoverStorageNodes asks the storage nodes at addresses. client needs no cluster ID. It fails unless those that answer name exactly one cluster.
func DiscoverStorageNodes(ctx context.Context, client *rpc.Client, addresses []string) (*Discovery, error) {
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	nodes, failures := make([]*pb.StorageDescription, len(addresses)), make([]error, len(addresses))
	callContext, cancel := context.WithTimeout(ctx, starvation.ExtendTimeout(describeTimeout, client.GetSchedulingDelay()))
	defer cancel()
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() {
			nodes[index], failures[index] = rpc.DescribeStorage.Call(callContext, client, address, &pb.Empty{})
		})
	}
	if calls.Wait(); ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	discovery := &Discovery{Unreachable: map[string]error{}}
	lastFailure := ""
	for index, node := range nodes {
		if err := failures[index]; err != nil {
			discovery.Unreachable[addresses[index]], lastFailure = err, fmt.Sprintf("; %s: %v", addresses[index], err)
			continue
		}
		if discovery.ClusterID == 0 {
			discovery.ClusterID = node.ClusterId
		} else if node.ClusterId != 0 && node.ClusterId != discovery.ClusterID {
			return nil, object.NewError(object.Conflict, "storage node %s belongs to cluster %016x, and others to cluster %016x",
				addresses[index], node.ClusterId, discovery.ClusterID)
		}
		discovery.Nodes, discovery.WrappedKeys = append(discovery.Nodes, node), append(discovery.WrappedKeys, node.WrappedKeys...)
	}
	if discovery.ClusterID == 0 {
		return nil, object.NewError(object.ServiceUnavailable, "%d of %d storage nodes answer, and none of them belongs to a cluster%s",
			len(discovery.Nodes), len(addresses), lastFailure)
	}
	slices.SortFunc(discovery.WrappedKeys, bytes.Compare)
	discovery.WrappedKeys = slices.CompactFunc(discovery.WrappedKeys, bytes.Equal)
	return discovery, nil
}

func mayHideMembers(disk *pb.ArchiveDisk) bool { return disk.Failure != "" && !disk.IsRebuilt }

// countFailures returns the number of unreachable nodes, and of failed disks that are not rebuilt.
func (d *Discovery) countFailures() int {
	failureCount := len(d.Unreachable)
	for _, node := range d.Nodes {
		for _, disk := range node.Disks {
			if mayHideMembers(disk) {
				failureCount++
			}
		}
	}
	return failureCount
}

// member is a file of an archive volume. Several may have the same slot.
type member struct {
	address          string
	diskID, volumeID uint64
	slot             int
}

func (m member) getID() *pb.MemberID { return &pb.MemberID{DiskId: m.diskID, VolumeId: m.volumeID} }

// groupMembers returns the members by volume ID.
func (d *Discovery) groupMembers() map[uint64][]member {
	members := map[uint64][]member{}
	for _, node := range d.Nodes {
		for _, disk := range node.Disks {
			for _, info := range disk.Members {
				members[info.VolumeId] = append(members[info.VolumeId], member{node.Address, disk.DiskId, info.VolumeId, int(info.Slot)})
			}
		}
	}
	return members
}

func getCode(volumeID uint64) *pb.RedundancyCode {
	dataCount, parityCount := object.GetArchiveCode(volumeID)
	return &pb.RedundancyCode{DataCount: dataCount, ParityCount: parityCount}
}
