package volume_test

import (
	"bytes"
	"context"
	"math/bits"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/volume"
)

func (c *testCluster) deleteShard(record *pb.Volume, slot int, chunk testChunk) {
	request := &pb.DeleteShardsRequest{Member: c.getMemberID(record, slot), Chunks: []*pb.ChunkID{chunk.getID()}}
	_, err := rpc.DeleteShards.Call(context.Background(), c.nodes[0].Client, record.Members[slot].Address, request)
	require.NoError(c.t, err)
}

// repairShard rebuilds a shard from source, and writes it to the same slot of target.
func (c *testCluster) repairShard(client *volume.Client, source, target *pb.Volume, slot int, chunk testChunk) {
	shard, err := client.RebuildShard(context.Background(), source, chunk.getID(), chunk.address.Size, slot)
	require.NoError(c.t, err)
	header := &pb.ShardHeader{Chunk: chunk.getReference(), ChunkSize: uint32(chunk.address.Size)}
	_, _, err = rpc.WriteShard.CallWithPayload(context.Background(), c.nodes[0].Client, target.Members[slot].Address,
		&pb.WriteShardRequest{Member: c.getMemberID(target, slot), Header: header, IsRepair: true}, shard)
	require.NoError(c.t, err)
	shard.Release()
}

// Each round reads from shards that earlier rounds have rebuilt, parity included.
func TestAnyThreeOfSevenShardsMayBeLost(t *testing.T) {
	t.Parallel()
	runInSimulatedTime(t, 7, func(t *testing.T, cluster *testCluster) {
		record := cluster.openVolume(4, 0, 1, 2, 3, 4, 5, 6)
		client := cluster.newClient(0)
		chunk := writeChunk(t, client, 200_001)
		visitSlots := func(mask uint, visit func(slot int)) {
			for ; mask != 0; mask &= mask - 1 {
				visit(bits.TrailingZeros(mask))
			}
		}
		for mask := range uint(1 << 7) {
			if bits.OnesCount(mask) == 3 {
				visitSlots(mask, func(slot int) { cluster.deleteShard(record, slot, chunk) })
				requireReadable(t, client, chunk)
				visitSlots(mask, func(slot int) { cluster.repairShard(client, record, record, slot, chunk) })
			}
		}
		visitSlots(0b1010101, func(slot int) { cluster.deleteShard(record, slot, chunk) })
		require.Equal(t, object.InternalError, object.GetCode(readRange(t, client, chunk, 0, 10)), "a lost chunk is not a missing object")
		_, err := client.RebuildShard(t.Context(), record, chunk.getID(), chunk.address.Size, 0)
		require.ErrorIs(t, err, object.ShardDamaged)
	})
}

func TestReadSurvivesAStoppedAPausedAndACorruptMember(t *testing.T) {
	t.Parallel()
	runInSimulatedTime(t, 7, func(t *testing.T, cluster *testCluster) {
		coded := cluster.openVolume(4, 0, 1, 2, 3, 4, 5, 6)
		replicated := cluster.openVolume(1, 0, 1, 2, 3)
		client := cluster.newClient(0)
		large, small := writeChunk(t, client, 1<<20), writeChunk(t, client, 20_000)
		cluster.fileSystems[0].FlipBit(cluster.getMemberPath(coded, 0), 10_000, 0)
		cluster.fileSystems[0].FlipBit(cluster.getMemberPath(replicated, 0), 10_000, 0)
		cluster.nodes[1].Stop(t)
		cluster.updateUnderMutex(func() {
			cluster.chooseFault = func(address string, _ rpc.MethodID) (fault rpc.Fault) {
				if address == cluster.nodes[2].Address {
					fault.Delay = time.Hour
				}
				return fault
			}
		})
		requireReadable(t, client, small)
		requireReadable(t, client, large)
		require.Equal(t, []uint64{coded.Id, replicated.Id}, cluster.nodes[0].Service.ListDisks()[0].DamagedVolumeIds)
	})
}

