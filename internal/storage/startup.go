package storage

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// defaultOpenTimeout leaves a hard disk time to spin up.
const defaultOpenTimeout = 20 * time.Second

var errOpenTimeout = errors.New("the disk did not answer while the node was starting")

type openResult struct {
	index int
	disk  *disk
	err   error
}

// openDisks opens all directories in parallel. One that fails with a disk error, or hangs, is reported as failed.
func (s *Service) openDisks() (err error) {
	lastCause := errors.New("no data directory is configured")
	for index, result := range s.waitForDisks() {
		directory := s.options.Directories[index]
		switch cause := fmt.Errorf("open data directory %q: %w", directory, result.err); {
		case result.err == nil:
			if duplicate := s.findDisk(result.disk.id); duplicate != nil {
				err = fmt.Errorf("data directories %q and %q have the same disk ID %016x", duplicate.directory, directory, duplicate.id)
			}
			s.disks = append(s.disks, result.disk)
		case isDiskError(result.err) || errors.Is(result.err, errOpenTimeout):
			s.options.Logger.Error("a disk has failed", "directory", directory, "error", result.err)
			s.unusableDisks = append(s.unusableDisks, &pb.DiskReport{DiskId: object.NewRandomID(), Path: directory, IsFailed: true})
			lastCause = cause
		default:
			err = cmp.Or(err, cause)
		}
	}
	if err == nil && len(s.disks) == 0 {
		return lastCause
	}
	return err
}

// waitForDisks returns a result for each directory. The timeout starts with the first disk that opens,
// because the node is of no use before that.
func (s *Service) waitForDisks() []openResult {
	results := make([]openResult, len(s.options.Directories))
	finished, abandoned := make(chan openResult), make(chan struct{})
	defer close(abandoned)
	for index, directory := range s.options.Directories {
		results[index].err = errOpenTimeout
		go func() {
			opened, err := openDisk(s.options, directory)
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
	for range results {
		select {
		case result := <-finished:
			if results[result.index] = result; result.err == nil && timeout == nil {
				timeout = time.After(cmp.Or(s.options.OpenTimeout, defaultOpenTimeout))
			}
		case <-timeout:
			return results
		}
	}
	return results
}
