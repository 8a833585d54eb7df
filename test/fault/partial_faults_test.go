//go:build linux

package fault

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/test/fault/cluster"
	"github.com/rangestore/rangestore/test/fault/workload"
)

// Raft notices none of these faults, so each lasts until writes have succeeded during it.
func TestPartialFaults(t *testing.T) {
	t.Parallel()
	s := startSmallCluster(t)
	manifest := workload.NewManifest(s.getWorkloadConfig(), 10)
	s.setUpWorkloads(manifest, workload.NewRegisters(s.getWorkloadConfig()))
	s.startLoad()
	partition := []fault{{"cut the storage nodes from", (*scenario).cutStorageLinks}}
	s.injectFaults(partition, func() *cluster.Node { return s.findLeader(manifest.GetBucket(), workload.ManifestKey) }, selectSize(1, 5), 0)
	s.injectFaults(partition, s.findController, selectSize(1, 5), 0)
	s.injectFaults([]fault{{"stall every log, and kill the controller, at first", (*scenario).stallLogs}}, s.findController, 1, 0)
	s.verifyAfterRestart()
}

func TestSingleLinksOfMetadataNodesFail(t *testing.T) {
	t.Parallel()
	s := startSmallCluster(t)
	storageNodes, controller := s.cluster.ListNodes(cluster.Storage), s.findController()
	waitForStatus := func(description string, isReached func(*cluster.Status) bool) {
		require.NoError(t, s.cluster.WaitUntil(func() error {
			status, err := s.cluster.GetStatus()
			if err == nil && !isReached(status) {
				err = fmt.Errorf("expected %s, got controller %s and checks %s", description, status.Controller, status.Checks)
			}
			return err
		}))
	}
	// The leaderships move to the metadata nodes that all storage nodes reach.
	s.cluster.Network.Partition([]*cluster.Node{controller}, storageNodes[:1])
	waitForStatus("another controller and a warning", func(status *cluster.Status) bool {
		return status.Controller != controller.Name && status.Healthy && storageNodes[0].IsReady() &&
			bytes.Contains(status.Checks, []byte(storageNodes[0].Name+" cannot reach it"))
	})
	s.cluster.Network.RemovePartitions()
	waitForStatus("no warning", func(status *cluster.Status) bool { return !bytes.Contains(status.Checks, []byte("nodes_unreachable")) })
	require.NoError(t, s.cluster.WaitUntilHealthy())
}

func (s *scenario) findController() (controller *cluster.Node) {
	require.NoError(s, s.cluster.WaitUntil(func() error {
		status, err := s.cluster.GetStatus()
		if err != nil {
			return err
		}
		for _, controller = range s.cluster.ListNodes(cluster.Metadata) {
			if controller.Name == status.Controller {
				return nil
			}
		}
		return fmt.Errorf("the status names the controller %q, expected a metadata node", status.Controller)
	}))
	return controller
}

// cutStorageLinks leaves a metadata node connected to its peers only.
func (s *scenario) cutStorageLinks(node *cluster.Node) {
	s.cluster.Network.Partition([]*cluster.Node{node}, s.cluster.ListNodes(cluster.Storage))
	// This outlasts the gateways' copies of the access keys.
	s.holdFault()
	s.holdFault()
	s.waitForWrites()
	s.cluster.Network.RemovePartitions()
}

// stallLogs restarts all nodes with a log that accepts no record, and kills the controller. The nodes log again from their next start.
func (s *scenario) stallLogs(*cluster.Node) {
	nodes := s.cluster.ListNodes()
	for _, node := range nodes {
		node.HasStalledLog = true
	}
	s.restartAllNodes()
	for _, node := range nodes {
		node.HasStalledLog = false
	}
	require.NoError(s, s.cluster.WaitUntilHealthy())
	controller := s.findController()
	cluster.Kill(controller)
	s.holdFault()
	s.waitForWrites()
	s.startNodes(controller)
}
