package controller

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keyring"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/membership"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/starvation"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

func newTestKeyring(logger *slog.Logger) *keyring.Keyring {
	credentials, _ := rpc.NewCredentials([]byte("81d68ce194ff4b35fdc7ab22d9d7cef33604d34a"))
	return keyring.New(keyring.Options{Credentials: credentials, Logger: logger})
}

const testClusterID = 77

// testCluster runs real controllers, members and state machines on one database that stands in for
// Raft. It lives in a synctest bubble, so its time is simulated.
type testCluster struct {
	fakeGrantors
	*testing.T
	ctx   context.Context
	tasks sync.WaitGroup
	log   bytes.Buffer
	// logger writes to log, which may be read after stopAll.
	logger  *slog.Logger
	stopAll func()
	nodes   []*testNode

	mutex       sync.Mutex
	db          *pebble.DB
	ranges      []*testRange
	leaderIndex int
	term        uint64
	readCount   int
	// interceptObject runs before each object command, without the mutex. Its error fails the command.
	interceptObject    atomic.Pointer[func(keys.RangeKey, *pb.Command) error]
	failsObjectQueries atomic.Bool
	isArchiveStalled   atomic.Bool
	// partitionedReaders has the addresses of the storage nodes that can read every range.
	partitionedReaders sync.Map
	fakeListeners
	// interceptSystem may change each command of the system range. It runs with the mutex.
	interceptSystem atomic.Pointer[func(*pb.SystemCommand)]
	// commandDuration, a time.Duration, is how long each command occupies the system range. The mutex guards lastApplyTime.
	commandDuration atomic.Int64
	lastApplyTime   time.Time
}

type testRange struct {
	descriptor *pb.RangeDescriptor
	machine    statemachine.Machine
}

func (r *testRange) getSpan() keys.Span {
	return keys.Span{Start: r.descriptor.StartKey, End: r.descriptor.EndKey}
}

// testClock follows the simulated time, which the operating system's raw clock does not.
type testClock struct {
	clock.Local
	// slew is what time synchronization has added to the monotonic clock.
	slew atomic.Int64
	// missed is the time that the monotonic clocks have not counted, and suspended the part of it that the system knows.
	missed, suspended atomic.Int64
}

func (c *testClock) GetRawMonotonic() time.Duration {
	return c.Local.GetMonotonic() - time.Duration(c.missed.Load())
}

func (c *testClock) GetSuspendedDuration() time.Duration { return time.Duration(c.suspended.Load()) }

func (c *testClock) GetMonotonic() time.Duration {
	return c.GetRawMonotonic() + time.Duration(c.slew.Load())
}

type testNode struct {
	*membership.Member
	cluster    *testCluster
	index      int
	report     *pb.NodeReport
	clock      testClock
	meter      *starvation.Meter
	controller *Controller
	stop       context.CancelFunc
	isCutOff   atomic.Bool
	// responseDelay, a time.Duration, precedes the receipt of each response of the controller.
	responseDelay atomic.Int64
}

// newTestCluster starts three metadata nodes, which hold every range, and initializes the cluster.
func newTestCluster(t *testing.T) *testCluster {
	c := newUninitializedCluster(t)
	c.requireControlResponse(&pb.ControlRequest{Operation: &pb.ControlRequest_Initialize{Initialize: &pb.Initialize{}}})
	time.Sleep(time.Second)
	return c
}

