package maintenance_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

var primaryLink = &pb.Link{Role: pb.LinkRole_LINK_ROLE_PRIMARY, Peer: "secondary", Epoch: 2}

func (f *fixture) CallController(context.Context, *pb.ControlRequest) (*pb.ControlResponse, error) {
	status := &pb.LinkStatus{BucketId: bucketID, Link: primaryLink, Pull: f.pullStatus.Load()}
	return &pb.ControlResponse{Site: &pb.SiteResponse{Links: []*pb.LinkStatus{status}}}, nil
}

func (f *fixture) openRound() *pb.FeedCut {
	command := &pb.FeedCommand{Operation: &pb.FeedCommand_OpenRound{OpenRound: true}}
	return &pb.FeedCut{Round: f.applyCommand("", &pb.Command{Time: f.GetTime(), Operation: &pb.Command_Feed{Feed: command}}).FeedControl.Round}
}

func TestLifecycleRemovesOnlyReplicatedVersions(t *testing.T) {
	lifecycle := &pb.Lifecycle{Rules: []*pb.LifecycleRule{{IsEnabled: true, NoncurrentDays: 1}}}
	runWithWorker(t, nil, func(t *testing.T, f *fixture) {
		require.Nil(t, f.ConfigureBucket(bucketID, &pb.BucketConfig{
			Generation: 2, Versioning: pb.Versioning_VERSIONING_ENABLED, Lifecycle: lifecycle, FeedId: 1, Link: primaryLink,
		}))
		requireVersionCount := func(expected int, status *pb.PullStatus) {
			t.Helper()
			f.pullStatus.Store(status)
			advanceTime(2 * lifecycleDay)
			require.Equal(t, expected, f.CountRecords(keys.ColumnVersion))
		}
		advanceTime(lifecycleDay)
		earlierCut := f.openRound()
		f.putObject("a")
		f.putObject("a")
		requireVersionCount(2, &pb.PullStatus{IsComplete: true, CutEpoch: 2, Cut: earlierCut})
		laterCut := f.openRound()
		requireVersionCount(2, &pb.PullStatus{CutEpoch: 2, Cut: laterCut})
		requireVersionCount(2, &pb.PullStatus{IsComplete: true, CutEpoch: 1, Cut: laterCut})
		f.putObject("a")
		f.putObject("a")
		requireVersionCount(2, &pb.PullStatus{IsComplete: true, CutEpoch: 2, Cut: laterCut})
		requireVersionCount(1, &pb.PullStatus{IsComplete: true, CutEpoch: 2, Cut: f.openRound()})
	})
}

// The report of the secondary can be missing at first, and the rounds of the restored primary pass the lost one.
func TestCutOfALostHistoryLetsLifecycleRemoveNothing(t *testing.T) {
	lifecycle := &pb.Lifecycle{Rules: []*pb.LifecycleRule{{IsEnabled: true, NoncurrentDays: 1}}}
	runWithWorker(t, nil, func(t *testing.T, f *fixture) {
		require.Nil(t, f.ConfigureBucket(bucketID, &pb.BucketConfig{
			Generation: 2, Versioning: pb.Versioning_VERSIONING_ENABLED, Lifecycle: lifecycle, FeedId: 1, Link: primaryLink,
		}))
		requireVersionCount := func(expected int, status *pb.PullStatus) {
			t.Helper()
			f.pullStatus.Store(status)
			advanceTime(3 * lifecycleDay)
			require.Equal(t, expected, f.CountRecords(keys.ColumnVersion))
		}
		advanceTime(lifecycleDay)
		lost := &pb.PullStatus{IsComplete: true, CutEpoch: 2, Cut: &pb.FeedCut{Round: f.openRound().Round + 100}}
		f.putObject("a")
		f.putObject("a")
		requireVersionCount(2, &pb.PullStatus{})
		requireVersionCount(2, lost)
		for round := uint64(0); round <= lost.Cut.Round; {
			round = f.openRound().Round
		}
		requireVersionCount(2, lost)
		requireVersionCount(1, &pb.PullStatus{IsComplete: true, CutEpoch: 2, Cut: f.openRound()})
	})
}

func TestEmptyVersionOfALinkedBucketIsReclaimed(t *testing.T) {
	runWithWorker(t, nil, func(t *testing.T, f *fixture) {
		require.Nil(t, f.ConfigureBucket(bucketID, &pb.BucketConfig{Generation: 2, Versioning: pb.Versioning_VERSIONING_ENABLED, Link: primaryLink}))
		part := objectstatetest.NewPart(1, 0, f.GetTime().UptimeUs, healthyVolumeID)
		deletion := objectstatetest.NewDelete(f.GetTime(), f.applyCommand("a", objectstatetest.NewPut(f.GetTime(), part, nil)).Version.Id)
		deletion.RequiredVersion = clusterversion.Version6
		f.applyCommand("a", deletion)
		require.Equal(t, 1, f.CountRecords(keys.ColumnPart))
		advanceTime(3 * reclaimDelay)
		require.Empty(t, f.DumpRecords(keys.ColumnPart, keys.ColumnGarbage))
	})
}
