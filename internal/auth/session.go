package auth

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"strings"
	"sync/atomic"
	"weak"

	"github.com/rangestore/rangestore/internal/accesscache"
	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/policy"
)

const (
	sessionTokenName = "x-amz-security-token"
	sessionCacheSize = 64 << 20
	// sessionSizeFactor estimates the memory of an opened session, without its compiled policy, from the size of its token.
	sessionSizeFactor = 4
)

// SessionCredentials are what a client signs a session's requests with.
type SessionCredentials struct{ KeyID, Secret, Token string }

// openedSession is the verified content of a token.
type openedSession struct {
	token   string
	content *pb.Session
	policy  *policy.Policy
	// derived is valid while its parent is the current principal of the parent key. It is weak, because this cache does not
	// count the policies of that parent.
	derived    atomic.Pointer[weak.Pointer[derivedSession]]
	signingKey atomic.Pointer[signingKey]
}

type derivedSession struct {
	parent *authorization.Principal
	secret string
	// principal is not a pointer, so that a request which uses it keeps the whole value.
	principal authorization.Principal
}

// IssueSession completes session, which has its account, role, name, policy and expiry. Nothing is stored.
func (a *Authenticator) IssueSession(parent *pb.AccessKey, session *pb.Session) (SessionCredentials, error) {
	key, err := a.requireClusterKey()
	if err != nil {
		return SessionCredentials{}, err
	}
	session.KeyId, session.ParentKeyId, session.ParentDisableCount = "RT"+rand.Text()[:18], parent.Id, parent.DisableCount
	encoded, err := session.MarshalVT()
	token := base64.RawURLEncoding.EncodeToString(key.SealSession(session.KeyId, encoded))
	return SessionCredentials{KeyID: session.KeyId, Secret: deriveSessionSecret(parent, token), Token: token}, err
}

func deriveSessionSecret(parent *pb.AccessKey, token string) string {
	mac := hmac.New(sha256.New, []byte("rangestore session secret "+parent.Secret))
	mac.Write([]byte(token))
	return base64.StdEncoding.EncodeToString(mac.Sum(nil)[:30])
}

func (a *Authenticator) requireClusterKey() (*clusterkey.Key, error) {
	if key := a.getClusterKey(); key != nil {
		return key, nil
	}
	return nil, object.NewError(object.ServiceUnavailable, "The node does not have the cluster key yet.")
}

// findSessionToken returns "" for a request without a session. A presigner puts the token in the query.
func findSessionToken(request *Request) string {
	for _, parameter := range request.Query {
		if len(parameter.Name) == len(sessionTokenName) && strings.EqualFold(parameter.Name, sessionTokenName) {
			return parameter.Value
		}
	}
	return request.Header.Get(sessionTokenName)
}

func (a *Authenticator) openSession(keyID, token string) (*openedSession, error) {
	if opened, found := a.sessions.GetValue(keyID); found && opened.token == token {
		return opened, nil
	}
	key, err := a.requireClusterKey()
	if err != nil {
		return nil, err
	}
	sealed, decodeErr := base64.RawURLEncoding.Strict().DecodeString(token)
	encoded, openErr := key.OpenSession(keyID, sealed)
	opened := &openedSession{token: strings.Clone(token), content: &pb.Session{}}
	if errors.Join(decodeErr, openErr, opened.content.UnmarshalVT(encoded)) != nil {
		return nil, object.NewError(InvalidToken, "The session token is malformed, or was issued for another access key ID or cluster.")
	}
	if opened.content.Policy != nil {
		if opened.policy, err = policy.CompileIdentityPolicy(opened.content.Policy); err != nil {
			return nil, err
		}
	}
	a.sessions.PutEntry(opened.content.KeyId, accesscache.Entry[*openedSession]{
		Value: opened, AccountID: opened.content.AccountId, Size: sessionSizeFactor*len(token) + opened.policy.GetSize(),
	})
	return opened, nil
}

func (a *Authenticator) getSessionCredential(ctx context.Context, keyID, token string) (credential, error) {
	opened, err := a.openSession(keyID, token)
	if err != nil {
		return credential{}, err
	}
	assumedAccountID := ""
	if opened.content.Role == authorization.ProviderRole {
		assumedAccountID = opened.content.AccountId
	}
	parent, err := a.keys.GetPrincipal(ctx, opened.content.ParentKeyId, assumedAccountID)
	if errors.Is(err, object.NotFound) || err == nil && parent.GetAccountID() != opened.content.AccountId {
		return credential{}, object.NewError(InvalidAccessKeyID, "The access key or the account of the session has been deleted.")
	} else if err != nil {
		return credential{}, err
	}
	var derived *derivedSession
	if pointer := opened.derived.Load(); pointer != nil {
		derived = pointer.Value()
	}
	if derived == nil || derived.parent != parent {
		derived = &derivedSession{parent, deriveSessionSecret(parent.Key, token), *parent.DeriveSession(opened.content, opened.policy)}
		opened.derived.Store(new(weak.Make(derived)))
	}
	return credential{principal: &derived.principal, secret: derived.secret, state: a.getKeyState(parent.Key.Id), signingKey: &opened.signingKey}, nil
}
