package rebuild

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/archivestore"
	"github.com/rangestore/rangestore/internal/archivestore/archivetest"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadata"
	"github.com/rangestore/rangestore/internal/metadata/archive"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/replica/evidence"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/storage/witnessstore"
	"github.com/rangestore/rangestore/internal/witness"
)

const testClusterID, testBucketID = 77, 1

var (
	objectSpan    = keys.SpaceObject.GetSpan()
	testTime      = &pb.CommandTime{WallUs: 1.8e15, UptimeUs: 1e12}
	discardLogger = slog.New(slog.DiscardHandler)
)

// testCluster has empty metadata nodes, 3 witnesses and an archive in memory.
type testCluster struct {
	testing.TB
	options   FenceOptions
	services  []*Service
	nodeCount int
	// witnessDisks and stopWitnesses are in the order of options.StorageAddresses.
	witnessDisks  []witnessDisk
	stopWitnesses []func()
	key           *clusterkey.Key
	blobs         archivetest.Store
	directory     []*pb.RangeLocation
	// hasNewHosts is set if the hosts of the metadata nodes have no mark of a former node.
	hasNewHosts atomic.Bool
}

func (c *testCluster) openMarkPage(uint64) (*evidence.Page, error) {
	page := evidence.NewHeapPage()
	if len(c.services) == c.nodeCount && !c.hasNewHosts.Load() {
		page.WriteMark(evidence.Mark{BootID: 1})
	}
	return page, nil
}

// formerStoreID is that of a lost store, whose boot 1 all witnesses know.
const formerStoreID = 7

func (c *testCluster) registerBoot(address string, entry *pb.BootEntry) {
	_, err := witness.RegisterBoot.Call(c.Context(), c.services[0].Client, address, &pb.BootRequest{Entry: entry})
	require.NoError(c, err)
}

type witnessDisk string

func (witnessDisk) GetClusterID() uint64          { return testClusterID }
func (witnessDisk) GetHighestVolumeID() uint64    { return 0 }
func (d witnessDisk) ListDisks() []*pb.DiskReport { return []*pb.DiskReport{{Path: string(d)}} }

func startCluster(t testing.TB, nodeCount int) *testCluster {
	c := &testCluster{TB: t, nodeCount: nodeCount, options: FenceOptions{ClusterID: testClusterID}}
	secret, err := clusterkey.ParseSecret([]byte("0123456789abcdef"))
	require.NoError(t, err)
	c.key, err = secret.UnwrapKey(secret.CreateUnsaltedKey())
	require.NoError(t, err)
	c.witnessDisks = []witnessDisk{witnessDisk(t.TempDir()), witnessDisk(t.TempDir()), witnessDisk(t.TempDir())}
	c.restartWitnesses()
	for range nodeCount {
		endpoint := rpctest.Start(t, "", nil)
		store, err := replica.Open(replica.Options{Directory: t.TempDir(), Address: endpoint.Address, Server: endpoint.Server,
			Client: endpoint.Client, Clock: new(clock.Local), NewMachine: metadata.NewMachine, OpenMarkPage: c.openMarkPage})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, store.Close()) })
		c.options.MetadataAddresses = append(c.options.MetadataAddresses, endpoint.Address)
		c.services = append(c.services, NewService(Options{Store: store, Server: endpoint.Server, Client: endpoint.Client,
			Credentials: endpoint.Credentials, Controller: c, Logger: discardLogger, AuditLogger: discardLogger,
			OpenArchive: func(context.Context, []string) (archivestore.Reader, error) { return &c.blobs, nil }}))
	}
	for _, address := range c.options.StorageAddresses {
		c.registerBoot(address, &pb.BootEntry{StoreId: formerStoreID, Number: 1, BootId: 1})
	}
	return c
}

