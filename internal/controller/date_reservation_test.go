package controller

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// A confirmation whose commit has stalled for longer than its reservation leads has the same effect as this step.
func TestLeaseCoversNoDateThatIsNotReserved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		node := c.startStorageNode()
		checkAnswerAfter := func(delay time.Duration) error {
			time.Sleep(delay)
			return node.CheckAnswer(keys.MakeSystemKey(), 1, true)
		}
		require.NoError(t, checkAnswerAfter(time.Minute))
		c.silentGrantors.Store("storage:1", true)
		require.NoError(t, checkAnswerAfter(3*time.Second))

		epoch := node.GetTimeSample().Epoch
		c.interceptSystem.Store(new(func(command *pb.SystemCommand) {
			if sample := command.GetPutSample(); sample.GetEpoch() == epoch {
				sample.WallUs += time.Hour.Microseconds()
				sample.Epoch++
			}
		}))
		require.Error(t, checkAnswerAfter(3*time.Second))
		c.silentGrantors.Clear()
		require.NoError(t, checkAnswerAfter(3*time.Second))
	})
}
