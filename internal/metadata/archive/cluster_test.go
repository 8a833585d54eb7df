package archive

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/archivestore/archivetest"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/crashfs"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
)

const (
	testKeyCount  = 32
	objectRangeID = 2
	// maxExpectedLag is the aim for the lag while the storage tier works.
	maxExpectedLag = 3 * time.Second
)

// testCluster runs real stores with their writers in a synctest bubble. It is also their Cluster.
type testCluster struct {
	*testing.T
	network   rpctest.MemoryNetwork
	nodes     []*testNode
	blobs     archivetest.Store
	codec     *Codec
	history   recordHistory
	startedAt time.Time
	version   atomic.Uint32
	// wallOffsetUs is added to the cluster time.
	wallOffsetUs atomic.Int64

	mutex sync.Mutex
	// injectFault, if set, decides each operation of a writer on the blobs.
	injectFault archivetest.Hook
	// acknowledgments has the results of the commands, by key.
	acknowledgments map[string][]acknowledgment
	writeCounts     map[Kind]int
	// warnings has the log of the writers.
	warnings []string
}

type acknowledgment struct {
	uptime       time.Duration
	commandCount uint64
}

type testNode struct {
	fs       *crashfs.FS
	endpoint *rpctest.Endpoint
	// store and writer keep their last values while the node is down.
	store   atomic.Pointer[replica.Store]
	writer  *Writer
	cancel  context.CancelFunc
	workers sync.WaitGroup
}

// inspectorKey marks the context of the test's own operations on the blobs.
type inspectorKey struct{}

// runCluster starts 4 stores, of which 3 have the system range and one object range.
func runCluster(t *testing.T, version clusterversion.Version, test func(*testCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{T: t, codec: NewCodec(), startedAt: time.Now(), acknowledgments: map[string][]acknowledgment{},
			history: recordHistory{values: map[string][]recordValue{}}, writeCounts: map[Kind]int{}}
		c.version.Store(version)
		c.blobs.SetHook(c.handleOperation)
		defer time.Sleep(time.Second) // Closed connections may be in their redial delay.
		var voters []*pb.ReplicaDescriptor
		for index := range 4 {
			n := &testNode{fs: crashfs.NewFS(), endpoint: &rpctest.Endpoint{}}
			c.startNode(n)
			defer c.stopNode(n)
			c.nodes, voters = append(c.nodes, n), append(voters, n.makeVoter())
			voters[index].ReplicaId = uint64(index + 1)
		}
		plan := &pb.BootstrapPlan{ClusterId: 1}
		for index, span := range []keys.Span{keys.SpaceSystem.GetSpan(), keys.SpaceObject.GetSpan()} {
			plan.Ranges = append(plan.Ranges,
				&pb.RangeDescriptor{RangeId: uint64(index + 1), Generation: 1, StartKey: span.Start, EndKey: span.End,
					Replicas: voters[:3]})
		}
		for _, n := range c.nodes {
			require.NoError(t, n.store.Load().BootstrapRanges(plan))
		}
		c.writeCommand(keys.MakeSystemKey(), nil)
		c.writeCommand(makeTestKey(0), nil)
		time.Sleep(maxExpectedLag)
		test(c)
	})
}

func makeTestKey(index int) keys.RangeKey { return keys.MakeObjectKey(1, fmt.Sprintf("%02d", index)) }

func (c *testCluster) getUptime() time.Duration { return time.Since(c.startedAt) }

func (c *testCluster) GetTime() *pb.CommandTime {
	return &pb.CommandTime{WallUs: time.Now().UnixMicro() + c.wallOffsetUs.Load(), UptimeUs: c.getUptime().Microseconds()}
}

func (c *testCluster) GetClusterVersion() clusterversion.Version { return c.version.Load() }

// Write receives the log of the writers.
func (c *testCluster) Write(line []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.warnings = append(c.warnings, string(line))
	return len(line), nil
}

func (c *testCluster) getWarnings() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return strings.Join(c.warnings, "")
}

func (c *testCluster) getWriteCount(kind Kind) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.writeCounts[kind]
}

func (c *testCluster) setFault(inject archivetest.Hook) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.injectFault = inject
}

// refuseWrites fails the writes of the blobs whose names begin with prefix.
func (c *testCluster) refuseWrites(prefix Kind) {
	c.setFault(func(_ context.Context, operation archivetest.Operation, name string) error {
		if operation == archivetest.BeforeWrite && strings.HasPrefix(name, string(prefix)) {
			return errInjected
		}
		return nil
	})
}

