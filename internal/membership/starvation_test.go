package membership

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/starvation"
)

// delayedController confirms one access key, after roundTrip.
type delayedController struct{ roundTrip atomic.Int64 }

func (c *delayedController) CallController(ctx context.Context, request *pb.ControlRequest) (*pb.ControlResponse, error) {
	if request.GetLoadPrincipals() != nil {
		return &pb.ControlResponse{Principals: &pb.Principals{Principals: []*pb.Principal{{Key: &pb.AccessKey{Id: "key"}}}}}, nil
	}
	response := &pb.HeartbeatResponse{TierLease: &pb.TierLease{DurationUs: 30_000_000}, ClusterId: 1, Sample: &pb.TimeSample{}}
	if request.GetHeartbeat().ConfigVersion == 0 {
		response.Config = &pb.ClusterConfig{ClusterVersion: clusterversion.Latest, Version: 1}
	}
	return &pb.ControlResponse{Heartbeat: response}, clock.WaitForDuration(ctx, time.Duration(c.roundTrip.Load()))
}

// startStarvedMember returns a ready Member whose later heartbeats take roundTrip.
func startStarvedMember(t *testing.T, roundTrip time.Duration) *Member {
	meter, controller := starvation.NewMeter(), &delayedController{}
	meter.RecordDelay(time.Second)
	meter.RecordDelay(time.Second)
	member := New(Options{Metadata: controller, Clock: &clock.Local{}, Meter: meter, Logger: slog.New(slog.DiscardHandler),
		Report: func() *pb.NodeReport { return &pb.NodeReport{} }})
	stopped := make(chan struct{})
	go func() { member.Run(t.Context()); close(stopped) }()
	t.Cleanup(func() { <-stopped })
	require.NoError(t, member.WaitUntilReady(t.Context()))
	controller.roundTrip.Store(int64(roundTrip))
	return member
}

func TestStarvedNodeKeepsItsLeaseWithSlowHeartbeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := startStarvedMember(t, heartbeatTimeout+100*time.Millisecond)
		for range 300 {
			time.Sleep(100 * time.Millisecond)
			require.True(t, member.IsReady())
		}
		require.Zero(t, testutil.ToFloat64(member.metrics.leaseExpirations))
	})
}

func TestRequestsOfAStarvedNodeWaitForAnOverdueHeartbeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := startStarvedMember(t, heartbeatTimeout)
		previous := member.latest.Load()
		time.Sleep(minYieldAge)
		_, err := member.GetPrincipal(t.Context(), "key", "")
		require.NoError(t, err)
		require.NotSame(t, previous, member.latest.Load())
	})
}

func TestStarvationDoesNotExtendTheLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := startStarvedMember(t, time.Hour)
		time.Sleep(maxConfigAge)
		_, err := member.GetPrincipal(t.Context(), "key", "")
		require.ErrorIs(t, err, object.ServiceUnavailable)
	})
}
