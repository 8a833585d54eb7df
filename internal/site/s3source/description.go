package s3source

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/rangestore/rangestore/internal/checksum"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site/importscan"
)

// Description is what a listing omits of a version.
type Description struct {
	Attributes *pb.ObjectAttributes
	// Checksum may be nil.
	Checksum *pb.Checksum
	// HasOpaqueETag means that the ETag may be no digest of the content.
	HasOpaqueETag bool
}

// CompleteVersion returns a copy of the version of a listing, with d.
func (d Description) CompleteVersion(listed *pb.Version) *pb.Version {
	return &pb.Version{
		Id: listed.Id, Size: listed.Size, Etag: listed.Etag, LastModifiedUs: listed.LastModifiedUs, PartCount: listed.PartCount,
		Attributes: d.Attributes, Checksum: d.Checksum,
	}
}

// DescribeVersion takes 2 requests, and 4 in a bucket with object lock.
func (s *Source) DescribeVersion(ctx context.Context, listed importscan.Version) (description Description, _ error) {
	exact, err := s.readLockAndTags(ctx, listed)
	var header http.Header
	if err == nil {
		// HeadObject is last, so that it detects a null version that was replaced during the other requests.
		header, err = s.readHeader(ctx, listed)
	}
	if err == nil {
		description, err = parseDescription(header, listed, strings.Contains(listed.ETag, "-"), exact)
	}
	return description, describeFailure(listed, err)
}

// RereadVersion returns the tags and the lock of a version, and for a null version, which can be rewritten, also its headers.
func (s *Source) RereadVersion(ctx context.Context, listed importscan.Version) (*pb.ObjectAttributes, error) {
	attributes, err := s.readLockAndTags(ctx, listed)
	if err == nil && listed.ID == object.NullVersionID {
		var header http.Header
		header, err = s.readHeader(ctx, listed)
		attributes.Headers = parseStoredHeaders(header)
	}
	return attributes, describeFailure(listed, err)
}

// ProbeHeaders reports whether the credentials may read the lock and the tags of a version, and its headers agree with them.
// The headers of the versions next to it can then stand for those requests.
func (s *Source) ProbeHeaders(ctx context.Context, listed importscan.Version) bool {
	exact, err := s.readLockAndTags(ctx, listed)
	if err != nil {
		return false
	}
	header, err := s.readHeader(ctx, listed)
	if err != nil {
		return false
	}
	shown, err := parseLock(header)
	return err == nil && shown.Retention.EqualVT(exact.Retention) && shown.LegalHold == exact.LegalHold && showsTags(header) == (len(exact.Tags) > 0)
}

func showsTags(header http.Header) bool {
	count := header.Get("X-Amz-Tagging-Count")
	return count != "" && count != "0"
}

func sortAttributes(attributes []*pb.Attribute) {
	slices.SortFunc(attributes, func(left, right *pb.Attribute) int { return strings.Compare(left.Name, right.Name) })
}

// readLockAndTags has its own requests, because a header is silently omitted if the credentials may not read its value.
func (s *Source) readLockAndTags(ctx context.Context, listed importscan.Version) (_ *pb.ObjectAttributes, err error) {
	attributes := &pb.ObjectAttributes{}
	if attributes.Tags, err = s.readTags(ctx, listed); err != nil || !s.hasObjectLock {
		return attributes, err
	}
	if attributes.Retention, err = s.readRetention(ctx, listed); err == nil {
		attributes.LegalHold, err = s.readLegalHold(ctx, listed)
	}
	return attributes, err
}

func (s *Source) readTags(ctx context.Context, listed importscan.Version) (tags []*pb.Attribute, _ error) {
	var document struct {
		Tags []struct{ Key, Value string } `xml:"TagSet>Tag"`
	}
	if err := s.readDocument(ctx, listed, "Tagging", "tagging", &document); err != nil {
		return nil, err
	}
	for _, tag := range document.Tags {
		tags = append(tags, &pb.Attribute{Name: tag.Key, Value: []byte(tag.Value)})
	}
	sortAttributes(tags)
	return tags, nil
}

const noLockCode = "NoSuchObjectLockConfiguration"

func (s *Source) readRetention(ctx context.Context, listed importscan.Version) (*pb.Retention, error) {
	var document struct {
		Mode, RetainUntilDate string
	}
	if err := s.readDocument(ctx, listed, "Retention", "retention", &document); err != nil && !hasErrorCode(err, noLockCode) {
		return nil, err
	}
	return parseRetention(document.Mode, document.RetainUntilDate)
}

// parseRetention returns nil for neither a mode nor a date.
func parseRetention(modeText, dateText string) (*pb.Retention, error) {
	// A date that does not parse is the zero time, which is not storable.
	retainUntil, err := time.Parse(time.RFC3339, dateText)
	if modeText == "" && (dateText == "" || err == nil && retainUntil.IsZero()) {
		return nil, nil
	}
	mode := pb.RetentionMode(pb.RetentionMode_value["RETENTION_MODE_"+strings.ToUpper(modeText)])
	if mode == pb.RetentionMode_RETENTION_MODE_NONE || !isStorableDate(retainUntil) || retainUntil.UnixMicro() == 0 {
		return nil, fmt.Errorf("%w: its retention has the unknown mode %q, or the invalid date %q", ErrUnsupported, modeText, dateText)
	}
	return &pb.Retention{Mode: mode, RetainUntilUs: retainUntil.UnixMicro()}, nil
}

