package archivestore_test

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/archivestore"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/referencescan"
	"github.com/rangestore/rangestore/internal/controller/volumeplanner"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
	"github.com/rangestore/rangestore/internal/storage"
	"github.com/rangestore/rangestore/internal/storage/repair"
	"github.com/rangestore/rangestore/internal/storage/storagetest"
	"github.com/rangestore/rangestore/internal/systemstate"
	"github.com/rangestore/rangestore/internal/volume"
	"github.com/rangestore/rangestore/internal/volumefile"
)

const (
	clusterID    = 7
	requestDelay = 5 * time.Second
	// A blob of largeSize is coded from 8 nodes.
	smallSize, largeSize = 1000, 200_001
)

var discardLogger = slog.New(slog.DiscardHandler)

var getClusterKey = sync.OnceValues(func() (*clusterkey.Key, []byte) {
	secret, _ := clusterkey.ParseSecret([]byte(rpctest.Secret))
	wrapped := secret.CreateUnsaltedKey()
	key, _ := secret.UnwrapKey(wrapped)
	return key, wrapped
})

type storageNode struct {
	*storagetest.Node
	fileSystem *volumefile.MemoryFS
	// stop is nil while the node is stopped.
	stop func()
}

// testCluster has real storage nodes, repair workers and a planner, and stands in for the volume ranges. It has no owner ranges,
// so a question to one panics.
type testCluster struct {
	repair.Metadata
	t         *testing.T
	network   rpctest.MemoryNetwork
	transport *rpc.Client
	planner   *volumeplanner.Planner
	store     *archivestore.Client
	addresses []string
	// directories are those of each node, or nil for one.
	directories []string

	isMetadataDown, isControllerSilent atomic.Bool
	listRequestCount                   atomic.Int64
	// All requests to pausedAddress, and the reads from delayedAddress, take requestDelay.
	pausedAddress, delayedAddress atomic.Value

	mutex   sync.Mutex
	nodes   map[string]*storageNode
	records map[uint64]*pb.Volume
}

type simulatedClock struct {
	clock.Local
	origin time.Time
}

func (c *simulatedClock) GetMonotonic() time.Duration { return time.Since(c.origin) }

func runInSimulatedTime(t *testing.T, nodeCount int, test func(*testing.T, *testCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, nodeCount)
		time.Sleep(3 * time.Second)
		test(t, c)
	})
}

func startCluster(t *testing.T, nodeCount int, directories ...string) *testCluster {
	t.Cleanup(func() { time.Sleep(2 * time.Hour) }) // Closed connections end after timers.
	c := &testCluster{t: t, directories: directories, nodes: map[string]*storageNode{}, records: map[uint64]*pb.Volume{}}
	key, wrappedKey := getClusterKey()
	for range nodeCount {
		node := c.startNode("", volumefile.NewMemoryFS())
		require.NoError(t, node.Service.SetClusterID(clusterID))
		node.Service.SetClusterKey(wrappedKey)
		c.addresses = append(c.addresses, node.Address)
	}
	c.transport = rpc.NewClient(rpc.ClientOptions{Credentials: c.nodes[c.addresses[0]].Credentials, Dial: c.network.DialAddress,
		ChooseFault: func(address string, method rpc.MethodID) rpc.Fault {
			if method == rpc.ListShards.ID {
				c.listRequestCount.Add(1)
			}
			if address == c.pausedAddress.Load() || address == c.delayedAddress.Load() && method == rpc.ReadShard.ID {
				return rpc.Fault{Delay: requestDelay}
			}
			return rpc.Fault{}
		}})
	c.planner = volumeplanner.New(volumeplanner.Options{Cluster: c, Metadata: c, Scanner: emptyScanner{}, Client: c.transport,
		Clock: &simulatedClock{origin: time.Now()}, Logger: discardLogger})
	go c.planner.Run(t.Context())
	c.store = archivestore.NewClient(archivestore.Options{
		Volumes: volume.Options{Client: c.transport, Metadata: c, Logger: discardLogger},
		GetKey:  func() *clusterkey.Key { return key }, ListAddresses: func() []string { return c.addresses },
	})
	t.Cleanup(func() { c.store.Close(); c.transport.Close() })
	return c
}

