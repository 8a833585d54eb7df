package repair_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/storage"
	"github.com/rangestore/rangestore/internal/storage/repair"
	"github.com/rangestore/rangestore/internal/volume"
	"github.com/rangestore/rangestore/internal/volumefile"
)

const (
	commitFloor = 12 * time.Hour
	// rangeCount is the number of object ranges: each bucket ID below it is one range.
	rangeCount = 4
	volumeID   = 1
)

var discardLogger = slog.New(slog.DiscardHandler)

// storageNode is a real storage service with its repair worker. It keeps its listener and address
// across restarts, so that no other process can take the port.
type storageNode struct {
	listener  *sharedListener
	address   string
	directory string
	bootID    uint64
	diskID    uint64
	service   *storage.Service
	stop      func()
	// fileSystem outlives restarts.
	fileSystem faultyFS
	// diskModel counts the seeks of the current boot.
	diskModel *volumefile.ModelFS
}

// faultyFS fails every open of an existing member file while isOutOfDescriptors is set, and every read
// of a member file while isUnreadable is. A read also fails if it returns unreadableBytes.
type faultyFS struct {
	volumefile.OSFS
	isOutOfDescriptors, isUnreadable atomic.Bool
	unreadableBytes                  atomic.Pointer[[]byte]
}

func (f *faultyFS) OpenFile(path string) (volumefile.File, error) {
	if f.isOutOfDescriptors.Load() && filepath.Ext(path) == ".member" {
		return nil, syscall.EMFILE
	}
	return f.wrapFile(path)(f.OSFS.OpenFile(path))
}

func (f *faultyFS) CreateFile(path string) (volumefile.File, error) {
	return f.wrapFile(path)(f.OSFS.CreateFile(path))
}

func (f *faultyFS) wrapFile(path string) func(volumefile.File, error) (volumefile.File, error) {
	return func(file volumefile.File, err error) (volumefile.File, error) {
		if err != nil || filepath.Ext(path) != ".member" {
			return file, err
		}
		return faultyFile{file, f}, nil
	}
}

type faultyFile struct {
	volumefile.File
	fileSystem *faultyFS
}

func (f faultyFile) ReadAt(destination []byte, offset int64) (int, error) {
	if f.fileSystem.isUnreadable.Load() {
		return 0, syscall.EIO
	}
	count, err := f.File.ReadAt(destination, offset)
	return f.checkContent(destination[:count], err)
}

func (f faultyFile) ReadDirectAt(destination []byte, offset int64) (int, error) {
	if f.fileSystem.isUnreadable.Load() {
		return 0, syscall.ENODATA
	}
	count, err := f.File.ReadDirectAt(destination, offset)
	return f.checkContent(destination[:count], err)
}

func (f faultyFile) checkContent(content []byte, err error) (int, error) {
	if pattern := f.fileSystem.unreadableBytes.Load(); pattern != nil && bytes.Contains(content, *pattern) {
		return 0, syscall.EIO
	}
	return len(content), err
}

// sharedListener hands the connections of one socket to the server of the current boot, if any.
type sharedListener struct {
	net.Listener
	connections chan net.Conn
	isServing   atomic.Bool
}

type bootListener struct {
	*sharedListener
	closed chan struct{}
}

func (l *sharedListener) forwardConnections() {
	for {
		connection, err := l.Accept()
		if err != nil {
			return
		}
		l.forwardConnection(connection)
	}
}

// forwardConnection closes connection only if the node is stopped. A running server may accept it arbitrarily late.
func (l *sharedListener) forwardConnection(connection net.Conn) {
	for {
		select {
		case l.connections <- connection:
			return
		case <-time.After(200 * time.Millisecond):
			if !l.isServing.Load() {
				_ = connection.Close()
				return
			}
		}
	}
}

func (l bootListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l bootListener) Close() error {
	l.isServing.Store(false)
	close(l.closed)
	return nil
}

