package gateway

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// initialPartCount bounds the part records that arrive with the version.
	initialPartCount = 64
)

// HeadObject describes a version and the selected bytes. It also serves the calls that read tags,
// retention, legal hold and attributes.
//
// The result's VersionResult also accompanies the errors that concern an existing version: NoSuchKey
// and MethodNotAllowed for a delete marker, PreconditionFailed, InvalidRange and InvalidPartNumber.
func (g *Gateway) HeadObject(ctx context.Context, request *GetObjectRequest) (ObjectResult, error) {
	maxParts := uint32(1)
	if request.IgnoresEncryption {
		maxParts = min(request.PartNumber, 1)
	}
	result, _, err := g.lookUpVersion(ctx, request, maxParts)
	return result, err
}

// GetObject is HeadObject with a Body, whose first bytes are already fetched. A later overwrite or deletion cannot
// change what the Body delivers.
func (g *Gateway) GetObject(ctx context.Context, request *GetObjectRequest) (ObjectResult, error) {
	result, err := g.openObject(ctx, request)
	if err != nil || result.Length == 0 {
		return result, err
	}
	if _, err := result.Body.peekBytes(); err != nil {
		result.Body.Close()
		return ObjectResult{}, err
	}
	return result, nil
}

// openObject is GetObject with a Body that holds no memory yet.
func (g *Gateway) openObject(ctx context.Context, request *GetObjectRequest) (ObjectResult, error) {
	result, layout, err := g.lookUpVersion(ctx, request, initialPartCount)
	if err == nil && !result.IsNotModified {
		result.Body = g.newReader(ctx, request.ObjectName, &result, layout)
	}
	return result, err
}

// OpenPart returns the bytes of a part that ListVersionParts returned for head, the version of name. The caller closes the result.
// If head lacks the customer key of the part, the bytes are its ciphertext, which the storage nodes have compared with their checksums.
func (g *Gateway) OpenPart(ctx context.Context, name ObjectName, head *ObjectResult, part *pb.Part) *ObjectReader {
	readsCiphertext := part.Encryption == pb.PartEncryption_PART_ENCRYPTION_CUSTOMER_KEY && head.customerKey == nil
	if readsCiphertext {
		part = describeCiphertext(part)
	}
	reader := g.newReader(ctx, name, head, &pb.QueryResult{Parts: []*pb.Part{part}, Length: part.Size})
	reader.readsCiphertext = readsCiphertext
	return reader
}

func (g *Gateway) lookUpVersion(ctx context.Context, request *GetObjectRequest, maxParts uint32) (ObjectResult, *pb.QueryResult, error) {
	versionID, err := g.resolveVersionID(ctx, request.VersionID)
	if err != nil {
		return ObjectResult{}, nil, err
	}
	query := &pb.Query{Operation: &pb.Query_GetObject{GetObject: &pb.GetObject{
		Version: versionID, Range: request.Range, PartNumber: request.PartNumber, MaxParts: maxParts,
	}}}
	var key keys.RangeKey
	var layout *pb.QueryResult
	selectionErr := g.runInBucket(ctx, request.Bucket, func(bucketID uint64) (err error) {
		key = keys.MakeObjectKey(bucketID, request.Key)
		layout, err = g.metadata.Query(ctx, key, query)
		return convertMetadataError(err)
	})
	version := layout.GetVersion()
	if version == nil {
		if selectionErr == nil {
			selectionErr = object.NewError(object.InternalError, "query of key %q returned neither a version nor an error", request.Key)
		}
		return ObjectResult{}, nil, selectionErr
	}
	result := ObjectResult{VersionResult: describeVersion(version, layout.Versioning), IsLockEnabled: layout.IsLockEnabled, key: key}
	if g.mayRepeatForgottenDate(request.Bucket, layout) {
		layout.DateUniqueness = pb.DateUniqueness_DATE_UNIQUENESS_SHARED
	}
	result.HasUniqueDate = layout.DateUniqueness == pb.DateUniqueness_DATE_UNIQUENESS_UNIQUE
	if version.IsDeleteMarker {
		if versionID == nil {
			return result, nil, object.NewError(object.NoSuchKey, "the current version of key %q is a delete marker", request.Key)
		}
		return result, nil, object.NewError(object.MethodNotAllowed, "version %s of key %q is a delete marker", request.VersionID, request.Key)
	}
	if !request.IgnoresEncryption {
		if err := request.CustomerKey.checkVerifier(version.Attributes.GetCustomerKeyVerifier()); err != nil {
			if errors.Is(selectionErr, object.InvalidPartNumber) {
				return result, nil, selectionErr
			}
			return ObjectResult{}, nil, err
		}
		result.VersionResult, result.customerKey = request.CustomerKey.unmaskVersion(result.VersionResult), request.CustomerKey
	}
	// Admin commands read without date conditions, and without a Cluster.
	var sample *pb.TimeSample
	if request.Conditions.IfModifiedSince != 0 || request.Conditions.IfUnmodifiedSince != 0 {
		sample = g.cluster.GetTimeSample()
	}
	conditions := request.Conditions
	if versionID != nil && len(conditions.IfMatch) > 0 && !matchesETag(conditions.IfMatch, version.Etag) {
		// A locked version that is current again has a second ETag, which a read without its ID has reported.
		current, err := g.metadata.Query(ctx, key, &pb.Query{Operation: &pb.Query_GetObject{GetObject: &pb.GetObject{}}})
		if err = convertMetadataError(err); err != nil && !isRejection(err) {
			return ObjectResult{}, nil, err
		}
		if current.GetVersion().GetId().EqualVT(version.Id) && matchesETag(conditions.IfMatch, current.Version.Etag) {
			conditions.IfMatch = []string{"*"}
		}
	}
	// HTTP evaluates conditions before the range.
	if result.IsNotModified, err = conditions.evaluateVersion(layout, sample); err != nil || result.IsNotModified {
		return result, nil, err
	}
	result.Offset, result.Length = layout.Offset, layout.Length
	if request.PartNumber != 0 && len(layout.Parts) > 0 {
		result.PartChecksum = result.customerKey.applyMask(layout.Parts[0].Checksum, layout.Parts[0].Md5)
	}
	if selectionErr != nil || request.IgnoresEncryption {
		return result, layout, selectionErr
	}
	result.IsEncrypted, err = g.isContentEncrypted(ctx, key, uploadID(version.ContentId), version.PartCount, layout.Parts)
	return result, layout, err
}

