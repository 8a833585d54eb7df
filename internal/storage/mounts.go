package storage

import (
	"errors"
	"fmt"
	"hash/crc32"
	"path/filepath"

	"github.com/rangestore/rangestore/internal/mountpoint"
	"github.com/rangestore/rangestore/internal/pb"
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

// getMountPosition returns nil without a guard, and on the root file system, which cannot be unmounted.
func (s *Service) getMountPosition(directory string) (*pb.MountPosition, error) {
	if len(s.options.MountGuard.StateDirectories) == 0 {
		return nil, nil
	}
	position, err := mountpoint.GetPosition(directory)
	if err != nil || position.MountPoint == "/" {
		return nil, err
	}
	return &pb.MountPosition{Distance: int32(position.Distance), Depth: int32(position.Depth)}, nil
}

// CheckRegisteredMounts precedes SetClusterID. If no disk belongs to a cluster, no local record may be left of the node's
// mounts, and registered has the only one. It fails if a directory is not mounted, and then undoes the formatting of all.
func (s *Service) CheckRegisteredMounts(registered []*pb.DiskReport) error {
	if s.GetClusterID() != 0 {
		return nil
	}
	for _, former := range registered {
		for _, d := range s.listDisks() {
			if former.MountPosition == nil || filepath.Clean(former.Path) != filepath.Clean(d.directory) {
				continue
			}
			current, err := mountpoint.GetPosition(d.directory)
			if err != nil {
				return err
			}
			if current.IsBelow(mountpoint.Position{Distance: int(former.MountPosition.Distance), Depth: int(former.MountPosition.Depth)}) {
				return s.removeIdentities(fmt.Errorf("open data directory %q: %w: the cluster knows its disk %016x on another mount; "+
					"mount that disk or its replacement, or configure another path", d.directory, mountpoint.ErrNotMounted, former.DiskId))
			}
		}
	}
	return nil
}

// removeIdentities fails the disks with cause, which it returns. They have no members, since they have joined no cluster.
func (s *Service) removeIdentities(cause error) error {
	for _, d := range s.listDisks() {
		_ = d.store.FailDisk(cause)
		d.identityFileMutex.Lock()
		for _, path := range []string{filepath.Join(d.getMemberDirectory(), identityFileName), d.getMemberDirectory(), d.getIdentityPath()} {
			cause = errors.Join(cause, s.options.FS.RemoveFile(path))
		}
		d.identityFileMutex.Unlock()
	}
	return cause
}
