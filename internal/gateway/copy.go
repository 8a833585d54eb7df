package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/rangestore/rangestore/internal/checksum"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/gateway/requesttoken"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// maxSelfCopyCount bounds how often one request copies a key onto itself while other writes change it.
const maxSelfCopyCount = 4

// CopyObject stores the bytes of the source as a new version, which inherits no lock. A copy onto the key of its source is atomic.
func (g *Gateway) CopyObject(ctx context.Context, request *CopyObjectRequest) (CopyObjectResult, error) {
	source := &request.Source
	changesAttributes := request.ReplaceHeaders || request.NamesStorageClass || request.ChecksumAlgorithm != checksum.None ||
		request.NamesEncryption || request.CustomerKey != nil || source.CustomerKey != nil
	if source.ObjectName == request.ObjectName && source.VersionID == "" && !changesAttributes {
		return CopyObjectResult{}, object.NewError(object.InvalidRequest,
			"a copy of key %q onto itself must replace its metadata, checksum, encryption or storage class", request.Key)
	}
	token, err := g.newCopyToken(request)
	if err != nil {
		return CopyObjectResult{}, err
	}
	attempt := &copyAttempt{gateway: g, target: request.ObjectName, token: token, source: source}
	outcome, err := g.copyAfterGuardRejections(ctx, request, attempt)
	if err != nil {
		return CopyObjectResult{}, err
	}
	// An outcome of format 1 names no source version.
	sourceVersionID := cmp.Or(outcome.SourceVersionId, source.VersionID)
	return CopyObjectResult{VersionResult: request.CustomerKey.unmaskVersion(describeNewVersion(outcome)),
		SourceVersionID: sourceVersionID}, nil
}

func (g *Gateway) newCopyToken(request *CopyObjectRequest) (*pb.RequestToken, error) {
	description := fmt.Sprintf("%s %t %t %d", request.Source.describeRequest(&request.Caller),
		request.ReplaceHeaders, request.ReplaceTags, request.ChecksumAlgorithm)
	return g.newToken(&request.Caller, 0, makePutCommand(request.Attributes, request.Precondition), description)
}

// describeRequest returns text that is part of stored fingerprints, and so must never change.
func (s *CopySource) describeRequest(caller *Caller) string {
	return fmt.Sprintf("%q %q %q %q %q %d %d", s.Bucket, s.Key, s.VersionID,
		s.Conditions.IfMatch, s.Conditions.IfNoneMatch, s.Conditions.IfModifiedSince, s.Conditions.IfUnmodifiedSince) +
		s.CustomerKey.getFingerprintText(caller)
}

// copyOnce returns the recorded outcome of the token, and calls execute only if it has none yet.
func (g *Gateway) copyOnce(
	ctx context.Context, caller *Caller, attempt *copyAttempt, execute func() (*pb.Outcome, error),
) (*pb.Outcome, error) {
	target, token := attempt.target, attempt.token
	if outcome, err := g.findOutcome(ctx, target, token); outcome != nil || err != nil {
		return outcome, err
	}
	if attempt.source.Refusal != nil {
		return nil, attempt.source.Refusal
	}
	outcome, err := execute()
	if err == nil || token.IsGenerated || !isRejection(err) {
		return outcome, err
	}
	// Another attempt may have succeeded before the source changed, or may still be running.
	rejection := &pb.Command{Token: token, Operation: &pb.Command_RejectRequest{RejectRequest: object.EncodeError(err)}}
	return g.proposeInBucket(ctx, caller, target, rejection)
}

// copyAfterGuardRejections skips the outcomes that a gateway below cluster version 4 has stored for the token. It
// guarded a copy onto its source by If-Match, and repeated a lost one with a derived token.
func (g *Gateway) copyAfterGuardRejections(
	ctx context.Context, request *CopyObjectRequest, attempt *copyAttempt,
) (*pb.Outcome, error) {
	for {
		outcome, err := g.copyOnce(ctx, &request.Caller, attempt, func() (*pb.Outcome, error) {
			return g.copyUnchangedSource(ctx, request, attempt)
		})
		if !request.isGuardRejection(err) {
			return outcome, err
		}
		attempt.token = requesttoken.DeriveNextToken(attempt.token)
	}
}

// isGuardRejection reports whether err is the failure of an If-Match that the client has not sent.
func (r *CopyObjectRequest) isGuardRejection(err error) bool {
	rejection, isCoded := errors.AsType[*object.Error](err)
	ifMatch := r.Precondition.GetIfMatch()
	return isCoded && rejection.Message == object.IfMatchFailureMessage && (len(ifMatch) == 0 || slices.Contains(ifMatch, "*"))
}

