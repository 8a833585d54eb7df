package volumeplanner

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const fullUsedBytes = simulatedCapacity * 96 / 100

// addRack adds nodeCount nodes of one domain, and returns their indexes.
func (s *simulator) addRack(domain string, nodeCount int) (indexes []int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for range nodeCount {
		n := &simulatedNode{address: fmt.Sprintf("storage-%d", len(s.nodes)), domain: domain, bootID: 1, isLive: true}
		s.replaceDisks(n, 1)
		indexes, s.nodes, s.byAddress[n.address] = append(indexes, len(s.nodes)), append(s.nodes, n), n
	}
	return indexes
}

func (s *simulator) addRacks(nodeCounts ...int) (racks [][]int) {
	for index, nodeCount := range nodeCounts {
		racks = append(racks, s.addRack(fmt.Sprint("rack-", index), nodeCount))
	}
	return racks
}

func (s *simulator) setState(state pb.NodeState, indexes ...int) {
	for _, index := range indexes {
		s.changeNode(index, func(n *simulatedNode) { n.state = state })
	}
}

func (s *simulator) setUsedBytes(usedBytes int64, indexes ...int) {
	for _, index := range indexes {
		s.changeNode(index, func(n *simulatedNode) {
			for _, d := range n.disks {
				d.usedBytes = usedBytes
			}
		})
	}
}

func (s *simulator) setCode(dataCount, parityCount uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.settings = s.settings.CloneVT()
	s.settings.ErasureCode = &pb.RedundancyCode{DataCount: dataCount, ParityCount: parityCount}
}

// addCodedVolume is addSealedVolume for a code with dataCount data shards.
func (s *simulator) addCodedVolume(dataCount int, nodeIndexes ...int) {
	id := s.addSealedVolume(1<<30, nodeIndexes...)
	s.records[id].Code = &pb.RedundancyCode{DataCount: uint32(dataCount), ParityCount: uint32(len(nodeIndexes) - dataCount)}
}

// listOfferedVolumes returns the volumes that the gateways of all live nodes get.
func (s *simulator) listOfferedVolumes() (records []*pb.Volume) {
	for index, n := range s.nodes {
		if n.isLive {
			volumes := s.getVolumes(index)
			records = slices.Concat(records, volumes.Replicated, volumes.Coded)
		}
	}
	return records
}

func (n *simulatedNode) getDomain() string { return cmp.Or(n.domain, n.address) }

func (n *simulatedNode) isFull() bool {
	return !slices.ContainsFunc(slices.Collect(maps.Values(n.disks)), func(d *simulatedDisk) bool { return d.usedBytes < fullUsedBytes })
}

func (n *simulatedNode) isInService() bool {
	return n.state == pb.NodeState_NODE_STATE_ACTIVE || n.state == pb.NodeState_NODE_STATE_DRAINING
}

func (s *simulator) countByDomain(record *pb.Volume) map[string]int {
	counts := map[string]int{}
	for address := range getAddresses(record) {
		counts[s.byAddress[address].getDomain()]++
	}
	return counts
}

// dependsOnOneDomain reports whether too few members remain after the loss of some domain.
func (s *simulator) dependsOnOneDomain(record *pb.Volume) bool {
	return len(record.Members) > 0 &&
		len(getAddresses(record))-slices.Max(slices.Collect(maps.Values(s.countByDomain(record)))) < int(record.Code.DataCount)
}

// canSpread reports whether the live nodes allow a placement of record that is not exposed.
func (s *simulator) canSpread(record *pb.Volume) bool {
	counts, placedCount := map[string]int{}, 0
	for _, n := range s.nodes {
		isUsable := n.isLive && n.isInService() && (!n.isFull() || getAddresses(record)[n.address])
		if isUsable && counts[n.getDomain()] < len(record.Members)-int(record.Code.DataCount) {
			counts[n.getDomain()]++
			placedCount++
		}
	}
	return placedCount >= len(record.Members)
}