// newUninitializedCluster applies storedCommands to the system range, as the first release did, before it starts the nodes.
func newUninitializedCluster(t *testing.T, storedCommands ...*pb.SystemCommand) *testCluster {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	c := &testCluster{T: t, ctx: ctx, db: db}
	c.logger = slog.New(slog.NewTextHandler(&c.log, nil))
	c.stopAll = func() { cancel(); c.tasks.Wait() }
	t.Cleanup(func() { c.stopAll(); require.NoError(t, db.Close()) })

	var replicas []*pb.ReplicaDescriptor
	for index := range 3 {
		replicas = append(replicas, &pb.ReplicaDescriptor{StoreId: uint64(index + 1), Address: fmt.Sprintf("metadata-%d:1", index)})
	}
	for _, space := range []keys.Space{keys.SpaceSystem, keys.SpaceVolume, keys.SpaceObject} {
		span := space.GetSpan()
		c.ranges = append(c.ranges, c.makeRange(&pb.RangeDescriptor{StartKey: span.Start, EndKey: span.End, Replicas: replicas}, nil))
	}
	for _, command := range storedCommands {
		encoded, err := command.MarshalVT()
		require.NoError(t, err)
		_, err = c.applyCommand(keys.MakeSystemKey(), encoded)
		require.NoError(t, err)
	}
	for index, replica := range replicas {
		node := c.makeNode(&pb.NodeReport{Name: fmt.Sprint("metadata-", index), Role: pb.NodeRole_NODE_ROLE_METADATA, Address: replica.Address, StoreId: replica.StoreId,
			Archive: &pb.ArchiveStatus{RangeCount: 1}})
		node.index = index
		node.controller = New(Options{Store: node, Clock: &node.clock, Logger: c.logger, Keyring: newTestKeyring(c.logger),
			GrantLease: c.grantLease, ListDestroyedWitnesses: c.listDestroyedWitnesses})
		node.controller.proposeObject, node.controller.queryObject = c.proposeObject, c.queryObject
		node.controller.querySystem, node.controller.waitUntilArchived = c.querySystem, c.waitUntilArchived
		node.controller.archiveRange = func(ctx context.Context, _ keys.RangeKey) (keys.RangeKey, error) {
			return keys.SpaceObject.GetSpan().End, c.waitUntilArchived(ctx, nil)
		}
		node.controller.surveyStore = c.surveyStore
		node.controller.probeNode, node.controller.probeRanges = c.probeNode, c.probeRanges
		node.controller.changeRange = func(context.Context, string, *pb.ChangeRangeRequest) error { return errors.ErrUnsupported }
		node.controller.newVolumePlanner = func(*controllerTerm, *pb.ClusterRecovery) volumePlanner { return emptyVolumePlanner{} }
		c.nodes = append(c.nodes, node)
	}
	for _, node := range c.nodes {
		c.tasks.Go(func() { node.controller.Run(ctx) })
		node.startMember(nil)
	}
	return c
}

func (c *testCluster) makeRange(descriptor *pb.RangeDescriptor, state []byte) *testRange {
	descriptor.RangeId = object.NewRandomID()
	descriptor.Generation++
	created, factory := &testRange{descriptor: descriptor}, systemstate.NewMachine
	if created.getSpan().Start.GetSpace() == keys.SpaceObject {
		factory = objectstate.NewMachine
	}
	var err error
	created.machine, err = factory(created.getSpan(), state)
	require.NoError(c, err)
	return created
}

func (c *testCluster) makeNode(report *pb.NodeReport) *testNode {
	report.BootId, report.MaxClusterVersion = object.NewRandomID(), clusterversion.Latest
	return &testNode{cluster: c, report: report}
}

func (c *testCluster) startGateway(name, address string) *testNode {
	node := c.makeNode(&pb.NodeReport{Name: name, Address: address})
	node.startMember(nil)
	return node
}

func (n *testNode) startMember(onClusterID func(uint64) error) {
	n.cluster.bootIDs.Store(n.report.Address, n.report.BootId)
	options := membership.Options{Metadata: n, Clock: &n.clock, Meter: n.meter, Report: n.report.CloneVT, OnClusterID: onClusterID, Logger: n.cluster.logger}
	if n.controller != nil {
		options.ListRanges = n.cluster.listRanges
	}
	ctx, cancel := context.WithCancel(n.cluster.ctx)
	member := membership.New(options)
	n.Member, n.stop = member, cancel
	n.cluster.tasks.Go(func() { member.Run(ctx) })
}

func (c *testCluster) listRanges() (reports []*pb.RangeReport) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, listed := range c.ranges {
		reports = append(reports, &pb.RangeReport{Location: c.getLocation(listed)})
	}
	return reports
}

