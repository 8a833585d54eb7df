package operator

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/devcluster"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

// startLoad writes and reads objects, without retries, through the gateways that pass their
// readiness probe, as a load balancer does. stopLoad returns the first failure.
func startLoad(t *testing.T, cluster *devtest.Cluster) (objectCount *atomic.Int64, stopLoad func() error) {
	running, stop := context.WithCancel(t.Context())
	objectCount = new(atomic.Int64)
	var workers errgroup.Group
	for index := range 2 * len(cluster.Endpoints) {
		node := cluster.GetNode(fmt.Sprintf("storage-%d", index%len(cluster.Endpoints)))
		client := cluster.NewS3Client(index, func(options *s3.Options) { options.Retryer = aws.NopRetryer{} })
		waitUntilReady := func() bool { return node.WaitUntilReady(running) == nil }
		workers.Go(func() error {
			for waitUntilReady() {
				key := fmt.Sprint(objectCount.Add(1))
				expected := strings.Repeat(key, 500)
				if err := putObject(t.Context(), client, key, expected); err != nil || !waitUntilReady() {
					return err
				}
				if actual, err := getObject(t.Context(), client, key); err != nil {
					return err
				} else if actual != expected {
					return fmt.Errorf("object %s has content %.20q, expected %.20q", key, actual, expected)
				}
			}
			return nil
		})
	}
	return objectCount, func() error { stop(); return workers.Wait() }
}

func restartGracefully(t *testing.T, node *devcluster.Node) {
	waitUntil(t, node.Name+" is safe to stop", func() bool { return passesProbe(node, "safe-to-stop") })
	node.SendSignal(syscall.SIGTERM)
	waitUntil(t, node.Name+" reports that it is stopping", func() bool {
		_, body := getPage(node.AdminURL + "/health/ready")
		return strings.Contains(body, "is stopping")
	})
	node.WaitForExit()
	require.NoError(t, node.Start())
	waitUntil(t, node.Name+" is ready", func() bool { return passesProbe(node, "ready") })
}

func TestRollingRestartFailsNoRequest(t *testing.T) {
	t.Setenv("RANGESTORE_STOP_DELAY", "3s")
	cluster := devtest.Start(t, devtest.Options{})
	createBucket(t, cluster.NewS3Client(0))
	objectCount, stopLoad := startLoad(t, cluster)
	for _, node := range cluster.Nodes {
		restartGracefully(t, node)
	}
	require.NoError(t, stopLoad())
	cluster.WaitUntilHealthy(t)
	require.Greater(t, objectCount.Load(), int64(len(cluster.Nodes)))
	require.Equal(t, fmt.Sprintf("%[1]d of %[1]d versions are intact.\n", objectCount.Load()), string(cluster.RunCommand(t, "verify", bucket)))
}
