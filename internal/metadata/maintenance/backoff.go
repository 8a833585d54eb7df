package maintenance

import (
	"maps"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/backoff"
)

const (
	minVolumeBackoff = 2 * time.Second
	maxVolumeBackoff = 30 * time.Second
)

var volumeBackoffPolicy = backoff.Policy[time.Duration]{Min: minVolumeBackoff, Max: maxVolumeBackoff}

// volumeBackoff keeps passes from repeatedly waiting for the same failing volume.
type volumeBackoff struct {
	mutex    sync.Mutex
	failures map[uint64]volumeFailure
	// lastPruned is when the entries of volumes without further requests were last dropped.
	lastPruned time.Time
}

type volumeFailure struct {
	retryAt time.Time
	delay   time.Duration
}

// admitRequest lets one request at a time probe a volume whose backoff has ended.
func (b *volumeBackoff) admitRequest(volumeID uint64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	failure, hasFailed := b.failures[volumeID]
	if !hasFailed {
		return true
	}
	if time.Now().Before(failure.retryAt) {
		return false
	}
	b.failures[volumeID] = volumeFailure{retryAt: time.Now().Add(deleteTimeout), delay: failure.delay}
	return true
}

func (b *volumeBackoff) recordResult(volumeID uint64, err error) (isFirstFailure bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if err == nil {
		delete(b.failures, volumeID)
		return false
	}
	const retention = time.Hour
	if b.failures == nil {
		b.failures = map[uint64]volumeFailure{}
	} else if time.Since(b.lastPruned) > retention {
		b.lastPruned = time.Now()
		maps.DeleteFunc(b.failures, func(_ uint64, failure volumeFailure) bool { return time.Since(failure.retryAt) > retention })
	}
	previous, hasFailed := b.failures[volumeID]
	delay := volumeBackoffPolicy.GetNextDelay(previous.delay)
	b.failures[volumeID] = volumeFailure{retryAt: time.Now().Add(delay), delay: delay}
	return !hasFailed
}
