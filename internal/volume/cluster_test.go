package volume_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
	"github.com/rangestore/rangestore/internal/storage"
	"github.com/rangestore/rangestore/internal/storage/storagetest"
	"github.com/rangestore/rangestore/internal/volume"
	"github.com/rangestore/rangestore/internal/volumefile"
)

// testCluster has real storage nodes, and stands in for the controller and the volume ranges.
type testCluster struct {
	t testing.TB
	// network is nil in benchmarks, which use loopback.
	network     *rpctest.MemoryNetwork
	nodes       []*storagetest.Node
	fileSystems []*volumefile.MemoryFS
	// requestCounts counts by method the requests of the clients from newClient.
	requestCounts [256]atomic.Int64

	mutex            sync.Mutex
	records          map[uint64]*pb.Volume
	offered          pb.OpenVolumes
	isControllerDown bool
	closedIDs        []uint64
	chooseFault      func(address string, method rpc.MethodID) rpc.Fault
}

// runInSimulatedTime runs test with a cluster whose timeouts and hedge delays do not depend on the speed of the machine.
func runInSimulatedTime(t *testing.T, nodeCount int, test func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(2 * time.Hour) }) // Closed connections and delayed requests end after timers.
		test(t, startCluster(t, nodeCount))
	})
}

func startCluster(t testing.TB, nodeCount int) *testCluster {
	c := &testCluster{t: t, network: &rpctest.MemoryNetwork{}, records: map[uint64]*pb.Volume{}}
	for index := range nodeCount {
		c.fileSystems = append(c.fileSystems, volumefile.NewMemoryFS())
		c.nodes = append(c.nodes, c.startNode(storage.Options{FS: c.fileSystems[index]}))
	}
	return c
}

func (c *testCluster) startNode(options storage.Options) *storagetest.Node {
	return storagetest.StartAtEndpoint(c.t, c.network.StartEndpoint(c.t, options.Address), options)
}

func (c *testCluster) updateUnderMutex(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
}

// openVolume offers a volume on the nodes with the given indexes. Index -1 is a vacant slot.
func (c *testCluster) openVolume(dataCount int, nodeIndexes ...int) *pb.Volume {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	record := &pb.Volume{Id: uint64(len(c.records) + 1), Code: &pb.RedundancyCode{DataCount: uint32(dataCount), ParityCount: uint32(len(nodeIndexes) - dataCount)}}
	for slot, index := range nodeIndexes {
		member := &pb.VolumeMember{}
		if index >= 0 {
			record.InitialMemberCount++
			member.DiskId, member.Address = c.nodes[index].OpenMember(c.t, 0, record.Id, slot, false).DiskId, c.nodes[index].Address
		}
		record.Members = append(record.Members, member)
	}
	if c.records[record.Id] = record; dataCount == 1 {
		c.offered.Replicated = append(c.offered.Replicated, record)
	} else {
		c.offered.Coded = append(c.offered.Coded, record)
	}
	return record
}

func (c *testCluster) CallController(_ context.Context, request *pb.ControlRequest) (*pb.ControlResponse, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isControllerDown {
		return nil, object.ServiceUnavailable
	}
	if request.GetGetStatus() != nil {
		status := &pb.ClusterStatus{}
		for _, node := range c.nodes {
			status.Nodes = append(status.Nodes, &pb.NodeStatus{Report: &pb.NodeReport{
				Role: pb.NodeRole_NODE_ROLE_STORAGE, Address: node.Address, Disks: node.Service.ListDisks(),
			}})
		}
		return &pb.ControlResponse{Status: status}, nil
	}
	c.closedIDs = append(c.closedIDs, request.GetVolume().GetGetOpenVolumes().ClosedVolumeIds...)
	return &pb.ControlResponse{Volume: &pb.VolumeControlResponse{OpenVolumes: c.offered.CloneVT()}}, nil
}

func (c *testCluster) GetVolume(_ context.Context, volumeID uint64) (*pb.Volume, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.records[volumeID] == nil {
		return nil, object.NotFound
	}
	return c.records[volumeID].CloneVT(), nil
}

