package storage

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/diskerror"
	"github.com/rangestore/rangestore/internal/mountpoint"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/starvation"
	"github.com/rangestore/rangestore/internal/volumefile"
)

// Options configures a Service.
type Options struct {
	// Directories has one entry per disk.
	Directories []string
	MountGuard  mountpoint.Guard
	// FS is nil for the operating system's file system.
	FS      volumefile.FS
	Address string
	Server  *rpc.Server
	BootID  uint64
	Clock   clock.Clock
	// Meter may be nil.
	Meter *starvation.Meter
	// GetSettings may return nil, which postpones scrubbing.
	GetSettings func() *pb.Settings
	// CheckClusterKey, if set, returns an error for a wrapped cluster key that the node cannot use.
	CheckClusterKey func(directory string, wrapped []byte) error
	// BeforeMigration, if set, is called before Open writes to disks from before cluster version 4.
	BeforeMigration func(isFormat1 bool) error
	// A disk fails if it hangs for OpenTimeout (default 20 s) at startup, or for StallTimeout (2 minutes) later.
	OpenTimeout, StallTimeout time.Duration
	// IsDiskSlow reports whether a disk is excluded for its sync latency. It may be nil.
	IsDiskSlow func(diskID uint64) bool
	// IsDiskRebuilt, if set, reports whether the controller confirms that the archive needs nothing from the failed disk in directory.
	// The answer is kept in the first of StateDirectories that is writable.
	IsDiskRebuilt    func(ctx context.Context, directory string) bool
	StateDirectories []string
	// Admission may be nil.
	Admission *admission.Metrics
	// ProbeInterval is the time between attempts to open a directory without a working disk. The default is 5 s.
	ProbeInterval time.Duration
	Logger        *slog.Logger
}

// Service is the storage side of one node. It is safe for concurrent use.
type Service struct {
	options Options
	// slots has one entry per directory.
	slots    []*diskSlot
	metrics  *Metrics
	openedAt time.Time
	// ctx ends with Close.
	ctx    context.Context
	cancel context.CancelFunc

	clusterID atomic.Uint64
	// mutex serializes SetClusterID, the start of Run, and Close.
	mutex   sync.Mutex
	workers sync.WaitGroup

	// slotMutex serializes the changes of slots with those of clusterKey and clusterVersion. It is never held during I/O.
	slotMutex      sync.Mutex
	clusterKey     *clusterKeyState
	clusterVersion clusterversion.Version
	// openDirectories maps the ID of each disk that is not closed to its directory.
	openDirectories sync.Map
	historyMutex    sync.Mutex
	history         map[uint64]diskHistory
}

// Open locks the directories, formats the empty ones and registers the RPC handlers. A directory that
// is unreadable or hangs is reported as a failed disk, unless no directory opens.
func Open(options Options) (_ *Service, err error) {
	if options.FS == nil {
		options.FS = volumefile.OSFS{}
	}
	s := &Service{options: options, openedAt: time.Now(), history: map[uint64]diskHistory{}}
	s.metrics = newMetrics(s)
	for _, directory := range options.Directories {
		s.slots = append(s.slots, &diskSlot{directory: directory})
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	defer func() {
		if err != nil {
			err = errors.Join(err, s.Close())
		}
	}()
	if err := s.approveMigration(); err != nil {
		return nil, err
	}
	if err := s.openDisks(); err != nil {
		return nil, err
	}
	for _, d := range s.listDisks() {
		if clusterID := d.getClusterID(); clusterID != 0 {
			if err := s.SetClusterID(clusterID); err != nil {
				return nil, err
			}
			break
		}
	}
	s.registerHandlers()
	return s, nil
}

// GetClusterID returns the cluster that the disks belong to, or 0 before the node has joined one.
func (s *Service) GetClusterID() uint64 { return s.clusterID.Load() }

// SetClusterID durably assigns the disks to a cluster. It fails if one belongs to another.
// A disk that cannot store the ID is reported as failed, unless the cause is transient: then the call fails, and can be repeated.
func (s *Service) SetClusterID(clusterID uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, d := range s.listDisks() {
		if current := d.getClusterID(); current != 0 && current != clusterID {
			return fmt.Errorf("data directory %q belongs to cluster %016x, not to cluster %016x", d.directory, current, clusterID)
		}
	}
	for _, d := range s.listDisks() {
		if d.getClusterID() == 0 && d.store.GetFailure() == nil {
			if err := d.joinCluster(clusterID); diskerror.ClassifyError(err) == diskerror.Transient {
				return fmt.Errorf("store the cluster ID in %q: %w", d.directory, err)
			} else if err != nil {
				_ = d.store.FailDisk(err)
			}
		}
	}
	s.clusterID.Store(clusterID)
	return nil
}

// ListDisks returns a report for each directory, without waiting for any disk.
func (s *Service) ListDisks() (reports []*pb.DiskReport) {
	s.slotMutex.Lock()
	defer s.slotMutex.Unlock()
	for _, slot := range s.slots {
		reports = append(reports, slot.getReport())
	}
	return reports
}

// Run recovers, monitors, scrubs, compacts and replaces the disks until ctx ends or the service is closed.
func (s *Service) Run(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	s.mutex.Lock()
	if s.ctx.Err() == nil {
		for _, slot := range s.slots {
			s.workers.Go(func() { s.runSlot(ctx, slot) })
		}
	}
	s.mutex.Unlock()
	s.workers.Wait()
}

// Close completes the queued writes, seals the open members and unlocks the directories.
func (s *Service) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() != nil {
		return nil
	}
	s.cancel()
	s.workers.Wait()
	disks := s.listDisks()
	failures := make([]error, len(disks))
	var closing sync.WaitGroup
	for index, d := range disks {
		closing.Go(func() { failures[index] = d.closeDisk() })
	}
	closing.Wait()
	return errors.Join(failures...)
}

// listDisks returns the current disk of each slot that has one. It may have failed.
func (s *Service) listDisks() (disks []*disk) {
	for _, slot := range s.slots {
		if d := slot.current.Load(); d != nil {
			disks = append(disks, d)
		}
	}
	return disks
}

func (s *Service) findDisk(diskID uint64) *disk {
	for _, slot := range s.slots {
		if d := slot.current.Load(); d != nil && d.id == diskID {
			return d
		}
	}
	return nil
}

// CheckDisk returns nil if the disk with diskID can serve requests.
func (s *Service) CheckDisk(diskID uint64) error {
	_, err := s.getDisk(diskID)
	return err
}

// getDisk returns a disk that can serve requests.
func (s *Service) getDisk(diskID uint64) (*disk, error) {
	if s.ctx.Err() != nil {
		return nil, object.NewError(object.ServiceUnavailable, "storage node %s is shutting down", s.options.Address)
	}
	d := s.findDisk(diskID)
	if d == nil {
		return nil, object.NewError(object.NoSuchDisk, "storage node %s has no disk %016x", s.options.Address, diskID)
	}
	return d, d.store.GetFailure()
}

func (s *Service) getMember(id *pb.MemberID) (*disk, *volumefile.Member, error) {
	d, err := s.getDisk(id.GetDiskId())
	if err != nil {
		return nil, nil, err
	}
	member, err := d.store.GetMember(id.GetVolumeId())
	return d, member, err
}
