//go:build linux

package fault

import (
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/test/fault/client"
	"github.com/rangestore/rangestore/test/fault/cluster"
	"github.com/rangestore/rangestore/test/fault/history"
	"github.com/rangestore/rangestore/test/fault/workload"
)

// Eight nodes are live for a few seconds, which must not commit the cluster to a code that needs seven.
func TestTwoOfSixNodesAreReplaced(t *testing.T) {
	if !*isLongRun {
		t.Skip("requires -long")
	}
	t.Parallel()
	s := startScenario(t, cluster.Options{MetadataCount: 3, StorageCount: 6, GatewayCount: 2})
	s.startMixedLoad()
	for range 3 {
		replaced := s.selectNodes(cluster.Storage, 2)
		s.logEvent("replace %v", replaced)
		for range replaced {
			node, err := s.cluster.AddNode(cluster.Storage, "")
			require.NoError(t, err)
			require.Eventually(t, node.IsReady, cluster.ProgressTimeout, 100*time.Millisecond)
		}
		s.holdFault()
		for _, node := range replaced {
			require.NoError(t, s.cluster.WaitUntil(func() error { return s.cluster.SetNodeState("decommission", node) }))
			require.NoError(t, s.cluster.WaitUntilDecommissioned(node))
			require.NoError(t, s.cluster.RemoveNode(node))
		}
		require.NoError(t, s.cluster.WaitUntilHealthy())
		s.waitForWrites()
	}
	s.verifyAfterRestart()
}

// Fourth copies and erasure coding become possible with the eighth node, and must leave its space to clients.
func TestFullClusterGrowsToEightNodes(t *testing.T) {
	if !*isLongRun || os.Geteuid() != 0 {
		t.Skip("requires -long, and root to mount small disks")
	}
	t.Parallel()
	const diskSize, objectSize, minRefusalCount, maxOutage = 128 << 20, 512 << 10, 20, 90 * time.Second
	s := startScenario(t, cluster.Options{MetadataCount: 3, StorageCount: 7, StorageDiskSize: diskSize})
	objects := workload.NewObjects(s.getWorkloadConfig(), false)
	s.setUpWorkloads(objects)
	objects.WriteObjects(40)
	s.startWorkloads()

	filler := client.New(s.getWorkloadConfig().Client)
	t.Cleanup(filler.Close)
	require.True(t, filler.Send(0, history.Request{Kind: history.CreateBucket, Bucket: "filler"}).Response.IsSuccess())
	content, writeCount := history.Content{ID: 1, Size: objectSize}, 0
	writeFiller := func() history.Response {
		writeCount++
		request := history.Request{Kind: history.PutObject, Bucket: "filler", Key: fmt.Sprint(writeCount), Content: content}
		return filler.SendOnce(t.Context(), writeCount, request, content.Generate()).Response
	}
	for refusalCount := 0; refusalCount < minRefusalCount; time.Sleep(50 * time.Millisecond) {
		require.Less(t, writeCount, 7*diskSize/objectSize, "writes before the disks are full")
		if refusalCount++; writeFiller().Status != http.StatusInsufficientStorage {
			refusalCount = 0
		}
	}
	s.logEvent("the disks are full after %d writes; add a node", writeCount)
	startedAt := time.Now()
	_, err := s.cluster.AddNode(cluster.Storage, "")
	require.NoError(t, err)
	// A write must not succeed only between two rounds of the planner.
	time.Sleep(10 * time.Second)
	require.NoError(t, s.cluster.WaitUntil(func() error {
		if response := writeFiller(); !response.IsSuccess() {
			return fmt.Errorf("a write got status %d", response.Status)
		}
		return nil
	}))
	require.NoError(t, s.cluster.WaitUntilHealthy())
	require.Less(t, time.Since(startedAt), maxOutage, "time until the cluster is writable and healthy")
	objects.WriteObjects(8)
	s.verifyAfterRestart()
}
