package operator

import (
	"bytes"
	"errors"
	"io"
	"path/filepath"
	"testing"
	"testing/iotest"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

type accessRecord struct {
	Operation      string `json:"msg"`
	Key            string `json:"key"`
	Result         string `json:"result"`
	RequestLength  int    `json:"request_length"`
	ResponseLength int    `json:"response_length"`
}

func TestAccessLogCountsTransferredBytes(t *testing.T) {
	t.Parallel()
	const objectSize, partialSize, maxFramingSize = 96 << 20, 1 << 20, 1 << 20
	logPath := filepath.Join(t.TempDir(), "access.log")
	cluster := devtest.Start(t, devtest.Options{
		StorageNodeCount: 3, UsesTLS: true, Environment: []string{"RANGESTORE_ACCESS_LOG=" + logPath},
	})
	client := cluster.NewS3Client(0, func(options *s3.Options) {
		options.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenSupported
		options.Retryer = aws.NopRetryer{}
	})
	createBucket(t, cluster.NewS3Client(1))
	waitForRecord := func(operation, key string) (record accessRecord) {
		waitUntil(t, "the access log has "+operation, func() bool {
			for line := range bytes.Lines(readFile(t, logPath)) {
				if bytes.HasSuffix(line, []byte("\n")) {
					if record = decodeJSON[accessRecord](t, line); record.Operation == operation && record.Key == key {
						return true
					}
				}
			}
			return false
		})
		return record
	}
	uploadObject := func(key string, body io.Reader) error {
		_, err := client.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: new(bucket), Key: &key, Body: body, ContentLength: new(int64(objectSize)),
		})
		return err
	}

	content := make([]byte, objectSize)
	require.NoError(t, uploadObject("image", bytes.NewReader(content)))
	require.InDelta(t, objectSize+maxFramingSize/2, waitForRecord("PutObject", "image").RequestLength, maxFramingSize/2)

	require.Error(t, uploadObject("partial", io.MultiReader(bytes.NewReader(content[:objectSize/4]), iotest.ErrReader(errors.New("read failed")))))
	upload := waitForRecord("PutObject", "partial")
	require.Equal(t, "IncompleteBody", upload.Result)
	require.Less(t, upload.RequestLength, objectSize/2)

	_, err := client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: new(bucket), Key: new("image")})
	require.NoError(t, err)
	require.Equal(t, accessRecord{Operation: "HeadObject", Key: "image", Result: "OK"}, waitForRecord("HeadObject", "image"))

	output, err := client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: new(bucket), Key: new("image")})
	require.NoError(t, err)
	_, err = io.CopyN(io.Discard, output.Body, partialSize)
	require.NoError(t, errors.Join(err, output.Body.Close()))
	download := waitForRecord("GetObject", "image")
	require.Equal(t, "ClientDisconnected", download.Result)
	require.GreaterOrEqual(t, download.ResponseLength, partialSize)
	require.Less(t, download.ResponseLength, objectSize/2)

	_, metrics := getPage(cluster.GetNode("storage-0").AdminURL + "/metrics")
	require.NotContains(t, metrics, `result="InternalError"`)
}
