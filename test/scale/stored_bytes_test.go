package scale

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io/fs"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/pb"
)

// sumAllocatedBytes returns the size of the blocks of all files on the storage disks.
func sumAllocatedBytes(cluster *devtest.Cluster) (totalSize int64) {
	const statBlockSize = 512
	for _, node := range listNodes(cluster, "storage") {
		_ = filepath.Walk(node.DataDirectory, func(_ string, info fs.FileInfo, err error) error {
			if err == nil { // The node may have deleted the file.
				totalSize += info.Sys().(*syscall.Stat_t).Blocks * statBlockSize
			}
			return nil
		})
	}
	return totalSize
}

// BenchmarkStoredBytes measures the space of 1 GiB of objects at 4+3, and after their conversion to 16+4. It needs -benchtime 1x.
func BenchmarkStoredBytes(b *testing.B) {
	const objectCount, objectSize = 128, 8 << 20
	cluster := devtest.Start(b, devtest.Options{StorageNodeCount: 21, ChangeSettings: func(settings *pb.Settings) {
		settings.ReclaimDelayUs = time.Second.Microseconds()
	}})
	client, content := cluster.NewS3Client(0), make([]byte, objectSize)
	_, err := client.CreateBucket(b.Context(), &s3.CreateBucketInput{Bucket: new(agedBucket)})
	require.NoError(b, err)
	emptySize := sumAllocatedBytes(cluster)
	getRatio := func() float64 { return float64(sumAllocatedBytes(cluster)-emptySize) / (objectCount * objectSize) }
	for index := range objectCount {
		_, _ = rand.Read(content) // It never fails.
		_, err := client.PutObject(b.Context(), &s3.PutObjectInput{Bucket: new(agedBucket), Key: new(fmt.Sprint(index)), Body: bytes.NewReader(content)})
		require.NoError(b, err)
	}
	b.ReportMetric(getRatio(), "bytes/byte-at-4+3")
	cluster.RunCommand(b, "settings", "--erasure-code=16+4")
	cluster.RunCommand(b, "conversion", "start")
	// The former shards are deleted last, so the ratio must be below that of 4+3 and have stopped falling.
	ratio := getRatio()
	require.Eventually(b, func() bool {
		previousRatio := ratio
		ratio = getRatio()
		return previousRatio < 1.75 && previousRatio-ratio < 0.001
	}, agingTimeout, 10*time.Second)
	require.Contains(b, string(cluster.RunCommand(b, "verify", agedBucket)), fmt.Sprintf("%[1]d of %[1]d versions are intact.", objectCount))
	b.ReportMetric(getRatio(), "bytes/byte-at-16+4")
	b.ReportMetric(0, "ns/op")
}
