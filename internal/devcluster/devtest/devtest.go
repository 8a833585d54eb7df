// Package devtest starts multi-process clusters for tests.
package devtest

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/devcluster"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// Port blocks lie below the ephemeral range. The last port of a block is held as its lock.
	firstPort      = 20000
	portBlockSize  = 100
	portBlockCount = 120
	healthTimeout  = 3 * time.Minute
)

// Options configure a cluster. The zero value gives 3 metadata nodes, 4 storage nodes and a minimum
// part size of 1 KiB.
type Options struct {
	// Directory is empty for a new temporary one.
	Directory                           string
	MetadataNodeCount, StorageNodeCount int
	UsesTLS                             bool
	ChangeSettings                      func(*pb.Settings)
	// NodeExecutable is empty for the binary of this source, which runs the administrative commands in any case.
	NodeExecutable string
	// Environment holds NAME=VALUE assignments for the nodes. Unlike t.Setenv, it suits a parallel test.
	Environment []string
}

// Cluster is a running cluster.
type Cluster struct {
	*devcluster.Cluster
	// Executable is the rangestore binary.
	Executable string
	cleanup    func()
}

// BuildExecutable returns the path of the rangestore binary, which the Go build cache holds.
var BuildExecutable = sync.OnceValues(func() (string, error) {
	command := exec.Command("go", "tool", "-n", "rangestore")
	command.Stderr = os.Stderr
	output, err := command.Output()
	return string(bytes.TrimSpace(output)), err
})

// ReservePorts returns the first of 99 ports that no other test uses until release is called.
func ReservePorts() (basePort int, release func(), err error) {
	for _, block := range rand.Perm(portBlockCount) {
		basePort = firstPort + block*portBlockSize
		var lock net.Listener
		if lock, err = net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(basePort+portBlockSize-1)); err == nil {
			return basePort, func() { _ = lock.Close() }, nil
		}
	}
	return 0, nil, fmt.Errorf("reserve ports: %w", err)
}

// GetStateAssignment returns the environment assignment that keeps a node from writing to the home directory.
func GetStateAssignment() string {
	return "RANGESTORE_STATE_DIR=" + filepath.Join(os.TempDir(), fmt.Sprint("rangestore-test-state-", os.Getuid()))
}

// StartShared starts a cluster for a TestMain, which must call Close. A new cluster is returned only once its
// leaderships are balanced, so that no transfer coincides with the test's first steps.
func StartShared(options Options) (_ *Cluster, err error) {
	cluster := new(Cluster)
	if cluster.Executable, err = BuildExecutable(); err != nil {
		return nil, fmt.Errorf("build rangestore: %w", err)
	}
	basePort, releasePorts, err := ReservePorts()
	if err != nil {
		return nil, err
	}
	temporaryDirectory, err := os.MkdirTemp("", "rangestore-test-")
	cluster.cleanup = func() {
		releasePorts()
		_ = os.RemoveAll(temporaryDirectory)
	}
	directory := cmp.Or(options.Directory, temporaryDirectory)
	existingEntries, _ := os.ReadDir(directory)
	if err == nil {
		cluster.Cluster, err = devcluster.Start(context.Background(), devcluster.Options{
			Executable: cmp.Or(options.NodeExecutable, cluster.Executable),
			Directory:  directory, BasePort: basePort, UsesTLS: options.UsesTLS,
			MetadataNodeCount: cmp.Or(options.MetadataNodeCount, 3), StorageNodeCount: cmp.Or(options.StorageNodeCount, 4), IsTemporary: true,
			Environment: append([]string{GetStateAssignment()}, options.Environment...),
			ChangeSettings: func(settings *pb.Settings) {
				if settings.MinPartSize = 1 << 10; options.ChangeSettings != nil {
					options.ChangeSettings(settings)
				}
			}})
	}
	if err != nil {
		cluster.cleanup()
		return nil, err
	}
	if len(existingEntries) == 0 {
		if err := cluster.waitForStatus(context.Background(), hasBalancedLeaders); err != nil {
			cluster.Close()
			return nil, fmt.Errorf("wait for the first leader balancing: %w", err)
		}
	}
	return cluster, nil
}

