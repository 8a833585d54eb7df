package mountpoint

import (
	"path/filepath"
	"slices"
	"time"

	"github.com/moby/sys/mountinfo"
)

// resolveTimeout bounds how long one hung disk delays ChooseStateDirectories.
const resolveTimeout = 2 * time.Second

// ChooseStateDirectories divides the state directories, in their order, into those that should hold state that must outlast the
// data disks, and the others: those on the mount of a data directory, unless all are, and relative paths.
func (g Guard) ChooseStateDirectories(dataDirectories []string) (preferred, fallback []string) {
	mounts, _ := mountinfo.GetMounts(nil) // AdmitDirectory reports a failure.
	return g.divideStateDirectories(dataDirectories, mounts)
}

func (g Guard) divideStateDirectories(dataDirectories []string, mounts []*mountinfo.Info) (preferred, fallback []string) {
	preferred = slices.DeleteFunc(slices.Clone(g.StateDirectories), func(directory string) bool { return !filepath.IsAbs(directory) })
	if len(preferred) > 1 {
		isDataMount := map[string]bool{}
		for _, directory := range dataDirectories {
			isDataMount[findMountPoint(directory, mounts)] = true
		}
		// The root file system is not replaced without its host, and holds every data directory whose disk is not mounted.
		delete(isDataMount, "/")
		isOnDataDisk := func(directory string) bool { return isDataMount[findMountPoint(directory, mounts)] }
		if elsewhere := slices.DeleteFunc(slices.Clone(preferred), isOnDataDisk); len(elsewhere) > 0 {
			preferred = elsewhere
		}
	}
	return preferred, slices.DeleteFunc(slices.Clone(g.StateDirectories), func(directory string) bool { return slices.Contains(preferred, directory) })
}

// findMountPoint ignores the symbolic links of path if its disk fails or hangs.
func findMountPoint(path string, mounts []*mountinfo.Info) string {
	results := make(chan string, 1)
	go func() {
		resolved, err := resolvePath(path)
		if err != nil {
			resolved = path
		}
		results <- resolved
	}()
	select {
	case resolved := <-results:
		return findPosition(resolved, mounts).MountPoint
	case <-time.After(resolveTimeout):
		return findPosition(path, mounts).MountPoint
	}
}
