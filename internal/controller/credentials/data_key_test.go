package credentials

import (
	"context"
	"crypto/rand"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/term"
	"github.com/rangestore/rangestore/internal/keyring"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

// fakeCluster is a term whose system range holds only the wrapped key, and a storage node that reports it.
type fakeCluster struct {
	Term
	config     *pb.ClusterConfig
	node       *pb.NodeStatus
	archiveErr error
	manager    *KeyManager
}

func (*fakeCluster) GetContext() context.Context                 { return context.Background() }
func (c *fakeCluster) GetState() *term.State                     { return &term.State{Config: c.config} }
func (*fakeCluster) LogAudit(string, ...any)                     {}
func (*fakeCluster) WaitForDistribution(context.Context, uint64) {}

func (*fakeCluster) WaitForConfigExpiry(context.Context, uint64) error { return nil }
func (c *fakeCluster) ListNodes(...pb.NodeRole) []*pb.NodeStatus       { return []*pb.NodeStatus{c.node} }

func (c *fakeCluster) ProposeCommand(command *pb.SystemCommand) (*pb.SystemResult, error) {
	wrapped := command.GetReplaceWrappedKey()
	if command.RequiredVersion != clusterversion.Version5 ||
		!clusterkey.IsSuperseded(c.config.WrappedClusterKey, wrapped) {
		return nil, object.Conflict
	}
	c.config.WrappedClusterKey = wrapped
	return &pb.SystemResult{State: &pb.SystemState{}}, nil
}

// newRotatedCluster returns a cluster whose secret has just been rotated.
func newRotatedCluster(t *testing.T) *fakeCluster {
	credentials, err := rpc.NewCredentials([]byte(rand.Text()))
	require.NoError(t, err)
	secret := credentials.GetSecret()
	wrapped, err := secret.RewrapKey(secret.CreateUnsaltedKey(), secret)
	require.NoError(t, err)
	c := &fakeCluster{config: &pb.ClusterConfig{ClusterVersion: clusterversion.Version5, WrappedClusterKey: wrapped}}
	c.manager = New(Options{
		Term: c, Nodes: c, ConfigWaiter: c,
		Keyring:           keyring.New(keyring.Options{Credentials: credentials, Logger: slog.New(slog.DiscardHandler)}),
		WaitUntilArchived: func(context.Context, *pb.RangeDescriptor) error { return c.archiveErr },
	})
	require.NoError(t, c.manager.keyring.CheckKey(wrapped))
	return c
}

// removeObstacles makes the node report the present key, and the archive current.
func (c *fakeCluster) removeObstacles() {
	report := &pb.SecretReport{KeyDigest: clusterkey.ComputeDigest(c.config.WrappedClusterKey)}
	c.node = &pb.NodeStatus{
		IsLive: true, HasReported: true, Report: &pb.NodeReport{Role: pb.NodeRole_NODE_ROLE_STORAGE, Secret: report},
	}
	c.archiveErr, c.config.ClusterVersion = nil, clusterversion.Version5
}

func (c *fakeCluster) getKeyState() clusterkey.DataKeyState {
	return clusterkey.DescribeDataKeys(c.config.WrappedClusterKey).GetState()
}

func TestEachStepWaitsUntilThePreviousKeyIsSyncedAndArchived(t *testing.T) {
	c := newRotatedCluster(t)
	obstacles := map[string]func(){
		"cluster version 4":    func() { c.config.ClusterVersion = clusterversion.Version4 },
		"stalled archive":      func() { c.archiveErr = object.ServiceUnavailable },
		"absent node":          func() { c.node.IsLive = false },
		"no report yet":        func() { c.node.HasReported = false },
		"another key":          func() { c.node.Report.Secret.KeyDigest++ },
		"disk without the key": func() { c.node.Report.Secret.HasSupersededKey = true },
	}
	for _, expected := range []clusterkey.DataKeyState{clusterkey.DataKeyOutdated, clusterkey.DataKeyPending} {
		for name, addObstacle := range obstacles {
			c.removeObstacles()
			addObstacle()
			require.ErrorIs(t, c.manager.advanceDataKey(), c.archiveErr)
			require.Equal(t, expected, c.getKeyState(), name)
			require.Zero(t, c.manager.keyring.GetKey().GetActiveIndex())
		}
		c.removeObstacles()
		require.NoError(t, c.manager.advanceDataKey())
	}
	c.removeObstacles()
	require.NoError(t, c.manager.advanceDataKey())
	require.Equal(t, clusterkey.DataKeyList{Count: 2, ActiveIndex: 1},
		clusterkey.DescribeDataKeys(c.config.WrappedClusterKey))
	require.EqualValues(t, 1, c.manager.keyring.GetKey().GetActiveIndex())
}

func TestOnlyTheOperatorSkipsAnAbsentNode(t *testing.T) {
	c := newRotatedCluster(t)
	request := &pb.RotateSecret{SecretId: rpc.ComputeSecretID(c.manager.keyring.GetSecret()), SkipsAbsentNodes: true}
	require.NoError(t, c.manager.RotateSecret(t.Context(), request, c.config))
	c.removeObstacles()
	c.node.Report.Secret.HasSupersededKey = true
	require.NoError(t, c.manager.advanceDataKey())
	require.Equal(t, clusterkey.DataKeyOutdated, c.getKeyState(), "a live node is never skipped")
	c.node.IsLive = false
	require.NoError(t, c.manager.advanceDataKey())
	require.Equal(t, clusterkey.DataKeyPending, c.getKeyState())
}

func TestSystemRangeThatHasLostADataKeyGetsNoOtherOne(t *testing.T) {
	c := newRotatedCluster(t)
	newest, err := c.manager.keyring.GetSecret().AddDataKey(c.config.WrappedClusterKey)
	require.NoError(t, err)
	require.NoError(t, c.manager.keyring.CheckKey(newest))
	c.removeObstacles()
	require.NoError(t, c.manager.advanceDataKey())
	require.NoError(t, c.manager.RestoreWrappedKey())
	require.Equal(t, newest, c.config.WrappedClusterKey)
}
