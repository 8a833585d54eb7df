package replica

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/replica/engine"
)

const rereadInterval = 250 * time.Millisecond

// ErrReadableAgain is wrapped by the error of a store that has stopped because of read errors that have ended.
// Once it is closed, Open continues with its files.
var ErrReadableAgain = errors.New("the store's files are readable again")

// waitForReadableFiles precedes a quarantine for damage that was first found at failedAt. It returns true once the files
// at paths can be read, and false if there are none or Options.MayQuarantine allows the quarantine.
func (s *Store) waitForReadableFiles(paths []string, failedAt time.Time) (areReadable bool, err error) {
	if len(paths) == 0 || s.options.MayQuarantine == nil {
		return false, nil
	}
	s.logger.Error("metadata files cannot be read; the store resumes when they can, and is quarantined only if every range serves without it",
		"paths", paths[:min(len(paths), maxReportedCount)])
	for len(paths) > 0 {
		time.Sleep(rereadInterval)
		if s.isClosed.Load() {
			return false, fs.ErrClosed
		}
		if isAllowed, err := s.options.MayQuarantine(time.Since(failedAt)); isAllowed || err != nil {
			return false, err
		}
		paths = slices.DeleteFunc(paths, func(path string) bool {
			err := engine.RereadFile(s.options.FS, path)
			return err == nil || errors.Is(err, fs.ErrNotExist)
		})
	}
	return true, nil
}

// loadOrQuarantine is loadRecords that sets a corrupt store aside, and creates a new one.
func (s *Store) loadOrQuarantine() error {
	cause := s.loadRecords()
	for failedAt := time.Now(); engine.IsCorruption(cause); cause = s.loadRecords() {
		areReadable, err := s.waitForReadableFiles(s.engine.TakeFailedPaths(), failedAt)
		if err != nil || areReadable && s.engine.IsHalted() {
			return errors.Join(err, cause)
		}
		if s.engine.AbandonDatabase(); areReadable {
			continue
		}
		path, err := s.engine.QuarantineDirectory(s.options.Clock.GetWall())
		if err != nil {
			return err
		}
		s.logger.Error("set a corrupt store aside; the node rejoins empty", "path", path, "error", cause)
		return s.loadRecords()
	}
	return cause
}

// handleCorruption decides the fate of a store that damage has stopped, and reports it.
func (s *Store) handleCorruption(cause error, paths []string) {
	switch areReadable, err := s.waitForReadableFiles(paths, time.Now()); {
	case err != nil:
	case areReadable:
		s.reportFailure(errors.Join(ErrReadableAgain, cause))
	default:
		s.reportFailure(errors.Join(cmp.Or(s.engine.MarkCorrupt(), ErrQuarantined), cause))
	}
}

func (s *Store) isReadStalled() bool { return s.engine.Reads.IsStalled() }
