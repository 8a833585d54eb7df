package accounts

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/policy"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// maxPolicyAttemptCount ends the attempts to merge a policy that clients keep replacing.
const maxPolicyAttemptCount = 10

// bucketImport is a bucket of the file that has its link here, or its account.
type bucketImport struct {
	// local has its access settings.
	local    *pb.Bucket
	exported *pb.ExportedBucket
	// account is nil unless the import has the account of exported.
	account *accountImport
	// hasChangedKey means that the import changes a key with a grant on the bucket.
	isLinked, hasChangedKey bool
	// hasRevokedOwnKey means that a key which did not come from the peer has a grant on the bucket that it lacks in the file.
	hasRevokedOwnKey bool

	// isPolicyPending and minRetention are set while those changes are not stored yet.
	isPolicyPending bool
	minRetention    *pb.RetentionPeriod
	// isRefused means that the bucket does not get a Deny of the file.
	isRefused bool
	// cors is nil unless the rules change.
	cors *pb.CorsRules
}

func (b *bucketImport) hasPendingRestrictions() bool {
	return b.isPolicyPending || b.minRetention != nil
}

// lacksRestrictions reports whether a changed key must not reach the bucket yet.
func (b *bucketImport) lacksRestrictions() bool { return b.isRefused || b.hasPendingRestrictions() }

// isOwned reports whether the import may change the settings: the bucket has no account, or the imported one.
func (b *bucketImport) isOwned() bool {
	return b.local.AccountId == "" || b.account != nil && b.local.AccountId == b.account.getID()
}

// hasChangedRights reports whether the import changes a key or an account that reaches the bucket.
func (b *bucketImport) hasChangedRights() bool {
	return b.hasChangedKey || b.account != nil && (b.account.isChanged || b.local.AccountId == "")
}

// getTargetPolicy returns the policy that the bucket has after the import.
func (b *bucketImport) getTargetPolicy() *pb.BucketPolicy {
	imported, stored, origin := b.exported.Access.GetPolicy(), b.local.Access.GetPolicy(), b.local.Access.GetPolicyOrigin()
	link := b.local.Config.Link
	switch {
	case !b.isOwned():
		return stored
	case object.IsReplica(link):
		// The own keys of a former primary are the originals of the file's keys, and a Deny may be all that restricts them here.
		wasPrimary := link.Epoch > 0 || !link.HasOddEpochs
		if origin == pb.PolicyOrigin_POLICY_ORIGIN_CLIENT || wasPrimary && b.hasRevokedOwnKey {
			return b.appendDenials(imported, stored)
		}
		return imported
	case b.exported.LinkId == 0:
		// Both sites have ended the link, so the file has no say in what the bucket allows.
		if b.hasChangedRights() {
			return b.appendDenials(stored, imported)
		}
		return stored
	case b.hasChangedRights(), origin == pb.PolicyOrigin_POLICY_ORIGIN_IMPORT,
		origin == pb.PolicyOrigin_POLICY_ORIGIN_UNKNOWN && b.local.AccountId == "" && stored == nil:
		// A primary may have changed its policy itself, so it loses no Deny.
		return b.appendDenials(imported, stored)
	default:
		return stored
	}
}

