package operator

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

func TestConsoleShowsAFailedBackupAfterARestart(t *testing.T) {
	t.Parallel()
	longName := strings.Repeat("long", 15) + "est"
	cluster := devtest.Start(t, devtest.Options{MetadataNodeCount: 1, StorageNodeCount: 3})
	cluster.RunCommand(t, "settings", "--usage-interval", "1s")
	client := cluster.NewS3Client(0)
	for _, name := range []string{"acme-archive", "acme", "data", longName} {
		require.NoError(t, createNamedBucket(t, client, name))
	}
	writeObject := func(client *s3.Client, name string, index int) error {
		_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &name, Key: new(strconv.Itoa(index)), Body: strings.NewReader(strings.Repeat("x", 1024))})
		return err
	}
	revokedClient := cluster.NewS3Client(1, func(options *s3.Options) {
		options.Credentials, options.Retryer = credentials.NewStaticCredentialsProvider("REVOKED", "secret", ""), aws.NopRetryer{}
	})
	require.NoError(t, writeObject(client, "acme", 0))
	for index := range 40 {
		require.NoError(t, writeObject(client, "acme-archive", index))
		require.ErrorContains(t, writeObject(revokedClient, "acme", index), "InvalidAccessKeyId")
		require.Error(t, writeObject(revokedClient, fmt.Sprint("absent-", index), index))
	}
	_, err := client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: new("acme-archive"), Key: new("absent")})
	require.ErrorContains(t, err, "NotFound")
	const expectedRows = `\nacme-archive\t40.0 KiB\t[^\t]+\t40.0 KiB in 40 objects\t0\t.*\nacme\t1.0 KiB\t[^\t]+\t1.0 KiB in 1 object\t40\t`
	page := openConsole(t, cluster)
	page.waitForText("#buckets", expectedRows)

	for _, name := range []string{"storage-0", "storage-1", "metadata-0"} {
		cluster.GetNode(name).Kill()
		require.NoError(t, cluster.GetNode(name).Start())
	}
	page = openConsole(t, cluster)
	page.waitForText("#buckets", expectedRows)
	require.Regexp(t, `\ndata\t0 B\tnever\tnothing\t0\t`, page.getText("#buckets"))
	page.runActions(chromedp.Click(`button[value="acme"]`))
	page.waitForText("#history", `(?s)^acme\s+Written in the last 24 hours: 1.0 KiB in 1 object.*Last write: .*\d\d:\d\d:\d\d.*`+
		`40 requests failed, the last with InvalidAccessKeyId.*Failed requests per hour`)
	// The requests may fall into two hours.
	require.Equal(t, "40", page.evaluateScript(
		`[...document.querySelectorAll("#failed-plot rect")].reduce((sum, bar) => sum + Number(bar.textContent.split(": ")[1]), 0)`))
	require.Regexp(t, `: 1.0 KiB$`, page.evaluateScript(`document.querySelector("#written-plot rect").textContent`))
	page.checkLayout("history")
	page.runActions(chromedp.EmulateViewport(phoneWidth, windowHeight))
	require.Equal(t, "true", page.evaluateScript(`document.querySelector("#buckets td:nth-child(2)").getBoundingClientRect().right < innerWidth`))

	// The name of a bucket selects its ranges, although the name of every leader contains it too.
	page.runActions(chromedp.SendKeys("#range-search", "data"))
	page.waitForText("#range-count", "^1 of 1 matching range$")
	require.Regexp(t, `\bdata\b`, page.getText("#ranges td.text"))
}

func TestLatencyOmitsTheTransferOfASmallBody(t *testing.T) {
	t.Parallel()
	const pause = time.Second
	cluster := devtest.Start(t, devtest.Options{MetadataNodeCount: 1, StorageNodeCount: 3})
	client := cluster.NewS3Client(0)
	createBucket(t, client)
	presigned, err := s3.NewPresignClient(client).PresignPutObject(t.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: new("slow")})
	require.NoError(t, err)
	body, sender := io.Pipe()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, presigned.URL, body)
	require.NoError(t, err)
	request.ContentLength = 16 << 10
	// The client sends the body only once the gateway reads it.
	request.Header.Set("Expect", "100-continue")
	go func() {
		_, _ = sender.Write(make([]byte, 8<<10))
		time.Sleep(pause)
		_, _ = sender.Write(make([]byte, 8<<10))
		_ = sender.Close()
	}()
	startedAt := time.Now()
	response, err := (&http.Client{Transport: &http.Transport{ExpectContinueTimeout: testTimeout, DisableKeepAlives: true}}).Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)

	var metrics string
	waitUntil(t, "the request is counted", func() bool {
		_, metrics = getPage(cluster.GetNode("storage-0").AdminURL + "/metrics")
		return strings.Contains(metrics, `request_duration_seconds_count{operation="PutObject"} 1`)
	})
	seconds, err := strconv.ParseFloat(regexp.MustCompile(`request_duration_seconds_sum{operation="PutObject"} (.*)`).FindStringSubmatch(metrics)[1], 64)
	require.NoError(t, err)
	require.Positive(t, seconds)
	require.Less(t, seconds, (time.Since(startedAt) - pause).Seconds())
	require.Contains(t, metrics, "rangestore_s3_transfer_duration_seconds_count 0\n")
}

func TestHistoryHasTheRequestsOfAnOutageAndNoneOfAnEarlierBucket(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{MetadataNodeCount: 1, StorageNodeCount: 3})
	client := cluster.NewS3Client(0)
	createBucket(t, client)
	output, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: new("key"), Body: strings.NewReader("former")})
	require.NoError(t, err)
	_, err = client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("key"), VersionId: output.VersionId})
	require.NoError(t, err)
	_, err = client.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: new(bucket)})
	require.NoError(t, err)
	createBucket(t, client)
	require.NoError(t, putObject(t.Context(), client, "key", "content"))
	openConsole(t, cluster).waitForText("#buckets", `\t7 B in 1 object\t0\t`)

	cluster.GetNode("metadata-0").Kill()
	anonymousClient := cluster.NewS3Client(1, func(options *s3.Options) {
		options.Credentials, options.Retryer = aws.AnonymousCredentials{}, aws.NopRetryer{}
	})
	require.Error(t, putObject(t.Context(), anonymousClient, "key", "content"))
	time.Sleep(3 * time.Second) // The gateway tries to report every 2 s.
	require.NoError(t, cluster.GetNode("metadata-0").Start())
	openConsole(t, cluster).waitForText("#buckets", `\t7 B in 1 object\t1\t`)
}
