//go:build linux

package fault

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/test/fault/cluster"
	"github.com/rangestore/rangestore/test/fault/workload"
)

const (
	maxWriteGap          = 2 * time.Second
	delegatedPartsMetric = "rangestore_gateway_delegated_parts_total"
)

// diskBandwidth keeps the scenarios that saturate the disk apart from the one that measures the write gap.
var diskBandwidth sync.RWMutex

func startSmallCluster(t *testing.T, initFlags ...string) *scenario {
	return startScenario(t, cluster.Options{MetadataCount: 3, StorageCount: 4, InitFlags: initFlags})
}

// Writers compete for one key while the leader of its range fails in every way.
func TestManifest(t *testing.T) {
	t.Parallel()
	if *isLongRun {
		diskBandwidth.Lock()
		defer diskBandwidth.Unlock()
	}
	s := startSmallCluster(t)
	manifest := workload.NewManifest(s.getWorkloadConfig(), selectSize(40, 400))
	s.setUpWorkloads(manifest, workload.NewRegisters(s.getWorkloadConfig()))
	s.startLoad()
	faults := listProcessAndNetworkFaults()
	s.injectFaults(faults, func() *cluster.Node { return s.findLeader(manifest.GetBucket(), workload.ManifestKey) },
		len(faults), selectSize(0, 4*time.Minute))
	s.verifyAfterRestart()
	gap, start := manifest.FindLongestWriteGap()
	s.Logf("longest write gap: %v from %s", gap, start.Format(time.StampMilli))
	if *isLongRun {
		assert.LessOrEqual(t, gap, maxWriteGap, "longest write gap")
	}
}

// Completions compete with aborts while reclaiming runs at the shortest delays.
func TestUploads(t *testing.T) {
	t.Parallel()
	s := startSmallCluster(t, "--range-max-size=8MiB")
	rate, duration := selectSize(3000, 20000), selectSize(20*time.Second, 10*time.Minute)
	uploads := workload.NewUploads(s.getWorkloadConfig(), workload.UploadOptions{RatePerMinute: rate, PartSize: partSize, LifecycleDay: lifecycleDay})
	s.setUpWorkloads(uploads)
	start := time.Now()
	s.startLoad()
	s.injectFaults(listAllFaults(), s.selectRandomNode, 4, duration)
	startedCount, elapsed := uploads.GetStartedCount(), time.Since(start)
	s.stopLoad()
	s.logEvent("%d uploads in %v; %s", startedCount, elapsed.Round(time.Second), uploads.DescribeRaces())
	if *isLongRun {
		assert.GreaterOrEqual(t, float64(startedCount)/elapsed.Minutes(), 0.995*float64(rate), "uploads per minute")
	}
	require.NoError(t, uploads.WaitForLifecycle())
	var liveBytes int64
	for _, content := range uploads.ListContents() {
		liveBytes += int64(content.Size)
	}
	// The sweeper examines a chunk only after the commit floor has passed it.
	time.Sleep(commitFloor)
	assert.NoError(t, s.waitForReclaiming(3*liveBytes))
	s.verifyAfterRestart()
}

// The sweeper examines the chunks of open uploads after splits, faults and a snapshot.
func TestLongUploads(t *testing.T) {
	t.Parallel()
	s := startSmallCluster(t, "--range-max-size=1MiB")
	uploads := workload.NewLongUploads(s.getWorkloadConfig())
	s.setUpWorkloads(uploads)
	s.startLoad()
	for _, key := range []string{"agent-48/", "agent-24/", "agent-72/"} {
		require.NoError(t, s.cluster.SplitRange(uploads.GetBucket(), key))
		s.injectFaults(listAllFaults(), func() *cluster.Node { return s.findLeader(uploads.GetBucket(), key) }, 2, selectSize(0, time.Minute))
	}
	// Under load a part log is written out before the commit floor passes its parts. An idle one keeps them.
	s.stopLoad()
	s.eraseDisks(func() {}, s.findLeader(uploads.GetBucket(), "agent-48/"))
	require.NoError(t, s.cluster.WaitUntilHealthy())
	require.NoError(t, s.cluster.SplitRange(uploads.GetBucket(), "agent-12/"))
	time.Sleep(3 * commitFloor)
	s.verifyAfterRestart()
}

// Gateways fail while they hold acknowledged parts that no range has, and then the power fails.
func TestDelegatedUploads(t *testing.T) {
	t.Parallel()
	s := startSmallCluster(t)
	s.setUpWorkloads(workload.NewLongUploads(s.getWorkloadConfig()))
	s.startLoad()
	selectHolder := func() (holder *cluster.Node) {
		holder = s.selectNodes(cluster.Storage, 1)[0]
		initialCount, err := holder.ReadMetric(delegatedPartsMetric)
		require.NoError(t, err)
		require.NoError(t, s.cluster.WaitUntil(func() error {
			if partCount, err := holder.ReadMetric(delegatedPartsMetric); err != nil || partCount == initialCount {
				return errors.Join(fmt.Errorf("%s acknowledges no delegated part", holder), err)
			}
			return nil
		}))
		return holder
	}
	faults := []fault{{"kill", (*scenario).killNode}, {"pause", (*scenario).pauseNode}, {"isolate", (*scenario).isolateNode}}
	s.injectFaults(faults, selectHolder, len(faults), selectSize(0, 3*time.Minute))
	selectHolder()
	s.logEvent("cut the power")
	require.NoError(t, s.cluster.CutPower())
	s.startNodesExcept()
	s.waitForWrites()
	s.verifyAfterRestart()
}

