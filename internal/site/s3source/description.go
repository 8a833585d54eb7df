package s3source

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/rangestore/rangestore/internal/checksum"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site/importscan"
)

// DescribeVersion returns a listed version without its ID and content ID. A delete marker needs no request.
func (s *Source) DescribeVersion(ctx context.Context, listed importscan.Version) (*pb.Version, error) {
	version := &pb.Version{IsDeleteMarker: listed.IsDeleteMarker, Size: listed.Size, LastModifiedUs: listed.LastModifiedMs * 1000}
	if listed.IsDeleteMarker {
		return version, nil
	}
	var err error
	if version.Etag, err = parseETag(listed.ETag); err != nil {
		return nil, describeFailure(listed, err)
	}
	version.PartCount, version.Attributes = version.Etag.PartCount, &pb.ObjectAttributes{}
	// HeadObject is last, so that it detects a null version that was replaced during the other requests.
	for _, read := range []func(context.Context, importscan.Version, *pb.Version) error{s.readTags, s.readRetention, s.readLegalHold, s.readHeaders} {
		if err := read(ctx, listed, version); err != nil {
			return nil, describeFailure(listed, err)
		}
	}
	return version, nil
}

func parseETag(text string) (*pb.ETag, error) {
	digestText, countText, _ := strings.Cut(text, "-")
	// A text that does not parse differs from that of the result.
	digest, _ := hex.DecodeString(digestText)
	partCount, _ := strconv.ParseUint(countText, 10, 32)
	if len(digest) != md5.Size || partCount > object.MaxPartCount || string(object.AppendETag(nil, digest, uint32(partCount))) != text {
		return nil, fmt.Errorf("%w: ETag %q is not 32 lowercase hexadecimal digits with an optional part count", ErrUnsupported, text)
	}
	return &pb.ETag{Digest: digest, PartCount: uint32(partCount)}, nil
}

func sortAttributes(attributes []*pb.Attribute) {
	slices.SortFunc(attributes, func(left, right *pb.Attribute) int { return strings.Compare(left.Name, right.Name) })
}

// readTags, readRetention and readLegalHold have their own requests, because HeadObject silently omits what the credentials may not read.
func (s *Source) readTags(ctx context.Context, listed importscan.Version, version *pb.Version) error {
	output, err := s.client.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: &s.bucket, Key: &listed.Key, VersionId: &listed.ID})
	if err != nil {
		return err
	}
	for _, tag := range output.TagSet {
		version.Attributes.Tags = append(version.Attributes.Tags, &pb.Attribute{Name: aws.ToString(tag.Key), Value: []byte(aws.ToString(tag.Value))})
	}
	sortAttributes(version.Attributes.Tags)
	return nil
}

const noLockCode = "NoSuchObjectLockConfiguration"

func (s *Source) readRetention(ctx context.Context, listed importscan.Version, version *pb.Version) error {
	if s.ObjectLock == nil {
		return nil
	}
	output, err := s.client.GetObjectRetention(ctx, &s3.GetObjectRetentionInput{Bucket: &s.bucket, Key: &listed.Key, VersionId: &listed.ID})
	if hasErrorCode(err, noLockCode) || err == nil && output.Retention != nil && *output.Retention == (types.ObjectLockRetention{}) {
		return nil
	}
	if err != nil {
		return err
	}
	if output.Retention == nil {
		return fmt.Errorf("GetObjectRetention: %w", errEmptyResponse)
	}
	mode := pb.RetentionMode(pb.RetentionMode_value["RETENTION_MODE_"+string(output.Retention.Mode)])
	if mode == pb.RetentionMode_RETENTION_MODE_NONE || output.Retention.RetainUntilDate == nil {
		return fmt.Errorf("%w: its retention has the unknown Mode %q, or no RetainUntilDate", ErrUnsupported, output.Retention.Mode)
	}
	version.Attributes.Retention = &pb.Retention{Mode: mode, RetainUntilUs: output.Retention.RetainUntilDate.UnixMicro()}
	return nil
}

