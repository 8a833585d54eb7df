package node

import (
	"sync/atomic"

	adminserver "github.com/rangestore/rangestore/internal/admin/server"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/s3api"
)

type trafficSummary struct {
	latest     atomic.Pointer[pb.TrafficReport]
	isUpdating atomic.Bool
	durations  s3api.DurationCounts
}

// summarizeTraffic returns the previous summary on a starved node. Gathering passes through the run
// queue several times, and the heartbeat must not wait for that.
func (n *Node) summarizeTraffic() *pb.TrafficReport {
	if !n.meter.IsStarved() {
		n.traffic.latest.Store(adminserver.SummarizeTraffic(n.trafficMetrics, &n.traffic.durations))
	} else if n.traffic.isUpdating.CompareAndSwap(false, true) {
		go func() {
			defer n.traffic.isUpdating.Store(false)
			n.traffic.latest.Store(adminserver.SummarizeTraffic(n.trafficMetrics, &n.traffic.durations))
		}()
	}
	return n.traffic.latest.Load()
}