func (c *testCluster) startNode(address string, fileSystem *volumefile.MemoryFS) *storageNode {
	endpoint := c.network.StartEndpoint(c.t, address)
	require.NoError(c.t, fileSystem.MakeDirectory("/state"))
	options := storage.Options{FS: fileSystem, Directories: c.directories, StateDirectories: []string{"/state"},
		IsDiskRebuilt: func(ctx context.Context, directory string) bool {
			query := &pb.VolumeControlRequest_IsDiskRebuilt{IsDiskRebuilt: &pb.FailedDirectory{Address: endpoint.Address, Path: directory}}
			response, err := c.planner.HandleRequest(ctx, &pb.VolumeControlRequest{Operation: query})
			return err == nil && response.IsDiskRebuilt && !c.isControllerSilent.Load()
		}}
	node := &storageNode{Node: storagetest.StartAtEndpoint(c.t, endpoint, options), fileSystem: fileSystem}
	volumes := volume.NewClient(volume.Options{Client: node.Client, Metadata: c, Logger: discardLogger})
	ctx, cancel := context.WithCancel(c.t.Context())
	go repair.New(repair.Options{Server: node.Server, Client: node.Client, Metadata: c, Volumes: volumes, Cluster: c,
		CheckDisk: node.Service.CheckDisk, GetKey: func() *clusterkey.Key { return nil }, Logger: discardLogger}).Run(ctx)
	node.stop = func() { cancel(); volumes.Close(); node.Stop(c.t) }
	c.t.Cleanup(node.stop)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nodes[node.Address] = node
	return node
}

func (c *testCluster) stopNode(address string) {
	c.mutex.Lock()
	stop := c.nodes[address].stop
	c.nodes[address].stop = nil
	c.mutex.Unlock()
	if stop != nil {
		stop()
	}
}

// restartNode keeps the node's disk if fileSystem is nil.
func (c *testCluster) restartNode(address string, fileSystem *volumefile.MemoryFS) {
	if c.stopNode(address); fileSystem == nil {
		fileSystem = c.nodes[address].fileSystem
	}
	c.startNode(address, fileSystem)
	time.Sleep(time.Second)
}

func (c *testCluster) GetTime() *pb.CommandTime  { return &pb.CommandTime{} }
func (c *testCluster) GetSettings() *pb.Settings { return systemstate.GetDefaultSettings() }

func (*testCluster) GetTimeSample() *pb.TimeSample { return nil }

func (c *testCluster) GetClusterVersion() clusterversion.Version {
	return clusterversion.Latest
}

func (c *testCluster) ListStorageNodes() (statuses []*pb.NodeStatus) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for address, node := range c.nodes {
		status := &pb.NodeStatus{Report: &pb.NodeReport{Address: address, BootId: node.Options.BootID}}
		if node.stop != nil {
			status.Report.Disks, status.IsLive, status.HasReported = node.Service.ListDisks(), true, true
		}
		statuses = append(statuses, status)
	}
	return statuses
}

func (c *testCluster) CallController(ctx context.Context, request *pb.ControlRequest) (*pb.ControlResponse, error) {
	if c.isMetadataDown.Load() || !request.GetVolume().GetGetOpenVolumes().IsArchive {
		return nil, object.ServiceUnavailable
	}
	response, err := c.planner.HandleRequest(ctx, request.GetVolume())
	return &pb.ControlResponse{Volume: response.CloneVT()}, err
}

func (c *testCluster) GetVolume(_ context.Context, volumeID uint64) (*pb.Volume, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isMetadataDown.Load() {
		return nil, object.ServiceUnavailable
	} else if c.records[volumeID] == nil {
		return nil, object.NotFound
	}
	return c.records[volumeID].CloneVT(), nil
}

func (c *testCluster) PutVolume(_ context.Context, record *pb.Volume) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isMetadataDown.Load() {
		c.mutex.Unlock()
		defer c.mutex.Lock()
		time.Sleep(5 * time.Second)
		return object.ServiceUnavailable
	} else if record.Generation != c.records[record.Id].GetGeneration()+1 {
		return object.Conflict
	}
	c.records[record.Id] = record.CloneVT()
	return nil
}

func (*testCluster) FindLastVolumeID(context.Context) (uint64, error) { return 0, nil }

