package controller

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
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
	if t.confirmed.Load().config.GetClusterVersion() >= clusterversion.Version3 {
		command.RequiredVersion = clusterversion.Version3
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

// checkAmbiguousGrants fails while a grant may be that of a former owner of its bucket's name, unless the operator keeps those grants.
func (t *term) checkAmbiguousGrants(keepsGrants bool) error {
	var grants []systemstate.AmbiguousGrant
	if err := t.readView(func(view statemachine.View) (err error) {
		grants, err = systemstate.ListAmbiguousGrants(view)
		return err
	}); err != nil {
		return err
	}
	var lines strings.Builder
	for _, grant := range grants {
		if keepsGrants {
			t.logAudit("ambiguous grant kept", "access_key", grant.AccessKeyID, "bucket", grant.BucketName)
		} else {
			fmt.Fprintf(&lines, "\n  access key %s (%.64q), bucket %s", grant.AccessKeyID, grant.AccessKeyName, grant.BucketName)
		}
	}
	if lines.Len() == 0 {
		return nil
	}
	return object.NewError(object.InvalidRequest, "an earlier release may have stored these grants for a deleted bucket whose name was reused. "+
		"Remove those of former owners with `rangestore key revoke`, and repeat this command with --keep-grants if any remain:%s", &lines)
}

// checkUnboundGrant refuses a bucket change that relies on a grant without a bucket ID which has been revoked. The change may
// have been queued behind the creation that revoked it.
func (t *term) checkUnboundGrant(change *pb.BucketChange, requester *pb.BucketRequester) error {
	if requester == nil || requester.GrantedBucketId == nil || *requester.GrantedBucketId != 0 || change.GetCreate() != nil {
		return nil
	}
	var isRevoked bool
	if err := t.readView(func(view statemachine.View) (err error) {
		isRevoked, err = systemstate.IsUnboundGrantRevoked(view, change, requester.AccessKeyId)
		return err
	}); err != nil || !isRevoked {
		return err
	}
	return object.NewError(object.AccessDenied, "The grant of the access key on bucket %q has been revoked.", change.Name)
}
