package s3_test

import (
	"bufio"
	"crypto/md5"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

// deferredRequest is a request with Expect: 100-continue whose header has been sent.
type deferredRequest struct {
	*fixture
	socket    net.Conn
	responses *bufio.Reader
}

// sendDeferredHeader sends to the gateway of f.writer. target follows the bucket's name.
func (f *fixture) sendDeferredHeader(method, target string, size int) *deferredRequest {
	options := f.writer.Options()
	request, err := http.NewRequest(method, *options.BaseEndpoint+"/"+*f.bucket+target, nil)
	require.NoError(f, err)
	credentials, err := options.Credentials.Retrieve(f.ctx)
	require.NoError(f, err)
	request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	require.NoError(f, v4.NewSigner().SignHTTP(f.ctx, credentials, request, "UNSIGNED-PAYLOAD", "s3", options.Region, time.Now()))
	socket, err := net.Dial("tcp", request.Host)
	require.NoError(f, err)
	f.Cleanup(func() { _ = socket.Close() })
	require.NoError(f, socket.SetDeadline(time.Now().Add(progressTimeout)))
	var header strings.Builder
	require.NoError(f, request.Header.Write(&header))
	deferred := &deferredRequest{f, socket, bufio.NewReader(socket)}
	deferred.sendText(fmt.Sprintf("%s %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\nExpect: 100-continue\r\n%s\r\n",
		method, request.URL.RequestURI(), request.Host, size, header.String()))
	return deferred
}

func (r *deferredRequest) sendText(text string) {
	_, err := io.WriteString(r.socket, text)
	require.NoError(r, err)
}

func (r *deferredRequest) requireStatus(expected int) {
	r.Helper()
	response, err := http.ReadResponse(r.responses, nil)
	require.NoError(r, err)
	defer response.Body.Close()
	require.Equal(r, expected, response.StatusCode)
}

func TestLargeUploadToMissingTargetGetsNoContinue(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	upload := f.openUpload("image", []byte("part"))
	partTarget := "/image?partNumber=2&uploadId=" + *upload.UploadId
	f.sendDeferredHeader(http.MethodPut, partTarget, 8<<20).requireStatus(http.StatusContinue)
	f.requireSuccess(f.reader.AbortMultipartUpload(f.ctx, makeAbort(upload)))
	f.sendDeferredHeader(http.MethodPut, partTarget, 8<<20).requireStatus(http.StatusNotFound)

	f.sendDeferredHeader(http.MethodPut, "/image", 8<<20).requireStatus(http.StatusContinue)
	// The gateway of f.writer keeps the bucket in its cache.
	f.requireSuccess(f.reader.DeleteBucket(f.ctx, &s3.DeleteBucketInput{Bucket: f.bucket}))
	f.sendDeferredHeader(http.MethodPut, "/image", 8<<20).requireStatus(http.StatusNotFound)
}

func TestStalledCompletionsDelayNoOtherCompletion(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	upload := f.openUpload("image", []byte("part"))
	body := fmt.Sprintf("<CompleteMultipartUpload>%s<Part><PartNumber>1</PartNumber><ETag>%x</ETag></Part></CompleteMultipartUpload>",
		strings.Repeat(" ", 100_000), md5.Sum([]byte("part")))
	var last *deferredRequest
	// The count exceeds that of the large documents which a gateway executes at a time.
	for range 100 {
		last = f.sendDeferredHeader(http.MethodPost, "/image?uploadId="+*upload.UploadId, len(body))
		last.requireStatus(http.StatusContinue)
	}
	last.sendText(body)
	last.requireStatus(http.StatusOK)
	f.requireContent("image", nil, "part")
}

func TestUploadInProgressOutlastsSIGTERM(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{})
	f := newFixtureIn(t, cluster, unversionedBucket)
	f.writer, f.reader = cluster.NewS3Client(0, disableRetries), cluster.NewS3Client(1, disableRetries)
	content := generateBytes(1, 9<<20)
	upload := f.sendDeferredHeader(http.MethodPut, "/image", len(content))
	upload.requireStatus(http.StatusContinue)
	node := cluster.GetNode("storage-0")
	node.SendSignal(syscall.SIGTERM)
	require.Eventually(t, func() bool {
		socket, err := net.Dial("tcp", upload.socket.RemoteAddr().String())
		return err != nil || socket.Close() != nil
	}, progressTimeout, 10*time.Millisecond, "the node still accepts connections")
	upload.sendText(string(content))
	upload.requireStatus(http.StatusOK)
	node.WaitForExit()
	f.requireBytes(f.makeGet("image", nil), content)
}
