package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/diskerror"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volumefile"
)

const (
	// Client writes stop earlier than repair, which needs room to restore redundancy.
	maxClientFillPercent = object.FullDiskPercent
	maxRepairFillPercent = 98
	maxReportedDamage    = 256
	monitorInterval      = 500 * time.Millisecond
	// identityCheckRounds makes the monitor read from the device every 10 seconds.
	identityCheckRounds = 20
	// defaultStallTimeout counts only the time in which this process runs.
	defaultStallTimeout = 2 * time.Minute
)

// disk is one data directory.
type disk struct {
	options   Options
	directory string
	id        uint64
	// bootID is that of the node, unless the disk has joined later.
	bootID    uint64
	store     *volumefile.Store
	scheduler *scheduler
	space     atomic.Pointer[spaceSample]

	// These two may be called more than once.
	unlockDirectory, closeDisk func() error

	device        uint64
	mountDistance int
	// mountPosition is pb.DiskReport.MountPosition.
	mountPosition *pb.MountPosition
	// These two are what the disk held when it was opened.
	storedClusterKey            clusterKeyState
	storedMounts                mountDistances
	mounts                      atomic.Pointer[mountDistances]
	clusterKey, savedClusterKey atomic.Pointer[clusterKeyState]
	nodeStateMutex              sync.Mutex
	stateChanged                chan struct{}

	// unscrubbedCount is the number of members that the running scrub pass has left.
	unscrubbedCount atomic.Int64

	monitorRoundCount atomic.Int64
	reads             pendingOperations
	// monitorStall is the time.Duration for which the watchdog has seen no round end, or one read pending.
	monitorStall atomic.Int64
	// identityFileMutex serializes the writers of the identity files. identityMutex is never held during I/O.
	identityFileMutex, identityMutex sync.Mutex
	identity                         diskIdentity
	// isIdentityUnsaved has the state writer save the identity before the monitor does.
	isIdentityUnsaved atomic.Bool
}

type spaceSample struct {
	capacity, available int64
	// writtenBytes is Store.GetWrittenBytes at the time of the sample.
	writtenBytes int64
}

// isDiskError reports whether a system call has failed because of the disk or its file system.
func isDiskError(err error) bool {
	return diskerror.IsSystemError(err) && diskerror.ClassifyError(err) != diskerror.Transient
}

// isDeviceError reports whether the failure of a write, or of a call on a directory, fails the disk.
func isDeviceError(err error) bool { return isDiskError(err) && !diskerror.IsOutOfSpace(err) }

// openPolicy decides what openDisk may do with a directory.
type openPolicy struct {
	bootID uint64
	// checkFormat precedes the formatting of a directory without an identity.
	checkFormat func(formerMembers []string) error
	// checkDisk precedes any change to the members.
	checkDisk func(diskIdentity) error
}

func (s *Service) openDisk(directory string, policy openPolicy) (_ *disk, err error) {
	options := s.options
	if err := options.MountGuard.AdmitDirectory(directory); err != nil {
		return nil, err
	}
	d := &disk{options: options, directory: directory, bootID: policy.bootID, stateChanged: make(chan struct{}, 1)}
	lock, err := options.FS.LockDirectory(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, cmp.Or(policy.checkFormat(nil), err)
	} else if err != nil {
		return nil, err
	}
	d.unlockDirectory = sync.OnceValue(lock.Close)
	d.closeDisk = d.unlockDirectory
	defer func() {
		if err != nil {
			err = errors.Join(err, d.closeDisk())
		}
	}()
	if err := checkClusterKey(options, directory); err != nil {
		return nil, err
	}
	if err := d.loadIdentity(policy); err != nil {
		return nil, err
	}
	if err := s.claimDiskID(d.id, directory); err != nil {
		return nil, err
	}
	unlockMembers := func() error { return nil }
	d.closeDisk = sync.OnceValue(func() error {
		if d.store != nil {
			d.store.Close()
		}
		unlockErr := unlockMembers()
		s.releaseDiskID(d.id)
		return errors.Join(unlockErr, d.unlockDirectory())
	})
	// A failed disk unlocks its data directory at once. This lock excludes other processes until its pending writes have ended.
	if err := options.FS.MakeDirectory(d.getMemberDirectory()); err != nil {
		return nil, err
	}
	memberLock, err := options.FS.LockDirectory(d.getMemberDirectory())
	if err != nil {
		return nil, err
	}
	unlockMembers = memberLock.Close
	if d.mountDistance, err = options.FS.GetMountDistance(directory); err != nil {
		return nil, err
	}
	if d.device, err = options.FS.GetDevice(directory); err != nil {
		return nil, err
	}
	if d.mountPosition, err = s.getMountPosition(directory); err != nil {
		return nil, err
	}
	_ = readStateFile(options.FS, filepath.Join(directory, mountsFileName), &d.storedMounts) // The other disks have it too.
	_ = readStateFile(options.FS, filepath.Join(directory, clusterKeyFileName), &d.storedClusterKey)
	d.store, err = volumefile.Open(volumefile.Options{
		FS: s.metrics.newMeteredFS(options.FS, directory, &d.reads), Directory: d.getMemberDirectory(), DiskID: d.id,
		Logger: options.Logger,
	})
	if err != nil {
		return nil, err
	}
	d.scheduler = newScheduler(options.Admission, d.store.HasClientRequests)
	d.checkIdentity()
	return d, d.sampleSpace()
}