func (c *testCluster) getLocation(located *testRange) *pb.RangeLocation {
	return &pb.RangeLocation{Range: located.descriptor, LeaderStoreId: uint64(c.leaderIndex + 1), Term: c.term}
}

// setLeader makes a node lead every range; -1 leaves them without a leader.
func (c *testCluster) setLeader(index int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.leaderIndex = index
	c.term++
}

func (c *testCluster) findRange(key keys.RangeKey) int {
	return slices.IndexFunc(c.ranges, func(candidate *testRange) bool { return candidate.getSpan().Contains(key) })
}

func (c *testCluster) splitRange(key keys.RangeKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index, batch := c.findRange(key), c.db.NewIndexedBatch()
	parent := c.ranges[index]
	require.NoError(c, errors.Join(parent.machine.Split(batch, key), batch.Commit(pebble.NoSync)))
	left, right, state := parent.descriptor.CloneVT(), parent.descriptor.CloneVT(), parent.machine.EncodeState()
	left.EndKey, right.StartKey = key, key
	c.ranges = slices.Replace(c.ranges, index, index+1, c.makeRange(left, state), c.makeRange(right, state))
}

// applyCommand requires the mutex.
func (c *testCluster) applyCommand(key keys.RangeKey, command []byte) ([]byte, error) {
	machine := c.ranges[c.findRange(key)].machine
	if key.GetSpace() == keys.SpaceSystem {
		if err := systemstate.CheckCommand(command, 0, machine.EncodeState()); err != nil {
			return nil, err
		}
	}
	batch := c.db.NewIndexedBatch()
	result, err := machine.Apply(batch, key, command, true)
	return result, errors.Join(err, machine.FinishEntry(batch), batch.Commit(pebble.NoSync), batch.Close())
}

// openView requires the mutex.
func (c *testCluster) openView(key keys.RangeKey) (statemachine.View, error) {
	iterator, err := c.db.NewIter(nil)
	viewed := c.ranges[c.findRange(key)]
	return statemachine.View{Iterator: iterator, Span: viewed.getSpan(), State: viewed.machine.EncodeState()}, err
}

