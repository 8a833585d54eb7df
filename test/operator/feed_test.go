package operator

import (
	"context"
	"fmt"
	"net/url"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

const chainCount = 4

// catalog follows the feed of a bucket in which each chain writes its steps one after another, in turn to 3 prefixes.
type catalog struct {
	*failureFixture
	cursor string
	// keys holds the key of each version ID.
	keys       map[string]string
	resetCount int
	// checksCuts is false once commands can be lost.
	checksCuts bool
}

func makeStepKey(chain, step int) string {
	return fmt.Sprintf("%c/%d/%06d", "anz"[step%3], chain, step)
}

// startChains returns a function that ends the writes.
func (o *failureFixture) startChains(name string) (stop func()) {
	ctx, cancel := context.WithCancel(o.Context())
	var writers sync.WaitGroup
	for chain := range chainCount {
		writers.Go(func() {
			client := o.cluster.NewS3Client(chain)
			for step := 0; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				key := makeStepKey(chain, step) + name
				_, err := client.PutObject(o.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: &key, Body: strings.NewReader(key)},
					s3.WithAPIOptions(smithyhttp.SetHeaderValue("X-Amz-Client-Token", key)))
				if err == nil {
					step++
				}
			}
		})
	}
	return func() { cancel(); writers.Wait() }
}

// followUntilPresent reads up to a cut that covers every earlier write.
func (c *catalog) followUntilPresent() {
	present := time.Now().Add(100 * time.Millisecond)
	waitUntil(c.T, "the feed reaches the present", func() bool {
		page, err := devtest.ListChanges(c.Context(), c.client, bucket, url.Values{"cursor": {c.cursor}})
		if err != nil {
			require.ErrorContains(c, err, "503 ")
			return false
		}
		if c.cursor = page.Cursor; page.IsReset {
			clear(c.keys)
			c.resetCount++
		}
		for _, change := range page.Changes {
			require.False(c, c.checksCuts && c.keys[change.VersionID] != "", "the change of %q is repeated", change.Key)
			c.keys[change.VersionID] = change.Key
		}
		if c.checksCuts && !page.ResolvedTime.IsZero() {
			c.requireUnbrokenChains()
		}
		return page.ResolvedTime.After(present)
	})
}

func (c *catalog) requireUnbrokenChains() {
	hasKey := map[string]bool{}
	for _, key := range c.keys {
		hasKey[key] = true
	}
	for key := range hasKey {
		var chain, step int
		if _, err := fmt.Sscanf(key[1:], "/%d/%d", &chain, &step); err == nil && step > 0 {
			require.True(c, hasKey[makeStepKey(chain, step-1)], "a cut has %q without its predecessor", key)
		}
	}
}

func (c *catalog) requireEqualToListing() {
	c.followUntilPresent()
	listed := map[string]string{}
	for pages := s3.NewListObjectVersionsPaginator(c.client, &s3.ListObjectVersionsInput{Bucket: new(bucket)}); pages.HasMorePages(); {
		page, err := pages.NextPage(c.Context())
		require.NoError(c, err)
		for _, version := range page.Versions {
			listed[*version.VersionId] = *version.Key
		}
	}
	require.Equal(c, listed, c.keys)
}

func TestFeedContinuesThroughFaultsAndResetsAfterARecovery(t *testing.T) {
	c := &catalog{failureFixture: startFailureFixture(t), keys: map[string]string{}, checksCuts: true}
	c.cluster.RunCommand(t, "bucket", "set", bucket, "--feed", "on")
	c.followUntilPresent()

	stop := c.startChains("")
	for _, key := range []string{"m", "y"} {
		c.cluster.RunCommand(t, "range", "split", "--bucket", bucket, "--key", key)
		c.followUntilPresent()
	}
	for _, name := range metadataNames {
		c.cluster.GetNode(name).SendSignal(syscall.SIGSTOP)
		c.followUntilPresent()
		killNodes(c.cluster, name)
		startNodes(t, c.cluster, name)
		c.cluster.WaitUntilHealthy(t)
	}
	killNodes(c.cluster, metadataNames...)
	startNodes(t, c.cluster, metadataNames...)
	c.followUntilPresent()
	stop()
	c.requireEqualToListing()
	require.Zero(t, c.resetCount)

	c.checksCuts = false
	c.waitUntilArchived()
	stop = c.startChains("-later")
	c.followUntilPresent()
	eraseNodes(t, c.cluster, metadataNames...)
	c.runRecover()
	stop()
	c.requireEqualToListing()
	require.Positive(t, c.resetCount)
}

func TestFeedDropsTheSegmentsOfAnIdleBucket(t *testing.T) {
	o := startFailureFixture(t)
	requireFailure(t, `--feed is "yes", expected on or off`, "bucket", "set", bucket, "--feed", "yes", "--dir", o.cluster.Directory)
	require.Equal(t, true, runJSON[map[string]any](t, o.cluster, "bucket", "set", bucket, "--feed", "on")["feed"])
	settings := runJSON[map[string]string](t, o.cluster, "settings", "--feed-retention", "4s")
	require.Equal(t, "4s", settings["feed-retention"])
	require.Equal(t, "1.0 GiB", settings["feed-max-size"])
	start, err := devtest.ListChanges(t.Context(), o.client, bucket, url.Values{"cursor": {"now"}})
	require.NoError(t, err)

	o.putObject("new")
	// A page with a change requests no round.
	waitUntil(t, "the cursor is reset", func() bool {
		page, err := devtest.ListChanges(t.Context(), o.client, bucket, url.Values{"cursor": {start.Cursor}, "wait": {"20"}})
		require.NoError(t, err)
		return page.IsReset
	})
}
