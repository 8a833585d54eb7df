package admission

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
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

func TestRefusalsEndAfterAStall(t *testing.T) {
	require.Zero(t, countLateRefusals(t, 0))
	require.Zero(t, countLateRefusals(t, 9*time.Second))
}

// Unlike a Semaphore, a Limiter grants during a stall, because its permits expire. Each of the 40 uploads takes 1 s.
func TestUploadRefusalsEndAfterAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, chunkDuration, stallDuration = 2 << 20, 25 * time.Millisecond, 9 * time.Second
		s := &simulation{limiter: NewLimiter(1, nil), costDuration: chunkDuration / time.Duration(OperationChunkWrite.getCost(size))}
		stallEnd := time.Now().Add(warmUpDuration + stallDuration)
		var refusalCount atomic.Int64
		for range 40 {
			s.clients.Go(func() {
				for time.Since(stallEnd) < boundLifetime {
					ctx := WithRequest(t.Context(), Owner{}, ClassBulk)
					if _, err := s.limiter.AdmitCall(ctx, OperationTransfer, size); err == nil {
						time.Sleep(time.Millisecond)
						assert.NoError(t, s.makeCall(ctx, OperationChunkWrite, size))
					} else if refusalCount.Add(1); assert.Less(t, time.Since(stallEnd), 6*time.Second) {
						time.Sleep(time.Second / 4)
					} else {
						return
					}
				}
			})
			time.Sleep(chunkDuration)
		}
		time.Sleep(time.Until(stallEnd) - stallDuration)
		s.mutex.Lock()
		s.idleAt = stallEnd
		s.mutex.Unlock()
		s.clients.Wait()
		require.Positive(t, refusalCount.Load())
	})
}

func TestBoundEndsEarlyOnlyAfterALastingRateIncrease(t *testing.T) {
	// The bound is measured at a cost of 100 for each interval.
	isBoundedAfter := func(intervalCosts ...int64) bool {
		var bound BacklogBound
		now, entry := time.Now(), bound.AddEntry(1)
		bound.RecordWork(100, now)
		bound.RecordTimeout(bound.TakeSample(entry, rateInterval), now)
		for _, cost := range intervalCosts {
			now = now.Add(rateInterval)
			bound.RecordWork(cost, now)
		}
		return bound.IsExceeded(1000, now)
	}
	require.True(t, isBoundedAfter(140, 140, 140, 140))
	require.True(t, isBoundedAfter(200, 100, 200, 100))
	require.False(t, isBoundedAfter(100, 200, 200))
}

func TestTimeoutWhileABacklogDrainsDoesNotProlongTheBound(t *testing.T) {
	var bound BacklogBound
	now, entry := time.Now(), bound.AddEntry(1)
	bound.RecordTimeout(bound.TakeSample(entry, rateInterval), now)
	bound.RecordWork(100, now)
	bound.RecordTimeout(bound.TakeSample(entry, rateInterval), now)
	for range minFastIntervalCount {
		now = now.Add(rateInterval)
		bound.RecordWork(100, now)
	}
	require.False(t, bound.IsExceeded(1000, now))
}

func TestOnlyRepeatedStallsAreCongestion(t *testing.T) {
	isCongestedAfter := func(stallCount int, stallDuration, idleDuration time.Duration) (isCongested bool) {
		synctest.Test(t, func(*testing.T) {
			limiter := NewLimiter(1, nil)
			for range stallCount {
				time.Sleep(idleDuration + stallDuration)
				limiter.commits.recordCommit(stallDuration, time.Now())
			}
			isCongested = limiter.IsCongested()
		})
		return isCongested
	}
	require.True(t, isCongestedAfter(10, 2*time.Second, 0))
	require.True(t, isCongestedAfter(10, 3200*time.Millisecond, 0))
	require.True(t, isCongestedAfter(2, 3200*time.Millisecond, 0))
	require.False(t, isCongestedAfter(1, 9*time.Second, 0))
	require.False(t, isCongestedAfter(10, 3200*time.Millisecond, overloadInterval))
}
