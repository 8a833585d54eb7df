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
	"sync"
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

func addRealLoad(options Options) Options {
	options.DownloadAgents, options.DownloadSize, options.DownloadRate, options.SecondTenant = 3, 200_000, 300_000, true
	return options
}

// changeLastByte corrupts each successful GET whose path contains pathPart.
func changeLastByte(pathPart string) responseChange {
	return func(response *http.Response, body []byte) []byte {
		if request := response.Request; request.Method == http.MethodGet && response.StatusCode < 300 && strings.Contains(request.URL.Path, pathPart) {
			body[len(body)-1]++
		}
		return body
	}
}

// blockAgentUntilRestore wraps change, and withholds the responses to the first agent's parts until a range of an image was read.
// Readers run while any agent does, so the run includes a restore even if no image commits within Options.Duration.
func blockAgentUntilRestore(change responseChange) responseChange {
	restored := make(chan struct{})
	releaseAgent := sync.OnceFunc(func() { close(restored) })
	return func(response *http.Response, body []byte) []byte {
		request := response.Request
		if response.StatusCode == http.StatusPartialContent && strings.Contains(request.URL.Path, imagePrefix) {
			releaseAgent()
		} else if request.Method == http.MethodPut && strings.Contains(request.URL.Path, "/host-000000/") {
			select {
			case <-restored:
			case <-request.Context().Done():
			}
		}
		return change(response, body)
	}
}

func requireWrongAnswer(t *testing.T, result *Result, expectedKind string) {
	t.Helper()
	hasKind := func(event EventCount) bool { return event.Kind == expectedKind }
	require.True(t, slices.ContainsFunc(result.WrongAnswers, hasKind), "%+v", result.WrongAnswers)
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

	t.Run("slow links and a second tenant", func(t *testing.T) {
		options := addRealLoad(makeOptions(cluster, cluster.Endpoints...))
		options.PartSize, options.UploadRate = 100_000, 200_000
		result, err := Run(t.Context(), options, io.Discard)
		require.NoError(t, err)
		require.NoError(t, result.Check())
		require.Empty(t, result.RequestErrors)
		require.Empty(t, result.SecondTenant.RequestErrors)
		for offeredRate, transfers := range map[float64]Transfers{800_000: result.Uploads, 900_000: result.Downloads} {
			require.Equal(t, offeredRate, transfers.OfferedBytesPerSecond)
			require.Positive(t, transfers.AchievedBytesPerSecond)
			// An upload's link is credited with up to 100 ms of the agent's first request, which is not measured.
			require.Less(t, transfers.AchievedBytesPerSecond, 1.3*offeredRate)
			require.Zero(t, transfers.FailedCount)
		}
		var output strings.Builder
		require.NoError(t, result.WriteText(&output))
		require.Regexp(t, `(?s)Uploads .*% of the offered.*Downloads .*Second tenant.*If-Match update +[1-9]`, output.String())
	})

	t.Run("SlowDown is counted by tenant", func(t *testing.T) {
		refusing := startProxy(t, cluster.Endpoints[0], func(response *http.Response, body []byte) []byte {
			if !strings.HasSuffix(response.Request.URL.Path, "-tenant/"+rangedKey) || response.Request.Method != http.MethodGet {
				return body
			}
			response.StatusCode = http.StatusServiceUnavailable
			return []byte("<Error><Code>SlowDown</Code></Error>")
		})
		options := makeOptions(cluster, refusing, cluster.Endpoints[1])
		options.Agents, options.SecondTenant = 0, true
		result, err := Run(t.Context(), options, io.Discard)
		require.NoError(t, err)
		require.NoError(t, result.Check())
		require.Positive(t, result.SecondTenant.SlowDownCount)
		require.Zero(t, result.SlowDownCount)
	})

	replaceText := func(pattern, replacement string) responseChange {
		compiled := regexp.MustCompile(pattern)
		return func(_ *http.Response, body []byte) []byte { return compiled.ReplaceAll(body, []byte(replacement)) }
	}
	// Each agent completes its first image at any speed, so no change may depend on a later one.
	for expectedKind, change := range map[string]responseChange{
		"missing entry":     replaceText(`<Contents><Key>[^<]*/host-0+3/0+\.img</Key>.*?</Contents>`, ""),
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
		"downloaded bytes":    changeLastByte("/" + downloadKey),
		"tenant ranged bytes": changeLastByte("/" + rangedKey),
		"tenant stored bytes": changeLastByte("/" + smallPutPrefix),
		"tenant listing":      replaceText(`<Contents><Key>listed/0+7</Key>.*?</Contents>`, ""),
		"retention": func(response *http.Response, body []byte) []byte {
			response.Header.Del("X-Amz-Object-Lock-Mode")
			return body
		},
	} {
		t.Run("detects "+expectedKind, func(t *testing.T) {
			t.Parallel()
			options := makeOptions(cluster, startProxy(t, cluster.Endpoints[0], blockAgentUntilRestore(change)))
			options.Duration = 4 * time.Second
			if strings.HasPrefix(expectedKind, "tenant") || expectedKind == "downloaded bytes" {
				options = addRealLoad(options)
			}
			result, err := Run(t.Context(), options, io.Discard)
			require.NoError(t, err)
			require.Error(t, result.Check())
			requireWrongAnswer(t, result, expectedKind)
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
	options.Load, options.Bucket = LoadManifest, "existing"
	require.ErrorContains(t, options.validateValues(), `load "manifest"`)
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