func (s *simulator) requireNoExposure(records []*pb.Volume) {
	s.t.Helper()
	require.NotEmpty(s.t, records)
	for _, record := range records {
		require.False(s.t, s.dependsOnOneDomain(record),
			"volume %d with code %v: %v", record.Id, record.Code, s.countByDomain(record))
	}
}

func (s *simulator) listAllRecords() []*pb.Volume {
	return s.listRecords(func(*pb.Volume) bool { return true })
}

// requireSteadyState checks that the cluster becomes healthy, and then opens and moves nothing.
func (s *simulator) requireSteadyState() {
	s.t.Helper()
	advanceTime(time.Minute)
	s.requireFullRedundancy()
	s.takeRepairs()
	open := s.listOpenRecords()
	advanceTime(30 * time.Second)
	require.Empty(s.t, s.takeRepairs())
	require.Equal(s.t, open, s.listOpenRecords())
}

func TestVolumesAreSpreadWhenRacksStartOneAfterAnother(t *testing.T) {
	runSimulation(t, 0, 1, func(s *simulator) {
		s.startPlanner()
		for index := range 5 {
			s.addRack(fmt.Sprint("rack-", index), 4)
			if index == 2 {
				status := s.planner.GetStatus()
				require.NotZero(t, status.MisplacedCount, "the status must not lag behind the heartbeats")
				require.GreaterOrEqual(t, status.DegradedCount, status.MisplacedCount)
			}
			advanceTime(2 * time.Second)
		}
		s.requireSteadyState()
		s.requireNoExposure(s.listAllRecords())
	})
}

func TestNewVolumesSurviveARackWhileAnotherTakesNoMembers(t *testing.T) {
	for name, removeRack := range map[string]func(*simulator, []int){
		"offline": func(s *simulator, rack []int) {
			for _, index := range rack {
				s.stopNode(index)
			}
		},
		"drained": func(s *simulator, rack []int) { s.setState(pb.NodeState_NODE_STATE_DRAINING, rack...) },
		"full":    func(s *simulator, rack []int) { s.setUsedBytes(fullUsedBytes, rack...) },
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 0, 1, func(s *simulator) {
				racks := s.addRacks(4, 4, 4)
				s.startPlanner()
				removeRack(s, racks[2])
				advanceTime(5 * time.Second)
				s.requireNoExposure(s.listOfferedVolumes())
				require.Equal(t, "3+3", formatCode(s.getVolumes(0).Coded[0]))

				s.setState(pb.NodeState_NODE_STATE_ACTIVE, racks[2]...)
				s.setUsedBytes(0, racks[2]...)
				for _, index := range racks[2] {
					s.restartNode(index)
				}
				s.requireSteadyState()
				s.requireNoExposure(s.listAllRecords())
				require.Equal(t, "4+3", formatCode(s.getVolumes(0).Coded[0]))
			})
		})
	}
}

func TestDrainingOneOfTwoRacksLeavesNoVolumeMisplaced(t *testing.T) {
	runSimulation(t, 0, 1, func(s *simulator) {
		racks := s.addRacks(5, 3)
		s.startPlanner()
		s.setState(pb.NodeState_NODE_STATE_DRAINING, racks[1]...)
		s.requireSteadyState()
		s.requireNoExposure(s.listOfferedVolumes())
	})
}

func formatCode(record *pb.Volume) string {
	return fmt.Sprintf("%d+%d", record.Code.DataCount, record.Code.ParityCount)
}

func TestUnequalRacksGetNoExposedVolume(t *testing.T) {
	for _, sizes := range [][]int{{10, 3, 1}, {6, 1, 1}, {3, 3, 2}, {20, 2, 2}, {5, 1}} {
		t.Run(fmt.Sprint(sizes), func(t *testing.T) {
			runSimulation(t, 0, 1, func(s *simulator) {
				s.addRacks(sizes...)
				s.startPlanner()
				s.requireSteadyState()
				s.requireNoExposure(s.listAllRecords())
			})
		})
	}
}

