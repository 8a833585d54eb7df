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
	"github.com/rangestore/rangestore/internal/pb"
)

// wallController answers with the simulated wall time, and counts the heartbeats.
type wallController struct {
	delayedController
	heartbeatCount atomic.Int64
}

func (c *wallController) CallController(ctx context.Context, request *pb.ControlRequest) (*pb.ControlResponse, error) {
	c.heartbeatCount.Add(1)
	time.Sleep(time.Millisecond)
	response, err := c.delayedController.CallController(ctx, request)
	response.Heartbeat.Sample, response.Heartbeat.SampleAgeUs = &pb.TimeSample{WallUs: time.Now().UnixMicro()}, 0
	time.Sleep(time.Millisecond)
	return response, err
}

// simulatedClock has the monotonic time of a synctest bubble.
type simulatedClock struct {
	clock.Local
	start time.Time
}

func (c *simulatedClock) GetMonotonic() time.Duration { return time.Since(c.start) }

func TestEachSecondIsConfirmedRightAfterItsStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(321 * time.Millisecond)
		controller := &wallController{}
		member := New(Options{Metadata: controller, Clock: &simulatedClock{start: time.Now()}, Logger: slog.New(slog.DiscardHandler), IssuesDates: true,
			Report: func() *pb.NodeReport { return &pb.NodeReport{} }})
		go member.Run(t.Context())
		time.Sleep(2 * time.Second)
		startCount := controller.heartbeatCount.Load()
		const secondCount = 100
		for range secondCount {
			second := time.Now().Truncate(time.Second).Add(time.Second)
			time.Sleep(time.Until(second) + minHeartbeatInterval + 5*time.Millisecond)
			require.GreaterOrEqual(t, member.GetConfirmedWall(), second.UnixMicro())
		}
		require.InDelta(t, secondCount*int(time.Second/HeartbeatInterval), controller.heartbeatCount.Load()-startCount, 2)
	})
}