// Start starts a cluster that ends with the test. If the test fails, the failing health checks and the nodes'
// logs are printed.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	cluster, err := StartShared(options)
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
			defer cancel()
			if status, err := admin.GetStatus(ctx, cluster.Admin.Metadata); err == nil {
				t.Logf("failing checks: %+v", status.Checks)
			}
			for _, node := range cluster.Nodes {
				content, _ := os.ReadFile(node.LogFile)
				t.Logf("end of %s (%s):\n%s", filepath.Base(node.LogFile), node.DescribeProcess(), content[max(0, len(content)-4096):])
			}
		}
		cluster.Close()
	})
	return cluster
}

// Close kills all nodes and removes a temporary directory.
func (c *Cluster) Close() {
	for _, node := range c.Nodes {
		node.Kill()
	}
	c.Stop()
	c.cleanup()
}

// GetNode returns the node with a name such as "metadata-0". It has Kill, Start and SendSignal.
func (c *Cluster) GetNode(name string) *devcluster.Node {
	return c.Nodes[slices.IndexFunc(c.Nodes, func(node *devcluster.Node) bool { return node.Name == name })]
}

// RunCommand runs an administrative command with --dir, and returns its standard output.
func (c *Cluster) RunCommand(t testing.TB, arguments ...string) []byte {
	t.Helper()
	var diagnostics bytes.Buffer
	command := exec.CommandContext(t.Context(), c.Executable, append(slices.Clone(arguments), "--dir", c.Directory)...)
	command.Stderr = &diagnostics
	output, err := command.Output()
	require.NoError(t, err, "rangestore %v: %s", arguments, &diagnostics)
	return output
}

// WaitUntilHealthy waits until every node is live and everything has full redundancy.
func (c *Cluster) WaitUntilHealthy(t testing.TB) {
	t.Helper()
	require.NoError(t, c.waitForStatus(t.Context(), func(status *admin.Status) bool {
		return status.Healthy && !slices.ContainsFunc(status.Nodes, func(node admin.NodeStatus) bool { return !node.Live })
	}), "cluster is not healthy")
}

// WaitForLeaderBalance waits for the end of the leadership transfers that the controller starts 2 s after a metadata
// node's first heartbeat.
func (c *Cluster) WaitForLeaderBalance(t testing.TB) {
	t.Helper()
	require.NoError(t, c.waitForStatus(t.Context(), hasBalancedLeaders), "leaderships are not balanced")
}

// hasBalancedLeaders holds below 10 ranges per node, where balanced leader counts differ by at most 1.
func hasBalancedLeaders(status *admin.Status) bool {
	leaderCounts, totalCount := []uint64(nil), uint64(0)
	for _, node := range status.Cluster.GetNodes() {
		if node.Report.Role == pb.NodeRole_NODE_ROLE_METADATA {
			leaderCounts = append(leaderCounts, uint64(node.Report.LeaderCount))
			totalCount += uint64(node.Report.LeaderCount)
		}
	}
	return status.Healthy && totalCount == status.RangeCount && slices.Max(leaderCounts)-slices.Min(leaderCounts) <= 1
}

func (c *Cluster) waitForStatus(ctx context.Context, condition func(*admin.Status) bool) error {
	for deadline := time.Now().Add(healthTimeout); ; time.Sleep(100 * time.Millisecond) {
		status, err := admin.GetStatus(ctx, c.Admin.Metadata)
		if err == nil && condition(status) {
			return nil
		}
		if time.Now().After(deadline) {
			return errors.Join(fmt.Errorf("timeout after %s with status %+v", healthTimeout, status), err)
		}
	}
}

// NewS3Client returns a path-style client with the root key for one endpoint. changes can replace
// its credentials, retryer and so on.
func (c *Cluster) NewS3Client(endpointIndex int, changes ...func(*s3.Options)) *s3.Client {
	// The pool also holds connections that were dialed but never used. A gateway closes those after ClientHeaderTimeout.
	transport := &http.Transport{MaxIdleConnsPerHost: 256, DisableCompression: true, IdleConnTimeout: admission.ClientHeaderTimeout / 2}
	if content, err := os.ReadFile(c.CAFile); err == nil {
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(content)
	}
	return s3.New(s3.Options{Region: c.Region, BaseEndpoint: aws.String(c.Endpoints[endpointIndex%len(c.Endpoints)]), UsePathStyle: true,
		Credentials: credentials.NewStaticCredentialsProvider(c.AccessKey, c.SecretKey, ""), HTTPClient: &http.Client{Transport: transport}}, changes...)
}
