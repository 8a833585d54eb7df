package bench

import (
	"bytes"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

// responseChange may modify the status and headers, and returns the new body.
type responseChange func(response *http.Response, body []byte) []byte

// startProxy returns an endpoint that passes each response of target through change.
func startProxy(t *testing.T, target string, change responseChange) string {
	targetURL, err := url.Parse(target)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(targetURL)
	proxy.Transport, proxy.ErrorLog = &http.Transport{MaxIdleConnsPerHost: 64}, log.New(io.Discard, "", 0)
	proxy.ModifyResponse = func(response *http.Response) error {
		body, err := io.ReadAll(response.Body)
		response.Body.Close()
		body = change(response, body)
		response.Body = io.NopCloser(bytes.NewReader(body))
		response.Header.Set("Content-Length", strconv.Itoa(len(body)))
		return err
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return server.URL
}

func makeOptions(cluster *devtest.Cluster, endpoints ...string) Options {
	return Options{
		Endpoints: endpoints, AccessKey: cluster.AccessKey, SecretKey: cluster.SecretKey, Region: cluster.Region,
		Agents: 4, Customers: 2, PartSize: 1024, PartsPerImage: 3, Duration: 2 * time.Second, Retention: time.Hour, Seed: 1,
	}
}

func TestWorkloadAgainstCluster(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{})

	t.Run("correct service has no errors", func(t *testing.T) {
		var output strings.Builder
		result, err := Run(t.Context(), makeOptions(cluster, cluster.Endpoints...), &output)
		require.NoError(t, err)
		require.NoError(t, result.Check())
		require.Empty(t, result.RequestErrors)
		require.Len(t, result.PartsBySecond, 2)
		require.Equal(t, result.CommittedImageCount, result.CatalogLag.Count)
		require.NoError(t, result.WriteText(&output))
		require.Regexp(t, `(?s)2/2s .*Wrong answers +0\n`, output.String())
		require.NotContains(t, output.String(), "\r")
	})

	t.Run("lost responses are errors and not wrong answers", func(t *testing.T) {
		failing := startProxy(t, cluster.Endpoints[0], func(response *http.Response, _ []byte) []byte {
			response.StatusCode = http.StatusBadGateway
			return nil
		})
		result, err := Run(t.Context(), makeOptions(cluster, failing, cluster.Endpoints[1]), io.Discard)
		require.NoError(t, err)
		require.NoError(t, result.Check())
		require.NotEmpty(t, result.RequestErrors)
	})

	replaceText := func(pattern, replacement string) responseChange {
		compiled := regexp.MustCompile(pattern)
		return func(_ *http.Response, body []byte) []byte { return compiled.ReplaceAll(body, []byte(replacement)) }
	}
	for expectedKind, change := range map[string]responseChange{
		"missing entry":     replaceText(`<Contents><Key>[^<]*/0+1\.img</Key>.*?</Contents>`, ""),
		"unexpected entry":  replaceText(`\.img</Key>`, ".open</Key>"),
		"listing order":     replaceText(`<Contents>.*?</Contents>`, "$0$0"),
		"listed attributes": replaceText(`<Size>`, "<Size>1"),
		"stale manifest":    replaceText(`"generation":`, `"generation":-`),
		"restored bytes": func(response *http.Response, body []byte) []byte {
			if response.StatusCode == http.StatusPartialContent {
				body[len(body)-1]++
			}
			return body
		},
		"retention": func(response *http.Response, body []byte) []byte {
			response.Header.Del("X-Amz-Object-Lock-Mode")
			return body
		},
	} {
		t.Run("detects "+expectedKind, func(t *testing.T) {
			t.Parallel()
			options := makeOptions(cluster, startProxy(t, cluster.Endpoints[0], change))
			options.Duration = 4 * time.Second
			result, err := Run(t.Context(), options, io.Discard)
			require.NoError(t, err)
			require.Error(t, result.Check())
			require.True(t, slices.ContainsFunc(result.WrongAnswers, func(event EventCount) bool { return event.Kind == expectedKind }), "%+v", result.WrongAnswers)
		})
	}
}

func TestFlagsParseAndBadOptionsNameTheirCause(t *testing.T) {
	var options Options
	_, err := kong.Must(&options).Parse([]string{"--endpoints=http://127.0.0.1:1,127.0.0.1:2", "--access-key=a", "--secret-key=b", "--part-size=5 MB"})
	require.NoError(t, err)
	require.EqualValues(t, 5_000_000, options.PartSize)
	require.NoError(t, options.validateValues())
	_, err = newWorkload(options)
	require.ErrorContains(t, err, `endpoint "127.0.0.1:2"`)
	options.PartsPerImage = 10_001
	require.ErrorContains(t, options.validateValues(), "parts per image (10001)")
}

func TestHistogramQuantilesAreWithinOneBucket(t *testing.T) {
	var samples Histogram
	for milliseconds := range 1000 {
		samples.AddSample(time.Duration(milliseconds+1) * time.Millisecond)
	}
	summary := samples.SummarizeSamples()
	require.EqualValues(t, 1000, summary.Count)
	require.InEpsilonSlice(t, []float64{500, 990, 1000}, []float64{summary.P50, summary.P99, summary.Max}, 0.025)
}
