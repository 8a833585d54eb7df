package sites

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestRemainingTimeIsTheLongerOfVersionsAndBytes(t *testing.T) {
	t.Parallel()
	makeTotals := func(count, size int64) *pb.VersionTotals { return &pb.VersionTotals{Count: count, Size: size} }
	start := &pb.ImportProgress{PassNumber: 1, Done: makeTotals(100, 1000)}
	for name, test := range map[string]struct {
		progress        *pb.ImportProgress
		receivedSize    int64
		expectedSeconds int64
	}{
		"many versions remain": {&pb.ImportProgress{PassNumber: 1, Done: makeTotals(200, 2000), Estimate: makeTotals(700, 3000)}, 0, 50},
		"many bytes remain":    {&pb.ImportProgress{PassNumber: 1, Done: makeTotals(200, 2000), Estimate: makeTotals(300, 9000)}, 0, 70},
		"a later pass":         {&pb.ImportProgress{PassNumber: 2, Done: makeTotals(200, 2000), Estimate: makeTotals(400, 4000)}, 0, 10},
		"within one image": {
			&pb.ImportProgress{PassNumber: 1, Done: makeTotals(100, 1000), Pending: makeTotals(1, 4000), Estimate: makeTotals(101, 5000)}, 1000, 30,
		},
	} {
		status := &pb.ImportStatus{Progress: test.progress}
		addReceivedShare(test.progress, test.receivedSize)
		estimateRemainingTime(status, start, 10*time.Second)
		require.Equal(t, test.expectedSeconds*time.Second.Microseconds(), status.GetRemainingUs(), name)
	}
}

func TestFailureOfAnImportLastsUntilItMakesProgress(t *testing.T) {
	t.Parallel()
	mark, longAgo := progressMark{finishCount: 1, isOfImport: true, receivedBytes: 10}, time.Now().Add(-time.Hour)
	cause := errors.New("operation error S3: GetObject, https response error StatusCode: 400, RequestID: 1, HostID: 2, api error ExpiredToken: expired")
	failed := failure{err: cause, since: longAgo, last: longAgo, progress: mark}
	require.Equal(t, "GetObject, StatusCode: 400, ExpiredToken: expired; check the permissions at the source, or run `rangestore import set --credentials-file`",
		failed.describeImportBlock(mark))
	mark.receivedBytes++
	require.Empty(t, failed.describeImportBlock(mark))
}
