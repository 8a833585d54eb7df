package operator

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/object"
)

// Clients keep writing while the disks fill one after another, and after all of them have. The disks are nearly full from the
// start, because emptier ones take copies by design after a stall.
func TestFillingStorageDisksGetFewVolumesAndNoCopies(t *testing.T) {
	t.Parallel()
	const nodeCount, writerCount, refusalCount, objectSize, diskSize = 10, 8, 30, 512 << 10, 64 << 20
	cluster := devtest.Start(t, devtest.Options{Directory: t.TempDir(), MetadataNodeCount: 1, StorageNodeCount: nodeCount})
	createBucket(t, cluster.NewS3Client(0))
	var fillers []string
	for index := range nodeCount {
		node := cluster.GetNode(fmt.Sprint("storage-", index))
		moveToSmallFileSystem(t, node, fmt.Sprint(diskSize))
		fillers = append(fillers, filepath.Join(node.DataDirectory, "filler"))
		fillFileSystem(t, fillers[index], diskSize/100*3)
	}
	for writer := range writerCount {
		client := cluster.NewS3Client(writer, func(options *s3.Options) { options.Retryer = aws.NopRetryer{} })
		waitUntil(t, "the gateway knows that the disks are full", func() bool {
			return strings.Contains(fmt.Sprint(putObject(t.Context(), client, "empty", "")), "InsufficientStorage")
		})
	}
	for index := 1; index < nodeCount; index++ {
		info, err := os.Stat(fillers[index])
		require.NoError(t, err)
		require.NoError(t, os.Truncate(fillers[index], info.Size()-diskSize/100*int64(6+min(index, 5))))
	}
	waitUntil(t, "a large object is stored", func() bool {
		return putObject(t.Context(), cluster.NewS3Client(0), "first", strings.Repeat("x", objectSize)) == nil
	})
	initialCount := runJSON[admin.Status](t, cluster, "status").Volumes.Count
	var writers sync.WaitGroup
	var writtenSize atomic.Int64
	for writer := range writerCount {
		writers.Go(func() {
			client := cluster.NewS3Client(writer, func(options *s3.Options) { options.Retryer = aws.NopRetryer{} })
			for index, remainingCount := 0, refusalCount; remainingCount > 0; index++ {
				if putObject(t.Context(), client, fmt.Sprint(writer, "/", index), strings.Repeat("x", objectSize)) == nil {
					writtenSize.Add(objectSize)
				} else {
					remainingCount--
					time.Sleep(100 * time.Millisecond)
				}
			}
		})
	}
	writers.Wait()
	var status admin.Status
	waitUntil(t, "status reports the failing writes", func() bool {
		status = runJSON[admin.Status](t, cluster, "status")
		return strings.Contains(status.Description, "the storage disks are full")
	})
	addedCount := int(status.Volumes.Count) - int(initialCount) // Negative if more empty volumes were deleted.
	// A disk that fills closes about 6 volumes, and a narrower code replaces the coded ones.
	require.Less(t, addedCount, 10*nodeCount)
	// The last record of a batch has kind 1 and flags 1, and its payload size follows.
	copyHeader := binary.LittleEndian.AppendUint32([]byte{1, 1}, objectSize+objectSize/object.CipherBlockSize*16)
	paths, err := filepath.Glob(filepath.Join(cluster.GetNode("storage-9").DataDirectory, "*", "*.member"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	copyCount := 0
	for _, path := range paths {
		content, _ := os.ReadFile(path) // A member may have moved.
		copyCount += bytes.Count(content, copyHeader)
	}
	t.Logf("%d MiB written to %d new volumes, with %d copies on the largest disk", writtenSize.Load()>>20, addedCount, copyCount)
	require.Zero(t, copyCount)
}
