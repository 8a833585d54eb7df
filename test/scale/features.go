package scale

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/rangestore/rangestore/internal/bench"
)

const (
	smallObjectSize = 4 << 10
	rangedReadCount = 200
)

// FeatureOptions size TimeFeatures. The tags define its command-line flags.
type FeatureOptions struct {
	ObjectCount int            `name:"objects" default:"100000" help:"Objects of 4 KiB for each burst."`
	Concurrency int            `default:"256" help:"Requests in flight during a burst."`
	PartCount   int            `name:"parts" default:"10000" help:"Parts of the image."`
	PartSize    bench.ByteSize `default:"16KiB" help:"Size of a part; at least the cluster's minimum."`
}

// FeatureTiming is the speed of one step. An item is an object, a part or a request.
type FeatureTiming struct {
	Name           string        `json:"name"`
	ItemsPerSecond float64       `json:"items_per_second"`
	Request        bench.Latency `json:"request"`
}

type featureTimer struct {
	FeatureOptions
	clients  *S3Clients
	bucket   *string
	progress io.Writer
	timings  []FeatureTiming
	// err is the first failure. It skips the remaining steps.
	err error
}

// step is one request of a timed burst.
type step func(ctx context.Context, latency *bench.Histogram, index int) error

// TimeFeatures times S3 operations in a new bucket, and checks their answers.
func TimeFeatures(ctx context.Context, clients *S3Clients, options FeatureOptions, progress io.Writer) ([]FeatureTiming, error) {
	if options.ObjectCount < 1 || options.PartCount < 1 || options.PartSize < 1 {
		return nil, fmt.Errorf("object count %d, part count %d and part size %d must be positive", options.ObjectCount, options.PartCount, options.PartSize)
	}
	t := &featureTimer{FeatureOptions: options, clients: clients, bucket: aws.String(fmt.Sprintf("features-%08x", rand.Uint32())), progress: progress}
	t.err = clients.CreateBucket(ctx, *t.bucket)
	t.timeSmallObjects(ctx)
	t.timeImage(ctx)
	return t.timings, t.err
}

func (t *featureTimer) timeBurst(ctx context.Context, name string, requestCount, itemCount, concurrency int, run step) {
	if t.err != nil {
		return
	}
	latency, start := new(bench.Histogram), time.Now()
	if err := runConcurrently(ctx, requestCount, concurrency, func(ctx context.Context, index int) error { return run(ctx, latency, index) }); err != nil {
		t.err = fmt.Errorf("%s: %w", name, err)
		return
	}
	timing := FeatureTiming{Name: name, ItemsPerSecond: float64(itemCount) / time.Since(start).Seconds(), Request: latency.SummarizeSamples()}
	t.timings = append(t.timings, timing)
	fmt.Fprintf(t.progress, "%-40s %9.0f items/s  p50 %7.1f ms  p99 %7.1f ms  max %7.1f ms\n",
		name, timing.ItemsPerSecond, timing.Request.P50, timing.Request.P99, timing.Request.Max)
}

func makeContent(seed, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16), byte(seed >> 24)}).Read(content) // Never fails.
	return content
}

// checkContent reads len(expected) bytes from offset.
func (t *featureTimer) checkContent(ctx context.Context, latency *bench.Histogram, key string, offset int, expected []byte) error {
	output, err := timeCall(ctx, latency, t.clients.getClient().GetObject,
		&s3.GetObjectInput{Bucket: t.bucket, Key: &key, Range: aws.String(fmt.Sprintf("bytes=%d-%d", offset, offset+len(expected)-1))})
	if err != nil {
		return err
	}
	defer output.Body.Close()
	actual, err := io.ReadAll(output.Body)
	if err == nil && !bytes.Equal(actual, expected) {
		return newWrongAnswer("%d bytes at offset %d of %s differ from the upload", len(expected), offset, key)
	}
	return err
}

