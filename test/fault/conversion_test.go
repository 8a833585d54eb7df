//go:build linux

package fault

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/test/fault/checker"
	"github.com/rangestore/rangestore/test/fault/cluster"
	"github.com/rangestore/rangestore/test/fault/workload"
)

const wideParityCount = 4

// Each conversion meets writes, deletions, repairs and crashes. The result must survive the loss of 4 disks.
func TestWideCodes(t *testing.T) {
	t.Parallel()
	diskBandwidth.RLock()
	defer diskBandwidth.RUnlock()
	s := startScenario(t, cluster.Options{MetadataCount: 3, StorageCount: 21, GatewayCount: 1, InitFlags: []string{"--erasure-code=4+3"}})
	objects, locks := workload.NewObjects(s.getWorkloadConfig(), false), workload.NewLocks(s.getWorkloadConfig(), false)
	s.setUpWorkloads(objects, locks)
	s.startWorkloads()
	objects.WriteObjects(selectSize(60, 300))
	_, err := s.cluster.RunCommand(s.Context(), "settings", "--erasure-code=20+4")
	require.ErrorContains(t, err, "needs 24 live storage nodes")

	interruptions := []func(){
		func() { s.crashNodes(s.selectNodes(cluster.Storage, parityCount)...) },
		func() {
			name := s.waitForStatus(func(status *cluster.Status) bool { return status.Controller != "" }).Controller
			s.crashNodes(slices.DeleteFunc(s.cluster.ListNodes(), func(node *cluster.Node) bool { return node.Name != name })...)
		},
		func() { s.eraseDisks(func() {}, s.selectNodes(cluster.Storage, 1)...) },
		func() { s.pauseNode(s.selectNodes(cluster.Storage, 1)[0]) },
		s.restartAllNodes,
	}
	// The codes alternate, so that every round moves every large chunk. That takes about a second.
	for round, roundCount := 0, selectSize(6, 20); round < roundCount; round++ {
		dataCount := 12 + 4*(round%2)
		s.startConversion(dataCount)
		time.Sleep(time.Duration(100+s.random.IntN(400)) * time.Millisecond)
		status := s.waitForStatus(func(status *cluster.Status) bool { return status.Conversion != nil })
		s.logEvent("fault with %d volumes to convert to %d+%d", status.Conversion.RemainingVolumeCount, dataCount, wideParityCount)
		interruptions[round%len(interruptions)]()
		objects.DeleteRandomObject(s.random)
		objects.WriteObjects(2)
		status = s.waitForConversion()
		require.Equal(t, []int{dataCount, wideParityCount}, []int{status.Forecast.DataCount, status.Forecast.ParityCount})
		require.Positive(t, status.Forecast.UsableBytes)
		if round%3 == 2 {
			require.NoError(t, s.cluster.WaitUntil(func() error { return s.checkShardCounts(objects, dataCount) }))
			s.eraseDisks(func() { s.readWithoutCache(objects) }, s.selectNodes(cluster.Storage, wideParityCount)...)
			require.NoError(t, s.cluster.WaitUntilHealthy())
		}
	}
	require.NoError(t, s.cluster.WaitUntil(func() error { return s.checkShardCounts(objects, 16) }))

	require.NoError(t, s.tryAdminCommand([]string{"settings", "--erasure-code=4+3"}))
	_, err = s.cluster.RunCommand(s.Context(), "conversion", "start")
	require.ErrorContains(t, err, "--accept-less-parity")
	s.verifyAfterRestart()
}

