package repair_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/storage"
	"github.com/rangestore/rangestore/internal/storage/repair"
	"github.com/rangestore/rangestore/internal/storage/storagetest"
	"github.com/rangestore/rangestore/internal/volume"
	"github.com/rangestore/rangestore/internal/volumefile"
)

var targetDiskCount = flag.Int("target-disk-count", 36, "disks of the node that rebuilds in BenchmarkRebuild")

const (
	tasksPerDisk, chunksPerMember = 2, 64
	rebuildWarmup, rebuildWindow  = time.Second, 3 * time.Second
	// clientChunkRate is the share of one disk, in chunks per second, of 160 TB in 10 hours on 60 nodes of 36 disks.
	clientChunkRate = 0.245
	clientReadSize  = 64 << 10
	clientVolumeID  = 1 << 20
)

// diskArrayFS charges the members of each data directory to a hard disk of its own.
type diskArrayFS struct {
	storagetest.SparseFS
	disks map[string]*volumefile.ModelFS
}

func (f diskArrayFS) findDisk(path string) volumefile.FS {
	if directory, _, isMember := strings.Cut(path, "/members-"); isMember {
		return f.disks[directory]
	}
	return f.SparseFS
}

func (f diskArrayFS) SyncDirectory(path string) error { return f.findDisk(path).SyncDirectory(path) }

func (f diskArrayFS) OpenFile(path string) (volumefile.File, error) {
	return f.findDisk(path).OpenFile(path)
}

func (f diskArrayFS) CreateFile(path string) (volumefile.File, error) {
	return f.findDisk(path).CreateFile(path)
}

// rebuildBenchmark has one target node, and source nodes of one disk each.
type rebuildBenchmark struct {
	*cluster
	b       *testing.B
	code    *pb.RedundancyCode
	target  *storagetest.Node
	sources []*storagetest.Node
	zeros   buffer.Slice

	root      string
	hardDisks diskArrayFS

	latencyMutex                  sync.Mutex
	readLatencies, writeLatencies []time.Duration
}

// BenchmarkRebuild measures a node that rebuilds on all its disks, each with 8 ms per seek and 200 MiB/s. When a node is lost, every
// disk is both a source and a target. So there are only as many sources that each transfers what such a disk reads and writes.
func BenchmarkRebuild(b *testing.B) {
	for _, code := range []*pb.RedundancyCode{{DataCount: 4, ParityCount: 3}, {DataCount: 16, ParityCount: 4}} {
		for _, load := range []string{"idle", "clients", "clients-only"} {
			b.Run(fmt.Sprintf("%d+%d/%s", code.DataCount, code.ParityCount, load), func(b *testing.B) {
				for range b.N {
					startRebuildBenchmark(b, code).measureRates(load != "clients-only", load != "idle")
				}
			})
		}
	}
}

func newRebuildBenchmark(b *testing.B, code *pb.RedundancyCode, sourceCount int) *rebuildBenchmark {
	r := &rebuildBenchmark{b: b, code: code, zeros: buffer.GetBuffer(volume.GetShardSize(code, object.ChunkSize)).GetSlice(),
		root: b.TempDir(), hardDisks: diskArrayFS{disks: map[string]*volumefile.ModelFS{}},
		cluster: &cluster{metadata: &metadata{uptime: time.Hour, records: map[uint64]*pb.Volume{}, referenced: map[object.WriteID]uint64{}}}}
	clear(r.zeros.Bytes)
	for range sourceCount {
		r.sources = append(r.sources, storagetest.Start(b, storage.Options{Directories: []string{r.addDirectory()}, FS: r.hardDisks.SparseFS}))
	}
	return r
}

func (r *rebuildBenchmark) addDirectory() string {
	directory := filepath.Join(r.root, fmt.Sprint(len(r.hardDisks.disks)))
	disk := volumefile.NewModelFS(r.hardDisks.SparseFS, volumefile.DiskModel{SeekTime: 8 * time.Millisecond, BytesPerSecond: 200 << 20})
	disk.IsDelaying, r.hardDisks.disks[directory] = true, disk
	return directory
}

