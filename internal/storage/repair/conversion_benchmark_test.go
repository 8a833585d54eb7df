package repair_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/storage/repair"
)

// BenchmarkConversion measures one task that converts a volume to 16+4, with a hard disk for each member. The model's page cache
// is unbounded, so the task ends after a small part of the volume.
func BenchmarkConversion(b *testing.B) {
	for _, code := range []*pb.RedundancyCode{{DataCount: 4, ParityCount: 3}, {DataCount: 12, ParityCount: 4}} {
		b.Run(fmt.Sprintf("%d+%d", code.DataCount, code.ParityCount), func(b *testing.B) {
			for range b.N {
				measureConversion(b, code, &pb.RedundancyCode{DataCount: 16, ParityCount: 4})
			}
		})
	}
}

func measureConversion(b *testing.B, sourceCode, targetCode *pb.RedundancyCode) {
	const chunkCount, maxMoveCount = 1024, 160
	sourceCount := int(sourceCode.DataCount + sourceCode.ParityCount)
	r := newRebuildBenchmark(b, sourceCode, sourceCount+int(targetCode.DataCount+targetCode.ParityCount))
	headers := make([]*pb.ShardHeader, chunkCount)
	for index := range headers {
		r.advanceUptime(time.Second)
		headers[index] = r.newHeader()
		r.referenced[object.WriteID(headers[index].Chunk.WriteId)] = volumeID
	}
	source := &pb.Volume{Id: volumeID, Generation: 1, Code: sourceCode, IsSealed: true}
	var writes errgroup.Group
	for slot, n := range r.sources[:sourceCount] {
		member := n.OpenMember(b, 0, source.Id, slot, false)
		source.Members = append(source.Members, &pb.VolumeMember{DiskId: member.DiskId})
		writes.Go(func() error { return r.writeShards(b.Context(), n, member, headers...) })
	}
	require.NoError(b, writes.Wait())
	r.startWorker(1)
	target := &pb.Volume{Id: targetVolumeID, Generation: 1, Code: targetCode, ReencodingUptimeUs: r.GetTime().UptimeUs}
	for index, n := range r.sources {
		if index < sourceCount {
			source.Members[index].Address = n.Address
		} else {
			member := n.OpenMember(b, 0, target.Id, index-sourceCount, false)
			target.Members = append(target.Members, &pb.VolumeMember{DiskId: member.DiskId, Address: n.Address})
		}
	}
	require.NoError(b, r.PutVolume(b.Context(), source))
	require.NoError(b, r.PutVolume(b.Context(), target))

	ctx, cancel := context.WithCancel(b.Context())
	var moveCount atomic.Int64
	var firstMoveAt, lastMoveAt time.Time
	var moves sync.WaitGroup
	moves.Add(2)
	r.beforeMove = func(*pb.MoveChunk) {
		switch moveCount.Add(1) {
		case 1:
			firstMoveAt = time.Now()
			moves.Done()
		case 1 + maxMoveCount:
			lastMoveAt = time.Now()
			moves.Done()
			cancel()
		}
	}
	_, err := repair.ReencodeVolume.Call(ctx, r.target.Client, r.target.Address, &pb.ReencodeVolumeRequest{VolumeId: source.Id, TargetVolumeId: target.Id})
	require.ErrorIs(b, err, context.Canceled)
	moves.Wait()
	var readBytes int64
	for _, n := range r.sources[:sourceCount] {
		readBytes += r.hardDisks.disks[n.Options.Directories[0]].TakeUsage().TransferredBytes
	}
	b.ReportMetric(maxMoveCount*object.ChunkSize/1e6/lastMoveAt.Sub(firstMoveAt).Seconds(), "converted-MB/s")
	b.ReportMetric(float64(readBytes)/maxMoveCount/object.ChunkSize, "read-bytes/byte")
	b.ReportMetric(0, "ns/op")
}
