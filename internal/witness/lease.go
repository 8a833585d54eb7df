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
	// LeaseExpiryDelay exceeds LeaseDuration although each monotonic clock may be slewed by 10%.
	LeaseExpiryDelay = 30 * time.Second
)

// GrantLease is answered by a storage node from memory.
var GrantLease = rpc.NewMethod[pb.TierLeaseRequest, pb.TierLease](184, rpc.LaneCommand)

// Lease keeps two metadata tiers from both serving. It is immutable, and nil is an expired one.
//
// Invariants:
//
//  1. A gateway accepts an answer only under a lease, and only from a range that its fences have not ended.
//  2. A lease has the fences of a serving quorum, as of a time after its start.
//  3. A recovery fences a member of every serving quorum. Unless it reaches all holders of leases, it rebuilds only after those
//     that these members had granted have expired.
//  4. A change of the witness set needs a majority, which is a serving quorum; see Changer. So a recovery either learns of the
//     change, or the change learns of its fences. The system range stores them, because the new set may have a quorum that lacks them.
//  5. A witness that has lost its state may have been a quorum's only member with a fence. It is another member, and the former
//     one is absent until it is named as destroyed, because its state may run on another host behind a partition.
//  6. A recovery beside which former metadata nodes may run satisfies 3 although any one fenced witness is restored from an earlier image.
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

// AddFences takes the fences of a grant, or those that the system range has stored.
func (c *GrantCombiner) AddFences(fences []*pb.Mark) {
	c.fences = deriveFences(slices.Concat(c.fences, fences))
}

// GetFences returns the immutable fences of all calls of AddFences.
func (c *GrantCombiner) GetFences() []*pb.Mark { return c.fences }

// MakeLease returns the lease of a system range with systemGeneration. The caller has added the fences of a serving quorum.
// A fenced system range may have an outdated set, so its lease has only the fences.
func (c *GrantCombiner) MakeLease(systemGeneration uint64) *pb.TierLease {
	combined := &pb.TierLease{Fences: c.fences}
	if systemGeneration >= findFenceEpoch(c.fences, keys.MakeSystemKey()) {
		combined.DurationUs = LeaseDuration.Microseconds()
	}
	return combined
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

// GetLeaseExpiryDelay returns the time after which the leases that the nodes of responses had granted have expired.
func GetLeaseExpiryDelay(set *pb.WitnessSet, responses map[string]*pb.WitnessFenceResponse) (delay time.Duration) {
	for _, response := range responses {
		delay = max(delay, clock.ConvertMicroseconds(response.LeaseExpiryDelayUs))
	}
	if ListUnfencedQuorum(set, responses, nil, MarginNone) != nil {
		return LeaseExpiryDelay // Destroyed nodes may have granted a lease on their own.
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

// GrantLease answers request with the fences of table. request must not be modified afterward.
func (g *Grantor) GrantLease(request *pb.TierLeaseRequest, table *Table) *pb.TierLease {
	stamp := table.MakeStamp()
	if version := stamp.Set.GetVersion(); version < request.WitnessSetVersion {
		return &pb.TierLease{NeedsWitnessSet: true}
	} else if version == request.WitnessSetVersion {
		stamp.Set = nil
	}
	if request.ControllerId != g.lastRequest.GetControllerId() || request.Sequence > g.lastRequest.GetSequence() {
		g.lastRequest = request
	}
	g.grantedAt = g.clock.GetMonotonic()
	return &pb.TierLease{Fences: deriveFences(table.ListMarks()), DiskIds: g.diskIDs, Stamp: stamp, Dates: table.dates}
}

// GetStorageSets returns the immutable sets of the latest request.
func (g *Grantor) GetStorageSets() []*pb.StorageSet { return g.lastRequest.GetStorageSets() }

// DescribeLeases adds the granted leases to response.
func (g *Grantor) DescribeLeases(response *pb.WitnessFenceResponse) {
	response.StorageSets = append(response.StorageSets, g.GetStorageSets()...)
	response.LeaseExpiryDelayUs = max(0, g.grantedAt+LeaseExpiryDelay-g.clock.GetMonotonic()).Microseconds()
}
