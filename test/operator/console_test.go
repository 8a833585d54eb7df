package operator

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

func TestConsoleShowsTrafficAndBuckets(t *testing.T) {
	t.Parallel()
	const markup = `<img src=x onerror=document.title='injected'>`
	cluster := devtest.Start(t, devtest.Options{Environment: []string{"RANGESTORE_FAILURE_DOMAIN=<img src=rack>"}})
	client := cluster.NewS3Client(0)
	createBucket(t, client)
	require.ErrorContains(t, createNamedBucket(t, client, "<b>bold<"), "InvalidBucketName")
	for index := range 70 {
		require.NoError(t, createNamedBucket(t, client, fmt.Sprintf("customer-%02d", index)))
	}
	cluster.RunCommand(t, "range", "split", "--bucket", bucket, "--key", markup)
	require.NoError(t, putObject(t.Context(), client, markup, "content"))
	_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new("customer-42"), Key: new("large"), Body: bytes.NewReader(make([]byte, 20<<20))})
	require.NoError(t, err)
	page := openConsole(t, cluster)

	page.waitForText("#buckets", `^Name\tSize\tLast write.*\ncustomer-42\t20.0 MiB\t.* min ago\t.*\t1\t1\t0 B`)
	page.waitForText("#bucket-count", "^10 of 71 buckets")
	page.waitForText("#capacity", `(?s)iB free.*MiB used`)
	page.waitForText("#nodes", "(?s)metadata-0.*<img src=rack>.*storage-3")
	getMetadataSize := func() string {
		return regexp.MustCompile(`metadata-0.*\t(.*B)\t`).FindStringSubmatch(page.getText("#nodes"))[1]
	}
	initialSize := getMetadataSize()
	_, stopLoad := startLoad(t, cluster)
	page.waitForText("#request-plot", "all: [1-9]")
	page.waitForText("#latency-plot", "p99: [0-9.]*[1-9]")
	waitUntil(t, "the metadata grows", func() bool { return getMetadataSize() != initialSize })
	countSegments := func() int {
		return strings.Count(page.evaluateScript(`document.querySelector("path").getAttribute("d")`), "L")
	}
	waitUntil(t, "the plot is a line", func() bool { return countSegments() >= 3 })
	page.checkLayout("load")
	require.NoError(t, stopLoad())

	// The history survives a reload, and has clock times.
	page.runActions(chromedp.Reload())
	page.waitForText("#request-plot", `\d\d:\d\d:\d\d`)
	require.GreaterOrEqual(t, countSegments(), 3)

	// The keyboard reaches the search field, which finds every bucket with its range.
	for tabCount := 0; page.evaluateScript("document.activeElement.id") != "bucket-search"; tabCount++ {
		require.Less(t, tabCount, 20)
		page.runActions(chromedp.KeyEvent(kb.Tab))
	}
	page.runActions(chromedp.KeyEvent("Customer-69"))
	expectedRange := runJSON[[]admin.Range](t, cluster, "range", "list", "--bucket", "customer-69")[0]
	page.waitForText("#buckets", `leader\ncustomer-69\t0 B\tnever\t.*`+expectedRange.RangeID+` on metadata-\d\s*$`)
	page.runActions(chromedp.SendKeys("#range-search", "<img"))
	page.waitForText("#ranges", regexp.QuoteMeta(markup))
	var summary string
	waitUntil(t, "no overview is overdue", func() bool {
		summary = page.evaluateScript("`${document.title}, ${document.images.length} images`")
		return summary != "Waiting for this node - Rangestore, 0 images"
	})
	require.Equal(t, "Healthy - Rangestore, 0 images", summary)

	address := page.getText("#nodes tr:nth-child(2) td:nth-child(3)")
	page.evaluateScript(`getSelection().selectAllChildren(document.querySelector("#nodes tr:nth-child(2) td:nth-child(3)"))`)
	page.waitForRefresh()
	require.Equal(t, address, page.evaluateScript("getSelection()"))

	wrongClient := cluster.NewS3Client(0, func(options *s3.Options) {
		options.Credentials, options.Retryer = credentials.NewStaticCredentialsProvider(cluster.AccessKey, "wrong", ""), aws.NopRetryer{}
	})
	waitUntil(t, "the denied requests are reported", func() bool {
		require.ErrorContains(t, putObject(t.Context(), wrongClient, "key", "content"), "SignatureDoesNotMatch")
		return regexp.MustCompile(`\d+% of requests were denied.*SignatureDoesNotMatch`).MatchString(page.getText("#request-alert"))
	})
	require.Regexp(t, `denied: [0-9.]*[1-9]`, page.getText("#error-plot"))
	require.Regexp(t, `SignatureDoesNotMatch\t[1-9]`, page.getText("#errors"))
	page.checkLayout("denied")
}

