package buckets

import (
	"cmp"
	"errors"
	"time"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// RevocationDelay is the time after which no gateway authorizes a request with a revoked grant.
const RevocationDelay = 5 * time.Second

// revokeForeignGrants precedes the creation of a bucket before cluster version 3, when a grant covers every bucket of its name.
// It revokes the grants of other keys on that name, and waits until every copy of them has expired.
func (c *Coordinator) revokeForeignGrants(creation *pb.BucketChange, creatorKeyID string) error {
	// The previous controller may have revoked them, and ended during its wait.
	if remaining := RevocationDelay - c.term.GetAge(); remaining > 0 && !c.term.SleepFor(remaining) {
		return c.term.GetContext().Err()
	}
	for {
		var revocations []*pb.AccessKeyChange
		if err := c.term.ReadView(func(view statemachine.View) (err error) {
			revocations, err = systemstate.ListForeignGrants(view, creation, creatorKeyID)
			return err
		}); err != nil || len(revocations) == 0 {
			return err
		}
		for _, revocation := range revocations {
			_, err := c.term.ProposeCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_ChangeAccessKey{ChangeAccessKey: revocation}})
			if err != nil && !errors.Is(err, object.NotFound) {
				return err
			}
			c.term.LogAudit("grant revoked by the creation of its bucket", "access_key", revocation.Id, "revoked", revocation.GetRevoke(),
				"creator", cmp.Or(creatorKeyID, "unknown"))
		}
		if !c.term.SleepFor(RevocationDelay) {
			return c.term.GetContext().Err()
		}
	}
}

// checkUnboundGrant refuses a bucket change that relies on a grant without a bucket ID which has been revoked. The change may
// have been queued behind the creation that revoked it.
func (c *Coordinator) checkUnboundGrant(change *pb.BucketChange, requester *pb.BucketRequester) error {
	if requester == nil || requester.GrantedBucketId == nil || *requester.GrantedBucketId != 0 || change.GetCreate() != nil {
		return nil
	}
	var isRevoked bool
	if err := c.term.ReadView(func(view statemachine.View) (err error) {
		isRevoked, err = systemstate.IsUnboundGrantRevoked(view, change, requester.AccessKeyId)
		return err
	}); err != nil || !isRevoked {
		return err
	}
	return object.NewError(object.AccessDenied, "The grant of the access key on bucket %q has been revoked.", change.Name)
}
