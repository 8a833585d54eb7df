package s3api

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/rangestore/rangestore/internal/auth"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/httpserver"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/policy"
)

// call is the state of one request. Calls are pooled.
type call struct {
	auth.Request
	server    *Server
	response  httpserver.ResponseWriter
	operation *operation
	identity  auth.Identity
	requestID requestID
	// now is the cluster's wall time when the request arrived, or zero if that is unknown.
	now time.Time
	// maxDateUs bounds the Date, which a client may use in a date condition. A later one may be ahead of the controller's time,
	// or a stop would not retire it, because now advances while the system range commits no sample.
	maxDateUs int64
	// bucket is empty for the service, and key is empty for a bucket.
	bucket, key        string
	bypassesGovernance bool
	// The fields of Header from sentHeaderCount come from the query.
	sentHeaderCount int
	bucketAccess    bucketAccess
	// conditions has only those of a listing unless hasConditions is set.
	conditions    policy.Conditions
	hasConditions bool
	traffic       callTraffic
	// managementCall names the IAM, STS or provider call, once it is known.
	managementCall string
	// mayConfigureLock is set only for an operation that sets a retention.
	mayConfigureLock bool
	// mayCopyTags is set only for a CopyObject that keeps the tags of its source.
	mayCopyTags bool
	// namesGrant means that the request has fullControlHeader.
	namesGrant bool
	// namesEncryption means that a header begins with encryptionHeader. customerKey is nil without SSE-C.
	namesEncryption bool
	customerKey     *gateway.CustomerKey
	// Context hides that of the request, which its connection reuses. Authorization adds values to it.
	Context context.Context
	// result is the version that the request has written or removed.
	result gateway.VersionResult
	status int
	// minCommandVersion is a lower bound of the cluster version of the call's commands. While it is 0, the call has changed nothing.
	minCommandVersion clusterversion.Version
	arrivedAt         time.Time
	// auditDetails, if set, holds further key-value pairs, and causes an audit record.
	auditDetails []any
	document     xmlWriter
	hasResponded bool
	// chargedSize is the call's part of Server.documentMemory.
	chargedSize int64
	// hasStartedDocument means that keepAlive has sent status 200 and the XML declaration.
	hasStartedDocument bool
	// hasAnsweredPeer means that the error of the call has been sent to another site.
	hasAnsweredPeer bool
	queryStorage    [8]httpserver.Field
	transfer        transferMeter
	// fieldStorage holds a response field while it is formatted.
	fieldStorage [96]byte
}

func (c *call) startCall(server *Server, response httpserver.ResponseWriter, request *httpserver.Request) {
	c.server, c.response, c.Request.Request, c.operation = server, response, request, server.router.unknown
	c.requestID = requestID(rand.Uint64())
}

func (c *call) releaseCall() {
	c.releaseDocumentMemory()
	c.document.releaseBuffer()
	server := c.server
	*c = call{}
	server.calls.Put(c)
}

// parseTarget decodes the path and query once, and finds the bucket and key.
func (c *call) parseTarget() error {
	var err error
	if c.DecodedPath = c.Path; strings.IndexByte(c.Path, '%') >= 0 {
		c.DecodedPath, err = url.PathUnescape(c.Path)
	}
	if err != nil || !utf8.ValidString(c.DecodedPath) || !strings.HasPrefix(c.Path, "/") {
		return object.NewError(invalidURI, "The path must be absolute, percent-encoded UTF-8.")
	}
	if c.Query, err = httpserver.AppendQuery(c.queryStorage[:0], c.RawQuery); err != nil {
		return object.NewError(invalidURI, "The query is invalid: %v.", err)
	}
	if c.HostBucket = c.server.findHostBucket(c.Header.Get("host")); c.HostBucket != "" {
		c.bucket, c.key = c.HostBucket, c.DecodedPath[1:]
	} else {
		c.bucket, c.key, _ = strings.Cut(c.DecodedPath[1:], "/")
	}
	if c.bucket == "" && c.key != "" {
		return object.NewError(object.InvalidBucketName, "The bucket name is empty.")
	}
	return checkKeySize(c.key)
}

func checkKeySize(key string) error {
	if len(key) > object.MaxKeySize {
		return object.NewError(keyTooLong, "The key has %d bytes; the limit is %d.", len(key), object.MaxKeySize)
	}
	return nil
}

func (s *Server) findHostBucket(host string) string {
	if len(s.domains) == 0 {
		return ""
	}
	// An absolute domain name ends with a dot.
	host = strings.ToLower(strings.TrimRight(removePort(host), "."))
	for _, domain := range s.domains {
		if subdomain, found := strings.CutSuffix(host, domain); found && (subdomain == "" || strings.HasSuffix(subdomain, ".")) {
			return strings.TrimSuffix(subdomain, ".")
		}
	}
	return ""
}

