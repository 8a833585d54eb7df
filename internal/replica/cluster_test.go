package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/crashfs"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
	"github.com/rangestore/rangestore/internal/statemachine"
)

const testTimeout = 90 * time.Second

var shouldLog = flag.Bool("replica.log", false, "print the stores' debug logs")

func newTestLogger(address string) *slog.Logger {
	if !*shouldLog {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug})).With("store", address)
}

// runInSimulatedTime runs test in parallel with others, in a synctest bubble. Time advances only while all its
// goroutines wait, so a busy machine expires no timeout. A goroutine that waits for a mutex stops the time.
func runInSimulatedTime(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// A closed RPC client's goroutines end only after their reconnection delay.
		t.Cleanup(func() { time.Sleep(time.Minute) })
		test(t)
	})
}

// testClock has an origin in the test's time, which may be simulated.
type testClock struct {
	clock.Local
	origin time.Time
}

func (c *testClock) GetMonotonic() time.Duration { return time.Since(c.origin) }

// testCluster runs stores with their goroutines, over RPC.
type testCluster struct {
	t     testing.TB
	clock testClock
	// dial is nil for TCP.
	dial  func(context.Context, string) (net.Conn, error)
	nodes []*testNode
	// chooseFault, if set, selects the fault to inject into each request.
	chooseFault atomic.Pointer[func(from, to *testNode) rpc.Fault]
}

type testNode struct {
	cluster            *testCluster
	index              int
	address, directory string
	fs                 vfs.FS
	// listener is open also while the node is down, so that a call to it hangs. openListener replaces a closed one.
	listener     net.Listener
	openListener func() net.Listener
	server       *rpc.Server
	client       *rpc.Client
	// failures, if set, receives the errors that would fail the test.
	failures chan error
	// mayQuarantine is Options.MayQuarantine.
	mayQuarantine func(time.Duration) (bool, error)
	// store keeps its last value while the node is down.
	store           atomic.Pointer[Store]
	isResumePending atomic.Bool
}

// newTestCluster starts nodeCount empty stores on a network in memory. newFS returns nil for the real disk.
func newTestCluster(t testing.TB, nodeCount int, newFS func() vfs.FS) *testCluster {
	network := new(rpctest.MemoryNetwork)
	c := &testCluster{t: t, dial: network.DialAddress}
	for index := range nodeCount {
		c.addNode(newFS(), func() net.Listener { return network.ListenAt(fmt.Sprintf("store-%d:1", index)) })
	}
	c.startStores()
	return c
}

// newLoopbackCluster is newTestCluster over TCP, which needs real time.
func newLoopbackCluster(t testing.TB, nodeCount int, newFS func() vfs.FS) *testCluster {
	c := &testCluster{t: t}
	for range nodeCount {
		// This descriptor keeps other processes from taking the port.
		socket, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		require.NoError(t, err)
		t.Cleanup(func() { socket.Close() })
		c.addNode(newFS(), func() net.Listener {
			file, err := socket.File()
			require.NoError(t, err)
			defer file.Close()
			listener, err := net.FileListener(file)
			require.NoError(t, err)
			return listener
		})
	}
	c.startStores()
	return c
}

func (c *testCluster) addNode(fs vfs.FS, openListener func() net.Listener) {
	node := &testNode{cluster: c, index: len(c.nodes), fs: fs, directory: "/store",
		listener: openListener(), openListener: openListener}
	node.address = node.listener.Addr().String()
	if fs == nil {
		node.directory = c.t.TempDir()
	}
	c.nodes = append(c.nodes, node)
}

func (c *testCluster) startStores() {
	c.clock.origin = time.Now().Add(-time.Second)
	c.t.Cleanup(func() {
		if c.t.Failed() {
			c.logReplicas()
		}
		for _, node := range c.nodes {
			node.stopStore()
			node.listener.Close()
		}
	})
	for _, node := range c.nodes {
		node.startStore()
	}
}

// logReplicas logs the last published status of each replica.
func (c *testCluster) logReplicas() {
	for index, s := range c.getStores() {
		if s == nil {
			continue
		}
		c.t.Logf("store %d: tick %d, stopped %t, integrity {%v}", index, s.getTick(), s.isStopped(), s.DescribeIntegrity())
		for _, entry := range s.registry.listRoutes() {
			current := entry.replica.getStatus()
			c.t.Logf("  range %x: generation %d, term %d, applied %v, leader %t, serving %t, recovering %t, %v", entry.replica.rangeID,
				current.descriptor.Generation, current.term, current.applied, current.isLeader, current.history.isServing, current.isRecovering, current.condition)
		}
	}
}

