// Package cluster runs rangestore processes on loopback and injects faults
// into them. It uses only the command line, signals, files and sockets, needs
// no privileges but for Options.StorageDiskSize, and requires Linux for /proc.
package cluster

import (
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
)

// Ports come from below the ephemeral range, so that no outgoing connection
// takes the port of a stopped node. A listener on a block's first port reserves the block.
const (
	firstPort      = 16000
	portBlockSize  = 100
	portBlockCount = 40
)

// Role is the rangestore subcommand of a node.
type Role string

// The node roles.
const (
	Metadata Role = "metadata"
	Storage  Role = "storage"
	Gateway  Role = "gateway"
)

// Options configures a cluster.
type Options struct {
	Binary, Directory                         string
	MetadataCount, StorageCount, GatewayCount int
	// RackCount, unless 0, spreads the metadata and storage nodes over the failure domains rack-0, rack-1 and so on.
	RackCount int
	// StorageDiskSize, unless 0, gives each storage node a tmpfs of that many bytes. It needs the right to mount.
	StorageDiskSize int64
	// InitFlags are passed to rangestore init.
	InitFlags []string
	// SkipsProxies lets the nodes reach each other directly, for measurements. The Network then has no effect.
	SkipsProxies bool
	// Logf receives the cause of each wait that lasts for several seconds.
	Logf func(format string, arguments ...any)
}

// Credentials is the output of rangestore init and rangestore key create.
type Credentials struct {
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
	Region    string `json:"region"`
}

// Cluster is a set of node processes whose internal traffic passes through a Network.
type Cluster struct {
	Network      *Network
	Credentials  Credentials
	options      Options
	nodes        []*Node
	reservations []net.Listener
	// addedCounts counts the nodes of each role, also the removed ones.
	addedCounts map[Role]int
	lastPort    int
	joinFlags   []string
	// tmpfsDirectory holds the marks of the metadata nodes until Close.
	tmpfsDirectory string
	mountPoints    []string
}

// Start starts and initializes a cluster. The caller must call Close, also after an error.
func (c *Cluster) Start(options Options) error {
	c.options, c.addedCounts = options, map[Role]int{}
	c.tmpfsDirectory, _ = os.MkdirTemp("/dev/shm", "rangestore-") // Without one, the nodes use their default.
	if err := c.reservePorts(); err != nil {
		return err
	}
	c.addNodes(Metadata, options.MetadataCount)
	c.addNodes(Storage, options.StorageCount)
	c.addNodes(Gateway, options.GatewayCount)
	secretFile := filepath.Join(options.Directory, "secret")
	c.joinFlags = []string{"--join", c.formatJoinList(), "--secret-file", secretFile}
	if err := os.WriteFile(secretFile, []byte(rand.Text()), 0o600); err != nil {
		return err
	}
	c.Network = newNetwork()
	for _, node := range c.nodes {
		if options.SkipsProxies {
			continue
		}
		if err := c.Network.startProxy(node); err != nil {
			return err
		}
	}
	for _, node := range c.nodes {
		node.arguments = append(node.arguments, c.joinFlags...)
		if err := errors.Join(node.SetClockOffset(0), c.mountDisk(node), node.Start()); err != nil {
			return err
		}
	}
	if err := c.queryJSON(&c.Credentials, append([]string{"init"}, options.InitFlags...)...); err != nil {
		return err
	}
	return c.WaitUntilHealthy()
}

func (c *Cluster) reservePorts() (err error) {
	for _, block := range mathrand.Perm(portBlockCount) {
		c.lastPort = firstPort + block*portBlockSize - 1
		var reservation net.Listener
		if reservation, err = net.Listen("tcp", c.allocateAddress()); err == nil {
			c.reservations = append(c.reservations, reservation)
			return nil
		}
	}
	return fmt.Errorf("reserve one of %d port blocks from port %d: %w", portBlockCount, firstPort, err)
}

func (c *Cluster) allocateAddress() string {
	c.lastPort++
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(c.lastPort))
}

func (c *Cluster) addNodes(role Role, count int) {
	for index := range count {
		if node := c.addNode(role); role != Gateway && c.options.RackCount > 0 {
			node.FailureDomain = fmt.Sprint("rack-", index%c.options.RackCount)
		}
	}
}

func (c *Cluster) addNode(role Role) *Node {
	name := fmt.Sprintf("%s-%d", role, c.addedCounts[role])
	c.addedCounts[role]++
	node := &Node{Name: name, Role: role, binary: c.options.Binary, pathPrefix: filepath.Join(c.options.Directory, name),
		listenAddress: c.allocateAddress(), proxyAddress: c.allocateAddress(), adminAddress: c.allocateAddress()}
	if c.options.SkipsProxies {
		node.proxyAddress = node.listenAddress
	}
	node.arguments = []string{string(role), "--name", name, "--admin-listen", node.adminAddress, "--test-clock-offset-file", node.getClockFile()}
	if role != Gateway {
		node.arguments = append(node.arguments, "--listen", node.listenAddress, "--advertise", node.proxyAddress, "--data-dir", node.getDataDirectory())
	}
	if role == Storage {
		// So the faults that erase, restore or corrupt a disk also reach the witness state.
		node.arguments = append(node.arguments, "--state-dir", node.getStateDirectory())
	}
	if role == Metadata {
		node.environment = []string{"RANGESTORE_TMPFS_DIR=" + c.tmpfsDirectory}
	} else {
		node.s3Address = c.allocateAddress()
		node.arguments = append(node.arguments, "--s3-listen", node.s3Address)
	}
	c.nodes = append(c.nodes, node)
	return node
}

func (c *Cluster) mountDisk(node *Node) error {
	if node.Role != Storage || c.options.StorageDiskSize == 0 {
		return nil
	}
	directory := node.getDataDirectory()
	c.mountPoints = append(c.mountPoints, directory)
	return errors.Join(os.Mkdir(directory, 0o700), syscall.Mount("disk", directory, "tmpfs", 0, fmt.Sprint("size=", c.options.StorageDiskSize)))
}

// GetJoinFlags returns the flags with which a command finds the cluster.
func (c *Cluster) GetJoinFlags() []string { return c.joinFlags }

// ListNodes returns the nodes with one of roles, or all nodes if none is given.
func (c *Cluster) ListNodes(roles ...Role) []*Node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node *Node) bool { return len(roles) > 0 && !slices.Contains(roles, node.Role) })
}

// ListEndpoints returns the S3 URLs of the gateway nodes, or of the storage nodes if there are none.
func (c *Cluster) ListEndpoints() (endpoints []string) {
	role := Gateway
	if c.options.GatewayCount == 0 {
		role = Storage
	}
	for _, node := range c.ListNodes(role) {
		endpoints = append(endpoints, "http://"+node.s3Address)
	}
	return endpoints
}

// CheckProcesses returns an error for each process that exited without being told to.
func (c *Cluster) CheckProcesses() (err error) {
	for _, node := range c.nodes {
		err = errors.Join(err, node.getCrashError())
	}
	return err
}

// Close kills all processes and releases the ports. Logs and data stay on disk.
func (c *Cluster) Close() {
	Kill(c.nodes...)
	_ = os.RemoveAll(c.tmpfsDirectory)
	for _, directory := range c.mountPoints {
		_ = syscall.Unmount(directory, syscall.MNT_DETACH) // The removal of the directory then fails.
	}
	if c.Network != nil {
		c.Network.closeProxies()
	}
	for _, reservation := range c.reservations {
		reservation.Close()
	}
}
