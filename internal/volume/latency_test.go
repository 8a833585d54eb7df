package volume_test

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/volume"
)

func (c *testCluster) delayNodes(delays ...time.Duration) {
	c.updateUnderMutex(func() {
		c.chooseFault = func(address string, _ rpc.MethodID) (fault rpc.Fault) {
			for index, delay := range delays {
				if address == c.nodes[index].Address {
					fault.Delay = delay
				}
			}
			return fault
		}
	})
}

func TestSmallChunksAvoidAHighLatencyWhileItLasts(t *testing.T) {
	runInSimulatedTime(t, 5, func(t *testing.T, cluster *testCluster) {
		local := cluster.openVolume(1, 0, 1, 2)
		cluster.openVolume(1, 2, 3, 4)
		fast := cluster.openVolume(1, 1, 3, 4)
		cluster.offered.Replicated, cluster.offered.Alternatives = cluster.offered.Replicated[:1], cluster.offered.Replicated[1:]
		client := cluster.newClient(0)
		countWrites := func(expectedID uint64) (writeCount int) {
			for range 1000 {
				if writeChunk(t, client, 100).address.VolumeID == expectedID {
					writeCount++
				}
			}
			return writeCount
		}
		const delay = 5 * time.Millisecond
		cluster.delayNodes(delay, delay, delay*11/10, delay, delay)
		require.Equal(t, 1000, countWrites(local.Id))
		cluster.delayNodes(delay, delay, 6*delay, delay, delay)
		require.Greater(t, countWrites(fast.Id), 980)
		cluster.delayNodes(delay, delay, delay, delay, delay)
		countWrites(local.Id)
		require.Equal(t, 1000, countWrites(local.Id))
	})
}

func TestUnansweredWriteDivertsLaterOnesBeforeItIsAStall(t *testing.T) {
	runInSimulatedTime(t, 4, func(t *testing.T, cluster *testCluster) {
		cluster.openVolume(1, 0, 1, 2)
		remote := cluster.openVolume(1, 1, 2, 3)
		client := cluster.newClient(0)
		writeChunk(t, client, 100)
		cluster.delayNodes(80 * time.Millisecond)
		errs := make(chan error)
		go func() {
			_, err := tryWriteChunk(t.Context(), client, 100)
			errs <- err
		}()
		time.Sleep(10 * time.Millisecond)
		require.Equal(t, remote.Id, writeChunk(t, client, 100).address.VolumeID)
		require.NoError(t, <-errs)
	})
}

func TestSequentialSmallReadsUseOneConnection(t *testing.T) {
	runInSimulatedTime(t, 4, func(t *testing.T, cluster *testCluster) {
		cluster.openVolume(1, 1, 2, 3)
		client := cluster.newClient(0)
		addresses := map[string]bool{}
		cluster.updateUnderMutex(func() {
			cluster.chooseFault = func(address string, method rpc.MethodID) rpc.Fault {
				if method == rpc.ReadShard.ID {
					addresses[address] = true
				}
				return rpc.Fault{}
			}
		})
		for range 20 {
			require.NoError(t, readRange(t, client, writeChunk(t, client, 100), 0, 100))
		}
		cluster.updateUnderMutex(func() { require.Len(t, addresses, 1) })
	})
}

func TestSmallReadOfAClientConnectsToEveryMember(t *testing.T) {
	const dialDelay = 10 * time.Millisecond
	runInSimulatedTime(t, 4, func(t *testing.T, cluster *testCluster) {
		writer := cluster.newClient(0)
		cluster.openVolume(1, 1, 2, 3)
		chunk := writeChunk(t, writer, 100)
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			time.Sleep(dialDelay)
			return cluster.network.DialAddress(ctx, address)
		}
		transport := rpc.NewClient(rpc.ClientOptions{Credentials: cluster.nodes[0].Credentials, Dial: dial})
		defer transport.Close()
		reader := volume.NewClient(volume.Options{Client: transport, Metadata: cluster, Logger: slog.New(slog.DiscardHandler)})
		defer reader.Close()
		pieces, err := reader.ReadChunk(admission.WithRequest(t.Context(), admission.Owner{}, admission.ClassInteractive), chunk.address, 0, 100)
		require.NoError(t, err)
		pieces[0].Release()
		time.Sleep(dialDelay / 2)
		for _, node := range cluster.nodes[1:] {
			require.True(t, transport.PrepareConnection(node.Address, rpc.LaneShard, admission.ClassInteractive), node.Address)
		}
		require.False(t, transport.PrepareConnection(cluster.nodes[0].Address, rpc.LaneShard, admission.ClassInteractive))
	})
}
