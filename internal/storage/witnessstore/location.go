package witnessstore

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
)

// copyRemovalInterval separates the attempts to remove a former copy of the state.
const copyRemovalInterval = time.Second

// listStatePaths returns the path of the state file of clusterID in each of directories.
func (s *Store) listStatePaths(clusterID uint64, directories ...[]string) (paths []string) {
	addressHash := sha256.Sum256([]byte(s.options.Address))
	for _, directory := range slices.Concat(directories...) {
		paths = append(paths, filepath.Join(directory, fmt.Sprintf("witness-%016x-%x", clusterID, addressHash[:8])))
	}
	return paths
}

func (s *Store) isPreferredPath(path string) bool {
	return slices.Contains(s.listStatePaths(s.getClusterID(), s.options.Directories), path)
}

func isMissing(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

// planMove makes the next write try to move the state out of a fallback directory, once in each boot. The previous release may
// not find it afterward, so that waits for cluster version 6. The new files are complete before they take precedence at a start,
// and no change is acknowledged in between.
func (s *Store) planMove(files *stateFiles) {
	if files.hasPlannedMove || files.marks == nil || s.getClusterVersion() < clusterversion.Version6 {
		return
	}
	files.hasPlannedMove = true
	if !s.isPreferredPath(files.paths[0]) {
		files.closeMarks()
		files.paths = append(s.listStatePaths(s.getClusterID(), s.options.Directories), files.paths[0])
	}
}

// removeFormerCopies deletes the state from the fallback directories once it is durable in another. A start would otherwise take
// such a copy for the state if it did not find the current one. It has a goroutine of its own, because a data disk may hang.
func (s *Store) removeFormerCopies(ctx context.Context) {
	paths := s.listStatePaths(s.getClusterID(), s.options.FallbackDirectories)
	for len(paths) > 0 && clock.WaitForDuration(ctx, copyRemovalInterval) == nil {
		if s.isInPreferredDirectory.Load() {
			paths = slices.DeleteFunc(paths, func(path string) bool { return s.removeStateFiles(path) == nil })
		}
	}
}

func (s *Store) removeStateFiles(path string) error {
	for _, suffix := range []string{"", ".new", marksSuffix, marksSuffix + ".new"} {
		if err := s.options.FS.RemoveFile(path + suffix); err != nil && !isMissing(err) {
			return err
		}
	}
	if err := s.options.FS.SyncDirectory(filepath.Dir(path)); !isMissing(err) {
		return err
	}
	return nil
}
