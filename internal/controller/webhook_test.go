package controller

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func (c *testCluster) proposeFeedCommand(bucket *pb.Bucket, command *pb.FeedCommand) *pb.FeedControl {
	outcome, err := c.proposeObject(c.ctx, keys.MakeObjectKey(bucket.Id, ""), &pb.Command{
		RequiredVersion: clusterversion.Version5, Time: c.nodes[0].GetTime(), Operation: &pb.Command_Feed{Feed: command},
	})
	assert.NoError(c, err)
	return outcome.FeedControl
}

// appendRounds adds a change and a cut to the feed of bucket every second. No event is ever delivered.
func (c *testCluster) appendRounds(bucket *pb.Bucket) {
	for ; c.ctx.Err() == nil; time.Sleep(time.Second) {
		control := c.proposeFeedCommand(bucket, &pb.FeedCommand{Operation: &pb.FeedCommand_OpenRound{OpenRound: true}})
		c.proposeFeedCommand(bucket, &pb.FeedCommand{Operation: &pb.FeedCommand_AppendSegment{AppendSegment: &pb.AppendSegment{
			Round: control.GetRound(), Number: control.GetNextNumber(), Limits: object.GetFeedLimits(nil),
			Segment: &pb.FeedSegment{Changes: [][]byte{{}}, Cut: &pb.FeedCut{Round: control.GetRound()}},
		}}})
	}
}

func TestRuleChangeAtClusterVersion5NeedsTheDeliveryOfItsWebhook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterAtVersion(t, clusterversion.Version5)
		bucket := c.createBucket(1)
		changeNotifications := func(change *pb.NotificationChange) error {
			_, err := c.changeBucket(&pb.BucketChange{Change: &pb.BucketChange_ChangeNotifications{ChangeNotifications: change}})
			return err
		}
		setRules := func(webhookNames ...string) error {
			list := &pb.NotificationRules{}
			for _, name := range webhookNames {
				list.Rules = append(list.Rules, &pb.NotificationRule{Id: name, WebhookName: name, SelectsCreations: true})
			}
			return changeNotifications(&pb.NotificationChange{Change: &pb.NotificationChange_SetRules{SetRules: list}})
		}
		for _, name := range []string{"catalog", "audit"} {
			webhook := &pb.Webhook{Name: name, Url: "http://127.0.0.1:1/", SigningKey: []byte("key")}
			require.NoError(t, changeNotifications(&pb.NotificationChange{Change: &pb.NotificationChange_AddWebhook{AddWebhook: webhook}}))
		}
		require.NoError(t, setRules("catalog"))
		c.tasks.Go(func() { c.appendRounds(bucket) })
		require.ErrorIs(t, setRules(), object.OperationAborted)
		require.NoError(t, setRules("catalog", "audit"), "the rules of the webhook that is behind stay")
		require.ErrorIs(t, c.deleteBucket(), object.BucketNotEmpty)
	})
}

func TestSlowWebhookDoesNotKeepABucketFrozen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterAtVersion(t, clusterversion.Version6)
		bucket := c.createBucket(1)
		changeNotifications := func(change *pb.NotificationChange) {
			_, err := c.changeBucket(&pb.BucketChange{Change: &pb.BucketChange_ChangeNotifications{ChangeNotifications: change}})
			require.NoError(t, err)
		}
		webhook := &pb.Webhook{Name: "catalog", Url: "http://127.0.0.1:1/", SigningKey: []byte("key")}
		rules := &pb.NotificationRules{Rules: []*pb.NotificationRule{{Id: "all", WebhookName: webhook.Name, SelectsCreations: true}}}
		changeNotifications(&pb.NotificationChange{Change: &pb.NotificationChange_AddWebhook{AddWebhook: webhook}})
		changeNotifications(&pb.NotificationChange{Change: &pb.NotificationChange_SetRules{SetRules: rules}})
		c.tasks.Go(func() { c.appendRounds(bucket) })
		// The receiver accepts one event every 5 s, and never reaches the end of the first segment.
		c.tasks.Go(func() {
			for ; c.ctx.Err() == nil; time.Sleep(5 * time.Second) {
				delivery := c.proposeFeedCommand(bucket, &pb.FeedCommand{Operation: &pb.FeedCommand_AdvanceDelivery{AdvanceDelivery: &pb.WebhookDelivery{}}}).GetDeliveries()
				if len(delivery) > 0 {
					delivery[0].Position.Offset++
					c.proposeFeedCommand(bucket, &pb.FeedCommand{Operation: &pb.FeedCommand_AdvanceDelivery{AdvanceDelivery: delivery[0]}})
				}
			}
		})
		require.ErrorIs(t, c.deleteBucket(), object.BucketNotEmpty)
		changeNotifications(&pb.NotificationChange{Change: &pb.NotificationChange_RemoveWebhook{RemoveWebhook: webhook.Name}})
	})
}
