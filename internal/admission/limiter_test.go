package admission

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
)

// simulation is a gateway in front of a cluster that serves one unit of cost per costDuration, in order of arrival.
type simulation struct {
	limiter *Limiter
	metrics *Metrics
	ctx     context.Context
	clients sync.WaitGroup
	// baseDelay is added to each call without occupying the cluster.
	costDuration, baseDelay time.Duration

	mutex  sync.Mutex
	idleAt time.Time
	// measuredFrom excludes the time in which the limit settles.
	measuredFrom time.Time
}

// load describes closed-loop clients of one flow, and collects their results.
type load struct {
	tenant      Tenant
	class       Class
	operation   Operation
	size        int
	clientCount int
	// The clients use bucketCount buckets, at least one.
	firstBucketIndex, bucketCount int
	// pause follows each request. timeout, unless it is 0, makes a client disconnect.
	pause, timeout time.Duration

	latencies, refusalLatencies []time.Duration
	timeoutCount                int
}

const (
	warmUpDuration   = 8 * time.Second
	measuredDuration = 8 * time.Second
)

// runSimulation returns after warmUpDuration and measuredDuration of simulated time.
func runSimulation(t *testing.T, costDuration, baseDelay time.Duration, loads ...*load) (s *simulation) {
	synctest.Test(t, func(t *testing.T) {
		s = &simulation{metrics: NewMetrics(), costDuration: costDuration, baseDelay: baseDelay, measuredFrom: time.Now().Add(warmUpDuration)}
		s.limiter = NewLimiter(1, s.metrics)
		var cancel context.CancelFunc
		s.ctx, cancel = context.WithTimeout(t.Context(), warmUpDuration+measuredDuration)
		defer cancel()
		for _, l := range loads {
			for clientIndex := range l.clientCount {
				s.clients.Go(func() {
					for s.ctx.Err() == nil {
						s.sendRequest(l, l.firstBucketIndex+clientIndex%max(l.bucketCount, 1))
						time.Sleep(l.pause)
					}
				})
			}
		}
		s.clients.Wait()
		require.True(t, s.limiter.queue.isEmpty())
		require.Zero(t, s.limiter.getInFlightCost(sharedPool))
	})
	return s
}

func (s *simulation) makeCall(ctx context.Context, operation Operation, size int) error {
	permit, err := s.limiter.AdmitCall(ctx, operation, size)
	if err == nil {
		s.mutex.Lock()
		s.idleAt = time.Now().Add(max(time.Until(s.idleAt), 0) + s.costDuration*time.Duration(operation.getCost(size)))
		delay := time.Until(s.idleAt) + s.baseDelay
		s.mutex.Unlock()
		time.Sleep(delay)
		permit.FinishCall(true)
	}
	return err
}

func (s *simulation) sendRequest(l *load, bucketIndex int) {
	ctx, start := s.ctx, time.Now()
	if l.timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, l.timeout)
		defer cancel()
	}
	err := s.makeCall(WithRequest(ctx, Owner{l.tenant, uint32(bucketIndex)}, l.class), l.operation, l.size)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case time.Now().Before(s.measuredFrom) || s.ctx.Err() != nil:
	case ctx.Err() != nil:
		l.timeoutCount++
	case errors.Is(err, object.SlowDown):
		l.refusalLatencies = append(l.refusalLatencies, time.Since(start))
	default:
		l.latencies = append(l.latencies, time.Since(start))
	}
}

// getShare returns the fraction of the cluster's capacity that l received.
func (s *simulation) getShare(l *load) float64 {
	return float64(len(l.latencies)) * float64(l.operation.getCost(l.size)) * s.costDuration.Seconds() / measuredDuration.Seconds()
}

func makeBulkLoad(tenant Tenant, clientCount int) *load {
	return &load{tenant: tenant, class: ClassBulk, operation: OperationCommand, clientCount: clientCount}
}

func makeProbe(tenant Tenant, class Class) *load {
	return &load{tenant: tenant, class: class, operation: OperationQuery, clientCount: 1, pause: 100 * time.Millisecond}
}

