package controller

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

func TestGrowthSpansAWeekAndSurvivesAFailover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		require.Nil(t, c.getStatus().DailyGrowthBytes)
		c.mutex.Lock()
		view, err := c.openView(keys.MakeSystemKey())
		c.mutex.Unlock()
		require.NoError(t, err)
		state, err := systemstate.ReadState(view)
		require.NoError(t, err)
		require.NoError(t, view.Iterator.Close())
		// The cluster stores nothing now. It has shrunk by 1,000 bytes a day in the last week, and by more before.
		for age := int64(20); age > 0; age-- {
			sample := &pb.GrowthSample{UptimeUs: -age * (24 * time.Hour).Microseconds(), StoredBytes: 1000 * age * (1 + age/8)}
			command := &pb.SystemCommand{ControllerId: state.ControllerId, Operation: &pb.SystemCommand_AddGrowthSample{AddGrowthSample: sample}}
			encoded, err := command.MarshalVT()
			require.NoError(t, err)
			c.mutex.Lock()
			_, err = c.applyCommand(keys.MakeSystemKey(), encoded)
			c.mutex.Unlock()
			require.NoError(t, err)
		}
		c.setLeader(1)
		time.Sleep(5 * time.Minute)
		require.InDelta(t, -1000, c.getStatus().GetDailyGrowthBytes(), 1)
	})
}