func (s *Source) readLegalHold(ctx context.Context, listed importscan.Version) (pb.LegalHold, error) {
	var document struct {
		Status string
	}
	if err := s.readDocument(ctx, listed, "LegalHold", "legal-hold", &document); err != nil && !hasErrorCode(err, noLockCode) {
		return 0, err
	}
	return parseLegalHold(document.Status)
}

func parseLegalHold(status string) (pb.LegalHold, error) {
	switch strings.ToUpper(status) {
	case "":
		return pb.LegalHold_LEGAL_HOLD_UNSET, nil
	case string(types.ObjectLockLegalHoldStatusOn):
		return pb.LegalHold_LEGAL_HOLD_ON, nil
	case string(types.ObjectLockLegalHoldStatusOff):
		return pb.LegalHold_LEGAL_HOLD_OFF, nil
	default:
		return 0, fmt.Errorf("%w: its legal hold has the unknown status %q", ErrUnsupported, status)
	}
}

// parseLock returns the retention and the legal hold that the headers of a version show.
func parseLock(header http.Header) (_ *pb.ObjectAttributes, err error) {
	attributes := &pb.ObjectAttributes{}
	if attributes.Retention, err = parseRetention(header.Get("X-Amz-Object-Lock-Mode"), header.Get("X-Amz-Object-Lock-Retain-Until-Date")); err == nil {
		attributes.LegalHold, err = parseLegalHold(header.Get("X-Amz-Object-Lock-Legal-Hold"))
	}
	return attributes, err
}

var checksumHeaders = []string{"X-Amz-Checksum-Mode", string(types.ChecksumModeEnabled)}

// readHeader returns the headers of a version that still is the listed one.
func (s *Source) readHeader(ctx context.Context, listed importscan.Version) (http.Header, error) {
	response, err := s.sendRequest(ctx, listed, versionRequest{operation: "HeadObject", method: http.MethodHead, headers: checksumHeaders})
	switch {
	// The response has no body. Expired credentials can have this status too, but would have failed readTags.
	case hasErrorCode(err, "BadRequest"):
		return nil, fmt.Errorf("%w: HeadObject is refused, as for SSE-C: %w", ErrUnsupported, err)
	case err != nil:
		return nil, err
	}
	defer response.Body.Close()
	return response.Header, checkIdentity("HeadObject", response, listed)
}

func checkIdentity(operation string, response *http.Response, listed importscan.Version) error {
	if response.ContentLength < 0 {
		return fmt.Errorf("%s returns no Content-Length", operation)
	}
	if etag := response.Header.Get("ETag"); normalizeETag(etag) != listed.ETag || response.ContentLength != listed.Size {
		return fmt.Errorf("%w: %s returns ETag %s and size %d", ErrVersionGone, operation, etag, response.ContentLength)
	}
	return nil
}

// parseDescription completes attributes, which have the lock and the tags, from the headers of a version.
func parseDescription(header http.Header, listed importscan.Version, hasParts bool, attributes *pb.ObjectAttributes) (description Description, err error) {
	if count := header.Get("X-Amz-Missing-Meta"); count != "" && count != "0" {
		return description, fmt.Errorf("%w: %s of its metadata entries are not valid headers", ErrUnsupported, count)
	}
	attributes.StorageClass, _ = object.ParseStorageClass(header.Get("X-Amz-Storage-Class"))
	attributes.Headers = parseStoredHeaders(header)
	description = Description{Attributes: attributes, HasOpaqueETag: strings.HasPrefix(header.Get("X-Amz-Server-Side-Encryption"), "aws:kms") ||
		strings.HasSuffix(listed.ETag, uniqueETagSuffix) && resemblesRangestore(header)}
	description.Checksum, err = parseChecksum(header)
	// A checksum of another type than the parts produce, as a copy of an upload can inherit, describes no bytes.
	if stored := description.Checksum; stored != nil {
		if combiner := checksum.NewCombiner(stored); stored.IsComposite != (hasParts && combiner.GetChecksum().IsComposite) {
			description.Checksum = nil
		}
	}
	return description, err
}

func parseStoredHeaders(header http.Header) (stored []*pb.Attribute) {
	for name, values := range header {
		if name = strings.ToLower(name); isStoredHeader(name) {
			stored = append(stored, &pb.Attribute{Name: name, Value: []byte(strings.Join(values, ","))})
		}
	}
	sortAttributes(stored)
	return stored
}

func isStoredHeader(name string) bool {
	return strings.HasPrefix(name, "x-amz-meta-") ||
		slices.Contains([]string{"cache-control", "content-disposition", "content-encoding", "content-language", "content-type", "expires"}, name)
}

// checksumHeaderNames has the canonical header name of each algorithm, in order.
var checksumHeaderNames = func() (names []string) {
	for algorithm := checksum.None + 1; checksum.IsKnown(algorithm); algorithm++ {
		names = append(names, http.CanonicalHeaderKey("x-amz-checksum-"+checksum.GetAlgorithmName(algorithm)))
	}
	return names
}()

// parseChecksum returns nil without a checksum. The part count marks a composite one, because MinIO sends no x-amz-checksum-type.
func parseChecksum(header http.Header) (*pb.Checksum, error) {
	for index, headerName := range checksumHeaderNames {
		algorithm := checksum.None + 1 + pb.ChecksumAlgorithm(index)
		name, text := checksum.GetAlgorithmName(algorithm), header.Get(headerName)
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
