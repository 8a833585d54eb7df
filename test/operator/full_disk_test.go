package operator

import (
	"bytes"
	"context"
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

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// requireMount takes the error of a mount at directory. It skips the test of a user without that privilege, but fails in CI.
func requireMount(t *testing.T, directory string, err error) {
	t.Helper()
	if err != nil && os.Getenv("CI") != "true" {
		t.Skipf("mount at %s: %v", directory, err)
	}
	require.NoError(t, err, "mount at %s", directory)
}

// mountSmallFileSystem mounts a tmpfs of size at directory.
func mountSmallFileSystem(t *testing.T, directory, size string) {
	require.NoError(t, os.MkdirAll(directory, 0o700))
	requireMount(t, directory, syscall.Mount("tmpfs", directory, "tmpfs", 0, "size="+size))
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
}

// moveToSmallFileSystem restarts node on a tmpfs with a copy of its data directory.
func moveToSmallFileSystem(t *testing.T, node *devcluster.Node, size string) {
	node.Kill()
	image := node.DataDirectory + "-image"
	require.NoError(t, os.Rename(node.DataDirectory, image))
	mountSmallFileSystem(t, node.DataDirectory, size)
	require.NoError(t, os.CopyFS(node.DataDirectory, os.DirFS(image)))
	require.NoError(t, node.Start())
}

// fillFileSystem grows the file at path until its file system has availableBytes left.
func fillFileSystem(t *testing.T, path string, availableBytes int64) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY, 0o600)
	require.NoError(t, err)
	defer file.Close()
	// tmpfs undoes a whole call if the node takes a block meanwhile, so one large call could fail again and again.
	const maxStepSize = 4 << 20
	waitUntil(t, "the file system is filled", func() bool {
		for {
			var usage syscall.Statfs_t
			require.NoError(t, syscall.Statfs(path, &usage))
			info, err := file.Stat()
			require.NoError(t, err)
			excess := int64(usage.Bavail)*usage.Bsize - availableBytes
			if excess <= 0 {
				return true
			}
			if err := syscall.Fallocate(int(file.Fd()), 0, info.Size(), min(excess, maxStepSize)); err != nil || excess <= maxStepSize {
				return err == nil
			}
		}
	})
}

func TestFullMetadataDiskRefusesWritesThenStopsAndRecovers(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	cluster := devtest.Start(t, devtest.Options{Directory: directory, MetadataNodeCount: 1, StorageNodeCount: 3})
	node := cluster.GetNode("metadata-0")
	moveToSmallFileSystem(t, node, "1g")
	cluster.WaitUntilHealthy(t)
	client := cluster.NewS3Client(0, func(options *s3.Options) { options.Retryer = aws.NopRetryer{} })
	createBucket(t, client)
	require.NoError(t, putObject(t.Context(), client, "kept", "content"))
	require.NoError(t, putObject(t.Context(), client, "deleted", "content"))
	deleted, err := client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: new(bucket), Key: new("deleted")})
	require.NoError(t, err)
	upload, err := client.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: new(bucket), Key: new("key")})
	require.NoError(t, err)

	filler := filepath.Join(node.DataDirectory, "filler")
	fillFileSystem(t, filler, 240<<20)
	waitUntil(t, "status reports the disk", func() bool { return findCheck(runJSON[admin.Status](t, cluster, "status"), "disks_full") != nil })
	_, err = client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("deleted")})
	require.NoError(t, err)

	fillFileSystem(t, filler, 40<<20)
	waitUntil(t, "the critical disk refuses delete markers", func() bool {
		_, err := client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("deleted")})
		return strings.Contains(fmt.Sprint(err), "InsufficientStorage")
	})
	t.Run("nearly full", func(t *testing.T) {
		require.ErrorContains(t, putObject(t.Context(), client, "refused", "content"), "InsufficientStorage")
		require.Contains(t, runJSON[admin.Status](t, cluster, "status").Description, "writes fail because metadata disks are full")
		requireObject(t, client, "kept", "content")
		_, err := client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("deleted"), VersionId: deleted.VersionId})
		require.NoError(t, err)
	})

	fillFileSystem(t, filler, 24<<20)
	waitUntil(t, "the exhausted disk refuses deletions", func() bool {
		_, err := client.AbortMultipartUpload(t.Context(), &s3.AbortMultipartUploadInput{Bucket: new(bucket), Key: new("another key"),
			UploadId: upload.UploadId})
		return strings.Contains(fmt.Sprint(err), "InsufficientStorage")
	})
	_, err = client.DeleteObjectTagging(t.Context(), &s3.DeleteObjectTaggingInput{Bucket: new(bucket), Key: new("kept")})
	require.ErrorContains(t, err, "InsufficientStorage")
	requireObject(t, client, "kept", "content")

	_, err = client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("refused")})
	require.ErrorContains(t, err, "InsufficientStorage")

	// The system range still accepts the operator's changes, which make Pebble create files.
	fillFileSystem(t, filler, 0)
	ctx, cancel := context.WithCancel(t.Context())
	go func() { node.WaitForExit(); cancel() }()
	for ctx.Err() == nil {
		key := systemstate.NewAccessKey("large")
		for index := range 50 {
			key.Grants = append(key.Grants, &pb.Grant{Bucket: bucket, Prefix: fmt.Sprintf("%0256d", index), Actions: []string{"*"}})
		}
		_, _ = cluster.Admin.ChangeAccessKey(ctx, &pb.AccessKeyChange{Change: &pb.AccessKeyChange_Create{Create: key}})
	}
	log := string(readFile(t, node.LogFile))
	require.NotContains(t, log, "goroutine ")
	require.Contains(t, log, "the file system of "+node.DataDirectory+" is full")

	require.NoError(t, node.Start())
	node.WaitForExit()
	restartLog := strings.TrimPrefix(string(readFile(t, node.LogFile)), log)
	require.Contains(t, restartLog, "the file system of "+node.DataDirectory+" is full")
	require.Equal(t, 1, strings.Count(restartLog, "\n"), restartLog)

	require.NoError(t, os.Remove(filler))
	require.NoError(t, node.Start())
	cluster.WaitUntilHealthy(t)
	requireObject(t, client, "kept", "content")
	require.NoError(t, putObject(t.Context(), client, "accepted", "content"))
}

