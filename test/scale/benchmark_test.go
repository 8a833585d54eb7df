package scale

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/bench"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/pb"
)

func listLatencies(result *bench.Result) map[string]bench.Latency {
	return map[string]bench.Latency{"part": result.UploadPart, "listing": result.Listing, "restore": result.Restore, "catalog": result.CatalogLag}
}

// reportNightly runs the nightly backup, and reports its rate and gates. options has its load.
func reportNightly(b *testing.B, cluster *devtest.Cluster, options bench.Options) {
	options.Endpoints, options.AccessKey, options.SecretKey, options.Region = cluster.Endpoints, cluster.AccessKey, cluster.SecretKey, cluster.Region
	options.Customers, options.Retention, options.Seed = 8, time.Hour, 1
	result, err := bench.Run(b.Context(), options, io.Discard)
	require.NoError(b, err)
	require.NoError(b, result.Check())
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(result.PartsPerSecond, "parts/s")
	for name, latency := range listLatencies(result) {
		b.ReportMetric(latency.P99, name+"-p99-ms")
	}
}

// BenchmarkAgedCluster needs -benchtime 1x. With -v, the case restarts logs its durations.
func BenchmarkAgedCluster(b *testing.B) {
	load := bench.Options{Agents: 512, PartSize: 4 << 10, PartsPerImage: 50, Duration: 15 * time.Second}
	b.Run("empty", func(b *testing.B) { reportNightly(b, startLargeNodes(b, "").Cluster, load) })
	b.Run("aged", func(b *testing.B) {
		c := startLargeNodes(b, "")
		c.runEvent("aging", c.addVolumes)
		c.WaitForLeaderBalance(b)
		reportNightly(b, c.Cluster, load)
	})
	b.Run("restarts", func(b *testing.B) {
		c := startLargeNodes(b, "")
		c.runEvent("aging", c.addVolumes)
		c.runEvent("restart of one storage node", func() { restartNodes(b, c.storageNodes[0]) })
		c.runEvent("power loss", c.cutPower)
		c.runEvent("recovery", c.recoverMetadata)
	})
}

// BenchmarkWideCodes needs -benchtime 1x. It offers 500 MB/s in parts of 8 MiB to 21 storage nodes.
func BenchmarkWideCodes(b *testing.B) {
	for _, code := range []*pb.RedundancyCode{{DataCount: 4, ParityCount: 3}, {DataCount: 12, ParityCount: 4}, {DataCount: 16, ParityCount: 4}} {
		b.Run(fmt.Sprintf("%d+%d", code.DataCount, code.ParityCount), func(b *testing.B) {
			cluster := devtest.Start(b, devtest.Options{StorageNodeCount: 21, ChangeSettings: func(settings *pb.Settings) { settings.ErasureCode = code }})
			reportNightly(b, cluster, bench.Options{Agents: 50, PartSize: 8 << 20, PartsPerImage: 4, UploadRate: 10e6, Duration: 10 * time.Second})
		})
	}
}
