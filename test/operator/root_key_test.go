package operator

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

func TestNewRootKeyReplacesTheFormerOne(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{})
	// getTenant creates a bucket with the key.
	getTenant := func(bucket, accessKey, secretKey string) any {
		_, err := cluster.NewS3Client(0).CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &bucket}, func(options *s3.Options) {
			options.Credentials = credentials.NewStaticCredentialsProvider(accessKey, secretKey, "")
		})
		require.NoError(t, err)
		return runJSON[map[string]any](t, cluster, "bucket", "show", bucket)["tenant"]
	}
	require.Equal(t, "before", getTenant("before", cluster.AccessKey, cluster.SecretKey))

	root := runJSON[map[string]string](t, cluster, "key", "create", "root", "--root")
	require.Equal(t, "new-root", getTenant("new-root", root["access_key"], root["secret_key"]))
	require.Equal(t, cluster.AccessKey, getTenant("former-root", cluster.AccessKey, cluster.SecretKey))

	cluster.RunCommand(t, "key", "delete", root["access_key"])
	root = runJSON[map[string]string](t, cluster, "key", "create", "root", "--root")
	require.Equal(t, "after-deletion", getTenant("after-deletion", root["access_key"], root["secret_key"]))
	require.Equal(t, root["secret_key"], runJSON[map[string]string](t, cluster, "init")["secret_key"])

	credentialsFile := filepath.Join(t.TempDir(), "credentials.json")
	require.NoError(t, os.WriteFile(credentialsFile, cluster.RunCommand(t, "key", "create", "existing", "--json"), 0o600))
	root = runJSON[map[string]string](t, cluster, "key", "create", "existing", "--root", "--credentials-file", credentialsFile)
	require.Equal(t, "promoted", getTenant("promoted", root["access_key"], root["secret_key"]))
}
