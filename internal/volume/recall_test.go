package volume_test

import (
	"bytes"
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/delegation"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/storage"
	"github.com/rangestore/rangestore/internal/volume"
	"github.com/rangestore/rangestore/internal/volumefile"
)

func writeDelegatedChunk(t *testing.T, client *volume.Client, id delegation.ID, index int) (volumeID uint64, err error) {
	chunk := testChunk{address: volume.ChunkAddress{WriteID: id.MakeWriteID(index)}}
	data := buffer.GetBuffer(1)
	defer data.Release()
	data.Bytes[0] = byte(index)
	return client.WriteChunks(t.Context(), []*pb.ShardHeader{{Chunk: chunk.getReference(), ChunkSize: 1, SealedPart: []byte("record")}}, data)
}

// recallVolumeIDs returns RecalledChunk.VolumeID by the index of the write ID.
func recallVolumeIDs(t *testing.T, client *volume.Client, volumeID uint64, id delegation.ID) map[byte]uint64 {
	chunks, err := client.RecallChunks(t.Context(), volume.RecallRequest{DelegationID: id, VolumeID: volumeID, InitialMemberCount: 3})
	require.NoError(t, err)
	volumeIDs := map[byte]uint64{}
	for _, chunk := range chunks {
		require.Equal(t, chunk.Header.Chunk.WriteId[delegation.IDSize:], chunk.Content)
		volumeIDs[chunk.Content[0]] = chunk.VolumeID
	}
	return volumeIDs
}

// silenceNodes drops the recalls to the nodes with these indexes.
func (c *testCluster) silenceNodes(indexes ...int) {
	c.updateUnderMutex(func() {
		c.chooseFault = func(address string, method rpc.MethodID) (fault rpc.Fault) {
			for _, index := range indexes {
				fault.DropRequest = fault.DropRequest || method == volume.RecallShards.ID && address == c.nodes[index].Address
			}
			return fault
		}
	})
}

func (c *testCluster) restartOnDisk(t *testing.T, index int, fileSystem *volumefile.MemoryFS) {
	c.nodes[index].Stop(t)
	c.nodes[index] = c.startNode(storage.Options{FS: fileSystem, Address: c.nodes[index].Address})
}

func TestRecallFencesOnlyItsDelegationAtOneMember(t *testing.T) {
	runInSimulatedTime(t, 3, func(t *testing.T, cluster *testCluster) {
		record, client, id := cluster.openVolume(1, 0, 1, 2), cluster.newClient(0), delegation.NewID(0)
		for _, index := range []int{0, delegation.MaxPartCount - 1} {
			_, err := writeDelegatedChunk(t, client, id, index)
			require.NoError(t, err)
		}
		cluster.silenceNodes(0, 1)
		require.Equal(t, map[byte]uint64{0: 0, delegation.MaxPartCount - 1: 0}, recallVolumeIDs(t, client, record.Id, id))

		volumeID, err := writeDelegatedChunk(t, client, id, 1)
		require.ErrorIs(t, err, object.ShardFenced)
		require.Equal(t, record.Id, volumeID)
		_, err = writeDelegatedChunk(t, client, delegation.NewID(0), 0)
		require.NoError(t, err)

		cluster.silenceNodes()
		require.Equal(t, map[byte]uint64{0: record.Id, 1: record.Id, delegation.MaxPartCount - 1: record.Id}, recallVolumeIDs(t, client, record.Id, id))
	})
}

func TestRecallOmitsAChunkThatARunningMemberLacks(t *testing.T) {
	runInSimulatedTime(t, 3, func(t *testing.T, cluster *testCluster) {
		record, client, id := cluster.openVolume(1, 0, 1, 2), cluster.newClient(0), delegation.NewID(0)
		_, err := writeDelegatedChunk(t, client, id, 0)
		require.NoError(t, err)
		_, err = rpc.SealMember.Call(t.Context(), cluster.nodes[0].Client, record.Members[2].Address, cluster.getMemberID(record, 2))
		require.NoError(t, err)
		_, err = writeDelegatedChunk(t, client, id, 1)
		require.Error(t, err)
		require.Equal(t, 2, cluster.countShards(record, 0))
		require.Equal(t, map[byte]uint64{0: record.Id}, recallVolumeIDs(t, client, record.Id, id))
	})
}

