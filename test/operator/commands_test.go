package operator

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/admin/verify"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/object"
)

func writeSecret(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestCommands(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{})
	root := cluster.NewS3Client(0)
	createBucket(t, root)
	secret := strings.TrimSpace(string(readFile(t, filepath.Join(cluster.Directory, "secret"))))
	token := runJSON[map[string]string](t, cluster, "admin-token")["admin_token"]
	customer := runJSON[map[string]string](t, cluster, "key", "create", "acme")
	metadataAddress := runJSON[[]admin.NodeStatus](t, cluster, "node", "list")[0].Address
	requireAudit := func(t *testing.T, pattern string) {
		t.Helper()
		waitUntil(t, "an audit record matches "+pattern, func() bool {
			lines := slices.DeleteFunc(strings.Split(readLogs(t, cluster.Nodes), "\n"), func(line string) bool { return !strings.Contains(line, `"log":"audit"`) })
			return regexp.MustCompile(pattern).MatchString(strings.Join(lines, "\n"))
		})
	}

	t.Run("status", func(t *testing.T) {
		cluster.WaitUntilHealthy(t)
		require.Regexp(t, `^Healthy.*\n7 nodes`, string(cluster.RunCommand(t, "status")))
		windowsSecret := writeSecret(t, "\ufeff"+secret+"\r\n")
		startProcess(t, "status", "--join", " "+metadataAddress+" ", "--secret-file", windowsSecret).requireSuccess(t)
	})
	t.Run("init is idempotent", func(t *testing.T) {
		require.Equal(t, cluster.SecretKey, runJSON[map[string]string](t, cluster, "init")["secret_key"])
		requireFailure(t, "with other settings", "init", "--dir", cluster.Directory, "--region", "other")
		requireAudit(t, `"msg":"init requested"`)
	})
	t.Run("key", func(t *testing.T) {
		id := customer["access_key"]
		client := cluster.NewS3Client(1, func(options *s3.Options) {
			options.Credentials = credentials.NewStaticCredentialsProvider(id, customer["secret_key"], "")
		})
		require.ErrorContains(t, putObject(t.Context(), client, "acme/a", "a"), "AccessDenied")
		requireFailure(t, "create it first", "key", "grant", id, "--bucket", "absent", "--actions", "read", "--dir", cluster.Directory)
		cluster.RunCommand(t, "key", "grant", id, "--bucket", bucket, "--prefix", "acme/", "--actions", "upload-only")
		require.NoError(t, putObject(t.Context(), client, "acme/a", "a"))
		require.Regexp(t, id+` +acme +backups +"acme/" +.*write`, string(cluster.RunCommand(t, "key", "list")))
		require.Empty(t, runJSON[map[string]any](t, cluster, "key", "revoke", id, "--bucket", bucket, "--prefix", "acme/")["grants"])
		require.Equal(t, id, runJSON[map[string]string](t, cluster, "key", "delete", id)["deleted"])
		for _, field := range []string{`"is_created":true`, `"granted":{"bucket":"backups"`, `"revoked":{"bucket":"backups"`, `"is_deleted":true`} {
			requireAudit(t, id+".*"+field)
		}
	})
	t.Run("bucket", func(t *testing.T) {
		output := cluster.RunCommand(t, "bucket", "set", bucket, "--max-retention", "400d")
		require.Regexp(t, `backups +enabled +true +- +400d`, string(output))
		requireAudit(t, `"msg":"maximum retention changed".*"bucket":"backups".*"max_retention":"400d"`)
		require.Equal(t, "acme", runJSON[map[string]any](t, cluster, "bucket", "set", bucket, "--tenant", "acme")["tenant"])
		requireAudit(t, `"msg":"tenant changed".*"bucket":"backups".*"tenant":"acme"`)
		require.Subset(t, runJSON[map[string]any](t, cluster, "bucket", "set", bucket, "--tenant", "default"),
			map[string]any{"tenant": bucket, "creator": cluster.AccessKey, "max_retention": "400d"})
	})
	t.Run("settings", func(t *testing.T) {
		cluster.RunCommand(t, "settings", "--repair-delay", "1h", "--range-max-size", "256 MiB")
		settings := runJSON[map[string]string](t, cluster, "settings")
		require.Subset(t, settings, map[string]string{"repair-delay": "1h0m0s", "range-max-size": "256 MiB", "min-part-size": "1.0 KiB"})
		requireAudit(t, `"msg":"settings changed".*"repair_delay_us":3600000000`)
	})
	t.Run("range", func(t *testing.T) {
		require.Equal(t, "m", runJSON[map[string]string](t, cluster, "range", "split", "--bucket", bucket, "--key", "m")["key"])
		waitUntil(t, "the bucket has 2 ranges", func() bool { return len(runJSON[[]admin.Range](t, cluster, "range", "list", "--bucket", bucket)) == 2 })
		ranges := runJSON[[]admin.Range](t, cluster, "range", "list", "--bucket", bucket, "--key", "z")
		require.Len(t, ranges, 1)
		require.Equal(t, `backups from "m"`, ranges[0].Content)
		requireAudit(t, `"msg":"range split"`)
	})
	t.Run("drain and activate", func(t *testing.T) {
		require.Equal(t, "metadata-1 is drained.\n", string(cluster.RunCommand(t, "node", "drain", "metadata-1")))
		require.Equal(t, "active", runJSON[admin.NodeProgress](t, cluster, "node", "activate", "metadata-1").State)
		requireAudit(t, `"msg":"node state changed".*"name":"metadata-1".*DRAINING`)
	})
	t.Run("mistakes", func(t *testing.T) {
		for arguments, expected := range map[string]string{
			"node drain absent":                           `"absent"`,
			"node confirm-disk storage-0":                 `"storage-0"`,
			"node decommission metadata-0":                `cannot decommission node "metadata-0"`,
			"key delete ABSENT":                           "ABSENT",
			"key grant ABSENT --bucket b --actions wrote": `"wrote"`,
			"key grant ID --bucket acme-* --actions read": `"acme-*"`,
			"bucket set backups --max-retention 7":        "whole days or years",
			"bucket set absent --max-retention 7y":        "absent",
			"range list --key k":                          "--key requires --bucket",
			"range split --bucket absent --key k":         "absent",
			"verify absent":                               "absent",
			"settings --replica-count 2":                  "replica count is 2",
			"status --join " + metadataAddress:            "--dir cannot be combined with --join",
		} {
			requireFailure(t, expected, append(strings.Fields(arguments), "--dir", cluster.Directory)...)
		}
		requireFailure(t, "different cluster secret", "key", "list", "--join", metadataAddress, "--secret-file", writeSecret(t, "the secret of another cluster"))
	})
	t.Run("refused deletion is audited with its request ID", func(t *testing.T) {
		stored, err := root.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: new("held"),
			ObjectLockLegalHoldStatus: types.ObjectLockLegalHoldStatusOn})
		require.NoError(t, err)
		_, err = root.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("held"), VersionId: stored.VersionId})
		var refusal *awshttp.ResponseError
		require.ErrorAs(t, err, &refusal)
		requireAudit(t, `"request_id":"`+refusal.RequestID+`".*"result":"AccessDenied"`)
	})
	t.Run("admin pages require the token", func(t *testing.T) {
		url := cluster.Nodes[0].AdminURL
		for _, path := range []string{"/console/", "/api/overview", "/api/ranges", "/debug/pprof/"} {
			for user, expected := range map[string]int{"": http.StatusUnauthorized, "a:wrong@": http.StatusUnauthorized, "a:" + token + "@": http.StatusOK} {
				statusCode, body := getPage(strings.Replace(url, "//", "//"+user, 1) + path)
				require.Equal(t, expected, statusCode, path)
				require.NotContains(t, body, cluster.SecretKey)
			}
		}
	})
	t.Run("gateway from a configuration file", func(t *testing.T) {
		address, path := fmt.Sprintf("127.0.0.1:%d", reservePorts(t)), filepath.Join(t.TempDir(), "gateway.toml")
		content := fmt.Appendf(nil, "name = 'edge'\ns3-listen = %q\njoin = [%q]\nsecret-file = %q\n", address, metadataAddress, writeSecret(t, secret))
		require.NoError(t, os.WriteFile(path, content, 0o600))
		gateway := startProcess(t, "gateway", "--config", path)
		client := cluster.NewS3Client(0, func(options *s3.Options) { options.BaseEndpoint = new("http://" + address) })
		waitUntil(t, "the gateway serves", func() bool { return putObject(t.Context(), client, "edge", "content") == nil })
		requireObject(t, root, "edge", "content")
		requireFailure(t, "address already in use", "gateway", "--config", path)
		require.NoError(t, gateway.Process.Signal(os.Interrupt))
		gateway.requireSuccess(t)
	})
	t.Run("logs hold no secret", func(t *testing.T) {
		for _, value := range []string{secret, token, cluster.SecretKey, customer["secret_key"]} {
			require.NotContains(t, readLogs(t, cluster.Nodes), value)
		}
	})
}

