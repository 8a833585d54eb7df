package replica

import (
	"fmt"
	"testing"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/slownode"
)

func (c *testCluster) excludeNodes(nodes ...*testNode) {
	var exclusions []*pb.Exclusion
	for _, n := range nodes {
		exclusions = append(exclusions, &pb.Exclusion{Address: n.address})
	}
	for _, s := range c.getStores() {
		s.SetExclusions(slownode.NewSet(exclusions))
	}
}

// waitForLeaders waits until observer knows a leader that isExpected accepts for every range.
func (c *testCluster) waitForLeaders(observer *testNode, isExpected func(storeID uint64) bool) {
	waitUntil(c.t, func() error {
		for _, report := range observer.getStore().ListReplicas() {
			if leader := report.Location.LeaderStoreId; leader == 0 || !isExpected(leader) {
				return fmt.Errorf("range %x has leader %x", report.Location.Range.RangeId, leader)
			}
		}
		return nil
	})
}

func TestExcludedStoresLeadOnlyIfNoOtherCan(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		c := startTestCluster(t, 3, 12)
		c.waitForConvergence()
		for _, index := range []int{0, 1} {
			remaining := c.nodes[index]
			c.excludeNodes(c.nodes[(index+1)%3], c.nodes[(index+2)%3])
			c.waitForLeaders(remaining, func(storeID uint64) bool { return storeID == remaining.getStore().storeID })
		}
		c.nodes[1].stopStore()
		c.waitForLeaders(c.nodes[0], func(storeID uint64) bool { return storeID != c.nodes[1].getStore().storeID })
	})
}
