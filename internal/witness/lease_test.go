package witness

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

type manualClock struct {
	clock.Clock
	elapsed, suspended time.Duration
}

func (c *manualClock) GetMonotonic() time.Duration         { return c.elapsed }
func (c *manualClock) GetRawMonotonic() time.Duration      { return c.elapsed }
func (c *manualClock) GetSuspendedDuration() time.Duration { return c.suspended }
func (c *manualClock) GetWall() time.Time                  { return time.Unix(0, int64(c.elapsed+c.suspended)) }

// omitNodes returns set without the nodes at addresses.
func omitNodes(set *pb.StorageSet, addresses []string) *pb.StorageSet {
	return &pb.StorageSet{Nodes: slices.DeleteFunc(slices.Clone(set.Nodes), func(node *pb.NamedAddress) bool {
		return slices.Contains(addresses, node.Address)
	})}
}

// runLeaseSchedule covers the timing of leases, and the changes of cluster version 4. It reports whether a gateway accepts an answer of a former range after its rebuild has begun. The controller and
// the recovery each reach a random subset of the storage nodes. seededBug names a rule to omit.
func runLeaseSchedule(seed uint64, seededBug string) bool {
	random, now := rand.New(rand.NewPCG(seed, 0)), &manualClock{}
	var nodes []*pb.NamedAddress
	tables, grantors := map[string]*Table{}, map[string]*Grantor{}
	for index := range 7 {
		node := &pb.NamedAddress{Address: fmt.Sprint(index), FailureDomain: []string{"", "a", "a", "a"}[random.IntN(4)]}
		nodes, tables[node.Address], grantors[node.Address] = append(nodes, node), &Table{}, NewGrantor(now)
	}
	registeredDisks := map[string][]*pb.DiskReport{}
	for index, node := range nodes {
		registeredDisks[node.Address] = []*pb.DiskReport{{DiskId: uint64(index + 1)}}
	}
	var sequence uint64
	var combiner GrantCombiner
	var storedFences []*pb.Mark
	// lostAddresses has at most one node, which is erased and named as destroyed.
	var lostAddresses []string
	collectGrants := func(reachProbability float64, sets ...*pb.StorageSet) *pb.TierLease {
		sequence++
		var emptyAddresses []string
		request, grants := &pb.TierLeaseRequest{StorageSets: sets, Sequence: sequence}, map[string]*pb.TierLease{}
		for _, node := range nodes {
			isListed := slices.ContainsFunc(sets, func(set *pb.StorageSet) bool { return slices.Contains(set.Nodes, node) })
			isPartitioned := seed%4 < 2 && len(tables[node.Address].ListMarks()) > 0
			if isListed && !isPartitioned && random.Float64() < reachProbability {
				grants[node.Address] = grantors[node.Address].GrantLease(request, tables[node.Address])
			} else if emptyGrant := (&pb.TierLease{DiskIds: []uint64{100}}); isListed && isPartitioned {
				// An empty host has taken the address on the controller's side of the partition.
				grants[node.Address] = emptyGrant
				emptyAddresses = append(emptyAddresses, node.Address)
			}
		}
		destroyedAddresses := lostAddresses
		switch seededBug {
		case "erased member":
			destroyedAddresses = nil
		case "excused empty host":
			destroyedAddresses = slices.Concat(lostAddresses, emptyAddresses)
		case "omitted member":
			sets, destroyedAddresses = []*pb.StorageSet{omitNodes(sets[0], lostAddresses), omitNodes(sets[len(sets)-1], lostAddresses)}, nil
		}
		owners := CollectDiskOwners(registeredDisks, grants, destroyedAddresses)
		if quorum := NewStorageQuorum(sets...); !quorum.WithDestroyed(quorum.ListMembersAt(destroyedAddresses)).IsMet(RuleServing, owners.HasMember) {
			return nil
		}
		for _, grant := range grants {
			combiner.AddFences(grant.Fences)
		}
		return combiner.MakeLease(1)
	}
	initial := &pb.StorageSet{Nodes: nodes[:2+random.IntN(4)]}
	collectGrants(1, initial)
	current, key := initial, keys.SpaceObject.GetSpan().Start
	fence := MakeFence([]keys.Span{keys.GetFullSpan(), keys.SpaceObject.GetSpan()}[random.IntN(2)], GetNextRebuildEpoch(0))
	var controllerLease, gatewayLease *Lease
	rebuildTime := 24 * time.Hour
	for range 60 {
		// A lease can be delayed in transit.
		start, delay := clock.TakeReading(now), time.Duration(random.IntN(2)*random.IntN(20))*time.Second
		switch random.IntN(6) {
		case 0:
			granted := collectGrants(0.6, current)
			if now.elapsed += delay; granted != nil {
				controllerLease = NewLease(now, start, granted)
			}
		case 1:
			shared := controllerLease.MakeMessage()
			now.elapsed += delay
			gatewayLease = NewLease(now, start, shared)
		case 2:
			if seed%2 == 0 {
				continue // Half of the schedules keep their set.
			}
			node := nodes[random.IntN(len(nodes))]
			next := omitNodes(current, []string{node.Address})
			if len(next.Nodes) == len(current.Nodes) || len(next.Nodes) == 0 {
				next.Nodes = append(next.Nodes, node)
			}
			if seededBug == "unannounced change" {
				current = next
			} else if granted := collectGrants(0.6, current, next); granted.GetDurationUs() > 0 {
				current, storedFences = next, granted.Fences
			}
		case 3:
			if combiner = (GrantCombiner{}); seededBug != "unstored fences" {
				combiner.AddFences(storedFences)
			}
		case 4:
			// A node loses its disks while another of the set has the fence.
			holders := slices.DeleteFunc(slices.Clone(current.Nodes), func(node *pb.NamedAddress) bool { return len(tables[node.Address].ListMarks()) == 0 })
			if lostAddresses == nil && len(holders) > 1 {
				lostAddresses, tables[holders[0].Address] = []string{holders[0].Address}, &Table{}
			}
		case 5:
			if lostAddresses != nil {
				continue
			}
			responses := map[string]*pb.WitnessFenceResponse{}
			for _, node := range nodes {
				if random.IntN(2) == 0 {
					responses[node.Address] = &pb.WitnessFenceResponse{}
					grantors[node.Address].DescribeLeases(responses[node.Address])
				}
			}
			unfenced := slices.DeleteFunc(slices.Clone(initial.Nodes), func(node *pb.NamedAddress) bool { return responses[node.Address] != nil })
			isAccepted := len(unfenced) < len(initial.Nodes) && ListUnfencedQuorum(nil, responses, nil, MarginNone) == nil
			switch {
			case isAccepted && seededBug == "no wait":
				rebuildTime = now.elapsed
			case isAccepted || seededBug == "any majority" && current == initial && 2*len(unfenced) < len(initial.Nodes):
				rebuildTime = min(rebuildTime, now.elapsed+GetLeaseExpiryDelay(nil, responses))
			default:
				continue
			}
			for address := range responses {
				tables[address].StoreFences(&pb.FenceRequest{Fences: []*pb.Mark{fence}})
			}
		}
		isFenced := gatewayLease.IsFenced(key, 1) && seededBug != "ignored fences"
		if now.elapsed >= rebuildTime && !isFenced && gatewayLease.GetRemainingDuration() > 0 {
			return true
		}
	}
	return false
}