// waitForReclaiming waits until the storage nodes use at most 10% more than
// requiredBytes, both by their own account and by that of the file system.
func (s *scenario) waitForReclaiming(requiredBytes int64) error {
	const fixedBytesPerNode = 2 << 20
	nodes := s.cluster.ListNodes(cluster.Storage)
	limit := requiredBytes + requiredBytes/10 + selectSize(fixedBytesPerNode*int64(len(nodes)), 0)
	return s.cluster.WaitWithTimeout(*reclaimTimeout, func() error {
		status, err := s.cluster.GetStatus()
		require.NoError(s, err)
		var reportedBytes, allocatedBytes int64
		for _, node := range nodes {
			nodeBytes, err := node.GetAllocatedBytes()
			require.NoError(s, err)
			allocatedBytes += nodeBytes
			reportedBytes += status.GetStoredBytes(node)
		}
		usage := fmt.Sprintf("live data needs %d bytes; status reports %.3f times that, and files occupy %.3f times", requiredBytes,
			float64(reportedBytes)/float64(requiredBytes), float64(allocatedBytes)/float64(requiredBytes))
		if max(reportedBytes, allocatedBytes) > limit || min(reportedBytes, allocatedBytes) < requiredBytes {
			return fmt.Errorf("expected %d to %d stored bytes: %s", requiredBytes, limit, usage)
		}
		s.logEvent("%s", usage)
		return nil
	})
}

// Listers page through a bucket while its ranges split and their leaders move.
func TestListings(t *testing.T) {
	t.Parallel()
	s := startSmallCluster(t, "--range-max-size=1MiB")
	listings := workload.NewListings(s.getWorkloadConfig(), selectSize(2000, 20000))
	s.setUpWorkloads(listings)
	initialStatus, err := s.cluster.GetStatus()
	require.NoError(t, err)
	s.startLoad()
	faults := listProcessAndNetworkFaults()
	s.injectFaults(faults, func() *cluster.Node {
		for range 4 {
			require.NoError(t, s.cluster.SplitRange(listings.GetBucket(), listings.GetRandomKey(s.random)))
		}
		return s.findLeader(listings.GetBucket(), listings.GetRandomKey(s.random))
	}, len(faults), selectSize(0, 6*time.Minute))
	s.verifyAfterRestart()
	status, err := s.cluster.GetStatus()
	require.NoError(t, err)
	s.Logf("range count grew from %d to %d", initialStatus.RangeCount, status.RangeCount)
	assert.Greater(t, status.RangeCount, initialStatus.RangeCount)
}

// Every S3 call and admin command is tried on locked versions, some created
// under the same wrong clocks, while one, most and all clocks are 10 years off.
func TestLocks(t *testing.T) {
	t.Parallel()
	s := startSmallCluster(t)
	locks := workload.NewLocks(s.getWorkloadConfig(), true)
	s.setUpWorkloads(locks)
	for _, offset := range []time.Duration{0, clockJump, -clockJump} {
		leader := s.findLeader(locks.GetBucket(), locks.GetLatestKey())
		groups := [][]*cluster.Node{
			{leader},
			append(append(s.selectNodes(cluster.Metadata, 1, leader), leader), s.selectNodes(cluster.Storage, 3)...),
			s.cluster.ListNodes(),
		}
		if offset == 0 {
			groups = groups[2:]
		}
		for index, nodes := range groups {
			s.logEvent("set clock offset of %v to %v", nodes, offset)
			s.setClockOffset(0, s.cluster.ListNodes()...)
			s.setClockOffset(offset, nodes...)
			s.tryLockedRemovals(locks, *isLongRun || index == len(groups)-1)
			require.Less(s, time.Until(locks.GetClient().GetServerTime()).Abs(), time.Minute, "a clock step reached the client")
		}
		if offset != 0 {
			s.moveClusterTime(locks, offset)
		}
	}
	s.verifyAfterRestart()
}

// moveClusterTime makes the cluster time follow clocks that are all wrong by offset, in the two ways that
// can do so, and then corrects it.
func (s *scenario) moveClusterTime(locks *workload.Locks, offset time.Duration) {
	s.logEvent("restart all nodes with clock offset %v", offset)
	s.restartAllNodes()
	s.tryLockedRemovals(locks, false)
	s.confirmClock(offset)
	s.tryLockedRemovals(locks, false)
	// A short lock expires only without an unverified offset.
	s.confirmClock(offset, "--clear-unverified-offset")
	s.tryLockedRemovals(locks, true)
	s.setClockOffset(0, s.cluster.ListNodes()...)
	s.confirmClock(0)
	// The client adopts the corrected time with its next request.
	require.NoError(s, locks.CreateLockedVersions())
	locks.TryAllRemovals()
	s.confirmClock(0, "--clear-unverified-offset")
	require.NoError(s, locks.CreateLockedVersions())
}

