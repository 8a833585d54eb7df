package rangeplanner

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestLostStoreIsReplacedOnTheSameNodeAtOnce(t *testing.T) {
	s := newSimulation(t, 1, 3, 60)
	s.runUntilIdle()
	s.nodes[1].State = pb.NodeState_NODE_STATE_DRAINING
	s.wipeStore(s.nodes[1])
	s.runFor(15 * time.Second)
	s.requireFullReplication(3)
	require.Zero(t, s.getTotals(s.nodes[1]).leaderCount)
}

func TestDeadNodeIsReplacedAfterTheDelay(t *testing.T) {
	for repairDelay, expectedDelay := range map[time.Duration]time.Duration{time.Hour: 5 * time.Minute, 20 * time.Second: 20 * time.Second} {
		s := newSimulation(t, 2, 4, 40)
		s.settings.RepairDelayUs = repairDelay.Microseconds()
		s.runUntilIdle()
		replicaCount := s.getTotals(s.nodes[0]).replicaCount
		s.nodes[0].IsLive = false
		s.runFor(expectedDelay - time.Second)
		require.InDelta(t, replicaCount, s.getTotals(s.nodes[0]).replicaCount, 0)
		s.runFor(15 * time.Second)
		s.requireFullReplication(3)
	}
}

func TestDeadReplicaStaysWithoutAReplacement(t *testing.T) {
	s := newSimulation(t, 3, 3, 20)
	s.nodes[0].IsLive = false
	s.runFor(10 * time.Minute)
	require.Zero(t, s.moveCount)
	require.ErrorContains(t, s.getTopology().CheckDecommission("metadata-0"), "only 2 other metadata nodes")
	health := s.getTopology().AssessRange(s.ranges[1])
	require.Equal(t, RangeHealth{HasLeader: true, HasQuorum: true, Causes: []string{"metadata-0 is silent"}}, health)
	require.False(t, s.getTopology().AssessRange(s.ranges[1], s.nodes[1].Report.StoreId).HasQuorum)
}

func TestReplicaCountFollowsTheNodeCount(t *testing.T) {
	s := newSimulation(t, 4, 1, 150)
	for _, step := range []struct{ addedCount, replicaCount int }{{1, 1}, {1, 3}, {3, 3}, {1, 5}, {8, 5}} {
		s.addNodes(step.addedCount)
		s.runUntilIdle()
		s.requireFullReplication(step.replicaCount)
		s.requireEvenCounts()
	}
	for memberCount := 14; memberCount >= 3; memberCount-- {
		leaving := s.nodes[memberCount]
		require.NoError(t, s.getTopology().CheckDecommission(leaving.Report.Name))
		leaving.State = pb.NodeState_NODE_STATE_DECOMMISSIONING
		s.runUntilIdle()
		require.Zero(t, s.getTotals(leaving))
		s.requireFullReplication(map[bool]int{true: 5, false: 3}[memberCount >= 5])
	}
	require.Error(t, s.getTopology().CheckDecommission("metadata-0"))
}

func TestReplicasSpreadOverFailureDomains(t *testing.T) {
	for nodeCount, maxPerDomain := range map[int]int{6: 1, 12: 2} {
		s := newSimulation(t, 5, nodeCount, 200)
		for index, node := range s.nodes {
			node.Report.FailureDomain = fmt.Sprint("rack-", index%3)
		}
		s.runUntilIdle()
		topology := s.getTopology()
		for _, report := range s.ranges {
			counts := map[string]int{}
			for _, replica := range report.Location.Range.Replicas {
				domain := topology.byStoreID[replica.StoreId].Report.FailureDomain
				counts[domain]++
				require.LessOrEqual(t, counts[domain], maxPerDomain)
			}
		}
		s.requireEvenCounts()
	}
}

func TestDrainMovesLeadershipOnly(t *testing.T) {
	s := newSimulation(t, 6, 3, 90)
	s.runUntilIdle()
	drained := s.getTopology().byStoreID[s.ranges[0].Location.LeaderStoreId]
	drained.State = pb.NodeState_NODE_STATE_DRAINING
	s.runUntilIdle()
	require.Equal(t, nodeTotals{replicaCount: 90}, s.getTotals(drained))
	drained.State = pb.NodeState_NODE_STATE_ACTIVE
	s.runUntilIdle()
	s.requireEvenCounts()
}

