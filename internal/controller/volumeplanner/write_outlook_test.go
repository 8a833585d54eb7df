package volumeplanner

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// getLargeChunkVolume returns a volume to which a gateway would write a large chunk, or nil if it would refuse the chunk.
func (s *simulator) getLargeChunkVolume() *pb.Volume {
	volumes, _ := s.requestVolumes(&pb.GetOpenVolumes{NodeName: "gateway"})
	switch {
	case len(volumes.GetCoded()) > 0:
		return volumes.Coded[0]
	case len(volumes.GetReplicated()) > 0 && !volumes.ForbidsCopies:
		return volumes.Replicated[0]
	default:
		return nil
	}
}

func (s *simulator) requireStatusOfOfferedVolume() (isOffered bool) {
	s.t.Helper()
	advanceTime(time.Minute)
	status, record := s.planner.GetStatus(), s.getLargeChunkVolume()
	require.Equal(s.t, record == nil, status.WriteFailure != "", status.WriteFailure)
	if record != nil {
		memberCount := uint32(0)
		for _, member := range record.Members {
			memberCount += uint32(convertBool(member.DiskId != 0))
		}
		// Coded volumes that are open stay in use while too few nodes are online to open more.
		require.Contains(s.t, []uint32{1, record.Code.DataCount}, status.NewChunkCode.DataCount)
		require.Equal(s.t, memberCount-record.Code.DataCount, status.NewChunkCode.ParityCount)
		require.False(s.t, status.IsDomainLossTolerated && s.dependsOnOneDomain(record))
	}
	return record != nil
}

func TestStatusAndStopCheckAgreeWithTheOfferedVolumes(t *testing.T) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			runSimulation(t, 0, 1, func(s *simulator) {
				racks := s.addRacks(1+random.IntN(3), 1+random.IntN(3), 1+random.IntN(3))
				for index := range s.nodes {
					s.setUsedBytes([]int64{0, 0, simulatedCapacity / 100 * 90, fullUsedBytes}[random.IntN(4)], index)
				}
				s.startPlanner()
				wasOffered := s.requireStatusOfOfferedVolume()
				rack := racks[random.IntN(len(racks))]
				stopped := rack[:1+random.IntN(len(rack))]
				var addresses []string
				for _, index := range stopped {
					addresses = append(addresses, s.nodes[index].address)
				}
				err := s.planner.CheckStop(addresses...)
				for _, index := range stopped {
					s.stopNode(index)
				}
				if isOffered := s.requireStatusOfOfferedVolume(); wasOffered && !isOffered {
					require.ErrorContains(t, err, "writes would fail")
				} else if isOffered && err != nil {
					require.NotContains(t, err.Error(), "writes would fail")
				}
			})
		})
	}
}

func TestNodeIsNotSafeToStopBesideAFullNode(t *testing.T) {
	runSimulation(t, 4, 1, func(s *simulator) {
		s.setUsedBytes(fullUsedBytes, 3)
		s.startPlanner()
		advanceTime(time.Minute)
		require.ErrorContains(t, s.planner.CheckStop("storage-1"), "the storage disks are full")
		require.NoError(t, s.planner.CheckStop("storage-3"))
		s.setUsedBytes(fullUsedBytes, 0, 1, 2)
		advanceTime(time.Minute)
		require.NoError(t, s.planner.CheckStop("storage-1"), "writes fail already")
	})
}

func TestNodeIsNotSafeToStopBesideAHungDisk(t *testing.T) {
	runSimulation(t, 5, 1, func(s *simulator) {
		s.addSealedVolume(1, 0, 1, 4)
		s.startPlanner()
		advanceTime(time.Minute)
		require.NoError(t, s.planner.CheckStop("storage-0"))
		s.changeNode(4, func(n *simulatedNode) { n.writeAge = object.DiskStallTime })
		require.ErrorContains(t, s.planner.CheckStop("storage-0"), "a disk of storage-4 hangs")
		require.NoError(t, s.planner.CheckStop("storage-4"))
	})
}