func (t *featureTimer) timeSmallObjects(ctx context.Context) {
	count, getClient := t.ObjectCount, t.clients.getClient
	timeObjects := func(name string, run step) { t.timeBurst(ctx, name, count, count, t.Concurrency, run) }
	formatDatedKey := func(index int) string {
		return time.Date(2027, time.January, 1, 0, 0, index, 0, time.UTC).Format("logs/2006/01/02/150405.log")
	}
	formatCopyKey := func(index int) string { return fmt.Sprintf("copies/%016x", mixBits(uint64(index))) }
	putObject := func(ctx context.Context, latency *bench.Histogram, key string, index int) (*s3.PutObjectOutput, error) {
		return timeCall(ctx, latency, getClient().PutObject,
			&s3.PutObjectInput{Bucket: t.bucket, Key: &key, Body: bytes.NewReader(makeContent(index, smallObjectSize))})
	}

	versionIDs := make([]*string, count)
	timeObjects("PutObject, date-ordered keys", func(ctx context.Context, latency *bench.Histogram, index int) error {
		output, err := putObject(ctx, latency, formatDatedKey(index), index)
		if err == nil {
			versionIDs[index] = output.VersionId
		}
		return err
	})
	timeObjects("PutObject, random keys", func(ctx context.Context, latency *bench.Histogram, index int) error {
		_, err := putObject(ctx, latency, fmt.Sprintf("random/%016x", mixBits(uint64(index))), index)
		return err
	})
	timeObjects("PutObject, one key", func(ctx context.Context, latency *bench.Histogram, index int) error {
		_, err := putObject(ctx, latency, "manifest.json", index)
		return err
	})
	timeObjects("CopyObject", func(ctx context.Context, latency *bench.Histogram, index int) error {
		_, err := timeCall(ctx, latency, getClient().CopyObject,
			&s3.CopyObjectInput{Bucket: t.bucket, Key: aws.String(formatCopyKey(index)), CopySource: aws.String(*t.bucket + "/" + formatDatedKey(index))})
		return err
	})
	timeObjects("GetObject of each copy", func(ctx context.Context, latency *bench.Histogram, index int) error {
		return t.checkContent(ctx, latency, formatCopyKey(index), 0, makeContent(index, smallObjectSize))
	})

	// Only the versions with an even index are locked.
	retention := &types.ObjectLockRetention{Mode: types.ObjectLockRetentionModeCompliance, RetainUntilDate: aws.Time(time.Now().Add(time.Hour))}
	t.timeBurst(ctx, "PutObjectRetention", (count+1)/2, (count+1)/2, t.Concurrency, func(ctx context.Context, latency *bench.Histogram, index int) error {
		_, err := timeCall(ctx, latency, getClient().PutObjectRetention,
			&s3.PutObjectRetentionInput{Bucket: t.bucket, Key: aws.String(formatDatedKey(2 * index)), VersionId: versionIDs[2*index], Retention: retention})
		return err
	})
	timeDeletes := func(name string, concurrency int, getIdentifier func(index int) types.ObjectIdentifier, isLocked func(index int) bool) {
		t.timeBurst(ctx, name, (count+pageSize-1)/pageSize, count, concurrency, func(ctx context.Context, latency *bench.Histogram, pageIndex int) error {
			request, lockedKeys := new(types.Delete), map[string]bool{}
			for index := pageIndex * pageSize; index < min((pageIndex+1)*pageSize, count); index++ {
				if request.Objects = append(request.Objects, getIdentifier(index)); isLocked(index) {
					lockedKeys[*getIdentifier(index).Key] = true
				}
			}
			return t.deleteObjects(ctx, latency, request, lockedKeys)
		})
	}
	timeDeletes("DeleteObjects, 1,000 markers", 1, func(index int) types.ObjectIdentifier {
		return types.ObjectIdentifier{Key: aws.String(formatCopyKey(index))}
	}, func(int) bool { return false })
	timeDeletes("DeleteObjects, 1,000 versions, 8 at once", 8, func(index int) types.ObjectIdentifier {
		return types.ObjectIdentifier{Key: aws.String(formatDatedKey(index)), VersionId: versionIDs[index]}
	}, func(index int) bool { return index%2 == 0 })
	t.timeBurst(ctx, "ListObjectsV2 of the deleted copies", 1, 1, 1, func(ctx context.Context, latency *bench.Histogram, _ int) error {
		page, err := timeCall(ctx, latency, getClient().ListObjectsV2, &s3.ListObjectsV2Input{Bucket: t.bucket, Prefix: aws.String("copies/")})
		if err == nil && len(page.Contents) > 0 {
			return newWrongAnswer("listing has the deleted key %s", *page.Contents[0].Key)
		}
		return err
	})
}

