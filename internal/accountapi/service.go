// Package accountapi serves the provider API and the subsets of IAM and STS, for requests that are authenticated.
//
// Invariants:
//
//  1. An IAM call reads and changes only the account of its principal, and no user reaches a root key.
//  2. A call, parameter or field that is not implemented is refused, and changes nothing.
//  3. A change is atomic. It fails, and the call starts over, if a user or policy that it replaces has changed since the call read it.
//  4. A call other than a read answers NoSuchEntity only once that absence is archived.
package accountapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/rangestore/rangestore/internal/accesscache"
	"github.com/rangestore/rangestore/internal/auth"
	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/httpserver"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/policy"
)

// Error codes of this package, in their IAM spelling.
const (
	MalformedPolicyDocument object.Code = "MalformedPolicyDocument"
	ValidationError         object.Code = "ValidationError"
)

const (
	maxAttemptCount = 16
	// retryDelay times the number of attempts bounds the random delay after a conflict.
	retryDelay = 10 * time.Millisecond
)

// Store is the part of *gateway.Gateway that this package uses.
type Store interface {
	QueryAccount(ctx context.Context, query *pb.AccountQuery) (*pb.AccountRecords, error)
	ChangeAccount(ctx context.Context, change *pb.AccountChange) (*pb.Account, error)
	WaitUntilAccessIsArchived(ctx context.Context) error
}

// SessionIssuer is the part of *auth.Authenticator that this package uses.
type SessionIssuer interface {
	IssueSession(parent *pb.AccessKey, session *pb.Session) (auth.SessionCredentials, error)
}

// Service is safe for concurrent use.
type Service struct {
	store    Store
	sessions SessionIssuer
	tracker  *accesscache.Tracker
}

// New returns a Service that evicts what it changes from tracker.
func New(store Store, sessions SessionIssuer, tracker *accesscache.Tracker) *Service {
	return &Service{store, sessions, tracker}
}

// Request is one authenticated call.
type Request struct {
	Service          auth.Service
	ID, Method, Path string
	Query            httpserver.Fields
	Body             []byte
	Principal        *authorization.Principal
	Conditions       *policy.Conditions
	// ReserveMemory, unless nil, counts size bytes in the tenant's share until the request ends, or fails with SlowDown.
	ReserveMemory func(size int64) error
	// Evaluations may be nil.
	Evaluations    *authorization.EvaluationGate
	Now            time.Time
	ClusterVersion clusterversion.Version
}

// Response has CallName and AuditDetails also with an error.
type Response struct {
	Status      int
	ContentType string
	Body        []byte
	// CallName is empty for an unknown call.
	CallName string
	// AuditDetails holds key-value pairs. It is nil unless the call has tried a change, or issued a session.
	AuditDetails []any
}

// call is one attempt at a request.
type call struct {
	*Request
	service  *Service
	ctx      context.Context
	response Response
	// targetAccountID is the account that the call may change. It is empty for a read.
	targetAccountID string
}

// HandleRequest repeats a call that conflicts with a concurrent one.
func (s *Service) HandleRequest(ctx context.Context, request *Request) (Response, error) {
	for attemptCount := 1; ; attemptCount++ {
		c := &call{Request: request, service: s, ctx: ctx, response: Response{Status: http.StatusOK}}
		execute := c.executeQueryCall
		if request.Service == auth.ServiceProvider {
			execute = c.executeProviderCall
		}
		err := execute()
		if errors.Is(err, object.NotFound) {
			err = object.NewError(object.NoSuchEntity, "The account does not exist.")
		}
		if errors.Is(err, object.NoSuchEntity) && c.targetAccountID != "" {
			// The caller may be repeating a removal whose outcome was unknown, and takes this answer for its success.
			s.tracker.EvictSubjects(accesscache.GetAccountSubject(c.targetAccountID))
			return c.response, cmp.Or(s.store.WaitUntilAccessIsArchived(ctx), err)
		}
		if !errors.Is(err, object.Conflict) {
			return c.response, err
		}
		if attemptCount == maxAttemptCount || clock.WaitForDuration(ctx, rand.N(time.Duration(attemptCount)*retryDelay)) != nil {
			return c.response, object.NewError(object.SlowDown, "Concurrent requests have changed the same user or policy %d times.", attemptCount)
		}
	}
}

// changeAccount makes the change apply to the next request of this gateway, whatever its outcome.
func (c *call) changeAccount(change *pb.AccountChange, auditDetails ...any) (*pb.Account, error) {
	c.response.AuditDetails = append([]any{"target_account", change.AccountId}, auditDetails...)
	defer c.service.tracker.EvictSubjects(accesscache.GetAccountSubject(change.AccountId))
	return c.service.store.ChangeAccount(c.ctx, change)
}

// iamCodes holds the codes that IAM and STS spell differently from S3.
var iamCodes = map[object.Code]object.Code{
	auth.InvalidAccessKeyID: "InvalidClientTokenId", auth.InvalidToken: "InvalidClientTokenId", object.InvalidArgument: ValidationError,
	object.SlowDown: "Throttling", object.InternalError: "ServiceFailure",
}

// FormatError returns the response to a failed request, in the protocol of service.
func FormatError(service auth.Service, status int, code object.Code, message, requestID string) Response {
	if service == auth.ServiceProvider {
		body, _ := json.Marshal(map[string]string{"code": string(code), "message": message}) // Strings always encode.
		return Response{Status: status, ContentType: jsonContentType, Body: body}
	}
	if code == auth.InvalidToken {
		status = http.StatusForbidden
	}
	if renamed, found := iamCodes[code]; found {
		code = renamed
	}
	origin := "Sender"
	if status >= http.StatusInternalServerError && code != object.NotImplemented {
		origin = "Receiver"
	}
	content := elements{"Error", elements{"Type", origin, "Code", string(code), "Message", message}, "RequestId", requestID}
	return Response{Status: status, ContentType: xmlContentType, Body: formatDocument(service, "ErrorResponse", content)}
}
