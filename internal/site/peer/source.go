package peer

import (
	"context"
	"io"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// Source is a linked bucket of a peer. It implements site.Source, site.ContentSource and site.UploadSource.
type Source struct {
	Client *Client
	Link   *pb.LinkName
	// GetWall returns the wall time of this site. Only ReadChanges needs it.
	GetWall func() int64
}

func (s Source) callPeer(ctx context.Context, request *pb.PeerRequest, isComplete func(*pb.PeerResponse) bool) (*pb.PeerResponse, error) {
	request.Link = s.Link
	response, err := s.Client.CallPeer(ctx, request)
	if err == nil && !isComplete(response) {
		err = object.NewError(object.InvalidRequest, "site %q has sent an incomplete response to %T", s.Client.name, request.Operation)
	}
	return response, err
}

// GetState returns the state of the bucket, whichever epoch it has.
func (s Source) GetState(ctx context.Context) (*pb.LinkState, error) {
	response, err := s.callPeer(ctx, &pb.PeerRequest{Operation: &pb.PeerRequest_GetState{GetState: &pb.Empty{}}},
		func(response *pb.PeerResponse) bool { return response.State.GetName() != nil })
	return response.GetState(), err
}

// WaitForCut implements site.Source.
func (s Source) WaitForCut(ctx context.Context) (*pb.FeedPosition, *pb.FeedCut, error) {
	response, err := s.callPeer(ctx, &pb.PeerRequest{Operation: &pb.PeerRequest_WaitForCut{WaitForCut: &pb.Empty{}}},
		func(response *pb.PeerResponse) bool { return response.Position != nil && response.Cut != nil })
	return response.GetPosition(), response.GetCut(), err
}

// ReadChanges implements site.Source.
func (s Source) ReadChanges(ctx context.Context, position *pb.FeedPosition, waits bool) (*pb.ChangePage, error) {
	request := &pb.PeerRequest{Operation: &pb.PeerRequest_ReadChanges{ReadChanges: &pb.ReadChanges{Position: position, Waits: waits}}}
	sentAtUs := s.GetWall()
	response, err := s.callPeer(ctx, request, func(response *pb.PeerResponse) bool { return response.ChangePage != nil })
	receivedAtUs := s.GetWall()
	addPresentLeads(response.GetChangePage().GetCuts(), sentAtUs, response.GetTimeUs(), receivedAtUs)
	convertChangeTimes(response.GetChangePage(), sentAtUs, response.GetTimeUs(), response.GetResponseTimeUs(), receivedAtUs)
	return response.GetChangePage(), err
}

// ScanVersions implements site.Source.
func (s Source) ScanVersions(ctx context.Context, position *pb.ScanPosition) (*pb.ScanPage, error) {
	response, err := s.callPeer(ctx, &pb.PeerRequest{Operation: &pb.PeerRequest_ScanVersions{ScanVersions: position}},
		func(response *pb.PeerResponse) bool { return response.ScanPage != nil })
	return response.GetScanPage(), err
}

func (s Source) listContents(ctx context.Context, request *pb.PeerRequest) ([]*pb.SourceContent, error) {
	response, err := s.callPeer(ctx, request, func(response *pb.PeerResponse) bool { return response.Contents != nil })
	return response.GetContents().GetContents(), err
}

// ListParts implements site.Source.
func (s Source) ListParts(ctx context.Context, request *pb.SourceContents) ([]*pb.SourceContent, error) {
	return s.listContents(ctx, &pb.PeerRequest{Operation: &pb.PeerRequest_ListParts{ListParts: request}})
}

// ListUploads implements site.UploadSource.
func (s Source) ListUploads(ctx context.Context) ([]*pb.SourceContent, error) {
	return s.listContents(ctx, &pb.PeerRequest{Operation: &pb.PeerRequest_ListUploads{ListUploads: &pb.Empty{}}})
}

// ListOpenParts implements site.UploadSource.
func (s Source) ListOpenParts(ctx context.Context, uploads []*pb.SourceContent) ([]*pb.SourceContent, error) {
	return s.listContents(ctx, &pb.PeerRequest{Operation: &pb.PeerRequest_ListOpenParts{ListOpenParts: &pb.SourceContents{Contents: uploads}}})
}

// ReadParts implements site.ContentSource.
func (s Source) ReadParts(ctx context.Context, contents []*pb.SourceContent) (io.ReadCloser, error) {
	return s.Client.openResponse(ctx, &pb.PeerRequest{
		Link: s.Link, Operation: &pb.PeerRequest_ReadParts{ReadParts: &pb.SourceContents{Contents: contents}},
	})
}

// DescribeLink returns what a site tells its peer of a linked bucket.
func DescribeLink(bucket *pb.Bucket) *pb.LinkState {
	config, link := bucket.Config, bucket.Config.Link
	return &pb.LinkState{
		Name: &pb.LinkName{Bucket: bucket.Name, Id: link.Id, Epoch: link.Epoch}, Role: link.Role, HasOddEpochs: link.HasOddEpochs,
		Promotion: link.Promotion, IsLockEnabled: config.IsLockEnabled, DefaultRetention: config.DefaultRetention,
		MaxRetention: object.GetMaxRetention(config), HasForeignIds: config.HasForeignIds, DemotionId: link.DemotionId,
	}
}