func TestModelCheckFindsNoAnswerOfAReplacedRange(t *testing.T) {
	for _, seededBug := range []string{"", "no wait", "any majority", "unannounced change", "ignored fences", "unstored fences",
		"erased member", "omitted member", "excused empty host"} {
		var seed uint64
		hasViolation := false
		for ; seed < 5000 && !hasViolation; seed++ {
			hasViolation = runLeaseSchedule(seed, seededBug)
		}
		require.Equal(t, seededBug != "", hasViolation, "seeded bug %q, seed %d", seededBug, seed-1)
	}
}

func TestServingQuorumIsHalfOrAllOutsideOneDomain(t *testing.T) {
	// Each letter is a node's failure domain, in upper case if the node runs.
	for layout, expected := range map[string]bool{"Ab": true, "Abc": false, "ABcd": true, "ABcde": false, "ABccc": true, "Abb": false} {
		set := &pb.StorageSet{}
		for _, letter := range layout {
			set.Nodes = append(set.Nodes, &pb.NamedAddress{Address: string(letter), FailureDomain: string(letter)})
		}
		isRunning := func(member *pb.WitnessMember) bool { return member.Address < "a" }
		require.Equal(t, expected, NewStorageQuorum(set).IsMet(RuleServing, isRunning), layout)
	}
}

func TestSystemSuspendEndsALease(t *testing.T) {
	now := &manualClock{}
	lease := NewLease(now, clock.TakeReading(now), &pb.TierLease{DurationUs: LeaseDuration.Microseconds()})
	require.Equal(t, LeaseDuration, lease.GetRemainingDuration())
	now.suspended = LeaseDuration
	require.Zero(t, lease.GetRemainingDuration())
}