type cluster struct {
	*metadata
	t           *testing.T
	credentials *rpc.Credentials
	client      *rpc.Client
	gateway     *volume.Client
	nodes       []*storageNode
	// repairRequestCount counts the RepairMember requests of the test and its planners.
	repairRequestCount atomic.Int64
	lacksTierLease     atomic.Bool
	// recovery is for the next planner.
	recovery *pb.ClusterRecovery
	// runningWrites is read-locked from the start of a write to its commit, so that a scan waits for it.
	runningWrites sync.RWMutex
	// hasEarlierController makes the test's requests those of a controller of cluster version 4.
	hasEarlierController bool

	// nodeMutex guards the nodes against a planner's reads, and unreachable against the workers'.
	nodeMutex sync.Mutex
	// unreachable holds the addresses that the workers cannot reach.
	unreachable map[string]bool
}

func newCluster(t *testing.T, nodeCount int) *cluster {
	credentials, err := rpc.NewCredentials([]byte("a secret for the repair tests"))
	require.NoError(t, err)
	c := &cluster{
		metadata:    &metadata{uptime: 100 * time.Hour, records: map[uint64]*pb.Volume{}, referenced: map[object.WriteID]uint64{}},
		t:           t,
		credentials: credentials,
		unreachable: map[string]bool{},
	}
	c.client = rpc.NewClient(rpc.ClientOptions{Credentials: credentials, ChooseFault: func(_ string, method rpc.MethodID) rpc.Fault {
		if method == repair.RepairMember.ID {
			c.repairRequestCount.Add(1)
		}
		return rpc.Fault{}
	}})
	t.Cleanup(c.client.Close)
	for index := range nodeCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		n := &storageNode{
			listener:  &sharedListener{Listener: listener, connections: make(chan net.Conn)},
			address:   listener.Addr().String(),
			directory: filepath.Join(t.TempDir(), "disk"),
		}
		go n.listener.forwardConnections()
		c.nodes = append(c.nodes, n)
		c.startNode(index)
		t.Cleanup(func() { c.stopNode(index); _ = listener.Close() })
	}
	return c
}

func (c *cluster) startNode(index int) {
	n := c.nodes[index]
	server := rpc.NewServer(n.address, c.credentials, discardLogger)
	client := rpc.NewClient(rpc.ClientOptions{Credentials: c.credentials, LocalServer: server, ChooseFault: func(address string, _ rpc.MethodID) rpc.Fault {
		c.nodeMutex.Lock()
		defer c.nodeMutex.Unlock()
		return rpc.Fault{DropRequest: c.unreachable[address]}
	}})
	bootID := object.NewRandomID()
	n.diskModel = volumefile.NewModelFS(&n.fileSystem, volumefile.DiskModel{})
	service, err := storage.Open(storage.Options{
		Directories: []string{n.directory}, FS: n.diskModel, Address: n.address, Server: server, BootID: bootID,
		Clock: &clock.Local{}, GetSettings: c.GetSettings, Logger: discardLogger,
	})
	require.NoError(c.t, err)
	volumes := volume.NewClient(volume.Options{Client: client, Metadata: readOnlyMetadata{c.metadata}, LocalAddress: n.address, Logger: discardLogger})
	worker := repair.New(repair.Options{
		Server: server, Client: client, Metadata: c.metadata, Volumes: volumes, Cluster: c.metadata, CheckDisk: service.CheckDisk, Logger: discardLogger,
		GetKey: c.key.Load, CheckTierLease: c.checkTierLease,
	})
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { worker.Run(ctx) })
	running.Go(func() { service.Run(ctx) })
	n.listener.isServing.Store(true)
	server.Start(bootListener{n.listener, make(chan struct{})})
	c.nodeMutex.Lock()
	n.bootID, n.diskID, n.service = bootID, service.ListDisks()[0].DiskId, service
	n.stop = func() {
		cancel()
		running.Wait()
		server.Close()
		volumes.Close()
		client.Close()
		require.NoError(c.t, service.Close())
	}
	c.nodeMutex.Unlock()
	// The test's client must have replaced its connections to the previous boot.
	c.waitUntil("node answers", func() bool {
		_, listErr := rpc.ListMembers.Call(ctx, c.client, n.address, &pb.ListMembersRequest{DiskId: n.diskID, Limit: 1})
		return listErr == nil
	})
}

