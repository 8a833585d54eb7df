package metadata

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadataclient"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
)

type sweptNode struct {
	fs       vfs.FS
	store    *replica.Store
	endpoint *rpctest.Endpoint
}

// sweptCluster is metadata nodes, and the acknowledged parts that a sweep must keep.
type sweptCluster struct {
	*testing.T
	network rpctest.MemoryNetwork
	nodes   []*sweptNode
	client  *metadataclient.Client
	now     *pb.CommandTime
	uploads []*sweptUpload
}

type sweptUpload struct {
	key         keys.RangeKey
	id          []byte
	parts       []*pb.Part
	isCompleted bool
}

func (c *sweptCluster) startNode(fs vfs.FS, address string) *sweptNode {
	endpoint := c.network.StartEndpoint(c, address)
	store, err := replica.Open(replica.Options{
		Directory: "store", FS: fs, Address: endpoint.Address, Server: endpoint.Server, Client: endpoint.Client,
		Clock: new(clock.Local), NewMachine: NewMachine,
	})
	require.NoError(c, err)
	c.Cleanup(func() { _ = store.Close() })
	startResumer(c.T, store)
	RegisterService(Options{
		WaitUntilArchived: func(context.Context, *pb.RangeDescriptor) error { return nil },
		Server:            endpoint.Server, Client: endpoint.Client, Credentials: endpoint.Credentials, Store: store,
		Logger: slog.New(slog.DiscardHandler),
		HandleControl: func(context.Context, *pb.ControlRequest) (*pb.ControlResponse, error) {
			return &pb.ControlResponse{}, nil
		},
	})
	return &sweptNode{fs: fs, store: store, endpoint: endpoint}
}

func (c *sweptCluster) proposeCommand(key keys.RangeKey, command *pb.Command) *pb.Outcome {
	outcome, err := c.client.Propose(c.Context(), key, command)
	require.NoError(c, err)
	return outcome
}

// extendUploads opens one more upload for each key, adds parts to all open ones, and completes the oldest of them. It
// then moves the commit floor past every write, so that a missing part would be reclaimable.
func (c *sweptCluster) extendUploads(objectKeys ...string) {
	for _, objectKey := range objectKeys {
		key := makeTestKey(objectKey)
		outcome := c.proposeCommand(key, objectstatetest.NewCreateUpload(c.now, nil))
		c.uploads = append(c.uploads, &sweptUpload{key: key, id: outcome.UploadId})
	}
	for _, upload := range c.uploads {
		for index := 0; index < 25 && !upload.isCompleted; index++ {
			part := objectstatetest.NewPart(uint32(len(upload.parts)+1), 1, c.now.UptimeUs, 1)
			c.proposeCommand(upload.key, objectstatetest.NewCommitPart(c.now, upload.id, part))
			upload.parts = append(upload.parts, part)
		}
	}
	oldest := c.uploads[slices.IndexFunc(c.uploads, func(upload *sweptUpload) bool { return !upload.isCompleted })]
	c.proposeCommand(oldest.key, objectstatetest.NewComplete(c.now, oldest.id, oldest.parts))
	oldest.isCompleted, c.now = true, &pb.CommandTime{UptimeUs: c.now.UptimeUs + time.Hour.Microseconds()}
	for _, upload := range c.uploads {
		c.proposeCommand(upload.key, &pb.Command{Time: c.now, Operation: &pb.Command_AdvanceFloor{AdvanceFloor: &pb.AdvanceFloor{LagUs: 1}}})
	}
}

func (c *sweptCluster) waitForLeader(key keys.RangeKey) (leader *sweptNode, voters *replica.Voters) {
	require.Eventually(c, func() bool {
		return slices.ContainsFunc(c.nodes, func(n *sweptNode) bool {
			leader = n
			voters, _ = n.store.GetVoters(key)
			return voters != nil
		})
	}, confirmationTimeout, time.Millisecond)
	return leader, voters
}

func (c *sweptCluster) changeRange(key keys.RangeKey, request *pb.ChangeRangeRequest) {
	require.Eventually(c, func() bool {
		leader, voters := c.waitForLeader(key)
		request.RangeId, request.Generation = voters.Range.RangeId, voters.Range.Generation
		_, err := leader.store.ChangeRange(c.Context(), request)
		return err == nil
	}, confirmationTimeout, 10*time.Millisecond)
}

