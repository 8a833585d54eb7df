package load

import (
	"cmp"
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

var (
	executable  = flag.String("executable", "", "the rangestore binary of the nodes (default: that of this source)")
	clusterCPUs = flag.String("cluster-cpus", "0", "the CPU list of the metadata and storage nodes")
	gatewayCPUs = flag.String("gateway-cpus", "", "the CPU list of a separate gateway (default: use that of a storage node)")
)

// pinnedCluster runs on the CPUs of the flags.
type pinnedCluster struct {
	*devtest.Cluster
	// gateway receives the load.
	gateway *devcluster.Node
}

// writePinnedExecutable returns a script that runs the nodes' binary on cpuList.
func writePinnedExecutable(b *testing.B, cpuList string) string {
	built, err := devtest.BuildExecutable()
	require.NoError(b, err)
	path := filepath.Join(b.TempDir(), "rangestore")
	require.NoError(b, os.WriteFile(path, fmt.Appendf(nil, "#!/bin/sh\nexec taskset -c %s %q \"$@\"\n", cpuList, cmp.Or(*executable, built)), 0o700))
	return path
}

func startPinnedCluster(b *testing.B, usesTLS bool) pinnedCluster {
	cluster := pinnedCluster{Cluster: devtest.Start(b, devtest.Options{UsesTLS: usesTLS, NodeExecutable: writePinnedExecutable(b, *clusterCPUs)})}
	if cluster.gateway = cluster.GetNode("storage-0"); *gatewayCPUs != "" {
		cluster.startGateway(b)
	}
	return cluster
}

// startGateway replaces the first endpoint.
func (c *pinnedCluster) startGateway(b *testing.B) {
	basePort, releasePorts, err := devtest.ReservePorts()
	require.NoError(b, err)
	b.Cleanup(releasePorts)
	getAddress := func(offset int) string { return fmt.Sprint("127.0.0.1:", basePort+offset) }
	arguments := []string{writePinnedExecutable(b, *gatewayCPUs), "gateway", "--name", "gateway-0", "--spool-dir", b.TempDir(),
		"--s3-listen", getAddress(0), "--admin-listen", getAddress(1)}
	for _, name := range []string{"--join", "--secret-file", "--tls-cert", "--tls-key"} {
		if index := slices.Index(c.gateway.Arguments, name); index >= 0 {
			arguments = append(arguments, c.gateway.Arguments[index:index+2]...)
		}
	}
	c.gateway = &devcluster.Node{Name: "gateway-0", Arguments: arguments, AdminURL: "http://" + getAddress(1), LogFile: filepath.Join(b.TempDir(), "log")}
	require.NoError(b, c.gateway.Start())
	b.Cleanup(c.gateway.Kill)
	ctx, cancel := context.WithTimeout(b.Context(), 20*time.Second)
	defer cancel()
	require.NoError(b, c.gateway.WaitUntilReady(ctx))
	scheme, _, _ := strings.Cut(c.Endpoints[0], "://")
	c.Endpoints[0], c.Nodes = scheme+"://"+getAddress(0), append(c.Nodes, c.gateway)
}

func (c *pinnedCluster) newClient(timeout time.Duration) *client {
	_, address, _ := strings.Cut(c.Endpoints[0], "://")
	result := &client{address: address, timeout: timeout, keepsConnections: true}
	if c.CAFile != "" {
		// Verification would take the CPU time that the load needs. The server's work is the same.
		result.tlsConfig = &tls.Config{InsecureSkipVerify: true}
	}
	return result
}

// prepareParts creates bucket, which is a tenant by itself, and returns UploadPart requests that alternate between its uploads.
func (c *pinnedCluster) prepareParts(b *testing.B, bucket string, uploadCount, partCount int, body []byte) []request {
	signer := c.NewS3Client(0)
	_, err := signer.CreateBucket(b.Context(), &s3.CreateBucketInput{Bucket: &bucket})
	require.NoError(b, err)
	requests, presigner := make([]request, uploadCount*partCount), s3.NewPresignClient(signer)
	for uploadIndex := range uploadCount {
		upload, err := signer.CreateMultipartUpload(b.Context(), &s3.CreateMultipartUploadInput{Bucket: &bucket, Key: new(fmt.Sprint("image-", uploadIndex))})
		require.NoError(b, err)
		for partIndex := range partCount {
			signed, err := presigner.PresignUploadPart(b.Context(),
				&s3.UploadPartInput{Bucket: &bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(partIndex + 1))})
			require.NoError(b, err)
			target, err := url.Parse(signed.URL)
			require.NoError(b, err)
			requests[partIndex*uploadCount+uploadIndex] = request{
				fmt.Sprintf("PUT %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n", target.RequestURI(), target.Host, len(body)), body}
		}
	}
	return requests
}

// sumMetrics adds the counters and gauges with these names over all nodes.
func (c *pinnedCluster) sumMetrics(b *testing.B, names ...string) (sum float64) {
	for _, node := range c.Nodes {
		response, err := http.Get(node.AdminURL + "/metrics")
		require.NoError(b, err)
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(response.Body)
		require.NoError(b, cmp.Or(err, response.Body.Close()))
		for _, name := range names {
			for _, metric := range families[name].GetMetric() {
				sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
			}
		}
	}
	return sum
}