func removePort(host string) string { return (&url.URL{Host: host}).Hostname() }

// getCaller precedes every mutation, and sets c.minCommandVersion.
func (c *call) getCaller() gateway.Caller {
	c.minCommandVersion = c.server.cluster.GetClusterVersion()
	assumedAccountID := ""
	if session := c.identity.Principal.Session; session.GetHasAccountScope() {
		assumedAccountID = session.AccountId
	}
	return gateway.Caller{
		AccessKeyID: c.identity.AccessKey.Id, AssumedAccountID: assumedAccountID, SignedAt: c.identity.SignedAt.UnixMicro(),
		ClientToken: c.Header.Get("x-amz-client-token"), InvocationID: getUniqueInvocationID(c.Header),
		MayConfigureLock: c.mayConfigureLock, CustomerKey: c.customerKey, ArrivedAt: c.arrivedAt,
	}
}

// requireVersion5 refuses a feature until the upgrade is finalized.
func (c *call) requireVersion5(feature string) error {
	if c.server.cluster.GetClusterVersion() >= clusterversion.Version5 {
		return nil
	}
	return object.NewError(object.NotImplemented, "%s needs cluster version %d; run `rangestore upgrade finalize`.", feature, clusterversion.Version5)
}

// getCurrentTime returns the cluster's wall time, which has passed c.now if the body was slow.
func (c *call) getCurrentTime() time.Time {
	wall, _ := c.server.cluster.GetWall() // It was known at the arrival.
	return time.UnixMicro(wall)
}

func (c *call) getObjectName() gateway.ObjectName {
	return gateway.ObjectName{Bucket: c.bucket, Key: c.key}
}

func (c *call) getVersionName() gateway.VersionName {
	return gateway.VersionName{ObjectName: c.getObjectName(), VersionID: c.Query.Get("versionId")}
}

func (c *call) getUploadName() gateway.UploadName {
	return gateway.UploadName{ObjectName: c.getObjectName(), UploadID: c.Query.Get("uploadId")}
}

// addOptionalHeader adds a response header unless value is empty.
func (c *call) addOptionalHeader(name, value string) {
	if value != "" {
		c.response.AddHeader(name, value)
	}
}

func (c *call) sendHeader(status int, contentLength int64) {
	c.addReplicaHeaders(status)
	c.hasResponded, c.status = true, status
	c.writeHeader(status, contentLength)
}

// sendStatus sends a response without a body if err is nil, and returns err.
func (c *call) sendStatus(status int, err error) error {
	if err == nil {
		c.sendHeader(status, 0)
	}
	return err
}

// sendVersionStatus is sendStatus for an operation that reports the version that it affected.
func (c *call) sendVersionStatus(status int, result gateway.VersionResult, err error) error {
	c.setResult(result)
	return c.sendStatus(status, err)
}

func (c *call) setResult(result gateway.VersionResult) {
	c.result = result
	c.addOptionalHeader("x-amz-version-id", result.VersionID)
}

// sendDocument completes the document that c.document has started, and sends it with status 200.
func (c *call) sendDocument() error {
	if err := c.chargeResponse(); err != nil {
		return err
	}
	c.sendDocumentWithStatus(http.StatusOK)
	return nil
}

// sendContent sends a body that is not built by c.document.
func (c *call) sendContent(status int, contentType string, body []byte) error {
	if len(body) > maxUnchargedSize {
		if err := c.chargeDocumentMemory(int64(cap(body))); err != nil {
			return err
		}
	}
	c.writeContent(status, contentType, body)
	return nil
}

func (c *call) writeContent(status int, contentType string, body []byte) {
	c.response.AddHeader("Content-Type", contentType)
	c.sendHeader(status, int64(len(body)))
	// A write fails only if the client is gone.
	_, _ = c.response.Write(body)
}

func (c *call) sendDocumentWithStatus(status int) {
	body := c.document.finishDocument()
	if c.hasStartedDocument {
		if body = body[len(xmlDeclaration):]; c.IsHTTP10 {
			// keepAlive has also sent the start tag, and opened a comment.
			_, body, _ = bytes.Cut(body, []byte(">"))
			body = append([]byte("-->"), body...)
		}
	} else {
		c.response.AddHeader("Content-Type", "application/xml")
		c.sendHeader(status, int64(len(body)))
	}
	// A write fails only if the client is gone.
	_, _ = c.response.Write(body)
}