// newClient returns a client that prefers the members on node 0, but reaches every node by network.
func (c *testCluster) newClient(cacheSize int64) *volume.Client {
	options := rpc.ClientOptions{Credentials: c.nodes[0].Credentials, ChooseFault: func(address string, method rpc.MethodID) (fault rpc.Fault) {
		c.requestCounts[method].Add(1)
		c.updateUnderMutex(func() {
			if c.chooseFault != nil {
				fault = c.chooseFault(address, method)
			}
		})
		return fault
	}}
	if c.network != nil {
		options.Dial = c.network.DialAddress
	}
	transport := rpc.NewClient(options)
	client := volume.NewClient(volume.Options{
		Client: transport, Metadata: c, LocalAddress: c.nodes[0].Address, CacheSize: cacheSize, Logger: slog.New(slog.DiscardHandler),
	})
	c.t.Cleanup(func() { client.Close(); transport.Close() })
	return client
}

func (c *testCluster) countWriteRequests() int64 {
	return c.requestCounts[rpc.WriteShard.ID].Load() + c.requestCounts[volume.WriteShardBatch.ID].Load()
}

func (c *testCluster) getMemberID(record *pb.Volume, slot int) *pb.MemberID {
	return &pb.MemberID{DiskId: record.Members[slot].DiskId, VolumeId: record.Id}
}

func (c *testCluster) getMemberPath(record *pb.Volume, slot int) string {
	return fmt.Sprintf("/disk/members-%016x/%012d-%d.member", record.Members[slot].DiskId, record.Id, slot)
}

func (c *testCluster) countShards(record *pb.Volume, slot int) int {
	info, err := rpc.GetMember.Call(context.Background(), c.nodes[0].Client, record.Members[slot].Address, c.getMemberID(record, slot))
	require.NoError(c.t, err)
	return int(info.ShardCount)
}

type testChunk struct {
	address volume.ChunkAddress
	content []byte
}

func (c testChunk) getID() *pb.ChunkID {
	return &pb.ChunkID{WriteId: c.address.WriteID[:], Index: c.address.Index}
}

func (c testChunk) getReference() *pb.ChunkReference {
	owner := &pb.ChunkOwner{RangeKey: []byte("bucket01images/host-0001/2027-01-07.img"), ContentId: c.address.WriteID[:], PartNumber: 1}
	return &pb.ChunkReference{Owner: owner, WriteId: c.address.WriteID[:], ChunkIndex: c.address.Index}
}

func tryWriteChunk(ctx context.Context, client *volume.Client, size int) (chunk testChunk, err error) {
	chunk.address = volume.ChunkAddress{WriteID: object.NewWriteID(0), Index: 3, Size: size}
	data := buffer.GetBuffer(size)
	defer data.Release()
	_, _ = rand.NewChaCha8([32]byte(slices.Repeat(chunk.address.WriteID[:], 2))).Read(data.Bytes)
	chunk.content = slices.Clone(data.Bytes)
	header := &pb.ShardHeader{Chunk: chunk.getReference(), ChunkSize: uint32(len(data.Bytes))}
	chunk.address.VolumeID, err = client.WriteChunks(ctx, []*pb.ShardHeader{header}, data)
	return chunk, err
}

func writeChunk(t testing.TB, client *volume.Client, size int) testChunk {
	t.Helper()
	chunk, err := tryWriteChunk(t.Context(), client, size)
	require.NoError(t, err)
	return chunk
}

// readRange fails the test if the client returns wrong bytes.
func readRange(t testing.TB, client *volume.Client, chunk testChunk, offset, length int) error {
	t.Helper()
	pieces, err := client.ReadChunk(t.Context(), chunk.address, offset, length)
	var actual []byte
	for _, piece := range pieces {
		actual = append(actual, piece.Bytes...)
		piece.Release()
	}
	if err == nil && string(actual) != string(chunk.content[offset:offset+length]) {
		t.Errorf("offset %d and length %d of a chunk of %d bytes have wrong content", offset, length, chunk.address.Size)
	}
	return err
}

func requireReadable(t testing.TB, client *volume.Client, chunk testChunk) {
	t.Helper()
	size := chunk.address.Size
	require.NoError(t, readRange(t, client, chunk, 0, size))
	random := rand.New(rand.NewPCG(uint64(size), 0))
	for range min(size, 4) {
		offset := random.IntN(size)
		require.NoError(t, readRange(t, client, chunk, offset, 1+random.IntN(size-offset)))
		require.NoError(t, readRange(t, client, chunk, offset, 1))
	}
}
