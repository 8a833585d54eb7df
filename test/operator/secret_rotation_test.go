package operator

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/devcluster"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/keyring"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadata"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

// secretRotation is one rotation of the secret of a dev cluster.
type secretRotation struct {
	t             *testing.T
	cluster       *devtest.Cluster
	secretPath    string
	oldSecret     []byte
	oldWrappedKey []byte
}

func getWrappedKey(t *testing.T, cluster *devtest.Cluster) []byte {
	result, err := cluster.Admin.Metadata.QuerySystem(t.Context(), keys.MakeSystemKey(),
		&pb.SystemQuery{Operation: &pb.SystemQuery_GetWrappedClusterKey{GetWrappedClusterKey: &pb.Empty{}}})
	require.NoError(t, err)
	return result.State.WrappedClusterKey
}

func newSecretRotation(t *testing.T, cluster *devtest.Cluster) *secretRotation {
	path := devcluster.GetSecretPath(cluster.Directory)
	return &secretRotation{t, cluster, path, readFile(t, path), getWrappedKey(t, cluster)}
}

func (r *secretRotation) writeNewFile(secret string) {
	require.NoError(r.t, os.WriteFile(r.secretPath+".new", []byte(secret), 0o600))
}

func (r *secretRotation) requireRefusal(expectedMessage string) {
	r.t.Helper()
	requireFailure(r.t, expectedMessage, "secret", "rotate", "--dir", r.cluster.Directory)
}

// renameNewFile takes the last step, and gives the cluster an admin client with the new secret.
func (r *secretRotation) renameNewFile() {
	require.NoError(r.t, os.Rename(r.secretPath+".new", r.secretPath))
	client, err := devcluster.ConnectAdmin(r.cluster.Directory)
	require.NoError(r.t, err)
	r.cluster.Admin.Close()
	r.cluster.Admin = client
}

func (r *secretRotation) waitForRemedy(expected string) {
	waitUntil(r.t, "status advises: "+expected, func() bool {
		check := findCheck(runJSON[admin.Status](r.t, r.cluster, "status"), "secret_rotating")
		return check != nil && strings.Contains(check.Remedy, expected)
	})
}

// requireCompletion searches the disks once, as soon as status reports no unfinished step.
func (r *secretRotation) requireCompletion() {
	r.t.Helper()
	r.cluster.WaitUntilHealthy(r.t)
	waitUntil(r.t, "status reports nothing about the secret", func() bool {
		return !slices.ContainsFunc(runJSON[admin.Status](r.t, r.cluster, "status").Checks,
			func(check admin.Check) bool { return strings.HasPrefix(check.Code, "secret_") })
	})
	require.Empty(r.t, r.findOldWrappedKey(r.cluster.Nodes...))
}

// findOldWrappedKey searches raw and in base64, and decompresses Pebble's tables, with their overwritten values.
func (r *secretRotation) findOldWrappedKey(nodes ...*devcluster.Node) []string {
	paths := findFilesWithText(r.t, nodes, string(r.oldWrappedKey), base64.StdEncoding.EncodeToString(r.oldWrappedKey))
	options := &pebble.Options{}
	options.EnsureDefaults()
	for _, node := range nodes {
		tablePaths, err := filepath.Glob(filepath.Join(node.DataDirectory, "*", "*.sst"))
		require.NoError(r.t, err)
		for _, path := range tablePaths {
			content, _ := os.ReadFile(path)
			table, err := sstable.NewMemReader(content, options.MakeReaderOptions())
			if err != nil {
				continue // The node is writing or has removed the table.
			}
			iterator, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
			require.NoError(r.t, err)
			for record := iterator.First(); record != nil; record = iterator.Next() {
				value, _, err := record.Value(nil)
				if require.NoError(r.t, err); bytes.Contains(value, r.oldWrappedKey) {
					paths = append(paths, "a value in "+path)
				}
			}
			require.NoError(r.t, iterator.Close())
			require.NoError(r.t, table.Close())
		}
	}
	return paths
}

