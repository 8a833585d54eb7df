package scale

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/rand"
	"flag"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/controller/referencescan"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

var scannedPartCount = flag.Int("scanned-part-count", 12_000_000, "part records of BenchmarkReferenceScan")

const partsPerImage, scannedVolumeCount = 5000, 1_600_000

// addImage commits an image whose parts name volumeCount consecutive volumes at random. No such volume exists.
func (s *stream) addImage(ctx context.Context, keyIndex, volumeCount int) error {
	key := keys.MakeObjectKey(s.bucketID, FormatKey(keyIndex))
	created, err := s.client.Metadata.Propose(ctx, key, &pb.Command{Time: s.getTime(ctx), Operation: &pb.Command_CreateUpload{
		CreateUpload: &pb.CreateUpload{Attributes: &pb.ObjectAttributes{}, Nonce: object.NewRandomID()},
	}})
	if err != nil {
		return err
	}
	firstVolumeID, digests := firstAgedVolumeID+mathrand.IntN(scannedVolumeCount-volumeCount), make([]byte, partsPerImage*md5.Size)
	_, _ = rand.Read(digests)
	for index := range partsPerImage {
		now := s.getBatchTime(ctx)
		writeID := object.NewWriteID(now.UptimeUs + now.ElapsedUs)
		part := &pb.Part{Number: uint32(index + 1), WriteId: writeID[:], Size: object.ChunkSize, Md5: digests[index*md5.Size:][:md5.Size],
			VolumeIds: []uint64{uint64(firstVolumeID + mathrand.IntN(volumeCount))}}
		s.addCommand(keyIndex, &pb.Command{Time: now, Operation: &pb.Command_CommitPart{CommitPart: &pb.CommitPart{UploadId: created.UploadId, Part: part}}})
	}
	if err := s.sendBatch(ctx); err != nil {
		return err
	}
	_, err = s.client.Metadata.Propose(ctx, key, &pb.Command{Time: s.getTime(ctx), Operation: &pb.Command_CompleteUpload{
		CompleteUpload: &pb.CompleteUpload{UploadId: created.UploadId, Parts: []*pb.PartRun{{First: 1, Count: partsPerImage}},
			EtagDigest: bytes.Clone(new(md5.Sum(digests))[:])},
	}})
	return err
}

// scannedCluster gives a scanner outside the controller its view of the cluster, and calls onPage for each page of part records.
type scannedCluster struct {
	referencescan.Ranges
	getStatus func() *pb.ClusterStatus
	settings  *pb.Settings
	onPage    func(*pb.ReferencePage)
}

func (c scannedCluster) ListNodes() []*pb.NodeStatus   { return c.getStatus().Nodes }
func (c scannedCluster) GetTimeSample() *pb.TimeSample { return c.getStatus().Time }
func (c scannedCluster) GetSettings() *pb.Settings     { return c.settings }

func (c scannedCluster) Query(ctx context.Context, key keys.RangeKey, query *pb.Query) (*pb.QueryResult, error) {
	result, err := c.Ranges.Query(ctx, key, query)
	if len(result.GetReferencePage().GetDigests()) > 0 {
		c.onPage(result.ReferencePage)
	}
	return result, err
}

// scanUsage is the state of the clocks at one page.
type scanUsage struct {
	at                              time.Time
	metadataSeconds, scannerSeconds float64
}

func readScanUsage(b *testing.B, cluster *devtest.Cluster) scanUsage {
	var own syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &own))
	usage := scanUsage{at: time.Now(), scannerSeconds: time.Duration(own.Utime.Nano() + own.Stime.Nano()).Seconds()}
	for _, node := range listNodes(cluster, "metadata") {
		usage.metadataSeconds += readProcessMetrics(b, node)["process_cpu_seconds_total"]
	}
	return usage
}