func (i *keyImport) planBucketChanges(b *bucketImport) {
	local, name := b.local, b.local.Name
	imported, stored, target := b.exported.Access.GetPolicy(), local.Access.GetPolicy(), b.getTargetPolicy()
	rules, minimum := local.Access.GetCors(), local.Config.MinRetention
	switch {
	case !b.isOwned():
		b.isRefused = policy.HasFurtherGeneralDenial(imported.GetDocument(), stored.GetDocument())
	case object.IsReplica(local.Config.Link):
		rules, minimum = b.exported.Access.GetCors(), b.exported.MinRetention
	case b.hasChangedRights() && b.exported.LinkId != 0:
		rules, minimum = cmp.Or(rules, b.exported.Access.GetCors()), cmp.Or(minimum, b.exported.MinRetention)
	}
	if !target.EqualVT(imported) {
		i.addOmission("bucket %q keeps a policy, or Deny statements, of its own", name)
	}
	if !rules.EqualVT(b.exported.Access.GetCors()) || !minimum.EqualVT(b.exported.MinRetention) {
		i.addOmission("bucket %q keeps its own CORS rules or minimum retention", name)
	}
	if b.account != nil && !b.isOwned() {
		i.addOmission("bucket %q belongs to account %s here", name, local.AccountId)
	}
	// Once the file has the policy of a secondary, it is an imported one, which a later file replaces.
	isAdopted := b.isOwned() && object.IsReplica(local.Config.Link) && target.EqualVT(imported) && i.recordsPolicyOrigins() &&
		local.Access.GetPolicyOrigin() != pb.PolicyOrigin_POLICY_ORIGIN_IMPORT && (stored != nil || local.Access.GetPolicyOrigin() == pb.PolicyOrigin_POLICY_ORIGIN_CLIENT)
	if !target.EqualVT(stored) || isAdopted {
		if b.isRefused = !i.acceptPolicy(name, target); b.isRefused {
			return
		}
		b.isPolicyPending = true
	}
	if !minimum.EqualVT(local.Config.MinRetention) {
		b.minRetention = cmp.Or(minimum, &pb.RetentionPeriod{})
	}
	if rules.SizeVT() > maxImportSize {
		i.addOmission("the CORS rules of bucket %q have over %d bytes", name, maxImportSize)
	} else if !rules.EqualVT(local.Access.GetCors()) {
		b.cors = cmp.Or(rules, &pb.CorsRules{})
	}
}

func (i *keyImport) recordsPolicyOrigins() bool {
	return i.options.Term.GetState().Config.GetClusterVersion() >= clusterversion.Version6
}

// acceptPolicy adds an omission if the named bucket cannot have target.
func (i *keyImport) acceptPolicy(name string, target *pb.BucketPolicy) bool {
	_, err := authorization.NewBucket(&pb.Bucket{Name: name, Access: &pb.BucketAccess{Policy: target}})
	if err != nil || target.SizeVT() > maxImportSize {
		i.addOmission("bucket %q cannot get its policy: %v", name, cmp.Or[any](err, "it is too large"))
		return false
	}
	return true
}

// appendDenials returns base with the Deny statements of other. Either may be nil.
func (b *bucketImport) appendDenials(base, other *pb.BucketPolicy) *pb.BucketPolicy {
	for _, source := range []*pb.BucketPolicy{base, other} {
		if _, err := policy.DecodeJSON(source.GetDocument()); source != nil && err != nil {
			return source
		}
	}
	merged, deletedIDs := &pb.BucketPolicy{Document: base.GetDocument(), UserIds: slices.Clone(other.GetUserIds())}, map[string]string{}
	for _, user := range base.GetUserIds() {
		findUser := func(bound *pb.Attribute) bool { return bound.Name == user.Name }
		// The ARN of a deleted user must not take a Deny away from its successor.
		if index := slices.IndexFunc(merged.UserIds, findUser); index >= 0 && !user.EqualVT(merged.UserIds[index]) && !b.account.hasUser(user.Value) {
			deletedIDs[user.Name], user = string(user.Value), &pb.Attribute{Name: string(user.Value), Value: user.Value}
		}
		if index := slices.IndexFunc(merged.UserIds, findUser); index >= 0 {
			merged.UserIds[index] = user
		} else {
			merged.UserIds = append(merged.UserIds, user)
		}
	}
	if len(deletedIDs) > 0 {
		merged.Document = policy.ReplacePrincipals(merged.Document, deletedIDs)
	}
	document := policy.AppendDenials(merged.Document, other.GetDocument())
	if bytes.Equal(document, merged.Document) {
		return base
	}
	merged.Document = document
	return merged
}

