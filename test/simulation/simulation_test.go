package simulation

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/test/fault/client"
	"github.com/rangestore/rangestore/test/fault/workload"
)

var (
	firstSeed       = flag.Uint64("seed", 1, "first seed")
	seedCount       = flag.Uint64("seed-count", 2, "number of consecutive seeds")
	faultCount      = flag.Int("fault-count", len(listFaults()), "faults per seed; each round has every kind once")
	progressTimeout = flag.Duration("progress-timeout", 3*time.Minute, "longest wait for a response or for recovery")
	outputDirectory = flag.String("output-directory", os.TempDir(), "parent of the logs and histories of failed seeds")
)

const (
	logName = "nodes.log"
	// coresPerCluster keeps the workloads of parallel seeds, whose arrival rates are fixed, from taking all the CPU.
	coresPerCluster = 4
)

// clusterSemaphore limits the clusters that run at once to what GOMAXPROCS supports.
var clusterSemaphore = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/coresPerCluster))

func acquireClusterSemaphore(t *testing.T) {
	clusterSemaphore <- struct{}{}
	t.Cleanup(func() { <-clusterSemaphore })
}

// simulation is a cluster under load.
type simulation struct {
	*cluster
	faultProbability float64
	listings         *workload.Listings
	objects          *workload.Objects
	workloads        []workload.Workload
	stopLoad         func()
	rangeChangeCount atomic.Int64
	// confirmsClocks makes the operator confirm wrong clocks, which alone moves the time of a running cluster.
	confirmsClocks bool
}

// All workloads run while ranges split and move, and messages, power, disks and clocks fail. After
// a final power loss, every acknowledged version must be readable and every history must be valid.
func TestPromisesHoldUnderFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			s := startSimulation(t, seed)
			s.startLoad()
			s.injectFaults(listFaults())
			s.verifyAfterPowerLoss()
		})
	}
}

func startSimulation(t *testing.T, seed uint64) *simulation {
	return startSimulationWithTopology(t, seed, selectTopology(seed))
}

func startSimulationWithTopology(t *testing.T, seed uint64, shape topology) *simulation {
	acquireClusterSemaphore(t)
	directory, err := os.MkdirTemp(*outputDirectory, fmt.Sprintf("rangestore-simulation-%d-", seed))
	require.NoError(t, err)
	logFile, err := os.Create(filepath.Join(directory, logName))
	require.NoError(t, err)
	s := &simulation{stopLoad: func() {}, confirmsClocks: seed%2 == 1}
	t.Cleanup(func() { s.checkHistories(t, directory); _ = logFile.Close() })
	s.cluster = startClusterWithTopology(t, seed, shape, slog.New(slog.NewTextHandler(logFile, nil)))
	s.faultProbability = selectOne(s.random, 0.002, 0.01, 0.03)
	config := workload.Config{Seed: seed, Client: client.Options{
		Region: "us-east-1", AccessKey: s.rootKey.Id, SecretKey: s.rootKey.Secret, AttemptTimeout: 20 * time.Second,
		OperationTimeout: *progressTimeout, DropProbability: 0.05, ClockOffsets: []time.Duration{clockJump, -clockJump}}}
	for _, m := range s.storageMachines {
		config.Client.Endpoints = append(config.Client.Endpoints, "http://"+m.s3Port.Addr().String())
	}
	s.listings, s.objects = workload.NewListings(config, 300), workload.NewObjects(config, true)
	s.workloads = []workload.Workload{s.listings, workload.NewManifest(config, 4), workload.NewRegisters(config),
		workload.NewLocks(config, true), s.objects,
		workload.NewUploads(config, workload.UploadOptions{RatePerMinute: 600, PartSize: 4 << 10, LifecycleDay: lifecycleDay})}
	t.Cleanup(func() {
		for _, current := range s.workloads {
			current.GetClient().Close()
		}
		s.stopLoad()
	})
	require.NoError(t, s.runOnWorkloads(workload.Workload.Setup))
	return s
}

func (s *simulation) runOnWorkloads(step func(workload.Workload) error) error {
	errs := make([]error, len(s.workloads))
	var group sync.WaitGroup
	for index, current := range s.workloads {
		group.Go(func() {
			if err := step(current); err != nil {
				errs[index] = fmt.Errorf("workload %s: %w", current.GetName(), err)
			}
		})
	}
	group.Wait()
	return errors.Join(errs...)
}

