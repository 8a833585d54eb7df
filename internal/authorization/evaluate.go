package authorization

import (
	"github.com/rangestore/rangestore/internal/policy"
)

// Values of Permission.Grant that no grant names.
const (
	// AnyGrant admits a key with any grant on the bucket.
	AnyGrant Action = "(any grant)"
	// AnyKey admits every key without an account.
	AnyKey Action = "(any key)"
)

// Permission names one right in both vocabularies.
type Permission struct {
	Grant  Action
	Policy policy.Action
}

// NewPermission takes the constant name of a policy action, such as "s3:GetObject".
func NewPermission(grant Action, policyAction string) Permission {
	return Permission{grant, policy.MustFindAction(policyAction)}
}

// Request is one action on a bucket or an object.
type Request struct {
	Permission
	// Bucket is empty for ListBuckets, and Key for an action on the whole bucket.
	Bucket, Key string
	Conditions  *policy.Conditions
}

// GetGrantedKey returns what the prefix of a grant is compared with.
func (r *Request) GetGrantedKey() string {
	if r.Grant == List {
		return r.Conditions.Prefix.Text
	}
	return r.Key
}

// Decision is the result of an evaluation.
type Decision uint8

// The decisions. IsAllowed separates them.
const (
	DeniedWithoutGrant Decision = iota
	DeniedWithoutAllow
	DeniedOutsideAccount
	DeniedByPolicy
	DeniedBySession
	Allowed
	// AllowedByBucketPolicy holds only for the bucket that was evaluated, and not for a later one of its name.
	AllowedByBucketPolicy
)

// IsAllowed reports whether the request may proceed.
func (d Decision) IsAllowed() bool { return d >= Allowed }

// DescribeCause completes the sentence "The action is denied, because".
func (d Decision) DescribeCause() string {
	return [...]string{
		DeniedWithoutGrant: "the access key has no grant for it", DeniedWithoutAllow: "no policy allows it",
		DeniedOutsideAccount: "the bucket does not belong to the account", DeniedByPolicy: "a policy denies it",
		DeniedBySession: "the session's policy does not allow it", Allowed: "", AllowedByBucketPolicy: "",
	}[d]
}

var (
	getBucketPolicy    = policy.MustFindAction("s3:GetBucketPolicy")
	putBucketPolicy    = policy.MustFindAction("s3:PutBucketPolicy")
	deleteBucketPolicy = policy.MustFindAction("s3:DeleteBucketPolicy")
)

// HasGrant reports whether the grants of a key without an account allow request, by the name of its bucket.
func (p *Principal) HasGrant(request *Request) bool {
	switch request.Grant {
	case AnyKey:
		return true
	case AnyGrant:
		return IsBucketVisible(p.Key, request.Bucket)
	default:
		return IsAllowed(p.Key, request.Grant, request.Bucket, request.GetGrantedKey())
	}
}

// EvaluateRequest decides an S3 request. bucket is nil if none has the name, so the caller must also keep a principal
// of an account out of a bucket that another one creates meanwhile.
func EvaluateRequest(p *Principal, bucket *Bucket, request *Request) Decision {
	switch {
	case p.Account == nil && !p.HasGrant(request):
		return DeniedWithoutGrant
	case p.Account != nil && bucket != nil && bucket.Record.AccountId != p.Account.Id:
		return DeniedOutsideAccount
	case p.User == nil && p.sessionPolicy == nil && !bucket.HasPolicy():
		return Allowed
	}
	var storage [256]byte
	resource := append(append(storage[:0], policy.S3ResourcePrefix...), request.Bucket...)
	if request.Bucket == "" {
		resource = append(resource, '*')
	} else if request.Key != "" {
		resource = append(append(resource, '/'), request.Key...)
	}
	policyRequest := policy.Request{Action: request.Policy, UserID: p.User.GetId(), Conditions: request.Conditions}
	managesPolicy := request.Policy == getBucketPolicy || request.Policy == putBucketPolicy || request.Policy == deleteBucketPolicy
	bucketEffect := policy.NoEffect
	if bucket != nil && (!managesPolicy || !p.IsAccountRoot() && !p.Key.IsRoot) {
		bucketEffect = bucket.policy.Evaluate(policyRequest, resource)
	}
	return p.combineEffects(policyRequest, resource, bucketEffect)
}

// EvaluateManagementRequest decides an IAM or STS action of a principal of an account, on the resource with this ARN.
func EvaluateManagementRequest(p *Principal, action policy.Action, resource string, conditions *policy.Conditions) Decision {
	if p.Account == nil {
		return DeniedWithoutGrant
	}
	return p.combineEffects(policy.Request{Action: action, Conditions: conditions}, []byte(resource), policy.NoEffect)
}

func (p *Principal) combineEffects(request policy.Request, resource []byte, bucketEffect policy.Effect) Decision {
	ownEffect := policy.NoEffect
	if p.User == nil {
		ownEffect = policy.Allow
	}
	for _, compiled := range p.policies {
		ownEffect = max(ownEffect, compiled.Evaluate(request, resource))
	}
	sessionEffect := policy.Allow
	if p.sessionPolicy != nil {
		sessionEffect = p.sessionPolicy.Evaluate(request, resource)
	}
	switch effect := max(ownEffect, bucketEffect); {
	case effect == policy.Deny || sessionEffect == policy.Deny:
		return DeniedByPolicy
	case effect == policy.NoEffect:
		return DeniedWithoutAllow
	case sessionEffect != policy.Allow:
		return DeniedBySession
	case ownEffect == policy.Allow:
		return Allowed
	default:
		return AllowedByBucketPolicy
	}
}
