package s3api

import (
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// maxUnknownBucketCount bounds the entries of one report whose names may belong to no bucket. Any client can send those.
const maxUnknownBucketCount = 256

// callTraffic is what one request adds to the usage of an account and to the history of its bucket.
type callTraffic struct {
	// accountID is empty unless the request has been admitted to a bucket of an account.
	accountID string
	// isAuthorized is the result of the last decision that the request needed. A handler can make it after the admission.
	isAuthorized bool
	// These are the bytes that the table lacks.
	receivedBytes, sentBytes int64
	// written is the object version that the request has created.
	written *pb.Version
}

type trafficKey struct {
	bucket, accountID string
	hour              uint32
	// bucketID is 0 if it is unknown.
	bucketID uint64
}

type trafficEntry struct {
	usage   pb.UsageDay
	history pb.BucketHour
}

// trafficTable holds the traffic since the last report.
type trafficTable struct {
	mutex        sync.Mutex
	entries      map[trafficKey]*trafficEntry
	unknownCount int
}

// getEntryLocked returns nil if the table has no room for the key of an unknown bucket.
func (t *trafficTable) getEntryLocked(key trafficKey, isKnownBucket bool) *trafficEntry {
	if entry := t.entries[key]; entry != nil {
		return entry
	}
	if !isKnownBucket {
		if t.unknownCount == maxUnknownBucketCount || object.CheckBucketName(key.bucket) != nil {
			return nil
		}
		t.unknownCount++
	}
	if t.entries == nil {
		t.entries = map[trafficKey]*trafficEntry{}
	}
	// The name aliases the buffer of a connection.
	key.bucket = strings.Clone(key.bucket)
	t.entries[key] = &trafficEntry{}
	return t.entries[key]
}

// HasTraffic reports whether anything has been counted since the last TakeTraffic.
func (s *Server) HasTraffic() bool {
	s.traffic.mutex.Lock()
	defer s.traffic.mutex.Unlock()
	return len(s.traffic.entries) > 0
}

// TakeTraffic returns what has been counted since the previous call.
func (s *Server) TakeTraffic() (days []*pb.UsageDay, histories []*pb.BucketHistory) {
	s.traffic.mutex.Lock()
	entries := s.traffic.entries
	s.traffic.entries, s.traffic.unknownCount = nil, 0
	s.traffic.mutex.Unlock()
	for key, entry := range entries {
		if entry.history.SizeVT() > 0 {
			entry.history.Hour = key.hour
			histories = append(histories, &pb.BucketHistory{Name: key.bucket, BucketId: key.bucketID, Hours: []*pb.BucketHour{&entry.history}})
		}
		if key.accountID != "" {
			entry.usage.AccountId, entry.usage.Day = key.accountID, object.GetDay(object.GetHourStart(key.hour))
			days = append(days, &entry.usage)
		}
	}
	return days, histories
}

// isFailure is false for the errors with which a working client expects to be answered.
func (c *call) isFailure(err error) bool {
	if err == nil {
		return false
	}
	switch getStatus(getClientCode(err)) {
	case http.StatusPreconditionFailed, http.StatusConflict:
		return false
	case http.StatusNotModified, http.StatusNotFound, http.StatusRequestedRangeNotSatisfiable:
		return !isRead(c.Method)
	default:
		return true
	}
}

// recordTraffic counts a request that has ended with err after duration.
func (c *call) recordTraffic(err error, duration time.Duration) {
	traffic, isFailure := &c.traffic, c.isFailure(err)
	if !traffic.isAuthorized {
		traffic.accountID = ""
	}
	if c.bucket == "" || traffic.accountID == "" && traffic.written == nil && !isFailure {
		return
	}
	isKnownBucket := c.bucketAccess.bucket != nil || traffic.written != nil
	if !isKnownBucket {
		_, isKnownBucket = c.server.buckets.GetValue(c.bucket)
	}
	endedAt, table := c.now.Add(duration).UnixMicro(), &c.server.traffic
	key := trafficKey{bucket: c.bucket, accountID: traffic.accountID, hour: object.GetHour(endedAt)}
	// A request that was refused before it reached a range has not refreshed the cached ID.
	if traffic.isAuthorized && (isFailure || traffic.written != nil) {
		key.bucketID = c.server.gateway.GuessBucketID(c.bucket)
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	entry := table.getEntryLocked(key, isKnownBucket)
	if entry == nil {
		return
	}
	entry.usage.RequestCount++
	traffic.moveBytes(&entry.usage)
	switch history := &entry.history; {
	case isFailure:
		history.FailedCount++
		history.LastErrorCode, history.LastErrorUs = getResultName(err), endedAt
	case traffic.written != nil:
		history.WrittenCount++
		history.WrittenBytes += uint64(traffic.written.Size)
	}
}

func (t *callTraffic) moveBytes(usage *pb.UsageDay) {
	usage.ReceivedBytes += uint64(t.receivedBytes)
	usage.SentBytes += uint64(t.sentBytes)
	t.receivedBytes, t.sentBytes = 0, 0
}

// recordRunningTransfer puts the bytes so far into the next report, because a transfer can outlast many reports, and its gateway.
func (c *call) recordRunningTransfer() {
	if c.traffic.accountID == "" {
		return
	}
	key, table := trafficKey{bucket: c.bucket, accountID: c.traffic.accountID, hour: object.GetHour(c.getCurrentTime().UnixMicro())}, &c.server.traffic
	table.mutex.Lock()
	defer table.mutex.Unlock()
	c.traffic.moveBytes(&table.getEntryLocked(key, true).usage)
}

// direction tells an upload from a download.
type direction uint8

const (
	received direction = iota
	sent
)

// countObjectBytes adds to the metrics, and to the usage of the bucket's account.
func (c *call) countObjectBytes(way direction, size int64) {
	total, sum := &c.server.metrics.totals.receivedBytes, &c.traffic.receivedBytes
	if way == sent {
		total, sum = &c.server.metrics.totals.sentBytes, &c.traffic.sentBytes
	}
	total.Add(uint64(size))
	*sum += size
}
