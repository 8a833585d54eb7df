package timeline

import (
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clustertime"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// maxReadingAge is how long a voter's clock reading is extrapolated.
	maxReadingAge = 2 * time.Second
	// maxCarriedAge is how long a carried time waits for the voters' clocks to agree with it.
	maxCarriedAge = 5 * time.Second
)

// clockReport is what one heartbeat says about time.
type clockReport struct {
	wall int64
	// carried is nil if the node has not run continuously since a sample.
	carried *pb.CarriedTime
	// receivedAt is the term's uptime at the arrival.
	receivedAt int64
}

func (r *clockReport) getAge(uptime int64) time.Duration {
	return clock.ConvertMicroseconds(uptime - r.receivedAt)
}

func (r *clockReport) getCarriedTime(uptime int64) *pb.CarriedTime {
	carried := r.carried.CloneVT()
	carried.WallUs += uptime - r.receivedAt
	return carried
}

// clockReports holds the clock readings that a term has received.
type clockReports struct {
	mutex     sync.Mutex
	byStoreID map[uint64]*clockReport
	// byName holds every node's report until the term's first sample.
	byName map[string]*clockReport
	// furthest is the recent report with the highest carried time.
	furthest *clockReport
	// highestUptime is that of the newest sample that any node has reported.
	highestUptime int64
}

func (r *clockReports) addReport(heartbeat *pb.Heartbeat, uptime int64, isSampled bool) {
	report := &clockReport{wall: heartbeat.Node.WallUs, carried: heartbeat.CarriedTime, receivedAt: uptime}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byStoreID == nil {
		r.byStoreID, r.byName = map[uint64]*clockReport{}, map[string]*clockReport{}
	}
	if storeID := heartbeat.Node.StoreId; storeID != 0 {
		r.byStoreID[storeID] = report
	}
	r.highestUptime = max(r.highestUptime, report.carried.GetUptimeUs())
	if !isSampled {
		r.byName[heartbeat.Node.Name] = report
	}
	if report.carried != nil && (r.furthest == nil || r.furthest.getAge(uptime) > maxCarriedAge ||
		clustertime.GetVerifiedWall(report.carried) > clustertime.GetVerifiedWall(r.furthest.getCarriedTime(uptime))) {
		r.furthest = report
	}
}

func (r *clockReports) getWall(storeID uint64, uptime int64) (wall int64, isFresh bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	report := r.byStoreID[storeID]
	if report == nil {
		return 0, false
	}
	return report.wall + uptime - report.receivedAt, report.getAge(uptime) < maxReadingAge
}

// getCarriedTime returns nil unless the node with storeID has reported one.
func (r *clockReports) getCarriedTime(storeID uint64, uptime int64) (carried *pb.CarriedTime, hasReported bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	report := r.byStoreID[storeID]
	if report == nil || report.carried == nil {
		return nil, report != nil
	}
	return report.getCarriedTime(uptime), true
}

func (r *clockReports) getHighestUptime() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.highestUptime
}

// getFurthestCarriedTime returns nil if no node has recently reported one.
func (r *clockReports) getFurthestCarriedTime(uptime int64) *pb.CarriedTime {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.furthest == nil || r.furthest.getAge(uptime) > maxCarriedAge {
		return nil
	}
	return r.furthest.getCarriedTime(uptime)
}

// listCarriedTimes returns those from minEpoch on that arrived before the term's first sample.
func (r *clockReports) listCarriedTimes(minEpoch uint64, uptime int64) (carriedTimes []*pb.CarriedTime) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, report := range r.byName {
		if report.carried != nil && report.carried.Epoch >= minEpoch {
			carriedTimes = append(carriedTimes, report.getCarriedTime(uptime))
		}
	}
	return carriedTimes
}

// hasAllReports reports whether each of nodes that may be running has reported before the term's first sample.
func (r *clockReports) hasAllReports(nodes []*pb.NodeStatus) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, node := range nodes {
		if r.byName[node.Report.Name] == nil && node.State != pb.NodeState_NODE_STATE_DECOMMISSIONED {
			return false
		}
	}
	return true
}
