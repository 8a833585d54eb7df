package rebuild

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/metadata/archive"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
)

const commandsPerStep, stepsPerLog = 100, 100

// writeLogs archives count versions from firstIndex as the logs that follow the base.
func (c *testCluster) writeLogs(firstIndex, count int) {
	codec := archive.NewCodec()
	for progress, index := uint64(1), firstIndex; index < firstIndex+count; progress += stepsPerLog {
		var steps []byte
		for range stepsPerLog {
			var step []byte
			for _, request := range makePuts(c, index, commandsPerStep) {
				step = packed.AppendField(packed.AppendField(step, request.Key), request.Command)
			}
			steps, index = packed.AppendField(steps, step), index+commandsPerStep
		}
		segment := &pb.ArchiveSegment{End: &pb.ArchivePosition{RangeId: 1, EraId: 1, Progress: progress + stepsPerLog}, PreviousEraId: 1,
			StartProgress: progress, StartKey: objectSpan.Start, EndKey: objectSpan.End, Steps: codec.CompressFields(steps)}
		c.writeMessage(archive.MakeLogName(segment), segment)
	}
}

// BenchmarkRebuildRange builds one range on 5 stores. Its CPU time is that of all of them, without the reads of the blobs.
func BenchmarkRebuildRange(b *testing.B) {
	const versionCount = 1_000_000
	for name, loggedCount := range map[string]int{"base": 0, "half in logs": versionCount / 2} {
		b.Run(name, func(b *testing.B) {
			source := newLockedBucket(b, objectstatetest.NewDiskStore(b))
			for index := 0; index < versionCount-loggedCount; index += commandsPerStep {
				source.ApplyBatch(makePuts(b, index, commandsPerStep)...)
			}
			var cpuNanoseconds int64
			for b.Loop() {
				b.StopTimer()
				c := startCluster(b, 5)
				c.writeBase(source)
				c.writeLogs(versionCount-loggedCount, loggedCount)
				var before, after syscall.Rusage
				require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
				b.StartTimer()
				response, err := c.rebuildRange(c.planRound(nil, objectSpan)[0])
				require.NoError(b, err)
				require.EqualValues(b, versionCount, response.VersionCount)
				require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
				cpuNanoseconds += after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
				b.ReportMetric(float64(response.Size)/versionCount, "bytes/version")
			}
			b.ReportMetric(float64(b.N)*versionCount/b.Elapsed().Seconds(), "versions/s")
			b.ReportMetric(float64(cpuNanoseconds)/1e3/float64(b.N)/versionCount, "cpu-µs/version")
		})
	}
}
