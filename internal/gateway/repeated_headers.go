package gateway

import (
	"context"
	"errors"
	"slices"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// Some clients repeat headers of CreateMultipartUpload on the later requests of the upload. Such a header loses nothing if the
// upload has stored it, or if the upload is not open, so that the request has no effect.

// CheckRepeatedPrecondition refuses the precondition of a part or an abort, unless it repeats that of the upload.
func (g *Gateway) CheckRepeatedPrecondition(ctx context.Context, name UploadName, precondition *pb.Precondition) error {
	upload, err := g.findOpenUpload(ctx, name)
	if upload == nil {
		return err
	}
	stored := upload.Precondition
	isRepeated := func(etags, storedETags []string) bool { return len(etags) == 0 || slices.Equal(etags, storedETags) }
	if !isRepeated(precondition.IfMatch, stored.GetIfMatch()) || !isRepeated(precondition.IfNoneMatch, stored.GetIfNoneMatch()) {
		return object.NewError(object.NotImplemented, "If-Match and If-None-Match on a part or an abort must repeat those of CreateMultipartUpload")
	}
	return nil
}

// CheckRepeatedMetadata refuses the user metadata of a part or a completion, unless the upload has it.
func (g *Gateway) CheckRepeatedMetadata(ctx context.Context, name UploadName, metadata []*pb.Attribute) error {
	upload, err := g.findOpenUpload(ctx, name)
	if upload.GetHeaders() == nil {
		return err
	}
	for _, header := range metadata {
		if !slices.ContainsFunc(upload.Headers.Attributes, header.EqualVT) {
			return object.NewError(object.NotImplemented, "the header %s on a part or a completion must repeat that of CreateMultipartUpload", header.Name)
		}
	}
	return nil
}

// findOpenUpload returns nil if the upload is not open. A malformed ID counts as an upload that has stored nothing.
func (g *Gateway) findOpenUpload(ctx context.Context, name UploadName) (*pb.Upload, error) {
	id, isValid := parseUploadID(name.UploadID)
	if !isValid {
		return &pb.Upload{Headers: &pb.AttributeList{}}, nil
	}
	scan := &pb.GetParts{ContentId: id[:], AfterNumber: object.MaxPartCount, RequireUpload: true, IncludesHeaders: true}
	result, err := g.queryObject(ctx, name.ObjectName, &pb.Query{Operation: &pb.Query_GetParts{GetParts: scan}})
	if errors.Is(err, object.NoSuchUpload) || errors.Is(err, object.NoSuchBucket) {
		return nil, nil
	}
	return result.GetUpload(), err
}
