package node_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/node"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

const (
	discoverySecret  = "b2ee67061719992f9a95893a61ef98284b8ca986"
	discoveryTimeout = 90 * time.Second
	joinNodeCount    = 3
)

type discoveryNode struct {
	name, address, adminAddress, s3Address, directory string
	role                                              pb.NodeRole
	running                                           *node.Node
}

// discoveryCluster runs in this process. Its first joinNodeCount metadata nodes are the join nodes.
type discoveryCluster struct {
	*testing.T
	metadata         []*discoveryNode
	storage, gateway *discoveryNode
	nodes            []*discoveryNode
	joinAddresses    []string
	secret           []byte
	secretPath       string
	// blockedAddress receives no request from any node.
	blockedAddress atomic.Value
}

func startDiscoveryCluster(t *testing.T, metadataCount int) (*discoveryCluster, *admin.Client) {
	basePort, releasePorts, err := devtest.ReservePorts()
	require.NoError(t, err)
	t.Cleanup(releasePorts)
	c := &discoveryCluster{T: t, secret: []byte(discoverySecret), secretPath: filepath.Join(t.TempDir(), "secret")}
	addNode := func(name string, role pb.NodeRole) *discoveryNode {
		getAddress := func(index int) string { return fmt.Sprint("127.0.0.1:", basePort+3*len(c.nodes)+index) }
		c.nodes = append(c.nodes, &discoveryNode{name: name, role: role, directory: t.TempDir(),
			address: getAddress(0), adminAddress: getAddress(1), s3Address: getAddress(2)})
		return c.nodes[len(c.nodes)-1]
	}
	for index := range metadataCount {
		c.metadata = append(c.metadata, addNode(fmt.Sprint("metadata-", index), pb.NodeRole_NODE_ROLE_METADATA))
	}
	c.storage, c.gateway = addNode("storage", pb.NodeRole_NODE_ROLE_STORAGE), addNode("gateway", pb.NodeRole_NODE_ROLE_GATEWAY)
	// With too few storage nodes, refused volume requests would go to the followers and refresh every cache.
	addNode("storage-1", pb.NodeRole_NODE_ROLE_STORAGE)
	addNode("storage-2", pb.NodeRole_NODE_ROLE_STORAGE)
	for _, joinNode := range c.metadata[:joinNodeCount] {
		c.joinAddresses = append(c.joinAddresses, joinNode.address)
	}
	t.Cleanup(func() { c.stopNodes(c.nodes...) })
	c.startNodes(c.nodes...)
	client := c.newAdminClient()
	_, _, err = client.InitializeCluster(t.Context(), nil)
	require.NoError(t, err)
	c.waitForHeartbeats(client)
	return c, client
}

func (c *discoveryCluster) newAdminClient() *admin.Client {
	client, err := admin.NewClient(c.secret, c.joinAddresses, nil)
	require.NoError(c, err)
	c.Cleanup(client.Close)
	return client
}

func (c *discoveryCluster) startNodes(nodes ...*discoveryNode) {
	for _, started := range nodes {
		options := node.Options{Name: started.name, ListenAddress: started.address, AdminAddress: started.adminAddress,
			JoinAddresses: c.joinAddresses, Secret: c.secret, SecretFile: c.secretPath, Clock: new(clock.Local),
			Logger: slog.New(slog.DiscardHandler),
			ChooseFault: func(address string, _ rpc.MethodID) rpc.Fault {
				return rpc.Fault{DropRequest: address == c.blockedAddress.Load()}
			}}
		gatewayOptions := node.GatewayOptions{S3Address: started.s3Address, BufferSize: 128 << 20}
		var err error
		switch started.role {
		case pb.NodeRole_NODE_ROLE_METADATA:
			started.running, err = node.StartMetadata(options, node.MetadataOptions{Directory: started.directory, CacheSize: 8 << 20})
		case pb.NodeRole_NODE_ROLE_STORAGE:
			storageOptions := node.StorageOptions{Directories: []string{started.directory}, StateDirectories: []string{started.directory}}
			started.running, err = node.StartStorage(options, storageOptions, gatewayOptions)
		default:
			options.ListenAddress = ""
			started.running, err = node.StartGateway(options, gatewayOptions)
		}
		require.NoError(c, err, started.name)
	}
}

func (c *discoveryCluster) stopNodes(nodes ...*discoveryNode) {
	for _, stopped := range nodes {
		if stopped.running != nil {
			require.NoError(c, stopped.running.Close(), stopped.name)
			stopped.running = nil
		}
	}
}

