package sites

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/backoff"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site"
	"github.com/rangestore/rangestore/internal/site/peer"
	"github.com/rangestore/rangestore/internal/wakeup"
)

var retryBackoff = backoff.Policy[time.Duration]{Min: 50 * time.Millisecond, Max: 2 * time.Second}

// assignment is what one run of an agent depends on. It is read-only.
type assignment struct {
	bucket *pb.Bucket
	// peer is nil for an import, and if an earlier release has removed it.
	peer           *pb.Peer
	recoveryNumber uint64
	clusterVersion clusterversion.Version
}

func (s assignment) getLink() *pb.Link { return s.bucket.Config.Link }

func (s assignment) isEqual(other assignment) bool {
	return s.getLink().EqualVT(other.getLink()) && isSamePeer(s.peer, other.peer) && s.recoveryNumber == other.recoveryNumber &&
		s.clusterVersion == other.clusterVersion
}

// isSamePeer ignores the time of the last contact.
func isSamePeer(left, right *pb.Peer) bool {
	if left != nil && right != nil && left.UnreachableSinceUs != right.UnreachableSinceUs {
		left = left.CloneVT()
		left.UnreachableSinceUs = right.UnreachableSinceUs
	}
	return left.EqualVT(right)
}

// agent does what the role of one linked bucket requires. A change of its assignment starts a new run, and since every step is
// a compare-and-set, that need not wait for the former one.
type agent struct {
	manager  *Manager
	bucketID uint64
	monitor  *site.Monitor
	// runsImport means that the agent serves the import of the bucket, and not its link to a peer.
	runsImport bool
	// lacksAccess means that no key but the root key could read the secondary at the last check.
	lacksAccess atomic.Bool

	mutex      sync.Mutex
	assignment assignment
	cancelRun  context.CancelFunc
	// peerChanged belongs to the current run.
	peerChanged wakeup.Signal
	// peerState is nil before the first exchange, and has no role if the peer has no such link.
	peerState     *pb.LinkState
	divergedCount uint64
	failure       failure
	stallReason   string
	// isFenceStalled means that the fence of a primary has had the time to reach the available ranges, but is not published.
	isFenceStalled bool
	// These two are of an import.
	activity      importActivity
	sourceContact contact
}

// failure is the last of the errors since the agent made progress.
type failure struct {
	err         error
	since, last time.Time
	// progress is that at last.
	progress progressMark
}

// progressMark changes whenever an agent makes progress.
type progressMark struct {
	finishCount uint64
	// Only an import counts its received bytes.
	isOfImport    bool
	receivedBytes uint64
}

func (a *agent) getProgressMark(bucket string) progressMark {
	mark := progressMark{finishCount: a.monitor.GetFinishCount(), isOfImport: a.runsImport}
	if a.runsImport {
		mark.receivedBytes = a.manager.getImportedBytes(bucket)
	}
	return mark
}

func (a *agent) getAssignment() assignment {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.assignment
}

func (a *agent) setAssignment(next assignment) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	previous := a.assignment
	if a.assignment = next; a.cancelRun != nil && previous.isEqual(next) {
		return
	}
	if a.cancelRun != nil {
		a.cancelRun()
	}
	a.isFenceStalled = false
	// What a removed peer has claimed ends with it, and only a new contact fences a promoted bucket.
	if peer.IsRemoved(next.peer) || next.getLink().Role == pb.LinkRole_LINK_ROLE_PROMOTING {
		a.peerState = nil
	}
	ctx, cancel := context.WithCancel(a.manager.Term.GetContext())
	r := &run{agent: a, assignment: next, peerChanged: wakeup.NewSignal()}
	a.cancelRun, a.peerChanged, a.failure, a.stallReason = cancel, r.peerChanged, failure{}, ""
	a.activity, a.sourceContact = importActivity{}, contact{}
	a.manager.Term.StartTask(func() { r.runRole(ctx) })
}

func (a *agent) stopRun() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.cancelRun()
}

func (a *agent) observePeer(state *pb.LinkState) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if peer.IsRemoved(a.assignment.peer) {
		return
	}
	if a.peerState = state; state.Pull != nil {
		state.Pull.BlockingReason = peer.SanitizeMessage(state.Pull.BlockingReason)
	}
	a.peerChanged.NotifyWaiter()
}

func (a *agent) getPeerState() *pb.LinkState {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.peerState
}

func (a *agent) describeState() *pb.LinkState {
	s := a.getAssignment()
	state := peer.DescribeLink(s.bucket)
	if state.TimeUs = getLatestWall(a.manager.GetTime()); object.IsReplica(s.getLink()) {
		state.Pull = a.getPullStatus()
	}
	return state
}