func (c *testCluster) ScanVolumes(_ context.Context, _ uint64, visit func(*pb.Volume)) error {
	c.mutex.Lock()
	records := slices.Collect(maps.Values(c.records))
	c.mutex.Unlock()
	for _, record := range records {
		visit(record.CloneVT())
	}
	return nil
}

// newReader returns a reader that knows only the addresses and the key.
func (c *testCluster) newReader() archivestore.Reader {
	key, _ := getClusterKey()
	return archivestore.NewReader(archivestore.ReaderOptions{Client: c.transport, Key: key, Addresses: c.addresses, Logger: discardLogger})
}

// listArchiveVolumes returns the IDs of those that have a member on a running node.
func (c *testCluster) listArchiveVolumes() (ids []uint64) {
	discovery, err := archivestore.DiscoverStorageNodes(c.t.Context(), c.transport, c.addresses)
	require.NoError(c.t, err)
	for _, node := range discovery.Nodes {
		for _, member := range node.Disks[0].Members {
			ids = append(ids, member.VolumeId)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func (c *testCluster) requireHealthyAfter(delay time.Duration) {
	c.t.Helper()
	time.Sleep(delay)
	status := c.planner.GetStatus()
	require.Zero(c.t, status.DegradedCount+status.UnavailableCount, status.BlockingCause)
	require.Empty(c.t, status.BlockingCause)
}

type testBlob struct {
	archivestore.Blob
	data []byte
	// members are those of the volume when the blob was written.
	members []*pb.VolumeMember
}

func (b testBlob) getMemberID(slot int) *pb.MemberID {
	return &pb.MemberID{DiskId: b.members[slot].DiskId, VolumeId: b.Address.VolumeId}
}

func (b testBlob) getMemberPath(slot int) string {
	return fmt.Sprintf("/disk/members-%016x/%d-%d.archive", b.members[slot].DiskId, b.Address.VolumeId, slot)
}

func (c *testCluster) writeBlob(name string, size int) testBlob {
	c.t.Helper()
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte(fmt.Appendf(nil, "%32s", name))).Read(data)
	blob, err := c.store.WriteBlob(c.t.Context(), name, data)
	require.NoError(c.t, err)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return testBlob{blob, data, c.records[blob.Address.VolumeId].Members}
}

func (c *testCluster) deleteShards(blob testBlob, slots ...int) {
	for _, slot := range slots {
		request := &pb.DeleteShardsRequest{Member: blob.getMemberID(slot), Chunks: []*pb.ChunkID{{WriteId: blob.Address.WriteId}}}
		_, err := rpc.DeleteShards.Call(c.t.Context(), c.transport, blob.members[slot].Address, request)
		require.NoError(c.t, err)
	}
}

func listBlobs(t *testing.T, reader archivestore.Reader) archivestore.Listing {
	t.Helper()
	listing, err := reader.ListBlobs(t.Context())
	require.NoError(t, err)
	return listing
}

func findBlob(t *testing.T, reader archivestore.Reader, blob testBlob) archivestore.ListedBlob {
	t.Helper()
	listed := listBlobs(t, reader).Blobs
	index := slices.IndexFunc(listed, func(other archivestore.ListedBlob) bool { return other.Address.EqualVT(blob.Address) })
	require.GreaterOrEqual(t, index, 0, "blob %q is not listed", blob.Name)
	return listed[index]
}

func requireReadable(t *testing.T, reader archivestore.Reader, blobs ...testBlob) {
	t.Helper()
	for _, blob := range blobs {
		listed := findBlob(t, reader, blob)
		require.Equal(t, archivestore.Readable, listed.State, blob.Name)
		data, err := reader.ReadBlob(t.Context(), listed.Blob)
		require.NoError(t, err)
		require.True(t, slices.Equal(blob.data, data), "blob %q has wrong content", blob.Name)
	}
}

// emptyScanner is the reference scan of a cluster without part records.
type emptyScanner struct{}

func (emptyScanner) GetProgress() string { return "" }

func (emptyScanner) ScanVolumes(_ context.Context, requests []referencescan.Request) (*referencescan.Report, error) {
	report := &referencescan.Report{}
	for _, request := range requests {
		report.Results = append(report.Results, referencescan.Result{IsSealed: true, CompleteSlots: ^request.OfflineSlots})
	}
	return report, nil
}