func newMemoryFS() vfs.FS { return crashfs.NewFS() }

// startTestCluster bootstraps rangeCount ranges of 100 keys on the first three stores.
func startTestCluster(t testing.TB, nodeCount, rangeCount int) *testCluster {
	c := newTestCluster(t, nodeCount, newMemoryFS)
	c.bootstrapRanges(rangeCount, 100)
	return c
}

func (c *testCluster) bootstrapRanges(rangeCount, keysPerRange int) {
	plan := makeTestPlan(c.getStores()[:min(3, len(c.nodes))], rangeCount, keysPerRange)
	for _, s := range c.getStores() {
		require.NoError(c.t, s.BootstrapRanges(plan))
	}
}

func (c *testCluster) getStores() (stores []*Store) {
	for _, node := range c.nodes {
		stores = append(stores, node.getStore())
	}
	return stores
}

func (n *testNode) getStore() *Store { return n.store.Load() }

func (n *testNode) startStore() {
	t := n.cluster.t
	credentials, err := rpc.NewCredentials([]byte("the secret of the test cluster"))
	require.NoError(t, err)
	n.server = rpc.NewServer(n.address, credentials, slog.New(slog.DiscardHandler))
	n.client = rpc.NewClient(rpc.ClientOptions{Credentials: credentials, Dial: n.cluster.dial, ChooseFault: n.chooseFault})
	s, err := Open(Options{
		OnHistoryChange: n.resumeRanges, MayQuarantine: n.mayQuarantine,
		Directory: n.directory, FS: n.fs, Address: n.address, Server: n.server, Client: n.client, Clock: &n.cluster.clock,
		NewMachine: newAppendMachine, Logger: newTestLogger(n.address), OnFatal: func(err error) {
			if n.failures == nil {
				t.Errorf("store %d failed: %v", n.index, err)
			} else {
				n.failures <- err
			}
		},
	})
	require.NoError(t, err)
	s.SetClusterVersion(clusterversion.Latest)
	n.store.Store(s)
	n.resumeRanges()
	n.server.Start(n.listener)
}

func (n *testNode) chooseFault(address string, _ rpc.MethodID) rpc.Fault {
	for _, recipient := range n.cluster.nodes {
		if choose := n.cluster.chooseFault.Load(); choose != nil && recipient.address == address {
			return (*choose)(n, recipient)
		}
	}
	return rpc.Fault{}
}

// resumeRanges acts as if no witness had an objection.
func (n *testNode) resumeRanges() {
	if s := n.getStore(); s != nil && !n.isResumePending.Swap(true) {
		time.AfterFunc(time.Millisecond, func() {
			n.isResumePending.Store(false)
			for _, history := range n.getStore().ListHistories() {
				if history.Suspension == pb.Suspension_SUSPENSION_AWAITING_WITNESSES {
					n.getStore().ResumeRange(&history, nil, nil)
				}
			}
		})
	}
}

func (n *testNode) stopStore() {
	if n.server != nil {
		n.client.Close()
		if s := n.getStore(); s != nil {
			require.NoError(n.cluster.t, s.Close())
		}
		n.server.Close()
		n.server, n.listener = nil, n.openListener()
	}
}

// crashStore stops the node as in a power loss, which keeps keptPercent of the unsynced blocks.
func (n *testNode) crashStore(keptPercent int, random *rand.Rand) {
	n.getStore().stopped.Store(true) // Nothing that becomes durable after the clone may be acknowledged.
	image := n.fs.(*crashfs.FS).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: random})
	n.stopStore()
	n.fs = image
}

func (c *testCluster) setFaults(choose func(from, to *testNode) rpc.Fault) {
	c.chooseFault.Store(&choose)
}

func (c *testCluster) clearFaults() { c.chooseFault.Store(nil) }

// waitUntil fails the test unless check returns nil within testTimeout.
func waitUntil(t testing.TB, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(5 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("timeout: %v", err)
		}
	}
}

func (c *testCluster) waitForLeader(key keys.RangeKey) (leader *testNode) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		for _, leader = range c.nodes {
			if _, err := readKey(leader.getStore(), key); err == nil {
				return nil
			}
		}
		return fmt.Errorf("key %v has no leader", key)
	})
	return leader
}

// listResult is the length of a key's list, as a command or a read returned it.
type listResult struct {
	length uint64
	err    error
}

