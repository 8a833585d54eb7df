package s3source

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/site/importscan"
)

// maxListingSize bounds a response. 1,000 entries with encoded keys and IDs of the maximum length have about 5 MiB.
const maxListingSize = 16 << 20

// listingDocument replaces the SDK's output, which separates delete markers from versions and so loses their order.
type listingDocument struct {
	XMLName             xml.Name `xml:"ListVersionsResult"`
	EncodingType        string
	IsTruncated         *bool
	NextKeyMarker       string
	NextVersionIDMarker string `xml:"NextVersionIdMarker"`
	// Elements are all other children, in document order.
	Elements []struct {
		XMLName      xml.Name
		Key, ETag    string
		VersionID    string `xml:"VersionId"`
		Size         int64
		LastModified time.Time
	} `xml:",any"`
}

// incompleteListingError makes the SDK repeat the request.
type incompleteListingError struct{ error }

func (incompleteListingError) RetryableError() bool { return true }

// HandleDeserialize decodes a successful response before the SDK does. The SDK takes an empty body for an empty last page,
// which would remove every later version of the import.
func (d *listingDocument) HandleDeserialize(ctx context.Context, input middleware.DeserializeInput, next middleware.DeserializeHandler) (
	middleware.DeserializeOutput, middleware.Metadata, error,
) {
	output, metadata, err := next.HandleDeserialize(ctx, input)
	response, hasResponse := output.RawResponse.(*smithyhttp.Response)
	if err != nil || !hasResponse || response.StatusCode != http.StatusOK {
		return output, metadata, err
	}
	body := response.Body
	defer body.Close()
	*d, response.Body = listingDocument{}, io.NopCloser(strings.NewReader("<ListVersionsResult/>"))
	if err := xml.NewDecoder(io.LimitReader(body, maxListingSize)).Decode(d); err != nil {
		return output, metadata, incompleteListingError{fmt.Errorf("decode a listing of at most %d bytes: %w", maxListingSize, err)}
	}
	// Only a connection whose response was read to its end is reused.
	_, err = io.Copy(io.Discard, io.LimitReader(body, maxListingSize))
	return output, metadata, err
}

// ID names the middleware.
func (*listingDocument) ID() string { return "ListingDocument" }

// ListVersions returns the page at marker, with at most maxCount versions.
func (s *Source) ListVersions(ctx context.Context, marker importscan.Marker, maxCount int32) (page importscan.Page, _ error) {
	input := &s3.ListObjectVersionsInput{Bucket: &s.bucket, EncodingType: types.EncodingTypeUrl, MaxKeys: &maxCount}
	if marker.Key != "" {
		input.KeyMarker = &marker.Key
	}
	if marker.VersionID != "" {
		input.VersionIdMarker = &marker.VersionID
	}
	document := &listingDocument{}
	_, err := s.client.ListObjectVersions(ctx, input, s3.WithAPIOptions(func(stack *middleware.Stack) error {
		return stack.Deserialize.Add(document, middleware.After)
	}))
	if err == nil {
		page, err = document.parsePage(marker)
	}
	if err != nil {
		return importscan.Page{}, fmt.Errorf("list bucket %q after key %q: %w", s.bucket, marker.Key, err)
	}
	return page, nil
}

// decodeKey follows the response, because a service may ignore the requested encoding.
func (d *listingDocument) decodeKey(text string) (string, error) {
	if d.EncodingType != string(types.EncodingTypeUrl) {
		return text, nil
	}
	return url.QueryUnescape(text)
}

func (d *listingDocument) parsePage(marker importscan.Marker) (page importscan.Page, _ error) {
	for _, element := range d.Elements {
		name := element.XMLName.Local
		if name != "Version" && name != "DeleteMarker" {
			continue
		}
		key, err := d.decodeKey(element.Key)
		if err != nil || key == "" || element.Size < 0 || element.LastModified.IsZero() {
			return page, fmt.Errorf("the entry with Key %q has an invalid Key, Size or LastModified", element.Key)
		}
		version := importscan.Version{
			Key: key, ID: cmp.Or(element.VersionID, object.NullVersionID), IsDeleteMarker: name == "DeleteMarker",
			LastModifiedMs: element.LastModified.UnixMilli(),
		}
		if !version.IsDeleteMarker {
			version.Size, version.ETag = element.Size, normalizeETag(element.ETag)
		}
		page.Versions = append(page.Versions, version)
	}
	if d.IsTruncated == nil {
		return page, errors.New("the response lacks IsTruncated")
	}
	if *d.IsTruncated {
		key, err := d.decodeKey(d.NextKeyMarker)
		if page.Next = (&importscan.Marker{Key: key, VersionID: d.NextVersionIDMarker}); err != nil || key == "" || *page.Next == marker {
			return page, fmt.Errorf("the response is truncated, but NextKeyMarker %q does not continue it", d.NextKeyMarker)
		}
	}
	return page, nil
}

func normalizeETag(text string) string { return strings.Trim(text, `"`) }
