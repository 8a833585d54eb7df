package membership

import (
	"time"

	"github.com/rangestore/rangestore/internal/clustertime"
	"github.com/rangestore/rangestore/internal/pb"
)

// GetCommitTime returns the bounds with which a leader stamps a command, or nil before the first sample, and for how
// much longer the node may date versions without another heartbeat.
func (m *Member) GetCommitTime() (stamp *pb.CommitTime, validDuration time.Duration) {
	// The sample is stored before its snapshot, so it is at least as new.
	latest := m.latest.Load()
	if stamp = m.clusterTime.GetCommitTime(); stamp == nil || latest.config == nil {
		return nil, 0
	}
	stamp.ChecksLegacyDates = true
	return stamp, clustertime.MaxTimeAge - (m.options.Clock.GetMonotonic() - latest.confirmedAt)
}

// GrantTime returns the node's time for a leader that has none. It has no time unless the node could serve with it.
func (m *Member) GrantTime() *pb.TimeGrant {
	stamp, validDuration := m.GetCommitTime()
	if validDuration <= 0 || m.CheckTierLease() != nil || m.GetReconciledTime() == nil {
		return &pb.TimeGrant{}
	}
	return &pb.TimeGrant{Time: stamp, ValidDurationUs: validDuration.Microseconds()}
}
