package volumeplanner

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

const longScanTime = 10 * time.Minute

// startAfterPowerLoss restarts all nodes, and starts a planner whose scans take longScanTime.
func (s *simulator) startAfterPowerLoss() {
	s.extraScanTime.Store(int64(longScanTime))
	for index := range s.nodes {
		s.restartNode(index)
	}
	s.startPlanner()
}

func TestPowerLossNeedsOneScanAlthoughAComparisonIsSlow(t *testing.T) {
	runSimulation(t, 6, 1, func(s *simulator) {
		s.addSealedVolume(1, 0, 1, 2)
		slowID := s.addSealedVolume(1, 3, 4, 5)
		slowMembers := s.records[slowID].Members
		s.records[slowID].IsSealed = false
		s.writeMember = func(diskID uint64) {
			if namesDisk(slowMembers, diskID) {
				time.Sleep(15 * time.Second)
			}
		}
		s.startAfterPowerLoss()
		advanceTime(longScanTime + 2*time.Minute)
		s.requireFullRedundancy()
		require.NoError(s.t, s.planner.CheckStop("storage-3"))
	})
}

func TestStalledComparisonDelaysAScanOnlyBriefly(t *testing.T) {
	runSimulation(t, 6, 1, func(s *simulator) {
		s.addSealedVolume(1, 0, 1, 2)
		stalledID := s.addSealedVolume(1, 3, 4, 5)
		s.stallRepairs(func(request *pb.RepairMemberRequest) bool { return request.Target.VolumeId == stalledID })
		s.startAfterPowerLoss()
		advanceTime(longScanTime + time.Minute)
		require.EqualValues(s.t, 1, s.planner.GetStatus().DegradedCount)
	})
}

func TestMemberThatReturnsDuringAScanNeedsNoSecondOne(t *testing.T) {
	runSimulation(t, 6, 1, func(s *simulator) {
		s.addSealedVolume(1, 0, 1, 2)
		s.startAfterPowerLoss()
		advanceTime(longScanTime / 2)
		s.restartNode(0)
		advanceTime(longScanTime/2 + time.Minute)
		s.requireFullRedundancy()
	})
}

// A deferred result has no references, which for an abandoned volume would otherwise mean that it is empty.
func TestDeferredVolumeGetsNoVerdict(t *testing.T) {
	runSimulation(t, 6, 1, func(s *simulator) {
		s.deferredVolumeID = s.addSealedVolume(1, 0, 1, 2)
		s.extraScanTime.Store(int64(time.Second))
		for index := range 3 {
			s.stopNode(index)
		}
		s.setState(pb.NodeState_NODE_STATE_DECOMMISSIONING, 0, 1, 2)
		s.startPlanner()
		advanceTime(time.Minute)
		require.Zero(s.t, s.deferredVolumeID)
		for _, request := range s.takeRepairs() {
			require.False(s.t, request.IsUnreferenced, "volume %d is rebuilt empty", request.Target.VolumeId)
		}
		require.ErrorContains(s.t, s.planner.CheckRemoval("storage-0"), "lacks 1 referenced chunks")
	})
}

func TestArrivingVolumesDoNotExtendTheWaitForAComparisonForever(t *testing.T) {
	runSimulation(t, 6, 1, func(s *simulator) {
		stalledID := s.addSealedVolume(1, 3, 4, 5)
		for range 40 {
			s.addSealedVolume(1, 0, 1, 2)
		}
		s.stallRepairs(func(request *pb.RepairMemberRequest) bool { return request.Target.VolumeId == stalledID })
		var repairCount atomic.Int64
		s.writeMember = func(uint64) { time.Sleep(time.Duration(min(repairCount.Add(1), 40)) * minComparisonWait / 2) }
		s.startAfterPowerLoss()
		advanceTime((comparisonWaitFactor + 1) * minComparisonWait)
		s.changeNode(0, func(*simulatedNode) { require.Positive(s.t, s.scannedCount) })
	})
}
