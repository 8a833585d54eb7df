package authorization

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/policy"
)

const testUserARN = "arn:aws:iam::own:user/agent"

// makeDocument returns a policy that has effect on every S3 request. For NoEffect it names another action.
func makeDocument(effect policy.Effect, principal string) []byte {
	statement := map[policy.Effect]string{policy.NoEffect: `"Deny", "Action": "s3:RestoreObject"`, policy.Allow: `"Allow", "Action": "s3:*"`,
		policy.Deny: `"Deny", "Action": "s3:*"`}[effect]
	if principal != "" {
		statement += fmt.Sprintf(`, "Principal": {"AWS": %q}`, principal)
	}
	return []byte(`{"Statement": {"Resource": "*", "Effect": ` + statement + `}}`)
}

func makeUser(t testing.TB, document []byte) *Principal {
	principal, err := NewPrincipal(&pb.Principal{Key: &pb.AccessKey{AccountId: "own"}, Account: &pb.Account{Id: "own"},
		User: &pb.User{Id: "agent-id", InlinePolicies: []*pb.PolicyDocument{{Content: document}}}}, &PolicyCache{})
	require.NoError(t, err)
	return principal
}

func makeBucket(t testing.TB, accountID string, effect policy.Effect) *Bucket {
	principal := "*"
	if effect == policy.Allow {
		principal = testUserARN
	}
	stored := &pb.BucketPolicy{Document: makeDocument(effect, principal), UserIds: []*pb.Attribute{{Name: testUserARN, Value: []byte("agent-id")}}}
	bucket, err := NewBucket(&pb.Bucket{Name: "acme", AccountId: accountID, Access: &pb.BucketAccess{Policy: stored}})
	require.NoError(t, err)
	return bucket
}

func TestEveryCombinationOfEffectsFollowsTheRules(t *testing.T) {
	allGrants := []*pb.Grant{{Bucket: Wildcard, Actions: []string{Wildcard}}}
	provider, err := NewPrincipal(&pb.Principal{Key: &pb.AccessKey{IsProvider: true, Grants: allGrants}, Account: &pb.Account{Id: "own"}}, &PolicyCache{})
	require.NoError(t, err)
	callers := []struct {
		principal *Principal
		ownEffect policy.Effect
		isRoot    bool
	}{
		{&Principal{Key: &pb.AccessKey{}}, policy.NoEffect, false},
		{&Principal{Key: &pb.AccessKey{Grants: allGrants}}, policy.Allow, false},
		{&Principal{Key: &pb.AccessKey{Grants: allGrants, IsRoot: true}}, policy.Allow, true},
		{provider, policy.Allow, true},
		{makeUser(t, makeDocument(policy.NoEffect, "")), policy.NoEffect, false},
		{makeUser(t, makeDocument(policy.Allow, "")), policy.Allow, false},
		{makeUser(t, makeDocument(policy.Deny, "")), policy.Deny, false},
	}
	effects := []policy.Effect{policy.NoEffect, policy.Allow, policy.Deny}
	for index, caller := range callers {
		for _, accountID := range []string{"own", "other", ""} {
			for _, bucketEffect := range effects {
				for _, action := range []string{"s3:GetObject", "s3:PutBucketPolicy"} {
					p, bucket := caller.principal, makeBucket(t, accountID, bucketEffect)
					request := &Request{Permission: NewPermission(Read, action), Bucket: "acme", Conditions: &policy.Conditions{}}
					isDenied := caller.ownEffect == policy.Deny || bucketEffect == policy.Deny && (!caller.isRoot || action == "s3:GetObject")
					expected := (p.Account == nil || accountID == "own") && !isDenied &&
						(caller.ownEffect == policy.Allow || p.User != nil && bucketEffect == policy.Allow)
					description := fmt.Sprint(index, " ", accountID, " ", bucketEffect, " ", action)
					require.Equal(t, expected, EvaluateRequest(p, bucket, request).IsAllowed(), description)
					for _, sessionEffect := range effects {
						compiled, err := policy.CompileIdentityPolicy(makeDocument(sessionEffect, ""))
						require.NoError(t, err)
						decision := EvaluateRequest(p.DeriveSession(&pb.Session{}, compiled), bucket, request)
						require.Equal(t, expected && sessionEffect == policy.Allow, decision.IsAllowed(), description)
					}
				}
			}
		}
	}
}

// prepareUploadPart returns a request that only the last of statementCount statements allows.
func prepareUploadPart(t testing.TB, statementCount int) (*Principal, *Bucket, *Request) {
	var statements []string
	for index := range statementCount {
		statements = append(statements, fmt.Sprintf(`{"Effect":"Allow","Action":"s3:Put*","Resource":"arn:aws:s3:::acme/hosts/%d/*"}`, statementCount-index))
	}
	return makeUser(t, []byte(`{"Statement":[`+strings.Join(statements, ",")+`]}`)), makeBucket(t, "own", policy.NoEffect),
		&Request{Permission: NewPermission(Write, "s3:PutObject"), Bucket: "acme", Key: "hosts/1/2030-01-31/disk-0.img",
			Conditions: &policy.Conditions{SourceAddress: netip.MustParseAddr("192.0.2.7")}}
}

func TestEvaluationAllocatesNothing(t *testing.T) {
	principal, bucket, request := prepareUploadPart(t, 20)
	require.Zero(t, testing.AllocsPerRun(10, func() {
		if EvaluateRequest(principal, bucket, request) != Allowed {
			t.Fail()
		}
	}))
}

func BenchmarkEvaluateUploadPart(b *testing.B) {
	for _, statementCount := range []int{1, 20, 200} {
		b.Run(fmt.Sprint("statements=", statementCount), func(b *testing.B) {
			principal, bucket, request := prepareUploadPart(b, statementCount)
			for b.Loop() {
				EvaluateRequest(principal, bucket, request)
			}
		})
	}
}