// readOnlyMetadata is for volume clients that never write.
type readOnlyMetadata struct{ *metadata }

func (readOnlyMetadata) CallController(context.Context, *pb.ControlRequest) (*pb.ControlResponse, error) {
	return nil, object.ServiceUnavailable
}

func (c *cluster) stopNode(index int) {
	n := c.nodes[index]
	c.nodeMutex.Lock()
	stop := n.stop
	n.stop = nil
	c.nodeMutex.Unlock()
	if stop != nil {
		stop()
	}
}

// restartNode restarts a node on a copy of the directory image or, if image is "", on an empty disk.
func (c *cluster) restartNode(index int, image string) {
	c.stopNode(index)
	if directory := c.nodes[index].directory; image != directory {
		require.NoError(c.t, os.RemoveAll(directory))
		if image != "" {
			require.NoError(c.t, os.CopyFS(directory, os.DirFS(image)))
		}
	}
	c.startNode(index)
}

// saveImage copies the disk of a running node.
func (c *cluster) saveImage(index int) string {
	image := filepath.Join(c.t.TempDir(), "image")
	require.NoError(c.t, os.CopyFS(image, os.DirFS(c.nodes[index].directory)))
	return image
}

// setUnreachable cuts the workers off from exactly the nodes at indexes, which keep running.
func (c *cluster) setUnreachable(indexes ...int) {
	c.nodeMutex.Lock()
	defer c.nodeMutex.Unlock()
	clear(c.unreachable)
	for _, index := range indexes {
		c.unreachable[c.nodes[index].address] = true
	}
}

func (c *cluster) waitUntil(description string, isSatisfied func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !isSatisfied(); time.Sleep(20 * time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), "timeout: %s", description)
	}
}

func (c *cluster) getMemberID(index int) *pb.MemberID {
	return &pb.MemberID{DiskId: c.nodes[index].diskID, VolumeId: volumeID}
}

func (c *cluster) openMember(index, slot int) {
	request := &pb.OpenMemberRequest{Member: c.getMemberID(index), BootId: c.nodes[index].bootID, Slot: uint32(slot)}
	_, err := rpc.OpenMember.Call(c.t.Context(), c.client, c.nodes[index].address, request)
	require.NoError(c.t, err)
}

// openVolume creates the test's volume on the first nodes, and a gateway that writes to it.
func (c *cluster) openVolume(dataCount, parityCount int) {
	record := &pb.Volume{Id: volumeID, Generation: 1, Code: &pb.RedundancyCode{DataCount: uint32(dataCount), ParityCount: uint32(parityCount)}}
	for slot, n := range c.nodes[:dataCount+parityCount] {
		c.openMember(slot, slot)
		record.Members = append(record.Members, &pb.VolumeMember{DiskId: n.diskID, Address: n.address})
	}
	require.NoError(c.t, c.PutVolume(c.t.Context(), record))
	volumes := &pb.OpenVolumes{Replicated: []*pb.Volume{record}}
	if dataCount > 1 {
		volumes = &pb.OpenVolumes{Coded: []*pb.Volume{record}}
	}
	c.startGateway(func(context.Context, *pb.VolumeControlRequest) (*pb.VolumeControlResponse, error) {
		return &pb.VolumeControlResponse{OpenVolumes: volumes}, nil
	})
}

func (c *cluster) startGateway(control func(context.Context, *pb.VolumeControlRequest) (*pb.VolumeControlResponse, error)) {
	c.control = control
	c.gateway = volume.NewClient(volume.Options{Client: c.client, Metadata: c.metadata, NodeName: "gateway", Logger: discardLogger})
	c.t.Cleanup(c.gateway.Close)
}

