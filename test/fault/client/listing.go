package client

import (
	"context"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/rangestore/rangestore/test/fault/history"
)

func (c *call) listPage(ctx context.Context, sdk *s3.Client) (*history.Page, error) {
	listing := c.Listing
	prefix, delimiter, pageSize := omitZero(listing.Prefix), omitZero(listing.Delimiter), aws.Int32(int32(listing.PageSize))
	keyMarker, versionMarker := omitZero(listing.After.Key), omitZero(listing.After.VersionID)
	switch c.Kind {
	case history.ListObjectsV1:
		output, err := sdk.ListObjects(ctx, &s3.ListObjectsInput{Bucket: &c.Bucket, Prefix: prefix, Delimiter: delimiter, MaxKeys: pageSize, Marker: keyMarker})
		if err != nil {
			return nil, err
		}
		return &history.Page{Entries: mergeObjects(output.Contents, output.CommonPrefixes), IsTruncated: aws.ToBool(output.IsTruncated)}, nil
	case history.ListObjectsV2:
		input := &s3.ListObjectsV2Input{Bucket: &c.Bucket, Prefix: prefix, Delimiter: delimiter, MaxKeys: pageSize,
			ContinuationToken: omitZero(listing.ContinuationToken)}
		if input.ContinuationToken == nil {
			input.StartAfter = keyMarker
		}
		output, err := sdk.ListObjectsV2(ctx, input)
		if err != nil {
			return nil, err
		}
		return &history.Page{Entries: mergeObjects(output.Contents, output.CommonPrefixes), IsTruncated: aws.ToBool(output.IsTruncated),
			ContinuationToken: aws.ToString(output.NextContinuationToken)}, nil
	case history.ListVersions:
		output, err := sdk.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: &c.Bucket, Prefix: prefix, MaxKeys: pageSize,
			KeyMarker: keyMarker, VersionIdMarker: versionMarker})
		if err != nil {
			return nil, err
		}
		return convertVersions(output), nil
	default:
		output, err := sdk.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: &c.Bucket, Prefix: prefix, MaxUploads: pageSize,
			KeyMarker: keyMarker, UploadIdMarker: versionMarker})
		if err != nil {
			return nil, err
		}
		page := &history.Page{IsTruncated: aws.ToBool(output.IsTruncated)}
		for _, upload := range output.Uploads {
			page.Entries = append(page.Entries, history.Entry{Key: aws.ToString(upload.Key), VersionID: aws.ToString(upload.UploadId)})
		}
		return page, nil
	}
}

func mergeObjects(objects []types.Object, commonPrefixes []types.CommonPrefix) []history.Entry {
	var keys, prefixes []history.Entry
	for _, object := range objects {
		keys = append(keys, history.Entry{Key: aws.ToString(object.Key), ETag: aws.ToString(object.ETag)})
	}
	for _, prefix := range commonPrefixes {
		prefixes = append(prefixes, history.Entry{Key: aws.ToString(prefix.Prefix), IsPrefix: true})
	}
	return mergeEntries(keys, prefixes)
}

// convertVersions merges versions and delete markers by key. The SDK does not
// preserve their interleaving within a key, so the entry named by the
// response's markers is moved to the end, where the next page continues.
func convertVersions(output *s3.ListObjectVersionsOutput) *history.Page {
	var versions, markers []history.Entry
	for _, version := range output.Versions {
		versions = append(versions, history.Entry{Key: aws.ToString(version.Key), VersionID: aws.ToString(version.VersionId), ETag: aws.ToString(version.ETag)})
	}
	for _, marker := range output.DeleteMarkers {
		markers = append(markers, history.Entry{Key: aws.ToString(marker.Key), VersionID: aws.ToString(marker.VersionId)})
	}
	page := &history.Page{Entries: mergeEntries(versions, markers), IsTruncated: aws.ToBool(output.IsTruncated)}
	if last := len(versions) - 1; page.IsTruncated && last >= 0 &&
		versions[last].Key == aws.ToString(output.NextKeyMarker) && versions[last].VersionID == aws.ToString(output.NextVersionIdMarker) {
		page.Entries = append(mergeEntries(versions[:last], markers), versions[last])
	}
	return page
}

// mergeEntries merges by key and keeps the order within each input, so an unsorted input stays unsorted.
func mergeEntries(left, right []history.Entry) []history.Entry {
	merged := make([]history.Entry, 0, len(left)+len(right))
	for len(left) > 0 && len(right) > 0 {
		if left[0].Key <= right[0].Key {
			merged, left = append(merged, left[0]), left[1:]
		} else {
			merged, right = append(merged, right[0]), right[1:]
		}
	}
	return append(append(merged, left...), right...)
}
