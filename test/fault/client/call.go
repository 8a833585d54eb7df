package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/rangestore/rangestore/test/fault/history"
)

// ExpiringPrefix is the key prefix of the lifecycle rules that PutLifecycle
// installs. They expire uploads, versions and delete markers after one day.
const ExpiringPrefix = "expiring/"

// DefaultRetentionYears is the retention that PutLockConfiguration sets if its request has a Lock.
const DefaultRetentionYears = 7

// call translates one history.Request to the SDK and its output to a history.Response.
type call struct {
	*history.Request
	body               []byte
	token, tokenHeader string
	isPayloadUnsigned  bool
}

func (c *call) applyOptions(options *s3.Options) {
	if c.token != "" {
		options.APIOptions = append(options.APIOptions, smithyhttp.SetHeaderValue(c.tokenHeader, c.token))
	}
	if c.isPayloadUnsigned {
		options.APIOptions = append(options.APIOptions, v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware)
	}
}

func (c *call) invokeOperation(ctx context.Context, sdk *s3.Client) (history.Response, error) {
	switch c.Kind {
	case history.PutObject, history.CopyObject, history.CreateUpload, history.UploadPart, history.CompleteUpload:
		return c.sendWrite(ctx, sdk)
	case history.DeleteObject, history.DeleteObjects, history.AbortUpload:
		return c.sendDeletion(ctx, sdk)
	case history.GetObject:
		return c.getObject(ctx, sdk)
	case history.GetRetention:
		return c.getRetention(ctx, sdk)
	case history.ListObjectsV1, history.ListObjectsV2, history.ListVersions, history.ListUploads:
		page, err := c.listPage(ctx, sdk)
		return history.Response{Status: http.StatusOK, Page: page}, err
	default:
		return history.Response{Status: http.StatusOK}, c.sendConfiguration(ctx, sdk)
	}
}

func (c *call) sendWrite(ctx context.Context, sdk *s3.Client) (history.Response, error) {
	response := history.Response{Status: http.StatusOK}
	mode, retainUntil, legalHold := convertLock(c.Lock)
	var ifNoneMatch *string
	if c.IfNoneMatch {
		ifNoneMatch = aws.String("*")
	}
	switch c.Kind {
	case history.PutObject:
		output, err := sdk.PutObject(ctx, &s3.PutObjectInput{Bucket: &c.Bucket, Key: &c.Key, Body: bytes.NewReader(c.body),
			IfMatch: omitZero(c.IfMatch), IfNoneMatch: ifNoneMatch,
			ObjectLockMode: mode, ObjectLockRetainUntilDate: retainUntil, ObjectLockLegalHoldStatus: legalHold}, c.applyOptions)
		if err != nil {
			return response, err
		}
		response.ETag, response.VersionID = aws.ToString(output.ETag), aws.ToString(output.VersionId)
	case history.CopyObject:
		output, err := sdk.CopyObject(ctx, &s3.CopyObjectInput{Bucket: &c.Bucket, Key: &c.Key,
			CopySource: aws.String(c.Bucket + "/" + c.Key + "?versionId=" + c.VersionID), MetadataDirective: types.MetadataDirectiveReplace}, c.applyOptions)
		if err != nil {
			return response, err
		}
		response.ETag, response.VersionID = aws.ToString(output.CopyObjectResult.ETag), aws.ToString(output.VersionId)
	case history.CreateUpload:
		output, err := sdk.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &c.Bucket, Key: &c.Key,
			ObjectLockMode: mode, ObjectLockRetainUntilDate: retainUntil, ObjectLockLegalHoldStatus: legalHold}, c.applyOptions)
		if err != nil {
			return response, err
		}
		response.UploadID = aws.ToString(output.UploadId)
	case history.UploadPart:
		output, err := sdk.UploadPart(ctx, &s3.UploadPartInput{Bucket: &c.Bucket, Key: &c.Key, UploadId: &c.UploadID,
			PartNumber: aws.Int32(int32(c.PartNumber)), Body: bytes.NewReader(c.body)}, c.applyOptions)
		if err != nil {
			return response, err
		}
		response.ETag = aws.ToString(output.ETag)
	default:
		upload := &types.CompletedMultipartUpload{}
		for index, etag := range c.PartETags {
			upload.Parts = append(upload.Parts, types.CompletedPart{PartNumber: aws.Int32(int32(index + 1)), ETag: &etag})
		}
		output, err := sdk.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: &c.Bucket, Key: &c.Key,
			UploadId: &c.UploadID, MultipartUpload: upload, IfMatch: omitZero(c.IfMatch), IfNoneMatch: ifNoneMatch}, c.applyOptions)
		if err != nil {
			return response, err
		}
		response.ETag, response.VersionID = aws.ToString(output.ETag), aws.ToString(output.VersionId)
	}
	return response, nil
}

