package volumeplanner

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/pb"
)

var (
	agedNodeCount = flag.Int("aged-node-count", 1000, "storage nodes of BenchmarkAgedCluster, a multiple of 10 from 60")
	agedMemberGiB = flag.Int64("aged-member-gib", 62, "size of its members in GiB")
)

// agedRun is a running planner with the heartbeats and gateways of an agedCluster.
type agedRun struct {
	*testing.B
	cluster *agedCluster
	planner *Planner
	stop    func()
	// maxLatency is the longest wait for the planner's mutex since the last report, as a time.Duration.
	maxLatency atomic.Int64
}

func (r *agedRun) startPlanner() {
	r.stop()
	c := r.cluster
	options := Options{Cluster: c, Metadata: c, Scanner: agedScanner{c}, Clock: &clock.Local{}, Logger: slog.New(slog.DiscardHandler)}
	planner := newPlanner(options, c, 1)
	ctx, cancel := context.WithCancel(r.Context())
	var running sync.WaitGroup
	running.Go(func() { planner.Run(ctx) })
	running.Go(func() { c.runEachInterval(ctx, agedHeartbeatInterval, c.receiveHeartbeat) })
	running.Go(func() {
		c.runEachInterval(ctx, time.Second, func(index int) { _ = r.requestVolumes(ctx, planner, index) })
	})
	running.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			start := time.Now()
			planner.runLocked(func() {})
			r.maxLatency.Store(max(r.maxLatency.Load(), int64(time.Since(start))))
		}
	})
	r.planner, r.stop = planner, func() { cancel(); running.Wait() }
}

func (r *agedRun) requestVolumes(ctx context.Context, planner *Planner, index int) error {
	address := r.cluster.nodes[index].address
	request := &pb.GetOpenVolumes{NodeName: address, LocalAddress: address}
	_, err := planner.HandleRequest(ctx, &pb.VolumeControlRequest{Operation: &pb.VolumeControlRequest_GetOpenVolumes{GetOpenVolumes: request}})
	return err
}

func (r *agedRun) isHealthy() bool {
	status := r.planner.GetStatus()
	return status.IsLoaded && status.DegradedCount == 0
}

// reportWait reports the time from start until isReached, and the longest wait for the mutex meanwhile.
func (r *agedRun) reportWait(name string, start time.Time, isReached func() bool) {
	for !isReached() {
		time.Sleep(100 * time.Millisecond)
	}
	r.reportFigure(time.Since(start).Seconds(), name+"-s")
	time.Sleep(20 * time.Millisecond)
	r.reportFigure(float64(r.maxLatency.Swap(0))/1e6, name+"-lock-ms")
}

// reportFigure also prints the figure, because a slow planner may not reach the end of the benchmark.
func (r *agedRun) reportFigure(value float64, unit string) {
	r.ReportMetric(value, unit)
	fmt.Printf("%12.3f %s\n", value, unit)
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func measureLiveHeapMiB() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc+statistics.StackInuse) / (1 << 20)
}

// BenchmarkAgedCluster takes a planner for full nodes at 4+3 through a failover, idleness, the loss of a rack and a restart of
// all nodes. Run it with -benchtime 1x. The CPU time includes the decoding of heartbeats, and no other RPC work.
func BenchmarkAgedCluster(b *testing.B) {
	const idleTime = time.Minute
	defer debug.SetGCPercent(debug.SetGCPercent(50)) // As in a node whose heap is at its memory limit.
	for b.Loop() {
		r := &agedRun{B: b, cluster: newAgedCluster(*agedNodeCount, *agedMemberGiB<<30), stop: func() {}}
		c, initialHeapMiB := r.cluster, measureLiveHeapMiB()
		r.reportFigure(float64(len(c.sealedDisks)), "volumes")
		c.onScan = func(volumeCount int) {
			if 2*volumeCount > len(c.sealedDisks) {
				r.reportFigure(float64(volumeCount), "scanned-volumes")
				r.reportFigure(measureLiveHeapMiB()-initialHeapMiB, "full-scan-heap-MiB")
			}
		}

		r.startPlanner()
		var openCount uint64
		for openCount == 0 || !r.isHealthy() || r.planner.GetStatus().OpenCount != openCount {
			openCount = r.planner.GetStatus().OpenCount
			time.Sleep(2 * time.Second)
		}
		r.reportFigure(float64(openCount), "open-volumes")
		r.reportFigure(measureLiveHeapMiB()-initialHeapMiB, "heap-MiB")
		time.Sleep(secondScanDelay)
		r.maxLatency.Store(0)
		cpuTime := readCPUTime()
		time.Sleep(idleTime)
		r.reportFigure(float64(readCPUTime()-cpuTime)/float64(idleTime), "idle-cores")
		r.reportFigure(float64(r.maxLatency.Swap(0))/1e6, "idle-lock-ms")

		r.stop()
		c.changeNodes(1, func(n *agedNode) { n.isLive = false })
		start := time.Now()
		r.startPlanner()
		r.reportWait("failover-write", start, func() bool { return r.requestVolumes(b.Context(), r.planner, 1) == nil })
		r.reportWait("failover-repair", start, func() bool { return c.rebuildCount.Load() > 0 })
		r.stop()
		c.changeNodes(1, (*agedNode).restartNode)
		start = time.Now()
		r.startPlanner()
		r.reportWait("failover-healthy", start, r.isHealthy)

		start = time.Now()
		c.changeNodes(agedRackSize, func(n *agedNode) { n.isLive = false })
		r.reportWait("rack-loss-8000-rebuilds", start, func() bool { return c.rebuildCount.Load() >= int64(min(8000, 100*len(c.nodes))) })
		r.stop()
		c.changeNodes(agedRackSize, (*agedNode).restartNode)
		r.startPlanner()
		r.reportWait("rack-return-healthy", time.Now(), r.isHealthy)

		start = time.Now()
		c.changeNodes(len(c.nodes), (*agedNode).restartNode)
		r.reportWait("restart-healthy", start, r.isHealthy)
		r.stop()
	}
}
