package lease

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/term"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

// bubbleClock is the clock of package synctest.
type bubbleClock struct{ start time.Time }

func (c bubbleClock) GetMonotonic() time.Duration       { return time.Since(c.start) }
func (c bubbleClock) GetRawMonotonic() time.Duration    { return time.Since(c.start) }
func (bubbleClock) GetSuspendedDuration() time.Duration { return 0 }
func (bubbleClock) GetWall() time.Time                  { return time.Now() }

// testTier is a system range and its storage nodes, with one term at a time.
type testTier struct {
	*testing.T
	ctx     context.Context
	endTerm func()
	renewer *Renewer
	manager *SetManager

	mutex     sync.Mutex
	version   clusterversion.Version
	state     term.State
	nodes     []*pb.NodeStatus
	tables    map[string]*witness.Table
	destroyed witness.Destroyed
	// exchangeLimit is how many more calls of ExchangeState succeed, or negative.
	exchangeLimit int
}

// runTier starts a term with a storage node in each of domains.
func runTier(t *testing.T, version clusterversion.Version, domains string, test func(*testTier)) {
	synctest.Test(t, func(t *testing.T) {
		tier := &testTier{T: t, version: version, tables: map[string]*witness.Table{}, exchangeLimit: -1, endTerm: func() {}}
		for _, domain := range domains {
			tier.addNode(string(domain))
		}
		tier.startTerm()
		defer func() { tier.endTerm() }()
		test(tier)
	})
}

func getAddress(index int) string { return fmt.Sprint("storage-", index) }

func (t *testTier) addNode(domain string) {
	index := len(t.nodes)
	report := &pb.NodeReport{Name: getAddress(index), Address: getAddress(index), Role: pb.NodeRole_NODE_ROLE_STORAGE,
		FailureDomain: domain, WitnessId: uint64(index + 1)}
	t.nodes = append(t.nodes, &pb.NodeStatus{Report: report, IsLive: true, HasReported: true})
	t.tables[report.Address] = &witness.Table{ID: report.WitnessId}
}

func (t *testTier) eraseNode(index int) {
	t.nodes[index].Report.WitnessId += 100
	t.tables[getAddress(index)] = &witness.Table{ID: t.nodes[index].Report.WitnessId}
}

// applyChange runs change, and lets every earlier lease expire.
func (t *testTier) applyChange(change func()) {
	t.mutex.Lock()
	change()
	t.mutex.Unlock()
	for range time.Minute / time.Second {
		t.renewer.ShareTierLease()
		time.Sleep(time.Second)
	}
	synctest.Wait()
}

func (t *testTier) startTerm() {
	t.endTerm()
	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	t.ctx, t.endTerm = ctx, func() { cancel(); tasks.Wait(); synctest.Wait() }
	t.renewer = New(Options{Term: t, Clock: bubbleClock{time.Now()}, GrantLease: t.grantLease, ListDestroyedWitnesses: t.listDestroyedWitnesses,
		MakeReservation:     func() *pb.DateLedger { return nil },
		GetReservedDuration: func(*pb.DateLedger) time.Duration { return witness.LeaseDuration }})
	t.manager = NewSetManager(SetManagerOptions{Term: t, ListDestroyedWitnesses: t.listDestroyedWitnesses,
		Renewer: t.renewer, Logger: slog.New(slog.DiscardHandler), ExchangeState: t.exchangeState,
		ListStorageNodes: t.listNodes})
	tasks.Go(t.renewer.Run)
	tasks.Go(t.manager.Run)
	t.applyChange(func() {})
}

func (t *testTier) listNodes() (nodes []*pb.NodeStatus) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, node := range t.nodes {
		nodes = append(nodes, node.CloneVT())
	}
	return nodes
}

func (t *testTier) listDestroyedWitnesses() witness.Destroyed {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.destroyed
}

// nameDestroyed requires the mutex.
func (t *testTier) nameDestroyed(addresses ...string) {
	t.destroyed = witness.NewQuorum(t.state.WitnessSet).ListMembersAt(addresses)
}

// findTable requires the mutex.
func (t *testTier) findTable(address string) (*witness.Table, error) {
	if !slices.ContainsFunc(t.nodes, func(node *pb.NodeStatus) bool { return node.IsLive && node.Report.Address == address }) {
		return nil, errors.New("the node is down")
	}
	return t.tables[address], nil
}

func (t *testTier) grantLease(_ context.Context, address string, request *pb.TierLeaseRequest) (*pb.TierLease, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	table, err := t.findTable(address)
	if err != nil {
		return nil, err
	}
	table.AdoptSet(request.WitnessSet)
	return witness.NewGrantor(bubbleClock{}).GrantLease(request, table), nil
}

