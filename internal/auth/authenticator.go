// Package auth verifies AWS request signatures and payloads, and evaluates grants.
//
// Invariants:
//
//  1. No request is anonymous or has a disabled or expired key, and an action that no grant allows is denied.
//  2. The signature covers the method, path, query, host and every x-amz-* header.
//  3. A Payload yields its last byte only after its length, hash and chunk signatures are verified.
//  4. The access key is looked up for every request. Only derived signing keys are cached.
//  5. Errors never contain a secret or an expected signature.
package auth

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/httpserver"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// Error codes of this package, in their S3 spelling.
const (
	AuthorizationHeaderMalformed      object.Code = "AuthorizationHeaderMalformed"
	AuthorizationQueryParametersError object.Code = "AuthorizationQueryParametersError"
	ContentSHA256Mismatch             object.Code = "XAmzContentSHA256Mismatch"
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

// KeyStore resolves access key IDs. An unknown ID gives object.NotFound.
type KeyStore interface {
	GetAccessKey(ctx context.Context, id string) (*pb.AccessKey, error)
}

// Authenticator verifies requests. It is safe for concurrent use.
type Authenticator struct {
	keys KeyStore
	// signingKeys maps an access key ID to the *signingKey of its last valid request.
	signingKeys sync.Map
	// keyUses maps an access key ID to its *keyUse.
	keyUses sync.Map
}

// NewAuthenticator returns an Authenticator for the access keys in keys.
func NewAuthenticator(keys KeyStore) *Authenticator { return &Authenticator{keys: keys} }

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
	AccessKey *pb.AccessKey
	// ClaimedKeyID is what the signature names, even if the request is refused.
	ClaimedKeyID string
	// SignedAt is the date in the signature, or the cluster's time if the signature has none.
	SignedAt time.Time
	// Payload is the verified and decoded request body.
	Payload Payload
}

// Authenticate verifies the signature of request at the cluster's wall time now, and fills in
// identity. It does not read the body. Query parameters that stand for headers move from
// request.Query to request.Header, and those of the signature are removed.
func (a *Authenticator) Authenticate(request *Request, now time.Time, identity *Identity) error {
	authorization, hasHeader := request.Header.Lookup("authorization")
	isV4URL, isV2URL := request.Query.HasField("X-Amz-Algorithm"), request.Query.HasField("AWSAccessKeyId")
	var signature signatureV4
	var err error
	switch {
	case hasHeader && (isV4URL || isV2URL):
		return object.NewError(object.InvalidArgument, "The request has both an Authorization header and a signature in its query.")
	case authorization != "":
		err = signature.parseHeader(authorization, request.Header, now)
	case isV4URL:
		err = signature.parseQuery(request, now)
	case isV2URL:
		return a.verifyV2(request, now, identity)
	default:
		return object.NewError(object.AccessDenied, "The request is not signed, and anonymous access is not supported.")
	}
	if identity.ClaimedKeyID = signature.accessKeyID; err != nil {
		return err
	}
	return a.verifyV4(request, &signature, now, identity)
}

func (a *Authenticator) getAccessKey(ctx context.Context, id string) (*pb.AccessKey, error) {
	accessKey, err := a.keys.GetAccessKey(ctx, id)
	if errors.Is(err, object.NotFound) {
		a.signingKeys.Delete(id)
		a.keyUses.Delete(id)
		return nil, object.NewError(InvalidAccessKeyID, "The access key ID does not exist.")
	}
	return accessKey, err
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
