package maintenance_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

// The fixture has no collector, so a change stays in its outbox.
func TestFeedStallsWhileAChangeWaitsWithoutACut(t *testing.T) {
	runWithWorker(t, nil, func(t *testing.T, f *fixture) {
		applyCommand := func(objectKey string, command *pb.Command) *pb.Outcome {
			command.Time, command.RequiredVersion = f.GetTime(), clusterversion.Version5
			object.AssignVersionTag(command)
			outcome := f.ApplyCommand(makeKey(objectKey), command)
			require.Nil(t, outcome.Error)
			return outcome
		}
		changeControl := func(command *pb.FeedCommand) *pb.FeedControl {
			return applyCommand("", &pb.Command{Operation: &pb.Command_Feed{Feed: command}}).FeedControl
		}
		require.Nil(t, f.ConfigureBucket(bucketID, &pb.BucketConfig{Generation: 2, FeedId: 1}))
		applyCommand("z", objectstatetest.NewPut(nil, objectstatetest.NewPart(1, 10, f.GetTime().UptimeUs, healthyVolumeID), nil))
		time.Sleep(50 * time.Second)
		require.Nil(t, f.worker.GetStalledFeeds())
		time.Sleep(20 * time.Second)
		require.Equal(t, []uint64{bucketID}, f.worker.GetStalledFeeds().GetBucketIds())

		control := changeControl(&pb.FeedCommand{Operation: &pb.FeedCommand_OpenRound{OpenRound: true}})
		changeControl(&pb.FeedCommand{Operation: &pb.FeedCommand_AppendSegment{AppendSegment: &pb.AppendSegment{
			Round: control.Round, Number: control.NextNumber, Limits: object.GetFeedLimits(f.GetSettings()), Segment: &pb.FeedSegment{Cut: &pb.FeedCut{Round: control.Round}},
		}}})
		time.Sleep(5 * time.Second)
		require.Nil(t, f.worker.GetStalledFeeds())
		time.Sleep(70 * time.Second)
		require.NotNil(t, f.worker.GetStalledFeeds())

		require.Nil(t, f.ConfigureBucket(bucketID, &pb.BucketConfig{Generation: 3}))
		time.Sleep(20 * time.Second)
		require.Nil(t, f.worker.GetStalledFeeds())
	})
}
