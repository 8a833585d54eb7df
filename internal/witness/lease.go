package witness

import (
	"bytes"
	"slices"
	"sort"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

const (
	// LeaseDuration is counted from before the controller's request.
	LeaseDuration = 24 * time.Second
	// leaseExpiryDelay exceeds LeaseDuration although each monotonic clock may be slewed by 10%.
	leaseExpiryDelay = 30 * time.Second
)

// GrantLease is answered by a storage node from memory. It is of cluster version 4.
var GrantLease = rpc.NewMethod[pb.TierLeaseRequest, pb.TierLease](184, rpc.LaneCommand)

// Lease keeps two metadata tiers from both serving. It is immutable, and nil is an expired one.
//
// Invariants:
//
//  1. A gateway accepts an answer only under a lease, and only from a range that its fences have not ended.
//  2. A lease has the fences of a serving quorum, as of a time after its start.
//  3. A recovery fences a member of every serving quorum. Unless it reaches all holders of leases, it rebuilds only after those
//     that these members had granted have expired.
//  4. The set of storage nodes changes only after serving quorums of the old and the new set have synced both. So a recovery
//     that satisfies 3 for every set that its fenced nodes know also does so for the current one.
//     The system range stores the fences of those quorums, because the new set may have a quorum that lacks them.
//  5. A destroyed or erased node may have been a quorum's only member with a fence. It belongs to no quorum until its new disks
//     are registered, which is a change as in 4. The grants of all nodes that are not destroyed replace a quorum.
//     An erased node is silent until then, because its disks may run on another host behind a partition.
type Lease struct {
	clock     clock.Clock
	start     clock.Reading
	startWall time.Time
	duration  time.Duration
	fences    []*pb.Mark
}

// NewLease returns the lease from a call that began at start. granted may be nil.
func NewLease(local clock.Clock, start clock.Reading, granted *pb.TierLease) *Lease {
	startWall := local.GetWall().Round(0).Add(start.Monotonic - local.GetMonotonic())
	if granted == nil || start.WasSuspended(local) {
		return nil
	}
	return &Lease{local, start, startWall, clock.ConvertMicroseconds(granted.DurationUs), granted.Fences}
}

// GetRemainingDuration returns 0 once the lease has expired.
func (l *Lease) GetRemainingDuration() time.Duration {
	// The wall time only spares most calls the system calls of WasSuspended.
	if l == nil || l.clock.GetWall().Sub(l.startWall) >= l.duration && l.start.WasSuspended(l.clock) {
		return 0
	}
	return max(0, l.duration-(l.clock.GetMonotonic()-l.start.Monotonic))
}

// MakeMessage returns the remainder of the lease for a caller whose call is in progress, or nil.
func (l *Lease) MakeMessage() *pb.TierLease {
	if l == nil || l.start.WasSuspended(l.clock) {
		return nil
	}
	return &pb.TierLease{DurationUs: l.GetRemainingDuration().Microseconds(), Fences: l.fences}
}

// IsFenced reports whether the lease is valid and has a fence that ends the range of key with that generation.
func (l *Lease) IsFenced(key keys.RangeKey, generation uint64) bool {
	return l != nil && generation < findFenceEpoch(l.fences, key) && l.GetRemainingDuration() > 0
}

// FenceSet is immutable, and nil is an empty one.
type FenceSet struct{ fences []*pb.Mark }

// GetFenceSet returns the fences that recoveries have stored in t.
func (t *Table) GetFenceSet() *FenceSet { return &FenceSet{deriveFences(t.fences.ListMarks())} }

// IsFenced reports whether a fence ends the range of key with that generation.
func (s *FenceSet) IsFenced(key keys.RangeKey, generation uint64) bool {
	return s != nil && generation < findFenceEpoch(s.fences, key)
}

func findFenceEpoch(fences []*pb.Mark, key keys.RangeKey) uint64 {
	index := sort.Search(len(fences), func(index int) bool { return bytes.Compare(fences[index].EndKey, key) > 0 })
	if index == len(fences) || !GetSpan(fences[index]).Contains(key) {
		return 0
	}
	return fences[index].Epoch
}

// GrantCombiner keeps the fences of earlier rounds, which the nodes that have joined since may lack. It is not safe for concurrent use.
type GrantCombiner struct{ fences []*pb.Mark }

// AddFences takes the fences that the system range has stored.
func (c *GrantCombiner) AddFences(fences []*pb.Mark) {
	c.fences = deriveFences(slices.Concat(c.fences, fences))
}

// CombineGrants returns the lease that grants, by address, give the controller of a system range with systemGeneration,
// or nil if they lack a serving quorum. The keys of grants are results of FindGrantOwner.
// A fenced system range may have an outdated set, so its lease has only the fences.
func (c *GrantCombiner) CombineGrants(request *pb.TierLeaseRequest, grants map[string]*pb.TierLease, destroyedAddresses []string,
	systemGeneration uint64,
) *pb.TierLease {
	isMember := func(address string) bool {
		return grants[address] != nil && !slices.Contains(destroyedAddresses, address)
	}
	isSilent := func(node *pb.NamedAddress) bool {
		return grants[node.Address] == nil && !slices.Contains(destroyedAddresses, node.Address)
	}
	for _, set := range request.StorageSets {
		if !HasServingQuorum(set, isMember) && slices.ContainsFunc(set.Nodes, isSilent) {
			return nil
		}
	}
	marks := slices.Clone(c.fences)
	for _, grant := range grants {
		marks = append(marks, grant.Fences...)
	}
	c.fences = deriveFences(marks)
	combined := &pb.TierLease{Fences: c.fences}
	if systemGeneration >= findFenceEpoch(combined.Fences, keys.MakeSystemKey()) {
		combined.DurationUs = LeaseDuration.Microseconds()
	}
	return combined
}

// FindGrantOwner returns the address under which the disks of grant are registered, or "" if the node at address is erased.
func FindGrantOwner(registeredDisks map[string][]*pb.DiskReport, address string, grant *pb.TierLease) string {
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
	return len(registeredIDs) > 0 && len(diskIDs) > 0 && !slices.ContainsFunc(diskIDs, func(id uint64) bool { return slices.Contains(registeredIDs, id) })
}

// ListDiskIDs has 0 for a disk that could not be opened.
func ListDiskIDs(disks []*pb.DiskReport) (ids []uint64) {
	for _, disk := range disks {
		ids = append(ids, disk.DiskId)
	}
	return ids
}

// deriveFences returns the fences that marks are or imply, with adjacent ones of one epoch joined.
func deriveFences(marks []*pb.Mark) (fences []*pb.Mark) {
	var merged MarkMap
	for _, mark := range marks {
		if GetRebuildEpoch(mark.Epoch) != 0 {
			merged.MergeMark(MakeFence(GetSpan(mark), mark.Epoch))
		}
	}
	for _, fence := range merged.ListMarks() {
		if last := len(fences) - 1; last >= 0 && fences[last].Epoch == fence.Epoch && bytes.Equal(fences[last].EndKey, fence.StartKey) {
			fences[last].EndKey = fence.EndKey
		} else {
			fences = append(fences, fence)
		}
	}
	return fences
}

// HasServingQuorum reports whether the members are half of set, or at least 2 nodes and all that are outside one failure domain.
func HasServingQuorum(set *pb.StorageSet, isMember func(address string) bool) bool {
	others := slices.DeleteFunc(slices.Clone(set.Nodes), func(node *pb.NamedAddress) bool { return isMember(node.Address) })
	memberCount := len(set.Nodes) - len(others)
	return memberCount >= len(others) || memberCount >= 2 && !slices.ContainsFunc(others, func(node *pb.NamedAddress) bool {
		return node.FailureDomain == "" || node.FailureDomain != others[0].FailureDomain
	})
}

// OmitNodes returns set without the nodes at addresses. Every serving quorum of set without those nodes is one of the result.
func OmitNodes(set *pb.StorageSet, addresses []string) *pb.StorageSet {
	return &pb.StorageSet{Nodes: slices.DeleteFunc(slices.Clone(set.Nodes), func(node *pb.NamedAddress) bool {
		return slices.Contains(addresses, node.Address)
	})}
}

// FindUnfencedQuorum returns the addresses of a serving quorum that has no node of responses and none that is destroyed, or nil.
func FindUnfencedQuorum(responses map[string]*pb.WitnessFenceResponse, destroyedAddresses []string) (addresses []string) {
	isUnfenced := func(address string) bool { return responses[address] == nil }
	for _, response := range responses {
		for _, set := range response.StorageSets {
			if set = OmitNodes(set, destroyedAddresses); len(set.Nodes) == 0 || !HasServingQuorum(set, isUnfenced) {
				continue
			}
			for _, node := range set.Nodes {
				if isUnfenced(node.Address) {
					addresses = append(addresses, node.Address)
				}
			}
			return addresses
		}
	}
	return nil
}

// GetLeaseExpiryDelay returns the time after which the leases that the nodes of responses had granted have expired.
func GetLeaseExpiryDelay(responses map[string]*pb.WitnessFenceResponse) (delay time.Duration) {
	for _, response := range responses {
		delay = max(delay, clock.ConvertMicroseconds(response.LeaseExpiryDelayUs))
	}
	if FindUnfencedQuorum(responses, nil) != nil {
		return leaseExpiryDelay // Destroyed nodes may have granted a lease on their own.
	}
	return delay
}

// Grantor is what one process of a storage node knows of the leases that it has granted. It is not safe for concurrent use.
type Grantor struct {
	clock       clock.Clock
	grantedAt   time.Duration
	lastRequest *pb.TierLeaseRequest
	// diskIDs is immutable. It keeps the disks that were replaced while the process ran, and so has kept their fences.
	diskIDs []uint64
}

// NewGrantor assumes that the node's previous process has just granted a lease.
func NewGrantor(local clock.Clock) *Grantor {
	return &Grantor{clock: local, grantedAt: local.GetMonotonic()}
}

// RecordDisks takes the current disks of the node.
func (g *Grantor) RecordDisks(disks []*pb.DiskReport) {
	g.diskIDs = slices.Compact(slices.Sorted(slices.Values(slices.Concat(g.diskIDs, ListDiskIDs(disks)))))
}

// GrantLease answers request with the fences of table.
func (g *Grantor) GrantLease(request *pb.TierLeaseRequest, table *Table) *pb.TierLease {
	if request.ControllerId != g.lastRequest.GetControllerId() || request.Sequence > g.lastRequest.GetSequence() {
		g.lastRequest = request
	}
	g.grantedAt = g.clock.GetMonotonic()
	return &pb.TierLease{Fences: deriveFences(table.ListMarks()), DiskIds: g.diskIDs}
}

// GetStorageSets returns the immutable sets of the latest request.
func (g *Grantor) GetStorageSets() []*pb.StorageSet { return g.lastRequest.GetStorageSets() }

// DescribeLeases adds the granted leases to response.
func (g *Grantor) DescribeLeases(response *pb.WitnessFenceResponse) {
	response.StorageSets = append(response.StorageSets, g.GetStorageSets()...)
	response.LeaseExpiryDelayUs = max(0, g.grantedAt+leaseExpiryDelay-g.clock.GetMonotonic()).Microseconds()
}