func (s *simulation) startLoad() {
	bucket, err := s.admin.GetBucket(s.Context(), s.listings.GetBucket())
	require.NoError(s, err)
	ctx, cancel := context.WithCancel(s.Context())
	var group sync.WaitGroup
	for _, current := range s.workloads {
		group.Go(func() { current.Run(ctx) })
	}
	changeRandom := rand.New(rand.NewPCG(s.random.Uint64(), 0))
	group.Go(func() { s.changeRanges(ctx, changeRandom, bucket.Id) })
	s.stopLoad = func() {
		cancel()
		group.Wait()
	}
}

func (s *simulation) countWrites() (count int64) {
	for _, current := range s.workloads {
		require.NoError(s, current.GetClient().GetError(), "workload %s", current.GetName())
		count += current.GetClient().GetWriteCount()
	}
	return count
}

// waitForWrites waits until more writes are acknowledged, so that the next fault has some to lose.
func (s *simulation) waitForWrites() {
	const minWriteCount = 20
	initialCount := s.countWrites()
	s.waitUntil(func() error {
		if count := s.countWrites() - initialCount; count < minWriteCount {
			return fmt.Errorf("%d writes were acknowledged, expected %d", count, minWriteCount)
		}
		return nil
	})
}

// waitUntilHealthy first reads the objects. A lost write can keep the cluster unhealthy, and the timeout
// would then end the test before any request has observed the loss.
func (s *simulation) waitUntilHealthy() *admin.Status {
	s.Helper()
	s.objects.ReadAllVersions()
	require.NoError(s, s.objects.GetClient().GetError())
	return s.cluster.waitUntilHealthy()
}

func (s *simulation) injectFaults(faults []fault) {
	s.network.setFaultProbability(s.faultProbability)
	var schedule []fault
	for len(schedule) < *faultCount {
		schedule = append(schedule, selectMany(s.random, faults, len(faults))...)
	}
	for _, current := range schedule[:*faultCount] {
		s.waitForWrites()
		if s.hasLostReplicas {
			_, _ = s.checkHealth() // Once the replicas are replaced, restarts must recover without confirm-disk.
		}
		s.logEvent("inject fault: %s", current.name)
		current.inject(s)
	}
	s.network.setFaultProbability(0)
	s.resetClocks()
	s.confirmClocks(0)
	s.waitForWrites()
}

// verifyAfterPowerLoss reads the final state. It does so with the disks of a minority destroyed,
// which shows that the redundancy that the cluster reported was real.
func (s *simulation) verifyAfterPowerLoss() {
	s.stopMachines(s.listMachines()...)
	s.startMachines(s.listMachines()...)
	s.stopLoad()
	status := s.waitUntilHealthy()
	lostMachines := s.selectMinority()
	s.stopMachines(lostMachines...)
	assert.NoError(s, s.runOnWorkloads(workload.Workload.Verify))
	s.Logf("%+v, %d ranges, %d requested range changes, %d message faults at probability %v",
		s.topology, status.RangeCount, s.rangeChangeCount.Load(), s.network.getFaultCount(), s.faultProbability)
}

// checkLog fails on reports of damage and on panics, which redundancy and retries hide from clients.
// The simulation corrupts no byte, so a power loss must never look like damage.
func checkLog(t *testing.T, path string) {
	content, err := os.ReadFile(path)
	assert.NoError(t, err)
	pattern := regexp.MustCompile(`(?m)^.*(corrupt|fail verification|unreadable records|disk has failed|lacks acknowledged entries|was rolled back|replicas disagree|panicked).*$`)
	assert.Empty(t, pattern.FindAllString(string(content), 3))
}

// checkHistories runs after the cluster has stopped, also if the test has failed.
func (s *simulation) checkHistories(t *testing.T, directory string) {
	isAborted := t.Failed()
	checkLog(t, filepath.Join(directory, logName))
	for _, current := range s.workloads {
		violations := current.Check()
		if isAborted {
			violations = violations.OmitIncomplete()
		}
		if t.Log(workload.SummarizeWorkload(current)); len(violations) > 0 {
			t.Errorf("workload %s:\n%v", current.GetName(), violations)
		}
	}
	if !t.Failed() {
		assert.NoError(t, os.RemoveAll(directory))
		return
	}
	for _, current := range s.workloads {
		assert.NoError(t, current.GetClient().GetHistory().WriteFile(filepath.Join(directory, current.GetName()+".jsonl")))
	}
	t.Logf("histories and node logs are in %s", directory)
}
