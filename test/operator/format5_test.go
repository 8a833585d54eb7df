package operator

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

const (
	// accountBucket belongs to an account, and has a change feed and accountBucketPolicy.
	accountBucket       = "account-backups"
	accountBucketPolicy = `{"Version": "2012-10-17", "Statement": {"Effect": "Deny", "Principal": "*", "Action": "s3:GetObject",
		"Resource": "arn:aws:s3:::` + accountBucket + `/denied"}}`
)

// fixtureAccount is the root key of the account in a fixture of format 5 or later.
type fixtureAccount struct {
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
}

func (a fixtureAccount) useCredentials(options *s3.Options) {
	options.Credentials = credentials.NewStaticCredentialsProvider(a.AccessKey, a.SecretKey, "")
}

func postProviderRequest(t *testing.T, cluster *devtest.Cluster, provider map[string]string, path, body string) []byte {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, cluster.Endpoints[0]+"/_admin/accounts"+path, strings.NewReader(body))
	require.NoError(t, err)
	providerCredentials := aws.Credentials{AccessKeyID: provider["access_key"], SecretAccessKey: provider["secret_key"]}
	bodyHash := fmt.Sprintf("%x", sha256.Sum256([]byte(body)))
	require.NoError(t, v4.NewSigner().SignHTTP(t.Context(), providerCredentials, request, bodyHash, "rangestore", "us-east-1", time.Now()))
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	responseBody, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Less(t, response.StatusCode, http.StatusMultipleChoices, "%s", responseBody)
	return responseBody
}

func writeFixtureAccount(t *testing.T, cluster *devtest.Cluster) *fixtureAccount {
	provider := runJSON[map[string]string](t, cluster, "key", "create", "portal", "--provider")
	id := decodeJSON[struct{ ID string }](t, postProviderRequest(t, cluster, provider, "", `{"name": "customer"}`)).ID
	account := decodeJSON[fixtureAccount](t, postProviderRequest(t, cluster, provider, "/"+id+"/keys", ""))
	client := cluster.NewS3Client(0, account.useCredentials)
	_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new(accountBucket), ObjectLockEnabledForBucket: new(true)})
	require.NoError(t, err)
	cluster.RunCommand(t, "bucket", "set", accountBucket, "--feed", "on")
	_, err = client.PutBucketPolicy(t.Context(), &s3.PutBucketPolicyInput{Bucket: new(accountBucket), Policy: new(accountBucketPolicy)})
	require.NoError(t, err)
	for _, key := range []string{"allowed", "denied"} {
		_, err = client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(accountBucket), Key: &key,
			Body: strings.NewReader(key), StorageClass: types.StorageClassStandardIa})
		require.NoError(t, err)
	}
	return &account
}

func checkFixtureAccount(t *testing.T, cluster *devtest.Cluster, withOffset func(*s3.Options), account *fixtureAccount) {
	client := cluster.NewS3Client(0, withOffset, account.useCredentials)
	output, err := client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: new(accountBucket), Key: new("allowed")})
	require.NoError(t, err)
	defer output.Body.Close()
	content, err := io.ReadAll(output.Body)
	require.NoError(t, err)
	require.Equal(t, "allowed", string(content))
	require.Equal(t, types.StorageClassStandardIa, output.StorageClass)

	_, err = client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: new(accountBucket), Key: new("denied")})
	require.ErrorContains(t, err, "AccessDenied")
	_, err = getObject(t.Context(), client, "compliance")
	require.ErrorContains(t, err, "AccessDenied")
	policy, err := client.GetBucketPolicy(t.Context(), &s3.GetBucketPolicyInput{Bucket: new(accountBucket)})
	require.NoError(t, err)
	require.JSONEq(t, accountBucketPolicy, *policy.Policy)
}
