package volumeplanner

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

// stallRepairs makes the repairs that isStalled selects run until they are canceled.
func (s *simulator) stallRepairs(isStalled func(*pb.RepairMemberRequest) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isRepairStalled = isStalled
}

func (s *simulator) failDisks(index int) {
	s.changeNode(index, func(n *simulatedNode) {
		for _, d := range n.disks {
			d.isFailed = true
		}
	})
}

func TestUrgentRepairStartsOnSaturatedNodes(t *testing.T) {
	runSimulation(t, 10, 1, func(s *simulator) {
		for range 100 {
			s.addCodedVolume(4, 0, 1, 2, 3, 4, 5, 6)
		}
		s.addCodedVolume(4, 0, 1, 2, 3, 4, 5, 7)
		urgentID := uint64(len(s.records))
		s.startPlanner()
		s.stallRepairs(func(request *pb.RepairMemberRequest) bool { return request.GetSpareCount() > 1 })
		s.failDisks(0)
		advanceTime(time.Minute)
		stalled := s.takeRepairs()
		require.Len(t, slices.DeleteFunc(stalled, func(request *pb.RepairMemberRequest) bool { return request.Target.VolumeId >= urgentID }),
			3*taskLoadPerDisk/copyTaskLoad, "three nodes can take the members")

		s.failDisks(7)
		advanceTime(time.Second)
		repairs := s.takeRepairs()
		index := slices.IndexFunc(repairs, func(request *pb.RepairMemberRequest) bool { return request.Target.VolumeId == urgentID })
		require.GreaterOrEqual(t, index, 0)
		require.EqualValues(t, 1, *repairs[index].SpareCount)
	})
}

// The scan after a rebuild leaves a write of the record, which has the priority of a move.
func TestUrgentRepairDoesNotWaitForTheResultOfAScanToBeStored(t *testing.T) {
	runSimulation(t, 6, 1, func(s *simulator) {
		urgentID := s.addSealedVolume(1, 0, 1, 2)
		for range 200 {
			s.addCodedVolume(1, 0, 3, 4, 5)
		}
		s.startPlanner()
		s.stallRepairs(func(request *pb.RepairMemberRequest) bool { return request.Target.VolumeId != urgentID })
		s.failDisks(0)
		advanceTime(time.Minute)
		record := s.listAllRecords()[0]
		require.NotEmpty(t, record.FormerMembers, "storage-1 is saturated, so the failed disk is not released yet")

		s.takeRepairs()
		s.failDisks(2)
		advanceTime(time.Second)
		require.True(t, slices.ContainsFunc(s.takeRepairs(), func(request *pb.RepairMemberRequest) bool { return request.Target.VolumeId == urgentID }))
	})
}

func TestRunningRepairIsRepeatedOnItsTargetOnceItIsUrgent(t *testing.T) {
	runSimulation(t, 12, 1, func(s *simulator) {
		s.addCodedVolume(4, 0, 1, 2, 3, 4, 5, 6)
		s.startPlanner()
		s.stallRepairs(func(request *pb.RepairMemberRequest) bool {
			return request.Target.VolumeId == 1 && request.GetSpareCount() > 0
		})
		takeRepairs := func() []*pb.RepairMemberRequest {
			advanceTime(time.Second)
			return slices.DeleteFunc(s.takeRepairs(), func(request *pb.RepairMemberRequest) bool { return request.Target.VolumeId != 1 })
		}
		s.failDisks(3)
		first := takeRepairs()[0]
		for index, expectedSpareCount := range []uint32{1, 0} {
			s.failDisks(index)
			repeated := takeRepairs()[0]
			require.Equal(t, []any{first.Target.DiskId, first.Slot, expectedSpareCount}, []any{repeated.Target.DiskId, repeated.Slot, *repeated.SpareCount})
		}
		require.Empty(t, s.planner.GetStatus().BlockingCause)
	})
}

func TestRebuildsUseEveryDiskOfATarget(t *testing.T) {
	const diskCount = 36
	runSimulation(t, 4, diskCount, func(s *simulator) {
		for range 1000 {
			s.addSealedVolume(1, 0, 1, 2)
		}
		s.startPlanner()
		s.stallRepairs(func(request *pb.RepairMemberRequest) bool { return request.Target.VolumeId <= 1000 })
		s.failDisks(0)
		advanceTime(time.Minute)
		taskCounts := map[uint64]int{}
		for _, request := range s.takeRepairs() {
			if request.Target.VolumeId <= 1000 && s.nodes[3].disks[request.Target.DiskId] != nil {
				taskCounts[request.Target.DiskId]++
			}
		}
		require.Equal(t, slices.Repeat([]int{taskLoadPerDisk / copyTaskLoad}, diskCount), slices.Collect(maps.Values(taskCounts)))
	})
}

func TestDiskThatIsLoadingItsMembersGetsNoMoves(t *testing.T) {
	runSimulation(t, 6, 1, func(s *simulator) {
		for index := range 600 {
			s.addSealedVolume(simulatedCapacity/500, index%6, (index+1)%6, (index+2)%6)
		}
		s.startPlanner()
		setLoading := func(isLoading bool) {
			s.changeNode(0, func(n *simulatedNode) { n.disks[firstDiskID].isLoading = isLoading })
		}
		setLoading(true)
		s.restartNode(0)
		advanceTime(time.Minute)
		setLoading(false)
		advanceTime(time.Minute)
		s.requireFullRedundancy()
		for _, request := range s.takeRepairs() {
			require.NotNil(t, request.SpareCount, "volume %d has moved", request.Target.VolumeId)
		}
	})
}

