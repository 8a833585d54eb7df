package objectstate_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// setRules gives the only webhook one rule for each of ruleIDs, and then appends a segment with a change.
func (s feedStore) setRules(version clusterversion.Version, generation uint64, ruleIDs ...string) {
	notifications := &pb.Notifications{Webhooks: []*pb.Webhook{{Name: "catalog"}}}
	for _, id := range ruleIDs {
		notifications.Rules = append(notifications.Rules, &pb.NotificationRule{Id: id, WebhookName: "catalog"})
	}
	config := &pb.BucketConfig{Generation: generation, FeedId: testFeedID, Notifications: notifications}
	applySuccessfully(s.t, s.Store, "", &pb.Command{RequiredVersion: version, Operation: &pb.Command_ConfigureBucket{ConfigureBucket: config}})
	s.appendRound(0, object.GetFeedLimits(nil), &pb.Change{Key: []byte("key"), Version: &pb.Version{}})
}

func (s feedStore) getDelivery() *pb.WebhookDelivery {
	result, _ := s.queryFeed(makeKey(""), &pb.FeedQuery{Operation: &pb.FeedQuery_GetControl{GetControl: true}})
	return object.FindDelivery(result.Control, "catalog")
}

func TestFormerRulesAreBoundedAndEndWithTheirChanges(t *testing.T) {
	s := newFeedStore(t, testFeedID)
	for generation := 2; generation < 10; generation++ {
		s.setRules(clusterversion.Version6, uint64(generation), strconv.Itoa(generation))
	}
	s.setRules(clusterversion.Version6, 10)
	formerRules := s.getDelivery().FormerRules
	require.Len(t, formerRules, 4)
	require.True(t, formerRules[0].AreLost)
	for index, former := range formerRules {
		request := &pb.ReadSegments{Position: s.getDelivery().Position, MaxCount: 100, EndNumber: former.EndNumber}
		result, changes := s.queryFeed(makeKey(""), &pb.FeedQuery{Operation: &pb.FeedQuery_ReadSegments{ReadSegments: request}})
		if index > 0 {
			require.Len(t, changes, 1)
			require.Equal(t, strconv.Itoa(6+index), former.Rules[0].Id)
		}
		advance := &pb.FeedCommand_AdvanceDelivery{AdvanceDelivery: &pb.WebhookDelivery{WebhookName: "catalog", Position: result.NextPosition}}
		s.applyAtVersion5("", &pb.Command{Operation: &pb.Command_Feed{Feed: &pb.FeedCommand{Operation: advance}}})
	}
	require.Nil(t, s.getDelivery(), "the webhook has no rule and no event")
}

func TestClusterVersion5StoresNoFormerRules(t *testing.T) {
	s := newFeedStore(t, testFeedID)
	s.setRules(clusterversion.Version5, 2, "first")
	s.setRules(clusterversion.Version5, 3, "second")
	require.Empty(t, s.getDelivery().FormerRules)
	s.setRules(clusterversion.Version5, 4)
	require.Nil(t, s.getDelivery())
}
