package replica

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
)

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func startDiskCluster(b *testing.B, rangeCount, keysPerRange int) *testCluster {
	c := newLoopbackCluster(b, 3, func() vfs.FS { return nil })
	c.bootstrapRanges(rangeCount, keysPerRange)
	for index := range rangeCount {
		c.waitForLeader(makeTestKey(index * keysPerRange))
	}
	return c
}

// BenchmarkPropose keeps 3,000 commands of 150 bytes in flight on 3 stores with real fsyncs.
func BenchmarkPropose(b *testing.B) {
	const keyCount = 3000
	for _, rangeCount := range []int{1, 10, 100, 1000} {
		b.Run(fmt.Sprint("ranges=", rangeCount), func(b *testing.B) {
			c := startDiskCluster(b, rangeCount, keyCount/rangeCount)
			stores, command := c.getStores(), make([]byte, 150)
			for index := range command {
				command[index] = byte(rand.Uint32())
			}
			var remainingCount atomic.Int64
			remainingCount.Store(int64(b.N))
			var group sync.WaitGroup
			var propose func(key keys.RangeKey, storeIndex int)
			propose = func(key keys.RangeKey, storeIndex int) {
				stores[storeIndex].Propose(key, command, func(_ []byte, err error) {
					switch {
					case err != nil:
						go propose(key, (storeIndex+1)%len(stores))
					case remainingCount.Add(-1) > 0:
						propose(key, storeIndex)
					default:
						group.Done()
					}
				})
			}
			start := getProcessCPUTime(b)
			b.ResetTimer()
			for index := range min(keyCount, b.N) {
				group.Add(1)
				propose(makeTestKey(index), 0)
			}
			group.Wait()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "commands/s")
			b.ReportMetric(float64((getProcessCPUTime(b)-start).Microseconds())/float64(b.N), "cpu-µs/command")
		})
	}
}

// BenchmarkLoneRequest measures the latency of one request at a time on 3 stores with real fsyncs.
func BenchmarkLoneRequest(b *testing.B) {
	key := makeTestKey(0)
	s := startDiskCluster(b, 1, 1).waitForLeader(key).getStore()
	b.Run("command", func(b *testing.B) {
		for b.Loop() {
			_, err := proposeCommand(s, key, make([]byte, 300))
			require.NoError(b, err)
		}
	})
	for name, start := range map[string]func(*Store, keys.RangeKey, func(listResult)){"ReadIndex": startReadByReadIndex, "probe": startRead} {
		b.Run(name, func(b *testing.B) {
			for results := make(chan listResult, 1); b.Loop(); {
				start(s, key, func(result listResult) { results <- result })
				require.NoError(b, (<-results).err)
			}
		})
	}
}

// BenchmarkManyReplicas measures idle cost, failover and restart with 3,000 replicas per store.
func BenchmarkManyReplicas(b *testing.B) {
	const rangeCount = 3000
	c := startDiskCluster(b, rangeCount, 1)
	waitForLeaders := func(node *testNode, excludedStoreID uint64) {
		waitUntil(b, func() error {
			for _, report := range node.getStore().ListReplicas() {
				if leader := report.Location.LeaderStoreId; leader == 0 || leader == excludedStoreID {
					return fmt.Errorf("range %x has no leader", report.Location.Range.RangeId)
				}
			}
			return nil
		})
	}
	for b.Loop() {
		time.Sleep(2 * time.Second)
		cpuStart := getProcessCPUTime(b)
		time.Sleep(3 * time.Second)
		b.ReportMetric((getProcessCPUTime(b)-cpuStart).Seconds()/3/3, "idle-cores/store")

		start := time.Now()
		c.nodes[0].stopStore()
		waitForLeaders(c.nodes[1], c.nodes[0].getStore().storeID)
		b.ReportMetric(time.Since(start).Seconds(), "failover-s")

		start = time.Now()
		c.nodes[0].startStore()
		waitForLeaders(c.nodes[0], 0)
		b.ReportMetric(time.Since(start).Seconds(), "restart-s")
	}
}