func (c *testCluster) handleOperation(ctx context.Context, operation archivetest.Operation, name string) error {
	c.mutex.Lock()
	inject := c.injectFault
	if parsed, _ := ParseName(name); operation == archivetest.AfterWrite {
		c.writeCounts[parsed.Kind]++
	}
	c.mutex.Unlock()
	if inject == nil || ctx.Value(inspectorKey{}) != nil {
		return nil
	}
	return inject(ctx, operation, name)
}

func (n *testNode) makeVoter() *pb.ReplicaDescriptor {
	return &pb.ReplicaDescriptor{StoreId: n.store.Load().GetIdentity().StoreId, Address: n.endpoint.Address}
}

func (c *testCluster) startNode(n *testNode) {
	n.endpoint = c.network.StartEndpoint(c, n.endpoint.Address)
	requests := make(chan struct{}, 1)
	store, err := replica.Open(replica.Options{Directory: "store", FS: n.fs, Address: n.endpoint.Address, Server: n.endpoint.Server,
		Client: n.endpoint.Client, Clock: new(clock.Local), NewMachine: c.history.newMachine, CheckpointRequests: requests,
		OnFatal: func(err error) { c.Errorf("the store failed: %v", err) }})
	require.NoError(c, err)
	n.store.Store(store)
	n.writer = newWriter(Options{Store: store, Blobs: &c.blobs, Cluster: c, Requests: requests, SendAudit: c.makeAuditSender(n.endpoint.Client),
		Logger: slog.New(slog.NewTextHandler(c, nil))},
		limits{segmentSize: 4 << 10, tailWindowSize: 32 << 10, minRenewalSize: 16 << 10, minRenewalInterval: 10 * time.Second})
	AuditMethod.Handle(n.endpoint.Server, n.writer.HandleAudit)
	var ctx context.Context
	ctx, n.cancel = context.WithCancel(c.Context())
	n.workers.Go(func() { n.writer.Run(ctx) })
	n.workers.Go(func() {
		for clock.WaitForDuration(ctx, 200*time.Millisecond) == nil {
			for _, history := range store.ListHistories() {
				store.ResumeRange(&history, history.Range.StartKey, []byte("era"))
			}
		}
	})
}

func (c *testCluster) makeAuditSender(client *rpc.Client) func(context.Context, *pb.ArchiveAuditRequest) (*pb.ArchiveAuditResponse, error) {
	return func(ctx context.Context, request *pb.ArchiveAuditRequest) (*pb.ArchiveAuditResponse, error) {
		leader, _ := c.findLeader(keys.MakeSystemKey())
		if leader == nil {
			return nil, &replica.RedirectError{}
		}
		return AuditMethod.Call(ctx, client, leader.store.Load().GetIdentity().Address, request)
	}
}

func (c *testCluster) stopNode(n *testNode) {
	n.cancel()
	n.workers.Wait()
	n.endpoint.Client.Close()
	require.NoError(c, n.store.Load().Close())
	n.endpoint.Close()
}

// crashNodes stops the nodes at one instant, and discards their unsynced writes.
func (c *testCluster) crashNodes(nodes ...*testNode) {
	synctest.Wait()
	for _, n := range nodes {
		n.fs = n.fs.CrashClone(vfs.CrashCloneCfg{})
	}
	for _, n := range nodes {
		n.cancel()
		n.endpoint.Client.Close()
	}
	for _, n := range nodes {
		c.stopNode(n)
	}
}

// findLeader returns nil during an election.
func (c *testCluster) findLeader(key keys.RangeKey) (*testNode, *pb.RangeDescriptor) {
	for _, n := range c.nodes {
		if location, isLeader := n.store.Load().LocateRange(key); isLeader {
			return n, location.Range
		}
	}
	return nil, nil
}

func (c *testCluster) waitForLeader(key keys.RangeKey) (leader *testNode, descriptor *pb.RangeDescriptor) {
	require.Eventually(c, func() bool {
		leader, descriptor = c.findLeader(key)
		return leader != nil
	}, time.Minute, 10*time.Millisecond)
	return leader, descriptor
}

// startCommand records the acknowledgment, if one follows.
func (c *testCluster) startCommand(key keys.RangeKey, command []byte) {
	if leader, _ := c.findLeader(key); leader != nil {
		leader.store.Load().Propose(key, command, func(result []byte, err error) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			if err == nil {
				c.acknowledgments[string(key)] = append(c.acknowledgments[string(key)],
					acknowledgment{c.getUptime(), getCommandCount(string(result))})
			}
		})
	}
}

