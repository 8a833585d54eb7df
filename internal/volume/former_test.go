package volume_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

// replaceWithEmptyMember makes the member of slot a former one, as a repair without any source does.
func (c *testCluster) replaceWithEmptyMember(record *pb.Volume, slot, nodeIndex int) {
	node := c.nodes[nodeIndex]
	successor := &pb.VolumeMember{DiskId: node.OpenMember(c.t, 0, record.Id, slot, true).DiskId, Address: node.Address}
	c.updateUnderMutex(func() {
		record.FormerMembers = append(record.FormerMembers, record.Members[slot])
		record.Members[slot] = successor
	})
}

func TestReadUsesFormerMembers(t *testing.T) {
	for name, dataCount := range map[string]int{"copies": 1, "coded": 2} {
		t.Run(name, func(t *testing.T) {
			runInSimulatedTime(t, 7, func(t *testing.T, c *testCluster) {
				record, client := c.openVolume(dataCount, 0, 1, 2), c.newClient(0)
				chunk := writeChunk(t, client, 1<<20)
				for slot := range record.Members {
					c.replaceWithEmptyMember(record, slot, 3+slot)
				}
				// Slot 2 gets two former members, of which the first in the record is empty.
				c.replaceWithEmptyMember(record, 2, 6)
				c.updateUnderMutex(func() {
					record.FormerMembers[2], record.FormerMembers[3] = record.FormerMembers[3], record.FormerMembers[2]
				})
				c.nodes[0].Stop(t)
				requireReadable(t, c.newClient(0), chunk)

				c.nodes[1].Stop(t)
				c.nodes[2].Stop(t)
				require.ErrorIs(t, readRange(t, c.newClient(0), chunk, 0, 10), object.InternalError)
			})
		})
	}
}

func TestDeletionWaitsForFormerMembers(t *testing.T) {
	runInSimulatedTime(t, 5, func(t *testing.T, c *testCluster) {
		record, client := c.openVolume(1, 0, 1, 2), c.newClient(0)
		original := record.CloneVT()
		chunks := []*pb.ChunkID{writeChunk(t, client, 100).getID()}
		c.replaceWithEmptyMember(record, 1, 3)
		require.NoError(t, client.DeleteChunks(t.Context(), record.Id, chunks))
		require.Zero(t, c.countShards(original, 1))

		_, err := rpc.DropMember.Call(t.Context(), c.nodes[0].Client, original.Members[1].Address, c.getMemberID(original, 1))
		require.NoError(t, err)
		require.NoError(t, client.DeleteChunks(t.Context(), record.Id, chunks), "a dropped former member has no chunk")

		c.replaceWithEmptyMember(record, 2, 4)
		c.nodes[2].Stop(t)
		require.Error(t, client.DeleteChunks(t.Context(), record.Id, chunks))
		c.updateUnderMutex(func() { record.FormerMembers = nil })
		require.NoError(t, client.DeleteChunks(t.Context(), record.Id, chunks))
	})
}
