package controller

import (
	"cmp"
	"errors"
	"time"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// revocationDelay is the time after which no gateway authorizes a request with a revoked grant.
const revocationDelay = 5 * time.Second

// listAccessKeys returns the keys without their secrets.
func (t *term) listAccessKeys() ([]*pb.AccessKey, error) {
	var accessKeys []*pb.AccessKey
	if err := t.readView(func(view statemachine.View) (err error) {
		if accessKeys, err = systemstate.ReadAccessKeys(view); err != nil {
			return err
		}
		return systemstate.MarkInactiveGrants(view, accessKeys)
	}); err != nil {
		return nil, err
	}
	for _, key := range accessKeys {
		key.Secret, key.SealedSecret = "", nil
	}
	return accessKeys, nil
}

// prepareGrant sets the required version of a command that adds a grant. Before cluster version 3 the system range accepts
// a grant on any name, so it is checked here.
func (t *term) prepareGrant(command *pb.SystemCommand) error {
	if t.confirmed.Load().config.GetClusterVersion() >= clusterversion.Third {
		command.RequiredVersion = clusterversion.Third
		return nil
	}
	var rejection error
	if err := t.readView(func(view statemachine.View) (err error) {
		change := command.GetChangeAccessKey()
		rejection, err = systemstate.CheckGrant(view, change.Id, change.GetGrant())
		return err
	}); err != nil {
		return err
	}
	return rejection
}

// revokeForeignGrants precedes the creation of a bucket before cluster version 3, when a grant covers every bucket of its name.
// It revokes the grants of other keys on that name, and waits until every copy of them has expired.
func (t *term) revokeForeignGrants(creation *pb.BucketChange, creatorKeyID string) error {
	// The previous controller may have revoked them, and ended during its wait.
	if remaining := revocationDelay - time.Since(t.startedAt); remaining > 0 && !t.sleepFor(remaining) {
		return t.ctx.Err()
	}
	for {
		var revocations []*pb.AccessKeyChange
		if err := t.readView(func(view statemachine.View) (err error) {
			revocations, err = systemstate.ListForeignGrants(view, creation, creatorKeyID)
			return err
		}); err != nil || len(revocations) == 0 {
			return err
		}
		for _, revocation := range revocations {
			_, err := t.proposeCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_ChangeAccessKey{ChangeAccessKey: revocation}})
			if err != nil && !errors.Is(err, object.NotFound) {
				return err
			}
			t.logAudit("grant revoked by the creation of its bucket", "access_key", revocation.Id, "revoked", revocation.GetRevoke(),
				"creator", cmp.Or(creatorKeyID, "unknown"))
		}
		if !t.sleepFor(revocationDelay) {
			return t.ctx.Err()
		}
	}
}
