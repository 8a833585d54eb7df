package systemstate

import (
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// changeLink is a compare-and-set. Package controller/sites chooses the transitions.
func changeLink(bucket *pb.Bucket, change *pb.LinkChange, request *pb.BeginBucketChange) error {
	config, link := bucket.Config, change.Link
	switch {
	case !config.Link.EqualVT(change.Expected) || bucket.Id != change.BucketId:
		return object.NewError(object.Conflict, "the link of bucket %q has changed meanwhile", bucket.Name)
	case link == nil || link.Epoch < config.Link.GetEpoch() || link.Epoch > object.MaxEpoch:
		return object.NewError(object.InvalidArgument, "the link of bucket %q cannot go from epoch %d to %d", bucket.Name, config.Link.GetEpoch(), link.GetEpoch())
	case object.HasActiveImport(config.Link) || config.Link.GetImport() != nil && !object.IsLinked(link):
		config.Link = link // An import keeps the versioning of its source, and needs no feed.
		return nil
	case config.Versioning != pb.Versioning_VERSIONING_ENABLED:
		return object.NewError(object.InvalidBucketState, "replication needs versioning to be enabled on bucket %q", bucket.Name)
	}
	config.HasForeignIds = config.HasForeignIds || change.HasForeignIds
	if config.Link = link; link.Role == pb.LinkRole_LINK_ROLE_PRIMARY || link.Role == pb.LinkRole_LINK_ROLE_PROMOTING {
		enableFeed(bucket, request)
	}
	return nil
}

// IsFence reports whether change fences a primary.
func IsFence(change *pb.BucketChange) bool { return object.IsFenced(change.GetChangeLink().GetLink()) }

// mergeFence returns the pending change that precedes change. A fence becomes part of it, because it can wait for an
// unavailable range while the others accept writes.
func (t *transaction) mergeFence(pending *pb.PendingBucketChange, change *pb.BucketChange) *pb.SystemResult {
	fence, link := change.GetChangeLink(), pending.Target.Config.Link
	if t.state.ClusterVersion < clusterversion.Version6 || !IsFence(change) || fence.BucketId != pending.Target.Id ||
		link.GetRole() != pb.LinkRole_LINK_ROLE_PRIMARY || link.Epoch != fence.Link.Epoch {
		return &pb.SystemResult{PendingChange: pending}
	}
	link.Role, link.PeerEpoch = fence.Link.Role, fence.Link.PeerEpoch
	return t.putPendingStep(pending)
}

// ReadLatestBucket returns the target of the pending change of a bucket, or else its header, or nil.
func ReadLatestBucket(view statemachine.View, name string) (*pb.Bucket, error) {
	pending, err := readRecord[pb.PendingBucketChange](view, makeRecordKey(kindPendingChange, name))
	if pending != nil || err != nil {
		return pending.GetTarget(), err
	}
	return ReadBucketHeader(view, name)
}

// checkLinkedChange refuses what a linked bucket does not permit.
func checkLinkedChange(bucket *pb.Bucket, change *pb.BucketChange) error {
	_, setsFeed := change.Change.(*pb.BucketChange_SetFeed)
	isRefused := change.GetDelete() || change.GetSetVersioning() == pb.Versioning_VERSIONING_SUSPENDED || setsFeed && !change.GetSetFeed()
	link := bucket.Config.Link
	if change.GetDelete() && object.HasActiveImport(link) {
		return object.NewError(object.InvalidBucketState, "bucket %q cannot be deleted before its import has ended; see `rangestore import status`", bucket.Name)
	}
	if isRefused && object.HasPeer(link) {
		return object.NewError(object.InvalidBucketState, "bucket %q is linked to site %q, so it keeps its versioning and its feed, "+
			"and cannot be deleted; run `rangestore site unlink` first", bucket.Name, link.Peer)
	}
	return nil
}

// observeLink makes the controller read the linked buckets again.
func (t *transaction) observeLink(bucket *pb.Bucket) {
	if bucket.Config.Link != nil {
		t.state.LinkChangeCount++
		t.putState()
	}
}

func (t *transaction) changeSites(change *pb.SiteConfigChange) (*pb.SystemResult, error) {
	if !t.state.Sites.EqualVT(change.Expected) {
		return nil, object.NewError(object.Conflict, "the peers have changed meanwhile; repeat the command")
	}
	t.state.Sites = change.Config
	t.raiseConfigVersion()
	return t.putState(), nil
}
