package repair

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/storage"
	"github.com/rangestore/rangestore/internal/volume"
)

// The methods that a Worker serves; see proto/repair.proto.
var (
	RepairMember         = rpc.NewMethod[pb.RepairMemberRequest, pb.VolumeTaskResult](140, rpc.LaneBackground)
	SweepVolume          = rpc.NewMethod[pb.SweepVolumeRequest, pb.VolumeTaskResult](141, rpc.LaneBackground)
	DropStaleMember      = rpc.NewMethod[pb.StaleMemberRequest, pb.VolumeTaskResult](142, rpc.LaneBackground)
	ExchangeComparedBoot = rpc.NewMethod[pb.ComparedBoot, pb.ComparedBoot](143, rpc.LaneBackground)
	ReencodeVolume       = rpc.NewMethod[pb.ReencodeVolumeRequest, pb.VolumeTaskResult](144, rpc.LaneBackground)
	AdoptMember          = rpc.NewMethod[pb.AdoptMemberRequest, pb.VolumeTaskResult](145, rpc.LaneBackground)
)

// Cluster is the node's view of the cluster. Its methods return zero values until the node has joined.
type Cluster interface {
	GetTime() *pb.CommandTime
	GetSettings() *pb.Settings
}

// Metadata is the part of *metadataclient.Client that a Worker uses.
type Metadata interface {
	GetVolume(ctx context.Context, volumeID uint64) (*pb.Volume, error)
	PutVolume(ctx context.Context, volume *pb.Volume) error
	Query(ctx context.Context, key keys.RangeKey, query *pb.Query) (*pb.QueryResult, error)
	Propose(ctx context.Context, key keys.RangeKey, command *pb.Command) (*pb.Outcome, error)
}

// ShardRebuilder is the part of *volume.Client that a Worker uses.
type ShardRebuilder interface {
	RebuildShard(ctx context.Context, volume *pb.Volume, chunk *pb.ChunkID, chunkSize, slot int) (buffer.Slice, error)
	EncodeChunk(code *pb.RedundancyCode, data *buffer.Buffer) ([]buffer.Slice, error)
}

// Options are the dependencies of a Worker.
type Options struct {
	Server   *rpc.Server
	Client   *rpc.Client
	Metadata Metadata
	Volumes  ShardRebuilder
	Cluster  Cluster
	// CheckDisk returns object.NoSuchDisk unless the node has a working disk with the ID.
	CheckDisk func(diskID uint64) error
	// GetKey returns the cluster key, or nil until the node has it. Shards are rebuilt without it.
	GetKey func() *clusterkey.Key
	// CheckTierLease fails if a recovery may have replaced the ranges that answer Metadata. It may be nil.
	CheckTierLease func() error
	Logger         *slog.Logger
}

// Worker serves the tasks for one storage node.
type Worker struct {
	options Options
	address string
	buffers bufferPool
	// startedTaskCount orders the tasks, and runningTaskCount divides the memory for inventories among them.
	startedTaskCount atomic.Uint64
	runningTaskCount atomic.Int64
	// lifetime ends when Run returns.
	lifetime context.Context
	stop     context.CancelFunc

	mutex sync.Mutex
	// volumeLocks has, for each locked volume, a channel that is closed on unlock.
	volumeLocks   map[uint64]chan struct{}
	comparedBoots map[uint64]uint64
}

// New registers the handlers of a Worker with options.Server.
func New(options Options) *Worker {
	w := &Worker{
		options:       options,
		address:       options.Server.GetAddress(),
		volumeLocks:   map[uint64]chan struct{}{},
		comparedBoots: map[uint64]uint64{},
	}
	w.lifetime, w.stop = context.WithCancel(context.Background())
	RepairMember.Handle(options.Server, bindToLifetime(w, w.repairMember))
	SweepVolume.Handle(options.Server, bindToLifetime(w, w.sweepVolume))
	DropStaleMember.Handle(options.Server, bindToLifetime(w, w.dropStaleMember))
	ReencodeVolume.Handle(options.Server, bindToLifetime(w, w.reencodeVolume))
	AdoptMember.Handle(options.Server, bindToLifetime(w, w.adoptMember))
	volume.CheckMissingShard.Handle(options.Server, w.checkMissingShard)
	ExchangeComparedBoot.Handle(options.Server, w.exchangeComparedBoot)
	return w
}

// Run cancels the running tasks once ctx ends.
func (w *Worker) Run(ctx context.Context) {
	<-ctx.Done()
	w.stop()
}

type task[Request any] = func(context.Context, Request) (*pb.VolumeTaskResult, error)

func bindToLifetime[Request any](w *Worker, run task[Request]) task[Request] {
	return func(ctx context.Context, request Request) (*pb.VolumeTaskResult, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(w.lifetime, cancel)()
		w.runningTaskCount.Add(1)
		defer w.runningTaskCount.Add(-1)
		return run(ctx, request)
	}
}

func (w *Worker) exchangeComparedBoot(_ context.Context, request *pb.ComparedBoot) (*pb.ComparedBoot, error) {
	if err := w.options.CheckDisk(request.DiskId); err != nil {
		return nil, err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if request.BootId != 0 {
		w.comparedBoots[request.DiskId] = request.BootId
	}
	return &pb.ComparedBoot{DiskId: request.DiskId, BootId: w.comparedBoots[request.DiskId]}, nil
}

// withdrawComparison makes the next planner compare the disk again. One of its recorded members is
// incomplete, and would not show it if its repair were interrupted.
func (w *Worker) withdrawComparison(diskID uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delete(w.comparedBoots, diskID)
}

// callLocal sends a request to one of the node's own disks, which may hang.
func callLocal[Request, Response rpc.Message](ctx context.Context, w *Worker, method rpc.Method[Request, Response], request Request) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return method.Call(ctx, w.options.Client, w.address, request)
}

// rereadMember seals a local member, and has its unread records read again. That can copy a whole file, so it has no timeout.
func (w *Worker) rereadMember(ctx context.Context, member *pb.MemberID) (*pb.MemberInfo, error) {
	info, err := callLocal(ctx, w, rpc.SealMember, member)
	if !info.GetHasUnreadRecords() {
		return info, err
	}
	return storage.RereadMember.Call(ctx, w.options.Client, w.address, member)
}

// lockVolume waits until no other task of this node changes the volume's members.
func (w *Worker) lockVolume(ctx context.Context, volumeID uint64) (unlock func(), err error) {
	released := make(chan struct{})
	for {
		w.mutex.Lock()
		holder := w.volumeLocks[volumeID]
		if holder == nil {
			w.volumeLocks[volumeID] = released
		}
		w.mutex.Unlock()
		if holder == nil {
			return func() {
				w.mutex.Lock()
				defer w.mutex.Unlock()
				delete(w.volumeLocks, volumeID)
				close(released)
			}, nil
		}
		select {
		case <-holder:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// updateRecord stores a changed copy of record by compare-and-set.
func (w *Worker) updateRecord(ctx context.Context, record *pb.Volume, change func(*pb.Volume)) (*pb.Volume, error) {
	updated := record.CloneVT()
	updated.Generation++
	// A node of cluster version 4 would rely on UncomparedDiskIds, in which this release does not list every omitted disk.
	updated.TracksUncomparedDisks = false
	change(updated)
	if err := w.options.Metadata.PutVolume(ctx, updated); err != nil {
		return nil, err
	}
	return updated, nil
}
