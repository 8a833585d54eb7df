package gateway

import (
	"context"
	"errors"
	"io"

	"github.com/rangestore/rangestore/internal/gateway/clustercall"
	"github.com/rangestore/rangestore/internal/gateway/upload"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadataclient"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func (g *Gateway) newUploadWriter(spoolDirectories []string, spoolMemorySize int64) *upload.Writer {
	return upload.NewWriter(upload.Options{
		Ranges: uploadRanges{g}, Volumes: g.volumes, Cluster: g.cluster, RequireKey: g.requireKey, Budget: g.budget,
		Gate: g.calls, Rounds: &g.rounds, SpoolDirectories: spoolDirectories, SpoolMemorySize: spoolMemorySize, Logger: g.logger,
	})
}

// makeUploadRequest returns a request without a token.
func makeUploadRequest(caller *Caller, name ObjectName, body *Body) upload.Request {
	request := upload.Request{
		Bucket: name.Bucket, Key: name.Key, Body: *body, SignedAt: caller.SignedAt, ArrivedAt: caller.ArrivedAt,
	}
	if caller.CustomerKey != nil {
		request.CustomerKey = caller.CustomerKey
	}
	return request
}

// ReceiveDocument is upload.Writer.ReceiveDocument.
func (g *Gateway) ReceiveDocument(ctx context.Context, reader io.Reader, maxSize int, use func([]byte) error) error {
	return g.uploads.ReceiveDocument(ctx, reader, maxSize, use)
}

// GetOldestWriteUptime returns an uptime before which no write began that the gateway may still commit.
func (g *Gateway) GetOldestWriteUptime() int64 { return g.uploads.GetOldestWriteUptime() }

// uploadRanges implements upload.Ranges.
type uploadRanges struct{ gateway *Gateway }

func (r uploadRanges) ResolveBucket(ctx context.Context, name string) (uint64, error) {
	return r.gateway.resolveBucket(ctx, name)
}

// ConfirmBucket asks the key's own range, so that writes do not depend on the system range.
func (r uploadRanges) ConfirmBucket(ctx context.Context, name, objectKey string) (confirmedID uint64, err error) {
	query := &pb.Query{Operation: &pb.Query_GetObject{GetObject: &pb.GetObject{}}}
	err = r.gateway.runInBucket(ctx, name, func(bucketID uint64) error {
		confirmedID = bucketID
		_, err := r.gateway.metadata.Query(ctx, keys.MakeObjectKey(bucketID, objectKey), query)
		if errors.Is(err, object.NoSuchKey) || errors.Is(err, object.BucketNotPrimary) {
			return nil
		}
		return clustercall.ConvertMetadataError(err)
	})
	return confirmedID, err
}

func (r uploadRanges) GetCachedBucket(name string) *pb.Bucket {
	entry, _ := r.gateway.bucketIDs.getEntry(name)
	return entry
}

func (r uploadRanges) RunInBucket(ctx context.Context, name string, operation func(bucketID uint64) error) error {
	return r.gateway.runInBucket(ctx, name, operation)
}

func (r uploadRanges) GetTime(signedAt int64) (*pb.CommandTime, error) {
	return r.gateway.getTime(signedAt)
}

func (r uploadRanges) StampCommand(signedAt int64, command *pb.Command, recent *pb.CommandTime) error {
	return r.gateway.stampCommand(signedAt, command, recent)
}

func (r uploadRanges) InheritToken(ctx context.Context, bucketID uint64, objectKey string, token *pb.RequestToken) error {
	return r.gateway.inheritor.inheritToken(ctx, bucketID, objectKey, token)
}

func (r uploadRanges) StartProposals(proposals []*metadataclient.Proposal) {
	r.gateway.metadata.StartProposals(proposals)
}

func (r uploadRanges) FinishProposal(ctx context.Context, proposal *metadataclient.Proposal) (*pb.Outcome, error) {
	return r.gateway.metadata.FinishProposal(ctx, proposal)
}

func (r uploadRanges) ProposeCommand(
	ctx context.Context, signedAt int64, key keys.RangeKey, command *pb.Command,
) (*pb.Outcome, error) {
	return r.gateway.proposeCommand(ctx, signedAt, key, command)
}
