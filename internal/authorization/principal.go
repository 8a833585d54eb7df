// Package authorization decides whether a principal may take an action. It does no I/O.
//
// Invariants:
//
//  1. A principal of an account is allowed nothing on a bucket outside that account.
//  2. A matching Deny prevails, except that a root can always manage a bucket policy.
//  3. Without a bucket policy, a key without an account is allowed exactly what its grants allow.
//  4. A session is allowed only what both its parent and its own policy allow.
package authorization

import (
	"fmt"
	"maps"
	"slices"

	"github.com/rangestore/rangestore/internal/accesscache"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/policy"
)

// The roles that AssumeRole accepts.
const (
	SelfRole     = "self"
	ProviderRole = "provider"
)

// decodedSizeFactor estimates the memory of a decoded record from its encoded size.
const decodedSizeFactor = 3

// policyReferenceSize is the memory of the references of a principal and of its cache entry to one policy.
const policyReferenceSize = 48

var builtinPolicies = map[string]string{
	"AmazonS3FullAccess":     `{"Version":"2012-10-17","Statement":[{"Effect":"Allow","Action":"s3:*","Resource":"*"}]}`,
	"AmazonS3ReadOnlyAccess": `{"Version":"2012-10-17","Statement":[{"Effect":"Allow","Action":["s3:Get*","s3:List*"],"Resource":"*"}]}`,
}

// ListBuiltinPolicies returns the names of the policies that every account can attach.
func ListBuiltinPolicies() []string { return slices.Sorted(maps.Keys(builtinPolicies)) }

// GetBuiltinDocument returns nil unless name is one of ListBuiltinPolicies.
func GetBuiltinDocument(name string) []byte {
	if document, found := builtinPolicies[name]; found {
		return []byte(document)
	}
	return nil
}

// Principal is an access key with its rights, or a session of one. It is immutable.
type Principal struct {
	// Key is the parent of a session. It has no grants if the principal has an account.
	Key *pb.AccessKey
	// Account is nil for a key that has only grants. It has only its ID and settings.
	Account *pb.Account
	// User is nil for the root of an account. It has no policies.
	User *pb.User
	// Session is nil for a key.
	Session *pb.Session

	policies      []*policy.Policy
	sessionPolicy *policy.Policy
	// cost is that of policies.
	cost policy.Cost
}

// NewPrincipal compiles the policies of loaded, which it takes over.
func NewPrincipal(loaded *pb.Principal, cache *PolicyCache) (*Principal, error) {
	p := &Principal{Key: loaded.Key, Account: loaded.Account, User: loaded.User}
	if p.Account != nil {
		p.Key.Grants = nil
	}
	if p.User == nil {
		return p, nil
	}
	documents := p.User.InlinePolicies
	for _, attachment := range p.User.Attachments {
		if attachment.IsBuiltin {
			documents = append(documents, &pb.PolicyDocument{Name: attachment.Name, Content: GetBuiltinDocument(attachment.Name)})
		}
	}
	for _, document := range documents {
		compiled, err := cache.compilePolicy(document.Content)
		if err != nil {
			return nil, fmt.Errorf("compile policy %q of user %q: %w", document.Name, p.User.Name, err)
		}
		p.policies, p.cost = append(p.policies, compiled), p.cost.AddCost(compiled.GetCost())
	}
	p.User.InlinePolicies, p.User.Attachments = nil, nil
	return p, nil
}

// MakeCacheEntry describes p, whose load began at stamp.
func (p *Principal) MakeCacheEntry(stamp accesscache.Stamp) accesscache.Entry[*Principal] {
	subjects := []accesscache.Subject{accesscache.GetKeySubject(p.Key.Id)}
	if p.Account != nil {
		subjects = append(subjects, accesscache.GetAccountSubject(p.Account.Id))
	}
	if p.User != nil {
		subjects = append(subjects, accesscache.GetUserSubject(p.User.Id))
	}
	entry := accesscache.Entry[*Principal]{Value: p, Stamp: stamp, Subjects: subjects, AccountID: p.GetAccountID(),
		Size: decodedSizeFactor*(p.Key.SizeVT()+p.Account.SizeVT()+p.User.SizeVT()) + policyReferenceSize*len(p.policies)}
	for _, compiled := range p.policies {
		entry.Shared = append(entry.Shared, compiled)
	}
	return entry
}

// DeriveSession returns the principal of a session of p. compiled is nil if the session has no policy.
func (p *Principal) DeriveSession(session *pb.Session, compiled *policy.Policy) *Principal {
	derived := *p
	derived.Session, derived.sessionPolicy = session, compiled
	return &derived
}

// GetAccountID returns "" for a key that has only grants.
func (p *Principal) GetAccountID() string { return p.Account.GetId() }

// IsAccountRoot reports whether p has the rights of an account's root, which a session policy may limit.
func (p *Principal) IsAccountRoot() bool { return p.Account != nil && p.User == nil }

// IsSuspended reports whether the key belongs to a suspended account. A provider's session in one is not suspended.
func (p *Principal) IsSuspended() bool {
	return p.Key.AccountId != "" && p.Account.GetSettings().GetIsSuspended()
}

// GetActor returns the name of the key's owner in audit records: an ARN, or the ID of a key without an account.
func (p *Principal) GetActor() string {
	switch {
	case p.Key.AccountId == "":
		return p.Key.Id
	case p.User == nil:
		return FormatARN(p.Account.Id, "root")
	default:
		return FormatUserARN(p.Account.Id, p.User)
	}
}

// FormatARN returns the ARN of an IAM resource, such as "role/self".
func FormatARN(accountID, resource string) string {
	return "arn:aws:iam::" + accountID + ":" + resource
}

// FormatUserARN returns the ARN of a user of an account.
func FormatUserARN(accountID string, user *pb.User) string {
	return FormatARN(accountID, "user"+user.Path+user.Name)
}