func (s *Source) readLegalHold(ctx context.Context, listed importscan.Version, version *pb.Version) error {
	if s.ObjectLock == nil {
		return nil
	}
	output, err := s.client.GetObjectLegalHold(ctx, &s3.GetObjectLegalHoldInput{Bucket: &s.bucket, Key: &listed.Key, VersionId: &listed.ID})
	switch {
	case hasErrorCode(err, noLockCode):
	case err != nil:
		return err
	case output.LegalHold == nil:
		return fmt.Errorf("GetObjectLegalHold: %w", errEmptyResponse)
	case output.LegalHold.Status == types.ObjectLockLegalHoldStatusOn:
		version.Attributes.LegalHold = pb.LegalHold_LEGAL_HOLD_ON
	case output.LegalHold.Status == types.ObjectLockLegalHoldStatusOff:
		version.Attributes.LegalHold = pb.LegalHold_LEGAL_HOLD_OFF
	default:
		return fmt.Errorf("%w: its legal hold has the unknown Status %q", ErrUnsupported, output.LegalHold.Status)
	}
	return nil
}

func (s *Source) readHeaders(ctx context.Context, listed importscan.Version, version *pb.Version) error {
	output, err := s.client.HeadObject(ctx, &s3.HeadObjectInput{
		Bucket: &s.bucket, Key: &listed.Key, VersionId: &listed.ID, ChecksumMode: types.ChecksumModeEnabled,
	})
	switch {
	// The response has no body. Expired credentials can have this status too, but would have failed readTags.
	case hasErrorCode(err, "BadRequest"):
		return fmt.Errorf("%w: HeadObject is refused, as for SSE-C: %w", ErrUnsupported, err)
	case err != nil:
		return err
	case normalizeETag(aws.ToString(output.ETag)) != listed.ETag || aws.ToInt64(output.ContentLength) != listed.Size:
		return fmt.Errorf("%w: HeadObject returns ETag %s and size %d", ErrVersionGone, aws.ToString(output.ETag), aws.ToInt64(output.ContentLength))
	case aws.ToInt32(output.MissingMeta) > 0:
		return fmt.Errorf("%w: %d of its metadata entries are not valid headers", ErrUnsupported, *output.MissingMeta)
	}
	version.Attributes.StorageClass, _ = object.ParseStorageClass(string(output.StorageClass))
	header := awsmiddleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response).Header
	for name, values := range header {
		if name = strings.ToLower(name); isStoredHeader(name) {
			version.Attributes.Headers = append(version.Attributes.Headers, &pb.Attribute{Name: name, Value: []byte(strings.Join(values, ","))})
		}
	}
	sortAttributes(version.Attributes.Headers)
	version.Checksum, err = parseChecksum(header)
	return err
}

func isStoredHeader(name string) bool {
	return strings.HasPrefix(name, "x-amz-meta-") ||
		slices.Contains([]string{"cache-control", "content-disposition", "content-encoding", "content-language", "content-type", "expires"}, name)
}

// parseChecksum returns nil without a checksum. The part count marks a composite one, because MinIO sends no x-amz-checksum-type.
func parseChecksum(header http.Header) (*pb.Checksum, error) {
	for algorithm := checksum.None + 1; checksum.IsKnown(algorithm); algorithm++ {
		name := checksum.GetAlgorithmName(algorithm)
		text := header.Get("x-amz-checksum-" + name)
		if text == "" {
			continue
		}
		encoded, _, isComposite := strings.Cut(text, "-")
		value, err := base64.StdEncoding.DecodeString(encoded)
		if err != nil || len(value) != checksum.GetSize(algorithm) {
			return nil, fmt.Errorf("%w: its %s checksum %q is malformed", ErrUnsupported, name, text)
		}
		return &pb.Checksum{Algorithm: algorithm, Value: value, IsComposite: isComposite}, nil
	}
	return nil, nil
}
