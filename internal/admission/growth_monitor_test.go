package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

// runOpenLoop offers factor times the capacity for duration. The cluster stalls for stallDuration after 1 s.
func runOpenLoop(t *testing.T, factor float64, duration, stallDuration time.Duration) *load {
	const costDuration = time.Millisecond
	l := &load{tenant: 1, class: ClassBulk, operation: OperationCommand, timeout: 2 * time.Second}
	if stallDuration > 0 {
		l.timeout = 0
	}
	synctest.Test(t, func(t *testing.T) {
		s := &simulation{limiter: NewLimiter(1, nil), ctx: t.Context(), costDuration: costDuration}
		time.AfterFunc(time.Second, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.idleAt = s.idleAt.Add(stallDuration)
		})
		for start := time.Now(); time.Since(start) < duration; time.Sleep(time.Duration(float64(costDuration) / factor)) {
			s.clients.Go(func() { s.sendRequest(l, 0) })
		}
		s.clients.Wait()
		time.Sleep(QueueTimeout)
	})
	return l
}

func TestGrowingBacklogIsRefusedBeforeClientsTimeOut(t *testing.T) {
	for _, factor := range []float64{2, 3, 10} {
		l := runOpenLoop(t, factor, 5*time.Second, 0)
		assert.Zero(t, l.timeoutCount, "factor %v", factor)
		assert.GreaterOrEqual(t, len(l.latencies), 5000, "factor %v", factor)
	}
}

func TestBurstAndStallAreNoGrowth(t *testing.T) {
	assert.Empty(t, runOpenLoop(t, 4, 400*time.Millisecond, 0).refusalLatencies, "a burst")
	assert.Empty(t, runOpenLoop(t, 0.5, 10*time.Second, 2*time.Second).refusalLatencies, "a stall")
}
