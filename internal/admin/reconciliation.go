package admin

import (
	"context"
	"fmt"

	"github.com/rangestore/rangestore/internal/keys"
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
	if err != nil {
		return 0, err
	}
	return response.GetReconciliation().GetHeldRangeCount(), c.acknowledgeLosses(ctx)
}

// EndQuarantine makes the quarantined chunks reclaimable, and returns how many ranges had a quarantine.
func (c *Client) EndQuarantine(ctx context.Context) (rangeCount uint64, err error) {
	request := &pb.ControlRequest{Operation: &pb.ControlRequest_EndQuarantine{EndQuarantine: &pb.Empty{}}}
	response, err := c.Metadata.CallController(ctx, request)
	return response.GetReconciliation().GetQuarantinedRangeCount(), err
}

// acknowledgeLosses ends the report of the loss in the system range and the volume ranges, which hold no deletions.
func (c *Client) acknowledgeLosses(ctx context.Context) error {
	query := &pb.SystemQuery{Operation: &pb.SystemQuery_GetRecoveryEpoch{GetRecoveryEpoch: &pb.Empty{}}}
	for key := keys.MakeSystemKey(); key.GetSpace() != keys.SpaceObject; {
		result, err := c.Metadata.QuerySystem(ctx, key, query)
		if epoch := result.GetRecoveryEpoch(); err == nil && epoch != 0 {
			operation := &pb.SystemCommand_AcknowledgeLoss{AcknowledgeLoss: epoch}
			result, err = c.Metadata.ProposeSystem(ctx, key, &pb.SystemCommand{Operation: operation})
		}
		if err != nil {
			return fmt.Errorf("acknowledge the loss in the range of key %v: %w", key, err)
		}
		key = result.RangeEndKey
	}
	return nil
}