func TestSecretRotationFailsNoRequest(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Environment: []string{stopDelayAssignment}})
	createBucket(t, cluster.NewS3Client(0))
	// The recorded outcome of this command has a copy of the wrapped key.
	cluster.RunCommand(t, "key", "create", "agent")
	checkToken := func(token string) error {
		_, err := admin.Inspector{Reader: &admin.TokenClient{URL: cluster.GetNode("storage-3").AdminURL, Token: token}}.GetSettings(t.Context())
		return err
	}
	imageCount, stopLoad := startLoad(t, cluster)
	// The second rotation restarts nodes between its steps.
	for _, restartedNames := range [][]string{nil, {"metadata-1", "storage-1"}} {
		rotation, oldClient := newSecretRotation(t, cluster), cluster.Admin
		continueLoad := func() {
			for _, name := range restartedNames {
				restartGracefully(t, cluster.GetNode(name))
			}
			expectedCount := imageCount.Load() + 8
			waitUntil(t, "the load advances", func() bool { return imageCount.Load() > expectedCount })
		}
		for _, node := range cluster.Nodes {
			waitUntil(t, node.Name+" stores the key", func() bool { return len(rotation.findOldWrappedKey(node)) > 0 })
		}
		rotation.writeNewFile(rand.Text() + "\r\n" + rand.Text() + "\r\n")
		rotation.waitForRemedy("rangestore secret rotate")
		continueLoad()
		newToken := runJSON[map[string]string](t, cluster, "admin-token")["admin_token"]
		waitUntil(t, "the new admin token works", func() bool { return checkToken(newToken) == nil })
		require.NoError(t, checkToken(oldClient.Credentials.GetAdminToken()))
		address := runJSON[[]admin.NodeStatus](t, cluster, "node", "list")[0].Address
		_, err := rpc.ManageStore.Call(t.Context(), oldClient.Transport, address, &pb.StoreRequest{})
		require.NoError(t, err)

		require.Contains(t, string(cluster.RunCommand(t, "secret", "rotate")), "mv "+rotation.secretPath+".new "+rotation.secretPath)
		require.Empty(t, rotation.findOldWrappedKey(cluster.Nodes...))
		_, err = rpc.ManageStore.Call(t.Context(), oldClient.Transport, address, &pb.StoreRequest{})
		require.ErrorIs(t, err, rpc.ErrUnreachable)
		require.ErrorContains(t, checkToken(oldClient.Credentials.GetAdminToken()), "401")
		require.NoError(t, checkToken(newToken))
		continueLoad()
		rotation.waitForRemedy("rename")
		cluster.RunCommand(t, "secret", "rotate")

		rotation.renameNewFile()
		continueLoad()
		rotation.requireCompletion()
		require.Empty(t, findFilesWithText(t, cluster.Nodes, strings.Fields(string(readFile(t, rotation.secretPath)))...))
	}
	require.NoError(t, stopLoad())
	require.Equal(t, 2, strings.Count(readLogs(t, cluster.Nodes), `"msg":"cluster secret rotated"`))
	cluster.RunCommand(t, "verify", bucket)
}

func readDirectoryFiles(t *testing.T, directory string) map[string][]byte {
	files := map[string][]byte{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path] = readFile(t, path)
		}
		return err
	}))
	return files
}