func TestRemedyForFullStorageDisks(t *testing.T) {
	t.Parallel()
	o := &failureFixture{T: t, cluster: devtest.Start(t, devtest.Options{Directory: t.TempDir(), MetadataNodeCount: 1, StorageNodeCount: 3})}
	o.client = o.cluster.NewS3Client(0, func(options *s3.Options) { options.Retryer = aws.NopRetryer{} })
	createBucket(t, o.client)
	o.putObject("old")
	for _, name := range storageNames[:3] {
		node := o.cluster.GetNode(name)
		moveToSmallFileSystem(t, node, "256m")
		fillFileSystem(t, filepath.Join(node.DataDirectory, "filler"), 4<<20)
	}
	require.Contains(t, o.waitForRemedy("disks_full"), "Add disks")
	waitUntil(t, "writes are refused", func() bool {
		return strings.Contains(fmt.Sprint(putObject(t.Context(), o.client, "refused", "content")), "InsufficientStorage")
	})

	for _, name := range storageNames[:3] {
		node := o.cluster.GetNode(name)
		node.Kill()
		mountSmallFileSystem(t, node.DataDirectory+"-added", "1g")
		node.Arguments = append(node.Arguments, "--data-dir", node.DataDirectory+"-added")
		startNodes(t, o.cluster, name)
	}
	o.requireService("old")
}

// Bytes are reclaimed only after their deletion is archived, in a volume that must open on the full disks.
func TestDeletionFreesSpaceWhenAllStorageDisksRefuseWrites(t *testing.T) {
	t.Parallel()
	const objectSize, availableSize = 16 << 20, 4 << 20
	options := devtest.Options{Directory: t.TempDir(), MetadataNodeCount: 1, StorageNodeCount: 3}
	options.ChangeSettings = func(settings *pb.Settings) { settings.ReclaimDelayUs = time.Second.Microseconds() }
	cluster := devtest.Start(t, options)
	client := cluster.NewS3Client(0, func(options *s3.Options) { options.Retryer = aws.NopRetryer{} })
	createBucket(t, client)
	body := bytes.NewReader(make([]byte, objectSize))
	large, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: new("large"), Body: body})
	require.NoError(t, err)
	for _, name := range storageNames[:3] {
		node := cluster.GetNode(name)
		moveToSmallFileSystem(t, node, "256m")
		node.Kill()
		fillFileSystem(t, filepath.Join(node.DataDirectory, "filler"), availableSize)
	}
	startNodes(t, cluster, storageNames[:3]...)
	waitUntil(t, "writes are refused", func() bool {
		return strings.Contains(fmt.Sprint(putObject(t.Context(), client, "refused", "content")), "InsufficientStorage")
	})

	_, err = client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("large"), VersionId: large.VersionId})
	require.NoError(t, err)
	waitUntil(t, "writes are accepted again", func() bool { return putObject(t.Context(), client, "accepted", "content") == nil })
}

