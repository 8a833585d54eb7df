package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

// pauseNode returns once every thread of the node's process has stopped.
func pauseNode(t *testing.T, node *devcluster.Node) {
	node.SendSignal(syscall.SIGSTOP)
	var info unix.Siginfo
	err := error(unix.EINTR)
	for errors.Is(err, unix.EINTR) {
		err = unix.Waitid(unix.P_PID, node.PID, &info, unix.WSTOPPED|unix.WNOWAIT, nil)
	}
	require.NoError(t, err)
}

func TestUncommittedDeletionKeepsANullVersionThatWasLockedLater(t *testing.T) {
	o := startFailureFixtureWithOptions(t, devtest.Options{})
	ctx, c, key := t.Context(), o.client, new("key")
	visitBuckets := func(visit func(name *string)) {
		var group sync.WaitGroup
		for index := range 18 {
			group.Go(func() { visit(new(fmt.Sprint("plain-", index))) })
		}
		group.Wait()
	}
	visitBuckets(func(name *string) {
		_, err := c.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: name})
		assert.NoError(t, err)
	})
	for index := range 18 {
		o.cluster.RunCommand(t, "range", "split", "--bucket", fmt.Sprint("plain-", index), "--key", "a")
	}
	o.cluster.WaitUntilHealthy(t)
	visitBuckets(func(name *string) {
		_, err := c.PutObject(ctx, &s3.PutObjectInput{Bucket: name, Key: key, Body: strings.NewReader("content")})
		assert.NoError(t, err)
	})
	o.waitUntilArchived()
	waitUntil(t, "the survivor leads a range with a key", func() bool {
		return slices.ContainsFunc(runJSON[[]admin.Range](t, o.cluster, "range", "list"), func(listed admin.Range) bool {
			return listed.Leader == metadataNames[0] && strings.HasSuffix(listed.StartKey, `"a"`)
		})
	})
	visitBuckets(func(name *string) {
		_, err := c.HeadObject(ctx, &s3.HeadObjectInput{Bucket: name, Key: key})
		assert.NoError(t, err)
	})
	for _, name := range metadataNames[1:] {
		pauseNode(t, o.cluster.GetNode(name))
	}
	// No deletion can commit, and none outlives the gateway. The timeout only decides how many reach the survivor's log.
	visitBuckets(func(name *string) {
		limited, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
		defer cancel()
		_, err := c.DeleteObject(limited, &s3.DeleteObjectInput{Bucket: name, Key: key})
		assert.Error(t, err)
	})
	gatewayName := storageNames[len(storageNames)-2]
	killNodes(o.cluster, append(slices.Clone(metadataNames), gatewayName)...)
	startNodes(t, o.cluster, append(slices.Clone(metadataNames[1:]), gatewayName)...)
	waitUntil(t, "the gateway is ready", func() bool { return passesProbe(o.cluster.GetNode(gatewayName), "ready") })
	visitBuckets(func(name *string) {
		_, err := c.HeadObject(ctx, &s3.HeadObjectInput{Bucket: name, Key: key})
		assert.NoError(t, err)
	})
	startedAt := time.Now()
	visitBuckets(func(name *string) {
		_, err := c.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{Bucket: name,
			VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled}})
		assert.NoError(t, err)
		_, err = c.PutObjectLockConfiguration(ctx, &s3.PutObjectLockConfigurationInput{Bucket: name,
			ObjectLockConfiguration: &types.ObjectLockConfiguration{ObjectLockEnabled: types.ObjectLockEnabledEnabled}})
		assert.NoError(t, err)
		_, err = c.PutObjectRetention(ctx, &s3.PutObjectRetentionInput{Bucket: name, Key: key, VersionId: new("null"),
			Retention: &types.ObjectLockRetention{Mode: types.ObjectLockRetentionModeCompliance, RetainUntilDate: new(time.Now().Add(time.Hour))}})
		assert.NoError(t, err)
	})
	killNodes(o.cluster, metadataNames[1:]...)
	t.Log("locking took", time.Since(startedAt))
	require.False(t, t.Failed())
	eraseNodes(t, o.cluster, metadataNames[1:]...)
	startNodes(t, o.cluster, metadataNames[0])
	for _, rebuilt := range o.runRecover().Ranges {
		t.Log(rebuilt.Buckets, rebuilt.Source, rebuilt.LostEntryCount)
	}
	visitBuckets(func(name *string) {
		_, err := c.HeadObject(ctx, &s3.HeadObjectInput{Bucket: name, Key: key, VersionId: new("null")})
		assert.NoError(t, err, "locked null version in %s", *name)
	})
}