func TestTenantsShareByCostWhateverTheirClientCount(t *testing.T) {
	many, few := makeBulkLoad(1, 3000), makeBulkLoad(2, 100)
	large := &load{tenant: 3, class: ClassBulk, operation: OperationChunkWrite, size: 1 << 20, clientCount: 8}
	s := runSimulation(t, time.Millisecond, 0, many, few, large)
	for _, l := range []*load{many, few, large} {
		require.InDelta(t, 1.0/3, s.getShare(l), 0.04, "tenant %d", l.tenant)
	}
	require.NotEmpty(t, many.refusalLatencies)
	require.Empty(t, few.refusalLatencies)
	require.Empty(t, large.refusalLatencies)
}

func TestMoreBucketsBuyNoLargerShare(t *testing.T) {
	spread, single := makeBulkLoad(1, 400), makeBulkLoad(2, 400)
	spread.bucketCount = 200
	s := runSimulation(t, 500*time.Microsecond, 0, spread, single)
	require.InDelta(t, 0.5, s.getShare(spread), 0.02)
	require.InDelta(t, 0.5, s.getShare(single), 0.02)
}

func TestBucketsOfATenantShareEqually(t *testing.T) {
	many, few, other := makeBulkLoad(1, 3000), makeBulkLoad(1, 100), makeBulkLoad(2, 100)
	few.firstBucketIndex = 1
	s := runSimulation(t, time.Millisecond, 0, many, few, other)
	require.InDelta(t, 0.25, s.getShare(many), 0.02)
	require.InDelta(t, 0.25, s.getShare(few), 0.02)
	require.Empty(t, few.refusalLatencies)
}

func getMedian(durations []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(durations))[len(durations)/2]
}

// Each client would wait for 5 s. They pause after each response, as those with a backoff do.
func TestOverloadRefusesAtOnceAndServesTheRestSoon(t *testing.T) {
	flood := &load{tenant: 1, class: ClassBulk, operation: OperationChunkWrite, size: 256 << 10, clientCount: 1100, pause: time.Second}
	s := runSimulation(t, 500*time.Microsecond, 0, flood)
	require.Greater(t, s.getShare(flood), 0.95)
	require.Zero(t, slices.Max(flood.refusalLatencies))
	require.Less(t, slices.Max(flood.latencies), OverloadQueueTimeout/2)
}

// Uploads arrive at 5 times the capacity. Each is admitted as a transfer, receives its body, and stores it. No timeout
// cancels a request, because the client's FIN is behind the body.
func TestUploadsKeepTheirGoodputAlthoughTimeoutsAreHidden(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, chunkDuration, clientTimeout = 256 << 10, 5 * time.Millisecond, 2 * time.Second
		s := &simulation{limiter: NewLimiter(1, nil), costDuration: chunkDuration / time.Duration(OperationChunkCommit.getCost(size))}
		var servedCount atomic.Int64
		for start := time.Now(); time.Since(start) < clientTimeout+measuredDuration; time.Sleep(chunkDuration / 5) {
			s.clients.Go(func() {
				var hasInputEnded atomic.Bool
				ctx, sentAt := WithRequest(WithInputEndedFlag(t.Context(), &hasInputEnded), Owner{}, ClassBulk), time.Now()
				defer FinishRequest(ctx)
				if _, err := s.limiter.AdmitCall(ctx, OperationTransfer, size); err != nil {
					return
				}
				time.Sleep(100 * time.Microsecond)
				assert.NoError(t, s.makeCall(ctx, OperationChunkCommit, size))
				hasInputEnded.Store(time.Since(sentAt) > clientTimeout)
				if !hasInputEnded.Load() && time.Since(start) > clientTimeout && time.Since(start) < clientTimeout+measuredDuration {
					servedCount.Add(1)
				}
			})
		}
		s.clients.Wait()
		require.Greater(t, float64(servedCount.Load())/float64(measuredDuration/chunkDuration), 0.8)
	})
}

func TestClientsWithoutBackoffGetDelayedRefusals(t *testing.T) {
	flood := makeBulkLoad(1, 7500)
	runSimulation(t, 2*time.Millisecond, 0, flood)
	require.Equal(t, RefusalDelay, getMedian(flood.refusalLatencies).Truncate(RefusalDelay/4))
	require.Less(t, len(flood.refusalLatencies), len(flood.latencies)+flood.clientCount*int(measuredDuration/RefusalDelay))
}