// startWorker restarts the sources on their hard disks, and starts the target.
func (r *rebuildBenchmark) startWorker(diskCount int) {
	directories := make([]string, diskCount)
	for index := range directories {
		directories[index] = r.addDirectory()
	}
	for index, source := range r.sources {
		source.Stop(r.b)
		source.Options.FS = r.hardDisks
		r.sources[index] = storagetest.Start(r.b, source.Options)
	}
	r.target = storagetest.Start(r.b, storage.Options{Directories: directories, FS: r.hardDisks})
	volumes := volume.NewClient(volume.Options{
		Client: r.target.Client, Metadata: readOnlyMetadata{r.metadata}, LocalAddress: r.target.Address, Logger: discardLogger,
	})
	r.b.Cleanup(volumes.Close)
	repair.New(repair.Options{Server: r.target.Server, Client: r.target.Client, Metadata: r.metadata, Volumes: volumes,
		Cluster: r.metadata, CheckDisk: r.target.Service.CheckDisk, Logger: discardLogger, GetKey: r.key.Load})
}

func startRebuildBenchmark(b *testing.B, code *pb.RedundancyCode) *rebuildBenchmark {
	dataCount, slotCount := int(code.DataCount), int(code.DataCount+code.ParityCount)
	r := newRebuildBenchmark(b, code, max(*targetDiskCount*dataCount/(dataCount+1), slotCount-1))
	var group errgroup.Group
	for index := range *targetDiskCount * tasksPerDisk {
		record := &pb.Volume{Id: uint64(index + 1), Generation: 1, Code: code, IsSealed: true, Members: make([]*pb.VolumeMember, slotCount)}
		record.Members[index%slotCount] = &pb.VolumeMember{}
		holders := map[*storagetest.Node]*pb.MemberID{}
		for offset := 1; offset < slotCount; offset++ {
			source, slot := r.sources[(index+offset)%len(r.sources)], (index+offset)%slotCount
			holders[source] = source.OpenMember(b, 0, record.Id, slot, false)
			record.Members[slot] = &pb.VolumeMember{DiskId: holders[source].DiskId, Address: source.Address}
		}
		require.NoError(b, r.PutVolume(b.Context(), record))
		headers := make([]*pb.ShardHeader, chunksPerMember)
		for chunkIndex := range headers {
			r.advanceUptime(time.Second)
			headers[chunkIndex] = r.newHeader()
		}
		for source, member := range holders {
			group.Go(func() error { return r.writeShards(b.Context(), source, member, headers...) })
		}
	}
	require.NoError(b, group.Wait())
	r.startWorker(*targetDiskCount)
	return r
}

func (r *rebuildBenchmark) newHeader() *pb.ShardHeader {
	return &pb.ShardHeader{Chunk: r.newChunk(0).reference, ChunkSize: object.ChunkSize}
}

func (r *rebuildBenchmark) writeShards(ctx context.Context, n *storagetest.Node, member *pb.MemberID, headers ...*pb.ShardHeader) error {
	for _, header := range headers {
		request := &pb.WriteShardRequest{Member: member, Header: header}
		if _, _, err := rpc.WriteShard.CallWithPayload(ctx, n.Client, n.Address, request, r.zeros); err != nil {
			return err
		}
	}
	return nil
}

// runClient sends requests at random times, at a mean of rate per second.
func (r *rebuildBenchmark) runClient(ctx context.Context, rate float64, latencies *[]time.Duration, send func() error) {
	for clock.WaitForDuration(ctx, time.Duration(rand.ExpFloat64()/rate*float64(time.Second))) == nil {
		start := time.Now()
		if err := send(); err != nil && ctx.Err() == nil {
			r.b.Error(err)
		}
		r.latencyMutex.Lock()
		*latencies = append(*latencies, time.Since(start))
		r.latencyMutex.Unlock()
	}
}

