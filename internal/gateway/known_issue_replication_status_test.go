package gateway

import (
	"testing"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/pb"
)

// The cut is of a lost history, so both its wall time and its uptime are ahead of the restored primary's.
func TestKnownIssueCutOfALostHistoryShowsALaterVersionAsCompleted(t *testing.T) {
	t.Parallel()
	const bucketID, second = 1, int64(1_000_000)
	sample := &pb.TimeSample{WallUs: 1011 * second, UptimeUs: 61 * second}
	cut := &pb.FeedCut{ResolvedTimeUs: 1600 * second, ResolvedUptimeUs: 90 * second}
	status := &pb.LinkStatus{BucketId: bucketID, Link: &pb.Link{}, Pull: &pb.PullStatus{IsComplete: true, Cut: cut}}
	result := &ObjectResult{Primary: &pb.PrimaryState{CommitTimeUs: 1010 * second, CommitUptimeUs: 60 * second}, key: keys.MakeObjectKey(bucketID, "key")}
	knownissue.RequireSymptom(t, evaluateReplication(status, result, sample) == ReplicationCompleted, "a version that the secondary lacks is COMPLETED")
}
