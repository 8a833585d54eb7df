// Package auth verifies AWS request signatures and payloads, and issues sessions.
//
// Invariants:
//
//  1. No request is anonymous or has a disabled, expired or suspended key. A session ends with its parent key.
//  2. The signature covers the method, path, query, host and every x-amz-* header.
//  3. A Payload yields its last byte only after its length, hash and chunk signatures are verified.
//  4. The access key is looked up for every request. Only derived signing keys and opened tokens are cached.
//  5. Errors never contain a secret or an expected signature.
package auth

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/accesscache"
	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/httpserver"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// Error codes of this package, in their S3 spelling.
const (
	AuthorizationHeaderMalformed      object.Code = "AuthorizationHeaderMalformed"
	AuthorizationQueryParametersError object.Code = "AuthorizationQueryParametersError"
	ContentSHA256Mismatch             object.Code = "XAmzContentSHA256Mismatch"
	ExpiredToken                      object.Code = "ExpiredToken"
	InvalidToken                      object.Code = "InvalidToken"
	InvalidAccessKeyID                object.Code = "InvalidAccessKeyId"
	MalformedTrailer                  object.Code = "MalformedTrailerError"
	MissingContentLength              object.Code = "MissingContentLength"
	RequestTimeout                    object.Code = "RequestTimeout"
	RequestTimeTooSkewed              object.Code = "RequestTimeTooSkewed"
	SignatureDoesNotMatch             object.Code = "SignatureDoesNotMatch"
)

const (
	// MaxClockSkew limits the difference between a signed date and the cluster's wall time.
	MaxClockSkew = 15 * time.Minute
	// MaxPresignedLifetime limits how long a presigned URL is valid.
	MaxPresignedLifetime = 7 * 24 * time.Hour
)

// KeyStore resolves access key IDs, as membership.Member does. An unknown ID gives object.NotFound.
type KeyStore interface {
	GetPrincipal(ctx context.Context, keyID, accountID string) (*authorization.Principal, error)
}

// Authenticator verifies requests. It is safe for concurrent use.
type Authenticator struct {
	keys          KeyStore
	getClusterKey func() *clusterkey.Key
	// keyStates maps an access key ID to its *keyState.
	keyStates sync.Map
	// sessions holds opened tokens by their key ID. They never change, so its tracker reports nothing.
	sessions *accesscache.Cache[string, *openedSession]
}

// NewAuthenticator returns an Authenticator for the access keys in keys. getClusterKey returns nil until the node has the key.
func NewAuthenticator(keys KeyStore, getClusterKey func() *clusterkey.Key) *Authenticator {
	return &Authenticator{keys: keys, getClusterKey: getClusterKey,
		sessions: accesscache.NewCache[string, *openedSession](&accesscache.Tracker{}, sessionCacheSize)}
}

// Request is the input of Authenticate.
type Request struct {
	*httpserver.Request
	// DecodedPath and Query are the decoded forms of Path and RawQuery.
	DecodedPath string
	Query       httpserver.Fields
	// HostBucket is the bucket that the host name selects, if any.
	HostBucket string
}

// Identity is the result of Authenticate.
type Identity struct {
	Principal *authorization.Principal
	// AccessKey is Principal.Key.
	AccessKey *pb.AccessKey
	// Service is set even if the request is refused, unless its signature cannot be parsed.
	Service Service
	// Content is the verified body of a management request, which has no Payload.
	Content []byte
	// ClaimedKeyID is what the signature names, even if the request is refused.
	ClaimedKeyID string
	// SignedAt is the date in the signature, or the cluster's time if the signature has none.
	SignedAt time.Time
	// Payload is the verified and decoded request body.
	Payload Payload
}

// Authenticate verifies the signature of request at the cluster's wall time now, and fills in
// identity. It reads the body only of a management request. Query parameters that stand for headers move from
// request.Query to request.Header, and those of the signature are removed.
func (a *Authenticator) Authenticate(request *Request, now time.Time, identity *Identity) error {
	headerValue, hasHeader := request.Header.Lookup("authorization")
	isV4URL, isV2URL := request.Query.HasField("X-Amz-Algorithm"), request.Query.HasField("AWSAccessKeyId")
	var signature signatureV4
	var err error
	switch {
	case hasHeader && (isV4URL || isV2URL):
		return object.NewError(object.InvalidArgument, "The request has both an Authorization header and a signature in its query.")
	case headerValue != "":
		err = signature.parseHeader(headerValue, request.Header, now)
	case isV4URL:
		err = signature.parseQuery(request, now)
	case isV2URL:
		return a.verifyV2(request, now, identity)
	default:
		return object.NewError(object.AccessDenied, "The request is not signed, and anonymous access is not supported.")
	}
	if identity.ClaimedKeyID, identity.Service = signature.accessKeyID, signature.service; err != nil {
		return err
	}
	return a.verifyV4(request, &signature, now, identity)
}

// RefreshIdentity gives an authenticated request the current rights of its key, or refuses it if the key or session has ended by now.
func (a *Authenticator) RefreshIdentity(request *Request, now time.Time, identity *Identity) error {
	found, err := a.getCredential(request, identity.ClaimedKeyID)
	if err != nil {
		return err
	}
	return found.admitRequest(now, identity)
}

// credential is what the ID in a signature stands for: an access key, or a session of one.
type credential struct {
	principal *authorization.Principal
	secret    string
	state     *keyState
	// signingKey holds that of the last valid request.
	signingKey *atomic.Pointer[signingKey]
}

func (a *Authenticator) getCredential(request *Request, keyID string) (credential, error) {
	if token := findSessionToken(request); token != "" {
		return a.getSessionCredential(request.Context, keyID, token)
	}
	principal, err := a.keys.GetPrincipal(request.Context, keyID, "")
	if errors.Is(err, object.NotFound) {
		a.keyStates.Delete(keyID)
		return credential{}, object.NewError(InvalidAccessKeyID, "The access key ID does not exist.")
	} else if err != nil {
		return credential{}, err
	}
	state := a.getKeyState(principal.Key.Id)
	return credential{principal: principal, secret: principal.Key.Secret, state: state, signingKey: &state.signingKey}, nil
}

// moveQueryHeaders turns x-amz-* query parameters into headers, because presigners put headers there.
func moveQueryHeaders(request *Request) {
	remaining := request.Query[:0]
	for _, parameter := range request.Query {
		if len(parameter.Name) < len(amzPrefix) || !strings.EqualFold(parameter.Name[:len(amzPrefix)], amzPrefix) {
			remaining = append(remaining, parameter)
			continue
		}
		switch name := strings.ToLower(parameter.Name); name {
		case "x-amz-algorithm", "x-amz-credential", "x-amz-date", "x-amz-expires", "x-amz-signedheaders", "x-amz-signature":
		default:
			if value, found := request.Header.Lookup(name); !found || value != parameter.Value {
				request.Header = append(request.Header, httpserver.Field{Name: name, Value: parameter.Value})
			}
		}
	}
	request.Query = remaining
}

func newSignatureError() error {
	return object.NewError(SignatureDoesNotMatch,
		"The signature does not match the request. Check the secret key, and that no proxy changes the host, path or signed headers.")
}