// Repair must not take an unreachable member for one that lacks the chunk.
func TestRebuildTellsUnreachableFromMissing(t *testing.T) {
	t.Parallel()
	runInSimulatedTime(t, 3, func(t *testing.T, cluster *testCluster) {
		record := cluster.openVolume(1, 0, 1, 2)
		client := cluster.newClient(0)
		empty, chunk := writeChunk(t, client, 0), writeChunk(t, client, 100)
		cluster.repairShard(client, record, record, 0, empty)
		cluster.deleteShard(record, 1, chunk)
		cluster.nodes[2].Stop(t)
		_, err := client.RebuildShard(t.Context(), record, chunk.getID(), 100, 0)
		require.ErrorIs(t, err, object.ServiceUnavailable)
	})
}

func TestHealthyReadAsksOnlyTheMembersThatHoldTheRange(t *testing.T) {
	t.Parallel()
	runInSimulatedTime(t, 6, func(t *testing.T, cluster *testCluster) {
		cluster.openVolume(4, 0, 1, 2, 3, 4, 5)
		cluster.openVolume(1, 2, 1, 0)
		client := cluster.newClient(0)
		large, small := writeChunk(t, client, 400_000), writeChunk(t, client, 100)
		var addresses []string
		cluster.updateUnderMutex(func() {
			cluster.chooseFault = func(address string, method rpc.MethodID) rpc.Fault {
				if method == rpc.ReadShard.ID {
					addresses = append(addresses, address)
				}
				return rpc.Fault{}
			}
		})
		// A busy machine may cause hedged requests, which come after the first ones.
		checkFirstRequests := func(chunk testChunk, offset, length int, expected ...string) {
			require.NoError(t, readRange(t, client, chunk, offset, length))
			cluster.updateUnderMutex(func() {
				require.Equal(t, expected, addresses[:len(expected)])
				addresses = nil
			})
		}
		checkFirstRequests(large, 199_999, 2, cluster.nodes[1].Address, cluster.nodes[2].Address)
		checkFirstRequests(small, 0, 100, cluster.nodes[0].Address)
		_, err := client.ReadChunk(t.Context(), small.address, 1, 100)
		require.ErrorIs(t, err, object.InvalidArgument)
	})
}

func TestStaleRecordIsRefreshedAfterMembersMove(t *testing.T) {
	t.Parallel()
	runInSimulatedTime(t, 4, func(t *testing.T, cluster *testCluster) {
		record := cluster.openVolume(1, 0, 1)
		reader, deleter := cluster.newClient(0), cluster.newClient(0)
		kept, deleted := writeChunk(t, reader, 100), writeChunk(t, deleter, 100)
		moved := record.CloneVT()
		for slot, node := range cluster.nodes[2:] {
			moved.Members[slot] = &pb.VolumeMember{DiskId: node.OpenMember(t, 0, record.Id, slot, true).DiskId, Address: node.Address}
			cluster.repairShard(reader, record, moved, slot, kept)
			cluster.repairShard(reader, record, moved, slot, deleted)
		}
		cluster.updateUnderMutex(func() { cluster.records[record.Id], cluster.isControllerDown = moved, true })

		// The former members still acknowledge, which is not enough.
		require.NoError(t, deleter.DeleteChunks(t.Context(), record.Id, []*pb.ChunkID{deleted.getID()}))
		for slot, node := range cluster.nodes[:2] {
			require.Equal(t, 1, cluster.countShards(moved, slot))
			_, err := rpc.DropMember.Call(t.Context(), node.Client, node.Address, cluster.getMemberID(record, slot))
			require.NoError(t, err)
		}
		requireReadable(t, reader, kept)

		cluster.nodes[3].Stop(t)
		require.ErrorIs(t, deleter.DeleteChunks(t.Context(), record.Id, []*pb.ChunkID{kept.getID()}), rpc.ErrUnreachable)
		require.Zero(t, cluster.countShards(moved, 0))
	})
}