func TestBlockedDecommissionNamesItsCause(t *testing.T) {
	s := newSimulation(t, 7, 4, 40)
	s.nodes[0].State, s.nodes[1].IsLive = pb.NodeState_NODE_STATE_DECOMMISSIONING, false
	s.runFor(time.Minute)
	progress := &pb.NodeProgress{}
	s.planner.FillProgress(s.getTopology(), s.nodes[0], progress)
	require.NotZero(t, progress.RemainingReplicaCount)
	require.Contains(t, progress.BlockingCause, "add a metadata node")

	s.nodes[1].IsLive = true
	s.runUntilIdle()
	progress = &pb.NodeProgress{}
	s.planner.FillProgress(s.getTopology(), s.nodes[0], progress)
	require.Zero(t, progress.SizeVT())
}

func TestLoadIsEvenedOutWithoutThrashing(t *testing.T) {
	for _, size := range []struct{ nodeCount, rangeCount, busyCount int }{{3, 14, 12}, {3, 300, 30}, {15, 1500, 300}} {
		s := newSimulation(t, 8, size.nodeCount, size.rangeCount)
		s.runUntilIdle()
		// Ranges of the first third of the nodes are several times busier than the others.
		rates := make([]float64, size.rangeCount)
		for index := 1; index <= size.busyCount; index++ {
			rates[index] = 500 + 500*s.random.Float64()
			if int(s.ranges[index].Location.LeaderStoreId) <= size.nodeCount/3 {
				rates[index] *= 3
			}
		}
		runWithNoise := func(seconds int) {
			for range seconds {
				for index := 1; index <= size.busyCount; index++ {
					s.updateRange(index, func(report *pb.RangeReport) {
						report.RequestsPerSecond = uint32(rates[index] * (0.9 + 0.2*s.random.Float64()))
					})
				}
				s.runFor(time.Second)
			}
		}
		runWithNoise(20)
		s.requireEven(func(totals nodeTotals) float64 { return totals.leaderLoad })
		s.requireEvenCounts()
		runWithNoise(100)
		changeCount := s.moveCount + s.transferCount
		runWithNoise(200)
		require.LessOrEqual(t, s.moveCount+s.transferCount-changeCount, 2, "size %v", size)
	}
}

// Each of 1,000 clients stays on one range for 10 s on average, so the rates have slow noise around constant means.
func TestConstantLoadSpreadsQuicklyAndSettles(t *testing.T) {
	for seed := range uint64(4) {
		const rangeCount, clientCount, clientRate = 60, 1000, 100
		s := newSimulation(t, seed, 15, rangeCount+1)
		s.runUntilIdle()
		zipf := rand.NewZipf(s.random, 1.1, 20, rangeCount-1)
		rangeIndexes := make([]uint64, clientCount)
		runWithLoad := func(seconds int) {
			for range seconds {
				rates := make([]uint32, rangeCount+1)
				for client := range rangeIndexes {
					if rangeIndexes[client] == 0 || s.random.IntN(10) == 0 {
						rangeIndexes[client] = 1 + zipf.Uint64()
					}
					rates[rangeIndexes[client]] += clientRate
				}
				for index, rate := range rates {
					s.updateRange(index, func(report *pb.RangeReport) { report.RequestsPerSecond = rate })
				}
				s.runFor(time.Second)
			}
		}
		runWithLoad(5)
		for _, node := range s.nodes {
			require.Less(t, s.getTotals(node).leaderLoad, 1.5*clientCount*clientRate/15, "seed %d", seed)
		}
		runWithLoad(115)
		changeCount := s.moveCount + s.transferCount
		runWithLoad(180)
		require.LessOrEqual(t, s.moveCount+s.transferCount-changeCount, 6, "seed %d", seed)

		// The clients finish at different times, and each leader's rate then decays.
		changeCount = s.moveCount + s.transferCount
		for step := range 60 {
			for index := range min(10*step, len(s.ranges)) {
				s.updateRange(index, func(report *pb.RangeReport) { report.RequestsPerSecond = report.RequestsPerSecond * 3 / 4 })
			}
			s.runFor(simulationStep)
		}
		require.Equal(t, changeCount, s.moveCount+s.transferCount, "seed %d", seed)
	}
}

func TestLargeClusterGetsRangesForAllNodesBeforeAnyLoad(t *testing.T) {
	for nodeCount, expectedRangeCount := range map[int]int{largeClusterSize - 1: 1, largeClusterSize: 16, 15: 32} {
		s := newSimulation(t, 13, nodeCount, 2)
		descriptor, span := s.ranges[1].Location.Range, keys.SpaceObject.GetSpan()
		descriptor.StartKey, descriptor.EndKey = span.Start, span.End
		require.Less(t, s.runUntilIdle(), 30*time.Second)
		require.Len(t, s.ranges[1:], expectedRangeCount)
		s.requireEvenCounts()
	}
}