func TestCommandsWithoutACluster(t *testing.T) {
	t.Parallel()
	const secret = "a secret of sufficient length"
	secretFile, address := writeSecret(t, secret), fmt.Sprintf("127.0.0.1:%d", reservePorts(t))
	requireFailure(t, "name the cluster", "status")
	requireFailure(t, "is not a directory of `rangestore dev`", "status", "--dir", t.TempDir())
	requireFailure(t, "HOST:PORT", "status", "--join", "http://"+address, "--secret-file", secretFile)
	requireFailure(t, "--secret-file", "status", "--join", address, "--secret-file", secretFile+".missing")
	requireFailure(t, "expected at least 16", "status", "--join", address, "--secret-file", writeSecret(t, "short"))
	requireFailure(t, "--cache-size and --buffer-size total 1.0 PiB", "metadata", "--name", "first", "--data-dir", t.TempDir(),
		"--listen", address, "--join", address, "--secret-file", secretFile, "--cache-size", "1PiB")
	output := requireFailure(t, "connection refused", "status", "--json", "--join", address, "--secret-file", secretFile)
	require.NotNil(t, findCheck(decodeJSON[admin.Status](t, output), "controller_unavailable"))

	t.Run("interrupt", func(t *testing.T) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		p := startProcess(t, "init", "--join", listener.Addr().String(), "--secret-file", secretFile)
		connection, err := listener.Accept()
		require.NoError(t, err)
		defer connection.Close()
		require.NoError(t, p.Process.Signal(os.Interrupt))
		require.Equal(t, 130, p.waitForExitCode())
		require.Equal(t, "rangestore: interrupted\n", p.diagnostics.String())
	})
	t.Run("before init", func(t *testing.T) {
		startProcess(t, "metadata", "--name", "first", "--data-dir", t.TempDir(), "--listen", address, "--join", address, "--secret-file", secretFile)
		client, err := admin.NewClient([]byte(secret), []string{address}, nil)
		require.NoError(t, err)
		defer client.Close()
		require.NoError(t, client.WaitForNodes(t.Context(), 1, testTimeout))
		output := requireFailure(t, "needs `rangestore init`", "status", "--join", address, "--secret-file", secretFile)
		require.Contains(t, string(output), "first is empty")
	})
}

