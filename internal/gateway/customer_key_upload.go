package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/rand"
	"errors"
	"slices"

	"github.com/rangestore/rangestore/internal/checksum"
	"github.com/rangestore/rangestore/internal/gateway/requesttoken"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// checkUpload compares the customer key of a part with that of its upload, which it reads only once. It always reads it for a
// deferred body.
func (g *Gateway) checkUpload(ctx context.Context, request *UploadPartRequest, id *uploadID) error {
	key, needsQuery := request.CustomerKey, id.hasFlag(uploadHasCustomerKey)
	var cacheID [16]byte
	if key != nil {
		nameDigest := requesttoken.DigestFields(request.Bucket, request.Key, request.UploadID)
		cacheID = [16]byte(key.key.DeriveBytes("verified upload", nameDigest))
		_, isVerified := g.verifiedUploads.getStatus(cacheID)
		needsQuery = !isVerified
	}
	if !needsQuery && !request.Body.IsDeferred {
		return nil
	}
	_, err := g.ListParts(ctx, request.UploadName, key, object.MaxPartCount, 0)
	if err = cmp.Or(err, key.checkPresence(id.hasFlag(uploadHasCustomerKey))); err == nil && key != nil {
		g.verifiedUploads.setStatus(cacheID, true)
	}
	return err
}

// selectListedParts checks whether a Complete may lack its key. As in S3, it needs one only for a checksum of the object.
// Without it, the values of the listed part checksums cannot be compared. Each part must then have been stored with such a
// checksum, which its ETag covers.
func (g *Gateway) selectListedParts(ctx context.Context, request *CompleteUploadRequest, id *uploadID) ([]CompletedPart, error) {
	hasKey := id.hasFlag(uploadHasCustomerKey)
	if !hasKey || request.CustomerKey != nil || request.ExpectedChecksum != nil || id.getChecksumAlgorithm() != checksum.None {
		return request.Parts, request.CustomerKey.checkPresence(hasKey)
	}
	parts, checksumSizes := slices.Clone(request.Parts), map[uint32]int{}
	for index, part := range request.Parts {
		if parts[index].Checksum = nil; len(part.Checksum) > 0 {
			checksumSizes[part.Number] = len(part.Checksum)
		}
	}
	if len(checksumSizes) == 0 {
		return parts, nil
	}
	var refusal error
	err := g.runInBucket(ctx, request.Bucket, func(bucketID uint64) error {
		return g.visitParts(ctx, keys.MakeObjectKey(bucketID, request.Key), id[:], func(part *pb.Part) {
			if size, isListed := checksumSizes[part.Number]; isListed && size != len(part.Checksum.GetValue()) {
				refusal = object.NewError(object.InvalidPart, "part %d is listed with a checksum that it was not uploaded with", part.Number)
			}
		})
	})
	if errors.Is(err, object.NoSuchBucket) {
		return parts, nil // The request may repeat one that has succeeded.
	}
	return parts, cmp.Or(err, refusal)
}

// maskCompletion checks the key of a Complete, and computes the checksum of the object, which the range cannot.
func (g *Gateway) maskCompletion(ctx context.Context, request *CompleteUploadRequest, complete *pb.CompleteUpload) error {
	key, salt := request.CustomerKey, make([]byte, md5.Size)
	rand.Read(salt)
	complete.ExpectedChecksum = key.applyMask(complete.ExpectedChecksum, salt)
	page, err := g.ListParts(ctx, request.UploadName, key, object.MaxPartCount, 0)
	if errors.Is(err, object.NoSuchUpload) || errors.Is(err, object.NoSuchBucket) {
		return nil // The range may have the outcome of an earlier attempt.
	}
	checksumType := cmp.Or(page.Upload.GetChecksum(), request.ExpectedChecksum)
	if err != nil || checksumType == nil {
		return err
	}
	return g.runInBucket(ctx, request.Bucket, func(bucketID uint64) error {
		combiner, etagDigest, listed := checksum.NewCombiner(checksumType), md5.New(), object.PartSelector{Runs: complete.Parts}
		err := g.visitParts(ctx, keys.MakeObjectKey(bucketID, request.Key), complete.UploadId, func(part *pb.Part) {
			if listed.SelectsPart(part.Number) {
				etagDigest.Write(part.Md5)
				combiner.AddPart(part.Checksum.GetAlgorithm(), key.applyMask(part.Checksum, part.Md5).GetValue(), part.Size)
			}
		})
		// The range compares the same digest, so a part that is replaced meanwhile fails the command.
		if bytes.Equal(etagDigest.Sum(nil), complete.EtagDigest) {
			complete.MaskedChecksum = key.applyMask(combiner.GetChecksum(), salt)
		}
		return err
	})
}
