package volumeplanner

import (
	"fmt"
	"log/slog"
	"runtime"
	"testing"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
)

// BenchmarkLargeCluster measures a planner with 1,000 nodes of 12 disks and a million 4+3 volumes.
// The planner does not run, so it starts no tasks, and its pools stay in the opening state.
func BenchmarkLargeCluster(b *testing.B) {
	const nodeCount, diskCount, volumeCount = 1000, 12, 1_000_000
	code := &pb.RedundancyCode{DataCount: 4, ParityCount: 3}
	s := &simulator{startTime: time.Now(), byAddress: map[string]*simulatedNode{}, settings: &pb.Settings{ErasureCode: code}}
	for range nodeCount {
		s.addNode(diskCount)
	}
	p := newPlanner(Options{Cluster: s, Metadata: s, Scanner: simulatedScanner{s}, Clock: s,
		Logger: slog.New(slog.DiscardHandler)}, s, 1)
	record := &pb.Volume{Generation: 1, Code: code, IsSealed: true, IsSwept: true}
	for range 7 {
		record.Members = append(record.Members, &pb.VolumeMember{})
	}
	p.observeCluster()
	startTime := time.Now()
	for index := range volumeCount {
		record.Id = uint64(index + 1)
		for slot, member := range record.Members {
			nodeIndex := (index + slot*(1+index/nodeCount%100)) % nodeCount
			member.Address, member.DiskId = s.nodes[nodeIndex].address, uint64(1+nodeIndex*diskCount+index/nodeCount%diskCount)
		}
		p.mergeRecord(record)
	}
	p.isLoaded = true
	p.observeCluster()
	loadTime := time.Since(startTime)
	for p.fillPools(); p.openingCount > 0; p.fillPools() {
		p.openingCount = 0
	}
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.Logf("load: %s, with %d open volumes: %s, heap: %d MiB", loadTime, len(p.openVolumes), time.Since(startTime), memory.HeapAlloc>>20)

	b.Run("Tick", func(b *testing.B) {
		for b.Loop() {
			p.runTick()
		}
	})
	for _, open := range p.openVolumes {
		open.record = &pb.Volume{Id: open.id}
	}
	b.Run("GetOpenVolumes", func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			address := fmt.Sprintf("storage-%d", index%nodeCount)
			p.assignVolumes(&pb.GetOpenVolumes{NodeName: address, LocalAddress: address})
		}
	})
}
