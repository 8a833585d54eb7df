package operator

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/devcluster"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

// stopDelayAssignment makes a stopping node fail its readiness probe for a while before it stops serving.
const stopDelayAssignment = "RANGESTORE_STOP_DELAY=3s"

// loadBalancer sends each request to a gateway that has just passed its readiness probe, and repeats none.
type loadBalancer struct {
	node   *devcluster.Node
	client s3.HTTPClient
}

func (b loadBalancer) Do(request *http.Request) (*http.Response, error) {
	if err := b.node.WaitUntilReady(request.Context()); err != nil {
		return nil, err
	}
	return b.client.Do(request)
}

// backUpImage uploads a locked multipart image, replaces a manifest conditionally, and reads and lists both. It adds three versions.
func backUpImage(ctx context.Context, client *s3.Client, prefix string) error {
	imageKey, manifestKey, content := prefix+"image", prefix+"manifest", strings.Repeat(prefix, (256<<10)/len(prefix))
	upload, err := client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: new(bucket), Key: &imageKey,
		ObjectLockMode: types.ObjectLockModeCompliance, ObjectLockRetainUntilDate: new(time.Now().Add(time.Hour))})
	if err != nil {
		return err
	}
	completed := &types.CompletedMultipartUpload{}
	for index, body := range []string{content[:200<<10], content[200<<10:]} {
		number := new(int32(index + 1))
		part, err := client.UploadPart(ctx, &s3.UploadPartInput{Bucket: new(bucket), Key: &imageKey, UploadId: upload.UploadId,
			PartNumber: number, Body: strings.NewReader(body)})
		if err != nil {
			return err
		}
		completed.Parts = append(completed.Parts, types.CompletedPart{PartNumber: number, ETag: part.ETag})
	}
	if _, err := client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: new(bucket), Key: &imageKey,
		UploadId: upload.UploadId, MultipartUpload: completed}); err != nil {
		return err
	}
	first, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: new(bucket), Key: &manifestKey, Body: strings.NewReader("empty"),
		IfNoneMatch: new("*")})
	if err != nil {
		return err
	}
	if _, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: new(bucket), Key: &manifestKey, Body: strings.NewReader(imageKey),
		IfMatch: first.ETag}); err != nil {
		return err
	}
	for key, expected := range map[string]string{imageKey: content, manifestKey: imageKey} {
		if actual, err := getObject(ctx, client, key); err != nil || actual != expected {
			return errors.Join(err, fmt.Errorf("object %s has content %.20q, expected %.20q", key, actual, expected))
		}
	}
	page, err := client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: new(bucket), Prefix: &prefix})
	if err == nil && len(page.Contents) != 2 {
		return fmt.Errorf("prefix %s has %d objects, expected 2", prefix, len(page.Contents))
	}
	return err
}

// startLoad backs up images through every gateway, without retries. stopLoad returns the first failure.
func startLoad(t *testing.T, cluster *devtest.Cluster) (imageCount *atomic.Int64, stopLoad func() error) {
	running, stop := context.WithCancel(t.Context())
	imageCount = new(atomic.Int64)
	var workers errgroup.Group
	for index := range cluster.Endpoints {
		client := cluster.NewS3Client(index, func(options *s3.Options) {
			options.Retryer = aws.NopRetryer{}
			options.HTTPClient = loadBalancer{cluster.GetNode(fmt.Sprintf("storage-%d", index)), options.HTTPClient}
		})
		workers.Go(func() (err error) {
			for ; err == nil && running.Err() == nil; time.Sleep(pollInterval) {
				err = backUpImage(t.Context(), client, fmt.Sprintf("%d/", imageCount.Add(1)))
			}
			return err
		})
	}
	return imageCount, func() error { stop(); return workers.Wait() }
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

// The nodes restart as docs/operate/restart.md describes, but without its wait for full redundancy, which safe-to-stop must not need.
func TestRollingRestartFailsNoRequest(t *testing.T) {
	t.Parallel()
	for name, storageNodeCount := range map[string]int{"copies": 4, "erasure code": 8} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := devtest.Start(t, devtest.Options{StorageNodeCount: storageNodeCount,
				Environment: []string{stopDelayAssignment}})
			createBucket(t, cluster.NewS3Client(0))
			imageCount, stopLoad := startLoad(t, cluster)
			for _, node := range cluster.Nodes {
				restartGracefully(t, node)
			}
			require.NoError(t, stopLoad())
			cluster.WaitUntilHealthy(t)
			require.Greater(t, imageCount.Load(), int64(len(cluster.Nodes)))
			expected := fmt.Sprintf("%[1]d of %[1]d versions are intact.\n", 3*imageCount.Load())
			require.Equal(t, expected, string(cluster.RunCommand(t, "verify", bucket)))
		})
	}
}
