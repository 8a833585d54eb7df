package volumeplanner

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// listCommonAddresses returns the nodes whose failure would end writes to all of records.
func listCommonAddresses(records []*pb.Volume) []string {
	common := getAddresses(records[0])
	for _, record := range records {
		addresses := getAddresses(record)
		maps.DeleteFunc(common, func(address string, _ bool) bool { return !addresses[address] })
	}
	return slices.Sorted(maps.Keys(common))
}

func countMembersByAddress(records []*pb.Volume) map[string]int {
	counts := map[string]int{}
	for _, record := range records {
		for address := range getAddresses(record) {
			counts[address]++
		}
	}
	return counts
}

func TestGatewaySetsAreLocalBoundedStableAndFair(t *testing.T) {
	for _, size := range []struct{ nodeCount, diskCount int }{{4, 1}, {5, 1}, {7, 2}, {8, 1}, {9, 1}, {14, 1}, {60, 12}, {1000, 1}} {
		t.Run(fmt.Sprintf("%dx%d", size.nodeCount, size.diskCount), func(t *testing.T) {
			runSimulation(t, size.nodeCount, size.diskCount, func(s *simulator) {
				s.startPlanner()
				s.requireFullRedundancy()
				diskShares := [2]map[uint64]float64{{}, {}}
				for index, n := range s.nodes {
					volumes := s.getVolumes(index)
					require.True(t, volumes.EqualVT(s.getVolumes(index)))
					require.LessOrEqual(t, len(volumes.Alternatives), min(maxAlternativeCount, totalAlternativeCount/size.nodeCount))
					require.GreaterOrEqual(t, len(volumes.Replicated)+len(volumes.Alternatives), min(size.nodeCount, minAlternativeCount))
					require.Equal(t, size.nodeCount >= minCodedNodeCount, len(volumes.Coded) > 0)
					for kind, records := range [][]*pb.Volume{volumes.Replicated, volumes.Coded} {
						if len(records) == 0 {
							continue
						}
						require.LessOrEqual(t, len(records), maxLocalCount+2)
						require.True(t, getAddresses(records[0])[n.address])
						require.Empty(t, listCommonAddresses(records))
						local := slices.DeleteFunc(slices.Clone(records), func(record *pb.Volume) bool { return !getAddresses(record)[n.address] })
						for _, record := range local {
							for _, member := range record.Members {
								diskShares[kind][member.DiskId] += float64(size.diskCount) / float64(len(local)*len(record.Members))
							}
						}
					}
				}
				// A share of 1 is the mean. Volumes are replaced as they fill, which evens out the rest.
				for _, shares := range diskShares {
					if values := slices.Collect(maps.Values(shares)); len(values) > 0 {
						t.Logf("disk shares: %.2f to %.2f", slices.Min(values), slices.Max(values))
						require.Len(t, values, size.nodeCount*size.diskCount)
						require.Greater(t, slices.Min(values), 0.3)
						require.Less(t, slices.Max(values), 2.2)
					}
				}
				for _, status := range s.ListStorageNodes() {
					for _, report := range status.Report.Disks {
						require.LessOrEqual(t, len(report.OpenVolumeIds), 4+7, "at 8 nodes a disk is in 4 replicated and 7 coded volumes")
					}
				}
				remote, err := s.requestVolumes(&pb.GetOpenVolumes{NodeName: "gateway-0"})
				require.NoError(t, err)
				require.LessOrEqual(t, len(remote.Replicated), remoteCount+baseCopyCount)
				require.Empty(t, listCommonAddresses(remote.Replicated))
			})
		})
	}
}

func TestSmallChunksSurviveAsManyFailuresAsCodedOnes(t *testing.T) {
	runSimulation(t, 7, 1, func(s *simulator) {
		s.startPlanner()
		require.Len(t, s.getVolumes(0).Replicated[0].Members, 3)
		s.addNode(1)
		advanceTime(5 * time.Second)
		s.requireFullRedundancy()
		require.Empty(t, s.listRecords(func(record *pb.Volume) bool { return record.Code.ParityCount != 3 }), "volumes that were open gain a copy")
		s.stopNode(7)
		advanceTime(time.Second)
		for _, record := range s.getVolumes(0).Replicated {
			require.Len(t, getAddresses(record), 4)
		}
	})
}

