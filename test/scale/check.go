package scale

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/bench"
)

// getsPerRound is the number of versions that are read from each page of versions.
const getsPerRound = 10

// CheckOptions size a check. The tags define its command-line flags.
type CheckOptions struct {
	RoundCount  int    `name:"rounds" default:"1000" help:"Random positions, each checked with three listings and ten GETs."`
	Concurrency int    `default:"8" help:"Requests in flight."`
	Seed        uint64 `default:"1" help:"Seed for the positions."`
}

// CheckResult holds the latencies of a check in which every answer was correct.
type CheckResult struct {
	FlatListing      bench.Latency `json:"flat_listing"`
	DelimiterListing bench.Latency `json:"delimiter_listing"`
	VersionListing   bench.Latency `json:"version_listing"`
	GetByVersionID   bench.Latency `json:"get_by_version_id"`
}

type bucketChecker struct {
	listingChecker
	versionLatency, getLatency bench.Histogram
}

// CheckBucket compares random samples of a fully loaded bucket with the dataset, through S3.
func CheckBucket(ctx context.Context, clients *S3Clients, dataset Dataset, options CheckOptions) (CheckResult, error) {
	c := &bucketChecker{listingChecker: listingChecker{clients: clients, dataset: dataset, beginListing: func() func(int) visibility {
		return func(int) visibility { return visibilityRequired }
	}}}
	err := runConcurrently(ctx, options.RoundCount, options.Concurrency, func(ctx context.Context, round int) error {
		random := rand.New(rand.NewPCG(options.Seed, uint64(round)))
		// Each request has its own position, so that none warms a cache for the next.
		if err := c.checkFlatPage(ctx, random.IntN(dataset.KeyCount)); err != nil {
			return err
		}
		if err := c.checkDelimiterPage(ctx, random.IntN(dataset.KeyCount)); err != nil {
			return err
		}
		return c.checkVersionPage(ctx, random)
	})
	return CheckResult{FlatListing: c.flatLatency.SummarizeSamples(), DelimiterListing: c.delimiterLatency.SummarizeSamples(),
		VersionListing: c.versionLatency.SummarizeSamples(), GetByVersionID: c.getLatency.SummarizeSamples()}, err
}

// runConcurrently calls run for each index below count, until one call fails.
func runConcurrently(ctx context.Context, count, concurrency int, run func(ctx context.Context, index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(max(concurrency, 1))
	for index := 0; index < count && groupContext.Err() == nil; index++ {
		group.Go(func() error { return run(groupContext, index) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return context.Cause(ctx)
}

// checkVersionPage expects each version exactly once, newest first, and reads some of them.
func (c *bucketChecker) checkVersionPage(ctx context.Context, random *rand.Rand) error {
	d, firstIndex := c.dataset, random.IntN(c.dataset.KeyCount)
	page, err := timeCall(ctx, &c.versionLatency, c.clients.getClient().ListObjectVersions,
		&s3.ListObjectVersionsInput{Bucket: &d.Bucket, Prefix: aws.String(KeyPrefix), KeyMarker: aws.String(formatMarker(firstIndex))})
	if err != nil {
		return err
	}
	entryCount, remainingCount := len(page.Versions), (d.KeyCount-firstIndex)*d.VersionsPerKey
	versions := slices.DeleteFunc(page.Versions, func(version types.ObjectVersion) bool { return isNightlyKey(*version.Key) })
	if len(page.DeleteMarkers) > 0 || len(versions) > remainingCount || *page.IsTruncated && entryCount != pageSize ||
		!*page.IsTruncated && len(versions) != remainingCount {
		return newWrongAnswer("page from %s has %d of the remaining %d versions and %d delete markers, and IsTruncated is %t",
			FormatKey(firstIndex), len(versions), remainingCount, len(page.DeleteMarkers), *page.IsTruncated)
	}
	getIndexes := func(entryIndex int) (keyIndex, versionIndex int) {
		return firstIndex + entryIndex/d.VersionsPerKey, d.VersionsPerKey - 1 - entryIndex%d.VersionsPerKey
	}
	for entryIndex, version := range versions {
		keyIndex, versionIndex := getIndexes(entryIndex)
		if *version.Key != FormatKey(keyIndex) || *version.ETag != d.getETag(keyIndex, versionIndex) || *version.IsLatest != (versionIndex == d.VersionsPerKey-1) {
			return newWrongAnswer("listing has %s with ETag %s and IsLatest %t, expected version %d of %s with ETag %s",
				*version.Key, *version.ETag, *version.IsLatest, versionIndex, FormatKey(keyIndex), d.getETag(keyIndex, versionIndex))
		}
	}
	for range min(getsPerRound, len(versions)) {
		entryIndex := random.IntN(len(versions))
		keyIndex, versionIndex := getIndexes(entryIndex)
		if err := c.checkVersion(ctx, keyIndex, versionIndex, *versions[entryIndex].VersionId); err != nil {
			return err
		}
	}
	return nil
}

func (c *bucketChecker) checkVersion(ctx context.Context, keyIndex, versionIndex int, versionID string) error {
	key := FormatKey(keyIndex)
	version, err := timeCall(ctx, &c.getLatency, c.clients.getClient().GetObject, &s3.GetObjectInput{Bucket: &c.dataset.Bucket, Key: &key, VersionId: &versionID})
	if err != nil {
		return err
	}
	defer version.Body.Close()
	if expected := c.dataset.getETag(keyIndex, versionIndex); *version.ETag != expected ||
		aws.ToString(version.VersionId) != versionID || *version.ContentLength != 0 {
		return newWrongAnswer("version %s of %s has ID %s, ETag %s and size %d, expected ETag %s and size 0",
			versionID, key, aws.ToString(version.VersionId), *version.ETag, *version.ContentLength, expected)
	}
	expected, actual := getRetainUntil(keyIndex, versionIndex), aws.ToTime(version.ObjectLockRetainUntilDate)
	if !c.dataset.IsPlain && (version.ObjectLockMode != types.ObjectLockModeCompliance || !actual.Equal(expected)) {
		return newWrongAnswer("version %s of %s has lock %q until %s, expected COMPLIANCE until %s", versionID, key, version.ObjectLockMode, actual, expected)
	}
	return nil
}