func (c *cluster) getRecord() *pb.Volume {
	record, err := c.GetVolume(c.t.Context(), volumeID)
	require.NoError(c.t, err)
	return record
}

type testChunk struct {
	reference *pb.ChunkReference
	content   []byte
	volumeID  uint64
}

func (k *testChunk) getID() *pb.ChunkID { return &pb.ChunkID{WriteId: k.reference.WriteId} }

func (c *cluster) newChunk(size int) *testChunk {
	writeID := object.NewWriteID(c.GetTime().UptimeUs)
	owner := &pb.ChunkOwner{RangeKey: keys.MakeObjectKey(uint64(writeID[15]%rangeCount), fmt.Sprintf("key-%x", writeID)), ContentId: writeID[:], PartNumber: 1}
	chunk := &testChunk{reference: &pb.ChunkReference{Owner: owner, WriteId: writeID[:]}, content: make([]byte, size), volumeID: volumeID}
	_, _ = rand.NewChaCha8([32]byte(slices.Concat(writeID[:], writeID[:]))).Read(chunk.content)
	return chunk
}

// writeChunk stores a chunk on every member of a volume, without committing it.
func (c *cluster) writeChunk(ctx context.Context, chunk *testChunk) (err error) {
	data := buffer.GetBuffer(len(chunk.content))
	defer data.Release()
	copy(data.Bytes, chunk.content)
	header := &pb.ShardHeader{Chunk: chunk.reference, ChunkSize: uint32(len(data.Bytes))}
	chunk.volumeID, err = c.gateway.WriteChunks(ctx, []*pb.ShardHeader{header}, data)
	return err
}

func (c *cluster) commitChunk(chunk *testChunk) {
	c.runLocked(func() { c.referenced[object.WriteID(chunk.reference.WriteId)] = chunk.volumeID })
}

// releaseChunk removes the reference to chunk, and lets the commit floor pass it.
func (c *cluster) releaseChunk(chunk *testChunk) {
	c.runLocked(func() { delete(c.referenced, object.WriteID(chunk.reference.WriteId)) })
	c.advanceUptime(commitFloor + time.Second)
}

func (c *cluster) storeChunks(chunkCount, size int) []*testChunk {
	chunks, writeErrors := make([]*testChunk, chunkCount), make([]error, chunkCount)
	var group sync.WaitGroup
	for index := range chunks {
		chunks[index] = c.newChunk(size + index)
		group.Go(func() { writeErrors[index] = c.writeChunk(c.t.Context(), chunks[index]) })
	}
	group.Wait()
	for index, chunk := range chunks {
		require.NoError(c.t, writeErrors[index])
		c.commitChunk(chunk)
	}
	return chunks
}

// storePartialChunk leaves an uncommitted chunk on the nodes at holders only.
func (c *cluster) storePartialChunk(size int, holders ...int) *testChunk {
	chunk := c.newChunk(size)
	require.NoError(c.t, c.writeChunk(c.t.Context(), chunk))
	for index := range c.getRecord().Members {
		if !slices.Contains(holders, index) {
			c.deleteShard(index, chunk)
		}
	}
	return chunk
}

// writeCopy sends a replicated chunk to one member, as a gateway would.
func (c *cluster) writeCopy(index int, chunk *testChunk) error {
	request := &pb.WriteShardRequest{Member: c.getMemberID(index), Header: &pb.ShardHeader{Chunk: chunk.reference, ChunkSize: uint32(len(chunk.content))}}
	_, _, err := rpc.WriteShard.CallWithPayload(c.t.Context(), c.client, c.nodes[index].address, request, buffer.Slice{Bytes: chunk.content})
	return err
}

func (c *cluster) deleteShard(index int, chunk *testChunk) {
	request := &pb.DeleteShardsRequest{Member: c.getMemberID(index), Chunks: []*pb.ChunkID{chunk.getID()}}
	_, err := rpc.DeleteShards.Call(c.t.Context(), c.client, c.nodes[index].address, request)
	require.NoError(c.t, err)
}

