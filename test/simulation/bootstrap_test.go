package simulation

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
)

// All metadata nodes restart with their usual options and without their disks. A cluster that they
// formed would reference no chunk, so they must form none and refuse `init`, and the one that an undetectably
// mistaken `init` creates must get no storage node. With the disks back, every version is intact.
func TestEmptyMetadataNodesReclaimNothing(t *testing.T) {
	t.Parallel()
	s := startSimulation(t, 1)
	s.startLoad()
	s.waitForWrites()
	s.stopLoad()
	s.stopMachines(s.metadataMachines...)
	var disks []disk
	for _, m := range s.metadataMachines {
		disks, m.disk = append(disks, m.disk), newDisk(true)
	}
	s.startMachines(s.metadataMachines...)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := admin.GetStatus(ctx, s.admin.Metadata)
	require.Error(t, err, "a cluster exists without init")

	require.NoError(t, s.admin.WaitForContacts(t.Context()))
	_, _, err = s.admin.InitializeCluster(t.Context(), nil)
	require.ErrorContains(t, err, "a cluster exists")

	// Only an `init` that can see no node of the first cluster creates a second one.
	originalAdmin := s.admin
	s.network.blockLinks(s.storageMachines, s.metadataMachines)
	s.stopMachines(s.metadataMachines...)
	s.startMachines(s.metadataMachines...)
	s.initializeCluster()
	// One storage node meets the second cluster at startup, and the others while they run.
	s.network.unblockLinks()
	s.stopMachines(s.storageMachines[0])
	s.startMachines(s.storageMachines[0])
	time.Sleep(2 * commitFloor)
	var status *admin.Status
	s.waitUntil(func() (err error) {
		if status, err = s.getStatus(); err != nil {
			return err
		}
		if !slices.ContainsFunc(status.Checks, func(check admin.Check) bool { return check.Code == "foreign_cluster" }) {
			return fmt.Errorf("the checks do not name the first cluster: %+v", status.Checks)
		}
		return nil
	})
	require.False(t, status.Healthy)
	for _, node := range status.Nodes {
		require.Equal(t, "metadata", node.Role, "node %s has joined the new cluster", node.Name)
	}

	s.admin = originalAdmin
	s.stopMachines(s.metadataMachines...)
	for index, m := range s.metadataMachines {
		m.disk = disks[index]
	}
	s.startMachines(s.metadataMachines...)
	s.verifyAfterPowerLoss()
}
