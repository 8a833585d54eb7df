package auditlog

import (
	"log/slog"
	"strings"
	"sync"
	"time"
)

// Anybody can cause a refusal, so each window has a limit on the records of one key, and on the keys without a valid signature.
const (
	refusalWindow         = 10 * time.Second
	maxRefusalCount       = 100
	maxUnverifiedKeyCount = 100
)

// RefusalLimiter bounds the records of refused requests, and logs the count of the others for each access key.
type RefusalLimiter struct {
	Logger *slog.Logger

	mutex sync.Mutex
	// counts is nil between windows.
	counts map[string]*int
}

// AdmitRecord reports whether a refusal gets a record of its own.
func (l *RefusalLimiter) AdmitRecord(accessKeyID string, isVerified bool) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.counts == nil {
		l.counts = map[string]*int{}
		time.AfterFunc(refusalWindow, l.EndWindow)
	}
	if l.counts[accessKeyID] == nil && !isVerified && len(l.counts) >= maxUnverifiedKeyCount {
		accessKeyID = ""
	}
	if l.counts[accessKeyID] == nil {
		l.counts[strings.Clone(accessKeyID)] = new(0)
	}
	*l.counts[accessKeyID]++
	return *l.counts[accessKeyID] <= maxRefusalCount
}

// EndWindow logs the counts of the refusals that got no record.
func (l *RefusalLimiter) EndWindow() {
	l.mutex.Lock()
	counts := l.counts
	l.counts = nil
	l.mutex.Unlock()
	for accessKeyID, count := range counts {
		if *count > maxRefusalCount {
			l.Logger.Info("further requests were refused", "access_key", accessKeyID, "request_count", *count-maxRefusalCount)
		}
	}
}