func (c *cluster) getMemberInfo(index int) (*pb.MemberInfo, error) {
	return rpc.GetMember.Call(c.t.Context(), c.client, c.nodes[index].address, c.getMemberID(index))
}

func (c *cluster) countShards(index int) int {
	info, err := c.getMemberInfo(index)
	require.NoError(c.t, err)
	return int(info.ShardCount)
}

// repairSlot has the node at index make its disk the member of slot.
func (c *cluster) repairSlot(slot, index int) (*pb.VolumeTaskResult, error) {
	request := &pb.RepairMemberRequest{Target: c.getMemberID(index), Generation: c.getRecord().Generation, Slot: uint32(slot)}
	request.ReliesOnScan = !c.hasEarlierController
	return repair.RepairMember.Call(c.t.Context(), c.client, c.nodes[index].address, request)
}

func (c *cluster) requireRepair(slot, index int) *pb.VolumeTaskResult {
	c.t.Helper()
	result, err := c.repairSlot(slot, index)
	require.NoError(c.t, err)
	require.Equal(c.t, c.nodes[index].diskID, c.getRecord().Members[slot].DiskId)
	return result
}

// requireFormerMembers checks that the record lists exactly the disks of the nodes at indexes as former members.
func (c *cluster) requireFormerMembers(indexes ...int) {
	c.t.Helper()
	var expected, actual []uint64
	for _, index := range indexes {
		expected = append(expected, c.nodes[index].diskID)
	}
	for _, member := range c.getRecord().FormerMembers {
		actual = append(actual, member.DiskId)
	}
	require.ElementsMatch(c.t, expected, actual)
}

// requireComplete checks that every member of each chunk's volume holds the right shard: it equals
// the shard that the other members give, and the chunk reads back.
func (c *cluster) requireComplete(chunks ...*testChunk) {
	c.t.Helper()
	ctx := c.t.Context()
	reader := volume.NewClient(volume.Options{Client: c.client, Metadata: readOnlyMetadata{c.metadata}, Logger: discardLogger})
	defer reader.Close()
	for _, chunk := range chunks {
		record, err := c.GetVolume(ctx, chunk.volumeID)
		require.NoError(c.t, err)
		for slot, member := range record.Members {
			request := &pb.ReadShardRequest{Member: &pb.MemberID{DiskId: member.DiskId, VolumeId: record.Id}, Chunk: chunk.getID()}
			_, stored, err := rpc.ReadShard.CallWithPayload(ctx, c.client, member.Address, request, buffer.Slice{})
			require.NoError(c.t, err, "volume %d slot %d", record.Id, slot)
			expected, err := reader.RebuildShard(ctx, record, chunk.getID(), len(chunk.content), slot)
			require.NoError(c.t, err)
			require.True(c.t, bytes.Equal(expected.Bytes, stored.Bytes), "volume %d slot %d", record.Id, slot)
		}
		address := volume.ChunkAddress{VolumeID: record.Id, WriteID: object.WriteID(chunk.reference.WriteId), Size: len(chunk.content)}
		pieces, err := reader.ReadChunk(ctx, address, 0, address.Size)
		require.NoError(c.t, err)
		var content []byte
		for _, piece := range pieces {
			content = append(content, piece.Bytes...)
		}
		require.True(c.t, bytes.Equal(chunk.content, content))
	}
}

// flipBit corrupts the stored copy of content on the node at index.
func (c *cluster) flipBit(index int, content []byte) {
	paths, err := filepath.Glob(filepath.Join(c.nodes[index].directory, "*", "*.member"))
	require.NoError(c.t, err)
	for _, path := range paths {
		stored, err := os.ReadFile(path)
		require.NoError(c.t, err)
		if offset := bytes.Index(stored, content[:64]); offset >= 0 {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(c.t, err)
			_, err = file.WriteAt([]byte{stored[offset] ^ 1}, int64(offset))
			require.NoError(c.t, errors.Join(err, file.Sync(), file.Close()))
			return
		}
	}
	require.Fail(c.t, "the node does not store the content")
}
