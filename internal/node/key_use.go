package node

import (
	"context"
	"time"

	"github.com/rangestore/rangestore/internal/auth"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/pb"
)

// These bound the commands that one gateway adds to the system range.
const (
	keyUseReportInterval = 5 * time.Second
	maxKeyUseCount       = 256
)

func (n *Node) reportKeyUses(ctx context.Context, authenticator *auth.Authenticator) {
	for clock.WaitForDuration(ctx, keyUseReportInterval) == nil {
		if err := authenticator.ReportKeyUses(maxKeyUseCount, func(uses *pb.KeyUses) error {
			_, err := n.metadata.CallController(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_RecordKeyUses{RecordKeyUses: uses}})
			return err
		}); err != nil {
			n.options.Logger.Debug("the last uses of access keys will be reported again", "error", err)
		}
	}
}
