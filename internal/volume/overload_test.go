package volume_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/volume"
)

// replaceWriteHandler makes a node discard shards and answer with the result of handle, which may block.
func (c *testCluster) replaceWriteHandler(nodeIndex int, handle func() error) {
	answer := func(payload buffer.Slice, reply rpc.Reply[*pb.Empty]) {
		payload.Release()
		go func() { reply.Send(&pb.Empty{}, handle()) }()
	}
	server := c.nodes[nodeIndex].Server
	rpc.WriteShard.HandleAsync(server, func(_ *pb.WriteShardRequest, payload buffer.Slice, reply rpc.Reply[*pb.Empty]) {
		answer(payload, reply)
	})
	volume.WriteShardBatch.HandleAsync(server, func(_ *volume.ShardBatch, payload buffer.Slice, reply rpc.Reply[*pb.Empty]) { answer(payload, reply) })
}

// If a refusal moved the chunk, the other members would write their shards again on every retry,
// and that load would keep the queues full.
func TestFullQueueCausesAResendOfOnlyTheRefusedShard(t *testing.T) {
	for _, size := range []int{10, 1 << 20} {
		runInSimulatedTime(t, 3, func(t *testing.T, cluster *testCluster) {
			var records []*pb.Volume
			for _, dataCount := range []int{1, 1, 2, 2} {
				records = append(records, cluster.openVolume(dataCount, 0, 1, 2))
			}
			var requestCount atomic.Int32
			cluster.replaceWriteHandler(2, func() error {
				if requestCount.Add(1) <= 3 {
					return object.SlowDown
				}
				return nil
			})
			chunk := writeChunk(t, cluster.newClient(0), size)
			require.EqualValues(t, 4, requestCount.Load())
			require.EqualValues(t, 2+4, cluster.countWriteRequests())
			require.Equal(t, 1, cluster.countShards(records[chunk.address.VolumeID-1], 0))
		})
	}
}

func TestStalledDiskWithAFullQueueIsAvoided(t *testing.T) {
	runInSimulatedTime(t, 4, func(t *testing.T, cluster *testCluster) {
		other, _ := cluster.openVolume(1, 1, 2, 3), cluster.openVolume(1, 0, 1, 2)
		stallSyncs(t, cluster.fileSystems[0])
		writeChunk(t, cluster.newClient(0), 10)
		cluster.replaceWriteHandler(0, func() error { return object.SlowDown })
		ctx, cancel := context.WithTimeout(t.Context(), 9*time.Second) // Under the attempt timeout.
		defer cancel()
		chunk, err := tryWriteChunk(ctx, cluster.newClient(0), 10)
		require.NoError(t, err)
		require.Equal(t, other.Id, chunk.address.VolumeID)
	})
}

// Clients that time out and retry must not lengthen the disks' queues.
func TestCanceledWritesCountAsInFlightUntilAnswered(t *testing.T) {
	const windowChunkCount = 12
	runInSimulatedTime(t, 2, func(t *testing.T, cluster *testCluster) {
		cluster.openVolume(1, 0, 1)
		arrived, answer := make(chan struct{}, 2*windowChunkCount), make(chan struct{})
		cluster.replaceWriteHandler(0, func() error { return nil })
		cluster.replaceWriteHandler(1, func() error {
			arrived <- struct{}{}
			<-answer
			return nil
		})
		client := cluster.newClient(0)
		ctx, cancel := context.WithCancel(t.Context())
		var writers sync.WaitGroup
		for range windowChunkCount {
			writers.Go(func() {
				_, err := tryWriteChunk(ctx, client, object.ChunkSize)
				assert.ErrorIs(t, err, context.Canceled)
			})
			<-arrived
		}
		cancel()
		writers.Wait()
		ctx, cancel = context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		_, err := tryWriteChunk(ctx, client, 1<<20)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.EqualValues(t, 2*windowChunkCount, cluster.countWriteRequests())
		close(answer)
		writeChunk(t, client, 1<<20)
	})
}

// The write tries the three volumes with the local node first, and none of these attempts ever ends.
func TestWriteGetsPastThreeStalledDisks(t *testing.T) {
	t.Parallel()
	runInSimulatedTime(t, 6, func(t *testing.T, cluster *testCluster) {
		for nodeIndex := 1; nodeIndex <= 3; nodeIndex++ {
			cluster.openVolume(1, 0, nodeIndex)
		}
		healthy := cluster.openVolume(1, 4, 5)
		for nodeIndex := 1; nodeIndex <= 3; nodeIndex++ {
			stallSyncs(t, cluster.fileSystems[nodeIndex])
		}
		require.Equal(t, healthy.Id, writeChunk(t, cluster.newClient(0), 10).address.VolumeID)
	})
}

// Every read takes several hedge delays, as on a busy disk. Unlimited hedging would read each copy.
func TestSlowLargeReadsCauseBoundedHedging(t *testing.T) {
	const readCount, readSize, budgetSize = 64, 2 << 20, 32 << 20
	runInSimulatedTime(t, 3, func(t *testing.T, cluster *testCluster) {
		cluster.openVolume(1, 0, 1, 2)
		client := cluster.newClient(0)
		chunk := writeChunk(t, client, 2*readSize)
		arrived, answer := make(chan struct{}, 3*readCount), make(chan struct{})
		for _, node := range cluster.nodes {
			rpc.ReadShard.HandleAsync(node.Server, func(request *pb.ReadShardRequest, _ buffer.Slice, reply rpc.Reply[*pb.Empty]) {
				arrived <- struct{}{}
				go func() {
					<-answer
					reply.SendWithPayload(nil, buffer.Slice{Bytes: chunk.content[request.Offset:][:request.Length]})
				}()
			})
		}
		var readers sync.WaitGroup
		for offset := range readCount {
			readers.Go(func() { assert.NoError(t, readRange(t, client, chunk, offset, readSize)) })
		}
		for range readCount + budgetSize/readSize {
			<-arrived
		}
		time.Sleep(300 * time.Millisecond)
		requestCount := cluster.requestCounts[rpc.ReadShard.ID].Load()
		close(answer)
		readers.Wait()
		require.EqualValues(t, readCount+budgetSize/readSize, requestCount)
	})
}
