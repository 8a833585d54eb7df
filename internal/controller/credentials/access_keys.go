package credentials

import (
	"cmp"
	"context"
	"errors"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// ChangeAccessKey returns the changed key. Only a created key includes its secret. A revocation takes effect at
// once, and is answered only once it is archived.
func (m *KeyManager) ChangeAccessKey(
	ctx context.Context, change *pb.AccessKeyChange, requestID []byte,
) ([]*pb.AccessKey, error) {
	changed, err := m.commitChange(ctx, change, requestID)
	// NotFound also tells the operator that the access has ended: it answers a repeated deletion.
	if isRevocation(change) && (err == nil || errors.Is(err, object.NotFound)) {
		if archiveErr := m.waitUntilSystemRangeIsArchived(ctx); archiveErr != nil {
			// ServiceUnavailable would make the caller retry until its own timeout, which hides this message.
			return nil, object.NewError(object.InternalError,
				"the change of access key %s is in force, but not archived yet, so `rangestore recover` could undo it; "+
					"repeat the command once `rangestore status` shows a current archive: %v", cmp.Or(change.Id, change.GetCreate().GetId()), archiveErr)
		}
	}
	return changed, err
}

// SettleChange returns once a committed change of rights is archived, and the live nodes have the configuration with it.
func (m *KeyManager) SettleChange(ctx context.Context, configVersion uint64) error {
	err := m.waitUntilSystemRangeIsArchived(ctx)
	if m.configWaiter.WaitForDistribution(ctx, configVersion); err != nil {
		return object.NewError(object.ServiceUnavailable, "the change is in force, but not archived yet, so a recovery could undo it: %v", err)
	}
	return nil
}

// WaitForConfigExpiry returns nil once no gateway serves with the rights from before configVersion.
func (m *KeyManager) WaitForConfigExpiry(ctx context.Context, configVersion uint64) error {
	return m.configWaiter.WaitForConfigExpiry(ctx, configVersion)
}

// isRevocation reports whether change can take a right away.
func isRevocation(change *pb.AccessKeyChange) bool {
	return change.GetDelete() || change.GetRevoke() != nil || change.GetSetDisabled() || change.GetSetExpiresAtUs() != 0 ||
		change.GetCreate().GetReplacesRoot()
}

func (m *KeyManager) commitChange(
	ctx context.Context, change *pb.AccessKeyChange, requestID []byte,
) ([]*pb.AccessKey, error) {
	logged := change
	if created := change.GetCreate(); created != nil {
		sealed, err := m.SealAccessKey(created)
		if err != nil {
			return nil, err
		}
		logged = &pb.AccessKeyChange{Change: &pb.AccessKeyChange_Create{Create: sealed}}
	}
	command := &pb.SystemCommand{RequestId: requestID, Operation: &pb.SystemCommand_ChangeAccessKey{ChangeAccessKey: logged}}
	result, err := m.term.ProposeCommand(command)
	if err != nil {
		return nil, err
	}
	key := result.AccessKey
	m.term.LogAudit("access key changed", "access_key", key.Id, "name", key.Name, "is_created", change.GetCreate() != nil, "is_provider", key.IsProvider,
		"is_new_root", change.GetCreate().GetReplacesRoot(), "granted", change.GetGrant(), "revoked", change.GetRevoke(),
		"is_deleted", change.GetDelete(), "is_disabled", key.IsDisabled, "expires_at_us", key.ExpiresAtUs)
	if created := change.GetCreate(); created != nil {
		key.Secret = created.Secret
	}
	// A node asks the controller about a key that it does not know, so only a change of a known one needs a wait.
	if change.GetCreate() == nil || isRevocation(change) {
		m.configWaiter.WaitForDistribution(ctx, result.State.ConfigVersion)
	}
	return []*pb.AccessKey{key}, nil
}

// RecordKeyUses stores when a gateway last used each key.
func (m *KeyManager) RecordKeyUses(uses *pb.KeyUses) error {
	command := &pb.SystemCommand{Operation: &pb.SystemCommand_RecordKeyUses{RecordKeyUses: uses}}
	_, err := m.term.ProposeCommand(command)
	return err
}

// ListAccessKeys returns a page of keys without their secrets, and the AfterName of the next page, or nil.
func (m *KeyManager) ListAccessKeys(page *pb.NamePage) ([]*pb.AccessKey, []byte, error) {
	var accessKeys []*pb.AccessKey
	var hasMore bool
	if err := m.term.ReadView(func(view statemachine.View) (err error) {
		if page.GetLimit() == 0 {
			accessKeys, err = systemstate.ReadAccessKeys(view)
		} else {
			accessKeys, hasMore, err = systemstate.ReadAccessKeyPage(view, page)
		}
		if err != nil {
			return err
		}
		return systemstate.MarkInactiveGrants(view, accessKeys)
	}); err != nil {
		return nil, nil, err
	}
	for _, key := range accessKeys {
		key.Secret, key.SealedSecret = "", nil
	}
	if !hasMore {
		return accessKeys, nil, nil
	}
	return accessKeys, []byte(accessKeys[len(accessKeys)-1].Id), nil
}