func TestStoredVolumesAreSpreadWithTheFewestMoves(t *testing.T) {
	runSimulation(t, 0, 1, func(s *simulator) {
		racks := s.addRacks(4, 4, 4)
		// Every node has the same fill, so that only the failure domains cause moves.
		for index := range 12 {
			s.addCodedVolume(4, slices.Concat(racks[index%3], slices.Delete(slices.Clone(racks[(index+1)%3]), index%4, index%4+1))...)
		}
		s.setUsedBytes(fullUsedBytes, slices.Concat(racks...)...)
		s.startPlanner()
		status := s.planner.GetStatus()
		require.Zero(t, status.DegradedCount, "full disks allow no better placement")
		require.EqualValues(t, 12, status.ExposedCount)

		s.setUsedBytes(0, slices.Concat(racks...)...)
		require.EqualValues(t, 12, s.planner.GetStatus().DegradedCount)
		advanceTime(time.Second)
		require.Len(t, s.takeRepairs(), 12)
		s.requireSteadyState()
		s.requireNoExposure(s.listAllRecords())
	})
}

func TestVolumesThatCannotBeProtectedAreReportedAndStay(t *testing.T) {
	runSimulation(t, 0, 1, func(s *simulator) {
		s.addRacks(4, 4)
		s.startPlanner()
		s.requireSteadyState()
		require.EqualValues(t, len(s.listRecords(s.dependsOnOneDomain)), s.planner.GetStatus().ExposedCount)
		require.NotZero(t, s.planner.GetStatus().ExposedCount)
	})
}

func TestStatusNamesTheDomainsThatAStoredCodeNeeds(t *testing.T) {
	runSimulation(t, 0, 1, func(s *simulator) {
		s.addRacks(4, 4, 4)
		s.records[s.addSealedVolume(1, 0, 1, 2, 4, 5, 6, 8, 9)].Code = &pb.RedundancyCode{DataCount: 6, ParityCount: 2}
		s.startPlanner()
		s.requireSteadyState()
		require.Equal(t, []string{
			"the stored code 6+2 needs 8 storage nodes with free space in at least 4 failure domains, counting at most 2 in each; 6 count now",
		}, s.planner.GetStatus().ExposureCauses)

		for _, index := range []int{3, 7} {
			s.changeNode(index, func(n *simulatedNode) { n.domain = "fourth" })
		}
		s.requireSteadyState()
		require.Zero(t, s.planner.GetStatus().ExposedCount)
		require.Empty(t, s.planner.GetStatus().ExposureCauses)
	})
}

func TestVolumesFollowAChangeOfFailureDomain(t *testing.T) {
	runSimulation(t, 12, 1, func(s *simulator) {
		s.addRandomVolumes(100, 1)
		s.startPlanner()
		for index := range s.nodes {
			s.changeNode(index, func(n *simulatedNode) { n.domain = fmt.Sprint("rack-", index%3) })
		}
		require.NotZero(t, s.planner.GetStatus().MisplacedCount)
		s.requireSteadyState()
		s.requireNoExposure(s.listAllRecords())
	})
}

func TestOfflineNodeKeepsItsDomainAcrossControllerFailover(t *testing.T) {
	runSimulation(t, 0, 1, func(s *simulator) {
		s.addRacks(3, 1)
		s.addSealedVolume(1, 0, 1, 2)
		s.changeNode(0, func(n *simulatedNode) { n.isLive, n.isUnreportedInTerm = false, true })
		s.startPlanner()
		advanceTime(2 * firstReportTimeout)
		require.EqualValues(t, 1, s.planner.GetStatus().ExposedCount)
	})
}