func newBusySourceError(key string) error {
	return object.NewError(object.SlowDown, "key %q changed during each of %d attempts to copy it onto itself", key, maxSelfCopyCount)
}

// copyUnchangedSource repeats a copy onto the key of its source until that has not changed between the read and the commit.
func (g *Gateway) copyUnchangedSource(ctx context.Context, request *CopyObjectRequest, attempt *copyAttempt) (*pb.Outcome, error) {
	for range maxSelfCopyCount {
		// The release of the previous claim may still read its copyAttempt.
		next := *attempt
		outcome, err := g.copyObject(ctx, request, &next)
		if *attempt = next; !errors.Is(err, object.Conflict) {
			return outcome, err
		}
	}
	return nil, newBusySourceError(request.Key)
}

// describeExpectedSource returns nil unless the source has the key of the copy, which then commits only while the
// source is still version.
func (r *CopyObjectRequest) describeExpectedSource(version *pb.Version) (*pb.ExpectedSource, error) {
	selector, err := ParseVersionID(r.Source.VersionID)
	if err != nil || r.Source.ObjectName != r.ObjectName {
		return nil, err
	}
	if selector != nil && !selector.IsNull {
		// Unlike the client's text, this ID has only fields of the cluster version.
		selector = version.Id
	}
	return &pb.ExpectedSource{
		Selector: selector, Sequence: version.Id.Sequence, Etag: version.Etag, HasCopiedTags: !r.ReplaceTags,
	}, nil
}

// checkKeptAttributes refuses the headers and tags of a request that the copy would lack, because it keeps those of its source
// without having asked for them.
func (r *CopyObjectRequest) checkKeptAttributes(source *pb.ObjectAttributes) error {
	for _, header := range r.Attributes.GetHeaders() {
		// HTTP libraries and caches add these two to any request.
		isImplicit := header.Name == "content-type" || header.Name == "cache-control"
		if !r.ReplaceHeaders && !r.RequestsSourceHeaders && !isImplicit && !slices.ContainsFunc(source.GetHeaders(), header.EqualVT) {
			return object.NewError(object.NotImplemented,
				"the header %s differs from that of the source, which needs x-amz-metadata-directive REPLACE", header.Name)
		}
	}
	for _, tag := range r.Attributes.GetTags() {
		// A caller who may not read the source's tags must not learn them by comparison.
		if !r.ReplaceTags && !r.RequestsSourceTags && (r.TagRefusal != nil || !slices.ContainsFunc(source.GetTags(), tag.EqualVT)) {
			return object.NewError(object.NotImplemented, "the tag %q of x-amz-tagging needs x-amz-tagging-directive REPLACE", tag.Name)
		}
	}
	return nil
}

func (g *Gateway) copyObject(ctx context.Context, request *CopyObjectRequest, attempt *copyAttempt) (*pb.Outcome, error) {
	source, err := g.openCopySource(ctx, &request.Source, nil)
	if err != nil {
		return nil, err
	}
	defer source.Body.Close()
	expectedSource, err := request.describeExpectedSource(source.Version)
	if err != nil {
		return nil, err
	}
	if err := request.checkKeptAttributes(source.Version.Attributes); err != nil {
		return nil, err
	}
	attributes := &pb.ObjectAttributes{
		Headers: source.Version.Attributes.GetHeaders(), Tags: source.Version.Attributes.GetTags(),
		Retention: request.Attributes.GetRetention(), LegalHold: request.Attributes.GetLegalHold(),
		StorageClass: request.Attributes.GetStorageClass(),
	}
	if request.ReplaceHeaders {
		attributes.Headers = request.Attributes.GetHeaders()
	}
	if request.ReplaceTags {
		attributes.Tags = request.Attributes.GetTags()
	} else if request.TagRefusal != nil && len(attributes.Tags) > 0 {
		return nil, request.TagRefusal
	}
	outcome, err := attempt.transferBytes(ctx, &source, func(ctx context.Context, body Body) (*pb.Outcome, error) {
		body.ChecksumAlgorithm = cmp.Or(request.ChecksumAlgorithm, source.Version.Checksum.GetAlgorithm())
		put := &PutObjectRequest{
			Caller: request.Caller, ObjectName: request.ObjectName, Attributes: attributes,
			Precondition: request.Precondition, Body: body,
		}
		if err := g.checkPrecondition(ctx, put, attempt.token); err != nil {
			return nil, err
		}
		return g.putObject(ctx, put, attempt.token, source.VersionID, expectedSource)
	})
	if err == nil && attempt.token.IsGenerated {
		// No record holds this outcome, so a repeated proposal gets it without the source.
		outcome.SourceVersionId = source.VersionID
	}
	return outcome, err
}

