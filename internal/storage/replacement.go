package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/backoff"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	defaultProbeInterval = 5 * time.Second
	// A failed disk returns after rejoinProbeCount probe intervals at the earliest. Each further failure
	// doubles that, up to maxRejoinDoublingCount times, so that an unreliable disk causes few repairs.
	rejoinProbeCount       = 12
	maxRejoinDoublingCount = 10
)

// diskSlot is one configured directory, which holds one disk after another.
type diskSlot struct {
	directory string
	// current is the last disk that was opened, which may have failed since, or nil.
	current atomic.Pointer[disk]
	// mountDistance is nil unless the directory is known to have held a disk.
	mountDistance atomic.Pointer[int]
	// hungProbeCount counts the attempts to open the directory that have timed out and not returned.
	hungProbeCount atomic.Int64
	// isRebuilt is set while the slot has a rebuilt marker.
	isRebuilt atomic.Bool
}

// diskHistory is what the process knows about a disk ID that has failed.
type diskHistory struct {
	failureCount int
	rejoinAt     time.Time
}

func (l *diskSlot) getReport() *pb.DiskReport {
	if d := l.current.Load(); d != nil {
		return d.getReport()
	}
	// The controller adds the ID of the last disk.
	return &pb.DiskReport{Path: l.directory, IsFailed: true}
}

func (l *diskSlot) setDisk(d *disk) {
	l.mountDistance.Store(&d.mountDistance)
	l.current.Store(d)
}

func (s *Service) getProbeInterval() time.Duration {
	return cmp.Or(s.options.ProbeInterval, defaultProbeInterval)
}

// runSlot runs the disk of slot until it fails, and then waits for a working one.
func (s *Service) runSlot(ctx context.Context, slot *diskSlot) {
	for d := slot.current.Load(); ctx.Err() == nil; d = s.waitForReplacement(ctx, slot) {
		if d != nil {
			if s.runDisk(ctx, d); ctx.Err() == nil {
				_ = s.removeRebuiltMarker(slot) // The state directory may have been unreadable when d joined.
			}
		}
	}
}

// runDisk returns when ctx ends or d fails. It closes a failed disk in the background, so that its
// file system can be unmounted.
func (s *Service) runDisk(ctx context.Context, d *disk) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var workers sync.WaitGroup
	for _, run := range []func(context.Context){d.runMonitor, d.runSyncProbe, d.runReclaimer, d.runScrubber, d.runStateWriter} {
		workers.Go(func() { run(ctx) })
	}
	if d.runWatchdog(ctx); d.store.GetFailure() == nil {
		workers.Wait()
		return
	}
	s.metrics.failureCount.WithLabelValues(d.directory).Inc()
	s.historyMutex.Lock()
	count := s.history[d.id].failureCount
	minDelay := s.getProbeInterval() * rejoinProbeCount
	delay := backoff.Policy[time.Duration]{Min: minDelay, Max: minDelay << maxRejoinDoublingCount}.GetDelay(count)
	s.history[d.id] = diskHistory{count + 1, time.Now().Add(delay)}
	s.historyMutex.Unlock()
	// A hung disk may never close. Its successor uses another member directory, or waits in claimDiskID.
	s.workers.Go(func() { _ = d.unlockDirectory() })
	s.workers.Go(func() {
		workers.Wait()
		_ = d.closeDisk()
	})
}

// waitForReplacement returns the next disk of slot, or nil once ctx has ended.
func (s *Service) waitForReplacement(ctx context.Context, slot *diskSlot) *disk {
	var lastCause string
	for clock.WaitForDuration(ctx, s.getProbeInterval()) == nil {
		d, err := s.probeSlot(ctx, slot)
		if err == nil {
			if err = s.removeRebuiltMarker(slot); err == nil {
				err = s.addDisk(slot, d)
			}
			if err == nil {
				s.options.Logger.Info("a disk has joined", "directory", slot.directory, "disk_id", fmt.Sprintf("%016x", d.id))
				return d
			}
			s.workers.Go(func() { _ = d.closeDisk() })
		}
		if cause := err.Error(); cause != lastCause && ctx.Err() == nil {
			lastCause = cause
			s.options.Logger.Warn("a data directory has no usable disk", "directory", slot.directory, "cause", cause)
		}
		s.updateRebuiltMarker(ctx, slot)
	}
	return nil
}