func (c *call) sendDeletion(ctx context.Context, sdk *s3.Client) (history.Response, error) {
	response := history.Response{Status: http.StatusNoContent}
	switch c.Kind {
	case history.DeleteObject:
		output, err := sdk.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &c.Bucket, Key: &c.Key, VersionId: omitZero(c.VersionID),
			IfMatch: omitZero(c.IfMatch), BypassGovernanceRetention: omitZero(c.BypassRetention)}, c.applyOptions)
		if err != nil {
			return response, err
		}
		response.VersionID = aws.ToString(output.VersionId)
		return response, nil
	case history.DeleteObjects:
		output, err := sdk.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: &c.Bucket, BypassGovernanceRetention: omitZero(c.BypassRetention),
			Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: &c.Key, VersionId: omitZero(c.VersionID)}}}}, c.applyOptions)
		if err != nil || len(output.Errors) == 0 {
			return response, err
		}
		// The error of the only item is recorded as the response that DeleteObject would give.
		response = history.Response{Status: http.StatusForbidden, Code: aws.ToString(output.Errors[0].Code)}
		if response.Code == "ServiceUnavailable" || response.Code == "SlowDown" || response.Code == "InternalError" {
			response.Status = http.StatusServiceUnavailable
		}
		return response, nil
	default:
		_, err := sdk.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &c.Bucket, Key: &c.Key, UploadId: &c.UploadID}, c.applyOptions)
		return response, err
	}
}

func (c *call) getObject(ctx context.Context, sdk *s3.Client) (history.Response, error) {
	input := &s3.GetObjectInput{Bucket: &c.Bucket, Key: &c.Key, VersionId: omitZero(c.VersionID)}
	if c.Length > 0 {
		input.Range = aws.String(fmt.Sprintf("bytes=%d-%d", c.Offset, c.Offset+c.Length-1))
	}
	output, err := sdk.GetObject(ctx, input)
	if err != nil {
		return history.Response{}, err
	}
	defer output.Body.Close()
	body, err := io.ReadAll(output.Body)
	content, isValid := c.Content, false
	if c.Length > 0 {
		expected := selectRange(c.Content.Generate(), c.Request)
		isValid = bytes.HasPrefix(expected, body) && (err != nil || len(body) == len(expected))
	} else {
		content, isValid = history.DecodeContent(body, err == nil)
	}
	if err != nil && isValid {
		return history.Response{}, fmt.Errorf("read body after %d bytes: %w", len(body), err)
	}
	return history.Response{Status: http.StatusOK, ETag: aws.ToString(output.ETag), VersionID: aws.ToString(output.VersionId),
		Content: content, IsCorrupt: !isValid}, nil
}

func (c *call) getRetention(ctx context.Context, sdk *s3.Client) (history.Response, error) {
	output, err := sdk.GetObjectRetention(ctx, &s3.GetObjectRetentionInput{Bucket: &c.Bucket, Key: &c.Key, VersionId: &c.VersionID})
	if err != nil {
		return history.Response{}, err
	}
	lock := &history.Lock{}
	if output.Retention != nil {
		lock.Mode, lock.RetainUntil = string(output.Retention.Mode), aws.ToTime(output.Retention.RetainUntilDate)
	}
	return history.Response{Status: http.StatusOK, Lock: lock}, nil
}