// Each case has one letter for each restarted disk: intact, slow to answer, away, old image, empty, or rebuilt from an old image.
// The disks after a slash are former members.
func TestRecallFromRestartedMembersNeedsHalfOfTheInitialOnes(t *testing.T) {
	const atOnce, afterStartup, afterRepairDelay, afterCommitFloor, never = 0, 1, 2, 3, 4
	ages := [never]volume.RecallAge{afterRepairDelay: volume.RecallAfterRepairDelay, afterCommitFloor: volume.RecallAfterCommitFloor}
	for disks, firstStage := range map[string]int{
		"iii": atOnce, "oos": atOnce, "oes": atOnce, "oosee": atOnce,
		"oia": afterStartup, "osa": afterStartup, "ora/i": afterStartup, "oiarr": afterStartup,
		"iiea": afterStartup, "iiar/e": afterStartup, "iiiea": afterStartup, "oosaa": afterStartup,
		"eei": afterRepairDelay, "iea": afterRepairDelay, "ieeaa": afterRepairDelay,
		"eee": afterCommitFloor, "iaa": afterCommitFloor, "iiaaa": afterCommitFloor,
		// At least half of the disks have failed, and the chunk is lost. These answer like intact disks that were sent no chunk.
		"ooa": afterStartup, "ooaa": afterStartup, "oea": afterRepairDelay,
		// The intact disks are away, and only a minority is an old image.
		"oaa": afterCommitFloor, "ora/a": afterCommitFloor, "oaarr": afterCommitFloor, "oaaa": afterCommitFloor, "ooaaa": afterCommitFloor,
		"eea": never, "aaa": never,
	} {
		t.Run(disks, func(t *testing.T) {
			current, former, _ := strings.Cut(disks, "/")
			runInSimulatedTime(t, len(current+former), func(t *testing.T, cluster *testCluster) {
				request := volume.RecallRequest{DelegationID: delegation.NewID(0), InitialMemberCount: len(current+former) - strings.Count(disks, "r")}
				record := prepareRestartedVolume(t, cluster, current+former, request.DelegationID)
				cluster.updateUnderMutex(func() {
					record.Members, record.FormerMembers = record.Members[:len(current)], record.Members[len(current):]
					record.Code.ParityCount = uint32(len(current) - 1)
				})
				for stage, age := range ages {
					request.VolumeID, request.Age = record.Id, age
					chunks, err := cluster.newClient(0).RecallChunks(t.Context(), request)
					if stage < firstStage {
						require.ErrorIs(t, err, object.ServiceUnavailable, "stage %d", stage)
					} else {
						require.NoError(t, err, "stage %d", stage)
						require.Equal(t, strings.ContainsAny(disks, "is"), len(chunks) == 1, "stage %d", stage)
					}
					time.Sleep(volume.RecallStartupPeriod)
				}
			})
		})
	}
}

// A recovery has lost the record. The old image then leaves a tombstone, or is adopted and copied to the rebuilt disks.
func TestRecallAfterTheLossOfAVolumeRecordSearchesAllNodes(t *testing.T) {
	for disks, isCovered := range map[string]bool{
		"oii": true, "oia": true, "ooa": true, "oaa": false, "orrii": true, "orria": true, "orraa": false,
	} {
		t.Run(disks, func(t *testing.T) {
			runInSimulatedTime(t, len(disks), func(t *testing.T, cluster *testCluster) {
				request := volume.RecallRequest{DelegationID: delegation.NewID(0), Age: volume.RecallAfterRepairDelay, InitialMemberCount: 3}
				original := prepareRestartedVolume(t, cluster, disks, request.DelegationID)
				record := &pb.Volume{Id: original.Id, IsSealed: true}
				if strings.Contains(disks, "r") {
					record.Members, record.Code = original.Members[:3], &pb.RedundancyCode{DataCount: 1, ParityCount: 2}
				} else {
					_, err := rpc.DropMember.Call(t.Context(), cluster.nodes[0].Client, original.Members[0].Address, cluster.getMemberID(original, 0))
					require.NoError(t, err)
				}
				request.VolumeID = record.Id
				cluster.updateUnderMutex(func() { cluster.records[record.Id] = record })
				chunks, err := cluster.newClient(0).RecallChunks(t.Context(), request)
				if !isCovered {
					require.ErrorIs(t, err, object.ServiceUnavailable)
					cluster.silenceNodes()
					chunks, err = cluster.newClient(0).RecallChunks(t.Context(), request)
				}
				require.NoError(t, err)
				if disks == "ooa" {
					require.Empty(t, chunks, "an empty volume beside one dead node answers alike, and must not block")
					return
				}
				require.Len(t, chunks, 1)
				require.Zero(t, chunks[0].VolumeID, "the record lists no disk with the chunk")
			})
		})
	}
}