func TestNodesThatMissARotationReturnWithTheNewSecret(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{})
	createBucket(t, cluster.NewS3Client(0))
	require.NoError(t, putObject(t.Context(), cluster.NewS3Client(0), "key", "content"))
	first, absentNames := newSecretRotation(t, cluster), []string{"metadata-2", "storage-3"}
	for _, name := range absentNames {
		waitUntil(t, name+" has a key file", func() bool {
			_, err := os.Stat(filepath.Join(cluster.GetNode(name).DataDirectory, "cluster-key"))
			return err == nil
		})
	}
	killNodes(cluster, absentNames...)
	directory := cluster.GetNode("metadata-2").DataDirectory
	require.NoError(t, os.CopyFS(filepath.Join(directory, "corrupt-1"), os.DirFS(filepath.Join(directory, "pebble"))))
	waitUntil(t, "the nodes are dead", func() bool {
		status, err := admin.GetStatus(t.Context(), cluster.Admin.Metadata)
		return err == nil && findCheck(*status, "nodes_dead") != nil
	})

	first.requireRefusal("secret.new: no such file")
	first.writeNewFile("correct horse battery staple")
	first.requireRefusal("guessable")
	first.writeNewFile(string(first.oldSecret))
	first.requireRefusal("holds the same secret")
	for range 2 {
		rotation := newSecretRotation(t, cluster)
		rotation.writeNewFile(rand.Text())
		rotation.requireRefusal("metadata-2, storage-3: no heartbeats")
		require.Contains(t, string(cluster.RunCommand(t, "secret", "rotate", "--skip-absent-nodes")), "metadata-2, storage-3")
		require.Empty(t, rotation.findOldWrappedKey(cluster.Nodes[:2]...))
		rotation.renameNewFile()
	}

	for _, name := range absentNames {
		node := cluster.GetNode(name)
		expected, arguments := readDirectoryFiles(t, node.DataDirectory), slices.Clone(node.Arguments[1:])
		arguments[slices.Index(arguments, "--secret-file")+1] = writeSecret(t, rand.Text())
		requireFailure(t, clusterkey.ErrWrongSecret.Error(), arguments...)
		require.Equal(t, expected, readDirectoryFiles(t, node.DataDirectory))
	}
	startNodes(t, cluster, absentNames...)
	quarantine := filepath.Join(directory, "corrupt-1")
	waitUntil(t, "the rotation waits for the quarantined store", func() bool {
		return strings.Contains(string(readFile(t, cluster.GetNode("metadata-2").LogFile)), "may hold the old wrapped key")
	})
	require.DirExists(t, quarantine)
	require.NoError(t, os.RemoveAll(quarantine))
	first.requireCompletion()
	requireObject(t, cluster.NewS3Client(3), "key", "content")

	arguments := cluster.GetNode("storage-0").Arguments
	requireFailure(t, "no node in --join holds the secret", "gateway", "--name", "gateway", "--s3-listen", "127.0.0.1:0",
		"--join", arguments[slices.Index(arguments, "--join")+1], "--secret-file", writeSecret(t, string(first.oldSecret)))
}

// The unsalted key of format 2 is in a table of each metadata node, and `dev` is restarted between the steps.
func TestSecretRotationAfterUpgradeFromFormat2(t *testing.T) {
	t.Parallel()
	options := devtest.Options{Directory: extractFixture(t, format2FixturePath)}
	var rotation *secretRotation
	t.Run("rotate", func(t *testing.T) {
		cluster := devtest.Start(t, options)
		rotation = newSecretRotation(t, cluster)
		require.Contains(t, strings.Join(rotation.findOldWrappedKey(cluster.Nodes...), "\n"), "a value in ")
		rotation.writeNewFile(rand.Text())
		rotation.requireRefusal("rangestore upgrade finalize")
		cluster.RunCommand(t, "upgrade", "finalize")
		cluster.RunCommand(t, "secret", "rotate")
	})
	t.Run("rename", func(t *testing.T) {
		rotation.t, rotation.cluster = t, devtest.Start(t, options)
		rotation.waitForRemedy("rename")
		rotation.renameNewFile()
		rotation.requireCompletion()
		rotation.cluster.RunCommand(t, "verify", bucket)
	})
}

