package sites

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site"
	"github.com/rangestore/rangestore/internal/site/peer"
)

const (
	// maxPeerEpoch leaves one epoch to each parity.
	maxPeerEpoch = object.MaxEpoch - 2
	// maxEpochLead bounds how far a peer can raise the epoch of this site.
	maxEpochLead = 64
	// maxRunningScanCount bounds the scans of one scanClass.
	maxRunningScanCount = 16
	// The sweeps of a bucket with diverged versions take at most 1/sweepPauseFactor of the time.
	sweepPauseFactor  = 20
	minSweepInterval  = time.Second
	idleSweepInterval = 10 * time.Minute
)

func isOwnEpoch(link *pb.Link, epoch uint32) bool { return epoch%2 == 1 == link.HasOddEpochs }

// limitPeerEpoch returns as much of a peer's claim as a site in ownEpoch stores. If the claim is true, that site is fenced again.
func limitPeerEpoch(ownEpoch, claimedEpoch uint32) uint32 {
	return min(claimedEpoch, ownEpoch+maxEpochLead, maxPeerEpoch)
}

func checkPeerEpoch(link *pb.Link, epoch uint32) error {
	if isOwnEpoch(link, epoch) || epoch > maxPeerEpoch {
		return object.NewError(object.InvalidRequest, "site %q claims epoch %d, which cannot be its own", link.Peer, epoch)
	}
	if epoch > max(link.Epoch, link.PeerEpoch+maxEpochLead) {
		return object.NewError(object.InvalidRequest, "site %q claims epoch %d, which is over %d beyond epoch %d; "+
			"if you trust it, run `rangestore site demote` at the secondary", link.Peer, epoch, maxEpochLead, link.PeerEpoch)
	}
	return nil
}

// findStartPosition returns nil unless a former primary with link has everything that precedes the feed of its peer in state.
// One that was fenced, or has been demoted again, may have been restored to an earlier state than the promotion has seen.
func findStartPosition(link *pb.Link, state *pb.LinkState) *pb.FeedPosition {
	epoch, promotion := state.Name.Epoch, state.Promotion
	isOtherDemotion := promotion.GetDemotionId() != 0 && promotion.DemotionId != link.DemotionId
	if epoch != link.Epoch+1 || promotion.GetIsForced() || link.PeerEpoch >= epoch || isOtherDemotion {
		return nil
	}
	return promotion.GetStartPosition()
}

func (m *Manager) openSource(bucket *pb.Bucket, epoch uint32) (peer.Source, error) {
	link := bucket.Config.Link
	client, err := m.directory.GetClient(link.Peer)
	return peer.Source{Client: client, Link: &pb.LinkName{Bucket: bucket.Name, Id: link.Id, Epoch: epoch}, GetWall: m.getWall}, err
}

// hasCurrentFeed reports whether a secondary with link should pull from a peer in state. After a demotion neither site has
// been promoted, and a stale primary is about to be fenced.
func hasCurrentFeed(link *pb.Link, state *pb.LinkState) bool {
	epoch := state.GetName().GetEpoch()
	return epoch >= link.Epoch && !isOwnEpoch(link, epoch) && state.GetRole() != pb.LinkRole_LINK_ROLE_PROMOTING
}

// scanClass selects the links whose scans share slots. So no scan for a gap waits for a backfill, and none for another peer.
type scanClass struct {
	peerName   string
	isComplete bool
}

func (m *Manager) getScanSlots(class scanClass) *semaphore.Weighted {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.scanSlots[class] == nil {
		m.scanSlots[class] = semaphore.NewWeighted(maxRunningScanCount)
	}
	return m.scanSlots[class]
}

var errLockConfigFollowed = errors.New("the object lock configuration no longer blocks the link")

