package s3api

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"github.com/rangestore/rangestore/internal/accountapi"
	"github.com/rangestore/rangestore/internal/auth"
	"github.com/rangestore/rangestore/internal/httpserver"
	"github.com/rangestore/rangestore/internal/object"
)

// Codes that only this package produces.
const (
	accessForbidden            object.Code = "AccessForbidden"
	badRequest                 object.Code = "BadRequest"
	clientDisconnected         object.Code = "ClientDisconnected"
	headerTooLarge             object.Code = "RequestHeaderSectionTooLarge"
	invalidDigest              object.Code = "InvalidDigest"
	invalidEncryptionAlgorithm object.Code = "InvalidEncryptionAlgorithmError"
	invalidLocationConstraint  object.Code = "InvalidLocationConstraint"
	invalidRetentionPeriod     object.Code = "InvalidRetentionPeriod"
	invalidStorageClass        object.Code = "InvalidStorageClass"
	invalidTag                 object.Code = "InvalidTag"
	invalidURI                 object.Code = "InvalidURI"
	keyTooLong                 object.Code = "KeyTooLongError"
	lockConfigurationNotFound  object.Code = "ObjectLockConfigurationNotFoundError"
	malformedPolicy            object.Code = "MalformedPolicy"
	malformedXML               object.Code = "MalformedXML"
	maxMessageLengthExceeded   object.Code = "MaxMessageLengthExceeded"
	metadataTooLarge           object.Code = "MetadataTooLarge"
	noSuchBucketPolicy         object.Code = "NoSuchBucketPolicy"
	noSuchCors                 object.Code = "NoSuchCORSConfiguration"
	noSuchConfiguration        object.Code = "NoSuchConfiguration"
	noSuchLifecycle            object.Code = "NoSuchLifecycleConfiguration"
	noSuchObjectLock           object.Code = "NoSuchObjectLockConfiguration"
	noSuchTagSet               object.Code = "NoSuchTagSet"
)

// getStatus returns the HTTP status of code; 500 for a code that is not part of S3.
func getStatus(code object.Code) int {
	switch code {
	case object.BadDigest, object.EntityTooLarge, object.EntityTooSmall, object.IdempotentParameterMismatch,
		object.IncompleteBody, object.InvalidArgument, object.InvalidPart, object.InvalidPartOrder, object.InvalidRequest,
		auth.AuthorizationHeaderMalformed, auth.AuthorizationQueryParametersError, auth.ContentSHA256Mismatch,
		auth.MalformedTrailer, auth.RequestTimeout, badRequest, clientDisconnected, headerTooLarge, object.InvalidBucketName,
		invalidDigest, invalidEncryptionAlgorithm, invalidLocationConstraint, invalidStorageClass,
		invalidRetentionPeriod, invalidTag, invalidURI, keyTooLong, malformedXML, maxMessageLengthExceeded, metadataTooLarge,
		malformedPolicy, object.TooManyBuckets, auth.ExpiredToken, auth.InvalidToken, accountapi.MalformedPolicyDocument, accountapi.ValidationError:
		return http.StatusBadRequest
	case object.AccessDenied, object.QuotaExceeded, auth.InvalidAccessKeyID, auth.RequestTimeTooSkewed, auth.SignatureDoesNotMatch,
		accessForbidden:
		return http.StatusForbidden
	case object.NoSuchBucket, object.NoSuchKey, object.NoSuchUpload, object.NoSuchVersion,
		lockConfigurationNotFound, noSuchLifecycle, noSuchObjectLock, noSuchReplication, noSuchTagSet, noSuchBucketPolicy, noSuchCors, object.NoSuchEntity:
		return http.StatusNotFound
	case object.MethodNotAllowed:
		return http.StatusMethodNotAllowed
	case object.BucketAlreadyExists, object.BucketAlreadyOwnedByYou, object.BucketNotEmpty, object.InvalidBucketState, object.OperationAborted,
		object.FeedNotEnabled:
		return http.StatusConflict
	case object.EntityAlreadyExists, object.DeleteConflict, object.LimitExceeded:
		return http.StatusConflict
	case auth.MissingContentLength:
		return http.StatusLengthRequired
	case object.PreconditionFailed:
		return http.StatusPreconditionFailed
	case object.InvalidRange, object.InvalidPartNumber:
		return http.StatusRequestedRangeNotSatisfiable
	case object.NotImplemented:
		return http.StatusNotImplemented
	case object.ServiceUnavailable, object.SlowDown, object.BucketNotPrimary:
		return http.StatusServiceUnavailable
	case object.StorageFull:
		return http.StatusInsufficientStorage
	}
	if code != "" && slices.ContainsFunc(fixedFeatures[:], func(feature fixedFeature) bool { return feature.absentCode == code }) {
		return http.StatusNotFound
	}
	return http.StatusInternalServerError
}

