package scale

import (
	"context"
	"slices"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/rangestore/rangestore/internal/bench"
)

const pageSize = 1000

// visibility says whether a listing has to contain a key or a directory.
type visibility int

const (
	visibilityForbidden visibility = iota
	// visibilityOptional is that of a key whose delete overlaps the listing.
	visibilityOptional
	visibilityRequired
)

// listingChecker compares ListObjectsV2 pages with a dataset.
type listingChecker struct {
	clients *S3Clients
	dataset Dataset
	// beginListing is called before a request, and its result after the response.
	beginListing func() (getVisibility func(keyIndex int) visibility)

	flatLatency, delimiterLatency bench.Histogram
}

func (c *listingChecker) checkFlatPage(ctx context.Context, firstIndex int) error {
	getVisibility := c.beginListing()
	page, err := timeCall(ctx, &c.flatLatency, c.clients.getClient().ListObjectsV2,
		&s3.ListObjectsV2Input{Bucket: &c.dataset.Bucket, Prefix: aws.String(KeyPrefix), StartAfter: aws.String(formatMarker(firstIndex))})
	if err != nil {
		return err
	}
	var names []string
	for _, entry := range page.Contents {
		names = append(names, *entry.Key)
	}
	return c.dataset.checkNames(names, *page.IsTruncated, firstIndex, 1, getVisibility, func(nameIndex, keyIndex int) error {
		entry := page.Contents[nameIndex]
		if expected := c.dataset.getETag(keyIndex, c.dataset.VersionsPerKey-1); *entry.ETag != expected || *entry.Size != 0 {
			return newWrongAnswer("%s has ETag %s and size %d, expected %s and 0", *entry.Key, *entry.ETag, *entry.Size, expected)
		}
		return nil
	})
}

// checkDelimiterPage lists the directories from the one that holds firstIndex.
func (c *listingChecker) checkDelimiterPage(ctx context.Context, firstIndex int) error {
	firstIndex -= firstIndex % keysPerDirectory
	getVisibility, marker := c.beginListing(), string(appendDirectory(nil, firstIndex)[:directoryLength-1])
	page, err := timeCall(ctx, &c.delimiterLatency, c.clients.getClient().ListObjectsV2,
		&s3.ListObjectsV2Input{Bucket: &c.dataset.Bucket, Prefix: aws.String(KeyPrefix), Delimiter: aws.String("/"), StartAfter: &marker})
	if err != nil {
		return err
	}
	if len(page.Contents) > 0 {
		return newWrongAnswer("delimiter listing after %s has key %s", marker, *page.Contents[0].Key)
	}
	var names []string
	for _, entry := range page.CommonPrefixes {
		names = append(names, *entry.Prefix)
	}
	return c.dataset.checkNames(names, *page.IsTruncated, firstIndex, keysPerDirectory, getVisibility, func(int, int) error { return nil })
}

// checkNames checks a page of keys (keysPerName is 1) or of directories. It must be full unless it is
// the last, and hold every required name of its span, no forbidden one and no other, in order.
func (d Dataset) checkNames(names []string, isTruncated bool, firstIndex, keysPerName int, getVisibility func(int) visibility,
	checkEntry func(nameIndex, keyIndex int) error,
) error {
	if isTruncated && len(names) != pageSize || !slices.IsSorted(names) {
		return newWrongAnswer("page from %s is unsorted, or truncated at %d entries", FormatKey(firstIndex), len(names))
	}
	appendName := appendKey
	if keysPerName > 1 {
		appendName = appendDirectory
	}
	var name []byte
	nameIndex := 0
	skipNightlyNames := func() {
		for nameIndex < len(names) && isNightlyKey(names[nameIndex]) {
			nameIndex++
		}
	}
	skipNightlyNames()
	for keyIndex := firstIndex; keyIndex < d.KeyCount; keyIndex += keysPerName {
		expected := visibilityForbidden
		for index := keyIndex; index < min(keyIndex+keysPerName, d.KeyCount) && expected != visibilityRequired; index++ {
			expected = max(expected, getVisibility(index))
		}
		if expected == visibilityForbidden {
			continue
		}
		switch name = appendName(name[:0], keyIndex); {
		case nameIndex < len(names) && names[nameIndex] == string(name):
			if err := checkEntry(nameIndex, keyIndex); err != nil {
				return err
			}
			nameIndex++
			skipNightlyNames()
		case nameIndex < len(names) && names[nameIndex] < string(name):
			return newWrongAnswer("listing has %s, which is deleted, repeated or unknown", names[nameIndex])
		case isTruncated && names[len(names)-1] < string(name):
			return nil
		case expected == visibilityRequired:
			return newWrongAnswer("listing omits %s", name)
		}
	}
	if nameIndex < len(names) {
		return newWrongAnswer("listing has %s, which is deleted, repeated or unknown", names[nameIndex])
	}
	return nil
}