// verifySweep asks the majority, and then each replica by itself, about every part and one write that never committed.
func (c *sweptCluster) verifySweep(stage string) {
	for _, upload := range c.uploads {
		check := &pb.CheckChunks{VolumeId: 1}
		for _, part := range append(slices.Clone(upload.parts), objectstatetest.NewPart(1, 1, 0, 1)) {
			owner := &pb.ChunkOwner{RangeKey: upload.key, ContentId: upload.id, PartNumber: part.Number}
			check.Chunks = append(check.Chunks, &pb.ChunkReference{Owner: owner, WriteId: part.WriteId})
		}
		expected := slices.Repeat([]pb.ChunkState{pb.ChunkState_CHUNK_STATE_REFERENCED}, len(upload.parts))
		expected = append(expected, pb.ChunkState_CHUNK_STATE_RECLAIMABLE)
		query := &pb.Query{Operation: &pb.Query_CheckChunks{CheckChunks: check}}
		result, err := c.client.RequireMajority().Query(c.Context(), upload.key, query)
		require.NoError(c, err, stage)
		require.Equal(c, expected, result.ChunkStates, stage)

		encodedQuery, err := query.MarshalVT()
		require.NoError(c, err)
		var dumps []map[string]string
		_, voters := c.waitForLeader(upload.key)
		for _, n := range c.nodes {
			require.Eventually(c, func() bool {
				view, err := n.store.ReadReplica(c.Context(), voters.Range.RangeId, voters.AppliedIndex, upload.key)
				if err != nil {
					return false
				}
				encoded, err := objectstate.RunQuery(view, upload.key, encodedQuery)
				dumps, result = append(dumps, objectstatetest.DumpView(c, view, keys.SpaceObject.GetColumns()...)), &pb.QueryResult{}
				return err == nil && result.UnmarshalVT(encoded) == nil
			}, confirmationTimeout, time.Millisecond, stage)
			require.Equal(c, expected, result.ChunkStates, "%s, on %s", stage, n.endpoint.Address)
			require.Equal(c, dumps[0], dumps[len(dumps)-1], "%s, on %s", stage, n.endpoint.Address)
		}
	}
}

// Open and completed uploads that are older than the commit floor keep every chunk, on the leader and on followers.
func TestUploadsSurviveSweepAfterRestartSplitAndSnapshot(t *testing.T) {
	t.Parallel()
	c := &sweptCluster{T: t, now: &pb.CommandTime{UptimeUs: time.Hour.Microseconds()}}
	var addresses []string
	for range 3 {
		c.nodes = append(c.nodes, c.startNode(vfs.NewMem(), ""))
		addresses = append(addresses, c.nodes[len(c.nodes)-1].endpoint.Address)
	}
	transport := c.network.StartEndpoint(t, "").Client
	require.NoError(t, BootstrapStores(t.Context(), transport, addresses))
	c.client = metadataclient.New(transport, addresses)
	c.proposeCommand(makeTestKey(""), &pb.Command{Operation: &pb.Command_ConfigureBucket{ConfigureBucket: &pb.BucketConfig{Generation: 1}}})
	c.extendUploads("a", "b", "y", "z")
	c.verifySweep("at first")

	for _, n := range c.nodes {
		n.endpoint.Close()
		require.NoError(t, n.store.Close())
	}
	for index, n := range c.nodes {
		c.nodes[index] = c.startNode(n.fs, n.endpoint.Address)
	}
	c.verifySweep("after a restart")
	c.extendUploads("b", "y")

	c.changeRange(makeTestKey("m"), &pb.ChangeRangeRequest{SplitKey: makeTestKey("m")})
	c.verifySweep("after a split")
	c.extendUploads("a", "z")

	added := c.startNode(vfs.NewMem(), "")
	identity := added.store.GetIdentity()
	require.NoError(t, added.store.SetClusterID(c.nodes[0].store.GetIdentity().ClusterId))
	c.nodes = append(c.nodes, added)
	for _, key := range []keys.RangeKey{makeTestKey("a"), makeTestKey("z")} {
		_, voters := c.waitForLeader(key)
		addition := &pb.ReplicaDescriptor{StoreId: identity.StoreId, Address: identity.Address}
		c.changeRange(key, &pb.ChangeRangeRequest{Voters: append(slices.Clone(voters.Range.Replicas), addition)})
		c.changeRange(key, &pb.ChangeRangeRequest{TransferToStoreId: identity.StoreId})
	}
	c.verifySweep("after a snapshot")
	c.extendUploads("a", "z")
	c.verifySweep("after further parts on the new leader")
}
