package policy

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNewStatementThatCannotMatchIsRefused(t *testing.T) {
	t.Parallel()
	const (
		prefix = `{"StringLike": {"s3:prefix": "payroll/*"}}`
		mode   = `{"StringEquals": {"s3:object-lock-mode": "GOVERNANCE"}}`
	)
	for _, test := range []struct {
		effect, actions, resource, condition string
		isAccepted                           bool
	}{
		{"Deny", `"s3:DeleteObject"`, "acme", "{}", false},
		{"Deny", `"s3:DeleteObject"`, "acme/", "{}", false},
		{"Deny", `"s3:DeleteObject"`, "ac?e", "{}", false},
		{"Deny", `"s3:PutLifecycleConfiguration"`, "acme/*", "{}", false},
		{"Deny", `["s3:DeleteObject", "s3:DeleteBucket"]`, "acme/*", "{}", false},
		{"Deny", `"s3:ListAllMyBuckets"`, "acme*", "{}", false},
		{"Deny", `"s3:GetObject"`, "acme/*", prefix, false},
		{"Deny", `"s3:*"`, "acme/*", prefix, false},
		{"Deny", `"s3:DeleteObject"`, "acme/*", mode, false},
		{"Deny", `"s3:DeleteObject"`, "acme/*", `{"Null": {"s3:object-lock-mode": false}}`, false},
		{"Allow", `"s3:ListBucket"`, "acme/*", "{}", false},
		{"Allow", `["s3:GetObject", "s3:ListBucket"]`, "acme/*", "{}", true},
		{"Deny", `["s3:DeleteObject", "s3:DeleteBucket"]`, "acme*", "{}", true},
		{"Deny", `["s3:AbortMultipartUpload", "s3:ListMultipartUploadParts", "s3:GetObject"]`, "acme/a", "{}", true},
		{"Deny", `"s3:*"`, "acme", prefix, true},
		{"Deny", `"s3:*"`, "*/a", mode, true},
		{"Deny", `"s3:GetObject"`, "acme/*", `{"StringNotLike": {"s3:prefix": "a"}}`, true},
	} {
		document := makeDocument(fmt.Sprintf(`{"Effect": %q, "Principal": {"AWS": "arn:aws:iam::1:user/a"}, "Action": %s, "Resource": %q, "Condition": %s}`,
			test.effect, test.actions, S3ResourcePrefix+test.resource, test.condition))
		require.Equal(t, test.isAccepted, CheckNewBucketPolicy(document, "acme", resolveTestUser) == nil, "%s", document)
		_, err := CompileBucketPolicy(document, "acme", resolveTestUser)
		require.NoError(t, err, "a stored policy keeps working")
	}
}

func TestNewResourceWithAnImpossibleFieldIsRefused(t *testing.T) {
	t.Parallel()
	for resource, isAccepted := range map[string]bool{
		"arn:aws:s3:us-east-1::acme/*": false, "arn:aws:s3::123456789012:acme/*": false, "arn:aws:s3:*:123456789012:acme/*": false,
		"arn:aws-cn:s3:::acme/*": false, "arn:aws:S3:::acme/*": false, "arn:aws:iam:us-east-1:123456789012:user/a": false,
		"*": true, "arn:*:s3:*:*:acme/a:b": true, "arn:aws:iam::123456789012:user/*": true,
		"arn:aws:s3:us-east-1:123456789012:accesspoint/a": true, "arn:aws:kms:us-east-1:123456789012:key/a": true,
	} {
		document := makeDocument(fmt.Sprintf(`{"Effect": "Deny", "Action": "*", "Resource": %q}`, resource))
		require.Equal(t, isAccepted, CheckNewIdentityPolicy(document) == nil, resource)
		_, err := CompileIdentityPolicy(document)
		require.NoError(t, err, "a stored policy keeps working")
	}
}

func TestNewDenyOfHeadBucketNeedsListBucket(t *testing.T) {
	t.Parallel()
	for elements, isAccepted := range map[string]bool{
		`"Effect": "Deny", "Action": "s3:HeadBucket"`:                       false,
		`"Effect": "Deny", "Action": ["s3:head*", "s3:DeleteBucket"]`:       false,
		`"Effect": "Deny", "Action": ["s3:HeadBucket", "s3:ListBucket"]`:    true,
		`"Effect": "Deny", "Action": "s3:*Bucket"`:                          true,
		`"Effect": "Allow", "Action": ["s3:HeadBucket", "s3:DeleteBucket"]`: true,
	} {
		elements += `, "Resource": "arn:aws:s3:::acme"`
		identityDocument := makeDocument(`{` + elements + `}`)
		bucketDocument := makeDocument(`{"Principal": {"AWS": "arn:aws:iam::1:user/a"}, ` + elements + `}`)
		require.Equal(t, isAccepted, CheckNewIdentityPolicy(identityDocument) == nil, elements)
		require.Equal(t, isAccepted, CheckNewBucketPolicy(bucketDocument, "acme", resolveTestUser) == nil, elements)
		_, err := CompileBucketPolicy(bucketDocument, "acme", resolveTestUser)
		require.NoError(t, err, "a stored policy keeps working")
	}
}
