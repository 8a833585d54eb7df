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
	"github.com/rangestore/rangestore/internal/systemstate"
)

// A rotation commits after its cancellation, in a cluster with two data keys.
func TestRevertedRotationKeepsEveryDataKey(t *testing.T) {
	for _, hasMissedDataKey := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			t.Cleanup(func() { time.Sleep(time.Second) })
			c, network := newTestCluster(t), &rpctest.MemoryNetwork{}
			current := c.nodes[0].controller.current.Load()
			secret, original := current.keyring.GetSecret(), current.keyring.GetWrappedKey()
			rewrapKey := func(wrapped []byte) ([]byte, error) { return secret.RewrapKey(wrapped, secret) }
			for _, step := range []func([]byte) ([]byte, error){rewrapKey, secret.AddDataKey, secret.ActivateDataKey} {
				successor, err := step(current.keyring.GetWrappedKey())
				require.NoError(t, err)
				require.NoError(t, current.keys.ReplaceWrappedKey(c.ctx, successor, "wrapped key replaced"))
			}
			// The second data key seals this secret.
			agent := c.changeKey(&pb.AccessKeyChange{
				Change: &pb.AccessKeyChange_Create{Create: systemstate.NewAccessKey("agent")},
			})
			known := current.keyring.GetWrappedKey()
			discardedSecret, err := clusterkey.ParseSecret([]byte(rand.Text()))
			require.NoError(t, err)
			canceled, err := secret.RewrapKey(known, discardedSecret)
			require.NoError(t, err)
			require.NoError(t, current.keys.ReplaceWrappedKey(c.ctx, canceled, "cluster secret rotated"))

			if hasMissedDataKey {
				known = original
			}
			endpoint := network.StartEndpoint(t, c.nodes[1].report.Address)
			require.NoError(t, endpoint.Credentials.SetSecrets(secret))
			c.nodes[1].controller.keyring = keyring.New(keyring.Options{
				Credentials: endpoint.Credentials, Client: endpoint.Client, Logger: c.logger,
			})
			require.NoError(t, c.nodes[1].controller.keyring.CheckKey(known))
			c.setLeader(1)
			time.Sleep(2 * time.Second)

			query := &pb.SystemQuery_GetWrappedClusterKey{GetWrappedClusterKey: &pb.Empty{}}
			result, err := c.querySystem(c.ctx, keys.MakeSystemKey(), &pb.SystemQuery{Operation: query})
			require.NoError(t, err)
			if hasMissedDataKey {
				require.Equal(t, canceled, result.State.WrappedClusterKey)
				return
			}
			reverted, err := secret.UnwrapKey(result.State.WrappedClusterKey)
			require.NoError(t, err)
			require.EqualValues(t, 1, reverted.GetActiveIndex())
			gateway := c.startGateway("gateway", "gateway:1")
			time.Sleep(time.Second)
			found, err := gateway.getAccessKey(c.ctx, agent.Id)
			require.NoError(t, err)
			require.Equal(t, agent.Secret, found.Secret)
		})
	}
}
