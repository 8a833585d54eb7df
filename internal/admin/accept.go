package admin

import (
	"context"
	"fmt"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

// AcceptReplicas tells a metadata node, given by name or address, that its unconfirmed replica of rangeID, or every one if that is 0,
// is intact. It returns their range IDs. It needs no controller, because the system range may be among them.
func (c *Client) AcceptReplicas(ctx context.Context, node string, rangeID uint64) (rangeIDs []string, err error) {
	if err := c.waitForAnyNode(ctx); err != nil {
		return nil, err
	}
	target, err := c.findMetadataNode(ctx, c.probeCluster(ctx), node)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, ControllerTimeout)
	defer cancel()
	response, err := rpc.AcceptReplicas.Call(ctx, c.Transport, target.address, &pb.AcceptReplicasRequest{RangeId: rangeID})
	if err != nil {
		return nil, fmt.Errorf("accept the replicas of %s: %w", node, err)
	}
	if len(response.RangeIds) == 0 {
		return nil, fmt.Errorf("nothing was accepted, because %s has no such unconfirmed replica", node)
	}
	for _, acceptedID := range response.RangeIds {
		rangeIDs = append(rangeIDs, fmt.Sprintf("%016x", acceptedID))
	}
	return rangeIDs, nil
}
