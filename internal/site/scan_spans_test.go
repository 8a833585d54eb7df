package site_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
)

// spanRecordingSource counts the requests for a span that ends before the bucket does.
type spanRecordingSource struct {
	*distantSource
	boundedCount atomic.Int64
}

func (s *spanRecordingSource) ScanVersions(ctx context.Context, position *pb.ScanPosition) (*pb.ScanPage, error) {
	if len(position.EndKey) > 0 {
		s.boundedCount.Add(1)
	}
	return s.distantSource.ScanVersions(ctx, position)
}

// The release of version 5 reads only the first span of a stored cursor, so that must extend to the end of the bucket.
func TestScanCanBeContinuedByThePreviousRelease(t *testing.T) {
	t.Parallel()
	for version, isSplit := range map[clusterversion.Version]bool{clusterversion.Version5: false, clusterversion.Version6: true} {
		synctest.Test(t, func(t *testing.T) {
			l := makeTestLink(t)
			for index := range 100 {
				l.primary.putVersion(fmt.Sprintf("%c/%04d", 'a'+index%4, index), nil)
			}
			l.primary.maxScanCount, l.replica.ClusterVersion = 4, version
			puller, distant := newDistantPuller(l)
			source := &spanRecordingSource{distantSource: distant}
			puller.Source = source
			_, err := puller.Run(t.Context())
			require.NoError(t, err)
			require.Equal(t, l.primary.describeVersions(), l.secondary.describeVersions())
			require.Equal(t, isSplit, source.boundedCount.Load() > 0, "cluster version %d", version)
		})
	}
}
