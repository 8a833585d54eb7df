package storage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volumefile"
)

const (
	memberDirectoryPrefix = "members-"
	// Client writes stop earlier than repair, which needs room to restore redundancy.
	maxClientFillPercent = object.FullDiskPercent
	maxRepairFillPercent = 98
	maxReportedDamage    = 256
	monitorInterval      = 500 * time.Millisecond
	// maxStalledChecks fails a disk whose batch has not finished for two minutes of this process's run time.
	maxStalledChecks = 240
)

type diskIdentity struct {
	DiskID    uint64 `json:"disk_id"`
	ClusterID uint64 `json:"cluster_id"`
	Address   string `json:"address"`
}

// disk is one data directory.
type disk struct {
	options   Options
	directory string
	id        uint64
	// identity is guarded by Service.mutex.
	identity  diskIdentity
	lock      io.Closer
	store     *volumefile.Store
	scheduler *scheduler
	space     atomic.Pointer[spaceSample]
}

type spaceSample struct {
	capacity, available int64
	// writtenBytes is Store.GetWrittenBytes at the time of the sample.
	writtenBytes int64
}

func isDeviceError(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.ENXIO) || errors.Is(err, syscall.EUCLEAN)
}

func openDisk(options Options, directory string) (_ *disk, err error) {
	d := &disk{options: options, directory: directory, scheduler: newScheduler()}
	if err := options.FS.MakeDirectory(directory); err != nil {
		return nil, err
	}
	if d.lock, err = options.FS.LockDirectory(directory); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, d.lock.Close())
		}
	}()
	if err := d.loadIdentity(); err != nil {
		return nil, err
	}
	d.id = d.identity.DiskID
	d.store, err = volumefile.Open(volumefile.Options{
		FS: options.FS, Directory: d.getMemberDirectory(), DiskID: d.id, MaxMemberSize: options.MaxMemberSize, Logger: options.Logger,
	})
	if err != nil {
		return nil, err
	}
	return d, d.sampleSpace()
}

func (d *disk) getIdentityPath() string { return filepath.Join(d.directory, "disk-identity") }

// getMemberDirectory contains the disk ID, so that formatting leaves earlier members untouched.
func (d *disk) getMemberDirectory() string {
	return filepath.Join(d.directory, fmt.Sprintf("%s%016x", memberDirectoryPrefix, d.id))
}

func (d *disk) loadIdentity() error {
	err := readStateFile(d.options.FS, d.getIdentityPath(), &d.identity)
	if err == nil && d.identity.Address != d.options.Address {
		return fmt.Errorf("the disk was formatted with the advertised address %q and keeps it for life, but the node advertises %q",
			d.identity.Address, d.options.Address)
	}
	if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errStateDamaged) {
		return err
	}
	names, listErr := d.options.FS.ListDirectory(d.directory)
	if listErr != nil {
		return listErr
	}
	for _, name := range names {
		if strings.HasPrefix(name, memberDirectoryPrefix) {
			d.options.Logger.Warn("formatting a disk without a readable identity; remove its former members once the cluster is healthy",
				"former_members", filepath.Join(d.directory, name), "error", err)
		}
	}
	d.identity = diskIdentity{DiskID: object.NewRandomID(), Address: d.options.Address}
	return writeStateFile(d.options.FS, d.getIdentityPath(), d.identity)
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
func (d *disk) checkSpace(isRepair bool) error {
	maxPercent := int64(maxClientFillPercent)
	if isRepair {
		maxPercent = maxRepairFillPercent
	}
	if capacity, available := d.getSpace(); available <= capacity/100*(100-maxPercent) {
		return object.NewError(object.StorageFull, "disk %q on %s has %d of %d bytes available, and refuses writes at %d%% full",
			d.directory, d.options.Address, available, capacity, maxPercent)
	}
	return nil
}

func (d *disk) getReport() *pb.DiskReport {
	report := &pb.DiskReport{DiskId: d.id, Path: d.directory, IsFailed: d.store.GetFailure() != nil}
	report.CapacityBytes, report.AvailableBytes = d.getSpace()
	if !report.IsFailed {
		summary := d.store.GetSummary()
		report.StoredBytes, report.OpenVolumeIds = summary.StoredBytes, summary.OpenVolumeIDs
		report.DamagedVolumeIds = summary.DamagedVolumeIDs[:min(len(summary.DamagedVolumeIDs), maxReportedDamage)]
	}
	return report
}

// runPeriodically calls work after each interval, until ctx ends or the disk fails.
func (d *disk) runPeriodically(ctx context.Context, interval time.Duration, work func()) {
	for clock.WaitForDuration(ctx, interval) == nil && d.store.GetFailure() == nil {
		work()
	}
}

// runMonitor samples the free space, and fails a disk that has vanished or hangs.
func (d *disk) runMonitor(ctx context.Context) {
	stalledChecks := 0
	d.runPeriodically(ctx, monitorInterval, func() {
		if stalledChecks++; d.store.GetCommitAge() < monitorInterval*time.Duration(stalledChecks) {
			stalledChecks = 0
		}
		if stalledChecks > maxStalledChecks {
			_ = d.store.FailDisk(fmt.Errorf("a write has not finished for %v", d.store.GetCommitAge()))
		} else if err := d.sampleSpace(); isDeviceError(err) || errors.Is(err, fs.ErrNotExist) {
			_ = d.store.FailDisk(err)
		}
	})
}
