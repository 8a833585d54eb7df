package controller

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/rangeplanner"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
	"github.com/rangestore/rangestore/internal/wakeup"
)

// term is one period in which a Controller is active, with all its in-memory state.
type term struct {
	*Controller
	id        uint64
	startedAt time.Time
	ctx       context.Context
	cancel    context.CancelCauseFunc
	// loaded is closed once begin_term is applied and clusterID, uptime and nodes are set.
	loaded chan struct{}
	// sampled is closed once the term has committed a time sample.
	sampled chan struct{}

	clusterID  uint64
	clusterKey *clusterkey.Key
	uptime     uptimeSource
	timeline   timeline
	settlement settlement
	archive    archiveMonitor
	nodes      *registry
	directory  directory
	ranges     *rangeplanner.Planner
	volumes    volumePlanner
	buckets    bucketQueues
	lease      tierLease
	// isTimeUnreconciled is that field of pb.ClusterRecovery. The term ends when it is cleared.
	isTimeUnreconciled bool
	// passSlot is held during a reconciliation pass.
	passSlot chan struct{}
	// haveQuotasChanged makes the quota monitor read the buckets again.
	haveQuotasChanged atomic.Bool
	reads             readRounds
	// confirmed is the result of the last linearizable read. It is set before loaded is closed.
	confirmed atomic.Pointer[confirmedState]
	// contacts is set before loaded is closed.
	contacts atomic.Pointer[publishedContacts]
	// exclusions is nil until the first evaluation.
	exclusions atomic.Pointer[publishedExclusions]
	// readingArrived wakes the sampler while it waits for the voters' clocks.
	readingArrived chan struct{}
	// nodeStateMutex makes a feasibility check atomic with the state change that it permits.
	nodeStateMutex sync.Mutex
	removalStarts  map[string]removalStart

	taskMutex sync.Mutex
	tasks     sync.WaitGroup
}

func startTerm(ctx context.Context, controller *Controller) *term {
	t := &term{
		Controller: controller, id: object.NewRandomID(), startedAt: time.Now(), ranges: rangeplanner.New(),
		loaded: make(chan struct{}), sampled: make(chan struct{}), readingArrived: make(chan struct{}, 1),
		reads: readRounds{requested: make(chan struct{}, 1)}, removalStarts: make(map[string]removalStart),
		passSlot: make(chan struct{}, 1), lease: tierLease{renewalDue: wakeup.NewSignal(), roundSlot: make(chan struct{}, 1)},
	}
	t.ctx, t.cancel = context.WithCancelCause(ctx)
	t.startTask(func() {
		if err := t.loadState(); err != nil {
			t.cancel(err)
		}
	})
	return t
}

func (t *term) loadState() error {
	result, err := t.proposeCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_BeginTerm{BeginTerm: &pb.Empty{}}})
	if err != nil {
		return err
	}
	t.uptime = uptimeSource{base: result.State.GetSample().GetUptimeUs(), origin: clock.TakeReading(t.clock)}
	t.isTimeUnreconciled = result.State.Recovery.GetIsTimeUnreconciled()
	t.clusterID = t.store.GetIdentity().GetClusterId()

	if err := t.prepareSystemRange(result.State); err != nil {
		return err
	}

	var quotaBuckets []*pb.Bucket
	var pendingChanges []*pb.PendingBucketChange
	var queuedChanges []*pb.BeginBucketChange
	err = t.readView(func(view statemachine.View) error {
		records, nodesErr := systemstate.ReadNodes(view)
		t.nodes = newRegistry(t.clock, t.meter, records)
		var changesErr, queueErr error
		queuedChanges, queueErr = systemstate.ReadQueuedChanges(view)
		pendingChanges, changesErr = systemstate.ReadPendingChanges(view)
		var quotasErr error
		quotaBuckets, quotasErr = readQuotaBuckets(view)
		return errors.Join(nodesErr, changesErr, queueErr, quotasErr, t.loadConfirmedState(view))
	})
	if err != nil {
		return err
	}
	t.volumes = t.newVolumePlanner(t, result.State.Recovery)
	if !result.State.Recovery.GetAreBucketsUnreconciled() {
		t.resumeBucketChanges(pendingChanges)
	}
	for _, queued := range queuedChanges {
		t.resumeStoredChanges(queued.Change.Name)
	}
	t.publishContacts()
	close(t.loaded)
	t.logger.Info("controller term began", "controller_id", formatID(t.id), "pending_bucket_changes", len(pendingChanges))
	t.startTask(t.runReadRounds)
	t.startTask(t.runLeaseRenewals)
	t.startTask(t.runSampler)
	t.startTask(t.runContactPublisher)
	t.startTask(t.runPlanners)
	t.startTask(func() { t.runQuotaMonitor(quotaBuckets) })
	return nil
}

