package metadata

import (
	"bytes"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadata/maintenance"
	"github.com/rangestore/rangestore/internal/metadataclient"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
	"github.com/rangestore/rangestore/internal/statemachine"
)

const confirmationTimeout = time.Minute

// damagedNode is a metadata node whose records a test can change behind the log.
type damagedNode struct {
	store    *replica.Store
	endpoint *rpctest.Endpoint
	// db is the store's database, which Machine.OptimizeRecords reveals.
	db                atomic.Pointer[pebble.DB]
	disagreementCount atomic.Int64
}

type exposedMachine struct {
	statemachine.Machine
	node *damagedNode
}

func (m exposedMachine) OptimizeRecords(db *pebble.DB) error {
	m.node.db.Store(db)
	return m.Machine.OptimizeRecords(db)
}

// Write receives the log of the node.
func (n *damagedNode) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("replicas disagree")) {
		n.disagreementCount.Add(1)
	}
	return len(line), nil
}

func (n *damagedNode) stopNode() {
	n.endpoint.Close()
	_ = n.store.Close()
}

func (n *damagedNode) deleteColumn(t *testing.T, column keys.Column, space keys.Space) {
	lower, upper := space.GetSpan().GetBounds(column)
	require.NoError(t, n.db.Load().DeleteRange(lower, upper, pebble.NoSync))
}

// addGarbageRecord makes only this replica count part as garbage.
func (n *damagedNode) addGarbageRecord(t *testing.T, key keys.RangeKey, part *pb.Part) {
	record, err := (&pb.GarbageRecord{CreatedUptimeUs: 1}).MarshalVT()
	require.NoError(t, err)
	recordKey := append(keys.AppendRecordKey(nil, keys.ColumnGarbage, key), part.WriteId...)
	require.NoError(t, n.db.Load().Set(recordKey, record, pebble.NoSync))
}

// damagedRange is three nodes, and the cluster and the volumes of a maintenance worker.
type damagedRange struct {
	*testing.T
	nodes  []*damagedNode
	client *metadataclient.Client
	// deleted has the write ID of every deleted chunk.
	deleted          sync.Map
	isArchiveStalled atomic.Bool
	refusalCount     atomic.Int64
}

func (d *damagedRange) waitUntilArchived(context.Context, *pb.RangeDescriptor) error {
	if d.isArchiveStalled.Load() {
		d.refusalCount.Add(1)
		return context.DeadlineExceeded
	}
	return nil
}

func startDamagedRange(t *testing.T) *damagedRange {
	t.Parallel()
	d := &damagedRange{T: t}
	var addresses []string
	for range 3 {
		n := &damagedNode{endpoint: rpctest.Start(t, "", nil)}
		var err error
		n.store, err = replica.Open(replica.Options{Directory: "store", FS: vfs.NewMem(), Address: n.endpoint.Address, Server: n.endpoint.Server,
			Client: n.endpoint.Client, Clock: new(clock.Local), NewMachine: func(span keys.Span, state []byte) (statemachine.Machine, error) {
				machine, err := NewMachine(span, state)
				return exposedMachine{machine, n}, err
			}})
		require.NoError(t, err)
		t.Cleanup(n.stopNode)
		startResumer(t, n.store)
		RegisterService(Options{Server: n.endpoint.Server, Client: n.endpoint.Client, Credentials: n.endpoint.Credentials, Store: n.store,
			WaitUntilArchived: d.waitUntilArchived,
			Logger:            slog.New(slog.NewTextHandler(n, nil)), HandleControl: func(context.Context, *pb.ControlRequest) (*pb.ControlResponse, error) {
				return &pb.ControlResponse{}, nil
			}})
		d.nodes, addresses = append(d.nodes, n), append(addresses, n.endpoint.Address)
	}
	transport := rpctest.Start(t, "", nil).Client
	require.NoError(t, BootstrapStores(t.Context(), transport, addresses))
	d.client = metadataclient.New(transport, addresses)
	d.proposeCommand("", &pb.Command{Operation: &pb.Command_ConfigureBucket{ConfigureBucket: &pb.BucketConfig{Generation: 1}}})
	return d
}

