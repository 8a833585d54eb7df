package volumeplanner

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func isArchiveRecord(record *pb.Volume) bool { return object.IsArchiveVolume(record.Id) }

func (s *simulator) getArchiveVolumes(request *pb.GetOpenVolumes) *pb.OpenVolumes {
	request.IsArchive = true
	volumes, err := s.requestVolumes(request)
	require.NoError(s.t, err)
	return volumes
}

func TestArchivePoolsAreSmallSeparateAndStable(t *testing.T) {
	for nodeCount, expectedCount := range map[int]int{3: 1, 4: 4, 8: 3, 60: 3, 1000: 16} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			runSimulation(t, nodeCount, 1, func(s *simulator) {
				s.startPlanner()
				s.requireFullRedundancy()
				require.Empty(t, s.listRecords(isArchiveRecord))
				openCount := s.planner.GetStatus().OpenCount
				for range 2 {
					s.getArchiveVolumes(&pb.GetOpenVolumes{})
					advanceTime(5 * time.Second)
					volumes := s.getArchiveVolumes(&pb.GetOpenVolumes{})
					require.Len(t, s.listRecords(isArchiveRecord), expectedCount)
					require.Equal(t, openCount, s.planner.GetStatus().OpenCount)
					require.Equal(t, nodeCount == 3, len(listCommonAddresses(volumes.Replicated)) > 0)
					require.Equal(t, nodeCount >= minCodedNodeCount, len(volumes.Coded) > 0)
					for _, record := range slices.Concat(volumes.Replicated, volumes.Coded) {
						dataCount, parityCount := object.GetArchiveCode(record.Id)
						require.True(t, isArchiveRecord(record) && record.Code.DataCount == dataCount && record.Code.ParityCount == parityCount)
					}
					offered := s.getVolumes(0)
					require.False(t, slices.ContainsFunc(slices.Concat(offered.Replicated, offered.Coded, offered.Alternatives), isArchiveRecord))
					s.planner.runLocked(func() { require.Equal(t, openCount+1, s.planner.nextVolumeID) })
					s.startPlanner()
				}
			})
		})
	}
}

func TestOnlyUnreachableNodesLowerTheCopiesOfBlobs(t *testing.T) {
	runSimulation(t, 3, 1, func(s *simulator) {
		s.startPlanner()
		avoided := []string{s.nodes[0].address}
		require.Len(t, getAddresses(s.getArchiveVolumes(&pb.GetOpenVolumes{AvoidedAddresses: avoided, SlowAddresses: avoided}).Replicated[0]), 3)
		reduced := s.getArchiveVolumes(&pb.GetOpenVolumes{AvoidedAddresses: avoided}).Replicated[0]
		require.Equal(t, map[string]bool{s.nodes[1].address: true, s.nodes[2].address: true}, getAddresses(reduced))
		require.True(t, isArchiveRecord(reduced))
		advanceTime(2 * avoidanceTimeout)
		s.requireFullRedundancy()
	})
}