// startClients gives a disk its share of the nightly writes, and one uncached read per second.
func (r *rebuildBenchmark) startClients(ctx context.Context, group *sync.WaitGroup, n *storagetest.Node, diskIndex int) {
	member, first := n.OpenMember(r.b, diskIndex, clientVolumeID, 0, false), r.newHeader()
	require.NoError(r.b, r.writeShards(ctx, n, member, first))
	group.Go(func() {
		r.runClient(ctx, clientChunkRate*float64(r.code.DataCount+r.code.ParityCount), &r.writeLatencies, func() error {
			return r.writeShards(ctx, n, member, r.newHeader())
		})
	})
	group.Go(func() {
		request := &pb.ReadShardRequest{Member: member, Chunk: &pb.ChunkID{WriteId: first.Chunk.WriteId}, Length: clientReadSize}
		r.runClient(ctx, 1, &r.readLatencies, func() error {
			request.Offset = (request.Offset + clientReadSize) % uint32(len(r.zeros.Bytes))
			_, content, err := rpc.ReadShard.CallWithPayload(ctx, n.Client, n.Address, request, buffer.Slice{})
			content.Release()
			return err
		})
	})
}

func (r *rebuildBenchmark) sumRebuiltBytes() (size int64) {
	for index, disk := range slices.Repeat(r.target.Service.ListDisks(), tasksPerDisk) {
		size += r.getStoredBytes(&pb.MemberID{DiskId: disk.DiskId, VolumeId: uint64(index + 1)})
	}
	return size
}

func (r *rebuildBenchmark) getStoredBytes(member *pb.MemberID) int64 {
	info, _ := rpc.GetMember.Call(r.b.Context(), r.target.Client, r.target.Address, member) // It may not exist yet.
	return info.GetStoredBytes()
}

func (r *rebuildBenchmark) startRepairs(ctx context.Context, group *sync.WaitGroup, requests ...*pb.RepairMemberRequest) {
	for _, request := range requests {
		group.Go(func() {
			if _, err := repair.RepairMember.Call(ctx, r.target.Client, r.target.Address, request); err != nil && ctx.Err() == nil {
				r.b.Error(err)
			}
		})
	}
}

// measureRates finally starts the repair of a volume without a spare member, and times its first shard.
func (r *rebuildBenchmark) measureRates(hasRebuilds, hasClients bool) {
	ctx, cancel := context.WithCancel(r.b.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	if hasClients {
		for _, source := range r.sources {
			r.startClients(ctx, &group, source, 0)
		}
		for index := range *targetDiskCount {
			r.startClients(ctx, &group, r.target, index)
		}
	}
	var requests []*pb.RepairMemberRequest
	for index, disk := range slices.Repeat(r.target.Service.ListDisks(), tasksPerDisk) {
		requests = append(requests, &pb.RepairMemberRequest{Target: &pb.MemberID{DiskId: disk.DiskId, VolumeId: uint64(index + 1)}, Generation: 1,
			Slot: uint32(index) % (r.code.DataCount + r.code.ParityCount), ReliesOnScan: true, SpareCount: new(r.code.ParityCount - 1)})
	}
	urgent := requests[len(requests)-1]
	if hasRebuilds {
		r.startRepairs(ctx, &group, requests[:len(requests)-1]...)
		defer func() {
			urgent.SpareCount = new(uint32(0))
			r.startRepairs(ctx, &group, urgent)
			start := time.Now()
			for r.getStoredBytes(urgent.Target) == 0 && !r.b.Failed() {
				time.Sleep(10 * time.Millisecond)
			}
			r.b.ReportMetric(float64(time.Since(start).Milliseconds()), "urgent-start-ms")
		}()
	}
	time.Sleep(rebuildWarmup)
	r.latencyMutex.Lock()
	r.readLatencies, r.writeLatencies = nil, nil
	r.latencyMutex.Unlock()
	initialSize, start := r.sumRebuiltBytes(), time.Now()
	time.Sleep(rebuildWindow)
	r.b.ReportMetric(float64(r.sumRebuiltBytes()-initialSize)/1e6/time.Since(start).Seconds(), "rebuilt-MB/s")
	r.b.ReportMetric(0, "ns/op")
	r.latencyMutex.Lock()
	defer r.latencyMutex.Unlock()
	for unit, latencies := range map[string][]time.Duration{"read-p99-ms": r.readLatencies, "write-p99-ms": r.writeLatencies} {
		if slices.Sort(latencies); hasClients {
			r.b.ReportMetric(float64(latencies[len(latencies)*99/100].Milliseconds()), unit)
		}
	}
}
