package memorybudget

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/object"
)

const testUnitSize = 1 << 20

// startReservations sends each reservation to granted, and returns once all have been granted or wait in order.
func startReservations(ctx context.Context, pool *Pool, request Request, count int, granted chan<- Reservation) {
	request.Size = testUnitSize
	for range count {
		go func() {
			if memory, err := pool.ReserveMemory(ctx, request); err == nil {
				granted <- memory
			}
		}()
		synctest.Wait()
	}
}

func TestTenantsConvergeOnEqualShares(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, granted := newPool("test", 16*testUnitSize), make(chan Reservation, 2000)
		startReservations(withOwner(t, "many", "a"), pool, Request{}, 1000, granted)
		require.Len(t, granted, 14, "one tenant leaves the headroom")
		startReservations(withOwner(t, "few", "b"), pool, Request{}, 100, granted)
		require.Len(t, granted, 16, "another tenant gets the headroom without a wait")
		for range 100 {
			oldest := <-granted
			oldest.ReleaseMemory()
			synctest.Wait()
		}
		require.EqualValues(t, 7*testUnitSize, pool.tenantShares[admission.GetTenant("many")].usedSize)
		require.EqualValues(t, 7*testUnitSize, pool.tenantShares[admission.GetTenant("few")].usedSize)
	})
}

func withOwner(t *testing.T, tenant, bucket string) context.Context {
	return admission.WithRequest(t.Context(), admission.MakeOwner(tenant, bucket), admission.ClassBulk)
}

func TestMoreBucketsBuyNoMoreMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, granted := newPool("test", 16*testUnitSize), make(chan Reservation, 2000)
		for index := range 2 * minSweptShareCount {
			startReservations(withOwner(t, "many", fmt.Sprint(index)), pool, Request{}, 1, granted)
		}
		require.Len(t, granted, 14, "the tenant leaves the headroom")
		startReservations(withOwner(t, "few", "a"), pool, Request{}, 100, granted)
		for range 100 {
			oldest := <-granted
			oldest.ReleaseMemory()
			synctest.Wait()
		}
		require.EqualValues(t, 7*testUnitSize, pool.tenantShares[admission.GetTenant("few")].usedSize)
	})
}

func TestSmallRequestsBypassManyTenantsWithinABound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, granted := newPool("test", 16*testUnitSize), make(chan Reservation, 100)
		for index := range cap(granted) {
			startReservations(withOwner(t, fmt.Sprint("large", index), "a"), pool, Request{}, 1, granted)
		}
		const size = 64 << 10
		countBypasses := func() (count int64) {
			for ; ; count++ {
				ctx, cancel := context.WithTimeout(withOwner(t, "small", "a"), time.Millisecond)
				memory, err := pool.ReserveMemory(ctx, Request{Size: size})
				if cancel(); err != nil {
					return count
				}
				memory.ReleaseMemory()
			}
		}
		for range 2 {
			require.Equal(t, pool.size/bypassDivisor/size, countBypasses())
			oldest := <-granted
			oldest.ReleaseMemory()
		}
	})
}

func TestIdleSharesAreRemoved(t *testing.T) {
	pool := newPool("test", testUnitSize)
	for index := range 10 * minSweptShareCount {
		memory, err := pool.ReserveMemory(withOwner(t, fmt.Sprint(index), "a"), Request{Size: 1})
		require.NoError(t, err)
		memory.ReleaseMemory()
	}
	require.LessOrEqual(t, max(len(pool.shares), len(pool.tenantShares)), minSweptShareCount)
}

// The pool serves 70 requests per second, and 350 arrive. Only the second half of each run counts.
func TestMemoryBacklogIsRefusedAtOnce(t *testing.T) {
	for _, testCase := range []struct {
		clientTimeout time.Duration
		// isHidden means that the timeout cancels nothing, as if the FIN were behind the body.
		isHidden bool
	}{{2 * time.Second, false}, {2 * time.Second, true}, {30 * time.Second, false}} {
		clientTimeout := testCase.clientTimeout
		synctest.Test(t, func(t *testing.T) {
			pool, halfDuration := newPool("test", 8*testUnitSize), min(2*clientTimeout, 25*time.Second)
			var servedCount, promptCount, lateCount atomic.Int64
			var clients sync.WaitGroup
			for start := time.Now(); time.Since(start) < 2*halfDuration; time.Sleep(time.Second / 350) {
				clients.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), clientTimeout)
					defer cancel()
					var hasInputEnded atomic.Bool
					if testCase.isHidden {
						ctx = admission.WithInputEndedFlag(t.Context(), &hasInputEnded)
					}
					sentAt, outcome := time.Now(), &lateCount
					memory, err := pool.ReserveMemory(ctx, Request{Size: testUnitSize})
					if err == nil {
						time.Sleep(100 * time.Millisecond)
						hasInputEnded.Store(time.Since(sentAt) > clientTimeout)
						memory.ReleaseMemory()
					}
					if err == nil && time.Since(sentAt) < clientTimeout/2 {
						outcome = &servedCount
					} else if errors.Is(err, object.SlowDown) && time.Since(sentAt) == 0 {
						outcome = &promptCount
					}
					if sentAt.Sub(start) > halfDuration {
						outcome.Add(1)
					}
				})
			}
			clients.Wait()
			require.InEpsilon(t, 70*halfDuration.Seconds(), servedCount.Load(), 0.1, "timeout %v", clientTimeout)
			require.Positive(t, promptCount.Load())
			require.Zero(t, lateCount.Load(), "timeout %v", clientTimeout)
		})
	}
}

