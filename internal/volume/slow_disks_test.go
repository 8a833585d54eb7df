package volume_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/slownode"
)

func (c *testCluster) makeExclusions(nodeIndexes ...int) *slownode.Set {
	var exclusions []*pb.Exclusion
	for _, index := range nodeIndexes {
		exclusions = append(exclusions, &pb.Exclusion{Address: c.nodes[index].Address})
	}
	return slownode.NewSet(exclusions)
}

func TestExcludedNodeIsTheLastChoiceForWrites(t *testing.T) {
	t.Parallel()
	runInSimulatedTime(t, 4, func(t *testing.T, cluster *testCluster) {
		cluster.openVolume(1, 0, 1, 2)
		remote := cluster.openVolume(1, 1, 2, 3)
		client := cluster.newClient(0)
		client.SetExclusions(cluster.makeExclusions(0))
		require.Equal(t, remote.Id, writeChunk(t, client, 100).address.VolumeID)
		client.SetExclusions(cluster.makeExclusions(1))
		requireReadable(t, client, writeChunk(t, client, 100))
	})
}

func TestExcludedNodeIsTheLastChoiceForReads(t *testing.T) {
	t.Parallel()
	runInSimulatedTime(t, 6, func(t *testing.T, cluster *testCluster) {
		cluster.openVolume(4, 0, 1, 2, 3, 4, 5)
		cluster.openVolume(1, 2, 1, 0)
		client := cluster.newClient(0)
		chunks := []testChunk{writeChunk(t, client, 400_000), writeChunk(t, client, 100)}
		var addresses []string
		cluster.updateUnderMutex(func() {
			cluster.chooseFault = func(address string, method rpc.MethodID) rpc.Fault {
				if method == rpc.ReadShard.ID {
					addresses = append(addresses, address)
				}
				return rpc.Fault{}
			}
		})
		for _, chunk := range chunks {
			cluster.updateUnderMutex(func() { addresses = nil })
			client.SetExclusions(cluster.makeExclusions(0))
			require.NoError(t, readRange(t, client, chunk, 0, 100))
			cluster.updateUnderMutex(func() { require.NotEqual(t, cluster.nodes[0].Address, addresses[0]) })
			client.SetExclusions(cluster.makeExclusions(0, 1, 2))
			requireReadable(t, client, chunk)
		}
	})
}
