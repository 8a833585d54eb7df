package controller

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/controller/health"
	"github.com/rangestore/rangestore/internal/pb"
)

func (c *testCluster) probeRanges(_ context.Context, address string, request *pb.RangeProbeRequest) (*pb.RangeProbeResponse, error) {
	response := &pb.RangeProbeResponse{}
	if _, canRead := c.partitionedReaders.Load(address); canRead {
		for index := range request.Spans {
			response.ServedIndexes = append(response.ServedIndexes, uint32(index))
		}
	}
	return response, nil
}

func TestRangesThatStorageNodesCanReadAreNotUnavailable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		for _, name := range []string{"a", "b"} {
			node := c.makeNode(&pb.NodeReport{Name: name, Address: name + ":1", Role: pb.NodeRole_NODE_ROLE_STORAGE})
			node.startMember(nil)
			require.NoError(t, node.WaitUntilReady(c.ctx))
		}
		c.nodes[1].stop()
		c.nodes[2].stop()
		requireCode := func(expected, unexpected string) {
			t.Helper()
			time.Sleep(5 * time.Second)
			status := c.requireControlResponse(&pb.ControlRequest{Operation: &pb.ControlRequest_GetStatus{GetStatus: &pb.Empty{}}}).Status
			var codes []string
			for _, check := range status.Checks {
				codes = append(codes, check.Code)
			}
			require.Contains(t, codes, expected)
			require.NotContains(t, codes, unexpected)
			require.False(t, status.IsHealthy || health.ServesAllRanges(status))
		}
		c.partitionedReaders.Store("a:1", true)
		requireCode(health.CodeRangesUnavailable, health.CodeRangesPartitioned)
		c.partitionedReaders.Store("b:1", true)
		requireCode(health.CodeRangesPartitioned, health.CodeRangesUnavailable)
		c.partitionedReaders.Clear()
		requireCode(health.CodeRangesUnavailable, health.CodeRangesPartitioned)
	})
}
