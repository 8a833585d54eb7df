package volumeplanner

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
)

const simulatedMoveTime = 20 * time.Second

func (s *simulator) GetClusterVersion() clusterversion.Version {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isUpgrading {
		return clusterversion.Version4
	}
	return clusterversion.Latest
}

func (s *simulator) GetTimeSample() *pb.TimeSample {
	return &pb.TimeSample{UptimeUs: s.GetMonotonic().Microseconds()}
}

func (s *simulator) ReencodeVolume(ctx context.Context, _ string, request *pb.ReencodeVolumeRequest) (*pb.VolumeTaskResult, error) {
	if request.TargetVolumeId != 0 {
		if err := clock.WaitForDuration(ctx, simulatedMoveTime); err != nil {
			return nil, err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	record := s.records[request.VolumeId].CloneVT()
	result := &pb.VolumeTaskResult{Volume: record, CopiedBytes: s.copiedBytes[record.Id]}
	if request.TargetVolumeId != 0 {
		if s.moveChunks != nil {
			if err := s.moveChunks(record.Id, request.TargetVolumeId); err != nil {
				return nil, err
			}
		}
		result.ReencodedBytes, s.copiedBytes[record.Id] = result.CopiedBytes, 0
	} else if result.CopiedBytes == 0 {
		record.Generation, record.HasLargeCopies = record.Generation+1, false
	}
	return result, s.storeRecord(record)
}

// writeCopies reports a large chunk in one of a gateway's replicated volumes.
func (s *simulator) writeCopies() {
	id := s.getVolumes(0).Replicated[0].Id
	s.changeNode(0, func(*simulatedNode) { s.copiedBytes[id] = 1 << 20 })
	_, err := s.requestVolumes(&pb.GetOpenVolumes{NodeName: "gateway", CopiedVolumeIds: []uint64{id}})
	require.NoError(s.t, err)
}

func (s *simulator) listTargets() []*pb.Volume {
	return s.listRecords(func(record *pb.Volume) bool { return record.ReencodingUptimeUs != 0 })
}

func TestReencodingFollowsTheOutageAndSurvivesAFailover(t *testing.T) {
	runSimulation(t, 8, 1, func(s *simulator) {
		s.startPlanner()
		s.stopNode(7)
		advanceTime(time.Second)
		s.writeCopies()
		advanceTime(time.Minute)
		require.Empty(t, s.listTargets())
		require.EqualValues(t, 1, s.planner.GetStatus().ReencodingCount)

		s.restartNode(7)
		advanceTime(simulatedMoveTime / 2)
		first := s.listTargets()[0]
		require.False(t, first.IsSealed)
		require.EqualValues(t, 4, first.Code.DataCount)
		for round := range 2 * simulatedMoveTime / time.Second {
			for index := range s.nodes {
				require.False(t, slices.ContainsFunc(s.getVolumes(index).Coded, func(record *pb.Volume) bool { return record.ReencodingUptimeUs != 0 }))
			}
			if advanceTime(time.Second); round == 0 {
				s.startPlanner()
			}
		}
		status, targets := s.planner.GetStatus(), s.listTargets()
		require.Zero(t, status.ReencodingCount)
		require.EqualValues(t, 1<<20, status.ReencodedBytes)
		require.Len(t, targets, 2)
		require.True(t, targets[0].IsSealed && targets[1].IsSealed)
		require.Equal(t, first.ReencodingUptimeUs, targets[0].ReencodingUptimeUs)
		require.Empty(t, s.listRecords((*pb.Volume).GetHasLargeCopies))
	})
}

// addCopiedVolume adds a sealed volume of copies with a large chunk.
func (s *simulator) addCopiedVolume() {
	id := s.addSealedVolume(1<<20, 0, 1, 2, 3)
	s.records[id].HasLargeCopies, s.copiedBytes[id] = true, 1<<20
}

func TestTargetStartsAfterItsMembersHaveOpened(t *testing.T) {
	const openingTime = 4 * time.Second
	runSimulation(t, 8, 1, func(s *simulator) {
		s.addCopiedVolume()
		s.beforeOpenMember = func() error {
			time.Sleep(openingTime)
			return nil
		}
		s.startPlanner()
		for len(s.listTargets()) == 0 {
			require.Less(t, s.GetMonotonic(), time.Minute)
			advanceTime(time.Second)
		}
		require.LessOrEqual(t, s.GetMonotonic()-clock.ConvertMicroseconds(s.listTargets()[0].ReencodingUptimeUs), time.Second)
	})
}

func TestMovesResumePromptlyOnceTargetsOpen(t *testing.T) {
	for name, addSource := range map[string]func(*simulator){
		"re-encoding": (*simulator).addCopiedVolume,
		"conversion": func(s *simulator) {
			id := s.addSealedVolume(1<<20, 0, 1, 2, 3, 4)
			s.records[id].Code, s.copiedBytes[id] = &pb.RedundancyCode{DataCount: 2, ParityCount: 3}, 1<<20
			s.settings.Conversion = &pb.Conversion{Code: s.settings.ErasureCode}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 8, 1, func(s *simulator) {
				addSource(s)
				var hasRecovered atomic.Bool
				s.beforeOpenMember = func() error {
					if hasRecovered.Load() {
						return nil
					}
					return context.DeadlineExceeded
				}
				s.startPlanner()
				advanceTime(10 * time.Minute)
				require.Empty(t, s.listTargets())
				hasRecovered.Store(true)
				advanceTime(suspensionTime + minReencodingDelay + 2*reencodingPlanInterval)
				require.NotEmpty(t, s.listTargets())
			})
		})
	}
}