func (c *testCluster) writeCommand(key keys.RangeKey, command []byte) {
	c.waitForLeader(key)
	count := c.getAcknowledgedCount(string(key), c.getUptime())
	c.startCommand(key, command)
	require.Eventually(c, func() bool { return c.getAcknowledgedCount(string(key), c.getUptime()) > count },
		time.Minute, 10*time.Millisecond)
}

func makeCommand(random *rand.Rand) []byte {
	command := make([]byte, random.IntN(400))
	for index := range command {
		command[index] = byte(random.Uint32())
	}
	return command
}

// getAcknowledgedCount returns how many commands of key were known to be applied before uptime.
func (c *testCluster) getAcknowledgedCount(key string, uptime time.Duration) (count uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, a := range c.acknowledgments[key] {
		if a.uptime < uptime {
			count = max(count, a.commandCount)
		}
	}
	return count
}

func (c *testCluster) changeRange(key keys.RangeKey, request *pb.ChangeRangeRequest) error {
	leader, descriptor := c.findLeader(key)
	if leader == nil {
		return &replica.RedirectError{}
	}
	request.RangeId, request.Generation, request.TimeoutUs = descriptor.RangeId, descriptor.Generation, (10 * time.Second).Microseconds()
	_, err := leader.store.Load().ChangeRange(c.Context(), request)
	return err
}

func listTestKeys() []keys.RangeKey {
	testKeys := []keys.RangeKey{keys.MakeSystemKey()}
	for index := range testKeyCount {
		testKeys = append(testKeys, makeTestKey(index))
	}
	return testKeys
}

func (c *testCluster) listBlobs() catalog {
	listing, err := c.blobs.ListBlobs(context.WithValue(c.Context(), inspectorKey{}, true))
	require.NoError(c, err)
	return newCatalog(listing)
}

// verifyArchive checks every position that the blobs restore at this instant, every time that they state, and every writer's lag.
func (c *testCluster) verifyArchive() *restoredArchive {
	synctest.Wait()
	restored := restoreArchive(context.WithValue(c.Context(), inspectorKey{}, true), c.T, c.codec, &c.blobs)
	c.verifyReader(restored)
	for position, r := range restored.ranges {
		require.Equal(c, c.history.getRecords(r.span, r.entryCount), r.records, "records at %+v", position)
		for _, key := range listTestKeys() {
			if r.span.Contains(key) {
				expected := c.getAcknowledgedCount(string(key), clock.ConvertMicroseconds(restored.uptimes[position]))
				require.GreaterOrEqual(c, getCommandCount(r.records[string(key)]), expected, "key %v at the time of %+v", key, position)
			}
		}
	}
	for _, key := range listTestKeys() {
		if leader, descriptor := c.findLeader(key); leader != nil {
			leader.writer.mutex.Lock()
			var lag time.Duration
			r := leader.writer.ranges[descriptor.RangeId]
			isRestorable := r != nil && r.isRestorable()
			if isRestorable {
				lag = time.Since(r.archivedAt)
			}
			if leader.writer.mutex.Unlock(); isRestorable {
				c.requireArchived(restored, key, lag)
			}
		}
	}
	return restored
}

func (c *testCluster) requireArchived(restored *restoredArchive, key keys.RangeKey, lag time.Duration) {
	require.GreaterOrEqual(c, restored.getCommandCount(key), c.getAcknowledgedCount(string(key), c.getUptime()-lag),
		"commands of key %v that are %v old at %v; log:\n%s", key, lag, c.getUptime(), c.getWarnings())
}

// verifyLag is verifyArchive, and requires every command that was acknowledged lag ago.
func (c *testCluster) verifyLag(lag time.Duration) *restoredArchive {
	restored := c.verifyArchive()
	for _, key := range listTestKeys() {
		c.requireArchived(restored, key, lag)
	}
	return restored
}

// groupNames returns the names of kind that hasBlob accepts.
func (c catalog) groupNames(kind Kind, filter blobFilter) map[chainID][]Name {
	groups := map[chainID][]Name{}
	for name := range c {
		if name.Kind == kind && c.hasBlob(name, filter) {
			groups[name.getChainID()] = append(groups[name.getChainID()], name)
		}
	}
	return groups
}
