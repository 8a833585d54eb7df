package peer

import (
	"context"
	"errors"
	"io"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadataclient/feedclient"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site"
)

const (
	// maxWaitDuration bounds a request until its response begins.
	maxWaitDuration = 8 * time.Second
	// changeWaitDuration is the wait for a change at the end of a feed.
	changeWaitDuration = 5 * time.Second
	// maxParallelReads bounds the queries and part reads of one request.
	maxParallelReads = 64
	// maxBufferedSize bounds the batches of small parts in memory.
	maxBufferedSize = 128 << 20
)

// Metadata is the part of *metadataclient.Client that a Server uses.
type Metadata interface {
	Query(ctx context.Context, key keys.RangeKey, query *pb.Query) (*pb.QueryResult, error)
	CallController(ctx context.Context, request *pb.ControlRequest) (*pb.ControlResponse, error)
}

// Objects is the part of *gateway.Gateway that a Server uses.
type Objects interface {
	GetBucket(ctx context.Context, name string) (*pb.Bucket, error)
	ListOldUploads(ctx context.Context, bucket string, minAge time.Duration, maxCount int) ([]*pb.SourceContent, error)
	GetTimeSample() *pb.TimeSample
	// OpenStoredPart returns the bytes of a part, or with SSE-C its stored form, and their number.
	OpenStoredPart(ctx context.Context, key keys.RangeKey, contentID []byte, part *pb.Part) (io.ReadCloser, int64)
}

// Server answers the requests of peers. It reveals only the buckets that are linked to the caller.
type Server struct {
	*Directory
	metadata Metadata
	objects  Objects
	buffers  *semaphore.Weighted
}

// NewServer returns a Server.
func NewServer(directory *Directory, metadata Metadata, objects Objects) *Server {
	return &Server{directory, metadata, objects, semaphore.NewWeighted(maxBufferedSize)}
}

// ServeRequest answers the request in body. Unless it fails first, it calls respond once, and writes size bytes to the result.
func (s *Server) ServeRequest(ctx context.Context, siteKey string, body io.Reader, respond func(size int64) io.Writer) error {
	peerName, err := s.AuthenticatePeer(siteKey)
	if err != nil {
		return err
	}
	request := &pb.PeerRequest{}
	if err := readMessage(io.NopCloser(body), request); err != nil {
		return err
	}
	if contents := request.GetReadParts(); contents != nil {
		bucket, err := s.findBucket(ctx, peerName, request)
		if err != nil {
			return err
		}
		ctx = site.WithLabel(ctx, peerName, bucket.Name)
		defer admission.FinishRequest(ctx)
		return s.sendParts(ctx, bucket.Id, contents.Contents, respond)
	}
	ctx, cancel := context.WithTimeout(ctx, maxWaitDuration)
	defer cancel()
	response, err := s.answerRequest(ctx, peerName, request)
	if err != nil {
		return err
	}
	encoded, err := response.MarshalVT()
	if err == nil {
		_, err = respond(int64(len(encoded))).Write(encoded)
	}
	return err
}

// findBucket gives the same error for every bucket that is not linked to the peer.
func (s *Server) findBucket(ctx context.Context, peerName string, request *pb.PeerRequest) (*pb.Bucket, error) {
	name := request.Link
	bucket, err := s.objects.GetBucket(ctx, name.GetBucket())
	if err != nil && !errors.Is(err, object.NoSuchBucket) {
		return nil, err
	}
	switch link := bucket.GetConfig().GetLink(); {
	case !object.IsLinked(link) || link.Peer != peerName || link.Id != name.Id:
		return nil, site.NewUnlinkedError(name.GetBucket())
	case link.Epoch != name.Epoch && request.GetGetState() == nil:
		return nil, object.NewError(object.Conflict, "bucket %q has epoch %d, expected %d", name.Bucket, link.Epoch, name.Epoch)
	}
	return bucket, nil
}

