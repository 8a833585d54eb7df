package s3api

import (
	"bytes"
	"encoding/xml"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/httpserver"
)

// bodyRecorder supports only the methods that a long copy calls.
type bodyRecorder struct {
	httpserver.ResponseWriter
	body bytes.Buffer
}

func (*bodyRecorder) AddHeader(_, _ string)            {}
func (*bodyRecorder) AddFields([]byte)                 {}
func (*bodyRecorder) WriteHeader(int, int64)           {}
func (r *bodyRecorder) Write(data []byte) (int, error) { return r.body.Write(data) }

func TestUnfinishedCopyResponseWithoutFramingIsMalformed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		response := new(bodyRecorder)
		c := &call{response: response, Context: t.Context()}
		c.Request.Request = &httpserver.Request{IsHTTP10: true}
		keepAlive := c.newKeepAlive("CopyObjectResult")
		keepAlive.startSending("")
		time.Sleep(keepAliveDelay + 3*keepAliveInterval)
		keepAlive.stopSending()
		// s3cmd finds the root element only after white space, and some JavaScript SDKs accept an open element.
		require.True(t, strings.HasPrefix(response.body.String(), xmlDeclaration+"\n<CopyObjectResult"+xmlNamespace+"><!--"))
		var result struct{ ETag string }
		err := xml.Unmarshal(response.body.Bytes(), &result)
		require.Error(t, err)
		require.NotErrorIs(t, err, io.EOF, "the body is well-formed so far")

		c.document.startDocument("CopyObjectResult")
		c.document.writeOptionalText("ETag", "etag")
		c.sendDocumentWithStatus(http.StatusOK)
		require.NoError(t, xml.Unmarshal(response.body.Bytes(), &result))
		require.Equal(t, "etag", result.ETag)
	})
}

func TestKeepAliveProbesAClientThatHasSentAFIN(t *testing.T) {
	for hasFIN, expectedText := range map[bool]string{false: " ", true: strings.Repeat(" ", int(keepAliveInterval/httpserver.ProbeInterval))} {
		synctest.Test(t, func(t *testing.T) {
			var hasInputEnded atomic.Bool
			hasInputEnded.Store(hasFIN)
			response := new(bodyRecorder)
			c := &call{response: response, Context: admission.WithInputEndedFlag(t.Context(), &hasInputEnded)}
			c.Request.Request = &httpserver.Request{}
			keepAlive := c.newKeepAlive("CopyObjectResult")
			keepAlive.startSending("")
			time.Sleep(keepAliveDelay + keepAliveInterval + time.Millisecond)
			keepAlive.stopSending()
			require.Equal(t, xmlDeclaration+"\n"+expectedText, response.body.String())
		})
	}
}
