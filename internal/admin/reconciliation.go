package admin

import (
	"context"

	"github.com/rangestore/rangestore/internal/pb"
)

// ReconcileRanges has the controller reconcile the recovered ranges now. The caller repeats it until PendingCause is empty.
func (c *Client) ReconcileRanges(ctx context.Context) (*pb.Reconciliation, error) {
	response, err := c.Metadata.CallController(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_Reconcile{Reconcile: &pb.Empty{}}})
	return response.GetReconciliation(), err
}

// ResumeDeletions lets the recovered ranges delete versions again, and returns how many ranges had held deletions.
func (c *Client) ResumeDeletions(ctx context.Context) (rangeCount uint64, err error) {
	request := &pb.ControlRequest{Operation: &pb.ControlRequest_ResumeDeletions{ResumeDeletions: &pb.Empty{}}}
	response, err := c.Metadata.CallController(ctx, request)
	return response.GetReconciliation().GetHeldRangeCount(), err
}