// restartWitnesses starts them at new addresses. They do not know the cluster version, as without a controller.
func (c *testCluster) restartWitnesses() {
	for _, stopWitness := range c.stopWitnesses {
		stopWitness()
	}
	c.options.StorageAddresses, c.stopWitnesses = nil, nil
	for _, disk := range c.witnessDisks {
		endpoint := rpctest.Start(c, "", nil)
		store := witnessstore.New(witnessstore.Options{Server: endpoint.Server, Directories: []string{string(disk)}, Disks: disk,
			GetKey: func() *clusterkey.Key { return c.key }, GetClusterVersion: func() clusterversion.Version { return 0 },
			GetContacts: func() *pb.Contacts { return nil }, Logger: discardLogger})
		ctx, cancel := context.WithCancel(c.Context())
		var worker sync.WaitGroup
		worker.Go(func() { store.Run(ctx) })
		stopWitness := func() { endpoint.Close(); cancel(); worker.Wait() }
		c.Cleanup(stopWitness)
		c.options.StorageAddresses, c.stopWitnesses = append(c.options.StorageAddresses, endpoint.Address), append(c.stopWitnesses, stopWitness)
	}
}

func (c *testCluster) CallController(_ context.Context, request *pb.ControlRequest) (*pb.ControlResponse, error) {
	response := &pb.ControlResponse{}
	for _, location := range c.directory {
		if string(request.GetLookupRanges().Key) < string(location.Range.EndKey) {
			response.Ranges = append(response.Ranges, location)
		}
	}
	return response, nil
}

func (c *testCluster) fenceSpans(spans ...keys.Span) (*Round, error) {
	options := c.options
	options.Spans = spans
	return FenceSpans(c.Context(), c.services[0].Client, options)
}

// planRound returns the requests that rebuild spans on all nodes.
func (c *testCluster) planRound(failedSources []*pb.RebuildSource, spans ...keys.Span) (requests []*pb.RebuildRequest) {
	round, err := c.fenceSpans(spans...)
	require.NoError(c, err)
	request := round.MakePlanRequest()
	request.FailedSources = failedSources
	response, err := PlanRanges.Call(c.Context(), c.services[0].Client, c.options.MetadataAddresses[0], request)
	require.NoError(c, err)
	for _, plan := range response.Ranges {
		requests = append(requests, round.MakeRebuildRequest(plan, round.Stores))
	}
	return requests
}

func (c *testCluster) rebuildRange(request *pb.RebuildRequest) (*pb.RebuildResponse, error) {
	return RebuildRange.Call(c.Context(), c.services[0].Client, c.options.MetadataAddresses[0], request)
}

func (c *testCluster) writeMessage(name archive.Name, message interface{ MarshalVT() ([]byte, error) }) {
	data, err := message.MarshalVT()
	require.NoError(c, err)
	_, err = c.blobs.WriteBlob(c.Context(), name.String(), data)
	require.NoError(c, err)
}

// writeBase archives source as range 1 in era 1 at progress 1.
func (c *testCluster) writeBase(source *objectstatetest.Store) {
	const pieceSize = 2 << 20
	source.ReadRange(objectSpan.Start, func(view statemachine.View) error {
		base := &pb.ArchiveBase{Range: &pb.RangeDescriptor{RangeId: 1, StartKey: objectSpan.Start, EndKey: objectSpan.End},
			History: &pb.History{Eras: firstEras}, Progress: 1, MachineState: view.State}
		codec := archive.NewCodec()
		for view.Iterator.First(); view.Iterator.Valid(); {
			var records []byte
			for ; view.Iterator.Valid() && len(records) < pieceSize; view.Iterator.Next() {
				records = packed.AppendField(packed.AppendField(records, view.Iterator.Key()), view.Iterator.Value())
			}
			_, err := c.blobs.WriteBlob(c.Context(), archive.MakeBaseName(base, 1).MakePieceName(len(base.Pieces)).String(),
				codec.CompressFields(records))
			require.NoError(c, err)
			base.Pieces = append(base.Pieces, &pb.ArchivePiece{Size: int64(len(records))})
		}
		c.writeMessage(archive.MakeBaseName(base, 1), base)
		return view.Iterator.Error()
	})
}