func TestGatewayThatAvoidsRacksDoesNotWeakenTheOthers(t *testing.T) {
	runSimulation(t, 0, 1, func(s *simulator) {
		s.addRacks(5, 2, 2)
		s.startPlanner()
		avoided := []string{"storage-5", "storage-6", "storage-7", "storage-8"}
		first := s.getVolumes(0, avoided...)
		require.Len(t, getAddresses(first.Replicated[0]), 4)
		for range 20 {
			advanceTime(time.Second)
			require.True(t, first.EqualVT(s.getVolumes(0, avoided...)), "the volume stays open while the gateway needs it")
			require.NotZero(t, s.planner.GetStatus().DegradedCount)
			s.requireNoExposure(s.listOfferedVolumes())
		}
		s.requireSteadyState()
		s.requireNoExposure(s.listAllRecords())
	})
}

func TestDrainingNeverLowersTheCopies(t *testing.T) {
	runSimulation(t, 4, 1, func(s *simulator) {
		s.startPlanner()
		for drainedCount := 1; drainedCount <= 4; drainedCount++ {
			s.setState(pb.NodeState_NODE_STATE_DRAINING, 4-drainedCount)
			s.requireSteadyState()
			for _, record := range s.listOfferedVolumes() {
				require.Len(t, getAddresses(record), baseCopyCount)
				for _, n := range s.nodes[:4-drainedCount] {
					require.True(t, getAddresses(record)[n.address], "%s is active and must come before the drained nodes", n.address)
				}
			}
		}
		s.setState(pb.NodeState_NODE_STATE_ACTIVE, 0, 1, 2)
		s.requireSteadyState()
		require.Zero(t, countMembersByAddress(s.listOpenRecords())["storage-3"])
	})
}

func TestFullNodeNeverLowersTheCopiesOfAGatewayThatAvoidsAnother(t *testing.T) {
	runSimulation(t, 4, 1, func(s *simulator) {
		s.setUsedBytes(fullUsedBytes, 3)
		s.startPlanner()
		advanceTime(2 * topologySettleTime)
		for _, record := range s.getVolumes(0, "storage-1").Replicated {
			require.Len(t, getAddresses(record), baseCopyCount)
		}
	})
}

func TestDecommissionDoesNotCountDeadOrFullNodes(t *testing.T) {
	runSimulation(t, 4, 1, func(s *simulator) {
		s.addRandomVolumes(20, 1)
		s.startPlanner()
		s.stopNode(3)
		require.ErrorContains(t, s.planner.CheckDecommission("storage-0"), "need 3 storage nodes, and 2 would remain")
		require.NoError(t, s.planner.CheckDecommission("storage-3"))
		s.restartNode(3)
		s.setUsedBytes(fullUsedBytes, 3)
		require.ErrorContains(t, s.planner.CheckDecommission("storage-0"), "no live storage node with free space")
	})
}

func TestStalledDecommissionDoesNotBlockRepair(t *testing.T) {
	runSimulation(t, 4, 1, func(s *simulator) {
		s.addRandomVolumes(40, 1)
		s.startPlanner()
		s.setState(pb.NodeState_NODE_STATE_DECOMMISSIONING, 0)
		s.stopNode(3)
		advanceTime(simulatedDelay + time.Minute)
		require.Zero(t, s.planner.GetStatus().DegradedCount)
		require.ErrorContains(t, s.planner.CheckRemoval("storage-0"), "is blocked")
		s.addNode(1)
		s.requireSteadyState()
		require.NoError(t, s.planner.CheckRemoval("storage-0"))
	})
}

