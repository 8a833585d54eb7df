package volumeplanner

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestSlowDiskIsAvoidedOnlyAtFullRedundancy(t *testing.T) {
	for _, test := range []struct {
		// domains has one letter per node. Node 0 has the slow disk.
		domains     string
		diskCount   int
		isAvoidable bool
	}{
		{"abc", 1, false}, {"abc", 2, true}, {"abcd", 1, true}, {"abbb", 1, false}, {"aabbcc", 1, true}, {"abcdefghijkl", 1, true},
	} {
		t.Run(fmt.Sprintf("%s/%d", test.domains, test.diskCount), func(t *testing.T) {
			runSimulation(t, len(test.domains), test.diskCount, func(s *simulator) {
				for index, domain := range test.domains {
					s.changeNode(index, func(n *simulatedNode) { n.domain = string(domain) })
				}
				s.startPlanner()
				s.requireFullRedundancy()
				slowDiskID, before := slices.Min(slices.Collect(maps.Keys(s.nodes[0].disks))), s.getVolumes(0)
				s.changeNode(0, func(n *simulatedNode) { n.exclusions = []*pb.Exclusion{{Address: n.address, DiskId: slowDiskID}} })
				advanceTime(time.Second)
				recordCount := len(s.listRecords(func(*pb.Volume) bool { return true }))
				for index := range s.nodes {
					volumes := s.getVolumes(index)
					require.NotEmpty(t, volumes.Replicated)
					require.Equal(t, len(before.Coded) > 0, len(volumes.Coded) > 0)
					for _, record := range volumes.Replicated {
						require.Len(t, getAddresses(record), len(getAddresses(before.Replicated[0])))
					}
					for _, record := range slices.Concat(volumes.Replicated, volumes.Coded) {
						hasSlowDisk := slices.ContainsFunc(record.Members, func(member *pb.VolumeMember) bool { return member.DiskId == slowDiskID })
						require.Equal(t, !test.isAvoidable, hasSlowDisk, "volume %v", record)
					}
				}
				advanceTime(time.Minute)
				require.Len(t, s.listRecords(func(*pb.Volume) bool { return true }), recordCount, "no further volume opens")
				require.Empty(t, s.takeRepairs())

				s.changeNode(0, func(n *simulatedNode) { n.exclusions = nil })
				advanceTime(time.Second)
				require.True(t, getAddresses(s.getVolumes(0).Replicated[0])[s.nodes[0].address])
			})
		})
	}
}

func TestNodeThatIsSlowForAGatewayLowersNoCopyCount(t *testing.T) {
	for name, scenario := range map[string]struct {
		nodeCount               int
		avoided, slow, expected []string
	}{
		"replaceable":   {4, []string{"storage-1"}, []string{"storage-1"}, []string{"storage-0", "storage-2", "storage-3"}},
		"irreplaceable": {3, []string{"storage-1"}, []string{"storage-1"}, []string{"storage-0", "storage-1", "storage-2"}},
		"beside an unreachable node": {
			4, []string{"storage-1", "storage-2"}, []string{"storage-1"}, []string{"storage-0", "storage-1", "storage-3"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, scenario.nodeCount, 1, func(s *simulator) {
				s.startPlanner()
				volumes, err := s.requestVolumes(&pb.GetOpenVolumes{AvoidedAddresses: scenario.avoided, SlowAddresses: scenario.slow})
				require.NoError(t, err)
				require.Equal(t, scenario.expected, listCommonAddresses(volumes.Replicated))
				s.requireFullRedundancy()
			})
		})
	}
}

// Most volumes of 20 members would have a slow one by chance.
func TestWideCodeAvoidsOneSlowDiskInTwenty(t *testing.T) {
	runSimulation(t, 24, 20, func(s *simulator) {
		s.setCode(16, 4)
		s.startPlanner()
		s.requireFullRedundancy()
		isSlow := map[uint64]bool{}
		for index := range s.nodes {
			s.changeNode(index, func(n *simulatedNode) {
				diskID := slices.Min(slices.Collect(maps.Keys(n.disks)))
				n.exclusions, isSlow[diskID] = []*pb.Exclusion{{Address: n.address, DiskId: diskID}}, true
			})
		}
		advanceTime(time.Second)
		usedDiskIDs := map[uint64]bool{}
		for index := range s.nodes {
			volumes := s.getVolumes(index)
			require.NotEmpty(t, volumes.Coded)
			for _, record := range volumes.Coded {
				require.Len(t, getAddresses(record), 20)
				for _, member := range record.Members {
					require.False(t, isSlow[member.DiskId], "volume %v", record)
					usedDiskIDs[member.DiskId] = true
				}
			}
		}
		require.Greater(t, len(usedDiskIDs), 24*19*3/4, "the writes still spread over the other disks")
	})
}
