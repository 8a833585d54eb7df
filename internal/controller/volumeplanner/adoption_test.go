package volumeplanner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

// Dropping the member writes a tombstone, from which a recall concludes that the volume has no parts.
func TestEmptyMemberOfALostRecordIsKeptUntilAllDisksAreInspected(t *testing.T) {
	runSimulation(t, 3, 1, func(s *simulator) {
		id := s.addSealedVolume(0, 0, 1)
		emptyDisk, loadingDisk := s.nodes[0].disks[1], s.nodes[1].disks[2]
		delete(s.records, id)
		s.recovery, loadingDisk.isLoading = &pb.ClusterRecovery{Epoch: 1, VolumeEpoch: 1}, true
		hasMember := func() bool {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			return emptyDisk.members[id] != nil
		}
		s.startPlanner()
		advanceTime(time.Minute)
		require.True(t, hasMember())
		s.changeNode(1, func(*simulatedNode) { loadingDisk.isLoading = false })
		advanceTime(time.Minute)
		require.False(t, hasMember())
	})
}
