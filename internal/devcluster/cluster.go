// Package devcluster runs a whole cluster as child processes on loopback, with production durability.
//
// Invariants:
//
//  1. cluster.json exists only after the cluster has started to serve, or awaits only `upgrade finalize`.
//  2. A directory is initialized once. Reopening it never bootstraps, even if every node is empty.
//  3. A node that dies is not restarted, and does not end the others.
package devcluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

const (
	// DescriptionFileName is the file in the directory that holds the Description.
	DescriptionFileName = "cluster.json"

	minNodeCoreCount = 4

	startupTimeout = 3 * time.Minute
	// healthTimeout bounds the wait for full redundancy once all nodes are ready: a reopened cluster
	// may need long repairs.
	healthTimeout = 10 * time.Second
	pollInterval  = 50 * time.Millisecond
)

// Options configure a cluster.
type Options struct {
	// Executable is the rangestore binary.
	Executable, Directory               string
	MetadataNodeCount, StorageNodeCount int
	BasePort                            int
	UsesTLS                             bool
	// IsTemporary makes Stop remove the marks that the metadata nodes keep in host memory.
	IsTemporary bool
	// Environment holds NAME=VALUE assignments that the nodes get in addition to those of this process.
	Environment []string
	// ChangeSettings is applied to the defaults, or to the settings of a reopened cluster.
	ChangeSettings func(*pb.Settings)
}

// Description is the content of cluster.json.
type Description struct {
	Endpoints []string `json:"endpoints"`
	Region    string   `json:"region"`
	AccessKey string   `json:"access_key"`
	SecretKey string   `json:"secret_key"`
	// CAFile is set if the endpoints use HTTPS.
	CAFile string  `json:"ca_file,omitempty"`
	Nodes  []*Node `json:"nodes"`
}

// Cluster is a running cluster.
type Cluster struct {
	Description
	Directory string
	// AwaitsMigration means that the data is from an older release, and was not served when Start returned.
	AwaitsMigration bool
	// Admin is open until Stop.
	Admin *admin.Client
	lock  *os.File
	// tmpfsDirectory is "" unless the cluster is temporary.
	tmpfsDirectory string
}

// GetSecretPath returns the secret file of the cluster in directory.
func GetSecretPath(directory string) string { return filepath.Join(directory, secretFileName) }

// ConnectAdmin returns an admin client for the cluster in directory.
func ConnectAdmin(directory string) (*admin.Client, error) {
	stored, err := readLayout(directory)
	if err != nil {
		return nil, fmt.Errorf("%s is not a directory of `rangestore dev`: %w", directory, err)
	}
	secret, err := os.ReadFile(GetSecretPath(directory))
	if err != nil {
		return nil, err
	}
	return admin.NewFileClient(secret, GetSecretPath(directory), stored.getJoinAddresses(), stored.getAddressMap())
}

// Start creates or reopens the cluster in options.Directory, and returns once it serves.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	cluster, err := startUndescribed(ctx, options)
	if err != nil {
		return nil, err
	}
	if err := cluster.writeDescription(); err != nil {
		cluster.Stop()
		return nil, err
	}
	return cluster, nil
}

func (c *Cluster) writeDescription() error {
	return writeJSON(c.getPath(DescriptionFileName), c.Description)
}

// startUndescribed is Start without the file that tells clients that the cluster is ready.
func startUndescribed(ctx context.Context, options Options) (_ *Cluster, err error) {
	if options.Directory, err = filepath.Abs(options.Directory); err != nil {
		return nil, err
	}
	cluster := &Cluster{Directory: options.Directory}
	if cluster.lock, err = lockDirectory(options.Directory); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			_ = cluster.lock.Close()
		}
	}()
	nodes, err := openLayout(options)
	if err != nil {
		return nil, err
	}
	if err := cluster.prepareDirectory(options, nodes); err != nil {
		return nil, err
	}
	if cluster.Admin, err = ConnectAdmin(options.Directory); err != nil {
		return nil, err
	}
	if options.IsTemporary {
		cluster.tmpfsDirectory = MakeTmpfsDirectory()
	}
	if err := cluster.startCluster(ctx, options, nodes); err != nil {
		cluster.Stop()
		return nil, err
	}
	return cluster, nil
}

func (c *Cluster) prepareDirectory(options Options, nodes *layout) error {
	if err := checkPorts(nodes); err != nil {
		return err
	}
	if err := os.MkdirAll(c.getPath("logs"), 0o700); err != nil {
		return err
	}
	if err := os.RemoveAll(c.getPath(DescriptionFileName)); err != nil {
		return err
	}
	if _, err := os.Stat(c.getPath(secretFileName)); errors.Is(err, fs.ErrNotExist) {
		if err := writeFile(c.getPath(secretFileName), []byte(rand.Text()+rand.Text()+"\n")); err != nil {
			return err
		}
	}
	if options.UsesTLS {
		if err := createCertificates(c.Directory); err != nil {
			return err
		}
		c.CAFile = c.getPath(caFileName)
	}
	return writeJSON(c.getPath(layoutFileName), nodes)
}

func (c *Cluster) getPath(elements ...string) string {
	return filepath.Join(append([]string{c.Directory}, elements...)...)
}