func (s *Server) answerRequest(ctx context.Context, peerName string, request *pb.PeerRequest) (*pb.PeerResponse, error) {
	if request.GetExchangeStates() != nil || request.GetOfferBucket() != nil {
		forwarded := &pb.SiteRequest{Peer: peerName, Operation: &pb.SiteRequest_Forward{Forward: request}}
		response, err := s.metadata.CallController(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_Site{Site: forwarded}})
		return response.GetSite().GetPeerResponse(), err
	}
	bucket, err := s.findBucket(ctx, peerName, request)
	if err != nil {
		return nil, err
	}
	response, feed := &pb.PeerResponse{}, feedclient.Client{Query: s.metadata.Query}
	switch operation := request.Operation.(type) {
	case *pb.PeerRequest_GetState:
		response.State = DescribeLink(bucket)
		response.State.CustomerKeys, err = s.GetKey().ListCustomerSubkeys(s.GetConfig().GetSealedCustomerKeys())
	case *pb.PeerRequest_WaitForCut:
		response.Position, response.Cut, err = feed.WaitForCut(ctx, bucket.Id)
	case *pb.PeerRequest_ReadChanges:
		var timeout time.Duration
		if operation.ReadChanges.Waits {
			timeout = changeWaitDuration
		}
		read := &pb.ReadSegments{Position: operation.ReadChanges.Position, MaxCount: site.MaxPageChangeCount}
		now := s.objects.GetTimeSample()
		response.ChangePage, err = feed.ReadChanges(ctx, bucket.Id, read, timeout)
		response.TimeUs, response.ResponseTimeUs = now.GetWallUs(), s.objects.GetTimeSample().GetWallUs()
		addCorrectedLeads(response.ChangePage.GetCuts(), now)
		addCorrections(response.ChangePage, s.objects.GetTimeSample())
		for _, change := range response.ChangePage.GetChanges() {
			change.AccessKeyId = ""
		}
	case *pb.PeerRequest_ScanVersions:
		response.ScanPage, err = feed.ScanVersions(ctx, bucket.Id, operation.ScanVersions, site.MaxPageChangeCount)
	case *pb.PeerRequest_ListParts:
		response.Contents, err = listParts(ctx, operation.ListParts, func(ctx context.Context, content *pb.SourceContent) ([]*pb.Part, error) {
			return s.listContent(ctx, keys.MakeObjectKey(bucket.Id, content.Key), content, operation.ListParts.ChecksVersions)
		})
	case *pb.PeerRequest_ListOpenParts:
		response.Contents, err = listParts(ctx, operation.ListOpenParts, func(ctx context.Context, content *pb.SourceContent) ([]*pb.Part, error) {
			scan := &pb.GetParts{ContentId: content.ContentId, AfterNumber: content.AfterNumber, MaxParts: content.PartCount}
			parts, err := s.readPartRecords(ctx, keys.MakeObjectKey(bucket.Id, content.Key), scan)
			return describeParts(parts), err
		})
	case *pb.PeerRequest_ListUploads:
		response.Contents = &pb.SourceContents{}
		response.Contents.Contents, err = s.objects.ListOldUploads(ctx, bucket.Name, site.MinPrefetchAge, site.MaxPrefetchedUploadCount)
	default:
		err = object.NewError(object.NotImplemented, "this site does not know the operation of the request")
	}
	return response, err
}

func (s *Server) readPartRecords(ctx context.Context, key keys.RangeKey, request *pb.GetParts) ([]*pb.Part, error) {
	result, err := s.metadata.Query(ctx, key, &pb.Query{Operation: &pb.Query_GetParts{GetParts: request}})
	return result.GetParts(), err
}

func listParts(ctx context.Context, request *pb.SourceContents,
	listContent func(context.Context, *pb.SourceContent) ([]*pb.Part, error),
) (*pb.SourceContents, error) {
	partCount := 0
	for _, content := range request.Contents {
		partCount += int(max(1, content.PartCount))
	}
	if partCount > site.MaxListedPartCount {
		return nil, object.NewError(object.InvalidArgument, "the request lists %d parts, expected at most %d", partCount, site.MaxListedPartCount)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelReads)
	listed := &pb.SourceContents{Contents: make([]*pb.SourceContent, len(request.Contents))}
	for index, content := range request.Contents {
		listed.Contents[index] = &pb.SourceContent{}
		group.Go(func() (err error) {
			listed.Contents[index].Parts, err = listContent(ctx, content)
			return err
		})
	}
	return listed, group.Wait()
}

// listContent also lists a removed version until it is reclaimed. Otherwise a bucket with many short-lived versions would
// have a missing one before every cut.
func (s *Server) listContent(ctx context.Context, key keys.RangeKey, content *pb.SourceContent, checksVersion bool) ([]*pb.Part, error) {
	partCount := max(1, content.PartCount)
	parts, err := s.readPartRecords(ctx, key, &pb.GetParts{ContentId: content.ContentId, MaxParts: partCount})
	if err == nil && (checksVersion || len(parts) != int(partCount)) {
		_, err = s.metadata.Query(ctx, key, &pb.Query{Operation: &pb.Query_GetObject{GetObject: &pb.GetObject{Version: content.Version}}})
		if errors.Is(err, object.NoSuchVersion) {
			return nil, nil
		}
		if err == nil && len(parts) != int(partCount) {
			err = object.NewError(object.InternalError, "%s has %d parts, expected %d",
				site.DescribeVersion(content.Key, content.Version), len(parts), partCount)
		}
	}
	return describeParts(parts), err
}

// describeParts leaves out where the parts are stored.
func describeParts(parts []*pb.Part) []*pb.Part {
	for index, part := range parts {
		parts[index] = &pb.Part{Number: part.Number, Size: part.Size, Md5: part.Md5, Checksum: part.Checksum}
		if part.Encryption == pb.PartEncryption_PART_ENCRYPTION_CUSTOMER_KEY {
			parts[index].Encryption, parts[index].CipherWriteId, parts[index].ChunkSizes = part.Encryption, object.GetCipherWriteID(part), part.ChunkSizes
		}
	}
	return parts
}
