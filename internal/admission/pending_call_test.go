package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
)

type errorReceiver chan error

func (r errorReceiver) ReceivePermit(_ Permit, err error) { r <- err }

func TestPendingCallEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, size := NewLimiter(1, nil), 8<<20
		_, err := limiter.AdmitCall(WithRequest(t.Context(), Owner{Tenant: 1}, ClassBulk), OperationChunkCommit, size)
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		canceled, granted, start := make(errorReceiver, 1), make(errorReceiver, 1), time.Now()
		limiter.StartCall(WithRequest(ctx, Owner{Tenant: 1}, ClassBulk), new(PendingCall), OperationChunkCommit, size, canceled)
		limiter.StartCall(WithRequest(t.Context(), Owner{Tenant: 1}, ClassBulk), new(PendingCall), OperationChunkCommit, size, granted)
		cancel()
		require.ErrorIs(t, <-canceled, object.ServiceUnavailable)
		require.LessOrEqual(t, time.Since(start), 2*cancellationInterval)
		require.NoError(t, <-granted)
		require.Equal(t, 2*largePermitEpoch, time.Since(start))
	})
}

// The clients leave after their grants, so the queue sees no cancellation.
func TestAbandonedPendingCallsStartAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewLimiter(1, nil)
		_, err := limiter.AdmitCall(WithRequest(t.Context(), Owner{}, ClassBulk), OperationChunkCommit, 8<<20)
		require.NoError(t, err)
		for range minAbandonedCount {
			require.False(t, limiter.HasBacklog())
			ctx, cancel := context.WithCancel(t.Context())
			request, granted := WithRequest(ctx, Owner{}, ClassBulk), make(errorReceiver, 1)
			limiter.StartCall(request, new(PendingCall), OperationChunkCommit, 8<<20, granted)
			require.NoError(t, <-granted)
			cancel()
			FinishRequest(request)
			time.Sleep(2 * tickInterval)
		}
		require.True(t, limiter.HasBacklog())
	})
}