func TestRandomFailuresEndInABalancedCluster(t *testing.T) {
	for seed := range uint64(12) {
		s := newSimulation(t, seed, 4+int(seed%6), 150)
		s.settings.RepairDelayUs, s.failurePercent = (10 * time.Second).Microseconds(), 20
		for range 12 {
			node := s.nodes[s.random.IntN(len(s.nodes))]
			switch s.random.IntN(5) {
			case 0:
				s.addNodes(1)
			case 1:
				s.wipeStore(node)
				s.runUntilIdle()
			case 2:
				node.IsLive = false
				s.runFor(time.Duration(s.random.IntN(20)) * time.Second)
				node.IsLive = true
			case 3:
				if s.getTopology().CheckDecommission(node.Report.Name) == nil {
					node.State = pb.NodeState_NODE_STATE_DECOMMISSIONING
				}
			case 4:
				s.failOverController()
			}
			s.runFor(time.Duration(s.random.IntN(12)) * simulationStep)
		}
		s.runUntilIdle()
		topology := s.getTopology()
		for _, report := range s.ranges {
			require.Empty(t, topology.AssessRange(report).Causes, "seed %d", seed)
			for _, replica := range report.Location.Range.Replicas {
				require.Equal(t, pb.ReplicaRole_REPLICA_ROLE_VOTER, replica.Role)
				require.False(t, IsLeaving(topology.byStoreID[replica.StoreId]))
			}
		}
		s.requireEvenCounts()
	}
}

func TestElectionIsNotAnOutageUnlessItLasts(t *testing.T) {
	s := newSimulation(t, 12, 3, 1)
	s.updateRange(0, func(report *pb.RangeReport) { report.Location.LeaderStoreId = 0 })
	for _, now := range []time.Duration{0, time.Second, electionDuration} {
		s.planner.PlanChanges(s.getTopology(), now, true)
		require.Equal(t, now == electionDuration, s.planner.IsUnavailable(s.ranges[0], s.getTopology().AssessRange(s.ranges[0])))
	}
}

func TestConcurrencyIsBoundedPerStore(t *testing.T) {
	s := newSimulation(t, 9, 3, 500)
	s.runUntilIdle()
	s.wipeStore(s.nodes[0])
	s.electLeaders(s.getTopology())
	weight := 0
	for range 3 {
		for _, change := range s.planner.PlanChanges(s.getTopology(), s.now, true) {
			weight += change.weight
		}
	}
	require.Equal(t, repairWeightLimit, weight)
}

func TestChangeIsAbandonedWhenItsTargetFallsSilent(t *testing.T) {
	s := newSimulation(t, 10, 3, 1)
	follower := s.getTopology().byStoreID[s.ranges[0].Location.Range.Replicas[1].StoreId]
	s.wipeStore(follower)
	changes := s.planner.PlanChanges(s.getTopology(), 0, true)
	require.Len(t, changes, 1)
	follower.IsLive = false
	require.Empty(t, s.planner.PlanChanges(s.getTopology(), time.Second, true))
	select {
	case <-changes[0].Abandoned:
	default:
		t.Fatal("the change was not abandoned")
	}
}

func BenchmarkPlanChanges(b *testing.B) {
	for _, nodeCount := range []int{15, 200, 1000} {
		for _, state := range []string{"unbalanced", "balanced"} {
			b.Run(fmt.Sprintf("nodes=%d/%s", nodeCount, state), func(b *testing.B) {
				s := newSimulation(b, 11, nodeCount, 15_000)
				for index := range s.ranges {
					s.ranges[index].RequestsPerSecond = s.random.Uint32N(100)
				}
				if state == "balanced" {
					b.Logf("balanced after %v, %d moves and %d transfers", s.runUntilIdle(), s.moveCount, s.transferCount)
					s.requireEvenCounts()
				}
				for b.Loop() {
					s.now += time.Minute
					for _, change := range s.planner.PlanChanges(s.getTopology(), s.now, true) {
						s.planner.FinishChange(change, nil, s.now)
					}
				}
			})
		}
	}
}

func TestFormerHostsCanBeDecommissionedAfterARecoveryOntoFewer(t *testing.T) {
	for _, counts := range []struct{ former, current int }{{5, 3}, {5, 4}, {7, 3}} {
		s := newSimulation(t, 3, counts.current, 20)
		s.addNodes(counts.former)
		formerNodes := s.nodes[counts.current:]
		for _, node := range formerNodes {
			node.IsLive = false
		}
		require.ErrorContains(t, s.getTopology().CheckDecommission("metadata-0"), "ranges need 5 replicas")
		for _, node := range formerNodes {
			require.NoError(t, s.getTopology().CheckDecommission(node.Report.Name))
			node.State = pb.NodeState_NODE_STATE_DECOMMISSIONED
		}
		s.runUntilIdle()
		s.requireFullReplication(3)
	}
}
