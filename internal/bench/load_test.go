package bench

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

// changeConditionalPutStatus replaces oldStatus in the responses to If-Match requests.
func changeConditionalPutStatus(oldStatus, newStatus int) responseChange {
	return func(response *http.Response, body []byte) []byte {
		if response.Request.Header.Get("If-Match") != "" && response.StatusCode == oldStatus {
			response.StatusCode = newStatus
		}
		return body
	}
}

func TestOperationLoads(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{})
	runLoad := func(t *testing.T, load Load, endpoints ...string) *Result {
		options := makeOptions(cluster, endpoints...)
		options.Load, options.Agents, options.PartsPerImage, options.Duration = load, 32, 50, time.Second
		result, err := Run(t.Context(), options, io.Discard)
		require.NoError(t, err)
		return result
	}
	for load, expectedRows := range map[Load]string{
		LoadObjects: `PUT +[1-9].*\n +GET +[1-9]`, LoadManifest: `Manifest win +[1-9]`,
		LoadDeadEntries: `Listing page +[1-9]`, LoadComplete: `Complete +[1-9]`, LoadRetention: `Lock extension +[1-9]`,
	} {
		t.Run(string(load), func(t *testing.T) {
			result := runLoad(t, load, cluster.Endpoints...)
			require.NoError(t, result.Check())
			var output strings.Builder
			require.NoError(t, result.WriteText(&output))
			require.Regexp(t, expectedRows, output.String())
		})
	}
	for _, test := range []struct {
		load         Load
		expectedKind string
		change       responseChange
	}{
		{LoadObjects, "downloaded bytes", changeLastByte("/")},
		{LoadComplete, "restored bytes", changeLastByte(".img")},
		{LoadManifest, "manifest bytes", changeLastByte(manifestKey)},
		{LoadManifest, "second winner", func(response *http.Response, body []byte) []byte {
			return changeConditionalPutStatus(http.StatusPreconditionFailed, http.StatusOK)(response, returnFirstManifest(response, body))
		}},
		{LoadRetention, "retention", func(_ *http.Response, body []byte) []byte {
			return bytes.Replace(body, []byte("<RetainUntilDate>20"), []byte("<RetainUntilDate>19"), 1)
		}},
		{LoadManifest, "stale manifest", returnFirstManifest},
		{LoadDeadEntries, "live key listing", func(_ *http.Response, body []byte) []byte {
			return bytes.Replace(body, []byte("<Key>000/07</Key>"), []byte("<Key>000/07-deleted-22</Key>"), 1)
		}},
	} {
		t.Run("detects "+test.expectedKind, func(t *testing.T) {
			result := runLoad(t, test.load, startProxy(t, cluster.Endpoints[0], test.change))
			require.Error(t, result.Check())
			requireWrongAnswer(t, result, test.expectedKind)
		})
	}
	t.Run("fails without a successful operation", func(t *testing.T) {
		refusing := startProxy(t, cluster.Endpoints[0], changeConditionalPutStatus(http.StatusOK, http.StatusForbidden))
		result := runLoad(t, LoadManifest, refusing)
		require.EqualError(t, result.Check(), `operation "Manifest win" never succeeded`)
		require.NotEmpty(t, result.RequestErrors)
	})
}

// returnFirstManifest answers each GET with generation 0.
func returnFirstManifest(response *http.Response, body []byte) []byte {
	if response.Request.Method != http.MethodGet || response.StatusCode != http.StatusOK {
		return body
	}
	clear(body)
	response.Header.Set("Etag", fmt.Sprintf(`"%x"`, md5.Sum(body)))
	return body
}
