package s3_test

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
)

type listQuery struct {
	prefix, delimiter string
	pageSize          int32
}

// pageCollector joins pages. The SDK separates keys from common prefixes, so each page is merged
// again, after a check of the order of its keys.
type pageCollector struct {
	*fixture
	listQuery
	names, pageNames []string
}

func (c *pageCollector) endPage(commonPrefixes []types.CommonPrefix, isTruncated *bool) bool {
	c.Helper()
	require.True(c, slices.IsSorted(c.pageNames), "%q", c.pageNames)
	for _, commonPrefix := range commonPrefixes {
		c.pageNames = append(c.pageNames, *commonPrefix.Prefix)
	}
	if *isTruncated {
		require.Len(c, c.pageNames, int(c.pageSize), "a truncated page is full")
	}
	require.False(c, len(c.names) > 0 && len(c.pageNames) == 0, "an empty page follows a truncated one")
	slices.Sort(c.pageNames)
	c.names, c.pageNames = append(c.names, c.pageNames...), nil
	return *isTruncated
}

func (f *fixture) listV1(query listQuery) []string {
	c := pageCollector{fixture: f, listQuery: query}
	for input := (&s3.ListObjectsInput{Bucket: f.bucket, Prefix: &query.prefix, Delimiter: &query.delimiter, MaxKeys: &query.pageSize}); ; {
		page, err := f.reader.ListObjects(f.ctx, input)
		require.NoError(f, err)
		for _, entry := range page.Contents {
			c.pageNames, input.Marker = append(c.pageNames, *entry.Key), entry.Key
		}
		if !c.endPage(page.CommonPrefixes, page.IsTruncated) {
			return c.names
		}
		if query.delimiter != "" {
			input.Marker = page.NextMarker
		}
	}
}

func (f *fixture) listV2(query listQuery) []string {
	c := pageCollector{fixture: f, listQuery: query}
	for input := (&s3.ListObjectsV2Input{Bucket: f.bucket, Prefix: &query.prefix, Delimiter: &query.delimiter, MaxKeys: &query.pageSize}); ; {
		page, err := f.reader.ListObjectsV2(f.ctx, input)
		require.NoError(f, err)
		require.EqualValues(f, len(page.Contents)+len(page.CommonPrefixes), *page.KeyCount)
		for _, entry := range page.Contents {
			c.pageNames = append(c.pageNames, *entry.Key)
		}
		if input.ContinuationToken = page.NextContinuationToken; !c.endPage(page.CommonPrefixes, page.IsTruncated) {
			return c.names
		}
	}
}

func (f *fixture) listVersions(query listQuery) []string {
	c := pageCollector{fixture: f, listQuery: query}
	for input := (&s3.ListObjectVersionsInput{Bucket: f.bucket, Prefix: &query.prefix, Delimiter: &query.delimiter, MaxKeys: &query.pageSize}); ; {
		page, err := f.reader.ListObjectVersions(f.ctx, input)
		require.NoError(f, err)
		for _, entry := range page.Versions {
			c.pageNames = append(c.pageNames, *entry.Key)
		}
		for _, entry := range page.DeleteMarkers {
			index, _ := slices.BinarySearch(c.pageNames, *entry.Key)
			c.pageNames = slices.Insert(c.pageNames, index, *entry.Key)
		}
		if input.KeyMarker, input.VersionIdMarker = page.NextKeyMarker, page.NextVersionIdMarker; !c.endPage(page.CommonPrefixes, page.IsTruncated) {
			return c.names
		}
	}
}

func (f *fixture) listUploads(query listQuery) []string {
	c := pageCollector{fixture: f, listQuery: query}
	for input := (&s3.ListMultipartUploadsInput{Bucket: f.bucket, Prefix: &query.prefix, Delimiter: &query.delimiter, MaxUploads: &query.pageSize}); ; {
		page, err := f.reader.ListMultipartUploads(f.ctx, input)
		require.NoError(f, err)
		for _, entry := range page.Uploads {
			c.pageNames = append(c.pageNames, *entry.Key)
		}
		if input.KeyMarker, input.UploadIdMarker = page.NextKeyMarker, page.NextUploadIdMarker; !c.endPage(page.CommonPrefixes, page.IsTruncated) {
			return c.names
		}
	}
}