// Each conversion meets a fault that undoes moves, or that brings back or damages shards.
func TestConversionAcrossDisasters(t *testing.T) {
	if !*isLongRun {
		t.Skip("it needs -long")
	}
	t.Parallel()
	s := startScenario(t, cluster.Options{MetadataCount: 3, StorageCount: 21, GatewayCount: 1, InitFlags: []string{"--erasure-code=4+3"}})
	objects := workload.NewObjects(s.getWorkloadConfig(), false)
	s.setUpWorkloads(objects)
	objects.WriteObjects(300)
	time.Sleep(checker.MaxArchiveLag) // A recovery then loses only moves and volume records.
	recoverMetadata := func(storageCount int, flags ...string) {
		nodes := append(s.cluster.ListNodes(cluster.Metadata), s.selectNodes(cluster.Storage, storageCount)...)
		cluster.Kill(nodes...)
		require.NoError(t, s.cluster.EraseDisks(nodes...))
		s.startNodes(nodes...)
		_, err := s.cluster.RecoverRanges(s.Context(), flags...)
		require.NoError(t, err)
		s.readWithoutCache(objects)
		s.runUntilSuccess("range", "resume-deletions")
	}
	restored := s.selectNodes(cluster.Storage, parityCount)
	disasters := []func(){
		func() { recoverMetadata(0) },
		func() {
			require.NoError(t, s.cluster.CutPower())
			s.startNodes(s.cluster.ListNodes()...)
		},
		func() {
			// The workers among them continue after the sweeper has deleted the shards of their unfinished moves.
			paused := s.selectNodes(cluster.Storage, wideParityCount)
			for _, node := range paused {
				node.Pause()
				defer node.Resume()
			}
			time.Sleep(3 * commitFloor)
		},
		func() {
			cluster.Kill(restored...)
			for _, node := range restored {
				require.NoError(t, node.SaveDiskImage())
			}
			s.startNodes(restored...)
		},
		func() {
			cluster.Kill(restored...)
			for _, node := range restored {
				require.NoError(t, node.RestoreDiskImage())
			}
			s.startNodes(restored...)
		},
		// Two erased nodes could have had the only archive of later writes. With the flag, `recover` also searches for lost moves.
		func() { recoverMetadata(2, "--accept-loss") },
	}
	for round, injectDisaster := range disasters {
		dataCount := 16 - 4*(round%2)
		s.startConversion(dataCount)
		time.Sleep(time.Duration(100+s.random.IntN(400)) * time.Millisecond)
		status := s.waitForStatus(func(status *cluster.Status) bool { return status.Conversion != nil })
		s.logEvent("disaster %d with %d volumes to convert to %d+%d", round, status.Conversion.RemainingVolumeCount, dataCount, wideParityCount)
		injectDisaster()
		s.startConversion(dataCount) // A recovery may have lost the order.
		s.waitForConversion()
		s.runUntilSuccess("range", "end-quarantine", "--accept-loss")
		require.NoError(t, s.cluster.WaitUntil(func() error { return s.checkShardCounts(objects, dataCount) }))
		s.readWithoutCache(objects)
	}
	s.verifyAfterRestart()
}

func (s *scenario) runUntilSuccess(arguments ...string) {
	require.NoError(s, s.cluster.WaitUntil(func() error { return s.tryAdminCommand(arguments) }))
}

func (s *scenario) startConversion(dataCount int) {
	s.runUntilSuccess("settings", fmt.Sprintf("--erasure-code=%d+%d", dataCount, wideParityCount))
	s.runUntilSuccess("conversion", "start")
}

func (s *scenario) waitForConversion() *cluster.Status {
	return s.waitForStatus(func(status *cluster.Status) bool {
		return status.Healthy && status.Conversion != nil && status.Conversion.RemainingVolumeCount == 0
	})
}

func (s *scenario) crashNodes(nodes ...*cluster.Node) {
	cluster.Kill(nodes...)
	s.startNodes(nodes...)
}

// checkShardCounts reads the member files, and requires exactly the shards of the code for each large chunk of the objects.
func (s *scenario) checkShardCounts(objects *workload.Objects, dataCount int) error {
	inventory := cluster.ShardInventory{}
	for _, node := range s.cluster.ListNodes(cluster.Storage) {
		if err := node.VisitMemberFiles(func(fileName string, data []byte) { inventory.AddMemberFile(node.Name, fileName, data) }); err != nil {
			return err
		}
	}
	if err := inventory.CheckExactShards(objects.ListSizes(), dataCount, wideParityCount); err != nil {
		return err
	}
	s.logEvent("each of %d large chunks has %d shards", len(inventory), dataCount+wideParityCount)
	return nil
}
