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

// MakeKeyHeaders returns the three headers that supply an SSE-C key.
func MakeKeyHeaders(prefix string, key []byte) map[string]string {
	prefix += "server-side-encryption-customer-"
	digest := md5.Sum(key)
	return map[string]string{prefix + "algorithm": "AES256", prefix + "key": base64.StdEncoding.EncodeToString(key),
		prefix + "key-md5": base64.StdEncoding.EncodeToString(digest[:])}
}

func withKeyHeaders(prefix string, key []byte) func(*s3.Options) {
	return func(options *s3.Options) {
		for name, value := range MakeKeyHeaders(prefix, key) {
			options.APIOptions = append(options.APIOptions, smithyhttp.SetHeaderValue(name, value))
		}
	}
}
