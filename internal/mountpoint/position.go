// Package mountpoint recognizes a data directory whose disk is not mounted.
//
// Invariant: a directory is used only if it is no deeper in its file system, and no further below its
// mount point, than when this host last used it. Unmounting a disk exposes a directory of the file system above.
package mountpoint

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/moby/sys/mountinfo"
)

// Position locates a directory in the mount table.
type Position struct {
	MountPoint string `json:"mount_point"`
	// Distance is the number of levels below MountPoint.
	Distance int `json:"distance"`
	// Depth is the number of levels below the root of the file system. It exceeds Distance in a bind mount of a subdirectory.
	Depth int `json:"depth"`
}

// IsBelow reports whether p is what unmounting the file system at former would expose.
func (p Position) IsBelow(former Position) bool {
	return p.Distance > former.Distance || p.Depth > former.Depth
}

// GetPosition returns the position of path, which need not exist.
func GetPosition(path string) (Position, error) {
	path, err := resolvePath(path)
	if err != nil {
		return Position{}, err
	}
	mounts, err := mountinfo.GetMounts(nil)
	if err != nil {
		return Position{}, fmt.Errorf("read the mount table: %w", err)
	}
	return findPosition(path, mounts), nil
}

// resolvePath makes path absolute, and follows the symbolic links in the part that exists.
func resolvePath(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	resolved, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) {
		resolved, err = resolvePath(filepath.Dir(path))
		resolved = filepath.Join(resolved, filepath.Base(path))
	}
	return resolved, err
}

// selectMount returns the mount with the longest mount point that contains path, and the last of stacked mounts.
func selectMount(path string, mounts []*mountinfo.Info) *mountinfo.Info {
	selected := &mountinfo.Info{Mountpoint: "/"} // The table of a chroot may lack it.
	for _, mount := range mounts {
		if len(mount.Mountpoint) >= len(selected.Mountpoint) && strings.HasPrefix(path+"/", strings.TrimSuffix(mount.Mountpoint, "/")+"/") {
			selected = mount
		}
	}
	return selected
}

func findPosition(path string, mounts []*mountinfo.Info) Position {
	selected := selectMount(path, mounts)
	distance := countLevels(path) - countLevels(selected.Mountpoint)
	return Position{MountPoint: selected.Mountpoint, Distance: distance, Depth: countLevels(selected.Root) + distance}
}

func countLevels(path string) int { return strings.Count(strings.TrimSuffix(path, "/"), "/") }