// deleteObjects expects that exactly lockedKeys are refused.
func (t *featureTimer) deleteObjects(ctx context.Context, latency *bench.Histogram, request *types.Delete, lockedKeys map[string]bool) error {
	output, err := timeCall(ctx, latency, t.clients.getClient().DeleteObjects, &s3.DeleteObjectsInput{Bucket: t.bucket, Delete: request})
	if err != nil {
		return err
	}
	for _, refusal := range output.Errors {
		if !lockedKeys[*refusal.Key] || *refusal.Code != "AccessDenied" {
			return newWrongAnswer("the delete of %s failed with %s", *refusal.Key, *refusal.Code)
		}
	}
	if len(output.Errors) != len(lockedKeys) || len(output.Deleted) != len(request.Objects)-len(lockedKeys) {
		return newWrongAnswer("%d of %d keys were deleted and %d refused, expected %d refusals",
			len(output.Deleted), len(request.Objects), len(output.Errors), len(lockedKeys))
	}
	return nil
}

// timeImage uploads parts that all differ in size from their neighbors, the worst case for the offset index.
func (t *featureTimer) timeImage(ctx context.Context) {
	key, copyKey, getClient := "image.img", "image-copy.img", t.clients.getClient
	offsets, parts := make([]int, t.PartCount+1), make([]types.CompletedPart, t.PartCount)
	for index := range t.PartCount {
		offsets[index+1] = offsets[index] + int(t.PartSize) + index%7
	}
	content := makeContent(0, offsets[t.PartCount])
	var uploadID *string
	t.timeBurst(ctx, "CreateMultipartUpload", 1, 1, 1, func(ctx context.Context, latency *bench.Histogram, _ int) error {
		output, err := timeCall(ctx, latency, getClient().CreateMultipartUpload, &s3.CreateMultipartUploadInput{Bucket: t.bucket, Key: &key})
		if err == nil {
			uploadID = output.UploadId
		}
		return err
	})
	t.timeBurst(ctx, "UploadPart, one upload", t.PartCount, t.PartCount, t.Concurrency, func(ctx context.Context, latency *bench.Histogram, index int) error {
		number := aws.Int32(int32(index + 1))
		output, err := timeCall(ctx, latency, getClient().UploadPart,
			&s3.UploadPartInput{Bucket: t.bucket, Key: &key, UploadId: uploadID, PartNumber: number, Body: bytes.NewReader(content[offsets[index]:offsets[index+1]])})
		if err == nil {
			parts[index] = types.CompletedPart{PartNumber: number, ETag: output.ETag}
		}
		return err
	})
	t.timeBurst(ctx, "CompleteMultipartUpload", 1, t.PartCount, 1, func(ctx context.Context, latency *bench.Histogram, _ int) error {
		_, err := timeCall(ctx, latency, getClient().CompleteMultipartUpload,
			&s3.CompleteMultipartUploadInput{Bucket: t.bucket, Key: &key, UploadId: uploadID, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts}})
		return err
	})
	timeRangedReads := func(name string, partIndex int) {
		t.timeBurst(ctx, name, rangedReadCount, rangedReadCount, 1, func(ctx context.Context, latency *bench.Histogram, index int) error {
			offset := offsets[partIndex] + index%int(t.PartSize)
			return t.checkContent(ctx, latency, key, offset, content[offset:offsets[partIndex+1]])
		})
	}
	timeRangedReads("Ranged GetObject, first part", 0)
	timeRangedReads("Ranged GetObject, last part", t.PartCount-1)
	t.timeBurst(ctx, "GetObject of the image", 1, t.PartCount, 1, func(ctx context.Context, latency *bench.Histogram, _ int) error {
		return t.checkContent(ctx, latency, key, 0, content)
	})
	t.timeBurst(ctx, "CopyObject of the image", 1, t.PartCount, 1, func(ctx context.Context, latency *bench.Histogram, _ int) error {
		_, err := timeCall(ctx, latency, getClient().CopyObject, &s3.CopyObjectInput{Bucket: t.bucket, Key: &copyKey, CopySource: aws.String(*t.bucket + "/" + key)})
		return err
	})
	t.timeBurst(ctx, "GetObject of the image's copy", 1, t.PartCount, 1, func(ctx context.Context, latency *bench.Histogram, _ int) error {
		return t.checkContent(ctx, latency, copyKey, 0, content)
	})
}