// probeSlot abandons an attempt that hangs, because another file system may be mounted meanwhile. Each such
// attempt blocks a thread, so the timeout grows with their number.
func (s *Service) probeSlot(ctx context.Context, slot *diskSlot) (*disk, error) {
	timeout := time.After(cmp.Or(s.options.OpenTimeout, defaultOpenTimeout) * time.Duration(1+slot.hungProbeCount.Load()))
	finished, abandoned := make(chan openResult), make(chan struct{})
	go func() {
		d, err := s.openReplacement(slot)
		select {
		case finished <- openResult{disk: d, err: err}:
		case <-abandoned:
			if slot.hungProbeCount.Add(-1); err == nil {
				_ = d.closeDisk()
			}
		}
	}()
	for stopping := ctx.Done(); ; stopping = nil {
		select {
		case result := <-finished:
			return result.disk, result.err
		case <-stopping: // An attempt that does not hang must unlock the directory before Close returns.
			timeout = time.After(monitorInterval)
		case <-timeout:
			slot.hungProbeCount.Add(1)
			close(abandoned)
			return nil, errOpenTimeout
		}
	}
}

// openReplacement opens a directory that exists, and checks that its disk stores and returns a file.
func (s *Service) openReplacement(slot *diskSlot) (*disk, error) {
	if err := s.checkMount(slot); err != nil {
		return nil, err
	}
	d, err := s.openDisk(slot.directory, openPolicy{
		bootID:    object.NewRandomID(),
		checkDisk: s.checkReturningDisk,
		checkFormat: func(formerMembers []string) error {
			if len(formerMembers) > 0 { // A copy may be in progress.
				return fmt.Errorf("the directory has %q and no identity; empty it, or restart the node", formerMembers[0])
			}
			return nil
		},
	})
	if err != nil {
		return nil, err
	}
	if err = writeStateFile(s.options.FS, d.getIdentityPath(), d.identity); err == nil {
		err = readStateFile(s.options.FS, d.getIdentityPath(), &diskIdentity{})
	}
	if clusterID := s.GetClusterID(); err == nil && clusterID != 0 {
		err = d.joinCluster(clusterID)
	}
	if err = cmp.Or(d.store.GetFailure(), err); err != nil {
		return nil, errors.Join(err, d.closeDisk())
	}
	return d, nil
}

// checkReturningDisk decides whether a disk that already has an identity may be opened now.
func (s *Service) checkReturningDisk(identity diskIdentity) error {
	if clusterID := s.GetClusterID(); identity.ClusterID != 0 && identity.ClusterID != clusterID {
		return fmt.Errorf("the disk belongs to cluster %016x, not to cluster %016x", identity.ClusterID, clusterID)
	}
	s.historyMutex.Lock()
	defer s.historyMutex.Unlock()
	if rejoinAt := s.history[identity.DiskID].rejoinAt; time.Now().Before(rejoinAt) {
		return fmt.Errorf("disk %016x has failed, and is not tried again before %s", identity.DiskID, rejoinAt.UTC().Format(time.RFC3339))
	}
	return nil
}

// claimDiskID keeps two stores from ever having the same member files open. Service.releaseDiskID ends the claim.
func (s *Service) claimDiskID(diskID uint64, directory string) error {
	if holder, isClaimed := s.openDirectories.LoadOrStore(diskID, directory); isClaimed {
		return fmt.Errorf("data directories %q and %q have the same disk ID %016x, or that disk has not closed yet", holder, directory, diskID)
	}
	return nil
}

func (s *Service) releaseDiskID(diskID uint64) { s.openDirectories.Delete(diskID) }

// addDisk makes d the disk of slot.
func (s *Service) addDisk(slot *diskSlot, d *disk) error {
	s.slotMutex.Lock()
	defer s.slotMutex.Unlock()
	if clusterID := s.GetClusterID(); clusterID == 0 || clusterID != d.getClusterID() {
		return errors.New("the node has not joined a cluster yet")
	}
	for _, other := range s.slots {
		if previous := other.current.Load(); other != slot && previous != nil && previous.id == d.id {
			other.current.Store(nil) // The disk has moved, and no two reports may have its ID.
		}
	}
	d.clusterKey.Store(s.clusterKey)
	d.raiseIdentityVersion(s.clusterVersion)
	slot.setDisk(d)
	s.publishMounts()
	return nil
}