func (d *disk) sampleSpace() (err error) {
	sample := &spaceSample{writtenBytes: d.store.GetWrittenBytes()}
	if sample.capacity, sample.available, err = d.options.FS.GetSpace(d.getMemberDirectory()); err == nil {
		d.space.Store(sample)
	}
	return err
}

// getSpace subtracts what was written since the last sample.
func (d *disk) getSpace() (capacity, available int64) {
	sample := d.space.Load()
	return sample.capacity, max(0, sample.available-(d.store.GetWrittenBytes()-sample.writtenBytes))
}

// checkSpace returns object.StorageFull if the disk is too full for a write.
func (d *disk) checkSpace(volumeID uint64, isRepair bool) error {
	capacity, available := d.getSpace()
	if object.IsArchiveVolume(volumeID) && object.HasArchiveSpace(capacity, available) {
		return nil
	}
	maxPercent := int64(maxClientFillPercent)
	if isRepair {
		maxPercent = maxRepairFillPercent
	}
	if available <= capacity/100*(100-maxPercent) {
		return object.NewError(object.StorageFull, "disk %q on %s has %d of %d bytes available, and refuses writes at %d%% full",
			d.directory, d.options.Address, available, capacity, maxPercent)
	}
	return nil
}

// checkReencodingSpace is checkSpace for a re-encoded shard of size bytes that the scheduler has admitted. It counts the other
// admitted requests, because the tasks of all nodes can write to the disk at once.
func (d *disk) checkReencodingSpace(size int) error {
	capacity, available := d.getSpace()
	available -= d.scheduler.classes[priorityRepair].queuedCost.Load() - int64(size+minRequestCost)
	if available <= capacity/100*(100-object.ReencodingDiskPercent) {
		return object.NewError(object.StorageFull, "disk %q on %s has %d of %d bytes available, and refuses re-encoded shards at %d%% full",
			d.directory, d.options.Address, max(0, available), capacity, object.ReencodingDiskPercent)
	}
	return nil
}

func (d *disk) getReport() *pb.DiskReport {
	report := &pb.DiskReport{DiskId: d.id, Path: d.directory, BootId: d.bootID, IsFailed: d.store.GetFailure() != nil, MountPosition: d.mountPosition,
		Device: d.device}
	report.CapacityBytes, report.AvailableBytes = d.getSpace()
	if !report.IsFailed {
		report.Syncs = d.store.GetSyncTotals()
		// Only the monitor touches an idle disk.
		if stall := time.Duration(d.monitorStall.Load()); stall >= object.DiskStallTime {
			report.Syncs.RunningUs = max(report.Syncs.RunningUs, stall.Microseconds())
		}
		summary := d.store.GetSummary()
		report.StoredBytes, report.ArchiveBytes, report.OpenVolumeIds = summary.StoredBytes, summary.ArchiveBytes, summary.OpenVolumeIDs
		report.DamagedVolumeIds = summary.DamagedVolumeIDs[:min(len(summary.DamagedVolumeIDs), maxReportedDamage)]
		report.UnreadOnlyVolumeIds = summary.UnreadOnlyVolumeIDs[:min(len(summary.UnreadOnlyVolumeIDs), maxReportedDamage)]
	}
	return report
}

// runPeriodically calls work after each interval, until ctx ends or the disk fails.
func (d *disk) runPeriodically(ctx context.Context, interval time.Duration, work func()) {
	for clock.WaitForDuration(ctx, interval) == nil && d.store.GetFailure() == nil {
		work()
	}
}

// runMonitor samples the free space and checks the identity files. It fails a disk that has vanished.
func (d *disk) runMonitor(ctx context.Context) {
	d.runPeriodically(ctx, monitorInterval, func() {
		if err := d.sampleSpace(); isDeviceError(err) {
			_ = d.store.FailDisk(err)
		} else if d.monitorRoundCount.Add(1)%identityCheckRounds == 0 {
			d.checkIdentity()
		}
	})
}

// runWatchdog fails a disk on which a write, a read or the monitor hangs. It does no I/O, so it cannot hang itself.
func (d *disk) runWatchdog(ctx context.Context) {
	var stalledCommitChecks, stalledMonitorChecks, stalledReadChecks int
	var lastRoundCount int64
	maxStalledChecks := int(cmp.Or(d.options.StallTimeout, defaultStallTimeout) / monitorInterval)
	d.runPeriodically(ctx, monitorInterval, func() {
		if stalledCommitChecks++; d.store.GetWriteAge() < monitorInterval*time.Duration(stalledCommitChecks) {
			stalledCommitChecks = 0
		}
		stalledMonitorChecks++
		if roundCount := d.monitorRoundCount.Load(); roundCount != lastRoundCount {
			stalledMonitorChecks, lastRoundCount = 0, roundCount
		}
		if stalledReadChecks++; d.reads.advanceGeneration() {
			stalledReadChecks = 0
		}
		d.monitorStall.Store(int64(monitorInterval) * int64(max(stalledMonitorChecks, stalledReadChecks)))
		if stalledChecks := max(stalledCommitChecks, stalledMonitorChecks, stalledReadChecks); stalledChecks > maxStalledChecks {
			_ = d.store.FailDisk(fmt.Errorf("an operation has not finished for %v", monitorInterval*time.Duration(stalledChecks)))
		}
	})
}
