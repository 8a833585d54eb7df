package accounts

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"slices"

	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/policy"
)

// bucketImport is a bucket of the file that has its link here, or its account.
type bucketImport struct {
	// local has its access settings.
	local    *pb.Bucket
	exported *pb.ExportedBucket
	// account is nil unless the import has the account of exported.
	account *accountImport
	// hasChangedKey means that the import changes a key with a grant on the bucket.
	isLinked, hasChangedKey bool

	// restrictions holds the changes of the policy and the minimum retention that are not stored yet.
	restrictions []*pb.BucketChange
	// isRefused means that the bucket does not get a Deny of the file.
	isRefused bool
	// cors is nil unless the rules change.
	cors *pb.CorsRules
}

// lacksRestrictions reports whether a changed key must not reach the bucket yet.
func (b *bucketImport) lacksRestrictions() bool { return b.isRefused || len(b.restrictions) > 0 }

// planBucketChanges changes the settings of a bucket exactly if it has no account, or the imported one.
func (i *keyImport) planBucketChanges(b *bucketImport) {
	local, name := b.local, b.local.Name
	target, rules, minimum := b.exported.Access.GetPolicy(), b.exported.Access.GetCors(), b.exported.MinRetention
	stored := local.Access.GetPolicy()
	isOwned := local.AccountId == "" || b.account != nil && local.AccountId == b.account.getID()
	hasChangedRights := b.hasChangedKey || b.account != nil && (b.account.isChanged || local.AccountId == "")
	switch {
	case !isOwned:
		b.isRefused = policy.HasFurtherGeneralDenial(target.GetDocument(), stored.GetDocument())
		target, rules, minimum = stored, local.Access.GetCors(), local.Config.MinRetention
	case !object.IsReplica(local.Config.Link):
		// A primary may have changed these itself, so it loses no restriction.
		if hasChangedRights {
			rules, minimum = cmp.Or(local.Access.GetCors(), rules), cmp.Or(local.Config.MinRetention, minimum)
		} else {
			rules, minimum = local.Access.GetCors(), local.Config.MinRetention
		}
		if hasChangedRights || !local.Access.GetIsPolicyLocal() && (local.AccountId != "" || stored == nil) {
			target = appendDenials(target, stored)
		} else {
			target = stored
		}
	case local.Access.GetIsPolicyLocal():
		target = appendDenials(target, stored)
	}
	if !target.EqualVT(b.exported.Access.GetPolicy()) {
		i.addOmission("bucket %q keeps a policy, or Deny statements, of its own", name)
	}
	if !rules.EqualVT(b.exported.Access.GetCors()) || !minimum.EqualVT(b.exported.MinRetention) {
		i.addOmission("bucket %q keeps its own CORS rules or minimum retention", name)
	}
	if b.account != nil && !isOwned {
		i.addOmission("bucket %q belongs to account %s here", name, local.AccountId)
	}
	// Once the file has a client's policy, it is an imported one, which a later file replaces.
	isAdopted := isOwned && local.Access.GetIsPolicyLocal() && object.IsReplica(local.Config.Link) && target.EqualVT(b.exported.Access.GetPolicy())
	if !target.EqualVT(stored) || isAdopted {
		if _, err := authorization.NewBucket(&pb.Bucket{Name: name, Access: &pb.BucketAccess{Policy: target}}); err != nil || target.SizeVT() > maxImportSize {
			b.isRefused = true
			i.addOmission("bucket %q cannot get its policy: %v", name, cmp.Or[any](err, "it is too large"))
			return
		}
		b.restrictions = append(b.restrictions, &pb.BucketChange{Change: &pb.BucketChange_SetPolicy{SetPolicy: cmp.Or(target, &pb.BucketPolicy{})}})
	}
	if !minimum.EqualVT(local.Config.MinRetention) {
		b.restrictions = append(b.restrictions, &pb.BucketChange{Change: &pb.BucketChange_SetMinRetention{SetMinRetention: cmp.Or(minimum, &pb.RetentionPeriod{})}})
	}
	if rules.SizeVT() > maxImportSize {
		i.addOmission("the CORS rules of bucket %q have over %d bytes", name, maxImportSize)
	} else if !rules.EqualVT(local.Access.GetCors()) {
		b.cors = cmp.Or(rules, &pb.CorsRules{})
	}
}

// appendDenials returns imported with the Deny statements of stored. Either may be nil.
func appendDenials(imported, stored *pb.BucketPolicy) *pb.BucketPolicy {
	if _, err := policy.DecodeJSON(imported.GetDocument()); imported != nil && err != nil {
		return imported
	}
	document := policy.AppendDenials(imported.GetDocument(), stored.GetDocument())
	if bytes.Equal(document, imported.GetDocument()) {
		return imported
	}
	merged := &pb.BucketPolicy{Document: document, UserIds: slices.Clone(stored.GetUserIds())}
	for _, user := range imported.GetUserIds() {
		if index := slices.IndexFunc(merged.UserIds, func(other *pb.Attribute) bool { return other.Name == user.Name }); index >= 0 {
			merged.UserIds[index] = user
		} else {
			merged.UserIds = append(merged.UserIds, user)
		}
	}
	return merged
}

// storeRestrictions continues after the rejection of a minimum retention, which exceeds the maximum of this site.
func (i *keyImport) storeRestrictions(ctx context.Context, b *bucketImport) {
	for ; len(b.restrictions) > 0; b.restrictions = b.restrictions[1:] {
		change := b.restrictions[0]
		if err := i.changeBucket(ctx, b, change); err != nil && (!isRejection(err) || change.GetSetPolicy() != nil) {
			return
		}
	}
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

// changeBucket records its error, as an omission or a failure.
func (i *keyImport) changeBucket(ctx context.Context, b *bucketImport, change *pb.BucketChange) error {
	change.Name, change.RequestId = b.local.Name, []byte(rand.Text())
	// The name may belong to another bucket by now.
	_, err := i.options.Buckets.ChangeBucket(ctx, change, &pb.BucketRequester{GrantedBucketId: &b.local.Id,
		KeepsPolicyLocal: b.local.Access.GetIsPolicyLocal() && !change.GetSetPolicy().EqualVT(b.exported.Access.GetPolicy())})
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
