//go:build linux

package fault

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/test/fault/client"
	"github.com/rangestore/rangestore/test/fault/cluster"
	"github.com/rangestore/rangestore/test/fault/history"
	"github.com/rangestore/rangestore/test/fault/workload"
)

// maxDetectionTime is how long a long run lets status omit a gray failure.
const maxDetectionTime = 10 * time.Second

// namesNode reports whether a check has a detail about node.
func (e *exclusionStatus) namesNode(node *cluster.Node) bool {
	for _, check := range e.Checks {
		if slices.ContainsFunc(check.Details, func(detail string) bool { return strings.HasPrefix(detail, node.Name) }) {
			return true
		}
	}
	return false
}

// waitUntilAvoided waits until status names all nodes, they lead nothing, and writes succeed.
func (s *scenario) waitUntilAvoided(nodes ...*cluster.Node) {
	start := time.Now()
	s.waitForExclusionStatus(func(status *exclusionStatus) bool {
		return !slices.ContainsFunc(nodes, func(node *cluster.Node) bool { return !status.namesNode(node) || status.getLeaderCount(node) > 0 })
	})
	s.waitForWrites()
	s.logEvent("%v avoided after %v", nodes, time.Since(start).Round(time.Millisecond))
}

func (s *scenario) dropLargePackets(node *cluster.Node) {
	s.cluster.Network.DropLargePackets(node)
	s.waitUntilAvoided(node)
	// No request goes to the node now, and the verdict must not end with them.
	s.holdFault()
	s.waitUntilAvoided(node)
	s.cluster.Network.RemovePartitions()
	s.waitForExclusionStatus(func(status *exclusionStatus) bool { return !status.namesNode(node) })
}

// Heartbeats and probes are small, so they pass.
func TestLargePacketsAreDropped(t *testing.T) {
	t.Parallel()
	s := startSmallCluster(t)
	listings := workload.NewListings(s.getWorkloadConfig(), 2000)
	s.setUpWorkloads(listings)
	s.startLoad()
	faults := []fault{{"drop the large packets of", (*scenario).dropLargePackets}}
	s.injectFaults(faults, func() *cluster.Node { return s.findLeader(listings.GetBucket(), listings.GetRandomKey(s.random)) }, selectSize(1, 5), 0)
	s.verifyAfterRestart()
}

// No node gets a large message from the controller, so only the operator's commands can stall.
func TestLargePacketsOfAnIdleControllerAreDropped(t *testing.T) {
	if !*isLongRun {
		t.Skip("it needs -long")
	}
	t.Parallel()
	s := startSmallCluster(t)
	for range 2 {
		status, err := s.cluster.GetStatus()
		require.NoError(t, err)
		nodes := s.cluster.ListNodes(cluster.Metadata)
		s.dropLargePackets(nodes[slices.IndexFunc(nodes, func(node *cluster.Node) bool { return node.Name == status.Controller })])
	}
}

// One metadata node and two storage nodes fail in different ways at once. It is not parallel, for the reason of TestSlowNodes.
func TestThreeGrayFailures(t *testing.T) {
	if !*isLongRun {
		t.Skip("it needs -long")
	}
	s := startScenario(t, cluster.Options{MetadataCount: 5, StorageCount: 8})
	manifest := workload.NewManifest(s.getWorkloadConfig(), 4)
	s.setUpWorkloads(manifest, workload.NewUploads(s.getWorkloadConfig(), workload.UploadOptions{RatePerMinute: 600, PartSize: partSize, LifecycleDay: lifecycleDay}))
	s.startLoad()
	for range 3 {
		leader, storageNodes := s.findLeader(manifest.GetBucket(), workload.ManifestKey), s.selectNodes(cluster.Storage, 2)
		s.logEvent("delay %v, pause %v, and drop the large packets of %v", leader, storageNodes[0], storageNodes[1])
		start := time.Now()
		s.cluster.Network.Delay(leader, 150*time.Millisecond)
		storageNodes[0].Pause()
		s.cluster.Network.DropLargePackets(storageNodes[1])
		s.waitForExclusionStatus(func(status *exclusionStatus) bool {
			return status.namesNode(leader) && status.namesNode(storageNodes[0])
		})
		assert.Less(t, time.Since(start), maxDetectionTime, "time until status names the delayed and the paused node")
		s.waitUntilAvoided(append(storageNodes, leader)...)
		s.cluster.Network.RemovePartitions()
		storageNodes[0].Resume()
		s.waitForExclusionStatus(func(status *exclusionStatus) bool { return !status.namesNode(leader) })
		require.NoError(t, s.cluster.WaitUntilHealthy())
	}
	s.verifyAfterRestart()
}

// Two hosts lose power, which resets no connection, and all three that hold an object are replaced. A gateway still has their record.
func TestSilentHostsAreReplaced(t *testing.T) {
	if !*isLongRun {
		t.Skip("it needs -long")
	}
	t.Parallel()
	s := startScenario(t, cluster.Options{MetadataCount: 3, StorageCount: 3, GatewayCount: 1})
	options := s.getWorkloadConfig().Client
	options.DropProbability, options.AttemptTimeout, options.OperationTimeout = 0, 3*time.Second, 10*time.Second
	reader := client.New(options)
	t.Cleanup(reader.Close)
	sendRequest := func(kind history.Kind, key string, content history.Content) {
		operation := reader.Send(0, history.Request{Kind: kind, Bucket: "backups", Key: key, Content: content})
		require.True(t, operation.Response.IsSuccess(), "%+v", operation.Response)
	}
	sendRequest(history.CreateBucket, "", history.Content{})
	sendRequest(history.PutObject, "image", history.Content{ID: 1, Size: 200_000})
	sendRequest(history.GetObject, "image", history.Content{})

	originalNodes := s.cluster.ListNodes(cluster.Storage)
	for range originalNodes {
		_, err := s.cluster.AddNode(cluster.Storage, "")
		require.NoError(t, err)
	}
	require.NoError(t, s.cluster.WaitUntilHealthy())
	for _, node := range originalNodes[:2] {
		node.Pause()
		defer node.Resume()
	}
	require.NoError(t, s.cluster.WaitUntilDead(false, originalNodes[:2]...))
	for _, node := range originalNodes {
		require.NoError(t, s.cluster.WaitUntil(func() error { return s.cluster.SetNodeState("decommission", node) }))
		require.NoError(t, s.cluster.WaitUntilDecommissioned(node))
	}
	require.NoError(t, s.cluster.RemoveNode(originalNodes[2]))
	sendRequest(history.GetObject, "image", history.Content{})
}