// With one of 3 replicas dead, one that has lost power cannot finish recovery, so no range has a quorum.
func TestStatusWithoutQuorumLeadsToConfirmDisk(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{StorageNodeCount: 3})
	client := cluster.NewS3Client(0)
	createBucket(t, client)
	require.NoError(t, putObject(t.Context(), client, "key", "content"))
	nodes := runJSON[[]admin.NodeStatus](t, cluster, "node", "list")
	// With all 3 witnesses, the range would resume by itself.
	killNodes(cluster, "metadata-2", "storage-2")
	restarted := cluster.GetNode("metadata-1")
	restarted.Kill()
	eraseHostMemory(cluster, "metadata-1")
	require.NoError(t, restarted.Start())
	waitUntil(t, "metadata-1 is live", func() bool { return passesProbe(restarted, "live") })
	waitUntil(t, "the gateway is not ready", func() bool { return !passesProbe(cluster.GetNode("storage-0"), "ready") })

	// One join address leads to the other nodes.
	locationFlags := []string{"--join", nodes[0].Address, "--secret-file", filepath.Join(cluster.Directory, "secret")}
	p := startProcess(t, append([]string{"status", "--json"}, locationFlags...)...)
	require.Equal(t, 1, p.waitForExitCode())
	require.Contains(t, p.diagnostics.String(), "no quorum")
	require.NotContains(t, p.diagnostics.String(), "rangestore status")
	status := decodeJSON[admin.Status](t, p.output.Bytes())
	require.False(t, status.Healthy)
	require.Len(t, status.Nodes, 3)
	require.Contains(t, findCheck(status, "controller_unavailable").Details[0], nodes[2].Address)
	require.Contains(t, findCheck(status, "replicas_recovering").Details[0], "metadata-1: ")

	startProcess(t, append([]string{"node", "confirm-disk", "metadata-1"}, locationFlags...)...).requireSuccess(t)
	waitUntil(t, "the gateway is ready", func() bool { return passesProbe(cluster.GetNode("storage-0"), "ready") })
	requireObject(t, client, "key", "content")
	require.Regexp(t, `"msg":"disk confirmed".*"log":"audit"`, readLogs(t, cluster.Nodes))
	require.False(t, passesProbe(restarted, "safe-to-stop"))
}

