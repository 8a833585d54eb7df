package gateway

import (
	"context"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// GetBucketNotifications returns the notification rules of a bucket.
func (g *Gateway) GetBucketNotifications(ctx context.Context, name string) ([]*pb.NotificationRule, error) {
	config, err := g.readEffectiveConfig(ctx, name, &pb.SystemQuery{}, func(published, pending *pb.BucketConfig) bool {
		return published.Notifications.EqualVT(pending.Notifications)
	})
	return config.GetNotifications().GetRules(), err
}

// PutBucketNotifications replaces the notification rules of a bucket.
func (g *Gateway) PutBucketNotifications(ctx context.Context, caller Caller, name string, rules []*pb.NotificationRule) error {
	if err := object.CheckFeedsSupported(g.cluster.GetClusterVersion()); err != nil {
		if len(rules) == 0 {
			_, err = g.GetBucket(ctx, name) // No bucket has a rule yet.
		}
		return err
	}
	list := &pb.NotificationRules{Rules: rules}
	// The system range would log a request of any size before it refuses it.
	if err := object.CheckNotificationsSize(list.SizeVT()); err != nil {
		return err
	}
	change := &pb.NotificationChange{Change: &pb.NotificationChange_SetRules{SetRules: list}}
	return g.changeBucket(ctx, &caller, &pb.BucketChange{Name: name, Change: &pb.BucketChange_ChangeNotifications{ChangeNotifications: change}})
}
