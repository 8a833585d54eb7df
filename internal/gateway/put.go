package gateway

import (
	"context"

	"github.com/rangestore/rangestore/internal/gateway/clustercall"
	"github.com/rangestore/rangestore/internal/gateway/requesttoken"
	"github.com/rangestore/rangestore/internal/gateway/upload"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// PutObject stores a new version. It may fail before it has read the body.
func (g *Gateway) PutObject(ctx context.Context, request *PutObjectRequest) (VersionResult, error) {
	token, err := g.newBodyToken(&request.Caller, 0, makePutCommand(request.Attributes, request.Precondition), "", &request.Body)
	if err != nil {
		return VersionResult{}, err
	}
	var outcome *pb.Outcome
	if !request.needsRecordedMD5() {
		err = g.checkPrecondition(ctx, request, token)
	}
	if err == nil {
		outcome, err = g.putObject(ctx, request, token, "", nil)
	}
	outcome, err = g.replayBodyWithoutBucket(ctx, request.ObjectName, token, outcome, err, func(recordedMD5 []byte) error {
		return g.checkReplayedBody(&request.Caller, request.ObjectName, &request.Body, recordedMD5)
	})
	if err != nil {
		return VersionResult{}, err
	}
	return request.CustomerKey.unmaskVersion(describeNewVersion(outcome)), nil
}

// needsRecordedMD5 reports whether even a losing writer must send its body, so that its token refuses another one. The attempts
// of an SDK declare their body in one way, which is compared without reading it; a large body is not worth the transfer.
func (r *PutObjectRequest) needsRecordedMD5() bool {
	kind, _ := getDeclaredDigest(&r.Body, &r.Caller)
	return r.ClientToken != "" || r.InvocationID != "" && kind == requesttoken.DigestNone &&
		r.Body.Size != UnknownSize && r.Body.Size <= upload.MaxGroupedChunkSize
}

// makePutCommand returns the fields of a PutObject that its fingerprint covers.
func makePutCommand(attributes *pb.ObjectAttributes, precondition *pb.Precondition) *pb.Command {
	return &pb.Command{Precondition: precondition, Operation: &pb.Command_PutObject{PutObject: &pb.PutObject{Attributes: attributes}}}
}

func (g *Gateway) putObject(
	ctx context.Context, request *PutObjectRequest, token *pb.RequestToken, sourceVersionID string, expectedSource *pb.ExpectedSource,
) (*pb.Outcome, error) {
	write := makeUploadRequest(&request.Caller, request.ObjectName, &request.Body)
	write.Token, write.SourceVersionID = token, sourceVersionID
	outcome, err := g.uploads.PutObject(ctx, &write, upload.Object{
		Attributes: request.CustomerKey.addVerifier(request.Attributes), Precondition: request.Precondition,
		ExpectedSource: expectedSource, IsRetentionBounded: !request.MayConfigureLock, AccessKeyID: request.AccessKeyID,
	})
	if err != nil {
		request.Body = write.Body
	}
	return outcome, err
}

// checkPrecondition keeps a writer that has already lost from storing its bytes.
func (g *Gateway) checkPrecondition(ctx context.Context, request *PutObjectRequest, token *pb.RequestToken) error {
	if len(request.Precondition.GetIfMatch())+len(request.Precondition.GetIfNoneMatch()) == 0 {
		return nil
	}
	command := &pb.Command{Token: token, Precondition: request.Precondition, Operation: &pb.Command_CheckPrecondition{CheckPrecondition: &pb.Empty{}}}
	return g.runInBucket(ctx, request.Bucket, func(bucketID uint64) error {
		if err := g.stampCommand(request.SignedAt, command, nil); err != nil {
			return err
		}
		_, err := g.metadata.CheckPrecondition(ctx, keys.MakeObjectKey(bucketID, request.Key), command)
		return clustercall.ConvertMetadataError(err)
	})
}

// describeNewVersion omits the ID of a null version, as S3 does after an upload.
func describeNewVersion(outcome *pb.Outcome) VersionResult {
	if outcome.Version.GetId().GetIsNull() {
		return VersionResult{Version: outcome.Version}
	}
	return describeVersion(outcome.Version, outcome.Versioning)
}

// describeVersion omits the version ID in a bucket that never had versioning.
func describeVersion(version *pb.Version, versioning pb.Versioning) VersionResult {
	if version == nil || version.Id.GetIsNull() && versioning == pb.Versioning_VERSIONING_NEVER_ENABLED {
		return VersionResult{Version: version}
	}
	return VersionResult{Version: version, VersionID: object.FormatVersionID(version.Id)}
}
