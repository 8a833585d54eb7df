package volumeplanner

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/starvation"
)

const (
	// A tick visits every node and disk, so each nodesPerTick nodes add another tickInterval, up to the interval of heartbeats.
	tickInterval, maxTickInterval = 100 * time.Millisecond, 500 * time.Millisecond
	nodesPerTick                  = 400
)

// Cluster is the controller's view of the cluster.
type Cluster interface {
	// ListStorageNodes returns every registered storage node. The result is shared and read-only.
	ListStorageNodes() []*pb.NodeStatus
	// GetSettings returns nil before the cluster is initialized.
	GetSettings() *pb.Settings
	GetClusterVersion() clusterversion.Version
	// GetTimeSample returns the latest committed sample, or nil.
	GetTimeSample() *pb.TimeSample
}

// Options are the dependencies of a Planner.
type Options struct {
	Cluster  Cluster
	Metadata Records
	Scanner  Scanner
	Client   *rpc.Client
	Clock    clock.Clock
	Logger   *slog.Logger
	// Meter may be nil.
	Meter *starvation.Meter
	// Recovery is the state at the start of the term, or nil. The recovery of a volume range ends the term.
	Recovery *pb.ClusterRecovery
}

// Planner manages the volumes for one controller term. It feeds the reports of the nodes to the state, and passes the
// state's changes to the allocator and the scheduler. Its methods call Options.Cluster, so their callers must not hold a
// lock that the Cluster takes.
type Planner struct {
	*state
	*runner
	allocator *allocator
	scheduler *scheduler
	loader    *loader

	cluster Cluster
	meter   *starvation.Meter
	// observeMutex orders readings of the cluster. It is taken before runner.mutex.
	observeMutex sync.Mutex
}

// New returns a Planner that is idle until Run.
func New(options Options) *Planner {
	return newPlanner(options, rpcStorageClient{options.Client}, object.NewRandomID())
}

func newPlanner(options Options, storage storageClient, seed uint64) *Planner {
	p := &Planner{state: newState(options.Recovery, seed), cluster: options.Cluster, meter: options.Meter}
	p.runner = &runner{
		records: options.Metadata, storage: storage, logger: options.Logger, wakeups: make(chan struct{}, 1),
		onLock: func() { p.now = options.Clock.GetMonotonic() },
	}
	p.allocator = newAllocator(p.state, p.runner, options.Cluster.GetTimeSample)
	p.scheduler = newScheduler(p.state, p.runner, p.allocator, options.Scanner)
	p.loader = &loader{state: p.state, runner: p.runner, mergeRecord: p.scheduler.mergeRecord}
	return p
}

// Run plans until ctx ends, and returns when its tasks have stopped.
func (p *Planner) Run(ctx context.Context) {
	p.runLocked(func() { p.term = ctx })
	ticker, interval := time.NewTicker(tickInterval), tickInterval
	defer ticker.Stop()
	for p.runTick(); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-ticker.C:
			p.runTick()
			if next := p.getTickInterval(); next != interval {
				interval = next
				ticker.Reset(interval)
			}
		case <-p.wakeups:
			p.runLocked(p.startDueWork)
		}
	}
	p.runLocked(func() { p.term = nil })
	p.tasks.Wait()
}

func (p *Planner) getTickInterval() (interval time.Duration) {
	p.runLocked(func() { interval = min(tickInterval*time.Duration(1+len(p.nodeList)/nodesPerTick), maxTickInterval) })
	return interval
}

// HandleRequest serves a gateway or a storage node. It waits up to 2 seconds if a volume must be opened first.
func (p *Planner) HandleRequest(ctx context.Context, request *pb.VolumeControlRequest) (*pb.VolumeControlResponse, error) {
	if directory := request.GetIsDiskRebuilt(); directory != nil {
		isRebuilt, err := p.isDiskRebuilt(directory)
		return &pb.VolumeControlResponse{IsDiskRebuilt: isRebuilt}, err
	}
	query := request.GetGetOpenVolumes()
	if query == nil {
		return nil, object.NewError(object.InvalidArgument, "unknown volume operation %T", request.GetOperation())
	}
	volumes, err := p.allocator.waitForOpenVolumes(ctx, query)
	if err != nil {
		return nil, err
	}
	return &pb.VolumeControlResponse{OpenVolumes: volumes}, nil
}

// observeCluster applies the controller's current view of the nodes and settings.
func (p *Planner) observeCluster() {
	p.observeMutex.Lock()
	defer p.observeMutex.Unlock()
	statuses, settings := p.cluster.ListStorageNodes(), p.cluster.GetSettings()
	version := p.cluster.GetClusterVersion()
	p.runLocked(func() {
		p.version, p.settings = version, cmp.Or(settings, p.settings)
		changes := p.observeNodes(statuses)
		for _, change := range changes {
			p.allocator.handleDiskChange(change)
		}
		p.scheduler.observeReports()
		p.scheduler.evaluateBacklog()
	})
}

// runTick reacts to node reports and to the passage of time.
func (p *Planner) runTick() {
	p.observeCluster()
	p.runLocked(func() {
		if p.settings == nil {
			return
		}
		p.loader.startRecordScan()
		if p.hasNewestVolumes {
			p.allocator.checkOpenVolumes()
		}
		if p.isLoaded {
			p.scheduler.adjustTaskWindow(p.meter.IsStarved())
			p.scheduler.planBackgroundWork()
		}
		p.startDueWork()
	})
}

func (p *Planner) startDueWork() {
	p.scheduler.evaluateBacklog()
	if p.hasNewestVolumes {
		p.allocator.fillPoolsIfStale()
	}
	if p.isLoaded {
		p.scheduler.dispatchTasks()
	}
}
