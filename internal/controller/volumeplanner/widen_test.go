package volumeplanner

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestSealedVolumesGetAFourthCopyWhenTheClusterGrows(t *testing.T) {
	for name, isPlannerRunning := range map[string]bool{"during the term": true, "before the term": false} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 7, 1, func(s *simulator) {
				for index := range 192 {
					s.addSealedVolume(1<<20, index%7, (index+1)%7, (index+2)%7)
				}
				if isPlannerRunning {
					s.startPlanner()
					s.requireFullRedundancy()
				}
				if s.addNode(1); !isPlannerRunning {
					s.startPlanner()
				}
				require.Positive(t, s.planner.GetStatus().DegradedCount)
				require.ErrorContains(t, s.planner.CheckStop("storage-0"), "would have 2 of 4 members")
				advanceTime(time.Minute)
				s.requireFullRedundancy()
				require.Empty(t, s.listRecords(func(record *pb.Volume) bool { return record.Code.ParityCount < 3 }))
			})
		})
	}
}

func TestFourthCopiesFillNoDisk(t *testing.T) {
	runSimulation(t, 7, 1, func(s *simulator) {
		for index := range 7 * 28 {
			s.addSealedVolume(simulatedCapacity/100, index%7, (index+1)%7, (index+2)%7)
		}
		s.startPlanner()
		s.addNode(1)
		advanceTime(10 * time.Minute)
		require.Less(t, slices.Max(s.listStoredBytes()), int64(simulatedCapacity/100*90))
		status := s.planner.GetStatus()
		require.Positive(t, status.DegradedCount)
		require.Contains(t, status.BlockingCause, "has 3 of 4 copies")

		s.addNode(1)
		s.addNode(1)
		advanceTime(10 * time.Minute)
		s.requireFullRedundancy()
	})
}

func TestLargeChunksAreReencodedBeforeTheirVolumeGetsACopy(t *testing.T) {
	runSimulation(t, 8, 1, func(s *simulator) {
		id := s.addSealedVolume(1<<20, 0, 1, 2)
		s.records[id].HasLargeCopies, s.copiedBytes[id] = true, 1<<20
		s.stopNode(7)
		s.startPlanner()
		advanceTime(time.Minute)
		require.Len(t, s.listRecords(func(record *pb.Volume) bool { return record.Id == id })[0].Members, 3)

		s.restartNode(7)
		advanceTime(time.Minute)
		s.requireFullRedundancy()
		require.Positive(t, s.planner.GetStatus().ReencodedBytes)
	})
}

func TestVolumeGetsItsCopyWhileDrainedNodesPreventReencoding(t *testing.T) {
	runSimulation(t, 0, 1, func(s *simulator) {
		racks := s.addRacks(4, 3, 1)
		id := s.addSealedVolume(1<<20, racks[0][0], racks[0][1], racks[1][0])
		s.records[id].HasLargeCopies, s.copiedBytes[id] = true, 1<<20
		for _, index := range racks[1] {
			s.nodes[index].state = pb.NodeState_NODE_STATE_DRAINING
		}
		s.startPlanner()
		advanceTime(time.Minute)
		require.Zero(t, s.planner.GetStatus().ReencodedBytes)
		require.Len(t, s.getRecord(id).Members, 4)

		s.setState(pb.NodeState_NODE_STATE_ACTIVE, racks[1]...)
		advanceTime(time.Minute)
		s.requireFullRedundancy()
		require.Positive(t, s.planner.GetStatus().ReencodedBytes)
	})
}
