package admin

import (
	"context"

	"github.com/rangestore/rangestore/internal/pb"
)

// ExportKeys returns the keys and accounts, with their secrets, that have access to the buckets that are linked to peer.
func (c *Client) ExportKeys(ctx context.Context, peer string) (*pb.KeyExport, error) {
	response, err := c.Metadata.CallController(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_ExportKeys{ExportKeys: peer}})
	return response.GetKeyExport(), err
}

// ImportKeys replaces what was imported from the same peer before.
func (c *Client) ImportKeys(ctx context.Context, export *pb.KeyExport) (*pb.KeyImportResult, error) {
	response, err := c.Metadata.CallController(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_ImportKeys{ImportKeys: export}})
	return response.GetKeyImport(), err
}
