package volume_test

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/storage"
	"github.com/rangestore/rangestore/internal/storage/storagetest"
	"github.com/rangestore/rangestore/internal/volume"
)

// workload runs on the real disk, with one client and one open volume per node.
type workload struct {
	name                              string
	nodeCount, dataCount, memberCount int
	chunkSize, concurrency            int
}

var workloads = []workload{
	{"4KiB-3copies", 4, 1, 3, 4 << 10, 3000},
	{"8MiB-3copies", 4, 1, 3, 8 << 20, 32},
	{"8MiB-4+2", 8, 4, 6, 8 << 20, 64},
}

func (w workload) startClients(b *testing.B) (clients []*volume.Client) {
	cluster := &testCluster{t: b, records: map[uint64]*pb.Volume{}}
	for range w.nodeCount {
		cluster.nodes = append(cluster.nodes, storagetest.Start(b, storage.Options{Directories: []string{b.TempDir()}}))
	}
	for first := range w.nodeCount {
		nodeIndexes := make([]int, w.memberCount)
		for slot := range nodeIndexes {
			nodeIndexes[slot] = (first + slot) % w.nodeCount
		}
		cluster.openVolume(w.dataCount, nodeIndexes...)
	}
	for _, node := range cluster.nodes {
		client := volume.NewClient(volume.Options{Client: node.Client, Metadata: cluster, LocalAddress: node.Address,
			Logger: slog.New(slog.DiscardHandler)})
		b.Cleanup(client.Close)
		clients = append(clients, client)
	}
	return clients
}

func getProcessTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureOperation calls operation b.N times, and reports the CPU time of clients and nodes together.
func (w workload) measureOperation(b *testing.B, clients []*volume.Client, operation func(*volume.Client) error) {
	b.SetBytes(int64(w.chunkSize))
	b.ReportAllocs()
	b.ResetTimer()
	startTime := getProcessTime(b)
	var startedCount atomic.Int64
	var workers sync.WaitGroup
	for index := range w.concurrency {
		workers.Go(func() {
			for startedCount.Add(1) <= int64(b.N) {
				assert.NoError(b, operation(clients[index%len(clients)]))
			}
		})
	}
	workers.Wait()
	b.StopTimer()
	b.ReportMetric(float64((getProcessTime(b)-startTime).Microseconds())/float64(b.N), "cpu-µs/op")
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "chunks/s")
}

func BenchmarkWriteChunk(b *testing.B) {
	for _, w := range workloads {
		b.Run(w.name, func(b *testing.B) {
			data := buffer.GetBuffer(w.chunkSize)
			_, _ = rand.NewChaCha8([32]byte{}).Read(data.Bytes)
			w.measureOperation(b, w.startClients(b), func(client *volume.Client) error {
				chunk := testChunk{address: volume.ChunkAddress{WriteID: object.NewWriteID(time.Now().UnixMicro() % 1e12)}}
				header := &pb.ShardHeader{Chunk: chunk.getReference(), ChunkSize: uint32(len(data.Bytes))}
				_, err := client.WriteChunks(context.Background(), []*pb.ShardHeader{header}, data)
				return err
			})
		})
	}
}

// BenchmarkReadChunk reads without the chunk cache.
func BenchmarkReadChunk(b *testing.B) {
	for _, w := range workloads {
		b.Run(w.name, func(b *testing.B) {
			clients := w.startClients(b)
			addresses := make([]volume.ChunkAddress, min(2000, 1<<30/w.chunkSize))
			for index := range addresses {
				addresses[index] = writeChunk(b, clients[index%len(clients)], w.chunkSize).address
			}
			w.concurrency = min(w.concurrency, 256)
			w.measureOperation(b, clients, func(client *volume.Client) error {
				pieces, err := client.ReadChunk(context.Background(), addresses[rand.IntN(len(addresses))], 0, w.chunkSize)
				for _, piece := range pieces {
					piece.Release()
				}
				return err
			})
		})
	}
}