// sendConfiguration performs the calls that change a bucket or a retention and have no output.
func (c *call) sendConfiguration(ctx context.Context, sdk *s3.Client) (err error) {
	switch c.Kind {
	case history.CreateBucket:
		_, err = sdk.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: &c.Bucket})
	case history.DeleteBucket:
		_, err = sdk.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: &c.Bucket})
	case history.EnableVersioning, history.SuspendVersioning:
		configuration := &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled}
		if c.Kind == history.SuspendVersioning {
			configuration.Status = types.BucketVersioningStatusSuspended
		}
		_, err = sdk.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{Bucket: &c.Bucket, VersioningConfiguration: configuration})
	case history.PutLifecycle:
		_, err = sdk.PutBucketLifecycleConfiguration(ctx, &s3.PutBucketLifecycleConfigurationInput{Bucket: &c.Bucket,
			LifecycleConfiguration: buildLifecycle(c.MayExpire)})
	case history.PutLockConfiguration:
		configuration := &types.ObjectLockConfiguration{ObjectLockEnabled: types.ObjectLockEnabledEnabled}
		if c.Lock != nil {
			configuration.Rule = &types.ObjectLockRule{DefaultRetention: &types.DefaultRetention{
				Mode: types.ObjectLockRetentionMode(c.Lock.Mode), Years: aws.Int32(DefaultRetentionYears)}}
		}
		_, err = sdk.PutObjectLockConfiguration(ctx, &s3.PutObjectLockConfigurationInput{Bucket: &c.Bucket, ObjectLockConfiguration: configuration})
	case history.PutRetention:
		mode, retainUntil, _ := convertLock(c.Lock)
		_, err = sdk.PutObjectRetention(ctx, &s3.PutObjectRetentionInput{Bucket: &c.Bucket, Key: &c.Key, VersionId: &c.VersionID,
			BypassGovernanceRetention: omitZero(c.BypassRetention),
			Retention:                 &types.ObjectLockRetention{Mode: types.ObjectLockRetentionMode(mode), RetainUntilDate: retainUntil}}, c.applyOptions)
	default:
		panic(fmt.Sprintf("unsupported request kind %q", c.Kind))
	}
	return err
}

// buildLifecycle returns a rule that aborts uploads and, if expiresVersions is set, rules that expire everything else.
func buildLifecycle(expiresVersions bool) *types.BucketLifecycleConfiguration {
	rules := []types.LifecycleRule{{AbortIncompleteMultipartUpload: &types.AbortIncompleteMultipartUpload{DaysAfterInitiation: aws.Int32(1)}}}
	if expiresVersions {
		rules = append(rules,
			types.LifecycleRule{Expiration: &types.LifecycleExpiration{Days: aws.Int32(1)}},
			types.LifecycleRule{Expiration: &types.LifecycleExpiration{ExpiredObjectDeleteMarker: aws.Bool(true)}},
			types.LifecycleRule{NoncurrentVersionExpiration: &types.NoncurrentVersionExpiration{NoncurrentDays: aws.Int32(1)}})
	}
	for index := range rules {
		rules[index].ID = aws.String(fmt.Sprintf("rule-%d", index))
		rules[index].Status = types.ExpirationStatusEnabled
		rules[index].Filter = &types.LifecycleRuleFilter{Prefix: aws.String(ExpiringPrefix)}
	}
	return &types.BucketLifecycleConfiguration{Rules: rules}
}

func convertLock(lock *history.Lock) (mode types.ObjectLockMode, retainUntil *time.Time, legalHold types.ObjectLockLegalHoldStatus) {
	if lock != nil && !lock.RetainUntil.IsZero() {
		mode, retainUntil = types.ObjectLockMode(lock.Mode), &lock.RetainUntil
	}
	if lock != nil && lock.LegalHold {
		legalHold = types.ObjectLockLegalHoldStatusOn
	}
	return mode, retainUntil, legalHold
}

// convertError returns the S3 error response in err, if any, and the time in its Date header.
func convertError(err error) (response history.Response, serverTime time.Time) {
	apiError, isAPIError := errors.AsType[smithy.APIError](err)
	httpError, isHTTPError := errors.AsType[*smithyhttp.ResponseError](err)
	if !isAPIError || !isHTTPError {
		return response, serverTime
	}
	response = history.Response{Status: httpError.HTTPStatusCode(), Code: apiError.ErrorCode()}
	serverTime, _ = http.ParseTime(httpError.Response.Header.Get("Date")) // zero if the header is absent
	return response, serverTime
}

func selectRange(data []byte, request *history.Request) []byte {
	if request.Length == 0 {
		return data
	}
	return data[request.Offset : request.Offset+request.Length]
}

func omitZero[T comparable](value T) *T {
	var zero T
	if value == zero {
		return nil
	}
	return &value
}
