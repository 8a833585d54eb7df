package storage

import (
	"fmt"
	"hash/crc32"
	"path/filepath"

	"github.com/rangestore/rangestore/internal/mountpoint"
)

const mountsFileName = "mounts"

// mountDistances holds FS.GetMountDistance for each data directory, as of the last time that it held a disk.
// Every disk stores that of all directories, because an unmounted one cannot, and a container may lose the records
// of Options.MountGuard. The key is getMountKey.
type mountDistances map[uint32]int

// getMountKey is short, so that hundreds of directories fit into a state file.
func getMountKey(directory string) uint32 {
	return crc32.ChecksumIEEE([]byte(filepath.Clean(directory)))
}

// checkMount fails if the directory is now on a file system that is mounted above the one of its last disk.
func (s *Service) checkMount(slot *diskSlot) error {
	expected := slot.mountDistance.Load()
	if expected == nil {
		return nil
	}
	distance, err := s.options.FS.GetMountDistance(slot.directory)
	if err == nil && distance > *expected {
		err = fmt.Errorf("%w: the directory is %d levels below a mount point, expected at most %d; mount a disk there, or "+
			"configure another path", mountpoint.ErrNotMounted, distance, *expected)
	}
	return err
}

// loadMounts adopts what the open disks have stored about the directories without one.
func (s *Service) loadMounts() {
	for _, d := range s.listDisks() {
		for _, slot := range s.slots {
			distance, isStored := d.storedMounts[getMountKey(slot.directory)]
			if known := slot.mountDistance.Load(); isStored && slot.current.Load() == nil && (known == nil || distance < *known) {
				slot.mountDistance.Store(&distance)
			}
		}
	}
}

// publishMounts makes every disk store the mount distances in the background.
func (s *Service) publishMounts() {
	distances := mountDistances{}
	for _, slot := range s.slots {
		if distance := slot.mountDistance.Load(); distance != nil {
			distances[getMountKey(slot.directory)] = *distance
		}
	}
	for _, d := range s.listDisks() {
		d.mounts.Store(&distances)
		d.notifyStateWriter()
	}
}
