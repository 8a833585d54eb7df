package operator

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

var screenshotDirectory = flag.String("screenshot-directory", "", "directory for screenshots of the console")

// Every metric and label that a query names must be in what the nodes export.
func TestAlertsAndDashboardUseExportedMetrics(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{MetadataNodeCount: 1, StorageNodeCount: 3})
	cluster.GetNode("storage-2").Kill()
	waitUntil(t, "a check fails", func() bool { return findCheck(runJSON[admin.Status](t, cluster, "status"), "nodes_dead") != nil })
	_, controllerMetrics := getPage(cluster.GetNode("metadata-0").AdminURL + "/metrics")
	_, gatewayMetrics := getPage(cluster.GetNode("storage-0").AdminURL + "/metrics")
	exported := controllerMetrics + gatewayMetrics
	require.Contains(t, exported, `rangestore_node_live{node="storage-2",role="storage"} 0`)
	require.Contains(t, exported, `rangestore_cluster_check_failing{code="nodes_dead",severity="warning"} 1`)

	metricPattern := regexp.MustCompile(`\b((?:rangestore|process|go)_\w+)(?:\{(\w+))?`)
	groupingPattern := regexp.MustCompile(`by \(([^)]+)\)`)
	for _, name := range []string{"alerts.yml", "grafana-dashboard.json"} {
		content := string(readFile(t, "../../deploy/monitoring/"+name))
		require.Regexp(t, metricPattern, content)
		for line := range strings.Lines(content) {
			for _, match := range metricPattern.FindAllStringSubmatch(line, -1) {
				series := regexp.MustCompile(`(?m)^` + match[1] + `[{ ].*`).FindString(exported)
				require.NotEmpty(t, series, "%s uses %s", name, match[1])
				labels := strings.Fields(match[2])
				if grouping := groupingPattern.FindStringSubmatch(line); grouping != nil {
					labels = append(labels, strings.Split(grouping[1], ", ")...)
				}
				for _, label := range labels {
					// Prometheus adds the job label.
					require.Contains(t, series+" job=", label+"=", "%s uses %s", name, match[1])
				}
			}
		}
	}
}

func TestAlertRules(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), devtest.FindProgram(t, "promtool"), "test", "rules", "testdata/alerts-test.yml").CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// A metadata node exits when its disk has no space left, so the fill checks need its disk too.
func TestMetadataDiskFillIsReported(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{MetadataNodeCount: 1, StorageNodeCount: 3})
	cluster.WaitUntilHealthy(t)
	diskFills := map[string]float64{}
	for _, node := range runJSON[admin.Status](t, cluster, "status").Nodes {
		diskFills[node.Name] = node.DiskFill
	}
	require.Positive(t, diskFills["metadata-0"])
	require.InDelta(t, diskFills["storage-0"], diskFills["metadata-0"], 0.1, "both nodes use one file system")
	_, metrics := getPage(cluster.GetNode("metadata-0").AdminURL + "/metrics")
	require.Contains(t, metrics, `rangestore_node_disk_fill_ratio{node="metadata-0",role="metadata"}`)
}

func startBrowser(t *testing.T) context.Context {
	path := devtest.FindProgram(t, "chromium")
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU, chromedp.WindowSize(1400, 900),
		chromedp.WSURLReadTimeout(testTimeout), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	for _, name := range []string{"disable-quic", "disable-background-networking", "disable-component-update", "disable-sync"} {
		options = append(options, chromedp.Flag(name, true))
	}
	allocator, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stopBrowser)
	page, closePage := chromedp.NewContext(allocator)
	t.Cleanup(closePage)
	return page
}

func TestConsole(t *testing.T) {
	page := startBrowser(t)
	evaluateScript := func(script string) string {
		result, err := chromedp.Run(page, chromedp.Evaluate[string]("String("+script+")"))
		require.NoError(t, err)
		return result
	}
	waitForText := func(selector, pattern string) {
		t.Helper()
		waitUntil(t, selector+" matches "+pattern, func() bool {
			return regexp.MustCompile(pattern).MatchString(evaluateScript(fmt.Sprintf("document.querySelector(%q).textContent", selector)))
		})
	}
	saveScreenshot := func(name string) {
		if *screenshotDirectory != "" {
			image, err := chromedp.Run(page, chromedp.FullScreenshot(100))
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), image, 0o600))
		}
	}

	const markup = `<img src=x onerror=document.title='injected'>`
	t.Setenv("RANGESTORE_FAILURE_DOMAIN", "<img src=rack>")
	cluster := devtest.Start(t, devtest.Options{})
	client := cluster.NewS3Client(0)
	createBucket(t, client)
	require.ErrorContains(t, createNamedBucket(t, client, "<b>bold<"), "InvalidBucketName")
	cluster.RunCommand(t, "range", "split", "--bucket", bucket, "--key", markup)
	require.NoError(t, putObject(t.Context(), client, markup, "content"))
	_, stopLoad := startLoad(t, cluster)
	url := strings.Replace(cluster.GetNode("storage-0").AdminURL, "//", "//operator:"+cluster.Admin.Credentials.GetAdminToken()+"@", 1)
	require.NoError(t, chromedp.Do(page, chromedp.Navigate(url)))

	waitForText("#health", "^Healthy")
	waitForText("#nodes", "metadata-0.*<img src=rack>.*storage-3")
	waitForText("#ranges", regexp.QuoteMeta(markup))
	waitForText("#request-plot", "all: [1-9]")
	waitForText("#latency-plot", "p99: [0-9.]*[1-9]")
	waitUntil(t, "the plot is a line", func() bool { return evaluateScript(`document.querySelector("polyline").points.length > 3`) == "true" })
	require.Equal(t, "Rangestore, 0 images", evaluateScript("`${document.title}, ${document.images.length} images`"))
	saveScreenshot("load")
	require.NoError(t, stopLoad())

	cluster.GetNode("storage-0").SendSignal(syscall.SIGSTOP)
	waitForText("#health", "No answer from this node")
	cluster.GetNode("storage-0").SendSignal(syscall.SIGCONT)
	waitForText("#health", "^Healthy")

	cluster.GetNode("storage-3").Kill()
	cluster.GetNode("metadata-2").Kill()
	waitForText("#checks", "nodes_dead.*metadata-2.*storage-3")
	waitForText("#health", "^Degraded")
	waitForText("#nodes", "storage-3down")
	saveScreenshot("dead-nodes")

	cluster.GetNode("metadata-1").Kill()
	waitForText("#health", "No answer from the controller")
	require.Equal(t, "stale", evaluateScript("document.body.className"))
	saveScreenshot("no-quorum")
}
