package lease

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

func TestRoundSendsTheSetOnlyToWitnessesThatLackIt(t *testing.T) {
	runTier(t, clusterversion.Version5, strings.Repeat("abcde", 10), func(tier *testTier) {
		set := tier.GetState().WitnessSet
		require.Len(t, set.Members, witness.MaxCount)
		var callCount, setCount atomic.Int64
		tier.renewer.grantLease = func(ctx context.Context, address string, request *pb.TierLeaseRequest) (*pb.TierLease, error) {
			grant, err := tier.grantLease(ctx, address, request)
			if callCount.Add(1); request.WitnessSet != nil || grant.GetStamp().GetSet() != nil {
				setCount.Add(1)
			}
			return grant, err
		}
		runRound := func(expectedSetCount int64) {
			callCount.Store(0)
			setCount.Store(0)
			require.NoError(t, tier.renewer.renewTierLease(tier.ctx))
			synctest.Wait()
			require.NoError(t, tier.renewer.CheckLastRenewal())
			require.Equal(t, []int64{witness.MaxCount + expectedSetCount, expectedSetCount}, []int64{callCount.Load(), setCount.Load()})
		}
		runRound(0)

		// These states are old images from before the first set.
		for _, member := range set.Members[:20] {
			tier.tables[member.Address] = &witness.Table{ID: member.Id}
		}
		runRound(20)
		runRound(0)

		newer := set.CloneVT()
		newer.Version++
		for _, member := range set.Members[:20] {
			tier.tables[member.Address].AdoptSet(newer)
		}
		require.NoError(t, tier.renewer.renewTierLease(tier.ctx))
		require.Equal(t, newer.Version, tier.renewer.GetWitnessSet().Version)
	})
}

func TestRoundSizeIsIndependentOfTheNodeCount(t *testing.T) {
	const maxSizePerWitness = 1 << 10
	runTier(t, clusterversion.Version5, strings.Repeat("abcdefghij", 100), func(tier *testTier) {
		var callCount, totalSize atomic.Int64
		tier.renewer.grantLease = func(ctx context.Context, address string, request *pb.TierLeaseRequest) (*pb.TierLease, error) {
			grant, err := tier.grantLease(ctx, address, request)
			callCount.Add(1)
			totalSize.Add(int64(request.SizeVT() + grant.SizeVT()))
			return grant, err
		}
		require.NoError(t, tier.renewer.renewTierLease(tier.ctx))
		synctest.Wait()
		require.EqualValues(t, witness.MaxCount, callCount.Load())
		t.Logf("%d bytes per witness", totalSize.Load()/witness.MaxCount)
		require.Less(t, totalSize.Load(), int64(witness.MaxCount*maxSizePerWitness))
	})
}

// Before the first witness set, each registration needs a round of its own.
func TestQueuedRegistrationsDoNotDelayTheFirstWitnessSet(t *testing.T) {
	const registrationCount, commitDuration = 1000, 100 * time.Millisecond
	runTier(t, clusterversion.Version4, "abc", func(tier *testTier) {
		startedAt := time.Now()
		var registrations sync.WaitGroup
		for range registrationCount {
			registrations.Go(func() {
				keepRecords := func(records []*pb.NodeRecord) []*pb.NodeRecord { return records }
				assert.NoError(t, tier.renewer.ChangeStorageSet(tier.ctx, keepRecords, func() error { time.Sleep(commitDuration); return nil }))
			})
		}
		synctest.Wait()
		tier.mutex.Lock()
		tier.version = clusterversion.Version5
		tier.mutex.Unlock()
		registrations.Wait()
		require.NotNil(t, tier.GetState().WitnessSet)
		require.Less(t, time.Since(startedAt), 20*commitDuration)
	})
}