// Directory b/ spans three ranges and must appear once. Directory c/ has only deleted keys, in
// ranges that are empty for ListObjects.
func TestListingsAcrossRangesWithEveryPageSize(t *testing.T) {
	f := newFixture(t, versionedBucket)
	live := []string{"a-b", "a.b", "a/b", "a0", "b/1", "b/2/x", "b/2/y", "b/3", "d", "d/", "é"}
	deleted := []string{"c/1", "c/2", "c/3"}
	for _, key := range slices.Concat(live, deleted, []string{"d"}) {
		f.putObject(key, key)
		f.openUpload(key)
	}
	for _, key := range deleted {
		f.deleteObject(key, nil)
	}
	for _, key := range []string{"b/2/y", "b/3", "c", "c/2", "c/3", "c/4", "d"} {
		f.splitRange(key)
	}
	allVersions := slices.Sorted(slices.Values(slices.Concat(live, deleted, deleted, []string{"d"})))
	allUploads := slices.Sorted(slices.Values(slices.Concat(live, deleted, []string{"d"})))
	topVersions := []string{"a-b", "a.b", "a/", "a0", "b/", "c/", "d", "d", "d/", "é"}
	belowB := []string{"b/1", "b/2/", "b/3"}
	for _, testCase := range []struct {
		listQuery
		objects, versions, uploads []string
	}{
		{listQuery{}, live, allVersions, allUploads},
		{listQuery{delimiter: "/"}, []string{"a-b", "a.b", "a/", "a0", "b/", "d", "d/", "é"}, topVersions, topVersions},
		{listQuery{prefix: "b/", delimiter: "/"}, belowB, belowB, belowB},
		{listQuery{prefix: "c"}, nil, slices.Sorted(slices.Values(slices.Concat(deleted, deleted))), deleted},
		{listQuery{prefix: "c0"}, nil, nil, nil},
	} {
		query := testCase.listQuery
		for query.pageSize = 1; int(query.pageSize) <= len(testCase.versions)+1; query.pageSize++ {
			require.Equal(t, testCase.objects, f.listV1(query), "V1 %+v", query)
			require.Equal(t, testCase.objects, f.listV2(query), "V2 %+v", query)
			require.Equal(t, testCase.versions, f.listVersions(query), "versions %+v", query)
			require.Equal(t, testCase.uploads, f.listUploads(query), "uploads %+v", query)
		}
	}

	page, err := f.reader.ListObjectsV2(f.ctx, &s3.ListObjectsV2Input{Bucket: f.bucket, Delimiter: new("/"), StartAfter: new("b/1"), MaxKeys: new(int32(1))})
	require.NoError(t, err)
	require.Equal(t, []any{"d", int64(1), computeETag([]byte("d"))}, []any{*page.Contents[0].Key, *page.Contents[0].Size, *page.Contents[0].ETag})
	page, err = f.reader.ListObjectsV2(f.ctx, &s3.ListObjectsV2Input{Bucket: f.bucket, MaxKeys: new(int32(0))})
	require.NoError(t, err)
	require.Equal(t, []any{int32(0), false}, []any{*page.KeyCount, *page.IsTruncated})
	f.expectError(400, "InvalidArgument")(f.reader.ListObjectsV2(f.ctx, &s3.ListObjectsV2Input{Bucket: f.bucket, ContinuationToken: new("unknown")}))
	f.expectError(400, "InvalidArgument")(f.reader.ListObjectVersions(f.ctx, &s3.ListObjectVersionsInput{Bucket: f.bucket, VersionIdMarker: new("null")}))
}

func TestListingSkipsNothingWhileRangesSplit(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	expected := make([]string, 1200)
	f.runConcurrently(len(expected), func(index int) error {
		expected[index] = fmt.Sprintf("key-%04d", index)
		_, err := f.writer.PutObject(f.ctx, f.makePut(expected[index], ""))
		return err
	})
	splitsDone := make(chan struct{})
	go func() {
		defer close(splitsDone)
		for index := range 12 {
			f.splitRange(expected[(index*457+50)%len(expected)])
		}
	}()
	defer func() { <-splitsDone }()
	for isFinal := false; !isFinal; {
		select {
		case <-splitsDone:
			isFinal = true
		default:
		}
		require.Equal(t, expected, f.listV2(listQuery{pageSize: 1000}))
		require.Equal(t, expected, f.listVersions(listQuery{pageSize: 171}))
	}
}

func TestVersionListingResumesAfterDeletedMarkerVersion(t *testing.T) {
	f := newFixture(t, versionedBucket)
	oldest := f.putObject("key", "a").VersionId
	f.setVersioning(types.BucketVersioningStatusSuspended)
	f.putObject("key", "b")
	f.setVersioning(types.BucketVersioningStatusEnabled)
	middle, newest := f.putObject("key", "c").VersionId, f.putObject("key", "d").VersionId

	input := &s3.ListObjectVersionsInput{Bucket: f.bucket, MaxKeys: new(int32(1))}
	for _, expected := range []*string{newest, middle, new("null"), oldest} {
		page, err := f.reader.ListObjectVersions(f.ctx, input)
		require.NoError(t, err)
		require.Equal(t, []any{*expected, expected == newest, expected != oldest}, []any{*page.Versions[0].VersionId, *page.Versions[0].IsLatest, *page.IsTruncated})
		if expected != newest {
			f.deleteObject("key", expected)
		}
		input.KeyMarker, input.VersionIdMarker = page.NextKeyMarker, page.NextVersionIdMarker
	}
}

func TestUnusualKeysKeepTheirBytesAndOrder(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	expected := []string{"\x01", " ", "%2B", "&<a>", "../a", "a\n", "a b", "a+b", "a//b", "a?b#c",
		strings.Repeat("k", object.MaxKeySize), "é", "\uff21", "\U0001f4be"}
	for _, key := range expected {
		f.putObject(key, key)
	}
	var listed []string
	for input := (&s3.ListObjectsInput{Bucket: f.bucket, EncodingType: types.EncodingTypeUrl, MaxKeys: new(int32(1))}); ; {
		page, err := f.reader.ListObjects(f.ctx, input)
		require.NoError(t, err)
		key, err := url.QueryUnescape(*page.Contents[0].Key)
		require.NoError(t, err)
		f.requireContent(key, nil, key)
		if listed, input.Marker = append(listed, key), &key; !aws.ToBool(page.IsTruncated) {
			break
		}
	}
	require.Equal(t, expected, listed)
}