func (c *Cluster) describeNode(options Options, nodes *layout, index int) *Node {
	name, role := nodes.Nodes[index].Name, nodes.Nodes[index].getRole()
	node := &Node{Name: name, Role: role, DataDirectory: c.getPath(name), AdminURL: "http://" + nodes.getAddress(index, adminPortOffset),
		LogFile: c.getPath("logs", name+".log"), environment: slices.Clone(options.Environment)}
	node.Arguments = []string{options.Executable, role, "--name", name, "--data-dir", node.DataDirectory,
		"--listen", nodes.getAddress(index, internalPortOffset), "--admin-listen", nodes.getAddress(index, adminPortOffset),
		"--join", strings.Join(nodes.getJoinAddresses(), ","), "--secret-file", c.getPath(secretFileName),
		// If every node may use every core, their idle threads spin and their batches shrink.
		"--cores", strconv.Itoa(min(runtime.GOMAXPROCS(0), max(minNodeCoreCount, runtime.GOMAXPROCS(0)/3)))}
	if addresses := nodes.getAddressMap(); len(addresses) > 0 {
		node.Arguments = append(node.Arguments, "--advertise", nodes.Nodes[index].AdvertisedAddress)
		for _, advertised := range slices.Sorted(maps.Keys(addresses)) {
			node.Arguments = append(node.Arguments, "--address-map", advertised+"="+addresses[advertised])
		}
	}
	if role == roleMetadata && c.tmpfsDirectory != "" {
		node.environment = append(node.environment, TmpfsVariable+"="+c.tmpfsDirectory)
	}
	if role == roleStorage {
		scheme, address := "http://", nodes.getAddress(index, s3PortOffset)
		node.StateDirectory = c.getPath(name + ".state")
		node.Arguments = append(node.Arguments, "--s3-listen", address, "--domain", "localhost", "--state-dir", node.StateDirectory)
		if options.UsesTLS {
			scheme = "https://"
			node.Arguments = append(node.Arguments, "--tls-cert", c.getPath(certificateFileName), "--tls-key", c.getPath(keyFileName))
		}
		c.Endpoints = append(c.Endpoints, scheme+address)
	}
	return node
}

func (c *Cluster) startCluster(ctx context.Context, options Options, nodes *layout) error {
	ctx, cancelTimeout := context.WithTimeoutCause(ctx, startupTimeout, fmt.Errorf("cluster did not start within %s; see %s", startupTimeout, c.getPath("logs")))
	defer cancelTimeout()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for index := range nodes.Nodes {
		node := c.describeNode(options, nodes, index)
		if err := node.Start(); err != nil {
			return err
		}
		c.Nodes = append(c.Nodes, node)
		go func(exited <-chan struct{}) {
			select {
			case <-exited:
				cancel(fmt.Errorf("node %s exited during startup: %s", node.Name, node.readLogTail()))
			case <-ctx.Done():
			}
		}(node.exited)
	}
	slices.SortStableFunc(c.Nodes, func(left, right *Node) int { return strings.Compare(left.Role, right.Role) })
	err := c.configureCluster(ctx, options, nodes)
	if err == nil {
		err = c.waitUntilServing(ctx)
	}
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

func (c *Cluster) configureCluster(ctx context.Context, options Options, nodes *layout) error {
	if nodes.AccessKey == "" {
		settings := systemstate.GetDefaultSettings()
		options.ChangeSettings(settings)
		_, rootKey, err := c.Admin.InitializeCluster(ctx, settings)
		if err != nil {
			return err
		}
		nodes.AccessKey, nodes.SecretKey = rootKey.GetId(), rootKey.GetSecret()
		if err := writeJSON(c.getPath(layoutFileName), nodes); err != nil {
			return err
		}
	}
	settings, err := c.Admin.UpdateSettingsAtStart(ctx, options.ChangeSettings)
	c.Region, c.AccessKey, c.SecretKey = settings.GetRegion(), nodes.AccessKey, nodes.SecretKey
	return err
}

func (c *Cluster) waitUntilServing(ctx context.Context) error {
	if status, err := admin.GetStatus(ctx, c.Admin.Metadata); err == nil && status.AwaitsMigration() {
		c.AwaitsMigration = true
		return c.waitForHeartbeats(ctx)
	}
	for _, node := range c.Nodes {
		if err := node.WaitUntilReady(ctx); err != nil {
			return err
		}
	}
	healthContext, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	_ = waitUntil(healthContext, func() bool {
		status, err := admin.GetStatus(healthContext, c.Admin.Metadata)
		return err == nil && status.Healthy && status.Cluster.Volumes.GetOpenCount() > 0
	})
	return context.Cause(ctx)
}

func (c *Cluster) waitForHeartbeats(ctx context.Context) error {
	return waitUntil(ctx, func() bool {
		status, err := admin.GetStatus(ctx, c.Admin.Metadata)
		return err == nil && !slices.ContainsFunc(c.Nodes, func(node *Node) bool {
			listed, _ := status.GetNode(node.Name)
			return !listed.Live
		})
	})
}

// Stop ends the node processes that this Cluster started: storage nodes first, so that their
// requests can finish.
func (c *Cluster) Stop() {
	c.Admin.Close()
	for _, role := range []string{roleStorage, roleMetadata} {
		stopNodes(slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return node.Role != role }))
	}
	_, _ = os.RemoveAll(c.tmpfsDirectory), c.lock.Close()
}

func waitUntil(ctx context.Context, condition func() bool) error {
	for !condition() {
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// WaitUntilReady polls the node's readiness probe.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.AdminURL+"/health/ready", nil)
	if err != nil {
		return err
	}
	request.Close = true
	return waitUntil(ctx, func() bool {
		response, err := http.DefaultClient.Do(request)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
}
