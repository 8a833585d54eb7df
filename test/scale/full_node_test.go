package scale

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/test/release"
)

var (
	agedMemberCount = flag.Int("aged-member-count", 25_000, "members of each storage node of an aged cluster")
	agedNodeCount   = flag.Int("aged-node-count", 4, "storage nodes of an aged cluster; from 8, its volumes have the code 4+3")
)

const (
	agedBucket    = "aged"
	agedDiskCount = 36
)

// agedCluster has storage nodes with the disk and member counts of full ones.
type agedCluster struct {
	*devtest.Cluster
	tb                          testing.TB
	storageNodes, metadataNodes []*devcluster.Node
	volumeCount, writtenCount   int
	logSizes                    map[*devcluster.Node]int
}

// startLargeNodes starts a cluster without volumes. executable is empty for this release.
func startLargeNodes(tb testing.TB, executable string) *agedCluster {
	// On a shared disk, the syncs of so many files would delay those of all other tests by seconds.
	directory := devcluster.MakeTmpfsDirectory()
	require.NotEmpty(tb, directory, "the test needs a writable /dev/shm")
	tb.Cleanup(func() { _ = os.RemoveAll(directory) })
	cluster := devtest.Start(tb, devtest.Options{Directory: directory, StorageNodeCount: *agedNodeCount, NodeExecutable: executable,
		Environment: []string{"RANGESTORE_STOP_DELAY=0s"}})
	c := &agedCluster{Cluster: cluster, tb: tb, storageNodes: listNodes(cluster, "storage"), metadataNodes: listNodes(cluster, "metadata"),
		logSizes: map[*devcluster.Node]int{}}
	for _, node := range c.storageNodes {
		for index := 1; index < agedDiskCount; index++ {
			node.Arguments = append(node.Arguments, "--data-dir", filepath.Join(directory, fmt.Sprint(node.Name, "-disk-", index)))
		}
	}
	restartNodes(tb, c.storageNodes...)
	c.WaitUntilHealthy(tb)
	_, err := c.NewS3Client(0).CreateBucket(tb.Context(), &s3.CreateBucketInput{Bucket: new(agedBucket)})
	require.NoError(tb, err)
	return c
}

// waitForSecondRecordScan waits until the controller has read the volume records for the second time, one minute after the first.
// The third scan follows after an hour. A scan during addVolumes has the new members compared with their peers, which livelocks
// the storage nodes of cluster version 4 as their restart does.
func (c *agedCluster) waitForSecondRecordScan() {
	const secondScanDelay, maxScanDuration = time.Minute, 5 * time.Second
	controllerName, loadedAt := "", time.Now()
	require.Eventually(c.tb, func() bool {
		status, _ := GetClusterStatus(c.tb.Context(), c.Admin)
		if !status.GetVolumes().GetIsLoaded() || status.ControllerName != controllerName {
			controllerName, loadedAt = status.GetControllerName(), time.Now()
		}
		return time.Since(loadedAt) > secondScanDelay+maxScanDuration
	}, agingTimeout, time.Second, "no controller kept its term until its second scan")
}

func (c *agedCluster) addVolumes() {
	volumes := AgedVolumes{FirstID: firstAgedVolumeID, DataCount: 1, ParityCount: 2, ChunksPerVolume: 1}
	if *agedNodeCount >= 8 {
		volumes.DataCount, volumes.ParityCount = 4, 3
	}
	volumes.Count = *agedMemberCount**agedNodeCount/int(volumes.DataCount+volumes.ParityCount) + 1
	require.NoError(c.tb, AddVolumes(c.tb.Context(), c.Admin, agedBucket, volumes))
	loadVolumes(c.tb, c.Cluster, volumes.Count)
	c.volumeCount = volumes.Count
}