func (c *testCluster) proposeObject(_ context.Context, key keys.RangeKey, command *pb.Command) (*pb.Outcome, error) {
	assert.LessOrEqual(c.T, command.SizeVT(), replica.MaxCommandSize)
	if intercept := c.interceptObject.Load(); intercept != nil {
		if err := (*intercept)(key, command); err != nil {
			return nil, err
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	encoded, encodeErr := clusterversion.EncodeCommand(command, clusterversion.MinServing)
	result, applyErr := c.applyCommand(key, encoded)
	outcome := &pb.Outcome{}
	return outcome, errors.Join(encodeErr, applyErr, outcome.UnmarshalVT(result), object.DecodeError(outcome.Error))
}

func (c *testCluster) querySystem(_ context.Context, key keys.RangeKey, query *pb.SystemQuery) (*pb.SystemResult, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	view, err := c.openView(key)
	if err != nil {
		return nil, err
	}
	encoded, encodeErr := query.MarshalVT()
	encodedResult, queryErr := systemstate.RunQuery(view, key, encoded)
	result := &pb.SystemResult{}
	return result, errors.Join(encodeErr, queryErr, view.Iterator.Close(), result.UnmarshalVT(encodedResult), object.DecodeError(result.Error))
}

func (c *testCluster) surveyStore(context.Context, string) (*pb.StoreInventory, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	survey := &pb.StoreInventory{}
	for _, surveyed := range c.ranges {
		survey.Replicas = append(survey.Replicas,
			&pb.SurvivingReplica{Range: &pb.RangeDescriptor{StartKey: surveyed.getSpan().Start}, MachineState: surveyed.machine.EncodeState()})
	}
	return survey, nil
}

func (c *testCluster) waitUntilArchived(context.Context, *pb.RangeDescriptor) error {
	if c.isArchiveStalled.Load() {
		return object.ServiceUnavailable
	}
	return nil
}

func (n *testNode) GetIdentity() *pb.StoreIdentity {
	return &pb.StoreIdentity{StoreId: uint64(n.index + 1), ClusterId: testClusterID}
}

func (n *testNode) LocateRange(keys.RangeKey) (*pb.RangeLocation, bool) {
	n.cluster.mutex.Lock()
	defer n.cluster.mutex.Unlock()
	return n.cluster.getLocation(n.cluster.ranges[0]), n.cluster.leaderIndex == n.index
}

func (n *testNode) HoldsLeadership(key keys.RangeKey) bool {
	_, isLeader := n.LocateRange(key)
	return isLeader
}

func (n *testNode) Propose(key keys.RangeKey, command []byte, done func([]byte, error)) {
	if duration := time.Duration(n.cluster.commandDuration.Load()); duration > 0 {
		n.cluster.mutex.Lock()
		delay := max(time.Until(n.cluster.lastApplyTime), 0) + duration
		n.cluster.lastApplyTime = time.Now().Add(delay)
		n.cluster.mutex.Unlock()
		time.Sleep(delay)
	}
	n.cluster.mutex.Lock()
	defer n.cluster.mutex.Unlock()
	if n.cluster.leaderIndex != n.index {
		done(nil, &replica.RedirectError{})
		return
	}
	if intercept := n.cluster.interceptSystem.Load(); intercept != nil {
		decoded := &pb.SystemCommand{}
		assert.NoError(n.cluster.T, decoded.UnmarshalVT(command))
		(*intercept)(decoded)
		command, _ = decoded.MarshalVT()
	}
	done(n.cluster.applyCommand(key, command))
}

func (n *testNode) ReadWithLabel(_ admission.Label, key keys.RangeKey, done func(statemachine.View, error)) {
	n.cluster.mutex.Lock()
	defer n.cluster.mutex.Unlock()
	if n.cluster.leaderIndex != n.index {
		done(statemachine.View{}, &replica.RedirectError{})
		return
	}
	n.cluster.readCount++
	done(n.cluster.openView(key))
}

func (n *testNode) CallController(ctx context.Context, request *pb.ControlRequest) (*pb.ControlResponse, error) {
	if n.isCutOff.Load() {
		<-ctx.Done()
		return nil, object.ServiceUnavailable
	}
	response, err := n.cluster.sendControlRequest(ctx, request)
	time.Sleep(time.Duration(n.responseDelay.Load()))
	return response, err
}

// sendControlRequest retries on every controller, deposed ones too, as package metadataclient does.
func (c *testCluster) sendControlRequest(ctx context.Context, request *pb.ControlRequest) (*pb.ControlResponse, error) {
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		for _, node := range c.nodes {
			response, err := node.controller.HandleRequest(ctx, request.CloneVT())
			if _, isRedirect := errors.AsType[*replica.RedirectError](err); !isRedirect && !errors.Is(err, object.ServiceUnavailable) {
				return response.CloneVT(), err
			}
		}
	}
	return nil, object.ServiceUnavailable
}

func (c *testCluster) requireControlResponse(request *pb.ControlRequest) *pb.ControlResponse {
	c.Helper()
	response, err := c.sendControlRequest(c.ctx, request)
	require.NoError(c, err)
	return response
}

func (c *testCluster) getStatus() *pb.ClusterStatus {
	return c.requireControlResponse(&pb.ControlRequest{Operation: &pb.ControlRequest_GetStatus{GetStatus: &pb.Empty{}}}).Status
}

func (c *testCluster) changeBucket(change *pb.BucketChange) (*pb.Bucket, error) {
	change.Name, change.RequestId = "bucket", []byte(rand.Text())
	response, err := c.sendControlRequest(c.ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_ChangeBucket{ChangeBucket: change}})
	return response.GetBucket(), err
}

// emptyVolumePlanner is the volume planner of a cluster without volumes.
type emptyVolumePlanner struct{ volumePlanner }

func (emptyVolumePlanner) CheckStop(...string) error   { return nil }
func (emptyVolumePlanner) Run(context.Context)         {}
func (emptyVolumePlanner) GetStatus() *pb.VolumeStatus { return &pb.VolumeStatus{IsLoaded: true} }
