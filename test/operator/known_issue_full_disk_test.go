package operator

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/pb"
)

// The object's space returns once two other disks have room for the archive, so the deletion has waited only for that.
func TestKnownIssueDeletionFreesNothingWithoutSpaceForTheArchive(t *testing.T) {
	t.Parallel()
	const objectSize = 16 << 20
	options := devtest.Options{Directory: t.TempDir(), MetadataNodeCount: 1, StorageNodeCount: 3}
	options.ChangeSettings = func(settings *pb.Settings) { settings.ReclaimDelayUs = time.Second.Microseconds() }
	cluster := devtest.Start(t, options)
	client := cluster.NewS3Client(0, func(options *s3.Options) { options.Retryer = aws.NopRetryer{} })
	createBucket(t, client)
	large, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: new("large"), Body: bytes.NewReader(make([]byte, objectSize))})
	require.NoError(t, err)
	for _, name := range storageNames[:3] {
		moveToSmallFileSystem(t, cluster.GetNode(name), "256m")
	}
	cluster.WaitUntilHealthy(t)
	for _, name := range storageNames[:3] {
		fillFileSystem(t, filepath.Join(cluster.GetNode(name).DataDirectory, "filler"), 0)
	}
	waitUntil(t, "writes are refused", func() bool {
		return strings.Contains(fmt.Sprint(putObject(t.Context(), client, "refused", "content")), "InsufficientStorage")
	})
	isReclaimed := func() bool {
		var usage syscall.Statfs_t
		require.NoError(t, syscall.Statfs(cluster.GetNode(storageNames[0]).DataDirectory, &usage))
		return int64(usage.Bavail)*usage.Bsize > objectSize/2
	}

	_, err = client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("large"), VersionId: large.VersionId})
	require.NoError(t, err)
	time.Sleep(10 * time.Second)
	knownissue.RequireSymptom(t, !isReclaimed(), "a deletion frees no space while no storage disk accepts the archive")

	for _, name := range storageNames[1:3] {
		filler := filepath.Join(cluster.GetNode(name).DataDirectory, "filler")
		info, err := os.Stat(filler)
		require.NoError(t, err)
		require.NoError(t, os.Truncate(filler, info.Size()-4<<20))
	}
	waitUntil(t, "the deletion frees space", isReclaimed)
}
