package buckets

import (
	"context"
	"time"

	worklabel "github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// RollBackKeys proposes one batch of a rollback. Its new retentions start from the controller's time, not from the operator's.
func (c *Coordinator) RollBackKeys(ctx context.Context, request *pb.RollbackRequest, version clusterversion.Version) (*pb.RollbackOutcome, error) {
	actions := request.GetKeys().GetActions()
	if len(actions) == 0 {
		return nil, object.NewError(object.InvalidRequest, "the rollback of bucket %q has no action", request.BucketName)
	}
	if err := c.timeline.CheckTimeReconciled(); err != nil {
		return nil, err
	}
	c.term.LogAudit("rollback requested", "bucket", request.BucketName, "to", time.UnixMicro(request.TimeUs).UTC(), "key_count", len(actions),
		"first_key", string(actions[0].ObjectKey), "last_key", string(actions[len(actions)-1].ObjectKey))
	command := &pb.Command{
		Time: c.timeline.GetCommandTime(), RequiredVersion: version,
		Operation: &pb.Command_RollBackKeys{RollBackKeys: request.Keys},
	}
	object.AssignVersionTag(command)
	key := keys.MakeObjectKey(request.BucketId, actions[0].ObjectKey)
	outcome, err := c.rounds.ProposeWithRound(worklabel.WithRollback(ctx), key, command, c.proposeObject)
	// An action without an effect may have had one in an earlier attempt of the proposal, whose response was lost.
	added := map[string]*pb.Version{}
	for _, effect := range outcome.GetRollbackEffects() {
		added[string(effect.ObjectKey)] = effect.Version
	}
	for _, action := range actions {
		c.auditRollback(request, action.ObjectKey, added[string(action.ObjectKey)])
	}
	return outcome.GetRollback(), err
}
