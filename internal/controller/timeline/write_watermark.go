package timeline

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/controller/directory"
	"github.com/rangestore/rangestore/internal/controller/rangeplanner"
	"github.com/rangestore/rangestore/internal/pb"
)

// watermarkDelay exceeds the lag of the witnesses, and the time in which a new leader reports that it awaits them.
const watermarkDelay = 4 * time.Second

// writeWatermark computes the settled uptime, which bounds the writes whose commits a rollback can lose unnoticed.
// A candidate is the start of the oldest write that any gateway may still commit. It settles once the leaders
// of all ranges have served for watermarkDelay more, and no metadata node has restarted meanwhile.
type writeWatermark struct {
	settledUptime atomic.Int64
	// These belong to the goroutine of the range planner. candidateUptime is 0 without a candidate.
	candidateUptime int64
	observedAt      time.Duration
	bootIDs         []uint64
}

// observeCluster takes nodes and topology as they were at or after the monotonic time now.
func (w *writeWatermark) observeCluster(nodes []*pb.NodeStatus, topology *rangeplanner.Topology, now time.Duration) {
	oldestWrite, bootIDs, silences := int64(math.MaxInt64), []uint64(nil), map[uint64]time.Duration{}
	for _, node := range nodes {
		if report := node.Report; report.Role == pb.NodeRole_NODE_ROLE_METADATA {
			bootIDs, silences[report.StoreId] = append(bootIDs, report.BootId), clock.ConvertMicroseconds(node.SilenceUs)
		} else if node.IsLive || node.State != pb.NodeState_NODE_STATE_DECOMMISSIONED {
			// A silent node may only be paused, so its last report holds.
			oldestWrite = min(oldestWrite, report.OldestWriteUptimeUs)
		}
	}
	isServing, leaderSilence := len(directory.FindGaps(topology.Ranges)) == 0, time.Duration(0)
	for _, report := range topology.Ranges {
		health := topology.AssessRange(report)
		isServing = isServing && health.HasLeader && health.HasQuorum && report.Suspension == pb.Suspension_SUSPENSION_NONE
		leaderSilence = max(leaderSilence, silences[report.Location.LeaderStoreId])
	}
	if !isServing || !slices.Equal(bootIDs, w.bootIDs) {
		w.candidateUptime = 0
	} else if w.candidateUptime != 0 && now-leaderSilence >= w.observedAt+watermarkDelay {
		w.settledUptime.Store(w.candidateUptime)
		w.candidateUptime = 0
	}
	if isServing && w.candidateUptime == 0 && oldestWrite != math.MaxInt64 {
		w.candidateUptime, w.observedAt, w.bootIDs = oldestWrite, now, bootIDs
	}
}
