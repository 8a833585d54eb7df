package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
)

var floodLabel = Label{Tenant: 1, Class: ClassBulk}

// newFloodedQueue returns a queue with the descriptors below count, all of floodLabel, whose calls wait.
func newFloodedQueue(count int, isOverloaded bool) *IntakeQueue {
	queue := NewIntakeQueue(NewLimiter(1, NewMetrics()), 2000, func(int) bool { return false })
	calls := &queue.limiter.queue
	calls.scheduler.activateFlow(calls.scheduler.getFlow(floodLabel.getFlowKey()))
	calls.isOverloaded = isOverloaded
	for descriptor := range count {
		queue.AddSocket(descriptor, floodLabel)
	}
	return queue
}

func takeAll(takeSocket func() (int, bool)) (descriptors []int) {
	for descriptor, found := takeSocket(); found; descriptor, found = takeSocket() {
		descriptors = append(descriptors, descriptor)
	}
	return descriptors
}

func TestConnectionsArePacedOnlyDuringABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admitted := takeAll(newFloodedQueue(1000, false).TakeAdmitted)
		require.Len(t, admitted, 1000)
		require.IsIncreasing(t, admitted)

		queue := newFloodedQueue(1000, true)
		admitted = takeAll(queue.TakeAdmitted)
		require.Len(t, admitted, maxConnectionBurst)
		require.IsDecreasing(t, admitted, "an overload serves the newest sockets")
		time.Sleep(time.Second)
		require.Len(t, takeAll(queue.TakeAdmitted), minConnectionRatePerCore)
		queue.limiter.pacer.recordCall(3*costPerConnection, false)
		require.Len(t, takeAll(queue.TakeAdmitted), 3)
	})
}

// answerCalls ends count calls of floodLabel, each of which has waited for wait. The queue is then empty.
func answerCalls(limiter *Limiter, count int, wait time.Duration) {
	calls := &limiter.queue
	for range count {
		w := &waiter{request: &request{}, result: make(chan error, 1)}
		limiter.controller.limit = 0
		calls.addWaiter(w, floodLabel.getFlowKey(), 8, true, time.Now().Add(-wait))
		limiter.controller.limit = limiter.controller.minLimit
		calls.grantWaiters(time.Now())
		w.permit.FinishCall(true)
	}
}

func TestOverloadStartsConnectionsOnlyWhileTheirRequestsCanBeServed(t *testing.T) {
	const callCount = costPerConnection / 2
	refusedAddress, otherAddress := []byte{192, 0, 2, 1}, []byte{192, 0, 2, 2}
	for name, test := range map[string]struct {
		address            []byte
		countAfterLongWait int
	}{"tenant": {nil, 1}, "refused address": {refusedAddress, 1}, "other address": {otherAddress, 1 + 2*callCount*refillPerCall/costPerConnection}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				queue := NewIntakeQueue(NewLimiter(2, nil), 2000, nil)
				queue.limiter.queue.isOverloaded = true
				queue.limiter.RecordRefusedAddress(refusedAddress)
				for descriptor := range 1000 {
					if test.address == nil {
						queue.AddSocket(descriptor, floodLabel)
					} else {
						queue.AddUnlabeledSocket(descriptor, test.address)
					}
				}
				answerCalls(queue.limiter, callCount, 0)
				require.Len(t, takeAll(queue.TakeAdmitted), maxConnectionBurst+callCount*refillPerCall/costPerConnection, "an empty queue does not end the pacing")

				answerCalls(queue.limiter, 2*callCount, intakeTargetWait+1)
				require.Len(t, takeAll(queue.TakeAdmitted), test.countAfterLongWait)
				time.Sleep(longWaitMemory)
				const timeTokenCount = int(2 * minConnectionRatePerCore * longWaitMemory / time.Second)
				require.Len(t, takeAll(queue.TakeAdmitted), 1+2*callCount*refillPerCall/costPerConnection+timeTokenCount-test.countAfterLongWait)
				time.Sleep(2 * overloadInterval)
			})
		})
	}
}

func TestConnectionsOfOtherTenantsWaitForNoFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newFloodedQueue(1000, true)
		takeAll(queue.TakeAdmitted)
		for descriptor := range 500 {
			queue.AddSocket(1000+descriptor, Label{Tenant: 2, Class: ClassBulk})
		}
		require.Len(t, takeAll(queue.TakeAdmitted), 500)

		queue.AddUnlabeledSocket(1500, []byte{192, 0, 2, 1})
		time.Sleep(time.Second / minConnectionRatePerCore)
		require.Equal(t, []int{1500}, takeAll(queue.TakeAdmitted))
	})
}

func TestIntakeRefusesItsOldestSockets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for isOverloaded, timeout := range map[bool]time.Duration{true: RefusalDelay, false: QueueTimeout} {
			queue := newFloodedQueue(2002, isOverloaded)
			time.Sleep(timeout - time.Nanosecond)
			require.Equal(t, []int{0, 1}, takeAll(queue.TakeRefused), "they exceed the length")
			time.Sleep(time.Nanosecond)
			require.Len(t, takeAll(queue.TakeRefused), 2000)
			require.True(t, queue.IsEmpty() && queue.scheduler.isEmpty())
			require.EqualValues(t, 2002, testutil.ToFloat64(queue.limiter.queue.metrics.refusals[CauseOverload]))
		}
	})
}

func TestIntakeRefusesEarlyWithinItsBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newFloodedQueue(10, true)
		queue.limiter.queue.refusalBudget.AddWork(3)
		require.Empty(t, takeAll(queue.TakeRefused))
		time.Sleep(intakeTimeout)
		require.Equal(t, []int{0, 1, 2}, takeAll(queue.TakeRefused))
	})
}

func TestClientsThatLeaveTheIntakeStartAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := NewIntakeQueue(NewLimiter(1, nil), minAbandonedCount, func(int) bool { return true })
		for _, wait := range []time.Duration{LongWait, LongWait + 1} {
			for descriptor := range minAbandonedCount {
				queue.AddSocket(descriptor, floodLabel)
			}
			time.Sleep(wait)
			takeAll(queue.TakeAdmitted)
			require.Equal(t, wait > LongWait, queue.limiter.HasBacklog())
		}
		time.Sleep(2 * overloadInterval)
		require.False(t, queue.limiter.HasBacklog())
	})
}

// Behind a proxy, the HTTPS connections of all tenants have one address, and so one flow. A saturated gateway omits TakeExcess.
func TestUnlabeledConnectionsOfOneAddressShareOneFlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const otherTenant = 500
		queue, proxyAddress := newFloodedQueue(0, true), []byte{192, 0, 2, 1}
		for descriptor := range 1000 {
			queue.AddUnlabeledSocket(descriptor, proxyAddress)
		}
		takeAll(queue.TakeAdmitted)
		time.Sleep(OverloadQueueTimeout)
		takeAll(queue.TakeAdmitted)
		require.Contains(t, takeAll(queue.TakeRefused), otherTenant)
	})
}

func TestExcessConnectionsAreTakenOnlyInAnOverload(t *testing.T) {
	require.Empty(t, takeAll(newFloodedQueue(3, false).TakeExcess))
	require.Equal(t, []int{2, 1, 0}, takeAll(newFloodedQueue(3, true).TakeExcess))
}

func TestExcessConnectionsAreRefusedWithinASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newFloodedQueue(1000, true)
		time.Sleep(time.Second)
		takeAll(queue.TakeAdmitted)
		takeAll(queue.TakeRefused)
		require.True(t, queue.IsEmpty())
	})
}
