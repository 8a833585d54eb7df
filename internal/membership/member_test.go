package membership

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// reportCounter counts the range reports in the heartbeats that it answers.
type reportCounter struct {
	delayedController
	reportCount atomic.Int64
}

func (c *reportCounter) CallController(ctx context.Context, request *pb.ControlRequest) (*pb.ControlResponse, error) {
	response, err := c.delayedController.CallController(ctx, request)
	if err == nil {
		c.reportCount.Add(int64(len(request.GetHeartbeat().ChangedRanges)))
	}
	return response, err
}

func TestIdleRangeIsReportedAgainAfterAPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := &reportCounter{}
		idle := []*pb.RangeReport{{Location: &pb.RangeLocation{Range: &pb.RangeDescriptor{RangeId: refreshPeriod}, LeaderStoreId: 1}}}
		member := New(Options{Metadata: controller, Clock: &clock.Local{}, Logger: slog.New(slog.DiscardHandler),
			Report: func() *pb.NodeReport { return &pb.NodeReport{StoreId: 1} }, ListRanges: func() []*pb.RangeReport { return idle }})
		go member.Run(t.Context())
		time.Sleep(maxConfigAge)
		require.EqualValues(t, 1, controller.reportCount.Load())
		controller.roundTrip.Store(int64(time.Hour))
		time.Sleep(maxConfigAge)
		controller.roundTrip.Store(0)
		time.Sleep(maxConfigAge)
		require.EqualValues(t, 2, controller.reportCount.Load())
	})
}

type newerController struct{ delayedController }

func (c *newerController) CallController(ctx context.Context, request *pb.ControlRequest) (*pb.ControlResponse, error) {
	response, err := c.delayedController.CallController(ctx, request)
	if config := response.Heartbeat.Config; config != nil {
		config.ClusterVersion = clusterversion.Latest + 1
	}
	return response, err
}

func TestKeysOfANewerClusterVersionAreNotServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isReported atomic.Bool
		member := New(Options{Metadata: &newerController{}, Clock: &clock.Local{}, Logger: slog.New(slog.DiscardHandler),
			Report: func() *pb.NodeReport { return &pb.NodeReport{} }, OnConfig: func(*pb.ClusterConfig) { isReported.Store(true) }})
		go member.Run(t.Context())
		_, err := member.GetPrincipal(t.Context(), "key", "")
		require.ErrorIs(t, err, object.ServiceUnavailable)
		require.True(t, isReported.Load())
	})
}
