package rebuild

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

// exchangeState returns the stamp of the witness at address after it has synced set, which may be nil.
func (c *testCluster) exchangeState(address string, set *pb.WitnessSet) *pb.WitnessStamp {
	request := &pb.WitnessExchange{State: &pb.WitnessState{Stamp: &pb.WitnessStamp{Set: set}}}
	state, err := witness.ExchangeState.Call(c.Context(), c.services[0].Client, address, request)
	require.NoError(c, err)
	return state.Stamp
}

// makeWitnessSet returns the set of all witnesses. They do not know it yet.
func (c *testCluster) makeWitnessSet() *pb.WitnessSet {
	set := &pb.WitnessSet{Version: 2}
	for _, address := range c.options.StorageAddresses {
		c.exchangeState(address, &pb.WitnessSet{Version: 1}) // The ID is durable afterward.
		set.Members = append(set.Members, &pb.WitnessMember{Address: address, Id: c.exchangeState(address, nil).WitnessId})
	}
	return set
}

func (c *testCluster) requireNoFence() {
	response, err := witness.StoreFences.Call(c.Context(), c.services[0].Client, c.options.StorageAddresses[0], &pb.FenceRequest{})
	require.NoError(c, err)
	require.Zero(c, response.HighestEpoch)
}

// The skipped tier could obtain a lease from the absent witness and from one that is restored later.
func TestRoundThatSkipsMetadataNodesFencesOneWitnessBeyondAMajority(t *testing.T) {
	c := startCluster(t, 1)
	set, absentAddress := c.makeWitnessSet(), c.options.StorageAddresses[2]
	c.exchangeState(c.options.StorageAddresses[0], set)
	c.stopWitnesses[2]()
	c.options.SkipsMetadataNodes = true
	_, err := c.fenceSpans(keys.GetFullSpan())
	require.ErrorIs(t, err, ErrUnfencedQuorum)
	require.ErrorContains(t, err, absentAddress)
	c.requireNoFence()

	c.options.DestroyedAddresses = []string{absentAddress}
	_, err = c.fenceSpans(keys.GetFullSpan())
	require.NoError(t, err)
	require.True(t, set.EqualVT(c.services[0].Store.GetBoot().GetWitnessSet()))
}

// The former metadata nodes could run behind a partition, although all their addresses answer.
func TestRoundOnNewHostsFencesOneWitnessBeyondAMajority(t *testing.T) {
	c := startCluster(t, 1)
	c.exchangeState(c.options.StorageAddresses[0], c.makeWitnessSet())
	c.stopWitnesses[2]()
	c.hasNewHosts.Store(true)
	_, err := c.fenceSpans(keys.GetFullSpan())
	require.ErrorIs(t, err, ErrUnfencedQuorum)
	c.requireNoFence()

	c.hasNewHosts.Store(false)
	_, err = c.fenceSpans(keys.GetFullSpan())
	require.NoError(t, err)
}

// The hosts have the marks of earlier boots. A later one ran elsewhere, and only one witness knows it.
func TestRoundAfterAFailbackFencesOneWitnessBeyondAMajority(t *testing.T) {
	for name, later := range map[string]*pb.BootEntry{
		"moved disk": {StoreId: formerStoreID, Number: 2, BootId: 2},
		"new disk":   {StoreId: formerStoreID + 1, Number: 1, BootId: 2},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1)
			c.exchangeState(c.options.StorageAddresses[0], c.makeWitnessSet())
			c.registerBoot(c.options.StorageAddresses[1], later)
			c.stopWitnesses[2]()
			_, err := c.fenceSpans(keys.GetFullSpan())
			require.ErrorIs(t, err, ErrUnfencedQuorum)
			c.requireNoFence()
		})
	}
}

// Most storage nodes answer, but one is no member and one has another state. No rebuilt range could resume.
func TestRoundChecksTheWitnessSetBeforeItFences(t *testing.T) {
	c := startCluster(t, 1)
	set, addresses := c.makeWitnessSet(), c.options.StorageAddresses
	set.Members = set.Members[:2]
	set.Members[1].Id++
	c.exchangeState(addresses[2], set)
	_, err := c.fenceSpans(keys.GetFullSpan())
	require.ErrorContains(t, err, addresses[1])
	c.requireNoFence()

	c.options.DestroyedAddresses = addresses[1:2]
	round, err := c.fenceSpans(keys.GetFullSpan())
	require.NoError(t, err)
	require.Greater(t, round.Epoch, minSkippedEpochCount*witness.GetNextRebuildEpoch(0))
	require.NotZero(t, round.LeaseExpiry)
}

func TestRoundCopiesReservedDatesToEveryFencedWitness(t *testing.T) {
	c := startCluster(t, 1)
	grantLease := func(address string, dates *pb.DateLedger) *pb.DateLedger {
		grant, err := witness.GrantLease.Call(c.Context(), c.services[0].Client, address, &pb.TierLeaseRequest{Dates: dates})
		require.NoError(t, err)
		return grant.Dates
	}
	reserved := &pb.DateLedger{Issued: []*pb.DateInterval{{FirstSecond: 10, LastSecond: 20}}}
	grantLease(c.options.StorageAddresses[0], reserved)
	_, err := c.fenceSpans(keys.GetFullSpan())
	require.NoError(t, err)
	for _, address := range c.options.StorageAddresses {
		require.True(t, reserved.EqualVT(grantLease(address, nil)), address)
	}
}
