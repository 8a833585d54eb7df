package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
)

func TestOldestWriteUptimeCoversAWriteUntilItsCommitReturns(t *testing.T) {
	for _, size := range []int{1, object.ChunkSize + 1} {
		c, g := newFakeCluster(t)
		var duringCommit int64
		c.afterPropose = func() error {
			c.uptime.Add(1000)
			duringCommit = g.GetOldestWriteUptime()
			return nil
		}
		putBytes(t, g, "key", generateBytes(size))
		require.NotEmpty(t, c.chunks)
		for address := range c.chunks {
			require.LessOrEqual(t, duringCommit, address.WriteID.GetStartUptime())
			require.Greater(t, g.GetOldestWriteUptime(), address.WriteID.GetStartUptime())
		}
	}
}