func newLockedBucket(t testing.TB, store *objectstatetest.Store) *objectstatetest.Store {
	require.Nil(t, store.ConfigureBucket(testBucketID, &pb.BucketConfig{Generation: 1, Versioning: pb.Versioning_VERSIONING_ENABLED,
		IsLockEnabled: true, DefaultRetention: &pb.DefaultRetention{Mode: pb.RetentionMode_RETENTION_MODE_COMPLIANCE, Years: 7}}))
	return store
}

func makeKey(index int) keys.RangeKey {
	return keys.MakeObjectKey(testBucketID, fmt.Sprintf("agent-%04d/2030-01-01/image-%09d.vhdx", index%3000, index))
}

func makePuts(t testing.TB, firstIndex, count int) (requests []objectstatetest.Request) {
	attributes := &pb.ObjectAttributes{Headers: []*pb.Attribute{{Name: "content-type", Value: []byte("application/octet-stream")}}}
	for index := range count {
		put := objectstatetest.NewPut(testTime, objectstatetest.NewPart(1, object.ChunkSize, testTime.UptimeUs, 1), attributes)
		requests = append(requests, objectstatetest.NewRequest(t, makeKey(firstIndex+index), put))
	}
	return requests
}

var (
	leftOfKey4  = keys.Span{Start: objectSpan.Start, End: makeKey(4)}
	rightOfKey4 = keys.Span{Start: makeKey(4), End: objectSpan.End}
)

// startArchivedCluster has a base with versions of the keys 0 to 9, and an upload whose part is still in the part log.
func startArchivedCluster(t *testing.T, nodeCount int) (*testCluster, *objectstatetest.Store) {
	t.Parallel()
	c, source := startCluster(t, nodeCount), newLockedBucket(t, objectstatetest.NewStore(t))
	source.ApplyBatch(makePuts(t, 0, 10)...)
	upload := source.ApplyCommand(makeKey(7), objectstatetest.NewCreateUpload(testTime, nil))
	commit := objectstatetest.NewCommitPart(testTime, upload.UploadId, objectstatetest.NewPart(1, 100, testTime.UptimeUs, 1))
	commit.RequiredVersion = clusterversion.Latest
	require.Nil(t, source.ApplyCommand(makeKey(7), commit).Error)
	require.Equal(t, 1, source.CountRecords(keys.ColumnPartLog))
	c.writeBase(source)
	return c, source
}

func TestPartOfAnArchivedRangeEqualsTheSideOfASplit(t *testing.T) {
	c, source := startArchivedCluster(t, 3)
	requests := c.planRound(nil, rightOfKey4)
	require.Len(t, requests, 1)
	response, err := c.rebuildRange(requests[0])
	require.NoError(t, err)
	require.EqualValues(t, 6, response.VersionCount)
	repeated, err := c.rebuildRange(requests[0])
	require.NoError(t, err)
	require.True(t, response.EqualVT(repeated))

	source.SplitRange(rightOfKey4.Start)
	expected, err := source.ReadLocal(rightOfKey4.Start)
	require.NoError(t, err)
	expectedRecords := objectstatetest.DumpView(t, expected, keys.SpaceObject.GetColumns()...)
	for _, service := range c.services {
		view, err := service.Store.ReadReplica(t.Context(), response.Range.RangeId, 0, rightOfKey4.Start)
		require.NoError(t, err)
		require.Equal(t, expectedRecords, objectstatetest.DumpView(t, view, keys.SpaceObject.GetColumns()...))
		require.Equal(t, expected.State, view.State)
	}
}