func TestDamagedMembersDoNotOutvoteAnAbsentOne(t *testing.T) {
	runInSimulatedTime(t, 3, func(t *testing.T, cluster *testCluster) {
		record, client, id := cluster.openVolume(1, 0, 1, 2), cluster.newClient(0), delegation.NewID(0)
		var paths [3]atomic.Value
		for index, fileSystem := range cluster.fileSystems {
			fileSystem.SetInterceptor(func(_ volumefile.Operation, path string) error {
				if strings.HasSuffix(path, ".member") {
					paths[index].Store(path)
				}
				return nil
			})
		}
		_, err := writeDelegatedChunk(t, client, id, 0)
		require.NoError(t, err)
		damageShard := func(index int) {
			path := paths[index].Load().(string)
			file, err := cluster.fileSystems[index].OpenFile(path)
			require.NoError(t, err)
			content := make([]byte, 4*volumefile.BlockSize)
			_, _ = file.ReadAt(content, 0) // The file may be shorter.
			require.NoError(t, file.Close())
			cluster.fileSystems[index].FlipBit(path, int64(bytes.Index(content, []byte("record"))), 0)
		}
		time.Sleep(volume.RecallStartupPeriod)
		damageShard(0)
		damageShard(1)
		cluster.silenceNodes(2)
		_, err = client.RecallChunks(t.Context(), volume.RecallRequest{DelegationID: id, VolumeID: record.Id, InitialMemberCount: 3})
		require.ErrorIs(t, err, object.ServiceUnavailable)
		cluster.silenceNodes()
		require.Equal(t, map[byte]uint64{0: 0}, recallVolumeIDs(t, client, record.Id, id))

		// Once every disk has been read, waiting would gain nothing.
		damageShard(2)
		require.Empty(t, recallVolumeIDs(t, client, record.Id, id))
	})
}

func TestCanceledRecallDoesNotSkipASlowMember(t *testing.T) {
	runInSimulatedTime(t, 3, func(t *testing.T, cluster *testCluster) {
		id := delegation.NewID(0)
		record := prepareRestartedVolume(t, cluster, "oos", id)
		time.Sleep(volume.RecallStartupPeriod)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
		defer cancel()
		_, err := cluster.newClient(0).RecallChunks(ctx, volume.RecallRequest{DelegationID: id, VolumeID: record.Id, InitialMemberCount: 3})
		require.ErrorIs(t, err, object.ServiceUnavailable)
	})
}

// prepareRestartedVolume writes one chunk of id, and then gives the disks their states. A rebuilt disk is like an old image.
func prepareRestartedVolume(t *testing.T, cluster *testCluster, states string, id delegation.ID) *pb.Volume {
	record := cluster.openVolume(1, []int{0, 1, 2, 3, 4}[:len(states)]...)
	images, faults := make([]*volumefile.MemoryFS, len(states)), map[string]rpc.Fault{}
	for index, state := range states {
		switch images[index] = cluster.fileSystems[index]; state {
		case 'o', 'r':
			images[index] = images[index].CloneAfterCrash(nil)
		case 'e':
			images[index] = volumefile.NewMemoryFS()
		case 's':
			faults[cluster.nodes[index].Address] = rpc.Fault{Delay: time.Second}
		case 'a':
			faults[cluster.nodes[index].Address] = rpc.Fault{DropRequest: true}
		}
	}
	_, err := writeDelegatedChunk(t, cluster.newClient(0), id, 0)
	require.NoError(t, err)
	for index, image := range images {
		cluster.restartOnDisk(t, index, image)
	}
	cluster.updateUnderMutex(func() {
		cluster.chooseFault = func(address string, _ rpc.MethodID) rpc.Fault { return faults[address] }
	})
	return record
}

func TestVolumeWithTwoCopiesIsNotPinned(t *testing.T) {
	runInSimulatedTime(t, 3, func(t *testing.T, cluster *testCluster) {
		complete, client := cluster.openVolume(1, 0, 1, 2), cluster.newClient(0)
		cluster.openVolume(1, 0, 1, -1)
		time.Sleep(time.Minute)
		volumeIDs, memberCounts := client.PinVolumes()
		require.Equal(t, []uint64{complete.Id}, volumeIDs)
		require.Equal(t, []byte{3}, memberCounts)
	})
}
