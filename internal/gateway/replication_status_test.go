package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestCutFromBeforeAStepBackCoversNoLaterVersion(t *testing.T) {
	t.Parallel()
	const bucketID, second = 1, int64(1_000_000)
	// At uptime 50 s, the wall time has stepped from 1600 s back to 1000 s.
	sample := &pb.TimeSample{Dates: &pb.DateLedger{Retired: []*pb.DateInterval{{FirstSecond: 1000, LastSecond: 1607, SharedFromUptimeUs: 50 * second}}}}
	for name, test := range map[string]struct {
		cutWall, cutUptime, commitWall, commitUptime int64
		expected                                     ReplicationStatus
	}{
		"both before the step":             {1590, 40, 1580, 30, ReplicationCompleted},
		"both after the step":              {1020, 70, 1010, 60, ReplicationCompleted},
		"the step between them":            {1590, 40, 1010, 60, ReplicationPending},
		"no uptime, both before the step":  {1590, 0, 1580, 30, ReplicationCompleted},
		"no uptime, the step between them": {1590, 0, 1010, 60, ReplicationPending},
		"no uptime, after the repetition":  {1700, 0, 1010, 60, ReplicationCompleted},
	} {
		cut := &pb.FeedCut{ResolvedTimeUs: test.cutWall * second, ResolvedUptimeUs: test.cutUptime * second}
		status := &pb.LinkStatus{BucketId: bucketID, Link: &pb.Link{}, Pull: &pb.PullStatus{IsComplete: true, Cut: cut}}
		result := &ObjectResult{
			Primary: &pb.PrimaryState{CommitTimeUs: test.commitWall * second, CommitUptimeUs: test.commitUptime * second},
			key:     keys.MakeObjectKey(bucketID, "key"),
		}
		require.Equal(t, test.expected, evaluateReplication(status, result, sample), name)
	}
}

func TestReportOfASecondaryExpires(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		progress := &secondaryProgress{}
		progress.refreshStatus(t.Context(), time.Second, func(context.Context) (*pb.LinkStatus, error) { return &pb.LinkStatus{}, nil })
		require.NotNil(t, progress.getValidStatus())
		time.Sleep(object.SecondaryReportLifetime)
		require.Nil(t, progress.getValidStatus())
	})
}

func TestNoVersionIsCompletedOnceASkipMayBeForgotten(t *testing.T) {
	t.Parallel()
	pull := &pb.PullStatus{IsComplete: true, Cut: &pb.FeedCut{ResolvedTimeUs: 2, ResolvedUptimeUs: 2}}
	status := &pb.LinkStatus{BucketId: 1, Link: &pb.Link{}, Pull: pull}
	result := &ObjectResult{Primary: &pb.PrimaryState{CommitTimeUs: 1, CommitUptimeUs: 1}, key: keys.MakeObjectKey(1, "key")}
	require.Equal(t, ReplicationCompleted, evaluateReplication(status, result, nil))
	pull.MayLackSkips = true
	require.Equal(t, ReplicationPending, evaluateReplication(status, result, nil))
}
