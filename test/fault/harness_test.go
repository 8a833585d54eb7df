//go:build linux

package fault

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/test/fault/client"
	"github.com/rangestore/rangestore/test/fault/cluster"
	"github.com/rangestore/rangestore/test/fault/workload"
)

var (
	isLongRun       = flag.Bool("long", false, "run the scenarios at full size and assert timing bounds")
	binaryPath      = flag.String("binary", "", "rangestore binary to test; by default it is built")
	seed            = flag.Uint64("seed", 0, "seed of the workloads and the fault schedule; random by default")
	outputDirectory = flag.String("output-directory", os.TempDir(), "parent of the data directories, and of the logs and histories of failed scenarios")
	keepsData       = flag.Bool("keep-data", false, "also keep the data directories of failed scenarios")
	reclaimTimeout  = flag.Duration("reclaim-timeout", cluster.ProgressTimeout, "longest wait until the stored bytes match the live data")
)

const (
	year          = 365 * 24 * time.Hour
	clockJump     = 10 * year
	lifecycleDay  = 2 * time.Second
	commitFloor   = 10 * time.Second
	scrubInterval = 5 * time.Second
	partSize      = 8 << 10
	// threadsPerCore is the GOMAXPROCS of this process for each core.
	threadsPerCore = 4
)

func TestMain(m *testing.M) {
	flag.Parse()
	if *seed == 0 {
		*seed = rand.Uint64N(1e9) + 1
	}
	// The histories only grow, so frequent collections would free little.
	debug.SetGCPercent(300)
	// This process relays the traffic of all clusters, and competes for the cores by thread with hundreds of nodes. With one
	// thread per core the relays stall, which the nodes take for failures of their peers. The default of -parallel is not affected.
	runtime.GOMAXPROCS(threadsPerCore * runtime.GOMAXPROCS(0))
	os.Exit(runTests(m))
}

func runTests(m *testing.M) int {
	if *binaryPath == "" {
		directory, err := os.MkdirTemp("", "rangestore-binary-")
		if err == nil {
			defer os.RemoveAll(directory)
			*binaryPath, err = buildBinary(directory)
		}
		if err != nil {
			fmt.Fprintln(os.Stderr, err)
			return 1
		}
	}
	return m.Run()
}

func buildBinary(directory string, buildFlags ...string) (string, error) {
	path := filepath.Join(directory, "rangestore")
	arguments := append(append([]string{"build", "-o", path}, buildFlags...), "../../cmd/rangestore")
	if output, err := exec.Command("go", arguments...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("go %v: %w\n%s", arguments, err, output)
	}
	return path, nil
}

// selectSize returns the value for the short or the long run.
func selectSize[T any](short, long T) T {
	if *isLongRun {
		return long
	}
	return short
}

// scenario is one test's cluster and workloads.
type scenario struct {
	*testing.T
	cluster   *cluster.Cluster
	directory string
	random    *rand.Rand
	workloads []workload.Workload
	load      sync.WaitGroup
	stopLoad  func()

	diskLossCount int
}

// startScenario starts a cluster with short delays. When the test ends, failed or not, the histories are checked.
func startScenario(t *testing.T, options cluster.Options) *scenario {
	directory, err := os.MkdirTemp(*outputDirectory, "rangestore-"+strings.ReplaceAll(t.Name(), "/", "-")+"-")
	require.NoError(t, err)
	nameHash := fnv.New64a()
	nameHash.Write([]byte(t.Name()))
	s := &scenario{T: t, cluster: &cluster.Cluster{}, directory: directory, random: rand.New(rand.NewPCG(*seed, nameHash.Sum64())), stopLoad: func() {}}
	t.Cleanup(s.checkHistories)
	options.Binary = cmp.Or(options.Binary, *binaryPath)
	options.Directory, options.Logf = directory, s.logEvent
	options.InitFlags = append(options.InitFlags, "--min-part-size=1KiB", "--reclaim-delay=0s", "--repair-delay=2s",
		"--lifecycle-day="+lifecycleDay.String(), "--commit-floor="+commitFloor.String())
	require.NoError(t, s.cluster.Start(options))
	return s
}

func (s *scenario) getWorkloadConfig() workload.Config {
	credentials := s.cluster.Credentials
	return workload.Config{Seed: *seed, Client: client.Options{
		Endpoints: s.cluster.ListEndpoints(), Region: credentials.Region, AccessKey: credentials.AccessKey, SecretKey: credentials.SecretKey,
		AttemptTimeout: 20 * time.Second, OperationTimeout: cluster.ProgressTimeout, DropProbability: 0.05,
		ClockOffsets: []time.Duration{clockJump, -clockJump},
	}}
}