// pullChanges returns nil when it has changed the link, or the object lock configuration has stopped blocking it.
func (r *run) pullChanges(ctx context.Context) error {
	link := r.getLink()
	puller := &site.Puller{
		Replica: r.makeReplica(r.assignment), Link: link, RecoveryNumber: r.recoveryNumber, IsPaused: r.peer.GetIsPaused(), Monitor: r.monitor,
		ScanSlot: &r.scanSlot,
	}
	puller.Replica.Ranges = observedRanges{puller.Replica.Ranges, &r.pull}
	r.scanSlot.Slots = r.manager.getScanSlots(scanClass{link.Peer, site.IsComplete(link, r.recoveryNumber)})
	// Reads wait for this, whether or not the peer answers.
	if err := puller.FinishRelease(ctx); err != nil {
		return err
	}
	state, err := r.waitForSource(ctx)
	if err != nil {
		return err
	}
	if err := r.followForeignIDs(ctx, state); err != nil {
		return err
	}
	lockErr := r.followLockConfig(ctx, state)
	if isTransient(lockErr) {
		return lockErr
	} else if lockErr != nil {
		// The link applies nothing, but records its backlog.
		puller.IsPaused = true
		r.recordFailure(lockErr)
	}
	epoch := state.Name.Epoch
	source, err := r.manager.openSource(r.bucket, epoch)
	if err != nil {
		return err
	}
	puller.Source = source
	puller.StartFetch = r.pull.observeFetches(func(ctx context.Context, group *errgroup.Group, request *pb.FetchRequest) error {
		request.Link, request.Peer = source.Link, link.Peer
		return r.manager.dispatcher.StartFetch(ctx, group, request, r.peer.GetBandwidth())
	})
	if err := puller.PrepareInbox(ctx, epoch, findStartPosition(link, state), state.Promotion.GetDivergedCount() > 0); err != nil {
		return err
	}
	if epoch > link.Epoch {
		return r.manager.changeLink(ctx, r.bucket, func(link *pb.Link) { link.Epoch, link.Promotion = epoch, nil })
	}
	progress, err := r.runPuller(ctx, puller, source, lockErr != nil)
	if errors.Is(err, errLockConfigFollowed) {
		return nil
	} else if err != nil {
		return err
	}
	return r.manager.changeLink(ctx, r.bucket, func(link *pb.Link) {
		link.IsComplete, link.RecoveryNumber, link.ScanId = true, progress.RecoveryNumber, progress.ScanId
		link.HistoryStartUs = getLatestWall(r.manager.GetTime())
	})
}

func (m *Manager) getWall() int64 { return getLatestWall(m.GetTime()) }

func getLatestWall(now *pb.CommandTime) int64 { return now.GetWallUs() + now.GetElapsedUs() }

