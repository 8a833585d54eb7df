package controller

import (
	"crypto/rand"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/keyring"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
)

func TestSystemRangeFromBeforeARotationGetsTheKeyOfAnotherNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// A closed connection ends its goroutine after a backoff.
		t.Cleanup(func() { time.Sleep(time.Second) })
		c, network := newTestCluster(t), &rpctest.MemoryNetwork{}
		newSecret, err := clusterkey.ParseSecret([]byte(rand.Text()))
		require.NoError(t, err)
		startKeyring := func(node *testNode) *keyring.Keyring {
			endpoint := network.StartEndpoint(t, node.report.Address)
			require.NoError(t, endpoint.Credentials.SetSecrets(newSecret))
			started := keyring.New(keyring.Options{Credentials: endpoint.Credentials, Client: endpoint.Client, Logger: c.logger})
			started.ServeKeys(endpoint.Server)
			return started
		}
		former := c.nodes[0].controller.keyring
		expected, err := former.GetSecret().RewrapKey(former.GetWrappedKey(), newSecret)
		require.NoError(t, err)
		require.NoError(t, startKeyring(c.nodes[2]).CheckKey(expected))
		c.nodes[1].controller.keyring = startKeyring(c.nodes[1])
		c.setLeader(1)
		time.Sleep(10 * time.Second)

		result, err := c.querySystem(c.ctx, keys.MakeSystemKey(),
			&pb.SystemQuery{Operation: &pb.SystemQuery_GetWrappedClusterKey{GetWrappedClusterKey: &pb.Empty{}}})
		require.NoError(t, err)
		require.Equal(t, expected, result.State.WrappedClusterKey)
		c.createBucket(1)
	})
}

func TestRotationThatCommitsAfterItsCancellationIsReverted(t *testing.T) {
	for _, hasRetiredNode := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			t.Cleanup(func() { time.Sleep(time.Second) })
			c, network := newTestCluster(t), &rpctest.MemoryNetwork{}
			former := c.nodes[0].controller.keyring
			oldSecret, oldKey := former.GetSecret(), former.GetWrappedKey()
			newSecret, err := clusterkey.ParseSecret([]byte(rand.Text()))
			require.NoError(t, err)
			rotated, err := oldSecret.RewrapKey(oldKey, newSecret)
			require.NoError(t, err)
			_, err = c.nodes[0].controller.current.Load().term.ProposeCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_ReplaceWrappedKey{ReplaceWrappedKey: rotated}})
			require.NoError(t, err)

			endpoint := network.StartEndpoint(t, c.nodes[1].report.Address)
			require.NoError(t, endpoint.Credentials.SetSecrets(oldSecret))
			c.nodes[1].controller.keyring = keyring.New(keyring.Options{Credentials: endpoint.Credentials, Client: endpoint.Client, Logger: c.logger})
			require.NoError(t, c.nodes[1].controller.keyring.CheckKey(oldKey))
			if hasRetiredNode {
				require.NoError(t, network.StartEndpoint(t, c.nodes[2].report.Address).Credentials.SetSecrets(newSecret))
			}
			c.setLeader(1)
			time.Sleep(2 * time.Second)

			result, err := c.querySystem(c.ctx, keys.MakeSystemKey(),
				&pb.SystemQuery{Operation: &pb.SystemQuery_GetWrappedClusterKey{GetWrappedClusterKey: &pb.Empty{}}})
			require.NoError(t, err)
			if hasRetiredNode {
				require.Equal(t, rotated, result.State.WrappedClusterKey)
				return
			}
			_, err = oldSecret.UnwrapKey(result.State.WrappedClusterKey)
			require.NoError(t, err)
			c.createBucket(1)
		})
	}
}

func TestControllerKnowsTheRotatedKeyAtTheCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		current := c.nodes[0].controller.current.Load()
		secret := current.keyring.GetSecret()
		rotated, err := secret.RewrapKey(current.keyring.GetWrappedKey(), secret)
		require.NoError(t, err)
		require.NoError(t, current.keys.ReplaceWrappedKey(c.ctx, rotated, "cluster secret rotated"))
		require.Equal(t, rotated, current.keyring.GetWrappedKey())
	})
}