func (c *discoveryCluster) waitForStatus(client *admin.Client, description string, isExpected func(*pb.ClusterStatus) bool) {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), discoveryTimeout)
	defer cancel()
	for {
		status, err := admin.GetStatus(ctx, client.Metadata)
		if err == nil && isExpected(status.Cluster) {
			return
		}
		require.NoError(c, clock.WaitForDuration(ctx, 100*time.Millisecond), "%s: last error %v", description, err)
	}
}

// waitForHeartbeats waits until the current controller has had a heartbeat from every running process.
func (c *discoveryCluster) waitForHeartbeats(client *admin.Client) {
	c.Helper()
	c.waitForStatus(client, "heartbeats of all running nodes", func(status *pb.ClusterStatus) bool {
		return !slices.ContainsFunc(c.nodes, func(expected *discoveryNode) bool {
			return expected.running != nil && !slices.ContainsFunc(status.Nodes, func(reported *pb.NodeStatus) bool {
				return reported.HasReported && reported.IsLive && reported.Report.BootId == expected.running.GetBootID()
			})
		})
	})
}

func (c *discoveryCluster) decommissionNodes(client *admin.Client, nodes ...*discoveryNode) {
	for _, removed := range nodes {
		require.NoError(c, client.SetNodeState(c.Context(), removed.name, pb.NodeState_NODE_STATE_DECOMMISSIONING))
		c.waitForStatus(client, "decommission of "+removed.name, func(status *pb.ClusterStatus) bool {
			return slices.ContainsFunc(status.Nodes, func(reported *pb.NodeStatus) bool {
				return reported.Report.Name == removed.name && reported.State == pb.NodeState_NODE_STATE_DECOMMISSIONED && reported.Report.ReplicaCount == 0
			})
		})
	}
}

// waitForContactsFile returns the file's path once it lists none of the join nodes.
func (c *discoveryCluster) waitForContactsFile(owner *discoveryNode) string {
	path := filepath.Join(owner.directory, "contacts")
	require.Eventually(c, func() bool {
		content, err := os.ReadFile(path)
		return err == nil && !slices.ContainsFunc(c.joinAddresses, func(address string) bool { return strings.Contains(string(content), address) })
	}, discoveryTimeout, 50*time.Millisecond)
	return path
}

// A leader that keeps answering sends no redirect, so only heartbeat responses can tell of its new followers.
func TestControllerFailsAfterItsFollowersHaveMoved(t *testing.T) {
	t.Parallel()
	c, client := startDiscoveryCluster(t, 5)
	status, err := admin.GetStatus(t.Context(), client.Metadata)
	require.NoError(t, err)
	isController := func(candidate *discoveryNode) bool { return candidate.name == status.Controller }
	controller := c.metadata[slices.IndexFunc(c.metadata, isController)]
	c.decommissionNodes(client, slices.DeleteFunc(slices.Clone(c.metadata[:joinNodeCount]), isController)[:2]...)
	// Close alone would answer with redirects for a moment, which a crash does not.
	c.blockedAddress.Store(controller.address)
	time.Sleep(100 * time.Millisecond)
	c.stopNodes(controller)
	c.waitForHeartbeats(c.newAdminClient())
}

func TestNodesFindTheSystemRangeWithoutTheJoinNodes(t *testing.T) {
	t.Parallel()
	c, client := startDiscoveryCluster(t, 6)
	joinNodes, remainingNodes := c.metadata[:joinNodeCount], c.nodes[joinNodeCount:]
	c.decommissionNodes(client, joinNodes...)
	c.waitForHeartbeats(client)
	c.stopNodes(joinNodes...)

	t.Log("a storage node that no request reaches uses its contacts file")
	path := c.waitForContactsFile(c.storage)
	c.stopNodes(c.storage)
	c.blockedAddress.Store(c.storage.address)
	c.startNodes(c.storage)
	c.waitForHeartbeats(client)
	c.blockedAddress.Store("")

	t.Log("the controller contacts a storage node with a damaged file, and a gateway")
	c.stopNodes(c.storage, c.gateway)
	require.NoError(t, os.WriteFile(path, []byte("damaged"), 0o600))
	c.startNodes(c.storage, c.gateway)
	c.waitForHeartbeats(client)

	t.Log("all nodes restart without contacts files, as after an upgrade from format 1")
	for _, owner := range c.metadata[joinNodeCount:] {
		c.waitForContactsFile(owner)
	}
	c.stopNodes(remainingNodes...)
	for _, owner := range remainingNodes {
		require.NoError(t, os.RemoveAll(filepath.Join(owner.directory, "contacts")))
	}
	c.startNodes(remainingNodes...)
	c.waitForHeartbeats(client)

	t.Log("an erased join node, to which the controller sends nothing, leads a new command to the cluster")
	joinNodes[0].directory = t.TempDir()
	c.startNodes(joinNodes[0])
	c.waitForHeartbeats(c.newAdminClient())
}