func TestMembersSpreadOverFailureDomains(t *testing.T) {
	runSimulation(t, 24, 1, func(s *simulator) {
		for index, n := range s.nodes {
			n.domain = fmt.Sprintf("rack-%d", index%4)
		}
		s.startPlanner()
		for _, record := range s.listOpenRecords() {
			counts := map[string]int{}
			for address := range getAddresses(record) {
				counts[s.byAddress[address].domain]++
			}
			require.Equal(t, (len(record.Members)+3)/4, slices.Max(slices.Collect(maps.Values(counts))), "volume %v", record)
		}
	})
}

func TestFreeSpaceWeightsMembersUpToTheCap(t *testing.T) {
	runSimulation(t, 60, 1, func(s *simulator) {
		for index, n := range s.nodes[3:] {
			for _, d := range n.disks {
				if d.usedBytes = simulatedCapacity * 90 / 100; index == 0 {
					d.usedBytes = simulatedCapacity * 96 / 100
				}
			}
		}
		s.nodes[4].state = pb.NodeState_NODE_STATE_DRAINING
		s.startPlanner()
		counts := countMembersByAddress(s.listOpenRecords())
		require.Zero(t, counts["storage-3"], "a disk at 96%")
		require.Zero(t, counts["storage-4"], "a draining node")
		// The empty node has 10 times the free space of the others.
		require.Greater(t, counts["storage-0"], counts["storage-10"]*3/2)
		require.Less(t, counts["storage-0"], counts["storage-10"]*5)
	})
}

func TestFullDisksRefuseWrites(t *testing.T) {
	runSimulation(t, 4, 1, func(s *simulator) {
		s.startPlanner()
		setUsedBytes := func(usedBytes int64) {
			for index := range 2 {
				s.changeNode(index, func(n *simulatedNode) {
					for _, d := range n.disks {
						d.usedBytes = usedBytes
					}
				})
			}
			advanceTime(time.Second)
		}
		setUsedBytes(simulatedCapacity * 96 / 100)
		require.True(t, s.getVolumes(2).EqualVT(&pb.OpenVolumes{IsFull: true}))
		require.Empty(t, s.listOpenRecords())
		setUsedBytes(0)
		require.Len(t, s.getVolumes(2).Replicated, 4)
	})
}

func TestTooFewNodesGiveFewerCopiesButNeverOne(t *testing.T) {
	runSimulation(t, 8, 1, func(s *simulator) {
		s.startPlanner()
		for index := 3; index < 8; index++ {
			s.stopNode(index)
		}
		advanceTime(time.Second)
		volumes := s.getVolumes(0)
		require.Empty(t, volumes.Coded)
		require.Len(t, getAddresses(volumes.Replicated[0]), 3)

		s.stopNode(2)
		advanceTime(time.Second)
		reduced := s.getVolumes(0).Replicated[0]
		require.Len(t, reduced.Members, 4)
		require.Len(t, getAddresses(reduced), 2)

		s.stopNode(1)
		advanceTime(time.Second)
		_, err := s.requestVolumes(&pb.GetOpenVolumes{NodeName: "storage-0"})
		require.ErrorIs(t, err, object.ServiceUnavailable)

		for index := 1; index < 8; index++ {
			s.restartNode(index)
		}
		advanceTime(10 * time.Second)
		s.requireFullRedundancy()
		require.Len(t, s.getVolumes(0).Coded, 8)
	})
}

func TestGatewayGetsVolumesWithoutTheNodesThatItAvoids(t *testing.T) {
	runSimulation(t, 6, 1, func(s *simulator) {
		s.startPlanner()
		for _, avoided := range [][]string{{"storage-1"}, {"storage-1", "storage-2", "storage-3"}, {"storage-0", "storage-4", "storage-5"},
			{"storage-1", "storage-2", "storage-3", "storage-4"}} {
			records := s.getVolumes(0, avoided...).Replicated
			require.NotEmpty(t, records)
			for _, record := range records {
				require.Len(t, getAddresses(record), min(baseCopyCount, 6-len(avoided)))
				for _, address := range avoided {
					require.False(t, getAddresses(record)[address])
				}
			}
		}
		require.NotZero(t, s.planner.GetStatus().DegradedCount, "a volume has two copies")
		for _, record := range s.getVolumes(4).Replicated {
			require.Len(t, getAddresses(record), baseCopyCount, "other gateways keep three copies")
		}
		advanceTime(avoidanceTimeout + retirementDelay + time.Second)
		s.requireFullRedundancy()
	})
}

