package controller

import (
	"context"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/buckets"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// checkAccessFeatures keeps the fields of accounts and policies out of the log while a replica may not know them.
func checkAccessFeatures(request *pb.ControlRequest, version clusterversion.Version) error {
	settings := request.GetUpdateSettings()
	created := request.GetChangeAccessKey().GetCreate()
	isNew := request.GetChangeAccount() != nil || created.GetIsProvider() ||
		buckets.IsAccessChange(request.GetChangeBucket()) || len(settings.GetTrustedProxies()) > 0 || settings.GetUsageIntervalUs() != 0
	if isNew && version < clusterversion.Version5 {
		return object.NewError(object.NotImplemented, "accounts, policies, CORS and minimum retentions need cluster version %d, "+
			"and the cluster has %d; run `rangestore upgrade finalize`", clusterversion.Version5, version)
	}
	return nil
}

// changeBucket answers a change of a bucket's policy or minimum retention like a revocation.
func (t *controllerTerm) changeBucket(ctx context.Context, change *pb.BucketChange, requester *pb.BucketRequester) (*pb.Bucket, error) {
	bucket, err := t.buckets.ChangeBucket(ctx, change, requester)
	if err != nil || !buckets.IsAccessChange(change) {
		return bucket, err
	}
	confirmed, err := t.term.ConfirmState(ctx)
	if err != nil {
		return nil, err
	}
	return bucket, t.keys.SettleChange(ctx, confirmed.Config.Version)
}