// The pool serves 70 requests per second, so each of the 500 clients waits 7 s. The stall exceeds QueueTimeout.
func TestMemoryRefusalsEndAfterAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, stallEnd := newPool("test", 8*testUnitSize), time.Now().Add(admission.QueueTimeout+time.Second)
		var lateRefusalCount atomic.Int64
		var clients sync.WaitGroup
		for range 500 {
			clients.Go(func() {
				for time.Since(stallEnd) < 20*time.Second {
					memory, err := pool.ReserveMemory(t.Context(), Request{Size: testUnitSize})
					if err != nil && time.Since(stallEnd) > 6*time.Second {
						lateRefusalCount.Add(1)
					}
					time.Sleep(max(100*time.Millisecond, time.Until(stallEnd)))
					memory.ReleaseMemory()
				}
			})
		}
		clients.Wait()
		require.Zero(t, lateRefusalCount.Load())
	})
}

// 600 uploads arrive at once at a pool for 63, which is below the limit, so that no commit waits in the limiter.
func TestUploadBacklogIsRefusedOnlyWhileCommitsAreSlow(t *testing.T) {
	const uploadCount, slowDuration, fastDuration = 600, 2 * time.Second, 10 * time.Millisecond
	for name, testCase := range map[string]struct {
		// Commits that begin within slowPeriod take slowDuration, if the index of their upload is a multiple of slowStride.
		slowPeriod, receiveDuration time.Duration
		slowStride                  int
		isRefusalExpected           bool
	}{
		"slow storage":  {slowPeriod: time.Hour, slowStride: 1, isRefusalExpected: true},
		"slow clients":  {receiveDuration: time.Second, slowStride: 1},
		"slow minority": {slowPeriod: time.Hour, slowStride: 3},
		"failover":      {slowPeriod: slowDuration, receiveDuration: 700 * time.Millisecond, slowStride: 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				limiter, start := admission.NewLimiter(8, nil), time.Now()
				pool := New(128*testUnitSize, 0, limiter, nil).Writes.Large
				var refusedCount, lateRefusalCount atomic.Int64
				var uploads sync.WaitGroup
				for index := range uploadCount {
					uploads.Go(func() {
						ctx := withOwner(t, "flood", "a")
						memory, err := pool.ReserveMemory(ctx, Request{Size: testUnitSize})
						if err != nil {
							if refusedCount.Add(1); time.Since(start) > admission.QueueTimeout/2 {
								lateRefusalCount.Add(1)
							}
							return
						}
						defer memory.ReleaseMemory()
						time.Sleep(testCase.receiveDuration + time.Duration(index%50)*fastDuration)
						permit, err := limiter.AdmitCall(ctx, admission.OperationChunkCommit, 0)
						assert.NoError(t, err)
						if time.Since(start) < testCase.slowPeriod && index%testCase.slowStride == 0 {
							time.Sleep(slowDuration)
						}
						time.Sleep(fastDuration)
						permit.FinishCall(true)
					})
					synctest.Wait()
				}
				uploads.Wait()
				require.Zero(t, lateRefusalCount.Load())
				require.Equal(t, testCase.isRefusalExpected, refusedCount.Load() > 0, "%d refusals", refusedCount.Load())
			})
		})
	}
}

func TestBucketsThatHoldNothingTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, granted, order := newPool("test", testUnitSize), make(chan Reservation, 10), ""
		for _, bucket := range []string{"a", "b", "c"} {
			startReservations(withOwner(t, "tenant", bucket), pool, Request{}, 3, granted)
		}
		for range 9 {
			memory := <-granted
			for _, bucket := range []string{"a", "b", "c"} {
				if pool.shares[admission.MakeOwner("tenant", bucket)] == memory.share {
					order += bucket
				}
			}
			memory.ReleaseMemory()
		}
		require.Equal(t, "aabcabcbc", order)
		require.True(t, pool.root.usedSize == 0 && len(pool.root.waiting) == 0)
	})
}

func TestUploadThatHasBegunPrecedesNewOnesAndWaitsLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := New(1, 0, nil, nil).Writes.Large
		started, continued := make(chan Reservation, 3), make(chan Reservation, 2)
		startReservations(t.Context(), pool, Request{}, 3, started)
		startReservations(t.Context(), pool, Request{IsContinuation: true}, 2, continued)
		first := <-started
		first.ReleaseMemory()
		second := <-continued
		require.Empty(t, started)
		time.Sleep(admission.QueueTimeout + time.Second)
		_, waiterCount := pool.GetUsage()
		require.Equal(t, 1, waiterCount)
		second.ReleaseMemory()
		third := <-continued
		_, err := pool.ReserveMemory(t.Context(), Request{Size: testUnitSize})
		require.ErrorIs(t, err, object.SlowDown)
		third.ReleaseMemory()
		require.True(t, pool.root.usedSize == 0 && len(pool.root.waiting) == 0)
	})
}

func TestCanceledWaiterUnblocksThoseBehindIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, granted := newPool("test", 4*testUnitSize), make(chan Reservation, 2)
		startReservations(t.Context(), pool, Request{}, 1, granted)
		ctx, cancel := context.WithCancel(t.Context())
		startReservations(ctx, pool, Request{BufferCount: 4}, 1, granted)
		startReservations(t.Context(), pool, Request{}, 1, granted)
		require.Len(t, granted, 1)
		cancel()
		synctest.Wait()
		require.Len(t, granted, 2)
	})
}
