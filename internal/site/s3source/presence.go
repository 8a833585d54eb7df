package s3source

import (
	"context"
	"errors"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"

	"github.com/rangestore/rangestore/internal/site/importscan"
)

// HasVersion reports whether the source has a version or a delete marker with the key and the ID of listed.
func (s *Source) HasVersion(ctx context.Context, listed importscan.Version) (bool, error) {
	_, err := s.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &s.bucket, Key: &listed.Key, VersionId: &listed.ID})
	// MethodNotAllowed is the answer for a delete marker.
	if err == nil || hasErrorCode(err, "MethodNotAllowed") {
		return true, nil
	}
	if err = describeFailure(listed, err); errors.Is(err, ErrVersionGone) {
		return false, nil
	}
	return false, err
}

// IsUnreachable reports whether err, which may be nil, is anything but an answer of the source.
func IsUnreachable(err error) bool {
	_, isAnswer := errors.AsType[smithy.APIError](err)
	return err != nil && !isAnswer
}