func TestVolumesAreSealedAndReplaced(t *testing.T) {
	causes := map[string]func(s *simulator, id uint64){
		"member fails":    func(s *simulator, _ uint64) { s.stopNode(0) },
		"member restarts": func(s *simulator, _ uint64) { s.restartNode(0) },
		"member drains": func(s *simulator, _ uint64) {
			s.changeNode(0, func(n *simulatedNode) { n.state = pb.NodeState_NODE_STATE_DRAINING })
		},
		"gateway finds it full": func(s *simulator, id uint64) {
			_, err := s.requestVolumes(&pb.GetOpenVolumes{ClosedVolumeIds: []uint64{id}})
			require.NoError(s.t, err)
		},
	}
	for name, cause := range causes {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 6, 1, func(s *simulator) {
				s.startPlanner()
				id := s.getVolumes(0).Replicated[0].Id
				cause(s, id)
				advanceTime(2 * tickInterval)
				open := s.listOpenRecords()
				require.False(t, slices.ContainsFunc(open, func(record *pb.Volume) bool { return record.Id == id }))
				require.GreaterOrEqual(t, len(open), 5)
				require.Empty(t, listCommonAddresses(s.getVolumes(1).Replicated))
			})
		})
	}
}

func TestLargeMemberIsRetiredBeforeItIsSealed(t *testing.T) {
	runSimulation(t, 4, 1, func(s *simulator) {
		s.startPlanner()
		advanceTime(minRotationAge)
		record := s.getVolumes(0).Replicated[0]
		for index := range s.nodes {
			s.changeNode(index, func(n *simulatedNode) {
				for _, d := range n.disks {
					if member := d.members[record.Id]; member != nil {
						member.StoredBytes = 2 * minRotationSize
					}
				}
			})
		}
		advanceTime(time.Second)
		require.NotContains(t, s.getVolumes(0).Replicated, record)
		require.Contains(t, s.listOpenRecords(), record)
		advanceTime(retirementDelay)
		require.Len(t, s.listOpenRecords(), 4)
	})
}

func TestOpenVolumesSurviveControllerFailover(t *testing.T) {
	runSimulation(t, 8, 1, func(s *simulator) {
		s.startPlanner()
		before := s.listOpenRecords()
		s.startPlanner()
		advanceTime(2 * openReportTimeout)
		require.Equal(t, before, s.listOpenRecords())
		require.Len(t, s.getVolumes(0).Coded, 8)
		require.Empty(t, s.takeRepairs())
		s.requireFullRedundancy()
	})
}

func TestDeposedControllerIsHarmless(t *testing.T) {
	runSimulation(t, 9, 1, func(s *simulator) {
		_, stopDeposed := s.launchPlanner()
		s.startPlanner()
		for index := range 4 {
			s.wipeNode(index)
			advanceTime(3 * time.Second)
		}
		stopDeposed()
		advanceTime(2 * secondScanDelay)
		s.requireFullRedundancy()
		require.Len(t, s.listOpenRecords(), int(s.planner.GetStatus().OpenCount))
	})
}

func TestEveryGatewayHasAVolumeWithoutEachRack(t *testing.T) {
	runSimulation(t, 1000, 1, func(s *simulator) {
		const rackCount = 5
		for index, n := range s.nodes {
			n.domain = fmt.Sprintf("rack-%d", index%rackCount)
		}
		s.startPlanner()
		s.requireFullRedundancy()
		for index := range s.nodes {
			volumes, volumeCounts := s.getVolumes(index), map[string]int{}
			records := slices.Concat(volumes.Replicated, volumes.Alternatives)
			for address, memberCount := range countMembersByAddress(records) {
				volumeCounts[s.byAddress[address].domain] += memberCount
			}
			require.Less(t, slices.Max(slices.Collect(maps.Values(volumeCounts))), len(records), "gateway %d: %v", index, volumeCounts)
			require.LessOrEqual(t, len(volumes.Alternatives), minAlternativeCount+rackCount)
		}
	})
}