// storeRestrictions continues after the rejection of a minimum retention, which exceeds the maximum of this site.
func (i *keyImport) storeRestrictions(ctx context.Context, b *bucketImport) {
	if b.isPolicyPending = b.isPolicyPending && !i.storePolicy(ctx, b); b.isPolicyPending || b.minRetention == nil {
		return
	}
	err := i.changeBucket(ctx, b, &pb.BucketChange{Change: &pb.BucketChange_SetMinRetention{SetMinRetention: b.minRetention}})
	if err == nil || isRejection(err) {
		b.minRetention = nil
	}
}

// storePolicy merges with the bucket's current policy, which a client may have replaced since the plan.
func (i *keyImport) storePolicy(ctx context.Context, b *bucketImport) (isStored bool) {
	var err error
	for range maxPolicyAttemptCount {
		if err = i.options.Term.ReadView(func(view statemachine.View) (err error) {
			b.local.Access, err = systemstate.ReadBucketAccess(view, b.local.Name)
			return err
		}); err != nil {
			break
		}
		target := b.getTargetPolicy()
		if !i.acceptPolicy(b.local.Name, target) {
			return false
		}
		err = i.changeBucket(ctx, b, &pb.BucketChange{Change: &pb.BucketChange_SetPolicy{SetPolicy: cmp.Or(target, &pb.BucketPolicy{})}})
		if !errors.Is(err, object.Conflict) {
			return err == nil
		}
	}
	i.recordFailure(err)
	return false
}

// completeBucket sets the CORS rules, and gives the bucket to its account once that cannot bypass the policy.
func (i *keyImport) completeBucket(ctx context.Context, b *bucketImport) {
	if b.lacksRestrictions() {
		return
	}
	if b.cors != nil {
		_ = i.changeBucket(ctx, b, &pb.BucketChange{Change: &pb.BucketChange_SetCors{SetCors: b.cors}})
	}
	if b.account != nil && b.account.isStored && b.local.AccountId == "" {
		_ = i.changeBucket(ctx, b, &pb.BucketChange{Change: &pb.BucketChange_SetAccountId{SetAccountId: b.account.getID()}})
	}
}

// changeBucket records its error, as an omission or a failure, unless it is the Conflict of a policy that has changed since it was read.
func (i *keyImport) changeBucket(ctx context.Context, b *bucketImport, change *pb.BucketChange) error {
	change.Name, change.RequestId = b.local.Name, []byte(rand.Text())
	// The name may belong to another bucket by now.
	requester := &pb.BucketRequester{GrantedBucketId: &b.local.Id}
	if target := change.GetSetPolicy(); target != nil && i.recordsPolicyOrigins() {
		requester.KeepsPolicyOrigin = !target.EqualVT(cmp.Or(b.exported.Access.GetPolicy(), &pb.BucketPolicy{}))
		requester.ExpectedPolicy = cmp.Or(b.local.Access.GetPolicy(), &pb.BucketPolicy{})
	}
	_, err := i.options.Buckets.ChangeBucket(ctx, change, requester)
	if requester.ExpectedPolicy != nil && errors.Is(err, object.Conflict) {
		return err
	}
	if isRejection(err) {
		i.addOmission("bucket %q: %v", change.Name, err)
		return err
	}
	if imported := change.GetSetPolicy(); imported != nil {
		i.options.Term.LogAudit("bucket policy imported", "peer", i.peer, "bucket", change.Name, "policy", string(imported.Document), "is_complete", err == nil)
	} else if rules := change.GetSetCors(); rules != nil {
		i.options.Term.LogAudit("CORS rules imported", "peer", i.peer, "bucket", change.Name, "rules", rules.Rules, "is_complete", err == nil)
	}
	i.recordFailure(err)
	return err
}

// isRejection reports whether a bucket change has failed in a way that its repetition would too.
func isRejection(err error) bool {
	return err != nil && slices.Contains([]object.Code{
		object.InvalidArgument, object.InvalidBucketState, object.TooManyBuckets, object.NoSuchBucket, object.AccessDenied,
	}, object.GetCode(err))
}
