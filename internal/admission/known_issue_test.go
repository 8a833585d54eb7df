package admission

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/knownissue"
)

// countLateRefusals saturates a queue with waits of 0.9 s, and counts its refusals from 10 to 20 s after a stall.
func countLateRefusals(t *testing.T, stallDuration time.Duration) int64 {
	const serviceDuration = 100 * time.Millisecond
	var refusalCount atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		semaphore, stallStart := NewSemaphore(CauseStorage, 1, nil), time.Now().Add(10*time.Second)
		stallEnd := stallStart.Add(stallDuration)
		var clients sync.WaitGroup
		for range 10 {
			clients.Go(func() {
				for time.Since(stallEnd) < 20*time.Second {
					err := semaphore.Acquire(WithRequest(t.Context(), Owner{Tenant: 1}, ClassBulk))
					if err != nil && time.Since(stallEnd) > 10*time.Second {
						refusalCount.Add(1)
					}
					if time.Sleep(serviceDuration); err == nil {
						if time.Now().After(stallStart) {
							time.Sleep(time.Until(stallEnd))
						}
						semaphore.Release(1)
					}
				}
			})
		}
		clients.Wait()
		time.Sleep(QueueTimeout)
	})
	return refusalCount.Load()
}

func TestKnownIssueRefusalsOutlastAStall(t *testing.T) {
	require.Zero(t, countLateRefusals(t, 0))
	knownissue.RequireSymptom(t, countLateRefusals(t, 9*time.Second) > 0, "a load that was served is refused 10 s after a stall")
}

func TestKnownIssueLongStallsAreNoCongestion(t *testing.T) {
	isCongestedAfter := func(stallDuration time.Duration) (isCongested bool) {
		synctest.Test(t, func(*testing.T) {
			limiter := NewLimiter(1, nil)
			for range 10 {
				time.Sleep(stallDuration)
				limiter.commits.recordCommit(stallDuration, time.Now())
			}
			isCongested = limiter.IsCongested()
		})
		return isCongested
	}
	require.True(t, isCongestedAfter(2*time.Second))
	knownissue.RequireSymptom(t, !isCongestedAfter(3200*time.Millisecond), "uploads keep waiting 20 s for memory")
}
