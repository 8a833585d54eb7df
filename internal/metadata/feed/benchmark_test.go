package feed

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

// BenchmarkChange reports the times per PutObject of a random key, in one process and without Raft.
func BenchmarkChange(b *testing.B) {
	const changesPerRound = 10_000
	c := newTestCluster(b, objectstatetest.NewDiskStore(b))
	var applyDuration, roundDuration, slowestRound time.Duration
	for start := 0; start < b.N; start += changesPerRound {
		requests, round := make([]objectstatetest.Request, min(changesPerRound, b.N-start)), c.readControl().Round
		for index := range requests {
			requests[index] = c.makeWrite(fmt.Sprintf("agent-%04d/2030-01-01/image-%09d.vhdx", rand.IntN(3000), start+index), 4096, round)
		}
		startedAt := time.Now()
		for batch := range slices.Chunk(requests, 64) {
			c.ApplyBatch(batch...)
		}
		appliedAt := time.Now()
		c.runRound()
		applyDuration, roundDuration = applyDuration+appliedAt.Sub(startedAt), roundDuration+time.Since(appliedAt)
		slowestRound, c.proposals = max(slowestRound, time.Since(appliedAt)), nil
	}
	b.ReportMetric(float64(applyDuration)/float64(b.N), "apply-ns/op")
	b.ReportMetric(float64(roundDuration)/float64(b.N), "collect-ns/op")
	b.ReportMetric(slowestRound.Seconds()*1000, "slowest-round-ms")
	b.ReportMetric(float64(c.readControl().Size)/float64(b.N), "segment-B/op")

	c.runRound()
	startedAt := time.Now()
	c.runRound()
	b.ReportMetric(time.Since(startedAt).Seconds()*1000, "empty-round-ms")

	startedAt = time.Now()
	for page := (&pb.ScanPage{NextPosition: &pb.ScanPosition{}}); page.NextPosition != nil; {
		var err error
		page, err = c.collector.client.ScanVersions(b.Context(), testBucketID, page.NextPosition, 1000)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(time.Since(startedAt))/float64(b.N), "scan-ns/op")
}
