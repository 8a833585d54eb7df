package volumeplanner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

// Metadata nodes of the previous release exit on a record with that field.
func TestSealSetsTracksUncomparedDisksOnlyAfterFinalization(t *testing.T) {
	for _, isUpgrading := range []bool{true, false} {
		runSimulation(t, 3, 1, func(s *simulator) {
			s.isUpgrading = isUpgrading
			s.startPlanner()
			s.getVolumes(0)
			s.restartNode(0)
			advanceTime(time.Minute)
			sealed := s.listRecords((*pb.Volume).GetIsSealed)
			require.NotEmpty(t, sealed)
			for _, record := range sealed {
				require.Equal(t, !isUpgrading, record.TracksUncomparedDisks)
			}
		})
	}
}