func TestDeletionSucceedsForATombstoneButNotWithoutARecord(t *testing.T) {
	t.Parallel()
	runInSimulatedTime(t, 1, func(t *testing.T, cluster *testCluster) {
		const volumeID = 99
		client, chunks := cluster.newClient(0), []*pb.ChunkID{{WriteId: make([]byte, object.IDSize)}}
		require.Error(t, client.DeleteChunks(t.Context(), volumeID, chunks))
		cluster.updateUnderMutex(func() { cluster.records[volumeID] = &pb.Volume{Id: volumeID, IsSealed: true, IsSwept: true} })
		require.NoError(t, client.DeleteChunks(t.Context(), volumeID, chunks))
	})
}

// Repair can return a disk to a coded volume in another slot. Its shard has valid checksums, but a
// reader with the former record must not use it.
func TestShardOfAnotherSlotIsRefused(t *testing.T) {
	t.Parallel()
	runInSimulatedTime(t, 4, func(t *testing.T, cluster *testCluster) {
		record := cluster.openVolume(2, 0, 1, 2, 3)
		client := cluster.newClient(0)
		chunk := writeChunk(t, client, 200_000)
		_, err := rpc.DropMember.Call(t.Context(), cluster.nodes[0].Client, cluster.nodes[0].Address, cluster.getMemberID(record, 0))
		require.NoError(t, err)
		moved := record.CloneVT()
		moved.Members[0], moved.Members[3] = &pb.VolumeMember{}, record.Members[0]
		cluster.nodes[0].OpenMember(t, 0, record.Id, 3, true)
		cluster.repairShard(client, moved, moved, 3, chunk)
		requireReadable(t, client, chunk)
	})
}

// After a restore, volume IDs and file offsets can repeat. The cache must not serve one chunk's
// bytes for another that differs in any part of the address.
func TestCacheIsKeyedByTheWholeAddress(t *testing.T) {
	t.Parallel()
	runInSimulatedTime(t, 2, func(t *testing.T, cluster *testCluster) {
		record := cluster.openVolume(1, 0, 1)
		client := cluster.newClient(1 << 20)
		first := writeChunk(t, client, 1000)
		requireReadable(t, client, first)
		for slot, node := range cluster.nodes {
			_, err := rpc.DropMember.Call(t.Context(), node.Client, node.Address, cluster.getMemberID(record, slot))
			require.NoError(t, err)
			node.OpenMember(t, 0, record.Id, slot, false)
		}
		requireReadable(t, client, writeChunk(t, client, 1000))
		requireReadable(t, client, first) // Only the cache has it.
		first.address.Index++
		require.ErrorIs(t, readRange(t, client, first, 0, 1000), object.InternalError)
	})
}

func TestCacheEvictsBeyondItsSize(t *testing.T) {
	t.Parallel()
	runInSimulatedTime(t, 2, func(t *testing.T, cluster *testCluster) {
		record := cluster.openVolume(1, 0, 1)
		client := cluster.newClient(256 << 10)
		var chunks []testChunk
		var ids []*pb.ChunkID
		for index := range 300 {
			chunks = append(chunks, writeChunk(t, client, 4096))
			ids = append(ids, chunks[index].getID())
			require.NoError(t, readRange(t, client, chunks[index], 0, 1))
		}
		require.NoError(t, client.DeleteChunks(t.Context(), record.Id, ids))
		cachedCount := 0
		for _, chunk := range chunks {
			if readRange(t, client, chunk, 0, 4096) == nil {
				cachedCount++
			}
		}
		require.Positive(t, cachedCount)
		require.LessOrEqual(t, cachedCount, 64)
	})
}

func TestConcurrentReadsShareRequestsAndSurviveACanceledLeader(t *testing.T) {
	t.Parallel()
	runInSimulatedTime(t, 2, func(t *testing.T, cluster *testCluster) {
		cluster.openVolume(1, 0, 1)
		client := cluster.newClient(0)
		chunk := writeChunk(t, client, 200_000)
		cluster.updateUnderMutex(func() {
			cluster.chooseFault = func(_ string, method rpc.MethodID) (fault rpc.Fault) {
				if method == rpc.ReadShard.ID {
					fault.Delay = time.Second
				}
				return fault
			}
		})
		var readers sync.WaitGroup
		ctx, cancel := context.WithCancel(t.Context())
		readers.Go(func() { _, _ = client.ReadChunk(ctx, chunk.address, 0, chunk.address.Size) })
		require.Eventually(t, func() bool { return cluster.requestCounts[rpc.ReadShard.ID].Load() > 0 }, time.Minute, time.Millisecond)
		for range 50 {
			readers.Go(func() { assert.NoError(t, readRange(t, client, chunk, 0, chunk.address.Size)) })
		}
		time.AfterFunc(100*time.Millisecond, cancel)
		readers.Wait()
		require.Less(t, cluster.requestCounts[rpc.ReadShard.ID].Load(), int64(10))
	})
}