func makeTestKey(objectKey string) keys.RangeKey { return keys.MakeObjectKey(1, objectKey) }

func (d *damagedRange) proposeCommand(objectKey string, command *pb.Command) {
	_, err := d.client.Propose(d.Context(), makeTestKey(objectKey), command)
	require.NoError(d, err)
}

func (d *damagedRange) putObject(objectKey string) *pb.Part {
	part := objectstatetest.NewPart(1, 1, 0, 1)
	d.proposeCommand(objectKey, objectstatetest.NewPut(&pb.CommandTime{}, part, nil))
	return part
}

// waitForReplicas returns the leader and the followers of key's range, once all have applied its log.
func (d *damagedRange) waitForReplicas(key keys.RangeKey) (leader *damagedNode, followers []*damagedNode) {
	var voters *replica.Voters
	// A leadership may be moving, although the last proposal has succeeded.
	require.Eventually(d, func() bool {
		leader, followers = nil, nil
		for _, n := range d.nodes {
			if current, err := n.store.GetVoters(key); err == nil {
				leader, voters = n, current
			} else {
				followers = append(followers, n)
			}
		}
		return len(followers) == len(d.nodes)-1
	}, confirmationTimeout, 10*time.Millisecond, "the range of key %v has no single leader", key)
	for _, n := range followers {
		view, err := n.store.ReadReplica(d.Context(), voters.Range.RangeId, voters.AppliedIndex, key)
		require.NoError(d, err)
		require.NoError(d, view.Iterator.Close())
	}
	return leader, followers
}

func (d *damagedRange) GetReconciledTime() *pb.CommandTime { return d.GetTime() }

func (*damagedRange) GetTime() *pb.CommandTime {
	return &pb.CommandTime{UptimeUs: time.Hour.Microseconds()}
}

func (*damagedRange) GetClusterVersion() clusterversion.Version { return clusterversion.Latest }

func (*damagedRange) GetSettings() *pb.Settings {
	return &pb.Settings{CommitFloorUs: time.Hour.Microseconds(), LifecycleDayUs: time.Hour.Microseconds()}
}

func (d *damagedRange) DeleteChunks(_ context.Context, _ uint64, chunks []*pb.ChunkID) error {
	for _, chunk := range chunks {
		d.deleted.Store(string(chunk.WriteId), true)
	}
	return nil
}

func (d *damagedRange) isDeleted(part *pb.Part) bool {
	_, isFound := d.deleted.Load(string(part.WriteId))
	return isFound
}

func (d *damagedRange) startMaintenance(n *damagedNode) {
	var running sync.WaitGroup
	d.Cleanup(running.Wait)
	running.Go(func() {
		maintenance.New(maintenance.Options{Store: n.store, Majority: d.client.RequireMajority(), Chunks: d, Cluster: d,
			Logger: slog.New(slog.DiscardHandler)}).Run(d.Context())
	})
}

func (d *damagedRange) advanceFloor(objectKey string) {
	d.proposeCommand(objectKey, &pb.Command{Time: d.GetTime(), Operation: &pb.Command_AdvanceFloor{AdvanceFloor: &pb.AdvanceFloor{LagUs: 1}}})
}

func makeChunkQuery(key keys.RangeKey, parts ...*pb.Part) *pb.Query {
	check := &pb.CheckChunks{VolumeId: 1}
	for _, part := range parts {
		owner := &pb.ChunkOwner{RangeKey: key, ContentId: part.WriteId, PartNumber: 1}
		check.Chunks = append(check.Chunks, &pb.ChunkReference{Owner: owner, WriteId: part.WriteId})
	}
	return &pb.Query{Operation: &pb.Query_CheckChunks{CheckChunks: check}}
}

