package metadataclient

import (
	"context"
	"fmt"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

// ProposeAndArchive is Propose for a command with a request token that `recover` must not lose. The command takes
// effect at its commit, but succeeds only once the archive has it, also if its outcome is a recorded one.
func (c *Client) ProposeAndArchive(ctx context.Context, key keys.RangeKey, command *pb.Command) (*pb.Outcome, error) {
	body, err := c.encodeBody(command)
	if err != nil {
		return nil, fmt.Errorf("encode %T: %w", command, err)
	}
	for {
		committed, err := c.sendRequest(ctx,
			&pb.RangeRequest{Kind: pb.RequestKind_REQUEST_KIND_COMMAND, Key: key, Body: body})
		if err != nil {
			return nil, err
		}
		outcome, err := decodeResult[pb.Outcome](committed.Body)
		if err != nil {
			return outcome, err
		}
		archived, err := c.sendRequest(ctx, &pb.RangeRequest{Kind: pb.RequestKind_REQUEST_KIND_ARCHIVE_BARRIER, Key: key})
		if err != nil {
			return nil, object.NewError(object.ServiceUnavailable,
				"the change has taken effect, but is not archived yet, so a recovery could lose it: %v", err)
		}
		// A range that was rebuilt between the two requests may have archived a state without the command.
		if witness.GetRebuildEpoch(archived.Generation) == witness.GetRebuildEpoch(committed.Generation) {
			return outcome, nil
		}
	}
}
