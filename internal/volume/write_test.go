package volume_test

import (
	"context"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/volume"
	"github.com/rangestore/rangestore/internal/volumefile"
)

// stallSyncs blocks the syncs of a file system until the returned function is called or the test ends.
func stallSyncs(t *testing.T, fileSystem *volumefile.MemoryFS) context.CancelFunc {
	ctx, resume := context.WithCancel(t.Context())
	fileSystem.SetInterceptor(func(operation volumefile.Operation, _ string) error {
		if operation == volumefile.OperationSync {
			<-ctx.Done()
		}
		return nil
	})
	return resume
}

func TestChunkSizeSelectsTheCode(t *testing.T) {
	t.Parallel()
	runInSimulatedTime(t, 7, func(t *testing.T, cluster *testCluster) {
		replicated := cluster.openVolume(1, 0, 1, 2)
		require.Equal(t, replicated.Id, writeChunk(t, cluster.newClient(0), 1<<20).address.VolumeID, "no coded volume is offered")
		coded := cluster.openVolume(4, 0, 1, 2, 3, 4, 5, 6)
		client := cluster.newClient(0)
		for size, expected := range map[int]uint64{0: replicated.Id, 1: replicated.Id, 128<<10 - 1: replicated.Id, 128 << 10: coded.Id,
			1<<20 + 1: coded.Id, object.MaxStoredChunkSize: coded.Id} {
			chunk := writeChunk(t, client, size)
			require.Equal(t, expected, chunk.address.VolumeID)
			requireReadable(t, client, chunk)
		}
		_, err := tryWriteChunk(t.Context(), client, object.MaxStoredChunkSize+1)
		require.ErrorIs(t, err, object.InvalidArgument)
	})
}

func TestAcknowledgedChunkSurvivesPowerLossOnEveryMember(t *testing.T) {
	t.Parallel()
	runInSimulatedTime(t, 3, func(t *testing.T, cluster *testCluster) {
		record := cluster.openVolume(1, 0, 1, 2)
		resume := stallSyncs(t, cluster.fileSystems[2])
		time.AfterFunc(100*time.Millisecond, resume)
		chunk := writeChunk(t, cluster.newClient(0), 4096)
		var images []*volumefile.MemoryFS
		for _, fileSystem := range slices.Backward(cluster.fileSystems) {
			images = slices.Insert(images, 0, fileSystem.CloneAfterCrash(nil))
		}
		for slot, node := range cluster.nodes {
			node.Stop(t)
			node.Options.FS = images[slot]
			cluster.nodes[slot] = cluster.startNode(node.Options)
			require.Equal(t, 1, cluster.countShards(record, slot))
		}
		requireReadable(t, cluster.newClient(0), chunk)
	})
}

// Node 0 is local, so the volume with it is used until it fails. No failure needs the controller.
func TestWriteMovesToAnotherVolume(t *testing.T) {
	for name, injectFault := range map[string]func(*testing.T, *testCluster){
		"stopped node": func(t *testing.T, c *testCluster) { c.nodes[0].Stop(t) },
		"paused node": func(_ *testing.T, c *testCluster) {
			c.chooseFault = func(address string, _ rpc.MethodID) (fault rpc.Fault) {
				if address == c.nodes[0].Address {
					fault.Delay = time.Hour
				}
				return fault
			}
		},
		"stalled disk": func(t *testing.T, c *testCluster) { stallSyncs(t, c.fileSystems[0]) },
		"full disk":    func(_ *testing.T, c *testCluster) { c.fileSystems[0].SetCapacity(1) },
		"failed disk": func(_ *testing.T, c *testCluster) {
			c.fileSystems[0].SetInterceptor(func(volumefile.Operation, string) error { return syscall.EIO })
		},
		"restarted node": func(t *testing.T, c *testCluster) {
			c.nodes[0].Stop(t)
			c.startNode(c.nodes[0].Options)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runInSimulatedTime(t, 4, func(t *testing.T, cluster *testCluster) {
				other, local := cluster.openVolume(1, 1, 2, 3), cluster.openVolume(1, 0, 1, 2)
				client := cluster.newClient(0)
				earlier := writeChunk(t, client, 4096)
				require.Equal(t, local.Id, earlier.address.VolumeID)
				cluster.updateUnderMutex(func() { cluster.isControllerDown = true; injectFault(t, cluster) })
				for range 20 {
					require.Equal(t, other.Id, writeChunk(t, client, 4096).address.VolumeID)
				}
				info, err := rpc.GetMember.Call(t.Context(), cluster.nodes[1].Client, cluster.nodes[1].Address, cluster.getMemberID(local, 1))
				require.NoError(t, err)
				require.LessOrEqual(t, info.ShardCount, uint64(2), "only the first write tries the failed volume")
				requireReadable(t, client, earlier)
			})
		})
	}
}

func TestNodeIsUsedAgainAfterItRecovers(t *testing.T) {
	t.Parallel()
	runInSimulatedTime(t, 4, func(t *testing.T, cluster *testCluster) {
		other, local := cluster.openVolume(1, 1, 2, 3), cluster.openVolume(1, 0, 1, 2)
		client := cluster.newClient(0)
		resume := stallSyncs(t, cluster.fileSystems[0])
		require.Equal(t, other.Id, writeChunk(t, client, 10).address.VolumeID)
		resume()
		require.Eventually(t, func() bool {
			chunk, err := tryWriteChunk(t.Context(), client, 10)
			return assert.NoError(t, err) && chunk.address.VolumeID == local.Id
		}, time.Minute, 50*time.Millisecond)
	})
}

