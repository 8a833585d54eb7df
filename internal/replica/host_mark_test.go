package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
)

func TestHostMarkIsFoundOnlyOnItsHostAndForItsCluster(t *testing.T) {
	requireScriptPasses(t, 3, 3, withNumbering(func(s *simulation, _ keys.RangeKey) {
		node := s.nodes[0]
		clusterID, empty := node.clusterID.Load(), &Store{options: node.options}
		require.NoError(t, node.CheckHost(clusterID))
		require.NoError(t, empty.CheckHost(clusterID))
		require.Error(t, empty.CheckHost(clusterID+1))
		node.host = simulatedHost{}
		require.Error(t, empty.CheckHost(clusterID))
	}))
}