func TestUnreadableSourceBecomesADefectOfTheNextPlan(t *testing.T) {
	c, _ := startArchivedCluster(t, 1)
	c.blobs.SetHook(func(_ context.Context, operation archivetest.Operation, name string) error {
		if operation == archivetest.BeforeRead && strings.HasPrefix(name, string(archive.KindPiece)) {
			return archivestore.ErrUnreadable
		}
		return nil
	})
	request := c.planRound(nil, objectSpan)[0]
	require.Empty(t, request.Plan.Defects)
	_, err := c.rebuildRange(request)
	require.ErrorIs(t, err, object.NotFound)
	require.Empty(t, c.services[0].Store.ListReplicas())

	plan := c.planRound([]*pb.RebuildSource{request.Plan.Source}, objectSpan)[0].Plan
	require.Nil(t, plan.Source)
	require.Contains(t, strings.Join(plan.Defects, "\n"), "missing or unreadable")
	_, err = c.rebuildRange(c.planRound(nil, keys.SpaceSystem.GetSpan())[0])
	require.ErrorIs(t, err, object.InvalidArgument)
}

func TestLaterRoundSupersedesAnEarlierOne(t *testing.T) {
	c, _ := startArchivedCluster(t, 1)
	earlier := c.planRound(nil, leftOfKey4)[0]
	c.planRound(nil, objectSpan)
	_, err := c.rebuildRange(earlier)
	require.ErrorIs(t, err, object.Conflict)
	require.Empty(t, c.services[0].Store.ListReplicas())
}

func TestCoordinatorsWithoutACommonMetadataNodeGetDistinctEpochs(t *testing.T) {
	c, _ := startArchivedCluster(t, 1)
	c.options.MetadataAddresses = nil
	isTaken := map[uint64]bool{}
	for range 10 {
		var coordinators sync.WaitGroup
		rounds := make([]*Round, 4)
		for index := range rounds {
			coordinators.Go(func() { rounds[index], _ = c.fenceSpans(rightOfKey4) })
		}
		coordinators.Wait()
		last, err := c.fenceSpans(rightOfKey4)
		require.NoError(t, err)
		for _, round := range append(rounds, last) {
			if round != nil {
				require.False(t, isTaken[round.Epoch], "epoch %x", round.Epoch)
				isTaken[round.Epoch] = true
			}
		}
		c.restartWitnesses()
	}
	c.stopWitnesses[0]()
	_, err := c.fenceSpans(rightOfKey4)
	require.NoError(t, err)
	c.stopWitnesses[1]()
	_, err = c.fenceSpans(rightOfKey4)
	require.ErrorContains(t, err, "1 of 3 storage nodes")
}

func TestMinorityTakesAnEpochAboveThoseThatItHasMissed(t *testing.T) {
	c, _ := startArchivedCluster(t, 1)
	addresses := c.options.StorageAddresses
	c.options.MetadataAddresses, c.options.StorageAddresses = nil, addresses[:2]
	missed, err := c.fenceSpans(objectSpan)
	require.NoError(t, err)
	c.options.StorageAddresses, c.options.IsMinority = addresses[2:], true
	round, err := c.fenceSpans(objectSpan)
	require.NoError(t, err)
	require.Greater(t, round.Epoch, missed.Epoch)
}

func TestFenceTellsAStoreOfItsRemovedReplicas(t *testing.T) {
	c, _ := startArchivedCluster(t, 1)
	response, err := c.rebuildRange(c.planRound(nil, leftOfKey4)[0])
	require.NoError(t, err)
	moved := response.Range.CloneVT()
	moved.Generation, moved.NextReplicaId = moved.Generation+1, 3
	moved.Replicas = []*pb.ReplicaDescriptor{{ReplicaId: 2, StoreId: 1, Address: "other"}}
	c.options.CurrentRanges = []*pb.RangeDescriptor{moved}
	_, err = c.fenceSpans(rightOfKey4)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return len(c.services[0].Store.ListReplicas()) == 0 }, time.Minute, 10*time.Millisecond)
}

