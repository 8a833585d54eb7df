package controller

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

// fakeGrantors are the storage nodes of a testCluster. The keys of both maps are addresses.
type fakeGrantors struct{ silentGrantors, destroyedGrantors sync.Map }

func (g *fakeGrantors) grantLease(_ context.Context, address string, _ *pb.TierLeaseRequest) (*pb.TierLease, error) {
	if _, isSilent := g.silentGrantors.Load(address); isSilent {
		return nil, errors.New("the node is partitioned")
	}
	return &pb.TierLease{}, nil
}

func (g *fakeGrantors) listDestroyedAddresses() (addresses []string) {
	for address := range g.destroyedGrantors.Range {
		addresses = append(addresses, address.(string))
	}
	return addresses
}

func TestTierLeaseOutlastsAFailoverAndExpiresWithoutAQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		node := c.startStorageNode()
		checkAnswerAfter := func(delay time.Duration) error {
			time.Sleep(delay)
			return node.CheckAnswer(keys.MakeSystemKey(), 1, true)
		}
		registerNode := func() error {
			_, err := c.nodes[1].controller.HandleRequest(c.ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_Heartbeat{Heartbeat: &pb.Heartbeat{
				ClusterId: c.getStatus().ClusterId, Sequence: 1, Node: &pb.NodeReport{Name: "added", Address: "added:1", Role: pb.NodeRole_NODE_ROLE_STORAGE},
			}}})
			return err
		}
		require.NoError(t, checkAnswerAfter(time.Minute))
		c.silentGrantors.Store("storage:1", true)
		c.setLeader(1)
		require.NoError(t, checkAnswerAfter(witness.LeaseDuration/2))
		require.Error(t, checkAnswerAfter(witness.LeaseDuration/2))
		require.Equal(t, checkStorageQuorumLost, c.getStatus().Checks[0].Code)
		require.ErrorContains(t, registerNode(), "cannot change while these do not answer: storage:1")

		c.destroyedGrantors.Store("storage:1", true)
		require.NoError(t, registerNode())
		require.NoError(t, checkAnswerAfter(time.Second))
	})
}
