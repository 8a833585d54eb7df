package operator

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

// startDev runs `rangestore dev`, and returns what its cluster.json describes.
func startDev(t *testing.T, directory string, basePort int, flags ...string) (*process, *devtest.Cluster) {
	path := filepath.Join(directory, "cluster.json")
	require.NoError(t, os.RemoveAll(path))
	dev := startProcess(t, append([]string{"dev", "--dir", directory, "--base-port", strconv.Itoa(basePort)}, flags...)...)
	waitUntil(t, "cluster.json exists", func() bool { _, err := os.Stat(path); return err == nil })
	description := decodeJSON[devcluster.Description](t, readFile(t, path))
	return dev, &devtest.Cluster{Executable: dev.Path, Cluster: &devcluster.Cluster{Description: description, Directory: directory}}
}

// isRunning compares the command line, because a process or thread of another test may have reused the PID.
func isRunning(node *devcluster.Node) bool {
	commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", node.PID))
	return strings.Contains(string(commandLine), node.DataDirectory+"\x00")
}

func stopDev(t *testing.T, dev *process, cluster *devtest.Cluster, signal os.Signal) {
	require.NoError(t, dev.Process.Signal(signal))
	dev.requireSuccess(t)
	require.Empty(t, dev.diagnostics.String())
	require.False(t, slices.ContainsFunc(cluster.Nodes, isRunning))
}

// requireListenersInRange checks every listening TCP socket of the nodes.
func requireListenersInRange(t *testing.T, nodes []*devcluster.Node, basePort int) {
	const stateListen, loopback = "0A", "0100007F"
	addresses := map[string]string{}
	for line := range strings.Lines(string(readFile(t, "/proc/net/tcp"))) {
		if fields := strings.Fields(line); fields[3] == stateListen {
			addresses["socket:["+fields[9]+"]"] = fields[1]
		}
	}
	listenerCount := 0
	for _, node := range nodes {
		descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", node.PID))
		for _, descriptor := range descriptors {
			target, _ := os.Readlink(descriptor)
			if address, isListener := addresses[target]; isListener {
				listenerCount++
				require.GreaterOrEqual(t, address, fmt.Sprintf("%s:%04X", loopback, basePort))
				require.Less(t, address, fmt.Sprintf("%s:%04X", loopback, basePort+4*len(nodes)))
			}
		}
	}
	require.Equal(t, 3*2+4*3, listenerCount)
}