// measureFirstPass ends the scan once it has seen partCount parts, because their volumes have no members to compare.
func measureFirstPass(b *testing.B, cluster *devtest.Cluster, name string, partCount int) {
	ctx, cancel := context.WithTimeout(b.Context(), agingTimeout)
	defer cancel()
	settings, err := cluster.Admin.GetSettings(ctx)
	require.NoError(b, err)
	var mutex sync.Mutex
	var first, last scanUsage
	seenCount := 0
	view := scannedCluster{Ranges: cluster.Admin.Metadata.RequireMajority(), settings: settings,
		getStatus: func() *pb.ClusterStatus {
			status, err := GetClusterStatus(ctx, cluster.Admin)
			require.NoError(b, err)
			return status
		},
		onPage: func(page *pb.ReferencePage) {
			mutex.Lock()
			defer mutex.Unlock()
			if seenCount == 0 {
				first = readScanUsage(b, cluster)
			}
			for _, digest := range page.Digests {
				seenCount += int(digest.ReferencedCount)
			}
			if seenCount >= partCount {
				last = readScanUsage(b, cluster)
				cancel()
			}
		}}
	requests := make([]referencescan.Request, scannedVolumeCount)
	for index := range requests {
		requests[index].Volume = &pb.Volume{Id: uint64(firstAgedVolumeID + index)}
	}
	_, err = referencescan.New(referencescan.Options{Cluster: view, Ranges: view, Logger: slog.New(slog.DiscardHandler)}).ScanVolumes(ctx, requests)
	require.ErrorIs(b, err, context.Canceled)
	require.Equal(b, partCount, seenCount)
	b.Logf("%s: %.2f million parts/s for each metadata node; %.0f ns of CPU per part on the 3 replicas, and %.0f ns in the scanner", name,
		float64(partCount)/1e6/last.at.Sub(first.at).Seconds()/3, (last.metadataSeconds-first.metadataSeconds)*1e9/float64(partCount),
		(last.scannerSeconds-first.scannerSeconds)*1e9/float64(partCount))
}

// BenchmarkReferenceScan times the pass over the part records of 3 real metadata nodes. An image is in 8 volumes if its agent stays
// with one gateway, and in up to 8,000 if a load balancer spreads its parts over 1,000 gateways. Run it with -benchtime 3x -v.
func BenchmarkReferenceScan(b *testing.B) {
	const rangeCount = 6
	for _, volumeCount := range []int{8, 8000} {
		b.Run(fmt.Sprint("volumes_per_image=", volumeCount), func(b *testing.B) {
			cluster := devtest.Start(b, devtest.Options{StorageNodeCount: 3})
			dataset := Dataset{Bucket: agedBucket, KeyCount: *scannedPartCount / partsPerImage}
			_, err := cluster.NewS3Client(0).CreateBucket(b.Context(), &s3.CreateBucketInput{Bucket: &dataset.Bucket})
			require.NoError(b, err)
			require.NoError(b, SplitBucket(b.Context(), cluster.Admin, dataset, rangeCount))
			w, err := newWriter(b.Context(), cluster.Admin, dataset)
			require.NoError(b, err)
			group, ctx := errgroup.WithContext(b.Context())
			for rangeIndex := range rangeCount {
				group.Go(func() (err error) {
					s := w.newStream(partsPerImage)
					for keyIndex := dataset.KeyCount * rangeIndex / rangeCount; keyIndex < dataset.KeyCount*(rangeIndex+1)/rangeCount && err == nil; keyIndex++ {
						err = s.addImage(ctx, keyIndex, volumeCount)
					}
					return err
				})
			}
			require.NoError(b, group.Wait())
			time.Sleep(15 * time.Second) // Compactions and the archive settle.
			for b.Loop() {
				for _, executable := range listComparedExecutables(cluster) {
					restartWithExecutable(b, cluster, executable) // That also empties their caches.
					cluster.WaitForLeaderBalance(b)
					measureFirstPass(b, cluster, filepath.Base(executable), dataset.KeyCount*partsPerImage)
				}
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}
