package nodes

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/starvation"
)

func TestStarvationAtEitherEndExtendsTheLivenessTimeout(t *testing.T) {
	for name, scenario := range map[string]struct{ controllerPause, nodeDelay, expectedSilence time.Duration }{
		"idle":              {0, 0, LivenessTimeout},
		"paused controller": {time.Minute, 0, time.Minute + LivenessTimeout},
		"starved node":      {0, time.Hour, maxLivenessTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			meter, startedAt := starvation.NewMeter(), time.Now()
			nodes := NewRegistry(&clock.Local{}, meter, func() clusterversion.Version { return clusterversion.Latest })
			report := &pb.NodeReport{Name: "node", SchedulingDelayUs: scenario.nodeDelay.Microseconds()}
			nodes.setRecords([]*pb.NodeRecord{{Report: &pb.NodeReport{Name: "node"}}}, nil)
			_, _, err := nodes.acceptHeartbeat(&pb.Heartbeat{Sequence: 1, Node: report})
			require.NoError(t, err)
			time.Sleep(scenario.controllerPause)
			go meter.Run(ctx)
			for nodes.ListNodes()[0].IsLive {
				time.Sleep(50 * time.Millisecond)
			}
			require.InDelta(t, scenario.expectedSilence.Seconds(), time.Since(startedAt).Seconds(), 0.2, name)
		})
	}
}
