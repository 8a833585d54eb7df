package scale

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

const (
	firstAgedVolumeID = 1_000_000
	agingTimeout      = 10 * time.Minute
)

func listNodes(cluster *devtest.Cluster, role string) (nodes []*devcluster.Node) {
	for _, node := range cluster.Nodes {
		if node.Role == role {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func restartNodes(t testing.TB, nodes ...*devcluster.Node) {
	for _, node := range nodes {
		node.Kill()
	}
	for _, node := range nodes {
		require.NoError(t, node.Start())
	}
	for _, node := range nodes {
		require.NoError(t, node.WaitUntilReady(t.Context()))
	}
}

// loadVolumes restarts the metadata nodes, and returns the node whose controller has loaded at least minCount volumes.
func loadVolumes(t testing.TB, cluster *devtest.Cluster, minCount int) (controller *devcluster.Node) {
	restartNodes(t, listNodes(cluster, "metadata")...)
	return waitUntilLoaded(t, cluster, minCount)
}

func waitUntilLoaded(t testing.TB, cluster *devtest.Cluster, minCount int) (controller *devcluster.Node) {
	require.Eventually(t, func() bool {
		status, _ := GetClusterStatus(t.Context(), cluster.Admin)
		if !status.GetVolumes().GetIsLoaded() || status.Volumes.VolumeCount < uint64(minCount) {
			return false
		}
		controller = cluster.GetNode(status.ControllerName)
		return true
	}, agingTimeout, time.Second)
	return controller
}

// readProcessMetrics returns the first value of each gauge and counter.
func readProcessMetrics(t require.TestingT, node *devcluster.Node) map[string]float64 {
	response, err := http.Get(node.AdminURL + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	require.NoError(t, err)
	values := map[string]float64{}
	for name, family := range families {
		values[name] = family.Metric[0].Gauge.GetValue() + family.Metric[0].Counter.GetValue()
	}
	return values
}

// Above its memory limit, Go's collector runs without a pause.
func TestControllerWithManyVolumesStaysBelowItsMemoryLimit(t *testing.T) {
	t.Parallel()
	const initialMemoryLimit = (1 + 768) << 20
	cluster := devtest.Start(t, devtest.Options{StorageNodeCount: 3})
	volumes := AgedVolumes{FirstID: firstAgedVolumeID, Count: 2_000_000, DataCount: 4, ParityCount: 3, RecordsOnly: true}
	start := time.Now()
	require.NoError(t, AddVolumes(t.Context(), cluster.Admin, "", volumes))
	t.Logf("aging took %v", time.Since(start))
	for _, node := range listNodes(cluster, "metadata") {
		node.Arguments = append(node.Arguments, "--cache-size", "1MiB")
	}
	start = time.Now()
	controller := loadVolumes(t, cluster, volumes.Count)
	t.Logf("loading took %v", time.Since(start))
	// The limit follows the heap after each collection, and a smaller heap per volume needs more volumes here.
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		metrics := readProcessMetrics(collector, controller)
		heapSize, memoryLimit := metrics["go_memstats_heap_alloc_bytes"], metrics["go_gc_gomemlimit_bytes"]
		require.Greater(collector, heapSize, float64(initialMemoryLimit))
		require.Less(collector, heapSize, memoryLimit)
	}, time.Minute, time.Second)
}

// BenchmarkFailoverWithManyVolumes kills the controller of as many volume records as 1,000 full nodes have, and restarts a
// gateway at the same time. Run it with -benchtime 3x.
func BenchmarkFailoverWithManyVolumes(b *testing.B) {
	cluster := devtest.Start(b, devtest.Options{StorageNodeCount: 3})
	client, bucket, key := cluster.NewS3Client(0), "aged", "image"
	_, err := client.CreateBucket(b.Context(), &s3.CreateBucketInput{Bucket: &bucket})
	require.NoError(b, err)
	volumes := AgedVolumes{FirstID: firstAgedVolumeID, Count: 1_600_000, DataCount: 4, ParityCount: 3, RecordsOnly: true}
	require.NoError(b, AddVolumes(b.Context(), cluster.Admin, bucket, volumes))
	controller := loadVolumes(b, cluster, volumes.Count)
	for b.Loop() {
		gateway := listNodes(cluster, "storage")[0]
		gateway.Kill()
		controller.Kill()
		start := time.Now()
		require.NoError(b, gateway.Start())
		require.Eventually(b, func() bool {
			_, err := client.PutObject(b.Context(), &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: strings.NewReader(key)},
				func(options *s3.Options) { options.RetryMaxAttempts = 1 })
			return err == nil
		}, agingTimeout, 50*time.Millisecond)
		writeTime := time.Since(start)
		waitUntilLoaded(b, cluster, volumes.Count)
		b.Logf("first write after %v, all records loaded after %v", writeTime, time.Since(start))
		require.NoError(b, controller.Start())
		require.NoError(b, controller.WaitUntilReady(b.Context()))
		time.Sleep(10 * time.Second) // Its replicas catch up.
		controller = waitUntilLoaded(b, cluster, volumes.Count)
	}
}
