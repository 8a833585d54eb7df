package health

import (
	"cmp"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/controller/directory"
	"github.com/rangestore/rangestore/internal/controller/rangeplanner"
	"github.com/rangestore/rangestore/internal/pb"
)

const maxArchiveLag = 10 * time.Second

// archiveMonitor combines the leaders' reports of the metadata archive. Nobody reports a range without a serving leader, so
// its lag continues from the last one that was observed.
type archiveMonitor struct {
	mutex sync.Mutex
	// reportedAt is the monotonic time up to which the reported ranges were archived at the last observation.
	reportedAt time.Duration
	// unreported has that time for the other ranges, by start key.
	unreported map[string]time.Duration
}

func getArchiveLag(node *pb.NodeStatus) time.Duration {
	return clock.ConvertMicroseconds(node.Report.Archive.LagUs + node.SilenceUs)
}

func isArchiving(node *pb.NodeStatus) bool {
	return node.IsLive && node.HasReported && node.Report.Archive.GetRangeCount() > 0
}

func (m *archiveMonitor) observeCluster(nodes []*pb.NodeStatus, topology *rangeplanner.Topology, now time.Duration) *pb.ArchiveStatus {
	status, reportedLag, isReporting := &pb.ArchiveStatus{}, time.Duration(0), map[uint64]bool{}
	for _, node := range nodes {
		if archive := node.Report.Archive; isArchiving(node) {
			isReporting[node.Report.StoreId], reportedLag = true, max(reportedLag, getArchiveLag(node))
			status.RangeCount += archive.RangeCount
			status.IncompleteRangeCount += archive.IncompleteRangeCount
			status.Error = cmp.Or(status.Error, archive.Error)
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	lag, unreported := reportedLag, map[string]time.Duration{}
	addUnreported := func(startKey []byte) {
		archivedAt := cmp.Or(m.unreported[string(startKey)], m.reportedAt, now)
		unreported[string(startKey)], lag = archivedAt, max(lag, now-archivedAt)
	}
	for _, report := range topology.Ranges {
		if !isReporting[report.Location.LeaderStoreId] || report.Suspension != pb.Suspension_SUSPENSION_NONE {
			addUnreported(report.Location.Range.StartKey)
		}
	}
	status.RangeCount = min(status.RangeCount, uint64(len(topology.Ranges)-len(unreported)))
	for _, gap := range directory.FindGaps(topology.Ranges) {
		addUnreported(gap.Start)
		status.UnknownSpanCount++
	}
	m.reportedAt, m.unreported, status.LagUs = now-reportedLag, unreported, lag.Microseconds()
	return status
}

func (l *checkList) checkArchive(status *pb.ClusterStatus) {
	lag := clock.ConvertMicroseconds(status.Archive.LagUs)
	if lag <= maxArchiveLag {
		return
	}
	for _, node := range status.Nodes {
		if !isArchiving(node) || getArchiveLag(node) <= maxArchiveLag {
			continue
		}
		archive := node.Report.Archive
		l.addFinding(CodeArchiveLagging, 1, "%s: %v behind, with %d of %d ranges incomplete: %s", node.Report.Name,
			getArchiveLag(node).Round(time.Second), archive.IncompleteRangeCount, archive.RangeCount,
			cmp.Or(archive.Error, "it is being written"))
	}
	if count := status.RangeCount - status.Archive.RangeCount; count > 0 {
		l.addFinding(CodeArchiveLagging, 1, "%d ranges have no serving leader that reports", count)
	}
}