func TestLargeChunkIsReadFromOneCopyUntilItIsHot(t *testing.T) {
	t.Parallel()
	runInSimulatedTime(t, 3, func(t *testing.T, cluster *testCluster) {
		cluster.openVolume(1, 0, 1, 2)
		var addresses []string
		cluster.chooseFault = func(address string, method rpc.MethodID) rpc.Fault {
			if method == rpc.ReadShard.ID {
				addresses = append(addresses, address)
			}
			return rpc.Fault{}
		}
		readFirstAddress := func(client *volume.Client, chunk testChunk) (address string) {
			require.NoError(t, readRange(t, client, chunk, 0, chunk.address.Size))
			cluster.updateUnderMutex(func() { address, addresses = addresses[0], nil })
			return address
		}
		first, second := cluster.newClient(0), cluster.newClient(0)
		coldAddresses := map[string]bool{}
		for range 40 {
			chunk := writeChunk(t, first, 200_000)
			address := readFirstAddress(first, chunk)
			coldAddresses[address] = true
			require.Equal(t, address, readFirstAddress(second, chunk))
			require.Equal(t, address, readFirstAddress(first, chunk))
			require.Equal(t, cluster.nodes[0].Address, readFirstAddress(first, chunk))
		}
		require.Greater(t, len(coldAddresses), 1)
	})
}

func TestUnverifiedReadsReturnTheChunkAlsoByReconstruction(t *testing.T) {
	cluster := startCluster(t, 4)
	record, client := cluster.openVolume(2, 0, 1, 2, 3), cluster.newClient(0)
	chunk := writeChunk(t, client, 1<<20)
	for _, isDegraded := range []bool{false, true} {
		if isDegraded {
			cluster.deleteShard(record, 1, chunk)
		}
		pieces, err := client.ReadChunk(volume.WithUnverifiedReads(t.Context()), chunk.address, 0, chunk.address.Size)
		require.NoError(t, err)
		require.Len(t, pieces, 2)
		require.True(t, bytes.Equal(chunk.content, slices.Concat(pieces[0].Bytes, pieces[1].Bytes)))
	}
}

func TestReadDoesNotWaitForTheSilentHostsOfAStaleRecord(t *testing.T) {
	runInSimulatedTime(t, 3, func(t *testing.T, cluster *testCluster) {
		current := cluster.openVolume(1, 0, 1, 2)
		chunk, client, stale := writeChunk(t, cluster.newClient(0), 200_000), cluster.newClient(0), current.CloneVT()
		stale.Members[1].Address, stale.Members[2].Address = "silent:1", "silent:2"
		cluster.updateUnderMutex(func() {
			cluster.records[current.Id] = stale
			cluster.chooseFault = func(address string, _ rpc.MethodID) rpc.Fault {
				if strings.HasPrefix(address, "silent") {
					return rpc.Fault{DropRequest: true, Delay: 5 * time.Second}
				}
				return rpc.Fault{}
			}
		})
		require.NoError(t, readRange(t, client, chunk, 0, 10))
		time.Sleep(time.Minute)

		cluster.updateUnderMutex(func() { cluster.records[current.Id] = current })
		_, err := rpc.DropMember.Call(t.Context(), cluster.nodes[0].Client, cluster.nodes[0].Address, cluster.getMemberID(current, 0))
		require.NoError(t, err)
		start := time.Now()
		require.NoError(t, readRange(t, client, chunk, 0, 10))
		require.Less(t, time.Since(start), 500*time.Millisecond)
	})
}