// getClientCode returns the code that a client sees for err.
func getClientCode(err error) object.Code {
	switch code := object.GetCode(err); {
	case getStatus(code) != http.StatusInternalServerError:
		return code
	case errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded):
		return object.ServiceUnavailable
	}
	return object.InternalError
}

// attributeError returns the error for the metrics and the access log. A failure without a code of its own is the client's
// if its transfer was interrupted. A client that has left while it waited for the cluster still counts as a failure of that.
func (c *call) attributeError(err error) error {
	if _, hasCode := errors.AsType[object.Code](err); err != nil && !hasCode && c.response.GetTransfer().IsInterrupted {
		return clientDisconnected
	}
	return err
}

// getResultName labels an outcome in metrics and audit records.
func getResultName(err error) string {
	if err == nil {
		return "OK"
	}
	return string(getClientCode(err))
}

// describeError returns what the client sees. The cause of an internal error goes only to the log.
func (c *call) describeError(err error) (code object.Code, message string) {
	code = getClientCode(err)
	message = string(code)
	if code == object.InternalError {
		c.logFailure("request failed", err)
		message = "The request failed. The gateway's log has the cause under this request ID."
	} else if coded, ok := errors.AsType[*object.Error](err); ok {
		message = coded.Message
	}
	return code, replaceControlCharacters(message)
}

func (c *call) writeErrorFields(err error) {
	code, message := c.describeError(err)
	c.document.writeText("Code", string(code))
	c.document.writeText("Message", message)
}

func (c *call) logFailure(message string, err error) {
	c.server.logger.Error(message, "request_id", c.requestID.String(), "operation", c.operation.name, "bucket", c.bucket, "key", c.key, "error", err)
}

func (c *call) sendError(err error) {
	if c.hasResponded {
		// The response stays shorter than its Content-Length, which ends the connection.
		if _, ok := errors.AsType[object.Code](err); ok && !c.hasAnsweredPeer {
			c.logFailure("download interrupted", err)
		}
		return
	}
	if c.hasStartedDocument {
		// Some clients take any complete response with status 200 for a success, even an Error document.
		c.logFailure("copy failed after its status was sent", err)
		c.response.AbortResponse()
		return
	}
	if c.identity.Service.IsManagement() {
		c.sendManagementError(err)
		return
	}
	c.document.startPlainDocument("Error")
	c.writeErrorFields(err)
	c.document.writeOptionalText("BucketName", replaceControlCharacters(c.bucket))
	c.document.writeOptionalText("Key", replaceControlCharacters(c.key))
	c.document.writeText("RequestId", c.requestID.String())
	status := getStatus(getClientCode(err))
	if status == http.StatusServiceUnavailable {
		c.response.AddHeader("Retry-After", "1")
	}
	c.sendDocumentWithStatus(status)
}

// refuseRequest answers a request that is not valid HTTP.
func (s *Server) refuseRequest(response httpserver.ResponseWriter, cause error) {
	code := badRequest
	if errors.Is(cause, httpserver.ErrHeaderTooLarge) {
		code = headerTooLarge
	}
	err := object.NewError(code, "%v", cause)
	var c call
	c.startCall(s, response, nil)
	c.sendError(err)
	s.metrics.recordRequest(c.operation, err, 0)
}