func (t *testTier) exchangeState(_ context.Context, address string, request *pb.WitnessExchange) (*pb.WitnessState, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	table, err := t.findTable(address)
	if err != nil || t.exchangeLimit == 0 {
		return nil, errors.New("the call has failed")
	}
	t.exchangeLimit--
	return table.ExchangeState(request), nil
}

func (t *testTier) GetState() *term.State {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := t.state
	for _, node := range t.nodes {
		state.NodeRecords = append(state.NodeRecords, &pb.NodeRecord{Report: node.Report.CloneVT(), State: node.State})
	}
	return &state
}

func (t *testTier) ProposeCommand(command *pb.SystemCommand) (*pb.SystemResult, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if put := command.GetPutWitnessSet(); witness.IsNewerSet(put.GetSet(), t.state.WitnessSet) {
		t.state.WitnessSet, t.state.Fences = put.Set, put.Fences
	}
	return &pb.SystemResult{}, nil
}

func (t *testTier) GetClusterVersion() clusterversion.Version {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.version
}

func (t *testTier) ConfirmNodeRecords(context.Context) (*term.State, error) { return t.GetState(), nil }
func (t *testTier) GetContext() context.Context                             { return t.ctx }
func (*testTier) GetID() uint64                                             { return 1 }
func (*testTier) LocateSystemRange() *pb.RangeLocation                      { return &pb.RangeLocation{} }

func (t *testTier) SleepFor(duration time.Duration) bool {
	return clock.WaitForDuration(t.ctx, duration) == nil
}