func TestDevContract(t *testing.T) {
	t.Parallel()
	directory, basePort := filepath.Join(t.TempDir(), "new directory"), reservePorts(t)
	dev, cluster := startDev(t, directory, basePort, "--erasure-code", "4+2", "--min-part-size", "4KiB", "--range-max-size", "64MiB",
		"--lifecycle-day", "10s", "--reclaim-delay", "1m", "--commit-floor", "1h", "--repair-delay", "20m")
	description := decodeJSON[map[string]any](t, readFile(t, filepath.Join(directory, "cluster.json")))
	require.Subset(t, listFieldNames(description), []string{"endpoints", "region", "access_key", "secret_key", "nodes"})
	require.Subset(t, listFieldNames(description["nodes"].([]any)[0]), []string{"name", "role", "pid", "data_dir", "argv", "admin_url"})
	require.Equal(t, fmt.Sprintf("http://127.0.0.1:%d", basePort), cluster.Endpoints[0])
	require.Equal(t, "us-east-1", cluster.Region)
	var names []string
	for _, node := range cluster.Nodes {
		names = append(names, node.Name)
	}
	require.Equal(t, []string{"metadata-0", "metadata-1", "metadata-2", "storage-0", "storage-1", "storage-2", "storage-3"}, names)
	requireListenersInRange(t, cluster.Nodes, basePort)

	status := runJSON[map[string]any](t, cluster, "status")
	require.Subset(t, listFieldNames(status), []string{"healthy", "range_count", "nodes"})
	require.Subset(t, listFieldNames(status["nodes"].([]any)[0]), []string{"name", "live", "replica_count", "leader_count", "stored_bytes"})
	createBucket(t, cluster.NewS3Client(0))
	require.NoError(t, putObject(t.Context(), cluster.NewS3Client(0), "key", "content"))
	otherBasePort := reservePorts(t)
	requireFailure(t, "is another `rangestore dev` using it", "dev", "--dir", directory, "--base-port", strconv.Itoa(otherBasePort))
	requireFailure(t, "choose another --base-port", "dev", "--dir", t.TempDir(), "--base-port", strconv.Itoa(basePort))
	stopDev(t, dev, cluster, syscall.SIGINT)

	dev, reopened := startDev(t, directory, basePort)
	require.Equal(t, cluster.SecretKey, reopened.SecretKey)
	requireObject(t, reopened.NewS3Client(1), "key", "content")
	require.Subset(t, runJSON[map[string]string](t, reopened, "settings"), map[string]string{"erasure-code": "4+2", "min-part-size": "4.0 KiB",
		"range-max-size": "64 MiB", "lifecycle-day": "10s", "reclaim-delay": "1m0s", "commit-floor": "1h0m0s", "repair-delay": "20m0s"})
	stopDev(t, dev, reopened, syscall.SIGTERM)

	dev, moved := startDev(t, directory, otherBasePort, "--tls")
	require.Equal(t, fmt.Sprintf("https://127.0.0.1:%d", otherBasePort), moved.Endpoints[0])
	require.Equal(t, filepath.Join(directory, "ca.pem"), moved.CAFile)
	requireListenersInRange(t, moved.Nodes, otherBasePort)
	var restarted []*devcluster.Node
	for _, step := range []struct {
		name    string
		isEmpty bool
	}{{"metadata-0", false}, {"storage-0", false}, {"metadata-1", true}, {"storage-1", true}} {
		node := moved.GetNode(step.name)
		require.NoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
		waitUntil(t, node.Name+" is reported as dead", func() bool { return findCheck(runJSON[admin.Status](t, moved, "status"), "nodes_dead") != nil })
		if step.isEmpty {
			require.NoError(t, os.RemoveAll(node.DataDirectory))
		}
		require.NoError(t, node.Start())
		t.Cleanup(node.Kill)
		restarted = append(restarted, node)
		waitUntil(t, "the cluster is healthy", func() bool {
			status := runJSON[admin.Status](t, moved, "status")
			return status.Healthy && findCheck(status, "nodes_dead") == nil
		})
		requireObject(t, moved.NewS3Client(1), "key", "content")
	}
	for _, node := range restarted {
		node.Kill()
	}
	stopDev(t, dev, moved, syscall.SIGTERM)
}

func listFieldNames(object any) (names []string) {
	for name := range object.(map[string]any) {
		names = append(names, name)
	}
	return names
}

func TestDemoPassesAndRemovesItsDirectory(t *testing.T) {
	t.Parallel()
	temporaryDirectory := t.TempDir()
	demo := startProcessWithEnvironment(t, []string{"TMPDIR=" + temporaryDirectory},
		"dev", "--demo", "--tls", "--base-port", strconv.Itoa(reservePorts(t)))
	demo.requireSuccess(t)
	require.Contains(t, demo.output.String(), "parts/s")
	entries, err := os.ReadDir(temporaryDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestTemporaryClusterRemovesItsMarks(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{MetadataNodeCount: 1, StorageNodeCount: 3})
	mappings := readFile(t, fmt.Sprintf("/proc/%d/maps", cluster.GetNode("metadata-0").PID))
	path := string(regexp.MustCompile(`/dev/shm/\S+\.mark`).Find(mappings))
	require.FileExists(t, path)
	cluster.Stop()
	require.NoFileExists(t, path)
}