func TestDecommissionKeepsTheSurvivalOfARack(t *testing.T) {
	runSimulation(t, 0, 1, func(s *simulator) {
		s.addRacks(5, 2, 2)
		s.startPlanner()
		require.ErrorContains(t, s.planner.CheckDecommission("storage-5"), `add a storage node to domain "rack-1"`)
		spare := s.addRack("rack-1", 1)[0]
		require.NoError(t, s.planner.CheckDecommission("storage-5"))
		s.stopNode(spare)
		s.setState(pb.NodeState_NODE_STATE_DECOMMISSIONING, 5)
		advanceTime(time.Minute)
		s.requireNoExposure(s.listAllRecords())
		require.ErrorContains(t, s.planner.CheckRemoval("storage-5"), "is blocked")
		s.restartNode(spare)
		s.requireSteadyState()
		require.NoError(t, s.planner.CheckRemoval("storage-5"))
		s.requireNoExposure(s.listAllRecords())
	})
}

func TestUnsafeCodeIsRefusedAndAStoredOneIsReportedAndReplaced(t *testing.T) {
	for _, c := range []struct {
		nodeCount              int
		rackSizes              []int
		dataCount, parityCount uint32
		problem, substitute    string
	}{
		{8, nil, 8, 4, "needs 12 live storage nodes", "3+4"},
		{8, nil, 6, 1, "does not survive the loss of 2 disks", "6+2"},
		{0, []int{4, 4, 4, 4, 4}, 9, 1, "does not survive the loss of 2 disks", "8+2"},
		{0, []int{4, 4, 4}, 6, 2, "cannot survive the loss of a failure domain", "4+2"},
		{0, []int{6, 1, 1}, 4, 3, "cannot survive the loss of a failure domain", "2+3"},
		{4, nil, 4, 2, "needs 6 live storage nodes", "3 copies"},
	} {
		runSimulation(t, c.nodeCount, 1, func(s *simulator) {
			s.addRacks(c.rackSizes...)
			s.setCode(c.dataCount, c.parityCount)
			s.startPlanner()
			err := s.planner.CheckErasureCode(s.settings.ErasureCode)
			require.ErrorIs(t, err, object.InvalidArgument)
			require.ErrorContains(t, err, c.problem)
			s.requireSteadyState()
			require.Contains(t, s.planner.GetStatus().ErasureCodeProblem, c.problem)
			require.Contains(t, s.planner.GetStatus().ErasureCodeProblem, "stored as "+c.substitute)
			for _, record := range s.getVolumes(0).Coded {
				require.Equal(t, c.substitute, formatCode(record))
			}
			s.requireNoExposure(s.listAllRecords())
			require.NoError(t, s.planner.CheckErasureCode(&pb.RedundancyCode{DataCount: 2, ParityCount: 2}))
		})
	}
	runSimulation(t, 7, 1, func(s *simulator) {
		s.addCodedVolume(6, 0, 1, 2, 3, 4, 5, 6)
		s.startPlanner()
		require.Empty(t, s.planner.GetStatus().ErasureCodeProblem, "the default code on a small cluster")
		require.EqualValues(t, 1, s.planner.GetStatus().WeakCount)
	})
}

// applyRandomChange changes the nodes or settings as an operator or a failure would.
func (s *simulator) applyRandomChange(random *rand.Rand, rackCount int) {
	index, domain := random.IntN(len(s.nodes)), fmt.Sprint("rack-", random.IntN(rackCount))
	switch n := s.nodes[index]; random.IntN(11) {
	case 0:
		s.addRack(domain, 1+random.IntN(3))
	case 1:
		s.changeNode(index, func(n *simulatedNode) { n.domain = domain })
	case 2:
		for other := range s.nodes {
			if s.nodes[other].domain == domain {
				s.stopNode(other)
			}
		}
		advanceTime([]time.Duration{5 * time.Second, time.Minute}[random.IntN(2)])
		for other := range s.nodes {
			if !s.nodes[other].isLive {
				s.restartNode(other)
			}
		}
	case 3:
		s.wipeNode(index)
	case 4, 5:
		isWholeRack := random.IntN(2) == 0
		for otherIndex, other := range s.nodes {
			if other.isInService() && (other == n || isWholeRack && other.domain == n.domain) {
				s.setState(pb.NodeState_NODE_STATE_DRAINING, otherIndex)
			}
		}
	case 6:
		s.setState(pb.NodeState_NODE_STATE_ACTIVE, index)
	case 7:
		if s.planner.CheckDecommission(n.address) == nil {
			s.setState(pb.NodeState_NODE_STATE_DECOMMISSIONING, index)
		}
	case 8:
		s.setUsedBytes(fullUsedBytes, index)
		advanceTime(5 * time.Second)
		s.setUsedBytes(0, index)
	case 9:
		s.setCode(uint32(2+random.IntN(7)), uint32(1+random.IntN(4)))
	default:
		s.startPlanner()
	}
}