func TestLightFlowsWaitForNoBacklog(t *testing.T) {
	for name, flood := range map[string]*load{
		"commands":     makeBulkLoad(1, 3000),
		"large chunks": {tenant: 1, class: ClassBulk, operation: OperationChunkWrite, size: 8 << 20, clientCount: 128},
		"downloads":    {tenant: 1, class: ClassInteractive, operation: OperationChunkRead, size: 1 << 20, clientCount: 512},
	} {
		t.Run(name, func(t *testing.T) {
			probes := []*load{makeProbe(1, ClassInteractive), makeProbe(2, ClassInteractive), makeProbe(2, ClassBulk)}
			s := runSimulation(t, 250*time.Microsecond, 0, append(probes, flood)...)
			require.Greater(t, s.getShare(flood), 0.9)
			for _, probe := range probes {
				require.Empty(t, probe.refusalLatencies)
				require.Less(t, slices.Max(probe.latencies), 200*time.Millisecond)
			}
		})
	}
}

func TestInteractiveFloodStarvesNoBulkWork(t *testing.T) {
	listings := &load{tenant: 1, class: ClassInteractive, operation: OperationQuery, size: 1000, clientCount: 512}
	own, other := makeBulkLoad(1, 100), makeBulkLoad(2, 100)
	s := runSimulation(t, 500*time.Microsecond, 0, listings, own, other)
	require.InDelta(t, 4.0/6, s.getShare(listings), 0.05)
	require.InDelta(t, 1.0/6, s.getShare(own), 0.03)
	require.InDelta(t, 1.0/6, s.getShare(other), 0.03)
}

func TestOverloadKeepsGoodputAndRefusesBeforeClientsTimeOut(t *testing.T) {
	for _, timeout := range []time.Duration{2 * time.Second, 30 * time.Second} {
		for _, clientCount := range []int{1500, 7500} {
			flood := makeBulkLoad(1, clientCount)
			flood.timeout = timeout
			s := runSimulation(t, 2*time.Millisecond, 0, flood)
			require.Greater(t, s.getShare(flood), 0.95)
			require.Zero(t, flood.timeoutCount)
			require.LessOrEqual(t, slices.Max(flood.refusalLatencies), OverloadQueueTimeout+tickInterval)
			require.GreaterOrEqual(t, int(testutil.ToFloat64(s.metrics.refusals[CauseOverload])), len(flood.refusalLatencies))
		}
	}
}

// At an equal share, the 400 clients of tenant 0 would each wait for 8 s.
func TestLargeTenantIsNotRefusedWhileTheTotalBacklogIsShort(t *testing.T) {
	loads := []*load{makeBulkLoad(0, 400)}
	for tenant := range Tenant(40) {
		loads = append(loads, makeBulkLoad(1+tenant, 10))
	}
	s := runSimulation(t, 500*time.Microsecond, 0, loads...)
	require.Zero(t, testutil.ToFloat64(s.metrics.refusals[CauseOverload]))
}

func TestLimitFollowsQueuingDelayAndNotTheBaseline(t *testing.T) {
	for _, baseDelay := range []time.Duration{0, 40 * time.Millisecond} {
		flood := makeBulkLoad(1, 2000)
		s := runSimulation(t, 200*time.Microsecond, baseDelay, flood)
		require.Greater(t, s.getShare(flood), 0.7, "base delay %v", baseDelay)
		require.InEpsilon(t, float64((2*baseDelay+targetDelay)/s.costDuration), s.limiter.controller.limit, 0.3, "base delay %v", baseDelay)
	}
}

// Each read is within its own target, but the requests of other tenants wait in the same run queue many times.
func TestLimitFallsWhileReadsFillTheRunQueue(t *testing.T) {
	computeLimit := func(schedulingDelay time.Duration) int64 {
		controller, now := newDelayController(1), time.Now()
		controller.limit = 1000
		for range 10_000 {
			read := Permit{operation: OperationChunkRead, cost: 17, grantedAt: now, schedulingDelay: schedulingDelay}
			now, controller.wasLimiting = now.Add(readTargetDelay), true
			controller.recordCall(read, now)
		}
		return controller.limit
	}
	require.Greater(t, computeLimit(targetSchedulingDelay), int64(1000))
	require.Equal(t, newDelayController(1).minLimit, computeLimit(2*targetSchedulingDelay))
}

// A round of the 100 tenants takes 1.3 s, and their chunks have the same size, so they are all due at the same virtual time.
func TestLightTenantWaitsForNoRoundOfManyOthers(t *testing.T) {
	probe := &load{class: ClassBulk, operation: OperationChunkWrite, size: 1 << 20, clientCount: 1, pause: 1900 * time.Millisecond}
	loads := []*load{probe}
	for tenant := range Tenant(100) {
		loads = append(loads, &load{tenant: 1 + tenant, class: ClassBulk, operation: OperationChunkWrite, size: 2 << 20, clientCount: 1})
	}
	runSimulation(t, 200*time.Microsecond, 0, loads...)
	require.Less(t, slices.Max(probe.latencies), 150*time.Millisecond)
}

