package s3source

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site/importscan"
)

// Another Rangestore replaces a consumed ETag by a unique one, which has the form of an upload with one part. It is no digest,
// and says nothing about the parts. A locked version has it only in the reads that name no version ID.

const uniqueETagSuffix = "-1"

var requestIDPattern = regexp.MustCompile(`^[0-9a-f]{16}$`)

// resemblesRangestore reports whether a response can be from a Rangestore, which sends no Server header. AWS and MinIO add x-amz-id-2.
func resemblesRangestore(header http.Header) bool {
	return requestIDPattern.MatchString(header.Get("X-Amz-Request-Id")) && header.Get("X-Amz-Id-2") == ""
}

func getResponseHeader(metadata middleware.Metadata) http.Header {
	if response, isHTTP := awsmiddleware.GetRawResponse(metadata).(*smithyhttp.Response); isHTTP {
		return response.Header
	}
	return nil
}

// CountParts returns the part count of a version whose ETag ends in "-1", or 0 for a PutObject. Only ErrVersionGone and
// ErrUnsupported concern the version alone.
func (s *Source) CountParts(ctx context.Context, listed importscan.Version) (uint32, error) {
	if !s.mayHaveUniqueETags {
		return 1, nil
	}
	response, err := s.sendRequest(ctx, listed, versionRequest{operation: "HeadObject", method: http.MethodHead, parameter: "partNumber=1"})
	if err != nil {
		// The response has no body, so expired credentials and a balancer without backends look like a failure of the version.
		if bucketErr := s.CheckBucket(ctx); bucketErr != nil {
			return 0, fmt.Errorf("read from the source: %w", bucketErr)
		}
		if hasErrorCode(err, "BadRequest") {
			err = fmt.Errorf("%w: HeadObject is refused, as for SSE-C: %w", ErrUnsupported, err)
		}
		return 0, describeFailure(listed, err)
	}
	defer response.Body.Close()
	text := cmp.Or(response.Header.Get("X-Amz-Mp-Parts-Count"), "0")
	count, err := strconv.ParseUint(text, 10, 32)
	if err != nil || count > object.MaxPartCount {
		return 0, fmt.Errorf("%w: its part count is %.16q, expected at most %d", ErrUnsupported, text, object.MaxPartCount)
	}
	return uint32(count), nil
}

// ReplacedETag is a version that is current under another ETag than its listed one, which a write has consumed.
type ReplacedETag struct {
	importscan.Version
	Consumed, Current *pb.ETag
}

// FindReplacedETags lists the current objects of window, unless the source can have no such version.
func (s *Source) FindReplacedETags(ctx context.Context, window importscan.Window) (replaced []ReplacedETag, _ error) {
	if !s.mayHaveUniqueETags || !s.hasObjectLock || len(window.Versions) == 0 {
		return nil, nil
	}
	newest := map[string]importscan.Version{}
	for index, version := range window.Versions {
		if !version.IsDeleteMarker && (index == 0 || version.Key != window.Versions[index-1].Key) {
			newest[version.Key] = version
		}
	}
	input := &s3.ListObjectsV2Input{Bucket: &s.bucket, EncodingType: types.EncodingTypeUrl, StartAfter: &window.AfterKey}
	lastKey, key := window.Versions[len(window.Versions)-1].Key, ""
	for pages := s3.NewListObjectsV2Paginator(s.client, input); len(newest) > 0 && key < lastKey && pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return nil, fmt.Errorf("list the objects of bucket %q after key %q: %w", s.bucket, window.AfterKey, err)
		}
		for _, entry := range page.Contents {
			if key, err = url.QueryUnescape(aws.ToString(entry.Key)); err != nil {
				return nil, fmt.Errorf("decode the listed key %q: %w", aws.ToString(entry.Key), err)
			}
			listed, isListed := newest[key]
			delete(newest, key)
			if etag := normalizeETag(aws.ToString(entry.ETag)); isListed && etag != listed.ETag && strings.HasSuffix(etag, uniqueETagSuffix) {
				if replaced, err = s.appendReplacedETag(ctx, replaced, listed); err != nil {
					return nil, err
				}
			}
		}
	}
	return replaced, nil
}

// appendReplacedETag reads the ID and the ETag of the current version at once, because a newer one may have arrived since listed.
func (s *Source) appendReplacedETag(ctx context.Context, replaced []ReplacedETag, listed importscan.Version) ([]ReplacedETag, error) {
	output, err := s.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &s.bucket, Key: &listed.Key})
	// The copy reports a version with SSE-C.
	if hasErrorCode(err, "NotFound", "BadRequest") {
		return replaced, nil
	} else if err != nil {
		return nil, fmt.Errorf("read the current ETag of object %q: %w", listed.Key, err)
	}
	consumed, consumedErr := parseETag(listed.ETag)
	current, currentErr := parseETag(normalizeETag(aws.ToString(output.ETag)))
	if consumedErr == nil && currentErr == nil && !current.EqualVT(consumed) && cmp.Or(aws.ToString(output.VersionId), object.NullVersionID) == listed.ID {
		replaced = append(replaced, ReplacedETag{listed, consumed, current})
	}
	return replaced, nil
}
