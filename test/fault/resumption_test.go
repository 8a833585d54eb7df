//go:build linux

package fault

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/test/fault/cluster"
	"github.com/rangestore/rangestore/test/release"
)

// startUpgradeForResumption returns a cluster under load whose nodes all run this release, and that is not finalized.
func startUpgradeForResumption(t *testing.T, metadataCount int) upgradeScenario {
	if !*isLongRun {
		t.Skip("requires -long")
	}
	t.Parallel()
	s := startUpgradeScenario(t, cluster.Options{MetadataCount: metadataCount, StorageCount: 5},
		release.BuildExecutable(t, release.Version4), 4)
	for _, node := range s.cluster.ListNodes() {
		node.SetBinary(*binaryPath)
	}
	s.restartAllNodes()
	s.waitForHealthAndWrites()
	return s
}

func (s *scenario) startNodesExcept(absent ...*cluster.Node) {
	s.logEvent("start all nodes but %v", absent)
	s.startNodes(slices.DeleteFunc(s.cluster.ListNodes(), func(node *cluster.Node) bool { return slices.Contains(absent, node) })...)
}

// A minority of the other metadata nodes returns with old disks. SIGKILL drops no unsynced write; package simulation does.
func TestPowerLossWithDeadNodes(t *testing.T) {
	if !*isLongRun {
		t.Skip("requires -long")
	}
	t.Parallel()
	const maxOutage = 30 * time.Second
	for replicaCount, metadataCount := range map[int]int{3: 3, 5: 7} {
		t.Run(fmt.Sprintf("replicas=%d", replicaCount), func(t *testing.T) {
			s := startScenario(t, cluster.Options{MetadataCount: metadataCount, StorageCount: 5, GatewayCount: 2})
			s.startMixedLoad()
			restored := s.selectNodes(cluster.Metadata, replicaCount/2)
			for _, node := range restored {
				node.Pause()
				require.NoError(t, node.SaveDiskImage())
				node.Resume()
			}
			s.holdFault()
			s.waitForWrites()
			require.NoError(t, s.cluster.CutPower())
			for _, node := range restored {
				require.NoError(t, node.RestoreDiskImage())
			}
			startedAt := time.Now()
			s.startNodesExcept(s.selectNodes(cluster.Metadata, 1, restored...)[0], s.selectNodes(cluster.Storage, 1)[0])
			s.waitForWrites()
			s.logEvent("every workload writes after %v", time.Since(startedAt).Round(time.Millisecond))
			require.Less(t, time.Since(startedAt), maxOutage, "time until every workload writes")
			s.stopLoad()
			for _, current := range s.workloads {
				require.NoError(t, current.Verify(), "workload %s", current.GetName())
			}
		})
	}
}

// No range has a write after the finalization, so each has to enable wide quorums by itself.
func TestIdleRangesResumeAfterTheFinalization(t *testing.T) {
	s := startUpgradeForResumption(t, 3)
	s.stopLoad()
	time.Sleep(5 * time.Second)
	_, err := s.cluster.RunCommand(s.Context(), "upgrade", "finalize")
	require.NoError(t, err)
	require.NoError(t, s.cluster.WaitUntilHealthy())
	time.Sleep(5 * time.Second)

	require.NoError(t, s.cluster.CutPower())
	s.startNodesExcept(s.selectNodes(cluster.Metadata, 1)[0], s.selectNodes(cluster.Storage, 1)[0])
	for _, current := range s.workloads {
		require.NoError(t, current.Verify(), "workload %s", current.GetName())
	}
	s.logEvent("verified without the absent nodes")
}

// The power fails within 2 s of the finalization, at times with a minority cut off. A minority then returns with images from before it, and
// another node is late. A range may wait for that one, but loses nothing. The later rounds repeat this at cluster version 5.
func TestPowerLossesAroundTheFinalization(t *testing.T) {
	for replicaCount, metadataCount := range map[int]int{3: 3, 5: 7} {
		t.Run(fmt.Sprintf("replicas=%d", replicaCount), func(t *testing.T) {
			s := startUpgradeForResumption(t, metadataCount)
			for range 4 {
				s.cutPowerDuringFinalization(s.selectNodes(cluster.Metadata, replicaCount/2))
			}
			s.verifyAfterRestart()
		})
	}
}

func (s upgradeScenario) cutPowerDuringFinalization(restored []*cluster.Node) {
	for _, node := range restored {
		node.Pause()
		require.NoError(s, node.SaveDiskImage())
		node.Resume()
	}
	s.waitForHealthAndWrites()
	// The command does nothing once the cluster has the version.
	_, err := s.cluster.RunCommand(s.Context(), "upgrade", "finalize")
	require.NoError(s, err)
	isolated := s.selectNodes(cluster.Metadata, s.random.IntN(len(restored)+1), restored...)
	s.cluster.Network.Partition(isolated, s.cluster.ListNodes(cluster.Metadata))
	time.Sleep(time.Duration(s.random.Int64N(int64(2 * time.Second))))
	s.logEvent("cut the power with %v isolated, and restore %v", isolated, restored)
	require.NoError(s, s.cluster.CutPower())
	s.cluster.Network.RemovePartitions()
	for _, node := range restored {
		require.NoError(s, node.RestoreDiskImage())
	}
	absent := s.selectNodes(cluster.Metadata, 1, restored...)
	s.startNodesExcept(absent...)
	time.Sleep(8 * time.Second)
	s.logEvent("a gateway is ready without the absent node: %t", slices.ContainsFunc(s.cluster.ListNodes(cluster.Storage), (*cluster.Node).IsReady))
	s.startNodes(absent...)
	s.waitForHealthAndWrites()
}
