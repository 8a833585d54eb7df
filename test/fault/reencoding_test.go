//go:build linux

package fault

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/test/fault/cluster"
	"github.com/rangestore/rangestore/test/fault/workload"
)

// With 6 of 8 storage nodes, large chunks are stored as 4 copies. Their re-encoding meets deletions, and crashes of
// storage nodes, of the controller and of the whole cluster.
func TestReencoding(t *testing.T) {
	t.Parallel()
	diskBandwidth.RLock()
	defer diskBandwidth.RUnlock()
	s := startScenario(t, cluster.Options{MetadataCount: 3, StorageCount: 8, GatewayCount: 1, InitFlags: []string{"--erasure-code=4+3"}})
	objects := workload.NewObjects(s.getWorkloadConfig(), false)
	s.setUpWorkloads(objects)
	s.startWorkloads()
	for round := range selectSize(3, 9) {
		absent := s.selectNodes(cluster.Storage, 2)
		cluster.Kill(absent...)
		require.NoError(t, s.cluster.WaitUntilDead(true, absent...))
		objects.WriteObjects(selectSize(60, 150))
		before := s.waitForStatus(func(status *cluster.Status) bool { return status.Volumes.ReencodingCount > 0 })
		if round == 0 {
			require.Greater(t, s.getStoredBytes(before), computeCodedSize(objects)*3/2, "the outage has caused copies")
		}
		s.startNodes(absent...)

		status := s.waitForStatus(func(status *cluster.Status) bool {
			return status.Volumes.ReencodedBytes != before.Volumes.ReencodedBytes || status.Volumes.ReencodingCount == 0
		})
		s.logEvent("crash with %d volumes to re-encode", status.Volumes.ReencodingCount)
		crashed := s.cluster.ListNodes()
		switch round % 3 {
		case 0:
			crashed = s.selectNodes(cluster.Storage, parityCount)
		case 1:
			crashed = slices.DeleteFunc(crashed, func(node *cluster.Node) bool { return node.Name != status.Controller })
		}
		cluster.Kill(crashed...)
		s.startNodes(crashed...)
		deletedCount := 0
		s.waitForStatus(func(status *cluster.Status) bool {
			if deletedCount < 15 && status.Volumes.ReencodedBytes > 0 {
				objects.DeleteRandomObject(s.random)
				deletedCount++
			}
			return status.Healthy && status.Volumes.ReencodingCount == 0
		})
		objects.DeleteRandomObject(s.random)
	}
	// The allowance is for record headers and authentication tags.
	codedSize := computeCodedSize(objects)
	final := s.waitForStatus(func(status *cluster.Status) bool {
		return status.Healthy && s.getStoredBytes(status) <= codedSize*101/100
	})
	s.logEvent("%d bytes are stored, and the code needs %d", s.getStoredBytes(final), codedSize)
	s.eraseDisks(func() { s.readWithoutCache(objects) }, s.selectNodes(cluster.Storage, parityCount)...)
	require.NoError(t, s.cluster.WaitUntilHealthy())
	s.verifyAfterRestart()
}

func (s *scenario) waitForStatus(isExpected func(*cluster.Status) bool) (status *cluster.Status) {
	require.NoError(s, s.cluster.WaitUntil(func() (err error) {
		if status, err = s.cluster.GetStatus(); err == nil && !isExpected(status) {
			err = fmt.Errorf("unexpected status: healthy %t, %+v, %d stored bytes", status.Healthy, status.Volumes, s.getStoredBytes(status))
		}
		return err
	}))
	return status
}

func (s *scenario) getStoredBytes(status *cluster.Status) (total int64) {
	for _, node := range s.cluster.ListNodes(cluster.Storage) {
		total += status.GetStoredBytes(node)
	}
	return total
}

// computeCodedSize returns the bytes that the objects need with large chunks at 4+3, and 4 copies of small ones.
func computeCodedSize(objects *workload.Objects) (total int64) {
	const chunkSize, smallChunkLimit = 8 << 20, 128 << 10
	for _, content := range objects.ListContents() {
		codedSize, copiedSize := content.Size, 0
		if lastSize := content.Size % chunkSize; lastSize < smallChunkLimit {
			codedSize, copiedSize = content.Size-lastSize, lastSize
		}
		total += int64(codedSize*shardsPerChunk/(shardsPerChunk-parityCount) + copiedSize*(parityCount+1))
	}
	return total
}