// logEvent logs with the time, which relates the event to node logs and histories.
func (s *scenario) logEvent(format string, arguments ...any) {
	s.Helper()
	s.Logf("%s %s", time.Now().UTC().Format("15:04:05.000"), fmt.Sprintf(format, arguments...))
}

func (s *scenario) setUpWorkloads(workloads ...workload.Workload) {
	s.workloads = workloads
	for _, current := range workloads {
		require.NoError(s, current.Setup())
	}
}

// startLoad starts the workloads and waits for their first writes.
func (s *scenario) startLoad() {
	s.startWorkloads()
	s.waitForWrites()
}

func (s *scenario) startWorkloads() { s.startSelectedWorkloads(s.workloads) }

func (s *scenario) startSelectedWorkloads(workloads []workload.Workload) {
	var tasks []func(context.Context)
	for _, current := range workloads {
		tasks = append(tasks, current.Run)
	}
	s.stopLoad = s.startTasks(tasks...)
}

// startTasks runs tasks concurrently until the test ends or stopTasks is called, which waits for them.
func (s *scenario) startTasks(tasks ...func(context.Context)) (stopTasks func()) {
	ctx, cancel := context.WithCancel(s.Context())
	var group sync.WaitGroup
	for _, task := range tasks {
		group.Go(func() { task(ctx) })
	}
	s.load.Go(group.Wait)
	return func() {
		cancel()
		group.Wait()
	}
}

// waitForWrites waits until each workload has had another write acknowledged.
func (s *scenario) waitForWrites() { s.waitForSelectedWrites(s.workloads) }

func (s *scenario) waitForSelectedWrites(workloads []workload.Workload) {
	for _, current := range workloads {
		initialCount := current.GetClient().GetWriteCount()
		require.NoError(s, s.cluster.WaitUntil(func() error {
			require.NoError(s, current.GetClient().GetError())
			if current.GetClient().GetWriteCount() == initialCount {
				return fmt.Errorf("workload %s has had no write acknowledged after its %d", current.GetName(), initialCount)
			}
			return nil
		}))
	}
}

// verifyAfterRestart ends the load, kills and restarts every process, which
// also empties all caches, and reads the final state.
func (s *scenario) verifyAfterRestart() {
	s.stopLoad()
	s.logEvent("kill and restart all nodes")
	s.restartAllNodes()
	var group sync.WaitGroup
	for _, current := range s.workloads {
		group.Go(func() { assert.NoError(s, current.Verify(), "workload %s", current.GetName()) })
	}
	group.Wait()
	if s.Failed() {
		s.FailNow() // A cluster that has lost data would stay unhealthy for the whole ProgressTimeout.
	}
	require.NoError(s, s.cluster.WaitUntilHealthy())
	s.logEvent("verified")
}

func (s *scenario) startNodes(nodes ...*cluster.Node) {
	for _, node := range nodes {
		require.NoError(s, node.Start())
	}
}

func (s *scenario) checkPeakMemory() {
	const maxResidentBytes = (256 + 64 + 1024) << 20 // the default buffers and caches, plus 1 GiB
	peaks := map[cluster.Role]int64{}
	for _, node := range s.cluster.ListNodes() {
		peaks[node.Role] = max(peaks[node.Role], node.GetPeakMemory()>>20)
		assert.Positive(s, node.GetPeakMemory(), "peak resident bytes of %v", node)
		assert.Less(s, node.GetPeakMemory(), int64(maxResidentBytes), "peak resident bytes of %v", node)
	}
	s.Logf("highest resident memory in MiB: %v", peaks)
}

func (s *scenario) checkHistories() {
	for _, current := range s.workloads {
		current.GetClient().Close()
	}
	s.stopLoad()
	s.load.Wait()
	assert.NoError(s, s.cluster.CheckProcesses())
	s.cluster.Close()
	isAborted := s.Failed()
	s.checkPeakMemory()
	for _, current := range s.workloads {
		violations := current.Check()
		if isAborted {
			violations = violations.OmitIncomplete()
		}
		if s.Log(workload.SummarizeWorkload(current)); len(violations) > 0 {
			s.Errorf("workload %s:\n%v", current.GetName(), violations)
		}
	}
	if !s.Failed() {
		assert.NoError(s, os.RemoveAll(s.directory))
		return
	}
	for _, current := range s.workloads {
		assert.NoError(s, current.GetClient().GetHistory().WriteFile(filepath.Join(s.directory, current.GetName()+".jsonl")))
	}
	if !*keepsData {
		assert.NoError(s, s.cluster.DeleteData())
	}
	s.Logf("failed with -seed=%d; histories and node logs are in %s", *seed, s.directory)
}
