package operator

import (
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/s3api"
)

type jsonObject = map[string]any

// scriptedConsole is the console of a node whose answers a test chooses, for the states that a cluster holds only briefly.
type scriptedConsole struct {
	consolePage
	// overview is nil while the node hangs.
	overview        atomic.Pointer[jsonObject]
	refusesPassword atomic.Bool
}

// setOverview changes fields of the overview of a healthy cluster, whose gateway has reported traffic.
func (c *scriptedConsole) setOverview(changes, traffic jsonObject) {
	counters := jsonObject{"wall_us": time.Now().UnixMicro(), "request_counts": []int{}}
	maps.Copy(counters, traffic)
	overview := jsonObject{
		"severity": "ok", "description": "Healthy", "checks": []any{}, "progress": []any{}, "disks": []any{}, "volumes_loaded": true,
		"slow_nodes": []any{}, "unreported_nodes": []any{}, "capacity": admin.Capacity{FreeBytes: 1024}, "volumes": admin.VolumeStatus{}, "range_count": 1,
		"nodes":   []admin.NodeStatus{{Name: "storage-0", Role: "storage", State: "active", Live: true}},
		"traffic": jsonObject{"boot": counters}, "duration_bounds": s3api.GetDurationBounds(), "error_statuses": jsonObject{"ServiceUnavailable": 503},
	}
	maps.Copy(overview, changes)
	c.overview.Store(&overview)
}

func openScriptedConsole(t *testing.T, buckets []jsonObject) *scriptedConsole {
	c, mux := &scriptedConsole{}, http.NewServeMux()
	c.setOverview(nil, nil)
	mux.Handle("/", http.FileServer(http.Dir("../../internal/admin/server/console")))
	mux.HandleFunc("/api/overview", func(writer http.ResponseWriter, request *http.Request) {
		if c.refusesPassword.Load() {
			writer.WriteHeader(http.StatusUnauthorized)
		} else if overview := c.overview.Load(); overview != nil {
			_ = json.NewEncoder(writer).Encode(overview)
		} else {
			<-request.Context().Done()
		}
	})
	mux.HandleFunc("/api/buckets", func(writer http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(writer).Encode(buckets) })
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	c.consolePage = consolePage{t, startBrowser(t)}
	c.runActions(chromedp.Navigate(server.URL))
	c.waitForText("#health", "^Healthy")
	return c
}

func TestConsoleShowsWhatIsUnknown(t *testing.T) {
	t.Parallel()
	c := openScriptedConsole(t, []jsonObject{
		{"name": "empty", "tenant": "empty", "complete": true, "version_bytes": 0, "upload_bytes": 60 << 20},
		{"name": "filled", "tenant": "filled", "complete": true, "version_bytes": 55 << 20, "upload_bytes": 0},
		{"name": "upgraded", "tenant": "upgraded", "version_bytes": 0, "upload_bytes": 0},
		{"name": "leaderless", "tenant": "leaderless", "unavailable": true, "version_bytes": 0, "upload_bytes": 0},
	})
	c.waitForText("#buckets", `upgraded\tnot counted yet`)
	c.waitForText("#buckets", `leaderless\tunavailable`)
	c.waitForText("#buckets", `(?s)empty\t60.0 MiB.*filled\t55.0 MiB`)
	c.waitForText("#errors", "^None in 0 requests since .*; earlier ones are unknown")

	c.setOverview(jsonObject{"volumes_loaded": false, "unreported_nodes": []string{"storage-0"}}, nil)
	c.waitForText("#volume-redundancy", "^Unknown")
	c.waitForText("#nodes", "storage-0\tnot reported")
	c.waitForText("#summary", "^0 of 1 node live")

	c.setOverview(jsonObject{"nodes": []admin.NodeStatus{{Name: "storage-0", Role: "storage"}},
		"volumes": admin.VolumeStatus{Count: 2, DegradedCount: 2, RepairedBytes: 9 << 20}}, nil)
	c.waitForText("#capacity", "^Unknown")
	require.Regexp(t, `0 volume repairs running; 2 volumes to repair.$`, c.getText("#repair"))

	// The errors of an outage arrive with the first counters after it.
	c.setOverview(jsonObject{"partial": true, "description": "Critical"}, nil)
	c.waitForText("#health", "^Critical")
	c.setOverview(nil, jsonObject{"error_counts": jsonObject{"ServiceUnavailable": 40}})
	c.waitForText("#errors", `ServiceUnavailable\t40`)

	// The headline of a page that gets no answer changes before the request times out.
	c.evaluateScript(`globalThis.headlines = [], new MutationObserver(() => headlines.push(document.title))
		.observe(document.querySelector("title"), {childList: true})`)
	c.overview.Store(nil)
	waitUntil(t, "old values are marked", func() bool { return c.evaluateScript("document.body.className") == "stale unanswered" })
	require.Contains(t, c.getText("#request-plot"), "all: unknown")
	c.waitForText("#health", "^No answer from this node")
	require.Regexp(t, "Waiting for this node.*No answer from this node", c.evaluateScript("headlines"))
}

func TestConsoleWorksWithoutStorageAndAsksForANewPassword(t *testing.T) {
	t.Parallel()
	c := openScriptedConsole(t, []jsonObject{})
	_, err := chromedp.Call(c.tab, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{
		Source: `Object.defineProperty(window, "localStorage", { get() { throw new DOMException("blocked", "SecurityError"); } })`})
	require.NoError(t, err)
	c.setOverview(jsonObject{"nodes": []admin.NodeStatus{
		{Name: "storage-0", Role: "storage", State: "active", Live: true}, {Name: "storage-1", Role: "storage", State: "decommissioned"}}}, nil)
	c.runActions(chromedp.Reload())
	c.waitForText("#banner", `^Healthy\s+1 of 1 node live`)
	c.waitForText("#request-plot", "all: 0")

	c.refusesPassword.Store(true)
	c.waitForText("#banner", "(?s)^Sign in again.*rangestore admin-token")
}

func TestConsoleEstimatesALongTransferClosely(t *testing.T) {
	t.Parallel()
	c, bounds := openScriptedConsole(t, []jsonObject{}), s3api.GetDurationBounds()
	// Each poll of the page sees the same counters, so its sample is read from the stored history.
	counts := make([]int, len(bounds)+1)
	index, _ := slices.BinarySearch(bounds, 11)
	counts[index] = 16
	c.setOverview(nil, jsonObject{"transfer_counts": counts})
	const script = `JSON.parse(localStorage.getItem("traffic-1")).find((sample) => sample.transferP99)?.transferP99 ?? 0`
	waitUntil(t, "the transfers are sampled", func() bool { return c.evaluateScript(script) != "0" })
	seconds, err := strconv.ParseFloat(c.evaluateScript(script), 64)
	require.NoError(t, err)
	require.InEpsilon(t, 11, seconds, 0.1)
}