// run is the work of an agent for one assignment.
type run struct {
	*agent
	assignment
	peerChanged wakeup.Signal
	scanSlot    site.ScanSlot
	pull        pullActivity
	// fenceWatch starts watchFence.
	fenceWatch sync.Once
}

func (a *agent) makeReplica(s assignment) site.Replica {
	replica := site.Replica{Ranges: a.manager.Metadata, BucketID: a.bucketID, GetTime: a.manager.GetTime, DeleteDelayUs: s.peer.GetDeleteDelayUs()}
	replica.ClusterVersion = a.manager.Term.GetState().Config.GetClusterVersion()
	if !a.runsImport && peer.IsRemoved(s.peer) {
		replica.DeleteDelayUs = unknownDeleteDelay.Microseconds()
	}
	return replica
}

// runRole repeats the work of the role until the assignment changes.
func (r *run) runRole(ctx context.Context) {
	defer r.scanSlot.ReleaseSlot()
	var work func(context.Context) error
	switch role := r.getLink().Role; {
	case r.runsImport:
		work = r.selectImportWork()
	case role == pb.LinkRole_LINK_ROLE_PRIMARY:
		work = r.watchForPromotion
	case role == pb.LinkRole_LINK_ROLE_SECONDARY:
		work = r.pullUntilLoss
		r.manager.Term.StartTask(func() { r.runSweeps(ctx) })
		r.manager.Term.StartTask(func() { r.runStallChecks(ctx) })
	case role == pb.LinkRole_LINK_ROLE_PROMOTING:
		work = r.finishPromotion
	}
	r.repeatWork(ctx, work)
}

// repeatWork returns when ctx ends, or at once if work is nil.
func (r *run) repeatWork(ctx context.Context, work func(context.Context) error) {
	for delay := time.Duration(0); work != nil && ctx.Err() == nil; {
		startedAt := time.Now()
		if err := work(ctx); ctx.Err() == nil {
			r.recordFailure(err)
		}
		if time.Since(startedAt) > retryBackoff.Max {
			delay = 0
		}
		delay = retryBackoff.GetNextDelay(delay)
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
}

func (r *run) recordFailure(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous, now := r.failure, time.Now()
	if r.failure = (failure{err, now, now, r.getProgressMark(r.bucket.Name)}); err == nil {
		return
	}
	if previous.isCurrent(r.failure.progress) {
		r.failure.since = previous.since
	}
	switch {
	case errors.Is(err, object.Conflict):
	// The text of a source's error has the ID of its request.
	case r.runsImport && (previous.err == nil || now.Truncate(time.Minute).After(previous.last)):
		r.manager.Logger.Warn("import failed, and will be retried", "bucket", r.bucket.Name, "error", err)
	case !r.runsImport && (previous.err == nil || previous.err.Error() != err.Error()):
		r.manager.Logger.Warn("link failed, and will be retried", "bucket", r.bucket.Name, "peer", r.getLink().Peer, "error", err)
	}
}

// watchForPromotion fences a primary. After a forced promotion, it also notes when the former primary has stopped.
func (r *run) watchForPromotion(ctx context.Context) error {
	startFenceWatch := func() { r.manager.Term.StartTask(func() { r.watchFence(ctx) }) }
	// An earlier run or controller may have begun the fence.
	if r.manager.hasBegunFence(r.bucket.Name) {
		r.fenceWatch.Do(startFenceWatch)
	}
	for {
		state := r.getPeerState()
		if epoch := state.GetName().GetEpoch(); epoch > r.getLink().Epoch {
			r.fenceWatch.Do(startFenceWatch)
			return r.manager.changeLink(ctx, r.bucket, func(link *pb.Link) {
				link.Role, link.PeerEpoch = pb.LinkRole_LINK_ROLE_FENCED, limitPeerEpoch(link.Epoch, epoch)
			})
		}
		hasPeerStopped := peer.IsRemoved(r.peer) || state != nil && state.Role != pb.LinkRole_LINK_ROLE_PRIMARY && state.Role != pb.LinkRole_LINK_ROLE_PROMOTING
		if hasPeerStopped && r.getLink().Promotion.GetTimeUs() == unknownLastLostDate {
			return r.manager.changeLink(ctx, r.bucket, func(link *pb.Link) { link.Promotion.TimeUs = r.manager.getLastLostDate(state.GetTimeUs()) })
		}
		select {
		case <-r.peerChanged:
		case <-ctx.Done():
			return nil
		}
	}
}
