package witness

import (
	"slices"

	"github.com/rangestore/rangestore/internal/pb"
)

// Before its first set, a cluster runs the protocol of cluster version 4, which nodes of the previous release may take part in.
// Witnesses are then known by their addresses, and the lease counts all storage nodes by their registered disks.

// NewAddressQuorum returns the Quorum of groups in which any answer from an address counts.
func NewAddressQuorum(addressGroups ...[]string) (quorum Quorum) {
	for _, addresses := range addressGroups {
		var group []*pb.WitnessMember
		for _, address := range addresses {
			group = append(group, &pb.WitnessMember{Address: address})
		}
		quorum.groups = append(quorum.groups, group)
	}
	return quorum
}

// ConvertStorageSet returns the predecessor of the first set.
func ConvertStorageSet(storageSet *pb.StorageSet) *pb.WitnessSet {
	set := &pb.WitnessSet{}
	for _, node := range storageSet.Nodes {
		set.Members = append(set.Members, &pb.WitnessMember{Address: node.Address, FailureDomain: node.FailureDomain})
	}
	return set
}

// NewStorageQuorum returns the Quorum with a group for each of storageSets.
func NewStorageQuorum(storageSets ...*pb.StorageSet) (quorum Quorum) {
	for _, storageSet := range storageSets {
		quorum.groups = append(quorum.groups, ConvertStorageSet(storageSet).Members)
	}
	return quorum
}

// newReportedQuorum has every set from which a controller may obtain a lease, as far as the nodes of responses know.
func newReportedQuorum(responses map[string]*pb.WitnessFenceResponse) Quorum {
	var storageSets []*pb.StorageSet
	for _, response := range responses {
		storageSets = append(storageSets, response.StorageSets...)
	}
	return NewStorageQuorum(storageSets...)
}

// CollectDiskOwners returns the addresses under which the disks of grants are registered. An erased or destroyed node is absent.
func CollectDiskOwners(registeredDisks map[string][]*pb.DiskReport, grants map[string]*pb.TierLease, destroyedAddresses []string) Answers {
	owners := Answers{}
	for address, grant := range grants {
		if owner := findGrantOwner(registeredDisks, address, grant); owner != "" && !slices.Contains(destroyedAddresses, owner) {
			owners[owner] = 0
		}
	}
	return owners
}

func findGrantOwner(registeredDisks map[string][]*pb.DiskReport, address string, grant *pb.TierLease) string {
	if !HasLostAllDisks(registeredDisks[address], grant.DiskIds) {
		return address
	}
	for formerAddress, disks := range registeredDisks {
		if slices.ContainsFunc(ListDiskIDs(disks), func(id uint64) bool { return id != 0 && slices.Contains(grant.DiskIds, id) }) {
			return formerAddress
		}
	}
	return ""
}

// HasLostAllDisks reports whether a node with diskIDs has none of the registered disks. It is false if either is unknown.
func HasLostAllDisks(registered []*pb.DiskReport, diskIDs []uint64) bool {
	registeredIDs := slices.DeleteFunc(ListDiskIDs(registered), func(id uint64) bool { return id == 0 })
	return len(registeredIDs) > 0 && len(diskIDs) > 0 &&
		!slices.ContainsFunc(diskIDs, func(id uint64) bool { return slices.Contains(registeredIDs, id) })
}

// ListDiskIDs has 0 for a disk that could not be opened.
func ListDiskIDs(disks []*pb.DiskReport) (ids []uint64) {
	for _, disk := range disks {
		ids = append(ids, disk.DiskId)
	}
	return ids
}

// ListRemovedAddresses returns the witnesses of entry that are not among storageNodes, or none if those are unknown.
func ListRemovedAddresses(entry *pb.BootEntry, storageNodes []*pb.NamedAddress) []string {
	if len(storageNodes) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(entry.GetWitnessAddresses()), func(address string) bool {
		return slices.ContainsFunc(storageNodes, func(node *pb.NamedAddress) bool { return node.Address == address })
	})
}
