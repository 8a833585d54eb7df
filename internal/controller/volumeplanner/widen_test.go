package volumeplanner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestSealedVolumesGetAFourthCopyWhenTheClusterGrows(t *testing.T) {
	for name, isPlannerRunning := range map[string]bool{"during the term": true, "before the term": false} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 7, 1, func(s *simulator) {
				for index := range 3 * maxWideningCount {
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