func TestConsoleSeparatesTransferTimeFromLatency(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{MetadataNodeCount: 1, StorageNodeCount: 3})
	client := cluster.NewS3Client(0)
	createBucket(t, client)
	page := openConsole(t, cluster)
	presigned, err := s3.NewPresignClient(client).PresignPutObject(t.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: new("slow")})
	require.NoError(t, err)
	body, sender := io.Pipe()
	defer sender.Close()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, presigned.URL, body)
	require.NoError(t, err)
	request.ContentLength = 8 << 20
	startedAt, finished := time.Now(), make(chan struct{})
	go func() {
		defer close(finished)
		if response, err := http.DefaultClient.Do(request); assert.NoError(t, err) {
			assert.Equal(t, http.StatusOK, response.StatusCode)
			assert.NoError(t, response.Body.Close())
		}
	}()
	page.waitForText("#byte-plot", "uploads: 0 B")
	for range 2 {
		_, err = sender.Write(make([]byte, 2<<20))
		require.NoError(t, err)
		page.waitForText("#byte-plot", "uploads: [1-9]")
		page.waitForText("#byte-plot", "uploads: 0 B")
	}
	_, err = sender.Write(make([]byte, 4<<20))
	require.NoError(t, err)
	require.NoError(t, sender.Close())
	<-finished
	page.waitForText("#transfer-plot", `p50: [0-9.]+ s`)
	getSeconds := func(series string) float64 {
		_, metrics := getPage(cluster.GetNode("storage-0").AdminURL + "/metrics")
		seconds, err := strconv.ParseFloat(regexp.MustCompile(regexp.QuoteMeta(series) + ` (.*)`).FindStringSubmatch(metrics)[1], 64)
		require.NoError(t, err)
		return seconds
	}
	totalSeconds := getSeconds(`request_duration_seconds_sum{operation="PutObject"}`) + getSeconds("transfer_duration_seconds_sum")
	require.Less(t, totalSeconds, time.Since(startedAt).Seconds(), "the latency includes the transfer")

	content, err := getObject(t.Context(), client, "slow")
	require.NoError(t, err)
	require.Len(t, content, 8<<20)
	require.NoError(t, putObject(t.Context(), client, "small", "content"))
	requireObject(t, client, "small", "content")
	waitUntil(t, "each byte and each large body counts once", func() bool {
		_, metrics := getPage(cluster.GetNode("storage-0").AdminURL + "/metrics")
		return strings.Contains(metrics, "rangestore_s3_received_bytes_total 8.388615e+06\n") &&
			strings.Contains(metrics, "rangestore_s3_sent_bytes_total 8.388615e+06\n") &&
			strings.Contains(metrics, "rangestore_s3_transfer_duration_seconds_count 2\n")
	})
}