// CopyPart stores bytes of the source as a part of an upload. The part number scopes its request token.
func (g *Gateway) CopyPart(ctx context.Context, request *CopyPartRequest) (CopyPartResult, error) {
	description := fmt.Sprintf("%s %q %t %d %d", request.Source.describeRequest(&request.Caller), request.UploadID,
		request.Range != nil, request.Range.GetFirst(), request.Range.GetLast())
	token, err := g.newToken(&request.Caller, int(request.PartNumber), emptyPartCommand, description)
	if err != nil {
		return CopyPartResult{}, err
	}
	attempt := &copyAttempt{gateway: g, target: request.ObjectName, token: token, source: &request.Source}
	outcome, err := g.copyOnce(ctx, &request.Caller, attempt, func() (*pb.Outcome, error) {
		return g.copyPart(ctx, request, attempt)
	})
	part := outcome.GetPart()
	if part != nil && request.CustomerKey != nil {
		part = request.CustomerKey.unmaskParts(part)[0]
	} else if part != nil {
		part = part.CloneVT()
		part.Checksum = hideDefaultChecksum(part.Checksum, request.UploadID)
	}
	return CopyPartResult{Part: part, SourceVersionID: outcome.GetSourceVersionId()}, err
}

func (g *Gateway) copyPart(ctx context.Context, request *CopyPartRequest, attempt *copyAttempt) (*pb.Outcome, error) {
	source, err := g.openCopySource(ctx, &request.Source, request.Range)
	if err != nil {
		return nil, err
	}
	defer source.Body.Close()
	if request.Range != nil && request.Range.GetLast() >= source.Version.Size {
		return nil, object.NewError(object.InvalidRange, "the copy range ends at byte %d, but the source has %d bytes",
			request.Range.GetLast(), source.Version.Size)
	}
	token := attempt.token
	if token.IsGenerated {
		// The write ID makes the gateway's own retries idempotent.
		token = nil
	}
	return attempt.transferBytes(ctx, &source, func(ctx context.Context, body Body) (*pb.Outcome, error) {
		part, outcome, err := g.uploadPart(ctx, &UploadPartRequest{
			Caller: request.Caller, UploadName: request.UploadName, PartNumber: request.PartNumber, Body: body,
		}, token, source.VersionID, g.describePartSource(request, source.Version))
		if err == nil && outcome.Part == nil {
			// This attempt's own write has committed.
			outcome = &pb.Outcome{SourceVersionId: source.VersionID, Part: &pb.Part{
				Number: request.PartNumber, Size: part.Size, Md5: part.MD5[:], Checksum: part.Checksum, LastModifiedUs: part.LastModifiedUs,
			}}
		}
		return outcome, err
	})
}

// describePartSource returns nil unless the source is the current or null version of the upload's own key. The upload then
// completes only while that is still version. Any other version ID names content that no write replaces.
func (g *Gateway) describePartSource(request *CopyPartRequest, version *pb.Version) *pb.ExpectedSource {
	selector, _ := ParseVersionID(request.Source.VersionID) // The read has accepted it.
	if request.Source.ObjectName != request.ObjectName || selector != nil && !selector.IsNull ||
		g.cluster.GetClusterVersion() < clusterversion.Version6 {
		return nil
	}
	return &pb.ExpectedSource{Selector: selector, Sequence: version.Id.Sequence, Etag: version.Etag}
}

// openCopySource is openObject with the errors that S3 gives for the source of a copy.
func (g *Gateway) openCopySource(ctx context.Context, source *CopySource, byteRange *pb.ByteRange) (ObjectResult, error) {
	result, err := g.openObject(ctx, &GetObjectRequest{
		VersionName: source.VersionName, Conditions: source.Conditions, Range: byteRange, CustomerKey: source.CustomerKey,
	})
	switch {
	case errors.Is(err, object.MethodNotAllowed):
		err = object.NewError(object.InvalidRequest, "source version %s of key %q is a delete marker", source.VersionID, source.Key)
	case result.IsNotModified:
		err = object.NewError(object.PreconditionFailed, "source key %q is not modified according to the copy conditions", source.Key)
	case err == nil && result.Length > object.MaxPartSize:
		result.Body.Close()
		err = object.NewError(object.InvalidRequest, "the copy source has %d bytes; the limit is %d", result.Length, int64(object.MaxPartSize))
	}
	return result, err
}
