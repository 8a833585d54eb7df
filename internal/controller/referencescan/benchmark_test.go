package referencescan

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// agedCluster answers at once, with one page in which every volume matches its members.
type agedCluster struct {
	Ranges
	Members
	page   *pb.ReferencePage
	uptime atomic.Int64
	// heapSize is the live heap at the last step.
	heapSize uint64
}

func (*agedCluster) ListNodes() []*pb.NodeStatus { return nil }

func (*agedCluster) GetSettings() *pb.Settings { return &pb.Settings{} }

func (c *agedCluster) GetTimeSample() *pb.TimeSample {
	return &pb.TimeSample{UptimeUs: c.uptime.Add(time.Minute.Microseconds())}
}

func (c *agedCluster) Query(context.Context, keys.RangeKey, *pb.Query) (*pb.QueryResult, error) {
	return &pb.QueryResult{ReferencePage: c.page}, nil
}

func (*agedCluster) RaiseFloor(context.Context, keys.RangeKey, *pb.RaiseFloor) error { return nil }

func measureHeapSize() uint64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return statistics.HeapAlloc
}

func (c *agedCluster) WaitUntilArchived(context.Context, keys.RangeKey) (keys.RangeKey, error) {
	c.heapSize = measureHeapSize()
	return c.page.RangeEndKey, nil
}

func (*agedCluster) SealMember(_ context.Context, _ string, member *pb.MemberID) (*pb.MemberInfo, error) {
	return &pb.MemberInfo{Slot: uint32(member.DiskId - 1), ShardCount: 1, InventoryDigest: member.VolumeId}, nil
}

// BenchmarkScanVolumes measures the controller's own work and memory for 4+3 volumes, without its requests.
func BenchmarkScanVolumes(b *testing.B) {
	for _, volumeCount := range []int{100_000, 1_000_000} {
		b.Run(fmt.Sprint("volumes=", volumeCount), func(b *testing.B) {
			covered := keys.SpaceObject.GetSpan()
			_, end := covered.GetBounds(keys.ColumnPart)
			cluster := &agedCluster{page: &pb.ReferencePage{End: end, RangeEndKey: covered.End, FloorUptimeUs: math.MaxInt64}}
			code, members := &pb.RedundancyCode{DataCount: 4, ParityCount: 3}, make([]*pb.VolumeMember, 7)
			for slot := range members {
				members[slot] = &pb.VolumeMember{DiskId: uint64(slot + 1)}
			}
			requests := make([]Request, volumeCount)
			for index := range requests {
				id := uint64(index + 1)
				requests[index].Volume = &pb.Volume{Id: id, Code: code, Members: members}
				cluster.page.Digests = append(cluster.page.Digests, &pb.VolumeDigest{VolumeId: id, ReferencedCount: 1, ReferencedDigest: id})
			}
			scanner := New(Options{Cluster: cluster, Ranges: cluster, Members: cluster, Logger: slog.New(slog.DiscardHandler)})
			initialSize := measureHeapSize()
			for b.Loop() {
				report, err := scanner.ScanVolumes(b.Context(), requests)
				require.NoError(b, err)
				require.Equal(b, len(members), report.Results[volumeCount-1].CompleteSlots.GetCount())
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*volumeCount), "µs/volume")
			b.ReportMetric(float64(cluster.heapSize-initialSize)/float64(volumeCount), "B/volume")
		})
	}
}