func TestRandomHistoriesEndWithoutMisplacementOrChurn(t *testing.T) {
	for seed := range uint64(32) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runSimulation(t, 0, 1, func(s *simulator) {
				random := rand.New(rand.NewPCG(seed, 0))
				s.settings.RepairDelayUs = (20 * time.Second).Microseconds()
				s.addRacks(3+random.IntN(3), 1+random.IntN(4))
				s.startPlanner()
				for range 25 {
					s.applyRandomChange(random, 2+int(seed%4))
					if status := s.planner.GetStatus(); status.DegradedCount == 0 {
						require.Empty(t, s.listRecords(func(record *pb.Volume) bool {
							return s.dependsOnOneDomain(record) && s.canSpread(record)
						}))
					}
					advanceTime(time.Duration(random.IntN(5000)) * time.Millisecond)
					for _, record := range s.listOfferedVolumes() {
						require.GreaterOrEqual(t, len(getAddresses(record))-int(record.Code.DataCount), 2, "volume %v", record)
					}
				}
				s.requireSteadyState()
				for _, n := range s.nodes {
					if !n.isInService() {
						require.NoError(t, s.planner.CheckRemoval(n.address))
					}
				}
			})
		})
	}
}

// Below minCodedNodeCount, copies take the place of the code.
func TestChosenCodeKeepsItsParityOnASmallCluster(t *testing.T) {
	for _, c := range []struct{ dataCount, parityCount, copyCount int }{{3, 3, 4}, {2, 4, 5}, {4, 2, 3}, {4, 3, 3}} {
		runSimulation(t, 7, 1, func(s *simulator) {
			s.setCode(uint32(c.dataCount), uint32(c.parityCount))
			s.startPlanner()
			require.NoError(t, s.planner.CheckErasureCode(s.settings.ErasureCode))
			s.requireSteadyState()
			volumes := s.getVolumes(0)
			require.Empty(t, volumes.Coded)
			require.NotEmpty(t, volumes.Replicated)
			for _, record := range volumes.Replicated {
				require.Len(t, getAddresses(record), c.copyCount, "code %d+%d", c.dataCount, c.parityCount)
			}
		})
	}
}

// The planner is stopped, so the test dispatches the volume before the backlog has reached it.
func TestChangedFailureDomainCancelsAWaitingMove(t *testing.T) {
	runSimulation(t, 0, 1, func(s *simulator) {
		s.addRacks(3, 1, 1)
		id := s.addSealedVolume(1, 0, 1, 2)
		s.stallRepairs(func(*pb.RepairMemberRequest) bool { return true })
		s.startPlanner()
		advanceTime(time.Minute)
		s.stop()
		v := s.planner.volumes.getVolume(id)
		require.True(s.t, v.isMisplaced)
		v.isBusy, v.retryAt = false, 0 // The volume waits for its move.

		s.setEvaluationLimit(0)
		s.changeNode(0, func(n *simulatedNode) { n.domain = "rack-3" })
		s.restartNode(0)
		s.planner.observeCluster()
		require.NotPanics(s.t, func() { s.planner.scheduler.dispatchVolume(v) })
		require.False(s.t, v.isMisplaced || v.isBusy)
	})
}
