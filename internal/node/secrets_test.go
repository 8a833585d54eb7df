package node_test

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keyring"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

func TestNodesThatMissedARotationReturnWithoutTheJoinNodes(t *testing.T) {
	t.Parallel()
	c, client := startDiscoveryCluster(t, joinNodeCount)
	absentNodes := []*discoveryNode{c.storage, c.metadata[0]}
	for _, absent := range absentNodes {
		require.Eventually(t, func() bool {
			contacts, _ := os.ReadFile(filepath.Join(absent.directory, "contacts"))
			_, err := os.Stat(filepath.Join(absent.directory, "cluster-key"))
			return err == nil && strings.Contains(string(contacts), c.metadata[1].address)
		}, discoveryTimeout, 50*time.Millisecond)
	}
	// If the other storage nodes have registered late, c.storage is the only witness until the set has changed.
	require.Eventually(t, func() bool {
		response, _ := client.Metadata.CallController(t.Context(),
			&pb.ControlRequest{Operation: &pb.ControlRequest_ListWitnesses{ListWitnesses: witness.MaxCount}})
		return len(response.GetWitnesses().GetSet().GetMembers()) == 3
	}, discoveryTimeout, 50*time.Millisecond)
	c.stopNodes(absentNodes...)

	c.secret = []byte(rand.Text() + rand.Text())
	require.NoError(t, os.WriteFile(c.secretPath+keyring.NewFileSuffix, c.secret, 0o600))
	secretID, err := keyring.AddNewSecret(client.Credentials, c.secretPath)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		return client.RotateSecret(t.Context(), &pb.RotateSecret{SecretId: secretID, SkipsAbsentNodes: true}) == nil
	}, discoveryTimeout, 50*time.Millisecond)

	c.joinAddresses = []string{c.metadata[0].address}
	c.startNodes(absentNodes...)
	c.waitForHeartbeats(client)
}
