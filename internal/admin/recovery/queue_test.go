package recovery

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

// countFirstNodeRebuilds returns how many of 120 ranges the first of 6 nodes builds. It is a target of 60 and, with hasSurvivors,
// the source of 20. The other nodes take 1 s for a range.
func countFirstNodeRebuilds(t *testing.T, hasSurvivors bool, firstNodeDelay time.Duration, firstNodeError error) (count int) {
	const nodeCount, rangeCount = 6, 120
	var stores []*pb.StoreInventory
	for index := range nodeCount {
		stores = append(stores, &pb.StoreInventory{Identity: &pb.StoreIdentity{Address: fmt.Sprint(index)}})
	}
	var requests []*pb.RebuildRequest
	for index := range rangeCount {
		request := &pb.RebuildRequest{Plan: &pb.RangePlan{Source: &pb.RebuildSource{}},
			Targets: []*pb.StoreInventory{stores[index%nodeCount], stores[(index+1)%nodeCount], stores[(index+2)%nodeCount]}}
		if hasSurvivors {
			request.Plan.Source.Address = request.Targets[0].Identity.Address
		}
		requests = append(requests, request)
	}
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		isExecuted := map[*pb.RebuildRequest]bool{}
		startRebuilds(stores, requests, func(address string, request *pb.RebuildRequest) (err error) {
			delay := time.Second
			mutex.Lock()
			assert.False(t, isExecuted[request], "a request is executed twice")
			if isExecuted[request] = true; address == stores[0].Identity.Address {
				count, delay, err = count+1, firstNodeDelay, firstNodeError
			}
			mutex.Unlock()
			time.Sleep(delay)
			return err
		})
		time.Sleep(time.Hour)
		synctest.Wait()
		require.Len(t, isExecuted, rangeCount)
	})
	return count
}

func TestSlowNodeBuildsFewerRanges(t *testing.T) {
	require.Equal(t, rebuildsPerNode, countFirstNodeRebuilds(t, false, time.Minute, nil))
}

func TestSurvivingReplicaIsBuiltOnItsNode(t *testing.T) {
	require.Equal(t, 20, countFirstNodeRebuilds(t, true, time.Minute, nil))
	require.Equal(t, 20, countFirstNodeRebuilds(t, true, time.Millisecond, nil))
}

func TestOnlySucceedingNodeBuildsRangesOfOtherTargets(t *testing.T) {
	require.Greater(t, countFirstNodeRebuilds(t, false, time.Millisecond, nil), 60)
	require.LessOrEqual(t, countFirstNodeRebuilds(t, false, time.Millisecond, rpc.ErrUnreachable), 60)
}
