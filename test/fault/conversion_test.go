//go:build linux

package fault

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/test/fault/cluster"
	"github.com/rangestore/rangestore/test/fault/workload"
)

const wideParityCount = 4

// Each conversion meets writes, deletions, repairs and crashes. The result must survive the loss of 4 disks.
func TestWideCodes(t *testing.T) {
	t.Parallel()
	diskBandwidth.RLock()
	defer diskBandwidth.RUnlock()
	s := startScenario(t, cluster.Options{MetadataCount: 3, StorageCount: 21, GatewayCount: 1, InitFlags: []string{"--erasure-code=4+3"}})
	objects, locks := workload.NewObjects(s.getWorkloadConfig(), false), workload.NewLocks(s.getWorkloadConfig(), false)
	s.setUpWorkloads(objects, locks)
	s.startWorkloads()
	objects.WriteObjects(selectSize(60, 300))
	_, err := s.cluster.RunCommand(s.Context(), "settings", "--erasure-code=20+4")
	require.ErrorContains(t, err, "needs 24 live storage nodes")

	interruptions := []func(){
		func() { s.crashNodes(s.selectNodes(cluster.Storage, parityCount)...) },
		func() {
			name := s.waitForStatus(func(status *cluster.Status) bool { return status.Controller != "" }).Controller
			s.crashNodes(slices.DeleteFunc(s.cluster.ListNodes(), func(node *cluster.Node) bool { return node.Name != name })...)
		},
		func() { s.eraseDisks(func() {}, s.selectNodes(cluster.Storage, 1)...) },
		func() { s.pauseNode(s.selectNodes(cluster.Storage, 1)[0]) },
		s.restartAllNodes,
	}
	// The codes alternate, so that every round moves every large chunk. That takes about a second.
	for round, roundCount := 0, selectSize(6, 20); round < roundCount; round++ {
		dataCount := 12 + 4*(round%2)
		for _, arguments := range [][]string{{"settings", fmt.Sprintf("--erasure-code=%d+%d", dataCount, wideParityCount)}, {"conversion", "start"}} {
			require.NoError(t, s.cluster.WaitUntil(func() error { return s.tryAdminCommand(arguments) }))
		}
		time.Sleep(time.Duration(100+s.random.IntN(400)) * time.Millisecond)
		status := s.waitForStatus(func(status *cluster.Status) bool { return status.Conversion != nil })
		s.logEvent("fault with %d volumes to convert to %d+%d", status.Conversion.RemainingVolumeCount, dataCount, wideParityCount)
		interruptions[round%len(interruptions)]()
		objects.DeleteRandomObject(s.random)
		objects.WriteObjects(2)
		status = s.waitForStatus(func(status *cluster.Status) bool {
			return status.Healthy && status.Conversion != nil && status.Conversion.RemainingVolumeCount == 0
		})
		require.Equal(t, []int{dataCount, wideParityCount}, []int{status.Forecast.DataCount, status.Forecast.ParityCount})
		require.Positive(t, status.Forecast.UsableBytes)
		if round%3 == 2 {
			require.NoError(t, s.cluster.WaitUntil(func() error { return s.checkShardCounts(objects, dataCount) }))
			s.eraseDisks(func() { s.readWithoutCache(objects) }, s.selectNodes(cluster.Storage, wideParityCount)...)
			require.NoError(t, s.cluster.WaitUntilHealthy())
		}
	}
	require.NoError(t, s.cluster.WaitUntil(func() error { return s.checkShardCounts(objects, 16) }))

	require.NoError(t, s.tryAdminCommand([]string{"settings", "--erasure-code=4+3"}))
	_, err = s.cluster.RunCommand(s.Context(), "conversion", "start")
	require.ErrorContains(t, err, "--accept-less-parity")
	s.verifyAfterRestart()
}

func (s *scenario) crashNodes(nodes ...*cluster.Node) {
	cluster.Kill(nodes...)
	s.startNodes(nodes...)
}

// checkShardCounts reads the member files. It returns nil if they have as many large chunks as the objects, and of each exactly
// the shards of the code, on different nodes.
func (s *scenario) checkShardCounts(objects *workload.Objects, dataCount int) error {
	// A deleted shard of a chunk of minChunkSize contains a hole, and ciphertext has no such run of zeros.
	const minChunkSize, fullChunkSize = 256 << 10, 8 << 20
	zeros := make([]byte, 1024)
	type chunk struct {
		writeID string
		size    int
	}
	holders := map[chunk][]string{}
	var foreignErr error
	for _, node := range s.cluster.ListNodes(cluster.Storage) {
		err := node.VisitShards(func(shard cluster.Shard) {
			if shard.ChunkSize < minChunkSize || bytes.Contains(shard.Payload, zeros) {
				return
			}
			if len(shard.Payload) != (shard.ChunkSize+dataCount-1)/dataCount {
				foreignErr = fmt.Errorf("%s has a shard of %d bytes of a chunk of %d bytes", node.Name, len(shard.Payload), shard.ChunkSize)
			}
			id := chunk{shard.WriteID, shard.ChunkSize}
			holders[id] = append(holders[id], node.Name)
		})
		if err != nil || foreignErr != nil {
			return cmp.Or(err, foreignErr)
		}
	}
	for id, names := range holders {
		if nodeCount := len(slices.Compact(slices.Clone(names))); len(names) != dataCount+wideParityCount || nodeCount != len(names) {
			return fmt.Errorf("a chunk of write %x has %d shards on %d nodes, expected %d", id.writeID, len(names), nodeCount, dataCount+wideParityCount)
		}
	}
	// Encryption adds less than sizeStep to a chunk.
	minCount, maxCount := 0, 0
	for _, content := range objects.ListContents() {
		minCount += (content.Size + fullChunkSize - minChunkSize) / fullChunkSize
		maxCount += (content.Size + fullChunkSize - minChunkSize + sizeStep) / fullChunkSize
	}
	if len(holders) < minCount || len(holders) > maxCount {
		return fmt.Errorf("the files have %d large chunks, expected %d to %d", len(holders), minCount, maxCount)
	}
	s.logEvent("each of %d large chunks has %d shards", len(holders), dataCount+wideParityCount)
	return nil
}
