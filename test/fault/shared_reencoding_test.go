//go:build linux

package fault

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/test/fault/client"
	"github.com/rangestore/rangestore/test/fault/cluster"
	"github.com/rangestore/rangestore/test/fault/history"
)

// Chunks that an outage has stored as copies become shared by a rollback, and are then re-encoded. One of the two
// versions of a key is deleted before, during or after the move, or never.
func TestReencodingOfSharedContent(t *testing.T) {
	t.Parallel()
	diskBandwidth.RLock()
	defer diskBandwidth.RUnlock()
	const keyCount, objectSize = 48, 512 << 10
	options := cluster.Options{MetadataCount: 3, StorageCount: 8, GatewayCount: 1, InitFlags: []string{"--erasure-code=4+3"}}
	s := &attackScenario{scenario: startScenario(t, options)}
	s.client = client.New(s.getWorkloadConfig().Client)
	defer s.client.Close()
	s.sendWrite(history.Request{Kind: history.CreateBucket})
	s.sendWrite(history.Request{Kind: history.EnableVersioning})
	absent := s.selectNodes(cluster.Storage, 2)
	cluster.Kill(absent...)
	require.NoError(t, s.cluster.WaitUntilDead(true, absent...))
	s.writeKeys(keyCount, objectSize)
	copied := s.waitForStatus(func(status *cluster.Status) bool { return status.Volumes.ReencodingCount > 0 })

	rollbackTime := s.waitForRollbackTime()
	s.visitKeys(func(_ int, key *attackedKey) { s.sendWrite(history.Request{Kind: history.DeleteObject, Key: key.name}) })
	_, err := s.cluster.RunCommand(s.Context(), "bucket", "rollback", attackedBucket, "--yes", "--to", rollbackTime.Format(time.RFC3339Nano))
	require.NoError(t, err)
	versionIDs := make([][]string, keyCount)
	s.visitKeys(func(index int, key *attackedKey) { versionIDs[index] = []string{key.versionID, s.readContent(key)} })
	deleteVersions := func(phaseIndex int) {
		s.visitKeys(func(index int, key *attackedKey) {
			if deletedIndex := index / 2 % 2; index/4%4 == phaseIndex {
				s.sendWrite(history.Request{Kind: history.DeleteObject, Key: key.name, VersionID: versionIDs[index][deletedIndex]})
				versionIDs[index] = slices.Delete(versionIDs[index], deletedIndex, deletedIndex+1)
			}
		})
	}
	deleteVersions(0)
	require.NoError(t, s.cluster.SplitRange(attackedBucket, fmt.Sprintf("key-%03d", keyCount/2)))
	require.Greater(t, s.getStoredBytes(s.waitForStatus(func(*cluster.Status) bool { return true })), int64(3*keyCount*objectSize))

	s.startNodes(absent...)
	s.waitForStatus(func(status *cluster.Status) bool {
		return status.Volumes.ReencodedBytes != copied.Volumes.ReencodedBytes
	})
	crashed := append(s.selectNodes(cluster.Storage, 1), s.findLeader(attackedBucket, s.keys[0].name))
	cluster.Kill(crashed...)
	s.startNodes(crashed...)
	deleteVersions(1)
	waitForCodedSize := func() {
		// The allowance is for record headers and authentication tags.
		const maxSize = keyCount * objectSize * shardsPerChunk / (shardsPerChunk - parityCount) * 101 / 100
		s.waitForStatus(func(status *cluster.Status) bool { return status.Healthy && s.getStoredBytes(status) <= maxSize })
	}
	waitForCodedSize()
	deleteVersions(2)
	time.Sleep(commitFloor)
	s.restartAllNodes()
	waitForCodedSize()

	s.visitKeys(func(index int, key *attackedKey) {
		for _, versionID := range versionIDs[index] {
			response := s.sendRequest(history.Request{Kind: history.GetObject, Key: key.name, VersionID: versionID})
			assert.Equal(t, key.content, response.Content, "version %s of key %s: %+v", versionID, key.name, response)
			assert.False(t, response.IsCorrupt, key.name)
		}
	})
	output, err := s.cluster.RunCommand(s.Context(), "bucket", "usage", attackedBucket, "--json")
	require.NoError(t, err)
	var usage map[string]any
	require.NoError(t, json.Unmarshal(output, &usage))
	require.EqualValues(t, len(slices.Concat(versionIDs...))*objectSize, usage["version_bytes"])
}
