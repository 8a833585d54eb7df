package s3api

import (
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/httpserver"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// recordedResponse holds what a client would receive.
type recordedResponse struct {
	httpserver.ResponseWriter
	status    int
	header    http.Header
	body      strings.Builder
	isAborted bool
}

func (r *recordedResponse) AddHeader(name, value string) {
	if r.status == 0 {
		r.header.Add(name, value)
	}
}

func (r *recordedResponse) AddFields([]byte)                {}
func (r *recordedResponse) WriteHeader(status int, _ int64) { r.status = status }
func (r *recordedResponse) Write(data []byte) (int, error)  { return r.body.Write(data) }
func (r *recordedResponse) AbortResponse()                  { r.isAborted = true }

// simulateCopy returns the response to a copy that ends with err after duration.
func simulateCopy(t *testing.T, duration time.Duration, err error) *recordedResponse {
	response := &recordedResponse{header: http.Header{}}
	synctest.Test(t, func(t *testing.T) {
		c := &call{server: &Server{logger: slog.New(slog.DiscardHandler)}, response: response, operation: &operation{}, Context: t.Context()}
		c.Request.Request = &httpserver.Request{}
		keepAlive := c.newKeepAlive("CopyObjectResult")
		keepAlive.startSending("")
		time.Sleep(duration)
		if keepAlive.stopSending(); err != nil {
			c.sendError(err)
			return
		}
		target := gateway.VersionResult{VersionID: "target", Version: &pb.Version{Etag: &pb.ETag{}}}
		require.NoError(t, c.sendCopyResult(gateway.CopyObjectResult{VersionResult: target, SourceVersionID: "source"}))
	})
	return response
}

func TestCopyWithinReadTimeoutsHasItsStatusAndHeaders(t *testing.T) {
	response := simulateCopy(t, 24*time.Second, nil)
	require.Equal(t, "target", response.header.Get("x-amz-version-id"))
	require.Equal(t, "source", response.header.Get("x-amz-copy-source-version-id"))
	response = simulateCopy(t, 24*time.Second, object.NewError(object.PreconditionFailed, "the key exists"))
	require.Equal(t, http.StatusPreconditionFailed, response.status)
	require.False(t, response.isAborted)
}

func TestLongerCopyEndsWithItsResultOrAnAbort(t *testing.T) {
	const duration, keepAliveText = 28500 * time.Millisecond, xmlDeclaration + "\n   "
	response := simulateCopy(t, duration, nil)
	require.Equal(t, http.StatusOK, response.status)
	require.False(t, response.isAborted)
	require.True(t, strings.HasPrefix(response.body.String(), keepAliveText))
	require.Equal(t, 1, strings.Count(response.body.String(), xmlDeclaration))
	require.Contains(t, response.body.String(), "<VersionId>target</VersionId><CopySourceVersionId>source</CopySourceVersionId>")
	response = simulateCopy(t, duration, object.NewError(object.PreconditionFailed, "the key exists"))
	require.True(t, response.isAborted)
	require.Equal(t, keepAliveText, response.body.String())
}
