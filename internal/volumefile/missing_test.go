package volumefile

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestMissingShardIsNeverReportedAsIntact(t *testing.T) {
	for _, hasFooter := range []bool{false, true} {
		fileSystem, shards := NewMemoryFS(), makeShards(0, 3, 1000)
		member := createMember(t, newTestOptions(fileSystem))
		require.NoError(t, writeShards(member, false, shards[0]))
		if hasFooter {
			require.NoError(t, sealWithFooter(member))
		}
		expectedDigest, operationCount := shards[0].getID().getHash(), 0
		fileSystem.SetInterceptor(func(operation Operation, _ string) error {
			if operation == OperationSync {
				operationCount++
				assert.Equal(t, expectedDigest, getInfo(t, member).InventoryDigest, "during sync %d", operationCount)
			}
			return nil
		})
		require.NoError(t, member.AddMissingShard(shards[1].getHeader()))
		fileSystem.SetInterceptor(nil)
		require.Positive(t, operationCount)

		// A load verifies no payload before the last batch, so only the mark shows the damage.
		require.NoError(t, writeShards(member, true, shards[2]))
		info := getInfo(t, reopenMember(t, newTestOptions(fileSystem.CloneAfterCrash(nil))))
		require.True(t, info.IsDamaged)
		require.Equal(t, expectedDigest^shards[2].getID().getHash(), info.InventoryDigest)
	}
}

// The load after the crash stores the damage only in a footer.
func TestPlaceholderWithoutItsMarkStaysDamagedWithoutAFooter(t *testing.T) {
	fileSystem, shards := NewMemoryFS(), makeShards(0, 3, 1000)
	member := createMember(t, newTestOptions(fileSystem))
	require.NoError(t, writeShards(member, false, shards[0]))
	var images []*MemoryFS
	fileSystem.SetInterceptor(func(operation Operation, _ string) error {
		if operation == OperationWrite {
			images = append(images, fileSystem.CloneAfterCrash(nil))
		}
		return nil
	})
	require.NoError(t, member.AddMissingShard(shards[1].getHeader()))
	fileSystem.SetInterceptor(nil)
	require.Len(t, images, 2)

	member = reopenMember(t, newTestOptions(images[1]))
	require.True(t, getInfo(t, member).IsDamaged)
	require.NoError(t, writeShards(member, true, shards[2]))
	require.NoError(t, sealWithFooter(member))
	scanned, _, err := recoverFile(member.file.file, member.seed, false)
	require.NoError(t, err)
	require.EqualValues(t, 3, scanned.totals.ShardCount)
	require.Equal(t, shards[0].getID().getHash()^shards[2].getID().getHash(), scanned.totals.IntactDigest)
}