func TestDecommissionOfADeadNodeRestoresRedundancy(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{MetadataNodeCount: 4})
	createBucket(t, cluster.NewS3Client(0))
	for index := range 16 {
		require.NoError(t, putObject(t.Context(), cluster.NewS3Client(index), fmt.Sprint(index), "content"))
	}
	for _, name := range []string{"storage-3", "metadata-3"} {
		cluster.GetNode(name).Kill()
		waitUntil(t, name+" is dead", func() bool { return findCheck(runJSON[admin.Status](t, cluster, "status"), "nodes_dead") != nil })
		cluster.RunCommand(t, "node", "decommission", name, "--no-wait")
		require.Equal(t, "decommissioned", runJSON[admin.NodeProgress](t, cluster, "node", "decommission", name).State)
		waitUntil(t, "the cluster is healthy", func() bool { return runJSON[admin.Status](t, cluster, "status").Healthy })
	}
	requireFailure(t, "cannot decommission", "node", "decommission", "storage-2", "--dir", cluster.Directory)
	require.Equal(t, "16 of 16 versions are intact.\n", string(cluster.RunCommand(t, "verify", bucket)))
}

func TestVerifyFindsDamagedBytes(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{MetadataNodeCount: 1, StorageNodeCount: 3})
	client, content := cluster.NewS3Client(0), strings.Repeat("bytes that will be damaged ", 100)
	createBucket(t, client)
	require.NoError(t, putObject(t.Context(), client, "damaged", content))
	require.NoError(t, putObject(t.Context(), client, "intact", "other bytes"))
	require.EqualValues(t, len(content)+len("other bytes"), runJSON[verify.Result](t, cluster, "verify", bucket).CheckedBytes)

	paths, err := filepath.Glob(filepath.Join(cluster.Directory, "storage-*", "members-*", "*.member"))
	require.NoError(t, err)
	damagedCount := 0
	for _, path := range paths {
		if damageShard(t, path, content) {
			damagedCount++
		}
	}
	require.Equal(t, 3, damagedCount)
	result := decodeJSON[verify.Result](t, requireFailure(t, "1 of 2 versions", "verify", bucket, "--json", "--dir", cluster.Directory))
	require.Len(t, result.Failures, 1)
	require.Equal(t, "damaged", result.Failures[0].Key)
}

// damageShard changes the first payload byte of the record that has the stored size of content, and reports whether the
// member file has one. The file must not have content itself. Package volumefile describes the layout.
func damageShard(t *testing.T, path, content string) bool {
	const kindShard, fixedHeaderSize, checksumSize = 1, 14, 4
	stored := readFile(t, path)
	require.False(t, bytes.Contains(stored, []byte(content[:32])), "%s has plaintext", path)
	for offset := range max(0, len(stored)-fixedHeaderSize) {
		header := stored[offset:]
		if bytes.HasPrefix(header, []byte("\xb7\x5e")) && header[6] == kindShard &&
			int(binary.LittleEndian.Uint32(header[8:])) == len(content)+object.CipherTagSize {
			offset += fixedHeaderSize + int(binary.LittleEndian.Uint16(header[12:])) + checksumSize
			overwriteBytes(t, path, int64(offset), []byte{^stored[offset]})
			return true
		}
	}
	return false
}

func overwriteBytes(t *testing.T, path string, offset int64, content []byte) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_SYNC, 0)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt(content, offset)
	require.NoError(t, err)
}

func TestLifecycleDayCannotBeShortened(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{MetadataNodeCount: 1, StorageNodeCount: 3})
	requireFailure(t, "only when a cluster is created", "settings", "--lifecycle-day", "1ms", "--dir", cluster.Directory)
	require.Equal(t, "24h0m0s", runJSON[map[string]string](t, cluster, "settings", "--lifecycle-day", "1d")["lifecycle-day"])
}
