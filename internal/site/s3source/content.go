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

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/site/importscan"
)

// Part locates one part in the bytes of its version. S3 does not list the MD5 of a part.
type Part struct{ Offset, Size int64 }

// ListParts returns the parts of a version in order. A PutObject has one.
func (s *Source) ListParts(ctx context.Context, listed importscan.Version) ([]Part, error) {
	parts, err := s.listParts(ctx, listed)
	return parts, describeFailure(listed, err)
}

func (s *Source) listParts(ctx context.Context, listed importscan.Version) (parts []Part, _ error) {
	etag, err := parseETag(listed.ETag)
	if err != nil {
		return nil, err
	}
	partCount, sizes := int(etag.PartCount), []int64{listed.Size}
	if partCount > 1 {
		// AWS lists sizes only for an upload with a checksum, and MinIO misreads part numbers that have gaps, so both requests are needed.
		if sizes, err = s.listPartSizes(ctx, listed, partCount); err == nil && len(sizes) != partCount {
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

func (s *Source) headPartSizes(ctx context.Context, listed importscan.Version, partCount int) (sizes []int64, _ error) {
	for index := range int32(partCount) {
		output, err := s.client.HeadObject(ctx, &s3.HeadObjectInput{
			Bucket: &s.bucket, Key: &listed.Key, VersionId: &listed.ID, IfMatch: quoteETag(listed), PartNumber: aws.Int32(index + 1),
		})
		if err != nil {
			return nil, fmt.Errorf("part %d: %w", index+1, err)
		}
		sizes = append(sizes, aws.ToInt64(output.ContentLength))
	}
	return sizes, nil
}

func quoteETag(listed importscan.Version) *string { return aws.String(`"` + listed.ETag + `"`) }

// ReadPart returns the stored bytes of part, without decoding a Content-Encoding. The reader fails if the response ends early.
// The caller verifies the bytes against the ETag or the checksum of the version.
func (s *Source) ReadPart(ctx context.Context, listed importscan.Version, part Part) (io.ReadCloser, error) {
	if part.Size == 0 {
		return http.NoBody, nil
	}
	byteRange := fmt.Sprintf("%d-%d", part.Offset, part.Offset+part.Size-1)
	output, err := s.client.GetObject(ctx, &s3.GetObjectInput{
		Bucket: &s.bucket, Key: &listed.Key, VersionId: &listed.ID, IfMatch: quoteETag(listed), Range: aws.String("bytes=" + byteRange),
	})
	if err != nil {
		return nil, describeFailure(listed, err)
	}
	expectedRange, actualRange := fmt.Sprintf("bytes %s/%d", byteRange, listed.Size), aws.ToString(output.ContentRange)
	switch {
	case normalizeETag(aws.ToString(output.ETag)) != listed.ETag:
		err = fmt.Errorf("%w: GetObject returns ETag %s", ErrVersionGone, aws.ToString(output.ETag))
	// A response without a range has the whole version.
	case aws.ToInt64(output.ContentLength) != part.Size || actualRange != expectedRange && (actualRange != "" || part.Size != listed.Size):
		err = fmt.Errorf("GetObject returns %d bytes and Content-Range %q, expected %q", aws.ToInt64(output.ContentLength), actualRange, expectedRange)
	default:
		return output.Body, nil
	}
	output.Body.Close()
	return nil, describeFailure(listed, err)
}
