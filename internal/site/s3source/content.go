package s3source

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site/importscan"
)

// maxParallelHeads bounds the requests for the part sizes of one version.
const maxParallelHeads = 8

// Part locates one part in the bytes of its version. S3 does not list the MD5 of a part.
type Part struct{ Offset, Size int64 }

// ListParts returns the partCount parts of a version in order.
func (s *Source) ListParts(ctx context.Context, listed importscan.Version, partCount int) ([]Part, error) {
	parts, err := s.listParts(ctx, listed, partCount)
	return parts, describeFailure(listed, err)
}

func (s *Source) listParts(ctx context.Context, listed importscan.Version, partCount int) (parts []Part, err error) {
	sizes := []int64{listed.Size}
	if partCount > 1 {
		// AWS lists sizes only for an upload with a checksum, and MinIO misreads part numbers that have gaps, so both requests are needed.
		// MinIO also lists the stored sizes of encrypted and compressed parts.
		if sizes, err = s.listPartSizes(ctx, listed, partCount); err == nil && (len(sizes) != partCount || sumSizes(sizes) != listed.Size) {
			sizes, err = s.headPartSizes(ctx, listed, partCount)
		}
		if err != nil {
			return nil, err
		}
	}
	var offset int64
	for _, size := range sizes {
		if size < 0 || size > object.MaxPartSize {
			return nil, fmt.Errorf("%w: part %d has size %d, expected at most %d", ErrUnsupported, len(parts)+1, size, object.MaxPartSize)
		}
		parts, offset = append(parts, Part{offset, size}), offset+size
	}
	if offset != listed.Size {
		return nil, fmt.Errorf("%w: its parts have %d bytes, expected %d", ErrUnsupported, offset, listed.Size)
	}
	return parts, nil
}

func sumSizes(sizes []int64) (sum int64) {
	for _, size := range sizes {
		sum += size
	}
	return sum
}

// listPartSizes returns no sizes if the source lacks GetObjectAttributes. It ignores IsTruncated, which MinIO can set in the last page.
func (s *Source) listPartSizes(ctx context.Context, listed importscan.Version, partCount int) (sizes []int64, _ error) {
	input := &s3.GetObjectAttributesInput{
		Bucket: &s.bucket, Key: &listed.Key, VersionId: &listed.ID,
		ObjectAttributes: []types.ObjectAttributes{types.ObjectAttributesEtag, types.ObjectAttributesObjectParts},
	}
	for len(sizes) < partCount {
		output, err := s.client.GetObjectAttributes(ctx, input)
		switch {
		case hasErrorCode(err, "NotImplemented", "AccessDenied"), err == nil && (output.ObjectParts == nil || len(output.ObjectParts.Parts) == 0):
			return nil, nil
		case err != nil:
			return nil, err
		case normalizeETag(aws.ToString(output.ETag)) != listed.ETag:
			return nil, fmt.Errorf("%w: GetObjectAttributes returns ETag %s", ErrVersionGone, aws.ToString(output.ETag))
		}
		for _, part := range output.ObjectParts.Parts {
			sizes, input.PartNumberMarker = append(sizes, aws.ToInt64(part.Size)), aws.String(strconv.Itoa(int(aws.ToInt32(part.PartNumber))))
		}
	}
	return sizes, nil
}

func (s *Source) headPartSizes(ctx context.Context, listed importscan.Version, partCount int) ([]int64, error) {
	sizes := make([]int64, partCount)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelHeads)
	for index := range partCount {
		group.Go(func() error {
			response, err := s.sendRequest(ctx, listed, versionRequest{
				operation: "HeadObject", method: http.MethodHead, parameter: fmt.Sprint("partNumber=", index+1), headers: []string{"If-Match", quoteETag(listed)},
			})
			if err != nil {
				return fmt.Errorf("part %d: %w", index+1, err)
			}
			sizes[index] = response.ContentLength
			return response.Body.Close()
		})
	}
	return sizes, group.Wait()
}

func quoteETag(listed importscan.Version) string { return `"` + listed.ETag + `"` }

// OpenVersion returns the description and the stored bytes of a PutObject. With trustsHeaders, the result of ProbeHeaders, that
// takes one request for a version without tags. The caller verifies the bytes, as for ReadPart.
func (s *Source) OpenVersion(ctx context.Context, listed importscan.Version, trustsHeaders bool) (Description, io.ReadCloser, error) {
	var attributes *pb.ObjectAttributes
	var err error
	if !trustsHeaders {
		if attributes, err = s.readLockAndTags(ctx, listed); err != nil {
			return Description{}, nil, describeFailure(listed, err)
		}
	}
	response, err := s.sendRequest(ctx, listed, versionRequest{operation: "GetObject", method: http.MethodGet, headers: checksumHeaders})
	if hasErrorCode(err, "InvalidRequest") {
		err = fmt.Errorf("%w: GetObject is refused, as for SSE-C: %w", ErrUnsupported, err)
	}
	if err != nil {
		return Description{}, nil, describeFailure(listed, err)
	}
	var description Description
	header := response.Header
	if err = checkIdentity("GetObject", response, listed); err == nil && trustsHeaders {
		if attributes, err = parseLock(header); err == nil && showsTags(header) {
			attributes.Tags, err = s.readTags(ctx, listed)
		}
	}
	if err == nil {
		description, err = parseDescription(header, listed, false, attributes)
	}
	if err != nil {
		response.Body.Close()
		return Description{}, nil, describeFailure(listed, err)
	}
	return description, markedBody{response.Body}, nil
}

// ReadPart returns the stored bytes of part, without decoding a Content-Encoding. The reader fails with a BodyError if the response ends early.
// The caller verifies the bytes against the ETag or the checksum of the version.
func (s *Source) ReadPart(ctx context.Context, listed importscan.Version, part Part) (io.ReadCloser, error) {
	if part.Size == 0 {
		return http.NoBody, nil
	}
	byteRange := fmt.Sprintf("%d-%d", part.Offset, part.Offset+part.Size-1)
	response, err := s.sendRequest(ctx, listed, versionRequest{
		operation: "GetObject", method: http.MethodGet, headers: []string{"If-Match", quoteETag(listed), "Range", "bytes=" + byteRange},
	})
	if err != nil {
		return nil, describeFailure(listed, err)
	}
	expectedRange, actualRange := fmt.Sprintf("bytes %s/%d", byteRange, listed.Size), response.Header.Get("Content-Range")
	switch {
	case normalizeETag(response.Header.Get("ETag")) != listed.ETag:
		err = fmt.Errorf("%w: GetObject returns ETag %s", ErrVersionGone, response.Header.Get("ETag"))
	// A response without a range has the whole version.
	case response.ContentLength != part.Size || actualRange != expectedRange && (actualRange != "" || part.Size != listed.Size):
		err = fmt.Errorf("GetObject returns %d bytes and Content-Range %q, expected %q", response.ContentLength, actualRange, expectedRange)
	default:
		return markedBody{response.Body}, nil
	}
	response.Body.Close()
	return nil, describeFailure(listed, err)
}