func TestLeaderWithoutPartRecordsReleasesNoChunk(t *testing.T) {
	d := startDamagedRange(t)
	key := makeTestKey("image")
	query := makeChunkQuery(key, d.putObject("image"), objectstatetest.NewPart(1, 1, 0, 1))
	d.advanceFloor("image")
	leader, followers := d.waitForReplicas(key)
	leader.deleteColumn(t, keys.ColumnPart, keys.SpaceObject)
	result, err := d.client.Query(t.Context(), key, query)
	require.NoError(t, err)
	require.Equal(t, pb.ChunkState_CHUNK_STATE_RECLAIMABLE, result.ChunkStates[0], "the answer of the leader alone")

	expected := []pb.ChunkState{pb.ChunkState_CHUNK_STATE_REFERENCED, pb.ChunkState_CHUNK_STATE_RECLAIMABLE}
	result, err = d.client.RequireMajority().Query(t.Context(), key, query)
	require.NoError(t, err)
	require.Equal(t, expected, result.ChunkStates)
	require.NotZero(t, leader.disagreementCount.Load())

	followers[0].stopNode()
	result, err = d.client.RequireMajority().Query(t.Context(), key, query)
	require.NoError(t, err)
	require.Equal(t, expected, result.ChunkStates, "with a minority down")
}

func TestLeaderWithWrongGarbageRecordDeletesNoChunk(t *testing.T) {
	d := startDamagedRange(t)
	live, replaced := d.putObject("live"), d.putObject("replaced")
	d.putObject("replaced")
	leader, followers := d.waitForReplicas(makeTestKey("live"))
	leader.addGarbageRecord(t, makeTestKey("live"), live)
	followers[0].stopNode()

	d.startMaintenance(leader)
	require.Eventually(t, func() bool { return d.isDeleted(replaced) }, confirmationTimeout, 10*time.Millisecond)
	// Only answers from one log index prove damage, and the first pass runs beside other proposals of the maintenance.
	require.Eventually(t, func() bool { return leader.disagreementCount.Load() > 0 }, confirmationTimeout, 10*time.Millisecond)
	require.False(t, d.isDeleted(live))
}

// In an idle range all answers have one log index, so the first check proves the damage.
func TestFirstCheckOfAWrongGarbageRecordReportsTheDisagreement(t *testing.T) {
	d, key := startDamagedRange(t), makeTestKey("live")
	live := d.putObject("live")
	leader, followers := d.waitForReplicas(key)
	leader.addGarbageRecord(t, key, live)
	followers[0].stopNode()

	check := &pb.CheckGarbage{Records: []*pb.GarbageID{{RangeKey: key, Id: live.WriteId}}}
	result, err := d.client.RequireMajority().Query(t.Context(), key,
		&pb.Query{Operation: &pb.Query_CheckGarbage{CheckGarbage: check}})
	require.NoError(t, err)
	require.Len(t, result.GarbageDigests, 1)
	require.Empty(t, result.GarbageDigests[0])
	require.NotZero(t, leader.disagreementCount.Load())
}

func TestUnarchivedRecordsReleaseNoChunk(t *testing.T) {
	d := startDamagedRange(t)
	d.isArchiveStalled.Store(true)
	key, replaced := makeTestKey("image"), d.putObject("image")
	query := makeChunkQuery(key, d.putObject("image"), objectstatetest.NewPart(1, 1, 0, 1))
	d.advanceFloor("image")
	getChunkStates := func() []pb.ChunkState {
		result, err := d.client.RequireMajority().Query(t.Context(), key, query)
		require.NoError(t, err)
		return result.ChunkStates
	}
	require.Equal(t, []pb.ChunkState{pb.ChunkState_CHUNK_STATE_REFERENCED, pb.ChunkState_CHUNK_STATE_UNDECIDED}, getChunkStates())
	leader, _ := d.waitForReplicas(key)
	d.startMaintenance(leader)
	require.Eventually(t, func() bool { return d.refusalCount.Load() > 2 }, confirmationTimeout, 10*time.Millisecond)
	require.False(t, d.isDeleted(replaced))

	d.isArchiveStalled.Store(false)
	require.Equal(t, []pb.ChunkState{pb.ChunkState_CHUNK_STATE_REFERENCED, pb.ChunkState_CHUNK_STATE_RECLAIMABLE}, getChunkStates())
	require.Eventually(t, func() bool { return d.isDeleted(replaced) }, confirmationTimeout, 10*time.Millisecond)
}

