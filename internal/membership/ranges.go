package membership

import (
	"maps"
	"slices"

	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// refreshPeriod is the number of heartbeats after which an unchanged range is reported again.
	refreshPeriod = 120
	// leaderlessRefreshPeriod is shorter, because the answer may be that the replica has been removed.
	leaderlessRefreshPeriod = 10
	// Sizes and request rates are reported when they change by 1/changeDivisor and by these minimums.
	changeDivisor = 8
	minSizeChange = 16 << 10
	minRateChange = 4
)

// rangeTracker selects the range reports that the controller does not have yet. A store reports the
// ranges that it leads and those for which it knows no leader, and once more when that ends.
type rangeTracker struct{ sent map[uint64]*sentReport }

type sentReport struct {
	// report is nil if it is unknown whether the controller received it.
	report *pb.RangeReport
	// listedAt is the sequence of the last heartbeat for which the store listed the range.
	listedAt uint64
}

// collectChanges also sets the replica counts of node.
func (t *rangeTracker) collectChanges(replicas []*pb.RangeReport, node *pb.NodeReport, sequence uint64) []*pb.RangeReport {
	if t.sent == nil {
		t.sent = make(map[uint64]*sentReport)
	}
	node.ReplicaCount, node.LeaderCount, node.RecoveringCount = uint32(len(replicas)), 0, 0
	var changes []*pb.RangeReport
	for _, report := range replicas {
		rangeID, leaderStoreID := report.Location.Range.RangeId, report.Location.LeaderStoreId
		if leaderStoreID == node.StoreId {
			node.LeaderCount++
		}
		if report.IsRecovering {
			node.RecoveringCount++
		}
		sent := t.sent[rangeID]
		if leaderStoreID != node.StoreId && leaderStoreID != 0 {
			if sent != nil {
				changes = append(changes, report)
			}
			continue
		}
		if sent == nil {
			sent = &sentReport{}
			t.sent[rangeID] = sent
		}
		sent.listedAt = sequence
		period := uint64(refreshPeriod)
		if leaderStoreID == 0 {
			period = leaderlessRefreshPeriod
		}
		if sent.report == nil || hasChanged(sent.report, report) || rangeID%period == sequence%period {
			sent.report = report
			changes = append(changes, report)
		}
	}
	maps.DeleteFunc(t.sent, func(_ uint64, sent *sentReport) bool { return sent.listedAt != sequence })
	return changes
}

// invalidateReports makes the next heartbeat repeat the ranges of one that failed.
func (t *rangeTracker) invalidateReports(reports []*pb.RangeReport) {
	for _, report := range reports {
		t.sent[report.Location.Range.RangeId] = &sentReport{}
	}
}

func (t *rangeTracker) invalidateAllReports() {
	for _, sent := range t.sent {
		sent.report = nil
	}
}

func hasChanged(sent, current *pb.RangeReport) bool {
	return sent.Location.Range.Generation != current.Location.Range.Generation ||
		sent.Location.Term != current.Location.Term ||
		sent.Location.LeaderStoreId != current.Location.LeaderStoreId ||
		sent.IsRecovering != current.IsRecovering ||
		sent.Suspension != current.Suspension ||
		!slices.Equal(sent.LaggingStoreIds, current.LaggingStoreIds) ||
		!slices.Equal(sent.FailedStoreIds, current.FailedStoreIds) ||
		differsMarkedly(sent.Size, current.Size, minSizeChange) ||
		differsMarkedly(int64(sent.RequestsPerSecond), int64(current.RequestsPerSecond), minRateChange)
}

func differsMarkedly(sent, current, minimum int64) bool {
	return max(sent-current, current-sent) >= max(minimum, sent/changeDivisor)
}