// The write waits far longer than the stall timeout, but its node answers probes.
func TestBusyNodeCausesNoHedging(t *testing.T) {
	runInSimulatedTime(t, 4, func(t *testing.T, cluster *testCluster) {
		cluster.openVolume(1, 1, 2, 3)
		local := cluster.openVolume(1, 0, 1, 2)
		cluster.chooseFault = func(address string, method rpc.MethodID) (fault rpc.Fault) {
			if address == cluster.nodes[0].Address && method == volume.WriteShardBatch.ID {
				fault.Delay = 2 * time.Second
			}
			return fault
		}
		require.Equal(t, local.Id, writeChunk(t, cluster.newClient(0), 10).address.VolumeID)
		require.EqualValues(t, 3, cluster.countWriteRequests())
	})
}

func TestStallOfEveryDiskCausesBoundedHedging(t *testing.T) {
	t.Parallel()
	runInSimulatedTime(t, 4, func(t *testing.T, cluster *testCluster) {
		for first := range 4 {
			cluster.openVolume(1, first, (first+1)%4, (first+2)%4)
		}
		for _, fileSystem := range cluster.fileSystems {
			time.AfterFunc(2500*time.Millisecond, stallSyncs(t, fileSystem))
		}
		client := cluster.newClient(0)
		var writers sync.WaitGroup
		for range 50 {
			writers.Go(func() {
				_, err := tryWriteChunk(t.Context(), client, 10)
				assert.NoError(t, err)
			})
		}
		writers.Wait()
		require.LessOrEqual(t, cluster.countWriteRequests(), int64(3*3*50))
	})
}

func TestSealedVolumeIsReportedAndReplaced(t *testing.T) {
	t.Parallel()
	runInSimulatedTime(t, 3, func(t *testing.T, cluster *testCluster) {
		sealed := cluster.openVolume(1, 0, 1, 2)
		_, err := rpc.SealMember.Call(t.Context(), cluster.nodes[1].Client, cluster.nodes[1].Address, cluster.getMemberID(sealed, 1))
		require.NoError(t, err)
		client, written := cluster.newClient(0), make(chan testChunk)
		go func() {
			chunk, err := tryWriteChunk(t.Context(), client, 10)
			assert.NoError(t, err)
			written <- chunk
		}()
		require.Eventually(t, func() (isReported bool) {
			cluster.updateUnderMutex(func() { isReported = slices.Contains(cluster.closedIDs, sealed.Id) })
			return isReported
		}, time.Minute, 10*time.Millisecond)
		cluster.openVolume(1, 0, -1, -1) // One copy is never enough.
		twoCopies := cluster.openVolume(1, -1, 1, 2)
		chunk := <-written
		require.Equal(t, twoCopies.Id, chunk.address.VolumeID)
		requireReadable(t, client, chunk)
	})
}

func TestLargeChunkIsReplicatedWhileNoCodedVolumeWorks(t *testing.T) {
	t.Parallel()
	runInSimulatedTime(t, 4, func(t *testing.T, cluster *testCluster) {
		replicated := cluster.openVolume(1, 0, 1, 2)
		cluster.openVolume(2, 0, 1, 2, 3)
		cluster.nodes[3].Stop(t)
		require.Equal(t, replicated.Id, writeChunk(t, cluster.newClient(0), 1<<20).address.VolumeID)
	})
}

func TestWriteWithoutVolumesFails(t *testing.T) {
	t.Parallel()
	runInSimulatedTime(t, 1, func(t *testing.T, cluster *testCluster) {
		client := cluster.newClient(0)
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		_, err := tryWriteChunk(ctx, client, 10)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		cluster.updateUnderMutex(func() { cluster.offered.IsFull = true })
		_, err = tryWriteChunk(t.Context(), client, 10)
		require.ErrorIs(t, err, object.StorageFull)
	})
}

func TestSmallChunksRotateOverLocalVolumesInRuns(t *testing.T) {
	runInSimulatedTime(t, 4, func(t *testing.T, cluster *testCluster) {
		cluster.openVolume(1, 0, 1, 2)
		cluster.openVolume(1, 0, 2, 3)
		client := cluster.newClient(0)
		var volumeIDs []uint64
		for range 100 {
			volumeIDs = append(volumeIDs, writeChunk(t, client, 100<<10).address.VolumeID)
		}
		require.Equal(t, []uint64{1, 2, 1}, slices.Compact(volumeIDs))
	})
}

func TestLargeChunkWaitsForACodedVolumeInsteadOfBeingCopied(t *testing.T) {
	runInSimulatedTime(t, 3, func(t *testing.T, cluster *testCluster) {
		cluster.openVolume(1, 0, 1, 2)
		client := cluster.newClient(0)
		for _, test := range []struct {
			forbidsCopies bool
			openingTime   time.Duration
		}{{false, 200 * time.Millisecond}, {true, 5 * time.Second}} {
			cluster.updateUnderMutex(func() {
				cluster.offered.Coded, cluster.offered.IsCodedOpening, cluster.offered.ForbidsCopies = nil, true, test.forbidsCopies
			})
			time.Sleep(time.Minute)
			opened := make(chan *pb.Volume, 1)
			time.AfterFunc(test.openingTime, func() { opened <- cluster.openVolume(2, 0, 1, 2) })
			volumeID := writeChunk(t, client, 1<<20).address.VolumeID
			require.Equal(t, (<-opened).Id, volumeID)
		}

		cluster.updateUnderMutex(func() { cluster.offered.Coded, cluster.offered.IsCodedOpening = nil, false })
		time.Sleep(time.Minute)
		_, err := tryWriteChunk(t.Context(), client, 1<<20)
		require.ErrorIs(t, err, object.StorageFull)
		writeChunk(t, client, 10)
	})
}