func TestStalledMoveDoesNotStopTheFillingOfANewNode(t *testing.T) {
	runSimulation(t, 6, 1, func(s *simulator) {
		s.addRandomVolumes(350, 1<<30)
		s.startPlanner()
		advanceTime(time.Minute)
		moveCount := 0
		s.stallRepairs(func(*pb.RepairMemberRequest) bool { moveCount++; return moveCount == 1 })
		s.addNode(1)
		advanceTime(3 * time.Minute)
		require.InEpsilon(t, 350*baseCopyCount<<30/7, s.listStoredBytes()[6], 0.1)
	})
}

// Each disk writes one member at a time, so the disks of the new node are the limit if all of them always have a move.
func TestNewNodeFillsAtTheRateOfItsDisks(t *testing.T) {
	const nodeCount, diskCount, volumeCount, writeTime = 6, 4, 400, 10 * time.Second
	runSimulation(t, nodeCount, diskCount, func(s *simulator) {
		s.addRandomVolumes(volumeCount, 1<<30)
		s.startPlanner()
		advanceTime(5 * time.Minute) // The members spread over the disks of their nodes.
		s.stop()
		s.addNode(diskCount)
		writeSlots := map[uint64]chan struct{}{}
		for diskID := range s.nodes[nodeCount].disks {
			writeSlots[diskID] = make(chan struct{}, 1)
		}
		s.writeMember = func(diskID uint64) {
			if slot := writeSlots[diskID]; slot != nil {
				slot <- struct{}{}
				time.Sleep(writeTime)
				<-slot
			}
		}
		s.startPlanner()
		const writtenCount = volumeCount * baseCopyCount / (nodeCount + 1) / diskCount * 8 / 10
		advanceTime(writtenCount*writeTime + 2*rebalanceInterval + time.Second)
		for _, report := range s.ListStorageNodes()[nodeCount].Report.Disks {
			require.GreaterOrEqual(t, report.StoredBytes>>30, int64(writtenCount))
		}
	})
}

func TestRebuiltVolumeIsSweptOnlyIfItHasAnUnreferencedChunk(t *testing.T) {
	runSimulation(t, 4, 1, func(s *simulator) {
		exactID, orphanedID := s.addSealedVolume(1, 0, 1, 2), s.addSealedVolume(1, 0, 1, 2)
		for _, d := range s.nodes[1].disks {
			d.members[orphanedID].ShardCount++
		}
		s.startPlanner()
		s.failDisks(0)
		advanceTime(2 * time.Minute)
		s.requireFullRedundancy()
		require.Empty(t, s.listRecords(func(record *pb.Volume) bool {
			return record.IsSealed && (!record.IsSwept || len(record.FormerMembers) > 0)
		}))
		s.stop()
		require.NotContains(t, s.sweptIDs, exactID)
		require.Contains(t, s.sweptIDs, orphanedID)
	})
}

func TestFailureDomainMayStopIfEveryVolumeKeepsASpareMember(t *testing.T) {
	runSimulation(t, 0, 1, func(s *simulator) {
		racks := s.addRacks(3, 3, 3, 3)
		listAddresses := func(rack []int) (addresses []string) {
			for _, index := range rack {
				addresses = append(addresses, s.nodes[index].address)
			}
			return addresses
		}
		s.addCodedVolume(4, 0, 1, 3, 4, 6, 7, 9)
		s.addCodedVolume(4, 0, 3, 6, 7, 9, 10, 11)
		s.startPlanner()
		require.NoError(t, s.planner.CheckStop(listAddresses(racks[0])...))
		require.ErrorContains(t, s.planner.CheckStop(listAddresses(racks[3])...), "volume 2 would have 4 of 7 members")

		s.stopNode(0)
		advanceTime(time.Minute)
		require.NoError(t, s.planner.CheckStop(listAddresses(racks[0])...), "a node of the same domain has stopped")
		require.Error(t, s.planner.CheckStop(listAddresses(racks[1])...))
	})
}

// The storage nodes of cluster version 4 miss their heartbeats while they compare hundreds of members at once.
func TestNodeThatStallsUnderItsTasksFinishesThem(t *testing.T) {
	const stallingTaskCount, stallDuration = 150, 8 * time.Second
	runSimulation(t, 3, 36, func(s *simulator) {
		for range 3000 {
			s.addSealedVolume(1, 0, 1, 2)
		}
		s.startPlanner()
		restarted := s.nodes[0]
		var startTimes []time.Time
		s.stallRepairs(func(request *pb.RepairMemberRequest) bool {
			if restarted.disks[request.Target.DiskId] == nil {
				return false
			}
			startTimes = slices.DeleteFunc(startTimes, func(start time.Time) bool { return time.Since(start) >= simulatedRepairTime })
			if startTimes = append(startTimes, time.Now()); len(startTimes) >= stallingTaskCount && restarted.isLive {
				restarted.isLive = false
				time.AfterFunc(stallDuration, func() { s.changeNode(0, func(n *simulatedNode) { n.isLive = true }) })
			}
			return !restarted.isLive
		})
		s.restartNode(0)
		advanceTime(2 * time.Minute)
		s.requireFullRedundancy()
	})
}
