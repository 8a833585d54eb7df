package verify

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/metadataclient"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/volume"
)

const (
	// checkerConcurrency bounds the sections that one process reads at once, and checkerBufferSize their read-ahead.
	checkerConcurrency = 16
	checkerBufferSize  = 256 << 20
	// maxCheckedSize ends a section after the part that reaches it.
	maxCheckedSize     = 2 * sectionSize
	overloadRetryDelay = time.Second
)

var checkSections = rpc.NewMethod[pb.CheckSectionsRequest, pb.CheckSectionsResponse](74, rpc.LaneBackground)

// CheckerOptions are the dependencies of a process that reads object bytes.
type CheckerOptions struct {
	Transport *rpc.Client
	Metadata  *metadataclient.Client
	GetKey    func() *clusterkey.Key
}

// checker has a gateway of its own, without a chunk cache, so every byte comes from the disks.
type checker struct {
	objects *gateway.Gateway
	volumes *volume.Client
	readers *semaphore.Weighted
}

func newChecker(options CheckerOptions) *checker {
	logger := slog.New(slog.DiscardHandler)
	volumes := volume.NewClient(volume.Options{Client: options.Transport, Metadata: options.Metadata, Logger: logger})
	return &checker{volumes: volumes, readers: semaphore.NewWeighted(checkerConcurrency), objects: gateway.New(gateway.Options{
		Metadata: options.Metadata, Volumes: volumes, GetKey: options.GetKey, BufferSize: checkerBufferSize, Logger: logger})}
}

// RegisterChecker makes a storage node check sections. All verifications together get the share of one tenant's uploads.
func RegisterChecker(server *rpc.Server, options CheckerOptions) (closeChecker func()) {
	var creation sync.Once
	var shared *checker
	checkSections.Handle(server, func(ctx context.Context, request *pb.CheckSectionsRequest) (*pb.CheckSectionsResponse, error) {
		if creation.Do(func() { shared = newChecker(options) }); shared == nil {
			return nil, object.NewError(object.ServiceUnavailable, "the node is stopping")
		}
		// No tenant's name has a space.
		return shared.checkSections(admission.WithRequest(ctx, admission.MakeOwner("rangestore verify", ""), admission.ClassBulk), request)
	})
	return func() {
		if creation.Do(func() {}); shared != nil {
			shared.volumes.Close()
		}
	}
}

// checkSections fails after an error that is not about the bytes of a version, such as an unavailable range.
func (c *checker) checkSections(ctx context.Context, request *pb.CheckSectionsRequest) (*pb.CheckSectionsResponse, error) {
	// The lookup also replaces the gateway's cached ID of that name.
	if bucket, err := c.objects.GetBucket(ctx, request.Bucket); err != nil {
		return nil, err
	} else if request.BucketId != 0 && bucket.Id != request.BucketId {
		return nil, object.NewError(object.NoSuchBucket, "another bucket has taken the name %q during the verification", request.Bucket)
	}
	response := &pb.CheckSectionsResponse{Results: make([]*pb.SectionResult, len(request.Sections))}
	reads, readContext := errgroup.WithContext(ctx)
	for index, section := range request.Sections {
		if c.readers.Acquire(readContext, 1) != nil {
			break
		}
		reads.Go(func() (err error) {
			defer c.readers.Release(1)
			for {
				response.Results[index], err = c.checkSection(readContext, request.Bucket, section)
				if !errors.Is(err, object.SlowDown) || clock.WaitForDuration(readContext, overloadRetryDelay) != nil {
					return err
				}
			}
		})
	}
	return response, cmp.Or(reads.Wait(), context.Cause(ctx))
}

// checkSection accepts a version that is deleted or replaced meanwhile.
func (c *checker) checkSection(ctx context.Context, bucket string, section *pb.VersionSection) (result *pb.SectionResult, _ error) {
	name := gateway.VersionName{ObjectName: gateway.ObjectName{Bucket: bucket, Key: string(section.Key)}, VersionID: section.VersionId}
	for {
		head, err := c.objects.HeadObject(ctx, &gateway.GetObjectRequest{VersionName: name, IgnoresEncryption: true})
		switch {
		case errors.Is(err, object.NoSuchVersion), errors.Is(err, object.MethodNotAllowed):
			return &pb.SectionResult{}, nil
		case err != nil:
			return nil, fmt.Errorf("look up version %s of key %q: %w", name.VersionID, name.Key, err)
		case result != nil && bytes.Equal(result.Version.ContentId, head.Version.ContentId):
			return result, nil
		}
		result = &pb.SectionResult{Version: head.Version.CloneVT()}
		if attributes := result.Version.Attributes; attributes != nil {
			attributes.Headers, attributes.Tags = nil, nil
		}
		if err := c.checkParts(ctx, name.ObjectName, &head, section, result); err != nil {
			return nil, fmt.Errorf("read version %s of key %q: %w", name.VersionID, name.Key, err)
		} else if result.Failure == "" {
			return result, nil
		}
	}
}

// checkParts sets result.Failure if the bytes of a part are wrong, or the storage nodes cannot deliver them.
func (c *checker) checkParts(ctx context.Context, name gateway.ObjectName, head *gateway.ObjectResult, section *pb.VersionSection,
	result *pb.SectionResult,
) error {
	var cost int64
	for afterNumber, hasMore := section.AfterNumber, true; hasMore && afterNumber < section.LastNumber; {
		page, err := c.objects.ListVersionParts(ctx, head, afterNumber, int(min(section.LastNumber-afterNumber, gateway.MaxPageSize)))
		if err != nil {
			return err
		}
		for _, part := range page.Parts {
			if part.Number > section.LastNumber {
				return nil
			} else if cost >= maxCheckedSize {
				result.NextAfterNumber = afterNumber
				return nil
			}
			result.HasPlainBytes = result.HasPlainBytes || gateway.HasPlainBytes(part)
			if err := c.checkPart(ctx, name, head, part); errors.Is(err, object.SlowDown) || errors.Is(err, volume.ErrLookupFailed) {
				return err
			} else if err != nil {
				result.Failure = fmt.Sprintf("part %d: %v", part.Number, err)
				return nil
			}
			result.CheckedBytes, cost, afterNumber = result.CheckedBytes+part.Size, cost+max(part.Size, minPartCost), part.Number
		}
		hasMore = page.IsTruncated
	}
	return nil
}

func (c *checker) checkPart(ctx context.Context, name gateway.ObjectName, head *gateway.ObjectResult, part *pb.Part) error {
	digest, content := md5.New(), c.objects.OpenPart(ctx, name, head, part)
	defer content.Close()
	if part.Encryption == pb.PartEncryption_PART_ENCRYPTION_CUSTOMER_KEY {
		_, err := io.Copy(io.Discard, content)
		return err
	}
	if _, err := io.CopyN(digest, content, part.Size); err != nil {
		return err
	}
	if actual := digest.Sum(nil); !bytes.Equal(actual, part.Md5) {
		return fmt.Errorf("MD5 is %x, expected %x", actual, part.Md5)
	}
	return nil
}
