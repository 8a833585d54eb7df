package gateway

import (
	"context"
	"errors"
	"slices"

	"github.com/rangestore/rangestore/internal/gateway/chunkcodec"
	"github.com/rangestore/rangestore/internal/gateway/clustercall"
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
		part = chunkcodec.DescribeCiphertext(part)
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
		return clustercall.ConvertMetadataError(err)
	})
	version := layout.GetVersion()
	if version == nil {
		if selectionErr == nil {
			selectionErr = object.NewError(object.InternalError, "query of key %q returned neither a version nor an error", request.Key)
		}
		return ObjectResult{}, nil, selectionErr
	}
	result := ObjectResult{VersionResult: describeVersion(version, layout.Versioning), IsLockEnabled: layout.IsLockEnabled, Primary: layout.Primary, key: key}
	sample := g.getConfirmedSample()
	if sample != nil && request.Conditions.needsNewerSample(layout, sample) {
		if err := g.cluster.ConfirmTime(ctx); err != nil {
			return ObjectResult{}, nil, err
		}
		sample = g.getConfirmedSample()
	}
	if sample == nil && (request.Conditions.IfModifiedSince != 0 || request.Conditions.IfUnmodifiedSince != 0) {
		return ObjectResult{}, nil, object.NewError(object.ServiceUnavailable,
			"the node evaluates no date condition until the controller has confirmed its time")
	}
	result.HasUniqueDate = sample != nil && evaluateDateCondition(getOwnDate(layout), layout, sample) == dateNamesVersion
	if version.IsDeleteMarker {
		if versionID == nil {
			return result, nil, object.NewError(object.NoSuchKey, "the current version of key %q is a delete marker", request.Key)
		}
		return result, nil, object.NewError(object.MethodNotAllowed, "version %s of key %q is a delete marker", request.VersionID, request.Key)
	}
	if !request.IgnoresEncryption {
		customerKey, err := g.matchCustomerKey(request.CustomerKey, version.Attributes.GetCustomerKeyVerifier())
		if err != nil {
			if errors.Is(selectionErr, object.InvalidPartNumber) {
				return result, nil, selectionErr
			}
			return ObjectResult{}, nil, err
		}
		result.VersionResult, result.customerKey = customerKey.unmaskVersion(result.VersionResult), customerKey
	}
	conditions := request.Conditions
	if versionID != nil && len(conditions.IfMatch) > 0 && !matchesETag(conditions.IfMatch, version.Etag) {
		// A locked version that is current again has a second ETag, which a read without its ID has reported.
		current, err := g.metadata.Query(ctx, key, &pb.Query{Operation: &pb.Query_GetObject{GetObject: &pb.GetObject{}}})
		if err = clustercall.ConvertMetadataError(err); err != nil && !isRejection(err) {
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

// evaluateVersion follows RFC 9110: an ETag condition overrides the date condition of the same sense.
func (c *ReadConditions) evaluateVersion(layout *pb.QueryResult, sample *pb.TimeSample) (isNotModified bool, err error) {
	version := layout.Version
	if len(c.IfMatch) > 0 {
		if !matchesETag(c.IfMatch, version.Etag) {
			return false, object.NewError(object.PreconditionFailed, "If-Match does not list the ETag of the version")
		}
	} else if c.IfUnmodifiedSince != 0 && evaluateDateCondition(c.IfUnmodifiedSince, layout, sample) == dateMayBeModified {
		return false, object.NewError(object.PreconditionFailed, "the version was modified after If-Unmodified-Since")
	}
	if len(c.IfNoneMatch) > 0 {
		return matchesETag(c.IfNoneMatch, version.Etag), nil
	}
	return c.IfModifiedSince != 0 && evaluateDateCondition(c.IfModifiedSince, layout, sample) != dateMayBeModified, nil
}

func matchesETag(candidates []string, etag *pb.ETag) bool {
	return slices.Contains(candidates, "*") || slices.Contains(candidates, string(object.AppendETag(nil, etag.GetDigest(), etag.GetPartCount())))
}