func (*testTier) WaitForEvent(ctx context.Context, event <-chan struct{}) error {
	select {
	case <-event:
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (t *testTier) hasLease() bool { return t.renewer.RequireTierLease(t.ctx) == nil }

func (t *testTier) requireMembers(expectedIDs ...uint64) {
	t.Helper()
	set := t.GetState().WitnessSet
	var ids []uint64
	for _, member := range set.GetMembers() {
		ids = append(ids, member.Id)
	}
	require.ElementsMatch(t, expectedIDs, ids)
	require.False(t, witness.IsChanging(set))
}

func TestFirstSetFollowsTheFinalization(t *testing.T) {
	runTier(t, clusterversion.Version4, "abc", func(tier *testTier) {
		tier.requireMembers()
		require.True(tier, tier.hasLease())
		require.NoError(tier, tier.manager.CheckSet())
		tier.applyChange(func() { tier.version = clusterversion.Version5 })
		tier.requireMembers(1, 2, 3)
		require.True(tier, tier.hasLease())
	})
}

// runJoiningTier enables the witness set while only the first reportedCount storage nodes have reported a witness ID.
func runJoiningTier(t *testing.T, domains string, reportedCount int, test func(*testTier)) {
	runTier(t, clusterversion.Version4, domains, func(tier *testTier) {
		tier.applyChange(func() {
			for _, node := range tier.nodes[reportedCount:] {
				node.Report.WitnessId = 0
			}
			tier.version = clusterversion.Version5
		})
		test(tier)
	})
}

func TestNewClusterToleratesTheFailureOfTheFirstNodeWithAWitnessID(t *testing.T) {
	for _, reportedCount := range []int{1, 2} {
		runJoiningTier(t, "abc", reportedCount, func(tier *testTier) {
			tier.applyChange(func() {
				tier.nodes[0].IsLive = false
				tier.nodes[1].Report.WitnessId, tier.nodes[2].Report.WitnessId = 2, 3
			})
			require.True(tier, tier.hasLease())
			tier.requireMembers(2, 3)
		})
	}
}

func TestFirstSetWaitsOnlyForNodesThatItNeedsAndThatCanJoin(t *testing.T) {
	runJoiningTier(t, "abcd", 3, func(tier *testTier) { tier.requireMembers(1, 2, 3) })
	for _, excludeNode := range []func(*pb.NodeStatus){
		func(node *pb.NodeStatus) { node.IsLive = false },
		func(node *pb.NodeStatus) { node.Report.IsWitnessUnavailable = true },
		func(node *pb.NodeStatus) { node.State = pb.NodeState_NODE_STATE_DECOMMISSIONING },
	} {
		runJoiningTier(t, "abc", 2, func(tier *testTier) {
			tier.requireMembers()
			tier.applyChange(func() { excludeNode(tier.nodes[2]) })
			tier.requireMembers(1, 2)
		})
	}
}

// The former states may run behind a partition, and hold the fence of a recovery there.
func TestErasedMajorityStopsServiceUntilItIsNamedAsDestroyed(t *testing.T) {
	runTier(t, clusterversion.Version5, "abc", func(tier *testTier) {
		tier.applyChange(func() { tier.eraseNode(0) })
		tier.requireMembers(101, 2, 3)
		tier.applyChange(func() { tier.eraseNode(1); tier.eraseNode(2) })
		require.False(tier, tier.hasLease())
		require.Equal(tier, []string{"storage-1", "storage-2"}, tier.renewer.ListBlockingAddresses())
		tier.applyChange(func() { tier.nameDestroyed("storage-1") })
		require.False(tier, tier.hasLease())
		tier.applyChange(func() { tier.nameDestroyed("storage-1", "storage-2") })
		tier.applyChange(func() { tier.nameDestroyed() })
		tier.requireMembers(101, 102, 103)
		require.True(tier, tier.hasLease())
		require.NoError(tier, tier.manager.CheckSet())
	})
}

func TestErasedHalfStopsNoServiceButKeepsTheSet(t *testing.T) {
	runTier(t, clusterversion.Version5, "abcd", func(tier *testTier) {
		tier.applyChange(func() { tier.eraseNode(0); tier.eraseNode(1) })
		tier.startTerm()
		require.True(tier, tier.hasLease())
		tier.requireMembers(1, 2, 3, 4)
		require.ErrorContains(tier, tier.manager.CheckSet(), "storage-0, storage-1")

		tier.applyChange(func() { tier.nameDestroyed("storage-0", "storage-1") })
		tier.applyChange(func() { tier.nameDestroyed() })
		tier.requireMembers(101, 102, 3, 4)
		require.True(tier, tier.hasLease())
		require.NoError(tier, tier.manager.CheckSet())
	})
}

func TestLossOfADomainWithMostWitnessesStopsNoServiceButKeepsTheSet(t *testing.T) {
	runTier(t, clusterversion.Version5, "aaabc", func(tier *testTier) {
		require.Equal(tier, 2, tier.renewer.CountToleratedFailures(tier.listNodes()))
		tier.applyChange(func() {
			for _, node := range tier.nodes[:3] {
				node.IsLive, node.State = false, pb.NodeState_NODE_STATE_DECOMMISSIONING
			}
			tier.addNode("d")
		})
		tier.startTerm()
		require.True(tier, tier.hasLease())
		require.Zero(tier, tier.renewer.CountToleratedFailures(tier.listNodes()))
		require.False(tier, tier.renewer.HasQuorumWithout(tier.listNodes(), "storage-3"))
		tier.requireMembers(1, 2, 3, 4, 5)
		require.True(tier, tier.manager.IsWitness("storage-0"))
		require.ErrorContains(tier, tier.manager.CheckSet(), "storage-0, storage-1, storage-2")

		tier.applyChange(func() { tier.nameDestroyed("storage-0", "storage-1", "storage-2") })
		tier.requireMembers(4, 5, 6)
		require.False(tier, tier.manager.IsWitness("storage-0"))
	})
}

func TestNextTermFinishesAnInterruptedChangeAndKeepsItsFences(t *testing.T) {
	span := keys.SpaceObject.GetSpan()
	for exchangeLimit := range 12 {
		runTier(t, clusterversion.Version5, "abc", func(tier *testTier) {
			tier.applyChange(func() {
				tier.tables["storage-0"].MergeMark(witness.MakeFence(span, witness.GetNextRebuildEpoch(0)))
				tier.exchangeLimit = exchangeLimit
				tier.addNode("d")
			})
			require.True(tier, tier.hasLease())
			tier.endTerm()
			tier.exchangeLimit = -1
			tier.startTerm()
			tier.requireMembers(1, 2, 3, 4)
			require.Len(tier, tier.GetState().Fences, 1)
		})
	}
}

func TestSystemRangeThatHasLostTheSetAdoptsItFromTheWitnesses(t *testing.T) {
	runTier(t, clusterversion.Version5, "abc", func(tier *testTier) {
		archived := tier.GetState().WitnessSet
		tier.applyChange(func() { tier.addNode("d") })
		expected := tier.GetState().WitnessSet
		for _, set := range []*pb.WitnessSet{archived, nil} {
			tier.endTerm()
			tier.state.WitnessSet = set
			tier.startTerm()
			require.True(tier, tier.hasLease())
			require.Same(tier, expected, tier.GetState().WitnessSet)
		}
	})
}
