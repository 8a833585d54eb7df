package admin

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volume"
)

const (
	verifyConcurrency = 16
	maxListedFailures = 1000
)

// Verification is the progress and the result of VerifyBucket.
type Verification struct {
	// TotalBytes is the size of the bucket when the verification began.
	TotalBytes   int64  `json:"total_bytes"`
	CheckedBytes int64  `json:"checked_bytes"`
	VersionCount uint64 `json:"version_count"`
	FailureCount uint64 `json:"failure_count"`
	// Failures holds the first 1,000.
	Failures []VerificationFailure `json:"failures"`
}

// VerificationFailure is a version whose bytes are unreadable or wrong.
type VerificationFailure struct {
	Key       string `json:"key"`
	VersionID string `json:"version_id"`
	Error     string `json:"error"`
}

type verifier struct {
	bucket  string
	objects *gateway.Gateway

	mutex      sync.Mutex
	result     Verification
	onProgress func(Verification)
}

// VerifyBucket reads every version of a bucket and compares each part with its recorded size and
// MD5. It changes nothing. Calls of onProgress are not concurrent.
func (c *Client) VerifyBucket(ctx context.Context, bucket string, onProgress func(Verification)) (Verification, error) {
	key, err := c.getClusterKey(ctx)
	if err != nil {
		return Verification{}, err
	}
	logger := slog.New(slog.DiscardHandler)
	volumes := volume.NewClient(volume.Options{Client: c.Transport, Metadata: c.Metadata, Logger: logger})
	defer volumes.Close()
	v := &verifier{bucket: bucket, onProgress: onProgress, result: Verification{Failures: []VerificationFailure{}},
		objects: gateway.New(gateway.Options{Metadata: c.Metadata, Volumes: volumes,
			GetKey: func() *clusterkey.Key { return key }, Logger: logger})}
	if err := v.visitVersions(ctx, func(entry *pb.ListEntry) { v.result.TotalBytes += entry.Size }); err != nil {
		return v.result, err
	}
	var workers errgroup.Group
	workers.SetLimit(verifyConcurrency)
	err = v.visitVersions(ctx, func(entry *pb.ListEntry) {
		name := gateway.VersionName{ObjectName: gateway.ObjectName{Bucket: bucket, Key: string(entry.Key)},
			VersionID: string(gateway.AppendVersionID(nil, entry.Sequence, entry.IsNull))}
		workers.Go(func() error { v.recordVersion(name, v.verifyVersion(ctx, name)); return nil })
	})
	err = errors.Join(err, workers.Wait(), context.Cause(ctx))
	return v.result, err
}

func (c *Client) getClusterKey(ctx context.Context) (*clusterkey.Key, error) {
	query := &pb.SystemQuery{Operation: &pb.SystemQuery_GetWrappedClusterKey{GetWrappedClusterKey: &pb.Empty{}}}
	result, err := c.Metadata.QuerySystem(ctx, keys.MakeSystemKey(), query)
	if err != nil {
		return nil, err
	}
	return c.Credentials.GetSecret().UnwrapKey(result.State.GetWrappedClusterKey())
}

func (v *verifier) visitVersions(ctx context.Context, visit func(*pb.ListEntry)) error {
	request := &gateway.ListRequest{Bucket: v.bucket, MaxEntries: gateway.MaxPageSize}
	for {
		page, err := v.objects.ListVersions(ctx, request)
		for _, entry := range page.Entries {
			if !entry.IsDeleteMarker {
				visit(entry)
			}
		}
		if err != nil || !page.IsTruncated {
			return err
		}
		request.KeyMarker, request.IDMarker = page.NextKeyMarker, page.NextIDMarker
	}
}

func (v *verifier) updateResult(change func(*Verification)) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	change(&v.result)
	v.onProgress(v.result)
}

func (v *verifier) recordVersion(name gateway.VersionName, err error) {
	v.updateResult(func(result *Verification) {
		if result.VersionCount++; err == nil {
			return
		}
		if result.FailureCount++; result.FailureCount <= maxListedFailures {
			result.Failures = append(result.Failures, VerificationFailure{name.Key, name.VersionID, err.Error()})
		}
	})
}

// verifyVersion accepts a version that is deleted or replaced meanwhile.
func (v *verifier) verifyVersion(ctx context.Context, name gateway.VersionName) error {
	var failure error
	var verified *pb.Version
	for {
		head, err := v.objects.HeadObject(ctx, &gateway.GetObjectRequest{VersionName: name})
		switch {
		case errors.Is(err, object.NoSuchVersion), errors.Is(err, object.MethodNotAllowed):
			return nil
		case err != nil:
			return err
		case verified != nil && bytes.Equal(verified.ContentId, head.Version.ContentId):
			return failure
		}
		verified = head.Version
		if failure = v.verifyParts(ctx, name.ObjectName, &head); failure == nil {
			return nil
		}
	}
}

func (v *verifier) verifyParts(ctx context.Context, name gateway.ObjectName, head *gateway.ObjectResult) error {
	version := head.Version
	var size int64
	for afterNumber, hasMore := uint32(0), true; hasMore; {
		page, err := v.objects.ListVersionParts(ctx, head, afterNumber, gateway.MaxPageSize)
		if err != nil {
			return err
		}
		for _, part := range page.Parts {
			if err := v.verifyPart(ctx, name, head, part); err != nil {
				return fmt.Errorf("part %d: %w", part.Number, err)
			}
			size, afterNumber = size+part.Size, part.Number
		}
		hasMore = page.IsTruncated
	}
	if size != version.Size {
		return fmt.Errorf("parts hold %d bytes, expected %d", size, version.Size)
	}
	return nil
}

func (v *verifier) verifyPart(ctx context.Context, name gateway.ObjectName, head *gateway.ObjectResult, part *pb.Part) error {
	digest, content := md5.New(), v.objects.OpenPart(ctx, name, head, part)
	defer content.Close()
	for remainingSize := part.Size; remainingSize > 0; remainingSize -= object.ChunkSize {
		size, err := io.CopyN(digest, content, min(remainingSize, object.ChunkSize))
		if err != nil {
			return err
		}
		v.updateResult(func(result *Verification) { result.CheckedBytes += size })
	}
	if actual := digest.Sum(nil); !bytes.Equal(actual, part.Md5) {
		return fmt.Errorf("MD5 is %x, expected %x", actual, part.Md5)
	}
	return nil
}
