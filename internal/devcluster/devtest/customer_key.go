package devtest

import (
	"crypto/md5"
	"encoding/base64"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// WithCustomerKey adds the SSE-C headers to a request, or to all of a client.
func WithCustomerKey(key []byte) func(*s3.Options) { return withKeyHeaders("x-amz-", key) }

// WithSourceKey is WithCustomerKey for the source of a copy.
func WithSourceKey(key []byte) func(*s3.Options) { return withKeyHeaders("x-amz-copy-source-", key) }

func withKeyHeaders(prefix string, key []byte) func(*s3.Options) {
	prefix += "server-side-encryption-customer-"
	digest := md5.Sum(key)
	return s3.WithAPIOptions(smithyhttp.SetHeaderValue(prefix+"algorithm", "AES256"),
		smithyhttp.SetHeaderValue(prefix+"key", base64.StdEncoding.EncodeToString(key)),
		smithyhttp.SetHeaderValue(prefix+"key-md5", base64.StdEncoding.EncodeToString(digest[:])))
}