func TestUnarchivedReencodingKeepsTheSourceChunk(t *testing.T) {
	d := startDamagedRange(t)
	key, part := makeTestKey("image"), d.putObject("image")
	query := makeChunkQuery(key, part)
	d.isArchiveStalled.Store(true)
	move := &pb.MoveChunk{Chunk: query.GetCheckChunks().Chunks[0], SourceVolumeId: 1, TargetVolumeId: 2, ReencodingUptimeUs: 1}
	d.proposeCommand("image",
		&pb.Command{Time: &pb.CommandTime{}, RequiredVersion: clusterversion.Version3, Operation: &pb.Command_MoveChunk{MoveChunk: move}})
	d.advanceFloor("image")
	leader, _ := d.waitForReplicas(key)
	d.startMaintenance(leader)
	require.Eventually(t, func() bool { return d.refusalCount.Load() > 1 }, confirmationTimeout, 10*time.Millisecond)
	result, err := d.client.RequireMajority().Query(t.Context(), key, query)
	require.NoError(t, err)
	require.Equal(t, pb.ChunkState_CHUNK_STATE_UNDECIDED, result.ChunkStates[0])
	require.False(t, d.isDeleted(part))

	d.isArchiveStalled.Store(false)
	require.Eventually(t, func() bool { return d.isDeleted(part) }, confirmationTimeout, 10*time.Millisecond)
}

func TestLeaderWithoutVolumeRecordsIsNotConfirmed(t *testing.T) {
	d := startDamagedRange(t)
	majority := d.client.RequireMajority()
	require.NoError(t, d.client.PutVolume(t.Context(), &pb.Volume{Id: 7, Generation: 1}))
	leader, followers := d.waitForReplicas(keys.MakeVolumeKey(7))
	_, err := majority.GetVolume(t.Context(), 7)
	require.NoError(t, err)
	_, err = majority.GetVolume(t.Context(), 8)
	require.ErrorIs(t, err, object.NotFound)

	leader.deleteColumn(t, keys.ColumnVolume, keys.SpaceVolume)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	failures := make(chan error, 2)
	go func() { failures <- majority.ScanVolumes(ctx, 0, func(*pb.Volume) {}) }()
	go func() {
		_, err := majority.GetVolume(ctx, 7)
		failures <- err
	}()
	require.Eventually(t, func() bool { return leader.disagreementCount.Load() > 4 }, confirmationTimeout, 10*time.Millisecond)
	followers[0].stopNode()
	cancel()
	require.ErrorIs(t, <-failures, object.ServiceUnavailable)
	require.ErrorIs(t, <-failures, object.ServiceUnavailable)
}

func TestReplicasAtDifferentIndexesRaiseNoAlarm(t *testing.T) {
	d := startDamagedRange(t)
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			for ctx.Err() == nil {
				_, _ = d.client.RequireMajority().GetVolume(ctx, 7)
			}
		})
	}
	for generation := range uint64(400) {
		time.Sleep(5 * time.Millisecond) // Some reads begin before a change, and end before the next.
		require.NoError(t, d.client.PutVolume(t.Context(), &pb.Volume{Id: 7, Generation: generation + 1}))
	}
	cancel()
	readers.Wait()
	for _, n := range d.nodes {
		require.Zero(t, n.disagreementCount.Load())
	}
}

func TestDisagreementRepairsTheReplicaBeforeTheNextScrub(t *testing.T) {
	d := startDamagedRange(t)
	require.NoError(t, d.client.PutVolume(t.Context(), &pb.Volume{Id: 7, Generation: 1}))
	leader, _ := d.waitForReplicas(keys.MakeVolumeKey(7))
	leader.deleteColumn(t, keys.ColumnVolume, keys.SpaceVolume)
	for _, n := range d.nodes {
		n.store.SetScrubInterval(100 * 365 * 24 * time.Hour)
	}
	require.Eventually(t, func() bool {
		_, err := d.client.RequireMajority().GetVolume(t.Context(), 7)
		return err == nil && leader.store.DescribeIntegrity().RepairCount == 1
	}, confirmationTimeout, 10*time.Millisecond)
}