// waitForSource returns a state of the peer in which it has a feed to follow.
func (r *run) waitForSource(ctx context.Context) (*pb.LinkState, error) {
	source, err := r.manager.openSource(r.bucket, 0)
	for err == nil {
		var state *pb.LinkState
		if state, err = source.GetState(ctx); err != nil {
			break
		}
		if hasCurrentFeed(r.getLink(), state) {
			if err := checkPeerEpoch(r.getLink(), state.Name.Epoch); err != nil {
				return nil, err
			}
			return state, r.manager.learnSubkeys(ctx, r.getLink().Peer, state.CustomerKeys)
		}
		r.recordFailure(nil)
		for isWaiting := true; isWaiting && err == nil; isWaiting = !hasCurrentFeed(r.getLink(), r.getPeerState()) {
			select {
			case <-r.peerChanged:
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
	}
	return nil, err
}

// runPuller also prefetches open uploads, and follows the peer's object lock configuration. It ends when that
// begins to block the link, or with isBlockedByLock when it stops doing so.
func (r *run) runPuller(ctx context.Context, puller *site.Puller, source peer.Source, isBlockedByLock bool) (*pb.PullProgress, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if !puller.IsPaused {
		r.manager.Term.StartTask(func() {
			(&site.Prefetcher{Replica: puller.Replica, Source: source, StartFetch: puller.StartFetch}).Run(ctx)
		})
	}
	r.manager.Term.StartTask(func() {
		for ctx.Err() == nil {
			select {
			case <-r.peerChanged:
				if state := r.getPeerState(); hasCurrentFeed(r.getLink(), state) {
					switch err := r.followLockConfig(ctx, state); {
					case isTransient(err) || ctx.Err() != nil: // The next exchange repeats it.
					case err == nil && isBlockedByLock:
						cancel(errLockConfigFollowed)
					case isBlockedByLock:
						r.recordFailure(err)
					case err != nil:
						cancel(err)
					}
				}
			case <-ctx.Done():
			}
		}
	})
	progress, err := puller.Run(ctx)
	if err != nil {
		err = cmp.Or(context.Cause(ctx), err)
	}
	return progress, err
}

// followForeignIDs completes a secondary that a release of cluster version 5 has created, which ignores that field of the offer.
// After the first copy the peer has no say in it, because it changes how the markers of a listing are read.
func (r *run) followForeignIDs(ctx context.Context, state *pb.LinkState) error {
	link := r.getLink()
	if !state.HasForeignIds || r.getAssignment().bucket.Config.HasForeignIds || link.IsComplete || link.ScanId != 0 ||
		!r.manager.hasClusterVersion(clusterversion.Version6) {
		return nil
	}
	change := &pb.LinkChange{BucketId: r.bucketID, Expected: link, Link: link, HasForeignIds: true}
	_, err := r.manager.changeBucket(ctx, &pb.BucketChange{Name: r.bucket.Name, Change: &pb.BucketChange_ChangeLink{ChangeLink: change}})
	return err
}

// followLockConfig never disables object lock, or raises the maximum retention. The default retention applies only after a promotion.
func (a *agent) followLockConfig(ctx context.Context, state *pb.LinkState) error {
	return a.copyLockConfig(ctx, state, nil)
}

// copyLockConfig is followLockConfig with the ExpectedSettings of its change.
func (a *agent) copyLockConfig(ctx context.Context, state *pb.LinkState, expected *pb.BucketConfig) error {
	bucket := a.getAssignment().bucket
	if !state.IsLockEnabled || bucket.Config.IsLockEnabled && bucket.Config.DefaultRetention.EqualVT(state.DefaultRetention) {
		return nil
	}
	maximum, followed := object.GetMaxRetention(bucket.Config), bucket.Config.CloneVT()
	followed.DefaultRetention = state.DefaultRetention
	if period := object.GetDefaultPeriod(followed); object.IsShorterPeriod(maximum, period) {
		return object.NewError(object.AccessDenied, "the primary's default retention of %s is beyond the bucket's maximum retention of %s",
			object.FormatPeriod(period), object.FormatPeriod(maximum))
	}
	// An operator may change the maximum meanwhile.
	if a.manager.hasClusterVersion(clusterversion.Version6) {
		expected = cmp.Or(expected, &pb.BucketConfig{Versioning: bucket.Config.Versioning, DefaultRetention: bucket.Config.DefaultRetention})
		expected.MaxRetention = maximum
	}
	// Without a setting, the maximum would follow the default.
	if object.IsShorterPeriod(maximum, object.GetMaxRetention(followed)) {
		change := &pb.BucketChange{Name: bucket.Name, Change: &pb.BucketChange_SetMaxRetention{SetMaxRetention: maximum}, ExpectedSettings: expected}
		if _, err := a.manager.changeBucket(ctx, change); err != nil {
			return err
		}
	}
	lock := &pb.BucketChange_SetObjectLock{SetObjectLock: &pb.SetObjectLock{DefaultRetention: state.DefaultRetention}}
	_, err := a.manager.changeBucket(ctx, &pb.BucketChange{Name: bucket.Name, Change: lock, ExpectedSettings: expected})
	return err
}

// runSweeps executes the pending removals that are due, counts the diverged versions, and drops unused copies.
func (r *run) runSweeps(ctx context.Context) {
	replica := r.makeReplica(r.assignment)
	if r.peer.GetIsPaused() {
		replica.DeleteDelayUs = unknownDeleteDelay.Microseconds()
	}
	for {
		startedAt := time.Now()
		divergedCount, err := replica.ResolveDiverged(ctx, pb.Resolution_RESOLUTION_EXPIRE)
		if err == nil {
			r.mutex.Lock()
			r.divergedCount = divergedCount
			r.mutex.Unlock()
			err = replica.DropUnusedCopies(ctx, true)
		}
		if clock.WaitForDuration(ctx, min(max(minSweepInterval, sweepPauseFactor*time.Since(startedAt)), time.Minute)) != nil {
			return
		}
		if err == nil && divergedCount == 0 {
			select {
			case <-r.monitor.NeedsSweep:
			case <-time.After(idleSweepInterval):
			case <-ctx.Done():
				return
			}
		}
	}
}