// mayRepeatForgottenDate reports whether a step back may have given the version of layout the date of a deleted object, or of one in
// a former bucket. A range assumes that the time has passed such dates.
func (g *Gateway) mayRepeatForgottenDate(bucketName string, layout *pb.QueryResult) bool {
	if g.cluster == nil {
		return false
	}
	date := time.UnixMicro(layout.Version.LastModifiedUs).Truncate(time.Second).UnixMicro()
	retraction, wasRetracted := clock.FindRetraction(g.cluster.GetTimeSample(), date, layout.DatedUptimeUs)
	if !wasRetracted {
		return false
	}
	// MaxDeletedDateUs omits deletions below cluster version 4, and former buckets. From MinWall on, a creation may have followed the step.
	entry, found := g.bucketIDs.getEntry(bucketName)
	return date <= layout.MaxDeletedDateUs || retraction.PredatesVersion4 || !found || entry.bucket.CreatedAtUs >= min(date, retraction.MinWall)
}

// evaluateVersion follows RFC 9110: an ETag condition overrides the date condition of the same sense.
func (c *ReadConditions) evaluateVersion(layout *pb.QueryResult, sample *pb.TimeSample) (isNotModified bool, err error) {
	version := layout.Version
	if len(c.IfMatch) > 0 {
		if !matchesETag(c.IfMatch, version.Etag) {
			return false, object.NewError(object.PreconditionFailed, "If-Match does not list the ETag of the version")
		}
	} else if c.IfUnmodifiedSince != 0 && mayBeModifiedSince(c.IfUnmodifiedSince, layout, sample) {
		return false, object.NewError(object.PreconditionFailed, "the version was modified after If-Unmodified-Since")
	}
	if len(c.IfNoneMatch) > 0 {
		return matchesETag(c.IfNoneMatch, version.Etag), nil
	}
	return c.IfModifiedSince != 0 && !mayBeModifiedSince(c.IfModifiedSince, layout, sample), nil
}

// mayBeModifiedSince reports whether a client can have received date with other content than that of layout.
func mayBeModifiedSince(date int64, layout *pb.QueryResult, sample *pb.TimeSample) bool {
	// HTTP dates have whole seconds.
	lastModified := time.UnixMicro(layout.Version.LastModifiedUs).Truncate(time.Second).UnixMicro()
	switch {
	// A step back before cluster version 3 has left only the highest date. Any lower one may have been issued before it.
	case date != lastModified && date <= max(lastModified, layout.ChangedAtUs, sample.GetRetractedWallUs()):
		return true
	case date == lastModified && layout.DateUniqueness != pb.DateUniqueness_DATE_UNIQUENESS_UNKNOWN:
		return layout.DateUniqueness == pb.DateUniqueness_DATE_UNIQUENESS_SHARED
	// A recovery raises CreatedUptimeUs, but unlike a promotion (math.MaxInt64) leaves the version's own date valid.
	// DatedUptimeUs is 0 from an earlier release.
	case date == lastModified && layout.DatedUptimeUs != 0 && layout.CreatedUptimeUs != math.MaxInt64:
		return clock.WasIssuedBefore(sample, date, layout.DatedUptimeUs)
	}
	return clock.WasIssuedBefore(sample, date, layout.CreatedUptimeUs)
}

func matchesETag(candidates []string, etag *pb.ETag) bool {
	return slices.Contains(candidates, "*") || slices.Contains(candidates, string(object.AppendETag(nil, etag.GetDigest(), etag.GetPartCount())))
}