// runEvent requires that the cluster writes and reads after event, and becomes healthy.
func (c *agedCluster) runEvent(description string, event func()) {
	start := time.Now()
	event()
	client, key := c.NewS3Client(0), FormatKey(rand.IntN(c.volumeCount))
	output, err := client.GetObject(c.tb.Context(), &s3.GetObjectInput{Bucket: new(agedBucket), Key: &key})
	require.NoError(c.tb, err, description)
	defer output.Body.Close()
	content, err := io.ReadAll(output.Body)
	require.NoError(c.tb, err)
	require.Equal(c.tb, key, string(content))
	_, err = client.PutObject(c.tb.Context(), &s3.PutObjectInput{Bucket: new(agedBucket), Key: &description, Body: strings.NewReader(description)})
	require.NoError(c.tb, err, description)
	c.writtenCount++
	servingDelay := time.Since(start)
	c.WaitUntilHealthy(c.tb)
	defer c.logScans()
	c.tb.Logf("%s: serving after %.1f s, healthy after %.1f s", description, servingDelay.Seconds(), time.Since(start).Seconds())
}

// logScans logs the reference scans that have finished since its last call.
func (c *agedCluster) logScans() {
	for _, node := range c.metadataNodes {
		content, err := os.ReadFile(node.LogFile)
		require.NoError(c.tb, err)
		for line := range strings.Lines(string(content[c.logSizes[node]:])) {
			if _, details, isScan := strings.Cut(line, "reference scan finished"); isScan {
				c.tb.Log("scan:", strings.TrimSpace(details))
			}
		}
		c.logSizes[node] = len(content)
	}
}

// rollNodes restarts one node after another with this release, as the manual describes.
func (c *agedCluster) rollNodes() {
	for _, node := range c.Nodes {
		require.Eventually(c.tb, func() bool {
			response, err := http.Get(node.AdminURL + "/health/safe-to-stop")
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		}, agingTimeout, 100*time.Millisecond, "%s is not safe to stop", node.Name)
		node.SendSignal(syscall.SIGTERM)
		node.WaitForExit()
		node.Arguments[0] = c.Executable
		restartNodes(c.tb, node)
	}
}

func (c *agedCluster) cutPower() {
	for _, node := range c.metadataNodes {
		node.Arguments = append(node.Arguments, "--tmpfs-dir=") // The node finds no evidence that its host kept running.
	}
	restartNodes(c.tb, c.Nodes...)
}

func (c *agedCluster) recoverMetadata() {
	for _, node := range c.metadataNodes {
		node.Kill()
		require.NoError(c.tb, os.RemoveAll(node.DataDirectory))
	}
	for _, node := range c.metadataNodes {
		require.NoError(c.tb, node.Start())
	}
	require.NotContains(c.tb, string(c.RunCommand(c.tb, "recover")), "unreadable")
}

// The volumes come from the release of cluster version 4, whose storage nodes could not restart with them.
func TestStorageNodesWithManyMembersRejoin(t *testing.T) {
	t.Parallel()
	c := startLargeNodes(t, release.BuildExecutable(t, release.Version4))
	c.waitForSecondRecordScan()
	c.runEvent("aging", func() {
		c.addVolumes()
		c.WaitUntilHealthy(t) // On 2 cores the previous release needs longer to load them than a client retries.
	})
	c.runEvent("rolling upgrade", c.rollNodes)
	c.runEvent("finalization", func() { c.RunCommand(t, "upgrade", "finalize") })
	c.runEvent("restart of one storage node", func() { restartNodes(t, c.storageNodes[0]) })
	c.runEvent("restart of all storage nodes", func() { restartNodes(t, c.storageNodes...) })
	c.runEvent("restart of all nodes", func() { restartNodes(t, c.Nodes...) })
	c.runEvent("power loss", c.cutPower)
	c.runEvent("recovery", c.recoverMetadata)
	expected := fmt.Sprintf("%[1]d of %[1]d versions are intact.", c.volumeCount+c.writtenCount)
	require.Contains(t, string(c.RunCommand(t, "verify", agedBucket)), expected)

	status, err := GetClusterStatus(t.Context(), c.Admin)
	require.NoError(t, err)
	require.GreaterOrEqual(t, status.Volumes.VolumeCount, uint64(c.volumeCount))
}
