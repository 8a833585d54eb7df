package volumeplanner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

// addConversionSources adds sealed volumes with chunks, and returns their IDs.
func (s *simulator) addConversionSources(volumeCount, dataCount, parityCount int) (ids []uint64) {
	for index := range volumeCount {
		var nodeIndexes []int
		for slot := range dataCount + parityCount {
			nodeIndexes = append(nodeIndexes, (index+slot)%len(s.nodes))
		}
		id := s.addSealedVolume(1<<20, nodeIndexes...)
		s.records[id].Code = &pb.RedundancyCode{DataCount: uint32(dataCount), ParityCount: uint32(parityCount)}
		s.copiedBytes[id], ids = 1<<20, append(ids, id)
	}
	return ids
}

func (s *simulator) setConversion(conversion *pb.Conversion) {
	s.changeNode(0, func(*simulatedNode) {
		s.settings = s.settings.CloneVT()
		s.settings.Conversion, s.settings.CommitFloorUs = conversion, time.Hour.Microseconds()
	})
}

func (s *simulator) countUnmovedVolumes(ids []uint64) (volumeCount int) {
	s.changeNode(0, func(*simulatedNode) {
		for _, id := range ids {
			volumeCount += convertBool(s.copiedBytes[id] > 0)
		}
	})
	return volumeCount
}

func TestConversionFollowsItsOrderAndSharesTargets(t *testing.T) {
	runSimulation(t, 22, 1, func(s *simulator) {
		code := &pb.RedundancyCode{DataCount: 16, ParityCount: 4}
		narrow, safer := s.addConversionSources(100, 4, 3), s.addConversionSources(5, 4, 5)
		s.setCode(code.DataCount, code.ParityCount)
		s.startPlanner()
		advanceTime(time.Minute)
		require.Empty(t, s.listTargets(), "a new code converts nothing")
		require.Nil(t, s.planner.GetStatus().Conversion)

		s.stopNode(21)
		advanceTime(time.Second)
		s.setConversion(&pb.Conversion{Code: code})
		advanceTime(time.Minute)
		progress := s.planner.GetStatus().Conversion
		require.EqualValues(t, len(narrow), progress.RemainingVolumeCount)
		require.Contains(t, progress.PauseCause, "offline")

		s.restartNode(21)
		advanceTime(3 * simulatedMoveTime)
		s.setConversion(nil)
		advanceTime(2 * simulatedMoveTime)
		unmovedCount := s.countUnmovedVolumes(narrow)
		require.True(t, unmovedCount > 0 && unmovedCount < len(narrow), "%d volumes have not moved", unmovedCount)
		advanceTime(time.Minute)
		require.Equal(t, unmovedCount, s.countUnmovedVolumes(narrow))

		s.setConversion(&pb.Conversion{Code: code})
		advanceTime(simulatedMoveTime / 2)
		s.startPlanner()
		advanceTime(10 * simulatedMoveTime)
		status := s.planner.GetStatus()
		require.Zero(t, status.Conversion.RemainingVolumeCount)
		require.Zero(t, s.countUnmovedVolumes(narrow))
		require.Equal(t, len(safer), s.countUnmovedVolumes(safer))
		require.Len(t, status.StoredCodes, 2)
		require.EqualValues(t, len(safer), status.StoredCodes[0].VolumeCount)
		require.Less(t, len(s.listTargets()), len(narrow)/2)

		s.setConversion(&pb.Conversion{Code: code, AllowsLessParity: true})
		advanceTime(2 * simulatedMoveTime)
		require.Zero(t, s.countUnmovedVolumes(safer))
		for _, target := range s.listTargets() {
			require.True(t, target.IsSealed && target.Code.EqualVT(code), "target %v", target)
		}
	})
}

func TestConversionPausesWhileTheCodeDiffers(t *testing.T) {
	runSimulation(t, 22, 1, func(s *simulator) {
		s.addConversionSources(3, 4, 3)
		s.setCode(12, 4)
		s.setConversion(&pb.Conversion{Code: &pb.RedundancyCode{DataCount: 16, ParityCount: 4}})
		s.startPlanner()
		advanceTime(time.Minute)
		require.Empty(t, s.listTargets())
		require.Equal(t, "erasure-code is no longer 16+4", s.planner.GetStatus().Conversion.PauseCause)
	})
}
