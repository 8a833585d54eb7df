package operator

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadata"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestSecretsNeedTheClusterSecret(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{MetadataNodeCount: 1, StorageNodeCount: 3})
	created := runJSON[map[string]string](t, cluster, "key", "create", "agent")
	_, err := newClientWithKey(cluster, created["access_key"], created["secret_key"]).ListBuckets(t.Context(), nil)
	require.NoError(t, err)
	root, content := cluster.NewS3Client(0), rand.Text()
	_, err = root.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("vault")})
	require.NoError(t, err)
	_, err = root.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new("vault"), Key: new("plain-key"), Body: strings.NewReader(content),
		Metadata: map[string]string{"note": "plain-metadata"}, Tagging: new("note=plain-tag")})
	require.NoError(t, err)
	waitUntil(t, "a storage disk has the cluster key", func() bool {
		_, err := os.Stat(filepath.Join(cluster.GetNode("storage-0").DataDirectory, "cluster-key"))
		return err == nil
	})
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	require.NotEmpty(t, findFilesWithText(t, cluster.Nodes, created["access_key"]))
	require.Empty(t, findFilesWithText(t, cluster.Nodes, cluster.SecretKey, created["secret_key"], content))
	// docs/internals/storage.md lists these as plain text.
	for _, text := range []string{"plain-key", "plain-metadata", "plain-tag"} {
		require.NotEmpty(t, findFilesWithText(t, cluster.Nodes, text), text)
	}

	wrongSecret := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(wrongSecret, []byte("the secret of another cluster"), 0o600))
	for _, name := range []string{"metadata-0", "storage-0"} {
		arguments := slices.Clone(cluster.GetNode(name).Arguments[1:])
		arguments[slices.Index(arguments, "--secret-file")+1] = wrongSecret
		requireFailure(t, clusterkey.ErrWrongSecret.Error(), arguments...)
	}
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Start())
	}
	cluster.WaitUntilHealthy(t)
	_, err = newClientWithKey(cluster, created["access_key"], created["secret_key"]).ListBuckets(t.Context(), nil)
	require.NoError(t, err)
}

func TestOnlyAnExistingClusterMayHaveAWeakSecret(t *testing.T) {
	t.Parallel()
	const weakSecret = "correct horse battery staple"
	startNode := func(t *testing.T, directory, address, secret string) (node *process, joinFlags []string) {
		joinFlags = []string{"--join", address, "--secret-file", writeSecret(t, secret)}
		node = startProcess(t, append([]string{"metadata", "--name", "first", "--data-dir", directory, "--listen", address}, joinFlags...)...)
		return node, joinFlags
	}
	runCommand := func(t *testing.T, joinFlags []string, arguments ...string) []byte {
		command := startProcess(t, append(arguments, joinFlags...)...)
		command.requireSuccess(t)
		return command.output.Bytes()
	}
	t.Run("new", func(t *testing.T) {
		directory, address := t.TempDir(), fmt.Sprintf("127.0.0.1:%d", reservePorts(t))
		node, joinFlags := startNode(t, directory, address, weakSecret)
		requireFailure(t, "the cluster secret is guessable", append([]string{"init"}, joinFlags...)...)
		require.NoError(t, node.Process.Kill())
		node.waitForExitCode()

		secret := rand.Text()
		_, joinFlags = startNode(t, directory, address, secret)
		runCommand(t, joinFlags, "init")
		require.Nil(t, findCheck(decodeJSON[admin.Status](t, runCommand(t, joinFlags, "status", "--json")), "secret_weak"))
		client, err := admin.NewClient([]byte(secret), []string{address}, nil)
		require.NoError(t, err)
		defer client.Close()
		result, err := client.Metadata.QuerySystem(t.Context(), keys.MakeSystemKey(),
			&pb.SystemQuery{Operation: &pb.SystemQuery_GetWrappedClusterKey{GetWrappedClusterKey: &pb.Empty{}}})
		require.NoError(t, err)
		require.Len(t, result.State.WrappedClusterKey, len(client.Credentials.GetSecret().CreateWrappedKey()), "the key has no salt")
	})
	t.Run("existing", func(t *testing.T) {
		address := fmt.Sprintf("127.0.0.1:%d", reservePorts(t))
		_, joinFlags := startNode(t, t.TempDir(), address, weakSecret)
		client, err := admin.NewClient([]byte(weakSecret), []string{address}, nil)
		require.NoError(t, err)
		defer client.Close()
		// The `init` of cluster version 2 did this without a check of the secret.
		require.NoError(t, metadata.BootstrapStores(t.Context(), client.Transport, []string{address}))
		runCommand(t, joinFlags, "init")
		require.NotNil(t, findCheck(decodeJSON[admin.Status](t, runCommand(t, joinFlags, "status", "--json")), "secret_weak"))
	})
}
