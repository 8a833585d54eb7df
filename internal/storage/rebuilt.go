package storage

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
)

// A rebuilt marker is an empty file in a state directory. It states that the archive needs nothing from the failed disk in a data
// directory, which a recovery cannot ask the controller. The goroutine of a slot creates the marker, and removes it durably before
// the slot gets a disk again. So a marker is never older than the failure.

func (s *Service) listMarkerPaths(slot *diskSlot) (paths []string) {
	digest := sha256.Sum256([]byte(s.options.Address + "\x00" + filepath.Clean(slot.directory)))
	for _, directory := range s.options.StateDirectories {
		paths = append(paths, filepath.Join(directory, fmt.Sprintf("rebuilt-disk-%x", digest[:16])))
	}
	return paths
}

// findRebuiltMarkers skips unreadable state directories, which must not stop the disks.
func (s *Service) findRebuiltMarkers(slot *diskSlot) []string {
	return slices.DeleteFunc(s.listMarkerPaths(slot), func(path string) bool {
		names, _ := s.options.FS.ListDirectory(filepath.Dir(path))
		return !slices.Contains(names, filepath.Base(path))
	})
}

// updateRebuiltMarker asks the controller about a slot without a working disk.
func (s *Service) updateRebuiltMarker(ctx context.Context, slot *diskSlot) {
	if slot.isRebuilt.Load() || s.options.IsDiskRebuilt == nil || !s.options.IsDiskRebuilt(ctx, slot.directory) {
		return
	}
	slot.isRebuilt.Store(true)
	var failures error
	for _, path := range s.listMarkerPaths(slot) {
		file, err := s.options.FS.CreateFile(path)
		if err == nil {
			err = errors.Join(file.Close(), s.options.FS.SyncDirectory(filepath.Dir(path)))
		}
		if failures = errors.Join(failures, err); err == nil {
			s.options.Logger.Info("the archive no longer depends on a failed disk", "directory", slot.directory)
			return
		}
	}
	s.options.Logger.Warn("the rebuild of a failed disk is known only until the node stops", "directory", slot.directory, "error", failures)
}

// removeRebuiltMarker must succeed before slot gets a disk.
func (s *Service) removeRebuiltMarker(slot *diskSlot) error {
	slot.isRebuilt.Store(false)
	var err error
	for _, path := range s.findRebuiltMarkers(slot) {
		err = errors.Join(err, s.options.FS.RemoveFile(path), s.options.FS.SyncDirectory(filepath.Dir(path)))
	}
	if err != nil {
		return fmt.Errorf("remove the marker of the directory's failed disk from state-dir: %w", err)
	}
	return nil
}