func TestConsoleShowsHungNodesAndLostQuorum(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{})
	createBucket(t, cluster.NewS3Client(0))
	page := openConsole(t, cluster)
	page.waitForText("#range-redundancy", "^Can lose 1 metadata node")
	page.waitForText("#request-plot", "all: 0")

	cluster.GetNode("storage-0").SendSignal(syscall.SIGSTOP)
	page.waitForText("#banner", "(?s)^No answer from this node.*Try the console of metadata-0")
	page.waitForText("#request-plot", "all: unknown")
	page.checkLayout("hung-console")
	cluster.GetNode("storage-0").SendSignal(syscall.SIGCONT)
	page.waitForText("#health", "^Healthy")
	page.waitForText("#request-plot", "all: 0")
	require.GreaterOrEqual(t, strings.Count(page.evaluateScript(`document.querySelector("path").getAttribute("d")`), "M"), 2, "the plot has a gap")

	cluster.GetNode("metadata-2").SendSignal(syscall.SIGSTOP)
	page.waitForText("#checks", "(?s)nodes_dead.*rangestore node decommission metadata-2")
	page.waitForText("#health", "^Degraded")
	page.waitForText("#nodes", "metadata-2\tdown\t[^\t]+\tunknown\tunknown\tunknown\tunknown")
	page.waitForText("#range-redundancy", `^Cannot lose a metadata node\s+0 of \d+ ranges with full redundancy`)
	page.waitForText("#range-legend", `leader:(\s+metadata-[01])+$`)
	page.checkLayout("hung-node")

	cluster.GetNode("metadata-2").Kill()
	cluster.GetNode("metadata-1").Kill()
	page.waitForText("#health", "^Critical: no controller answers; reads and writes fail because ranges have no quorum")
	page.waitForText("#checks", "(?s)ranges_unavailable.*metadata-1 does not answer.*metadata-2 does not answer.*Start or reconnect")
	require.NotRegexp(t, "Can lose|Cannot lose|--join|In key order", page.getText("main"))
	page.waitForText("#nodes", "(?s)metadata-1\tdown.*metadata-0\tanswers")
	require.Equal(t, "stale", page.evaluateScript("document.body.className"))
	// A new browser gets the names from the node.
	page.evaluateScript("localStorage.clear()")
	page.runActions(chromedp.Reload())
	page.waitForText("#nodes", "(?s)metadata-1\tdown.*metadata-0\tanswers.*storage-3\tunknown")
	page.waitForText("#bucket-error", "No controller answers$")
	page.checkLayout("no-quorum")

	require.NoError(t, cluster.GetNode("metadata-1").Start())
	require.NoError(t, cluster.GetNode("metadata-2").Start())
	page.waitForText("#health", "^Healthy")
	require.Empty(t, page.evaluateScript("document.body.className"))
}

func TestConsoleShowsFailedDiskAndFailingWrites(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{MetadataNodeCount: 1, StorageNodeCount: 3})
	client := cluster.NewS3Client(0, func(options *s3.Options) { options.Retryer = aws.NopRetryer{} })
	createBucket(t, client)
	require.NoError(t, putObject(t.Context(), client, "key", strings.Repeat("x", 4<<20)))
	page := openConsole(t, cluster)
	page.waitForText("#volume-redundancy", `(?s)^Can lose 1 storage node\s+Beyond that, requests fail. Stored data survives the loss of 2 nodes`)

	directory := cluster.GetNode("storage-2").DataDirectory
	require.NoError(t, os.Rename(directory, directory+".removed"))
	page.waitForText("#checks", "(?s)disks_failed.*storage-2: "+regexp.QuoteMeta(directory)+".*Mount an empty disk")
	page.waitForText("#nodes", "storage-2\t1 failed disk")
	page.waitForText("#volume-redundancy", `(?s)^Can lose 1 storage node.*About 4.\d MiB at risk`)
	page.checkLayout("failed-disk")

	cluster.GetNode("storage-1").Kill()
	cluster.GetNode("storage-2").Kill()
	page.waitForText("#health", `writes fail because too few storage nodes are live`)
	require.Error(t, putObject(t.Context(), client, "refused", strings.Repeat("x", 1<<20)))
	page.waitForText("#errors", `ServiceUnavailable\t1`)
	page.waitForText("#checks", "Start or reconnect storage-1, storage-2")
	require.NotContains(t, page.getText("#checks"), "NAME")
	require.NotContains(t, page.getText("#repair"), "127.0.0.1")
	page.checkLayout("failing-writes")
}

func TestConsoleShowsFullDisk(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Directory: t.TempDir(), MetadataNodeCount: 1, StorageNodeCount: 3})
	node := cluster.GetNode("storage-1")
	moveToSmallFileSystem(t, node, "1g")
	page := openConsole(t, cluster)
	fillFileSystem(t, filepath.Join(node.DataDirectory, "filler"), 30<<20)
	page.waitForText("#health", "^Critical: writes fail because the storage disks are full")
	page.waitForText("#checks", `(?s)disks_full.*storage-1: .* is 97% full.*Add disks`)
	page.waitForText("#nodes", `storage-1\tdisk full\t.*97%`)
	page.waitForText("#capacity", "Fullest storage disk: 97%, on storage-1")
	page.checkLayout("full-disk")
}
