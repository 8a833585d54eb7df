// Package clients_test checks the S3 API from the client's side, against a real cluster.
package clients_test

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

var (
	// cluster serves plain HTTP, and is shared by the tests, each of which uses its own buckets.
	cluster     *devtest.Cluster
	bucketCount atomic.Int32
)

func TestMain(m *testing.M) {
	var err error
	if cluster, err = devtest.StartShared(devtest.Options{}); err != nil {
		fmt.Fprintln(os.Stderr, "start cluster:", err)
		os.Exit(1)
	}
	defer cluster.Close()
	m.Run()
}

func newBucketName() string { return fmt.Sprintf("bucket-%03d", bucketCount.Add(1)) }

// createLockedBucket creates a bucket with versioning and object lock.
func createLockedBucket(t *testing.T, client *s3.Client) *string {
	bucket := new(newBucketName())
	_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket, ObjectLockEnabledForBucket: new(true)})
	require.NoError(t, err)
	return bucket
}

func putText(t *testing.T, client *s3.Client, bucket *string, key, text string) *s3.PutObjectOutput {
	output, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: &key, Body: strings.NewReader(text), ChecksumAlgorithm: "CRC32"})
	require.NoError(t, err)
	return output
}

func readText(t *testing.T, client *s3.Client, input *s3.GetObjectInput) (string, *s3.GetObjectOutput) {
	output, err := client.GetObject(t.Context(), input)
	require.NoError(t, err)
	defer output.Body.Close()
	content, err := io.ReadAll(output.Body)
	require.NoError(t, err)
	return string(content), output
}

func countVersions(t *testing.T, client *s3.Client, bucket *string, prefix string) int {
	output, err := client.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: bucket, Prefix: &prefix})
	require.NoError(t, err)
	return len(output.Versions)
}

// getErrorCode takes the results of an SDK call, and returns "OK" or the S3 error code.
func getErrorCode(_ any, err error) string {
	if err == nil {
		return "OK"
	}
	if failure, ok := errors.AsType[smithy.APIError](err); ok {
		return failure.ErrorCode()
	}
	return err.Error()
}

func generateBytes(seed byte, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	return content
}