func TestFencedReplicaIsDeletedOnlyWhenAllItsKeysHaveLeaders(t *testing.T) {
	c, _ := startArchivedCluster(t, 1)
	rebuildSpan := func(span keys.Span, leaderStoreID uint64) *pb.RangeLocation {
		response, err := c.rebuildRange(c.planRound(nil, span)[0])
		require.NoError(t, err)
		return &pb.RangeLocation{Range: response.Range, LeaderStoreId: leaderStoreID}
	}
	countFencedReplicas := func(directory ...*pb.RangeLocation) int {
		c.directory = directory
		c.services[0].deleteReplacedReplicas(t.Context())
		return len(c.services[0].Store.ListFencedRanges())
	}
	whole, left := rebuildSpan(objectSpan, 1), rebuildSpan(leftOfKey4, 1)
	require.Equal(t, 1, countFencedReplicas(whole))
	require.Equal(t, 1, countFencedReplicas(left))
	right := rebuildSpan(rightOfKey4, 0)
	require.Equal(t, 1, countFencedReplicas(left, right))
	right.LeaderStoreId = 1
	require.Equal(t, 1, countFencedReplicas(right))
	require.Equal(t, 0, countFencedReplicas(left, right))
}

func TestOnlyRequestedChangesOfTheSystemRangeAreWorthAnExport(t *testing.T) {
	for command, expected := range map[*pb.SystemCommand]bool{
		{Operation: &pb.SystemCommand_PutSample{PutSample: &pb.TimeSample{}}}:                  false,
		{Operation: &pb.SystemCommand_RegisterNode{RegisterNode: &pb.NodeReport{}}}:            false,
		{Operation: &pb.SystemCommand_ChangeAccessKey{ChangeAccessKey: &pb.AccessKeyChange{}}}: true,
	} {
		encoded, err := clusterversion.EncodeCommand(command, clusterversion.Version2)
		require.NoError(t, err)
		require.Equal(t, expected, needsExport(keys.MakeSystemKey(), encoded), command)
	}
}

func TestCommandsWithAWrappedKeyAreRecognized(t *testing.T) {
	for command, expected := range map[*pb.SystemCommand]bool{
		{Operation: &pb.SystemCommand_CreateClusterKey{CreateClusterKey: []byte("key")}}:       true,
		{Operation: &pb.SystemCommand_ReplaceWrappedKey{ReplaceWrappedKey: []byte("key")}}:     true,
		{Operation: &pb.SystemCommand_ChangeAccessKey{ChangeAccessKey: &pb.AccessKeyChange{}}}: false,
	} {
		encoded, err := clusterversion.EncodeCommand(command, clusterversion.Version3)
		require.NoError(t, err)
		require.Equal(t, expected, hasWrappedKey(keys.MakeSystemKey(), encoded), command)
	}
}

// New hosts may answer at the addresses of metadata nodes that still run beside the absent storage nodes.
func TestRoundThatSkipsNoAddressRespectsTheLease(t *testing.T) {
	c := startCluster(t, 1)
	round, err := c.fenceSpans(keys.GetFullSpan())
	require.NoError(t, err)
	require.Zero(t, round.LeaseExpiry)
	require.True(t, round.mayMissLeaseHolder(map[string]*pb.WitnessFenceResponse{"a": {}, "b": {}, "c": {HasGateways: true}}))

	c.stopWitnesses[2]()
	round, err = c.fenceSpans(keys.GetFullSpan())
	require.NoError(t, err)
	require.NotZero(t, round.LeaseExpiry)

	set := &pb.StorageSet{Nodes: []*pb.NamedAddress{{Address: c.options.StorageAddresses[0]}, {Address: c.options.StorageAddresses[2]}}}
	_, err = witness.GrantLease.Call(t.Context(), c.services[0].Client, set.Nodes[0].Address,
		&pb.TierLeaseRequest{Sequence: 1, StorageSets: []*pb.StorageSet{set}})
	require.NoError(t, err)
	_, err = c.fenceSpans(keys.GetFullSpan())
	require.ErrorIs(t, err, ErrUnfencedQuorum)
}