func makeProposalCallback(done func(listResult)) func([]byte, error) {
	return func(result []byte, err error) {
		if err != nil {
			done(listResult{err: err})
		} else {
			done(listResult{length: binary.BigEndian.Uint64(result)})
		}
	}
}

func makeReader(key keys.RangeKey, done func(listResult)) Reader {
	return func(view statemachine.View, err error) {
		result := listResult{err: err}
		if err == nil {
			result.length, result.err = readListLength(view, key)
		}
		done(result)
	}
}

func startProposal(s *Store, key keys.RangeKey, command []byte, done func(listResult)) {
	s.Propose(key, command, makeProposalCallback(done))
}

func startRead(s *Store, key keys.RangeKey, done func(listResult)) {
	s.Read(key, makeReader(key, done))
}

func proposeCommand(s *Store, key keys.RangeKey, command []byte) (uint64, error) {
	results := make(chan listResult, 1)
	startProposal(s, key, command, func(result listResult) { results <- result })
	result := <-results
	return result.length, result.err
}

func readKey(s *Store, key keys.RangeKey) (uint64, error) {
	results := make(chan listResult, 1)
	startRead(s, key, func(result listResult) { results <- result })
	result := <-results
	return result.length, result.err
}

// appendToKey retries until some store acknowledges the command, which may then be applied twice.
func (c *testCluster) appendToKey(key keys.RangeKey, command []byte) (length uint64) {
	c.t.Helper()
	waitUntil(c.t, func() (err error) {
		for _, s := range c.getStores() {
			if length, err = proposeCommand(s, key, command); err == nil {
				return nil
			}
		}
		return err
	})
	return length
}

// changeRange retries a change of the range that contains key.
func (c *testCluster) changeRange(key keys.RangeKey, request *pb.ChangeRangeRequest) (location *pb.RangeLocation) {
	c.t.Helper()
	waitUntil(c.t, func() (err error) {
		s := c.waitForLeader(key).getStore()
		if location, _ = s.LocateRange(key); location == nil {
			return errors.New("the leader was removed")
		}
		request.RangeId, request.Generation = location.Range.RangeId, location.Range.Generation
		ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
		defer cancel()
		location, err = s.ChangeRange(ctx, request)
		return err
	})
	return location
}

// checkConvergence returns an error unless the ranges tile the object space, every listed store has
// an equal replica, and no store has any other record.
func checkConvergence(stores []*Store) error {
	expectedCounts, nextKey := map[uint64]int{}, keys.SpaceObject.GetSpan().Start
	for string(nextKey) != string(keys.SpaceObject.GetSpan().End) {
		var leader *Store
		for _, s := range stores {
			if _, isLeader := s.LocateRange(nextKey); isLeader {
				leader = s
			}
		}
		if leader == nil {
			return fmt.Errorf("key %v has no leader", nextKey)
		}
		r := leader.registry.findByKey(nextKey)
		if r == nil {
			return fmt.Errorf("the leader of key %v was removed", nextKey)
		}
		expected := r.getStatus()
		expectedRecords, err := dumpRecords(leader, getSpan(expected.descriptor))
		if err != nil {
			return err
		}
		for _, s := range stores {
			if findStoreReplica(expected.descriptor, s.storeID) == nil {
				continue
			}
			local := s.registry.findByID(r.rangeID)
			if local == nil {
				return fmt.Errorf("store %s lacks range %x", s.options.Address, r.rangeID)
			}
			actual := local.getStatus()
			records, err := dumpRecords(s, getSpan(expected.descriptor))
			if err != nil || actual.isRecovering || !actual.descriptor.EqualVT(expected.descriptor) ||
				string(actual.machineState) != string(expected.machineState) || !maps.Equal(records, expectedRecords) {
				return errors.Join(err, fmt.Errorf("store %s differs from the leader in range %x: %+v, expected %+v", s.options.Address, r.rangeID, actual, expected))
			}
			expectedCounts[s.storeID] += len(records)
		}
		nextKey = expected.descriptor.EndKey
	}
	for _, s := range stores {
		if records, err := dumpRecords(s, keys.SpaceObject.GetSpan()); err != nil || len(records) != expectedCounts[s.storeID] {
			return errors.Join(err, fmt.Errorf("store %s has %d records, expected %d", s.options.Address, len(records), expectedCounts[s.storeID]))
		}
	}
	return nil
}

func (c *testCluster) waitForConvergence() {
	c.t.Helper()
	waitUntil(c.t, func() error { return checkConvergence(c.getStores()) })
}