func (t *term) runPlanners() {
	for t.GetSettings() == nil {
		if !t.sleepFor(10 * time.Millisecond) {
			return
		}
	}
	if !t.isTimeUnreconciled { // Otherwise the term ends before any gateway writes.
		t.startTask(func() { t.volumes.Run(t.ctx) })
	}
	t.startTask(t.runNodeMaintenance)
	t.startTask(t.runReconciler)
	t.startTask(t.runSlowNodeDetector)
	t.runRangePlanner()
}

// startTask runs task on a goroutine that endTerm waits for, unless the term has ended.
func (t *term) startTask(task func()) {
	t.taskMutex.Lock()
	defer t.taskMutex.Unlock()
	if t.ctx.Err() == nil {
		t.tasks.Go(task)
	}
}

func (t *term) endTerm() {
	t.taskMutex.Lock()
	t.cancel(errors.New("the store does not lead the system range"))
	t.taskMutex.Unlock()
	t.tasks.Wait()
	t.logger.Info("controller term ended", "controller_id", formatID(t.id), "cause", context.Cause(t.ctx))
}

// sleepFor returns false if the term has ended.
func (t *term) sleepFor(duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-t.ctx.Done():
	}
	return t.ctx.Err() == nil
}

func (t *term) waitForEvent(ctx context.Context, event <-chan struct{}) error {
	select {
	case <-event:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-t.ctx.Done():
		return t.ctx.Err()
	}
}

// waitForStore waits for a proposal or read. Any failure but overload ends the term: the outcome
// may be unknown, and a new term reloads the replicated state.
func (t *term) waitForStore(done <-chan error) error {
	select {
	case err := <-done:
		if err != nil && !errors.Is(err, object.SlowDown) {
			t.cancel(err)
		}
		return err
	case <-t.ctx.Done():
		return t.ctx.Err()
	}
}

// proposeCommand commits a command of this term to the system range. A rejection is an error.
func (t *term) proposeCommand(command *pb.SystemCommand) (*pb.SystemResult, error) {
	command.ControllerId = t.id
	encoded, err := clusterversion.EncodeCommand(command)
	if err != nil {
		return nil, err
	}
	// Parts of a command come from the request of another build, and an unknown field would stop every replica.
	if err := systemstate.CommandSchema.CheckMessage(encoded); err != nil {
		return nil, object.NewError(object.NotImplemented, "the controller cannot apply this change: %v", err)
	}
	result, done := &pb.SystemResult{}, make(chan error, 1)
	t.store.Propose(keys.MakeSystemKey(), encoded, func(encodedResult []byte, err error) {
		if err == nil {
			err = result.UnmarshalVT(encodedResult)
		}
		if err == nil && result.IsDeposed {
			err = object.DecodeError(result.Error)
		}
		done <- err
	})
	if err := t.waitForStore(done); err != nil {
		return nil, err
	}
	return result, object.DecodeError(result.Error)
}

// readView calls read with a linearizable view. After an error, read may still be running.
func (t *term) readView(read func(statemachine.View) error) error {
	done := make(chan error, 1)
	t.store.Read(keys.MakeSystemKey(), func(view statemachine.View, err error) {
		if err == nil {
			err = errors.Join(read(view), view.Iterator.Close())
		}
		done <- err
	})
	return t.waitForStore(done)
}

// GetSettings implements volumeplanner.Cluster. It returns nil until the cluster is initialized.
func (t *term) GetSettings() *pb.Settings { return t.confirmed.Load().config.GetSettings() }

// GetClusterVersion implements volumeplanner.Cluster.
func (t *term) GetClusterVersion() clusterversion.Version {
	return t.confirmed.Load().config.GetClusterVersion()
}

// ListStorageNodes implements volumeplanner.Cluster.
func (t *term) ListStorageNodes() []*pb.NodeStatus {
	return t.nodes.listNodes(pb.NodeRole_NODE_ROLE_STORAGE)
}

func formatID(id uint64) string { return fmt.Sprintf("%016x", id) }