func TestFullStorageDiskReportsDamageAndDeletionFreesSpace(t *testing.T) {
	t.Parallel()
	options := devtest.Options{Directory: t.TempDir(), MetadataNodeCount: 1, StorageNodeCount: 3}
	options.ChangeSettings = func(settings *pb.Settings) {
		settings.ScrubIntervalUs, settings.ReclaimDelayUs = time.Second.Microseconds(), time.Second.Microseconds()
	}
	cluster := devtest.Start(t, options)
	node := cluster.GetNode("storage-1")
	moveToSmallFileSystem(t, node, "1g")
	cluster.WaitUntilHealthy(t)
	client, content := cluster.NewS3Client(0), strings.Repeat("bytes that will be damaged ", 100)
	createBucket(t, client)
	require.NoError(t, putObject(t.Context(), client, "damaged", content))
	body := bytes.NewReader(make([]byte, 4<<20))
	large, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: new("large"), Body: body})
	require.NoError(t, err)
	cluster.WaitUntilHealthy(t)

	filler := filepath.Join(node.DataDirectory, "filler")
	waitUntil(t, "the node cannot write", func() bool {
		fillFileSystem(t, filler, 0) // The node frees some blocks when it replaces a file.
		return strings.Count(string(readFile(t, node.LogFile)), "saving the scrub position failed") > 1
	})
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "members-*", "*.member"))
	require.NoError(t, err)
	for _, path := range paths {
		damageShard(t, path, content)
	}
	waitUntil(t, "status reports the damage", func() bool {
		return findCheck(runJSON[admin.Status](t, cluster, "status"), "data_under_replicated") != nil
	})

	fillFileSystem(t, filler, 0)
	_, err = client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("large"), VersionId: large.VersionId})
	require.NoError(t, err)
	waitUntil(t, "the deletion frees space", func() bool {
		var usage syscall.Statfs_t
		require.NoError(t, syscall.Statfs(node.DataDirectory, &usage))
		return int64(usage.Bavail)*usage.Bsize > 3<<20
	})
	require.NoError(t, os.Remove(filler))
	cluster.WaitUntilHealthy(t)
	requireObject(t, client, "damaged", content)
}

// Four nodes have space for copies, but not for the code.
func TestNearlyFullStorageDisksRefuseLargeChunksInsteadOfCopyingThem(t *testing.T) {
	t.Parallel()
	const nodeCount, diskSize = 8, 32 << 20
	cluster := devtest.Start(t, devtest.Options{Directory: t.TempDir(), MetadataNodeCount: 1, StorageNodeCount: nodeCount})
	createBucket(t, cluster.NewS3Client(0))
	var fillers []string
	for index := range nodeCount {
		node := cluster.GetNode(fmt.Sprint("storage-", index))
		moveToSmallFileSystem(t, node, fmt.Sprint(diskSize))
		fillers = append(fillers, filepath.Join(node.DataDirectory, "filler"))
		fillFileSystem(t, fillers[index], diskSize/100*int64(3+index%2*9))
	}
	client, large := cluster.NewS3Client(0, func(options *s3.Options) { options.Retryer = aws.NopRetryer{} }), strings.Repeat("x", 256<<10)
	waitUntil(t, "status reports the failing writes", func() bool {
		return strings.Contains(runJSON[admin.Status](t, cluster, "status").Description, "the storage disks are full (4 of 8 nodes have space)")
	})
	waitUntil(t, "a large object is refused", func() bool {
		return strings.Contains(fmt.Sprint(putObject(t.Context(), client, "large", large)), "InsufficientStorage")
	})
	waitUntil(t, "a small object is stored", func() bool { return putObject(t.Context(), client, "small", "content") == nil })
	require.ErrorContains(t, putObject(t.Context(), client, "large", large), "InsufficientStorage")

	for _, filler := range fillers {
		require.NoError(t, os.Remove(filler))
	}
	waitUntil(t, "writes resume", func() bool { return putObject(t.Context(), client, "large", large) == nil })
	requireObject(t, client, "large", large)
}
