package storage

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/rangestore/rangestore/internal/mountpoint"
)

// defaultOpenTimeout leaves a hard disk time to spin up.
const defaultOpenTimeout = 20 * time.Second

var (
	errOpenTimeout = errors.New("the disk did not answer in time")
	errUnformatted = errors.New("the directory has no identity")
)

type openResult struct {
	index int
	disk  *disk
	err   error
}

// openDisks opens all directories in parallel. One that fails with a disk error, hangs or is not mounted is
// reported as failed. Formatting comes second, because the other disks know whether a directory was a mount point.
func (s *Service) openDisks() (err error) {
	lastCause := errors.New("no data directory is configured")
	pending := s.slots
	for _, mayFormat := range []bool{false, true} {
		var unformatted []*diskSlot
		for index, result := range s.waitForDisks(pending, mayFormat) {
			slot := pending[index]
			if result.err != nil {
				slot.isRebuilt.Store(len(s.findRebuiltMarkers(slot)) > 0)
			} else if err := s.removeRebuiltMarker(slot); err != nil {
				s.options.Logger.Error("a disk cannot be used yet", "directory", slot.directory, "error", err)
				lastCause = errors.Join(err, result.disk.closeDisk())
				continue
			}
			switch cause := fmt.Errorf("open data directory %q: %w", slot.directory, result.err); {
			case result.err == nil:
				slot.setDisk(result.disk)
			case errors.Is(result.err, errUnformatted):
				unformatted = append(unformatted, slot)
			case isDiskError(result.err) || errors.Is(result.err, errOpenTimeout) || errors.Is(result.err, mountpoint.ErrNotMounted):
				s.options.Logger.Error("a disk has failed", "directory", slot.directory, "error", result.err)
				lastCause = cause
			default:
				err = cmp.Or(err, cause)
			}
		}
		if err != nil {
			return err
		}
		s.loadMounts()
		pending = unformatted
	}
	if len(s.listDisks()) == 0 {
		return lastCause
	}
	s.publishMounts()
	return nil
}

// openAtStartup creates a missing directory only together with formatting it.
func (s *Service) openAtStartup(slot *diskSlot, mayFormat bool) (*disk, error) {
	policy := openPolicy{bootID: s.options.BootID, checkDisk: func(diskIdentity) error { return nil }}
	if !mayFormat {
		policy.checkFormat = func([]string) error { return errUnformatted }
		return s.openDisk(slot.directory, policy)
	}
	if err := s.checkMount(slot); err != nil {
		return nil, err
	}
	if err := s.options.FS.MakeDirectory(slot.directory); err != nil {
		return nil, err
	}
	policy.checkFormat = func([]string) error { return nil }
	return s.openDisk(slot.directory, policy)
}

// waitForDisks returns a result for each slot. The timeout starts with the first usable directory,
// because the node is of no use before that.
func (s *Service) waitForDisks(slots []*diskSlot, mayFormat bool) []openResult {
	results := make([]openResult, len(slots))
	finished, abandoned := make(chan openResult), make(chan struct{})
	defer close(abandoned)
	for index, slot := range slots {
		results[index].err = errOpenTimeout
		go func() {
			opened, err := s.openAtStartup(slot, mayFormat)
			select {
			case finished <- openResult{index, opened, err}:
			case <-abandoned:
				if err == nil {
					_ = opened.closeDisk()
				}
			}
		}()
	}
	var timeout <-chan time.Time
	for hasUsable, remainingCount := len(s.listDisks()) > 0, len(slots); remainingCount > 0; remainingCount-- {
		if hasUsable && timeout == nil {
			timeout = time.After(cmp.Or(s.options.OpenTimeout, defaultOpenTimeout))
		}
		select {
		case result := <-finished:
			results[result.index], hasUsable = result, result.err == nil || errors.Is(result.err, errUnformatted)
		case <-timeout:
			return results
		}
	}
	return results
}
