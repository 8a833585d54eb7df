//go:build linux

package fault

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/test/fault/cluster"
	"github.com/rangestore/rangestore/test/fault/workload"
	"github.com/rangestore/rangestore/test/release"
)

const latestClusterVersion = 6

// upgradeScenario begins with a cluster of an earlier release under load.
type upgradeScenario struct {
	*scenario
	predecessorPath    string
	predecessorVersion int
}

func startUpgradeScenario(t *testing.T, options cluster.Options, predecessorPath string, predecessorVersion int) upgradeScenario {
	options.Binary, options.InitFlags = predecessorPath, []string{"--range-max-size=1MiB"}
	s := upgradeScenario{startScenario(t, options), predecessorPath, predecessorVersion}
	s.startMixedLoad()
	// The commands of this release must work during the whole upgrade.
	s.cluster.SetBinary(*binaryPath)
	return s
}

func runUpgradeScenarios(t *testing.T, options cluster.Options, run func(upgradeScenario)) {
	release.RunForEachPredecessor(t, func(t *testing.T, executable string, version int) {
		run(startUpgradeScenario(t, options, executable, version))
	})
}

func (s *scenario) startMixedLoad() {
	config := s.getWorkloadConfig()
	uploadOptions := workload.UploadOptions{RatePerMinute: 1000, PartSize: partSize, LifecycleDay: lifecycleDay}
	s.setUpWorkloads(workload.NewManifest(config, 4), workload.NewListings(config, 2000), workload.NewLocks(config, true),
		workload.NewObjects(config, true), workload.NewUploads(config, uploadOptions))
	s.startLoad()
}

// installBinary restarts one node after the other, as the manual describes.
func (s upgradeScenario) installBinary(path string, nodes ...*cluster.Node) {
	for _, node := range nodes {
		require.NoError(s, s.cluster.WaitUntilSafeToStop(node))
		s.logEvent("restart %v with %s", node, path)
		node.SetBinary(path)
		s.restartGracefully(node)
		s.waitForHealthAndWrites()
	}
}

func (s upgradeScenario) waitForHealthAndWrites() {
	require.NoError(s, s.cluster.WaitUntilHealthy())
	s.waitForWrites()
}

func (s upgradeScenario) getClusterVersion() int {
	version, err := s.cluster.GetClusterVersion()
	require.NoError(s, err)
	return version
}

// finalizeAndVerify finalizes under load, and requires a definitive response to every request of the scenario.
func (s upgradeScenario) finalizeAndVerify() {
	require.Equal(s, s.predecessorVersion, s.getClusterVersion())
	s.logEvent("finalize")
	_, err := s.cluster.RunCommand(s.Context(), "upgrade", "finalize")
	require.NoError(s, err)
	require.Equal(s, latestClusterVersion, s.getClusterVersion())
	s.waitForHealthAndWrites()
	// The sweeper examines the chunks from before the finalization only after the commit floor has passed them.
	time.Sleep(commitFloor)
	s.verifyAfterRestart()
	for _, current := range s.workloads {
		assert.NoError(s, current.GetClient().GetError(), "workload %s", current.GetName())
	}
}

func TestUpgradeInTheDocumentedOrder(t *testing.T) {
	t.Parallel()
	runUpgradeScenarios(t, cluster.Options{MetadataCount: 3, StorageCount: 4}, func(s upgradeScenario) {
		s.installBinary(*binaryPath, s.cluster.ListNodes(cluster.Metadata)...)
		storageNodes := s.cluster.ListNodes(cluster.Storage)
		s.installBinary(*binaryPath, storageNodes[1:]...)
		_, err := s.cluster.RunCommand(s.Context(), "upgrade", "finalize")
		require.ErrorContains(s, err, storageNodes[0].Name)
		s.installBinary(*binaryPath, storageNodes[0])
		s.finalizeAndVerify()
	})
}

// The storage nodes go first. A majority of each tier then returns to the previous release, and is upgraded again.
func TestUpgradeInAnotherOrderWithARollback(t *testing.T) {
	t.Parallel()
	runUpgradeScenarios(t, cluster.Options{MetadataCount: 3, StorageCount: 3}, func(s upgradeScenario) {
		s.installBinary(*binaryPath, s.selectNodes(cluster.Storage, 3)...)
		s.installBinary(*binaryPath, s.selectNodes(cluster.Metadata, 3)...)
		reverted := slices.Concat(s.selectNodes(cluster.Metadata, 2), s.selectNodes(cluster.Storage, 2))
		s.installBinary(s.predecessorPath, reverted...)
		s.random.Shuffle(len(reverted), func(left, right int) {
			reverted[left], reverted[right] = reverted[right], reverted[left]
		})
		s.installBinary(*binaryPath, reverted...)
		s.finalizeAndVerify()
	})
}

// Neither a restart, a repair nor a decommission waits for the finalization.
func TestUpgradeWithFailuresBeforeFinalization(t *testing.T) {
	t.Parallel()
	runUpgradeScenarios(t, cluster.Options{MetadataCount: 3, StorageCount: 5}, func(s upgradeScenario) {
		storageNodes := s.selectNodes(cluster.Storage, 5)
		s.installBinary(*binaryPath, s.cluster.ListNodes(cluster.Metadata)...)
		s.installBinary(*binaryPath, storageNodes[:2]...)

		s.logEvent("kill and restart the nodes of both releases")
		s.restartAllNodes()
		s.waitForHealthAndWrites()

		for _, node := range []*cluster.Node{storageNodes[0], s.selectNodes(cluster.Metadata, 1)[0]} {
			s.logEvent("erase the disk of %v", node)
			s.eraseDisks(func() {}, node)
			s.waitForHealthAndWrites()
		}

		// Both nodes have only run the previous release.
		deadNode, liveNode := storageNodes[2], storageNodes[3]
		s.logEvent("destroy and decommission %v", deadNode)
		require.NoError(s, s.cluster.RemoveNode(deadNode))
		s.decommissionNode(deadNode)
		s.waitForHealthAndWrites()
		s.logEvent("replace and decommission %v", liveNode)
		_, err := s.cluster.AddNode(cluster.Storage, "")
		require.NoError(s, err)
		s.waitForHealthAndWrites()
		s.decommissionNode(liveNode)
		require.NoError(s, s.cluster.RemoveNode(liveNode))

		s.installBinary(*binaryPath, storageNodes[4])
		s.finalizeAndVerify()
	})
}

func (s upgradeScenario) decommissionNode(node *cluster.Node) {
	require.NoError(s, s.cluster.WaitUntil(func() error { return s.cluster.SetNodeState("decommission", node) }))
	require.NoError(s, s.cluster.WaitUntilDecommissioned(node))
}
