package s3api

import (
	"sync"
	"sync/atomic"

	"github.com/rangestore/rangestore/internal/pb"
)

// trafficCounters count the authorized requests for the buckets of one account, and their object bytes.
type trafficCounters struct{ requestCount, receivedBytes, sentBytes atomic.Uint64 }

// accountTraffic maps an account ID to its *trafficCounters.
type accountTraffic struct{ counters sync.Map }

// getCounters returns nil for an empty ID.
func (t *accountTraffic) getCounters(accountID string) *trafficCounters {
	if accountID == "" {
		return nil
	}
	counters, found := t.counters.Load(accountID)
	if !found {
		counters, _ = t.counters.LoadOrStore(accountID, new(trafficCounters))
	}
	return counters.(*trafficCounters)
}

// TakeAccountTraffic returns what has been counted since the previous call, as usage of the given day.
func (s *Server) TakeAccountTraffic(day uint32) (days []*pb.UsageDay) {
	for id, value := range s.traffic.counters.Range {
		counters := value.(*trafficCounters)
		requestCount, receivedBytes, sentBytes := counters.requestCount.Swap(0), counters.receivedBytes.Swap(0), counters.sentBytes.Swap(0)
		if requestCount+receivedBytes+sentBytes > 0 {
			days = append(days, &pb.UsageDay{AccountId: id.(string), Day: day, RequestCount: requestCount, ReceivedBytes: receivedBytes, SentBytes: sentBytes})
		}
	}
	return days
}

// direction tells an upload from a download.
type direction uint8

const (
	received direction = iota
	sent
)

// countObjectBytes adds to the metrics, and to the usage of the bucket's account.
func (c *call) countObjectBytes(way direction, size int64) {
	metric := c.server.metrics.receivedBytes
	if way == sent {
		metric = c.server.metrics.sentBytes
	}
	if metric.Add(float64(size)); c.traffic == nil {
		return
	}
	if way == sent {
		c.traffic.sentBytes.Add(uint64(size))
	} else {
		c.traffic.receivedBytes.Add(uint64(size))
	}
}
