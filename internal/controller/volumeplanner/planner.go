package volumeplanner

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/wakeup"
)

const tickInterval = 100 * time.Millisecond

// Cluster is the controller's view of the cluster.
type Cluster interface {
	// ListStorageNodes returns every registered storage node. The result is shared and read-only.
	ListStorageNodes() []*pb.NodeStatus
	// GetSettings returns nil before the cluster is initialized.
	GetSettings() *pb.Settings
	GetClusterVersion() clusterversion.Version
}

// Options are the dependencies of a Planner.
type Options struct {
	Cluster  Cluster
	Metadata Records
	Scanner  Scanner
	Client   *rpc.Client
	Clock    clock.Clock
	Logger   *slog.Logger
	// Recovery is the state at the start of the term, or nil. The recovery of a volume range ends the term.
	Recovery *pb.ClusterRecovery
}

// Planner manages the volumes for one controller term. Its methods call Options.Cluster, so their
// callers must not hold a lock that the Cluster takes.
type Planner struct {
	cluster Cluster
	records Records
	scanner Scanner
	storage storageClient
	clock   clock.Clock
	logger  *slog.Logger
	wakeups chan struct{}
	tasks   sync.WaitGroup

	// observeMutex orders readings of the cluster. It is taken before mutex.
	observeMutex sync.Mutex

	// mutex guards all that follows, and every node, disk and volume.
	mutex sync.Mutex
	// term is the context of Run, and nil while Run is not running.
	term     context.Context
	random   *rand.Rand
	now      time.Duration
	settings *pb.Settings
	version  clusterversion.Version
	isLoaded bool
	// redundancy follows from settings and the nodes.
	redundancy redundancy

	topology
	inventory
	allocator
	scheduler
	rebalancer
	spreader
	reencoder
	copyCountPlanner
	adopter
	verifier
}

// New returns a Planner that is idle until Run.
func New(options Options) *Planner {
	return newPlanner(options, rpcStorageClient{options.Client}, object.NewRandomID())
}

func newPlanner(options Options, storage storageClient, seed uint64) *Planner {
	return &Planner{
		cluster:   options.Cluster,
		records:   options.Metadata,
		scanner:   options.Scanner,
		storage:   storage,
		clock:     options.Clock,
		logger:    options.Logger,
		wakeups:   make(chan struct{}, 1),
		random:    rand.New(rand.NewPCG(seed, 0)),
		topology:  topology{nodes: map[string]*node{}, disks: map[uint64]*disk{}},
		inventory: inventory{volumes: map[uint64]*volume{}, keptMembers: map[*staleMember]string{}},
		verifier:  newVerifier(),
		allocator: allocator{openVolumes: map[uint64]*openVolume{}, nextVolumeID: 1, poolChanged: make(chan struct{}),
			lacksVolumeSince: map[string]time.Duration{}},
		scheduler: scheduler{
			blockingCauses: map[*volume]string{}, skippedChunks: map[*volume]skippedChunks{}, sweepCancels: map[*volume]context.CancelFunc{},
			failedTargets: map[*volume][]*disk{},
		},
		adopter:          adopter{recovery: options.Recovery, candidates: map[uint64][]*disk{}},
		copyCountPlanner: copyCountPlanner{wideningTargets: map[*disk]bool{}},
		rebalancer:       rebalancer{moves: map[*volume]move{}},
		reencoder:        reencoder{copiedVolumes: map[*volume]*reencoding{}},
	}
}

// Run plans until ctx ends, and returns when its tasks have stopped.
func (p *Planner) Run(ctx context.Context) {
	p.runLocked(func() { p.term = ctx })
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for p.runTick(); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-ticker.C:
			p.runTick()
		case <-p.wakeups:
			p.runLocked(p.startDueWork)
		}
	}
	p.runLocked(func() { p.term = nil })
	p.tasks.Wait()
}

// HandleRequest serves a gateway. It waits up to 2 seconds if a volume must be opened first.
func (p *Planner) HandleRequest(ctx context.Context, request *pb.VolumeControlRequest) (*pb.VolumeControlResponse, error) {
	query := request.GetGetOpenVolumes()
	if query == nil {
		return nil, object.NewError(object.InvalidArgument, "unknown volume operation %T", request.GetOperation())
	}
	volumes, err := p.waitForOpenVolumes(ctx, query)
	if err != nil {
		return nil, err
	}
	return &pb.VolumeControlResponse{OpenVolumes: volumes}, nil
}

// runTick reacts to node reports and to the passage of time.
func (p *Planner) runTick() {
	p.observeCluster()
	p.runLocked(func() {
		if p.settings == nil {
			return
		}
		p.startRecordScan()
		if p.isLoaded {
			p.checkOpenVolumes()
			p.checkDisks()
			p.startReferenceScan()
			p.planMoves()
			p.planReencodings()
			p.isPoolStale = true
			p.startDueWork()
		}
	})
}

func (p *Planner) startDueWork() {
	if !p.isLoaded {
		return
	}
	if p.isPoolStale {
		p.fillPools()
	}
	p.dispatchVolumes()
	p.dispatchStaleMembers()
}

func (p *Planner) runLocked(function func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.now = p.clock.GetMonotonic()
	function()
}

func (p *Planner) wakeLoop() { wakeup.NotifyWaiter(p.wakeups) }

// startTask runs task without the mutex, and then the function that it returns with the mutex.
func (p *Planner) startTask(task func(context.Context) (finish func())) {
	ctx := p.term
	if ctx == nil {
		return
	}
	p.tasks.Go(func() {
		if finish := task(ctx); ctx.Err() == nil {
			p.runLocked(finish)
			p.wakeLoop()
		}
	})
}
