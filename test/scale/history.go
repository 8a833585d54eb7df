package scale

import (
	"context"
	"io"
	"math/rand/v2"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/bench"
)

// LoadHistory writes dataset.VersionsPerKey versions of the first key into an empty bucket. Unlike
// LoadBucket it has many versions of one key in flight, so their order is unspecified.
func LoadHistory(ctx context.Context, client *admin.Client, dataset Dataset, options WriteOptions, progress io.Writer) (WriteResult, error) {
	w, err := newWriter(ctx, client, dataset)
	if err != nil {
		return WriteResult{}, err
	}
	group, ctx := errgroup.WithContext(ctx)
	w.startStreams(group, options, dataset.VersionsPerKey, func(s *stream, first, end int) error {
		for versionIndex := first; versionIndex < end; versionIndex++ {
			s.addPut(ctx, 0, versionIndex)
		}
		return s.sendBatch(ctx)
	})
	return w.meter.measureWrites(progress, group.Wait)
}

// HistoryResult holds the latencies of CheckHistory.
type HistoryResult struct {
	VersionListing bench.Latency `json:"version_listing"`
	FlatListing    bench.Latency `json:"flat_listing"`
	GetByVersionID bench.Latency `json:"get_by_version_id"`
	GetCurrent     bench.Latency `json:"get_current"`
}

type historyChecker struct {
	clients *S3Clients
	dataset Dataset
	key     string

	versionLatency, flatLatency, getLatency, currentLatency bench.Histogram
}

// CheckHistory lists every version that LoadHistory wrote, and expects each once, newest first. With
// each page it reads one of its versions and the current one, and lists the bucket's keys.
func CheckHistory(ctx context.Context, clients *S3Clients, dataset Dataset) (HistoryResult, error) {
	c := &historyChecker{clients: clients, dataset: dataset, key: FormatKey(0)}
	err := c.checkVersions(ctx)
	return HistoryResult{VersionListing: c.versionLatency.SummarizeSamples(), FlatListing: c.flatLatency.SummarizeSamples(),
		GetByVersionID: c.getLatency.SummarizeSamples(), GetCurrent: c.currentLatency.SummarizeSamples()}, err
}

func (c *historyChecker) checkVersions(ctx context.Context) error {
	// The XOR of all expected and all listed ETags is zero if they are the same set.
	var difference [34]byte
	addETag := func(etag string) {
		for index := range min(len(etag), len(difference)) {
			difference[index] ^= etag[index]
		}
	}
	listedCount, previousID, currentETag := 0, "", ""
	for input := (&s3.ListObjectVersionsInput{Bucket: &c.dataset.Bucket}); ; {
		page, err := timeCall(ctx, &c.versionLatency, c.clients.getClient().ListObjectVersions, input)
		if err != nil {
			return err
		}
		if len(page.Versions) == 0 || len(page.DeleteMarkers) > 0 || *page.IsTruncated && len(page.Versions) != pageSize {
			return newWrongAnswer("page after version %q has %d versions and %d delete markers", previousID, len(page.Versions), len(page.DeleteMarkers))
		}
		for _, version := range page.Versions {
			if *version.Key != c.key || *version.IsLatest != (listedCount == 0) || listedCount > 0 && *version.VersionId >= previousID {
				return newWrongAnswer("version %s of %s, with IsLatest %t, follows version %q", *version.VersionId, *version.Key, *version.IsLatest, previousID)
			}
			if listedCount == 0 {
				currentETag = *version.ETag
			}
			addETag(*version.ETag)
			addETag(c.dataset.getETag(0, listedCount))
			listedCount, previousID = listedCount+1, *version.VersionId
		}
		sample := page.Versions[rand.IntN(len(page.Versions))]
		if err := c.checkReads(ctx, sample.VersionId, *sample.ETag, currentETag); err != nil {
			return err
		}
		if !*page.IsTruncated {
			break
		}
		input.KeyMarker, input.VersionIdMarker = page.NextKeyMarker, page.NextVersionIdMarker
	}
	if listedCount != c.dataset.VersionsPerKey || difference != [len(difference)]byte{} {
		return newWrongAnswer("%s has %d versions, expected %d, and their ETags differ by %x", c.key, listedCount, c.dataset.VersionsPerKey, difference)
	}
	return nil
}

func (c *historyChecker) checkReads(ctx context.Context, versionID *string, etag, currentETag string) error {
	if err := c.checkETag(ctx, &c.getLatency, versionID, etag); err != nil {
		return err
	}
	if err := c.checkETag(ctx, &c.currentLatency, nil, currentETag); err != nil {
		return err
	}
	page, err := timeCall(ctx, &c.flatLatency, c.clients.getClient().ListObjectsV2, &s3.ListObjectsV2Input{Bucket: &c.dataset.Bucket})
	if err == nil && (len(page.Contents) != 1 || *page.Contents[0].ETag != currentETag) {
		return newWrongAnswer("bucket %s lists %d keys, expected one with ETag %s", c.dataset.Bucket, len(page.Contents), currentETag)
	}
	return err
}

func (c *historyChecker) checkETag(ctx context.Context, latency *bench.Histogram, versionID *string, expected string) error {
	version, err := timeCall(ctx, latency, c.clients.getClient().GetObject, &s3.GetObjectInput{Bucket: &c.dataset.Bucket, Key: &c.key, VersionId: versionID})
	if err != nil {
		return err
	}
	defer version.Body.Close()
	if *version.ETag != expected {
		return newWrongAnswer("version %q of %s has ETag %s, expected %s", aws.ToString(versionID), c.key, *version.ETag, expected)
	}
	return nil
}