// Each node has its own secret file here, and the cluster began with a guessable secret.
func TestSecretRotationWaitsForEveryHost(t *testing.T) {
	t.Parallel()
	const weakSecret = "correct horse battery staple"
	address, newSecret := fmt.Sprintf("127.0.0.1:%d", reservePorts(t)), rand.Text()
	metadataSecretPath, gatewaySecretPath := writeSecret(t, weakSecret), writeSecret(t, weakSecret)
	joinFlags := []string{"--join", address, "--secret-file", metadataSecretPath}
	startProcess(t, append([]string{"metadata", "--name", "first", "--data-dir", t.TempDir(), "--listen", address}, joinFlags...)...)
	client, err := admin.NewClient([]byte(weakSecret), []string{address}, nil)
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, metadata.BootstrapStores(t.Context(), client.Transport, []string{address}))
	startProcess(t, append([]string{"init"}, joinFlags...)...).requireSuccess(t)
	startProcess(t, "gateway", "--name", "edge", "--s3-listen", "127.0.0.1:0", "--join", address, "--secret-file", gatewaySecretPath)
	waitForStatus := func(description string, condition func(admin.Status) bool) {
		waitUntil(t, description, func() bool {
			status, err := admin.GetStatus(t.Context(), client.Metadata)
			return err == nil && len(status.Nodes) == 2 && status.Nodes[0].Live && status.Nodes[1].Live && condition(*status)
		})
	}
	waitForStatus("the secret is weak", func(status admin.Status) bool { return findCheck(status, "secret_weak") != nil })

	rotateArguments := append([]string{"secret", "rotate"}, joinFlags...)
	require.NoError(t, os.WriteFile(metadataSecretPath+".new", []byte(newSecret), 0o600))
	requireFailure(t, "edge: the `.new` secret file is missing", rotateArguments...)
	require.NoError(t, os.WriteFile(gatewaySecretPath+".new", []byte(rand.Text()), 0o600))
	requireFailure(t, "edge: the `.new` secret file holds another secret", rotateArguments...)
	require.NoError(t, os.Rename(gatewaySecretPath+".new", gatewaySecretPath))
	waitForStatus("the early rename is reported", func(status admin.Status) bool {
		check := findCheck(status, "secret_rotating")
		return check != nil && slices.Equal(check.Details, []string{"edge: no file holds the secret in use"})
	})
	require.NoError(t, os.WriteFile(gatewaySecretPath, []byte(weakSecret), 0o600))
	require.NoError(t, os.WriteFile(gatewaySecretPath+".new", []byte("\ufeff"+newSecret+"\r\n"), 0o600))
	startProcess(t, rotateArguments...).requireSuccess(t)

	_, err = keyring.AddNewSecret(client.Credentials, metadataSecretPath)
	require.NoError(t, err)
	require.NoError(t, os.Rename(metadataSecretPath+".new", metadataSecretPath))
	waitForStatus("only the gateway has a step left", func(status admin.Status) bool {
		check := findCheck(status, "secret_rotating")
		return findCheck(status, "secret_weak") == nil && check != nil &&
			slices.Equal(check.Details, []string{"edge: a secret file still holds the old secret"})
	})
}

func TestRecoverNeedsOnlyTheNewSecret(t *testing.T) {
	t.Parallel()
	for name, isArchiveOlder := range map[string]bool{"current archive": false, "archive from before the rotation": true} {
		t.Run(name, func(t *testing.T) {
			d := startRecoveryFixture(t, devtest.Options{})
			rotation := newSecretRotation(t, d.cluster)
			if isArchiveOlder {
				killNodes(d.cluster, storageNames...)
				for _, directory := range listDirectories(d.cluster, storageNames...) {
					require.NoError(t, os.CopyFS(directory+".copy", os.DirFS(directory)))
				}
				startNodes(t, d.cluster, storageNames...)
				d.cluster.WaitUntilHealthy(t)
			}
			rotation.writeNewFile(rand.Text())
			d.cluster.RunCommand(t, "secret", "rotate")
			rotation.renameNewFile()
			d.waitUntilArchived()

			killNodes(d.cluster, slices.Concat(metadataNames, storageNames)...)
			if isArchiveOlder {
				// This file is the only trace of the rotation.
				directory := d.cluster.GetNode("storage-1").DataDirectory
				require.NoError(t, os.Rename(filepath.Join(directory, "cluster-key"), filepath.Join(directory+".copy", "cluster-key")))
				for _, name := range storageNames {
					d.swapDisks(name)
				}
			}
			eraseNodes(t, d.cluster, append(slices.Clone(metadataNames), "storage-0")...)
			startNodes(t, d.cluster, storageNames[1:]...)
			d.runRecover()
			d.requireRecovered()
			if isArchiveOlder {
				waitUntil(t, "the rotation is restored", func() bool {
					return strings.Contains(readLogs(t, d.cluster.Nodes), "rotation of the cluster secret restored")
				})
			}
			rotation.requireCompletion()
		})
	}
}