// fillLimiter takes the limit and the bulk reserve with calls that do not end.
func fillLimiter(t *testing.T, limiter *Limiter) {
	for range limiter.controller.limit + reserveSize {
		_, err := limiter.AdmitCall(WithRequest(t.Context(), Owner{Tenant: 1}, ClassBulk), OperationCommand, 0)
		require.NoError(t, err)
	}
}

func TestStalledCallsBlockOthersOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, start := NewLimiter(1, nil), time.Now()
		fillLimiter(t, limiter)
		_, err := limiter.AdmitCall(WithRequest(t.Context(), Owner{Tenant: 1}, ClassBulk), OperationCommand, 0)
		require.NoError(t, err)
		require.Equal(t, 2*permitEpoch, time.Since(start))
	})
}

func TestStalledCostlyCallsToARangeBlockOthersOnlyBriefly(t *testing.T) {
	const recordCount = 10_000
	for _, operation := range []Operation{OperationCommand, OperationQuery} {
		synctest.Test(t, func(t *testing.T) {
			limiter, start := NewLimiter(1, nil), time.Now()
			_, err := limiter.AdmitCall(WithRequest(t.Context(), Owner{Tenant: 1}, ClassBulk), operation, recordCount)
			require.NoError(t, err)
			permit, err := limiter.AdmitCall(WithRequest(t.Context(), Owner{Tenant: 2}, ClassBulk), operation, recordCount)
			require.NoError(t, err)
			require.Equal(t, 2*permitEpoch, time.Since(start))
			permit.FinishCall(true)
			require.Zero(t, limiter.getInFlightCost(sharedPool))
		})
	}
}

// A chunk takes 0.5 s, so a limit that forgot it as early as a command would lengthen the queue without bound.
func TestSlowDisksKeepTheirQueueShort(t *testing.T) {
	probe := makeProbe(2, ClassBulk)
	runSimulation(t, 2*time.Millisecond, 0, probe, &load{tenant: 1, class: ClassBulk, operation: OperationChunkWrite, size: 8 << 20, clientCount: 64})
	require.Less(t, slices.Max(probe.latencies), 1100*time.Millisecond)
}

func TestCommitsAndSystemWorkNeverWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, start, upload := NewLimiter(1, nil), time.Now(), WithRequest(t.Context(), Owner{Tenant: 1}, ClassBulk)
		permit, err := limiter.AdmitCall(upload, OperationChunkWrite, 4096)
		require.NoError(t, err)
		permit.FinishCall(true)
		fillLimiter(t, limiter)
		for _, ctx := range []context.Context{upload, t.Context()} {
			_, err = limiter.AdmitCall(ctx, OperationCommand, 0)
			require.NoError(t, err)
		}
		require.Zero(t, time.Since(start))
	})
}

func TestCanceledRequestMakesNoFurtherCall(t *testing.T) {
	metrics := NewMetrics()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := NewLimiter(1, metrics).AdmitCall(WithRequest(ctx, Owner{Tenant: 1}, ClassBulk), OperationCommand, 0)
	require.ErrorIs(t, err, object.ServiceUnavailable)
	require.EqualValues(t, 1, testutil.ToFloat64(metrics.dropped.WithLabelValues("canceled")))
}

func TestAdmittedCallAllocatesNothing(t *testing.T) {
	limiter, ctx := NewLimiter(1, NewMetrics()), WithRequest(t.Context(), MakeOwner("tenant", "bucket"), ClassBulk)
	require.Zero(t, testing.AllocsPerRun(100, func() {
		permit, _ := limiter.AdmitCall(ctx, OperationChunkWrite, int(MakeOwner("tenant", "bucket").Tenant%4096))
		permit.FinishCall(true)
	}))
}

func BenchmarkAdmitCall(b *testing.B) {
	limiter, ctx := NewLimiter(1, NewMetrics()), WithRequest(b.Context(), Owner{Tenant: 1}, ClassBulk)
	for b.Loop() {
		permit, _ := limiter.AdmitCall(ctx, OperationChunkWrite, 4096)
		permit.FinishCall(true)
	}
}
