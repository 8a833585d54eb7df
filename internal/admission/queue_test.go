package admission

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
)

func TestFairQueueServesPriorityClassesFirstAndTenantsInTurn(t *testing.T) {
	var queue FairQueue[string]
	for range 3 {
		queue.PushItem(Label{Tenant: 1, Class: ClassBulk}, "a")
	}
	order := []string{queue.PopItem()}
	queue.PushItem(Label{Tenant: 2, Class: ClassBulk}, "b")
	queue.PushItem(Label{Tenant: 1, Class: ClassInteractive}, "1")
	queue.PushItem(Label{Tenant: 1, Class: ClassInteractive}, "2")
	for !queue.IsEmpty() {
		order = append(order, queue.PopItem())
	}
	require.Equal(t, "a12baa", strings.Join(order, ""))
}

func TestIdleFlowsAreRemoved(t *testing.T) {
	var queue FairQueue[Tenant]
	for tenant := range Tenant(10 * minSweptFlowCount) {
		queue.PushItem(Label{Tenant: tenant}, tenant)
		require.Equal(t, tenant, queue.PopItem())
	}
	require.LessOrEqual(t, len(queue.scheduler.flows), minSweptFlowCount)
}

func TestOverloadRefusesOnlyRequestsThatHaveNotStarted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		semaphore, start := NewSemaphore(CauseDocumentMemory, 1, nil), time.Now()
		require.NoError(t, semaphore.Acquire(t.Context()))
		started := WithRequest(t.Context(), Owner{Tenant: 1}, ClassBulk)
		_, err := NewLimiter(1, nil).AdmitCall(started, OperationTransfer, 8<<20)
		require.NoError(t, err)
		result := make(chan error)
		go func() { result <- semaphore.Acquire(started) }()

		require.ErrorIs(t, semaphore.Acquire(WithRequest(t.Context(), Owner{Tenant: 1}, ClassBulk)), object.SlowDown)
		require.InDelta(t, OverloadQueueTimeout+overloadInterval, time.Since(start), float64(tickInterval), "a shorter stall refuses nothing")
		require.ErrorIs(t, <-result, object.SlowDown)
		require.InDelta(t, QueueTimeout, time.Since(start), float64(tickInterval))
		time.Sleep(2 * overloadInterval)
		synctest.Wait()
		require.False(t, semaphore.queue.isOverloaded || semaphore.queue.isTicking)
	})
}

func TestCanceledWaiterTakesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		semaphore := NewSemaphore(CauseStorage, 1, nil)
		require.NoError(t, semaphore.Acquire(t.Context()))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, semaphore.Acquire(ctx), context.DeadlineExceeded)
		semaphore.Release(1)
		require.NoError(t, semaphore.Acquire(t.Context()))
	})
}

// fillUsage lets owners take one unit in turn until all are refused, and returns the size of each tenant.
func fillUsage(owners ...Owner) (*Usage, map[Tenant]int64) {
	usage := new(Usage)
	for previousSize := int64(-1); usage.GetSize() > previousSize; {
		previousSize = usage.GetSize()
		for _, owner := range owners {
			usage.TryAddSize(owner, 1, 10_000, 2)
		}
	}
	return usage, usage.sizeByTenant
}

func TestUsageLeavesRoomForAnotherTenantAndBucket(t *testing.T) {
	usage, _ := fillUsage(MakeOwner("a", "first"))
	require.True(t, usage.TryAddSize(MakeOwner("a", "second"), 100, 10_000, 2))
	require.True(t, usage.TryAddSize(MakeOwner("b", "third"), 2000, 10_000, 2))

	var owners []Owner
	for index := range uint32(100) {
		owners = append(owners, Owner{Tenant(index), 0})
	}
	usage, _ = fillUsage(owners...)
	require.True(t, usage.TryAddSize(Owner{Tenant: 100}, 20, 10_000, 2))

	for index := range owners {
		owners[index] = Owner{1, uint32(index)}
	}
	usage, sizes := fillUsage(append(owners, Owner{Tenant: 2})...)
	require.Less(t, sizes[1], int64(6667), "100 buckets get no more than a sole tenant")
	for owner, size := range usage.sizeByOwner {
		usage.AddSize(owner, -size)
	}
	require.Empty(t, usage.sizeByTenant)
	require.Empty(t, usage.sizeByOwner)
}

func TestTimeoutsAreOrdered(t *testing.T) {
	// The AWS CLI and SDKs for Python wait 60 s for a response.
	const shortClientTimeout, defaultClientTimeout = 2 * time.Second, 60 * time.Second
	for reason, pair := range map[string][2]time.Duration{
		"an overdue request is helped before it is refused":   {overdueDelay, OverloadQueueTimeout},
		"stalled calls free the limit before any is refused":  {2 * permitEpoch, OverloadQueueTimeout},
		"stalled transfers free the limit before an overload": {2 * largePermitEpoch, overloadInterval},
		"started requests leave new ones a turn":              {startedPrecedence, OverloadQueueTimeout},
		"the longest admitted wait leaves time for the work":  {OverloadQueueTimeout + tickInterval + maxBaseline, shortClientTimeout},
		"a delayed refusal precedes a timeout":                {RefusalDelay + tickInterval, OverloadQueueTimeout},
		"abandoned work is dropped before its turn":           {DisconnectDelay, OverloadQueueTimeout},
		"a failover is no overload":                           {MetadataHedgeDelay + MetadataRefusalTimeout, overloadInterval},
		"overload refuses before the queue's own timeout":     {OverloadQueueTimeout + overloadInterval, QueueTimeout},
		"a refusal is reported before a range is unavailable": {MetadataRefusalTimeout, MetadataTimeout},
		"a full disk is reported before an attempt moves":     {StorageFullTimeout, ChunkAttemptTimeout},
		"a write has time for three volumes":                  {2 * ChunkAttemptTimeout, ChunkWriteTimeout},
		"a read outlasts its retries and a disk's queue":      {max(ChunkReadRetryTimeout, QueueTimeout), ChunkReadTimeout},
		"slow disks get longer than unresponsive ones":        {ChunkWriteTimeout, SlowChunkWriteTimeout},
		"a client sees the failure of a queued call":          {QueueTimeout + max(MetadataTimeout, ChunkWriteTimeout), defaultClientTimeout},
		"a client sees the failure of a slow write":           {OverloadQueueTimeout + overloadInterval + SlowChunkWriteTimeout, defaultClientTimeout},
		"an idle connection outlasts a stalled request":       {max(ClientHeaderTimeout, defaultClientTimeout), ClientIdleTimeout},
		"a client sees the timeout of its upload":             {ClientUploadTimeout, defaultClientTimeout},
	} {
		require.Less(t, pair[0], pair[1], reason)
	}
}
