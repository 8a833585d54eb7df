package mountpoint

import (
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/moby/sys/mountinfo"
)

// resolveTimeout bounds how long one hung disk delays ChooseStateDirectories.
const resolveTimeout = 2 * time.Second

// TemporaryStateParent contains the last default state directory. Unlike the others, that need not be persistent.
const TemporaryStateParent = "/var/tmp"

// ChooseStateDirectories divides the state directories, in their order, into those that should hold state that must outlast the
// data disks, and the others: relative paths and, unless none would remain, those on the mount of a data directory or in a volatile /var/tmp.
func (g Guard) ChooseStateDirectories(dataDirectories []string) (preferred, fallback []string) {
	mounts, _ := mountinfo.GetMounts(nil) // AdmitDirectory reports a failure.
	return g.divideStateDirectories(dataDirectories, mounts)
}

func (g Guard) divideStateDirectories(dataDirectories []string, mounts []*mountinfo.Info) (preferred, fallback []string) {
	preferred = slices.DeleteFunc(slices.Clone(g.StateDirectories), func(directory string) bool { return !filepath.IsAbs(directory) })
	if len(preferred) > 1 {
		isDataMount := map[string]bool{}
		for _, directory := range dataDirectories {
			isDataMount[findMount(directory, mounts).Mountpoint] = true
		}
		// The root file system is not replaced without its host, and holds every data directory whose disk is not mounted.
		delete(isDataMount, "/")
		isUnsuitable := func(directory string) bool {
			mount := findMount(directory, mounts)
			return isDataMount[mount.Mountpoint] || filepath.Dir(directory) == TemporaryStateParent && isVolatileMount(mount)
		}
		if elsewhere := slices.DeleteFunc(slices.Clone(preferred), isUnsuitable); len(elsewhere) > 0 {
			preferred = elsewhere
		}
	}
	return preferred, slices.DeleteFunc(slices.Clone(g.StateDirectories), func(directory string) bool { return slices.Contains(preferred, directory) })
}

// isVolatileMount reports whether mount is memory, the writable layer of a container, or a directory of systemd's PrivateTmp.
func isVolatileMount(mount *mountinfo.Info) bool {
	return slices.Contains([]string{"tmpfs", "ramfs", "overlay", "fuse.fuse-overlayfs"}, mount.FSType) || strings.Contains(mount.Root, "/systemd-private-")
}

// findMount ignores the symbolic links of path if its disk fails or hangs.
func findMount(path string, mounts []*mountinfo.Info) *mountinfo.Info {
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
		return selectMount(resolved, mounts)
	case <-time.After(resolveTimeout):
		return selectMount(path, mounts)
	}
}
