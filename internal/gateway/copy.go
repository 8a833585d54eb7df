package gateway

import (
	"context"
	"errors"
	"fmt"

	"github.com/rangestore/rangestore/internal/checksum"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// CopyObject stores the bytes of the source as a new version, which inherits no lock.
func (g *Gateway) CopyObject(ctx context.Context, request *CopyObjectRequest) (CopyObjectResult, error) {
	source := &request.Source
	if source.ObjectName == request.ObjectName && source.VersionID == "" && !request.ReplaceHeaders && request.ChecksumAlgorithm == checksum.None {
		return CopyObjectResult{}, object.NewError(object.InvalidRequest, "a copy of key %q onto itself must replace its metadata or checksum", request.Key)
	}
	description := fmt.Sprintf("%q %q %q %q %q %d %d %t %t %d", source.Bucket, source.Key, source.VersionID,
		source.Conditions.IfMatch, source.Conditions.IfNoneMatch, source.Conditions.IfModifiedSince, source.Conditions.IfUnmodifiedSince,
		request.ReplaceHeaders, request.ReplaceTags, request.ChecksumAlgorithm)
	token, err := g.newToken(&request.Caller, 0, makePutCommand(request.Attributes, request.Precondition), description)
	if err != nil {
		return CopyObjectResult{}, err
	}
	result, err := g.copyObject(ctx, request, token)
	if err == nil || token.IsGenerated || !isRejection(err) {
		return result, err
	}
	// An earlier attempt may have succeeded before the source changed, or may still be running.
	rejection := &pb.Command{Token: token, Operation: &pb.Command_RejectRequest{RejectRequest: object.EncodeError(err)}}
	var recorded *pb.Outcome
	err = g.runInBucket(ctx, request.Bucket, func(bucketID uint64) (err error) {
		recorded, err = g.proposeCommand(ctx, &request.Caller, keys.MakeObjectKey(bucketID, request.Key), rejection)
		return err
	})
	if err != nil {
		return CopyObjectResult{}, err
	}
	return CopyObjectResult{VersionResult: describeNewVersion(recorded), SourceVersionID: source.VersionID}, nil
}

func (g *Gateway) copyObject(ctx context.Context, request *CopyObjectRequest, token *pb.RequestToken) (CopyObjectResult, error) {
	source, err := g.openCopySource(ctx, &request.Source, nil)
	if err != nil {
		return CopyObjectResult{}, err
	}
	defer source.Body.Close()
	attributes := &pb.ObjectAttributes{
		Headers: source.Version.Attributes.GetHeaders(), Tags: source.Version.Attributes.GetTags(),
		Retention: request.Attributes.GetRetention(), LegalHold: request.Attributes.GetLegalHold(),
	}
	if request.ReplaceHeaders {
		attributes.Headers = request.Attributes.GetHeaders()
	}
	if request.ReplaceTags {
		attributes.Tags = request.Attributes.GetTags()
	}
	body := Body{Reader: source.Body, Size: source.Length, ChecksumAlgorithm: request.ChecksumAlgorithm}
	if body.ChecksumAlgorithm == checksum.None {
		body.ChecksumAlgorithm = source.Version.Checksum.GetAlgorithm()
	}
	result, err := g.putObject(ctx, &PutObjectRequest{
		Caller: request.Caller, ObjectName: request.ObjectName, Attributes: attributes, Precondition: request.Precondition, Body: body,
	}, token)
	return CopyObjectResult{VersionResult: result, SourceVersionID: source.VersionID}, err
}

// CopyPart stores bytes of the source as a part of an upload.
func (g *Gateway) CopyPart(ctx context.Context, request *CopyPartRequest) (CopyPartResult, error) {
	source, err := g.openCopySource(ctx, &request.Source, request.Range)
	if err != nil {
		return CopyPartResult{}, err
	}
	defer source.Body.Close()
	if request.Range != nil && request.Range.GetLast() >= source.Version.Size {
		return CopyPartResult{}, object.NewError(object.InvalidRange, "the copy range ends at byte %d, but the source has %d bytes",
			request.Range.GetLast(), source.Version.Size)
	}
	part, err := g.UploadPart(ctx, &UploadPartRequest{
		Caller: request.Caller, UploadName: request.UploadName, PartNumber: request.PartNumber,
		Body: Body{Reader: source.Body, Size: source.Length},
	})
	return CopyPartResult{Part: part, SourceVersionID: source.VersionID}, err
}

// openCopySource is GetObject with the errors that S3 gives for the source of a copy.
func (g *Gateway) openCopySource(ctx context.Context, source *CopySource, byteRange *pb.ByteRange) (ObjectResult, error) {
	result, err := g.GetObject(ctx, &GetObjectRequest{VersionName: source.VersionName, Conditions: source.Conditions, Range: byteRange})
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
