package auth

import (
	"crypto/sha256"
	"encoding/hex"
	"io"

	"github.com/rangestore/rangestore/internal/object"
)

// Service is the API that a signature's scope names.
type Service string

// The services. All but S3 manage accounts.
const (
	ServiceS3       Service = "s3"
	ServiceIAM      Service = "iam"
	ServiceSTS      Service = "sts"
	ServiceProvider Service = "rangestore"
)

// maxManagementSize holds the longest policy with every byte percent-encoded.
const maxManagementSize = 64 << 10

// IsManagement is false for the zero value.
func (s Service) IsManagement() bool {
	return s == ServiceIAM || s == ServiceSTS || s == ServiceProvider
}

// readManagementBody reads the body of a request whose signature covers its hash without a header that declares it.
func readManagementBody(request *Request) (content []byte, payloadHash string, _ error) {
	content, err := io.ReadAll(io.LimitReader(request.Body, maxManagementSize+1))
	if err != nil {
		return nil, "", object.NewError(object.IncompleteBody, "The body ended after %d bytes: %v.", len(content), err)
	}
	if len(content) > maxManagementSize {
		return nil, "", object.NewError(object.InvalidArgument, "The body of a management request may have at most %d bytes.", maxManagementSize)
	}
	digest := sha256.Sum256(content)
	return content, hex.EncodeToString(digest[:]), nil
}