// tryLockedRemovals tries the S3 calls and, if isThorough is set, also a crash,
// the admin commands, the lifecycle rules and the expiry of a short lock.
func (s *scenario) tryLockedRemovals(locks *workload.Locks, isThorough bool) {
	s.startLoad()
	// The cluster samples its clocks once a second.
	time.Sleep(selectSize(2*time.Second, 10*time.Second))
	if isThorough {
		s.killNode(s.findLeader(locks.GetBucket(), locks.GetLatestKey()))
		s.runAdminCommands(locks.GetBucket(), locks.GetLatestKey())
	}
	s.stopLoad()
	require.NoError(s, locks.CreateLockedVersions())
	if isThorough {
		var group sync.WaitGroup
		group.Go(func() { assert.NoError(s, locks.WaitForLifecycle()) })
		lifetime, err := locks.WaitForShortLockExpiry()
		group.Wait()
		require.NoError(s, err)
		s.logEvent("a 5-second lock expired after %v", lifetime.Round(time.Millisecond))
	}
	locks.TryAllRemovals()
}

// runAdminCommands runs each command that changes state until it succeeds.
// The history shows whether a command affected a locked version.
func (s *scenario) runAdminCommands(bucket, key string) {
	require.NoError(s, s.cluster.SplitRange(bucket, key))
	credentials, err := s.cluster.CreateKey(fmt.Sprintf("key-%d", s.random.Uint32()))
	require.NoError(s, err)
	leader, storageNode := s.findLeader(bucket, key).Name, s.selectNodes(cluster.Storage, 1)[0].Name
	for _, arguments := range [][]string{
		{"init"},
		{"settings", "--scrub-interval=1h"},
		{"key", "grant", credentials.AccessKey, "--bucket", bucket, "--actions", "delete"},
		{"key", "revoke", credentials.AccessKey, "--bucket", bucket},
		{"key", "delete", credentials.AccessKey},
		{"node", "confirm-disk", leader},
		{"node", "drain", leader},
		{"node", "decommission", leader},
		{"node", "decommission", storageNode},
		{"verify", bucket},
		{"node", "activate", leader},
		{"node", "activate", storageNode},
	} {
		require.NoError(s, s.cluster.WaitUntil(func() error { return s.tryAdminCommand(arguments) }))
	}
}

// tryAdminCommand returns an error if the command must be repeated. A decommission may be refused
// as infeasible, or outlast the timeout. A report of damage fails the test without a retry.
func (s *scenario) tryAdminCommand(arguments []string) error {
	const timeout = 30 * time.Second
	ctx, cancel := context.WithTimeout(s.Context(), timeout)
	defer cancel()
	_, err := s.cluster.RunCommand(ctx, arguments...)
	if err == nil {
		return nil
	}
	s.logEvent("%v", err)
	require.NotContains(s, err.Error(), "damaged or unreadable")
	if slices.Contains(arguments, "decommission") && (ctx.Err() != nil || strings.Contains(err.Error(), "cannot decommission")) {
		return nil
	}
	return err
}

// All workloads run at once on a cluster with 5 replicas per range while random nodes fail in random ways.
// Slow clients run throughout. Gray failures and bursts follow the other faults.
func TestMixedFaults(t *testing.T) {
	t.Parallel()
	s := startScenario(t, cluster.Options{MetadataCount: selectSize(3, 7), StorageCount: selectSize(4, 8),
		InitFlags: []string{"--range-max-size=1MiB", "--scrub-interval=1m"}})
	config := s.getWorkloadConfig()
	bursts := workload.NewBursts(config)
	s.setUpWorkloads(workload.NewManifest(config, 10), workload.NewRegisters(config), workload.NewListings(config, 2000),
		workload.NewLocks(config, true), workload.NewObjects(config, true), bursts,
		workload.NewSlowClients("slow-clients", config, getSlowness()), newStalledClients(config),
		workload.NewUploads(config, workload.UploadOptions{RatePerMinute: 1000, PartSize: partSize, LifecycleDay: lifecycleDay}))
	s.startLoad()
	faults := append(listAllFaults(),
		fault{"kill all nodes, including", func(s *scenario, _ *cluster.Node) { s.restartAllNodes() }},
		fault{"erase a metadata minority and pause", (*scenario).eraseMinority})
	s.injectFaults(faults, s.selectRandomNode, len(faults), selectSize(0, 8*time.Minute))
	diskBandwidth.RLock()
	defer diskBandwidth.RUnlock()
	faults = listLoadFaults(bursts)
	s.injectFaults(faults, s.selectRandomNode, len(faults), selectSize(0, 2*time.Minute))
	s.verifyAfterRestart()
}
