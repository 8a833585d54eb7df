package volume_test

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/volume"
)

const rackCount, rackSize = 5, 8

// openRackVolumes returns volumes of 4 copies in distinct racks. Only every fifth one lacks the last rack.
func (c *testCluster) openRackVolumes(random *rand.Rand, volumeCount int) (records []*pb.Volume) {
	for volumeIndex := range volumeCount {
		var nodeIndexes []int
		for rack := range rackCount {
			if rack != volumeIndex%rackCount {
				nodeIndexes = append(nodeIndexes, rack*rackSize+random.IntN(rackSize))
			}
		}
		records = append(records, c.openVolume(1, nodeIndexes...))
	}
	return records
}

// The controller notices a silent rack only after 3 s. Until then, each of its answers has other volumes with dead members.
func TestWritesStallOnceAfterTheSilentLossOfARack(t *testing.T) {
	const writerCount, delay = 4, 10 * time.Millisecond
	runInSimulatedTime(t, rackCount*rackSize, func(t *testing.T, cluster *testCluster) {
		random := rand.New(rand.NewPCG(1, 1))
		records := cluster.openRackVolumes(random, 60)
		offerVolumes := func(replicated []*pb.Volume) {
			cluster.updateUnderMutex(func() { cluster.offered.Replicated, cluster.offered.Alternatives = replicated, records[3:10] })
		}
		offerVolumes(records[:3])
		client := cluster.newClient(0)
		writeChunk(t, client, 100)
		var deadAddresses []string
		for _, node := range cluster.nodes[(rackCount-1)*rackSize:] {
			deadAddresses = append(deadAddresses, node.Address)
		}
		cluster.updateUnderMutex(func() {
			cluster.chooseFault = func(address string, _ rpc.MethodID) rpc.Fault {
				if slices.Contains(deadAddresses, address) {
					return rpc.Fault{DropRequest: true, Delay: time.Hour}
				}
				return rpc.Fault{Delay: delay}
			}
		})
		lostAt := time.Now()
		var writers sync.WaitGroup
		stalledTimes := make([]time.Duration, writerCount)
		for index := range writerCount {
			writers.Go(func() {
				for startedAt := lostAt; startedAt.Sub(lostAt) < 4*time.Second; startedAt = time.Now() {
					_, err := tryWriteChunk(t.Context(), client, 100)
					assert.NoError(t, err)
					stalledTimes[index] += time.Since(startedAt) - delay
				}
			})
		}
		for index := 10; index < len(records); index += 2 * rackCount {
			time.Sleep(700 * time.Millisecond)
			offerVolumes(records[index : index+rackCount-1])
		}
		writers.Wait()
		t.Logf("stalled for %v", stalledTimes)
		require.Less(t, slices.Max(stalledTimes), 700*time.Millisecond)
	})
}

// Each probe of a dead node is a connection attempt, and every gateway of the cluster makes them.
func TestProbesOfALostRackHaveABoundedRate(t *testing.T) {
	const measuredSeconds, maxProbesPerSecond = 10, 21
	runInSimulatedTime(t, rackCount*rackSize, func(t *testing.T, cluster *testCluster) {
		records := cluster.openRackVolumes(rand.New(rand.NewPCG(1, 1)), 60)
		cluster.updateUnderMutex(func() { cluster.offered.Replicated = records })
		client := cluster.newClient(0)
		writeChunk(t, client, 100)
		deadAddresses := map[string]bool{}
		for _, node := range cluster.nodes[(rackCount-1)*rackSize:] {
			deadAddresses[node.Address] = true
		}
		var probeCount atomic.Int64
		cluster.updateUnderMutex(func() {
			cluster.chooseFault = func(address string, method rpc.MethodID) rpc.Fault {
				if deadAddresses[address] && method == volume.ProbeDisk.ID {
					probeCount.Add(1)
				}
				return rpc.Fault{DropRequest: deadAddresses[address]}
			}
		})
		for range 4 * rackCount {
			writeChunk(t, client, 1<<20)
		}
		time.Sleep(time.Second)
		probeCount.Store(0)
		time.Sleep(measuredSeconds * time.Second)
		require.GreaterOrEqual(t, probeCount.Load(), int64(rackSize*measuredSeconds), "each dead node is probed at least once a second")
		require.LessOrEqual(t, probeCount.Load(), int64(maxProbesPerSecond*measuredSeconds))
	})
}
