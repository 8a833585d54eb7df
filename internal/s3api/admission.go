package s3api

import (
	"context"
	"net/http"
	"strings"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// maxManifestSize is the largest conditional write that counts as a manifest update.
const maxManifestSize = 1 << 20

const slowDownDocument = xmlDeclaration +
	"<Error><Code>SlowDown</Code><Message>The gateway has more new connections than it can serve in time.</Message></Error>"

// guessLabel returns the probable label of a request that is not authenticated yet.
func (s *Server) guessLabel(method, host, path string) (label admission.Label, found bool) {
	bucket := s.findHostBucket(host)
	if bucket == "" {
		bucket, _, _ = strings.Cut(strings.TrimPrefix(path, "/"), "/")
	}
	tenant, found := s.gateway.GuessTenant(bucket)
	label = admission.Label{Tenant: admission.GetTenant(tenant), Class: admission.ClassBulk}
	if isRead(method) {
		label.Class = admission.ClassInteractive
	}
	return label, found
}

func isRead(method string) bool { return method == http.MethodGet || method == http.MethodHead }

// admitRequest labels an authorized request, so that nobody can use up the share of a tenant without
// a grant on one of its buckets. The gateway then admits each call that the request makes. A request of many calls
// also waits here, so that overload refuses it before its body is read, or not at all.
func (c *call) admitRequest() error {
	tenant := c.getCallerTenant()
	if record := c.findCoveredBucket(); record != nil {
		tenant, c.traffic.accountID = object.GetTenantName(record), record.AccountId
	}
	c.Context = c.withTenant(tenant)
	size := c.identity.Payload.Size
	switch isUpload := c.Method == http.MethodPut && c.key != ""; {
	case c.operation.isCopy, c.operation.isDeletion && c.key == "", isUpload && size == gateway.UnknownSize:
		size = object.ChunkSize
	case !isUpload || object.IsSmallChunk(size):
		// The one chunk write of a small body admits it, which saves a second wait.
		return nil
	}
	_, err := c.server.limiter.AdmitCall(c.Context, admission.OperationTransfer, int(min(size, object.ChunkSize)))
	return err
}

// withTenant returns c.Context with the label of a request of the named tenant.
func (c *call) withTenant(tenant string) context.Context {
	return admission.WithRequest(c.Context, admission.MakeOwner(tenant, c.bucket), c.getClass())
}

// findCoveredBucket returns the record of c.bucket, or nil if the request reaches none. Its handler then answers, because it
// may create the bucket or have a recorded outcome.
func (c *call) findCoveredBucket() *pb.Bucket {
	record := c.bucketAccess.bucket.GetRecord()
	if grant, isConfined := gateway.FindNamedGrant(c.Context, c.bucket); isConfined && !grant.CoversBucket(record) ||
		!isConfined && !authorization.IsBucketVisible(c.identity.AccessKey, c.bucket) {
		return nil
	}
	return record
}

func (c *call) getClass() admission.Class {
	isConditional := c.Header.HasField("if-match") || c.Header.HasField("if-none-match")
	switch size := c.identity.Payload.Size; {
	case isRead(c.Method):
		return admission.ClassInteractive
	case c.key == "" && c.Method != http.MethodPost:
		// A change of the bucket's configuration.
		return admission.ClassInteractive
	case c.Method == http.MethodPut && !c.operation.isCopy && isConditional && size >= 0 && size <= maxManifestSize:
		return admission.ClassInteractive
	default:
		return admission.ClassBulk
	}
}
