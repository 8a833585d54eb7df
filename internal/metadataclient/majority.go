package metadataclient

import (
	"context"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// MajorityClient is a Client for the components that delete or give up bytes. A majority of the
// range answers its queries, which are those of pb.RequestKind_REQUEST_KIND_CONFIRMED_QUERY.
type MajorityClient struct{ *Client }

// RequireMajority returns a MajorityClient that shares the routes of c.
func (c *Client) RequireMajority() *MajorityClient { return &MajorityClient{c} }

// RaiseFloor makes the object range of key refuse the writes that began before request.FloorUptimeUs.
func (c *MajorityClient) RaiseFloor(ctx context.Context, key keys.RangeKey, request *pb.RaiseFloor) error {
	_, err := sendTyped[pb.Outcome](ctx, c.Client, pb.RequestKind_REQUEST_KIND_RAISE_FLOOR, key, request)
	return err
}

// FindContentVersions is answered by the leader alone, because it only names the owners of chunks.
func (c *MajorityClient) FindContentVersions(ctx context.Context, key keys.RangeKey, request *pb.FindContentVersions,
) (*pb.QueryResult, error) {
	return c.Client.Query(ctx, key, &pb.Query{Operation: &pb.Query_FindContentVersions{FindContentVersions: request}})
}

// Query checks chunks or garbage records, or scans references.
func (c *MajorityClient) Query(ctx context.Context, key keys.RangeKey, query *pb.Query) (*pb.QueryResult, error) {
	return sendTyped[pb.QueryResult](ctx, c.Client, pb.RequestKind_REQUEST_KIND_CONFIRMED_QUERY, key, query)
}

// QuerySystem scans volume records.
func (c *MajorityClient) QuerySystem(ctx context.Context, key keys.RangeKey, query *pb.SystemQuery) (*pb.SystemResult, error) {
	return sendTyped[pb.SystemResult](ctx, c.Client, pb.RequestKind_REQUEST_KIND_CONFIRMED_QUERY, key, query)
}

// GetVolume is like Client.GetVolume.
func (c *MajorityClient) GetVolume(ctx context.Context, volumeID uint64) (*pb.Volume, error) {
	return getVolume(ctx, c.QuerySystem, volumeID)
}

// ScanVolumes is like Client.ScanVolumes.
func (c *MajorityClient) ScanVolumes(ctx context.Context, firstVolumeID uint64, visit func(*pb.Volume)) error {
	return scanVolumes(ctx, c.QuerySystem, firstVolumeID, visit)
}
