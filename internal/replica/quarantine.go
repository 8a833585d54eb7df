package replica

import (
	"errors"
	"slices"
	"strings"
)

const (
	quarantinePrefix = "corrupt-"
	// maxQuarantineFillPercent is the usage of the file system above which the newest quarantined store is surplus too.
	maxQuarantineFillPercent = 70
)

// ErrQuarantined is wrapped by the error of a store that has stopped because of damage. Once it is closed,
// Open sets its files aside and creates a new store.
var ErrQuarantined = errors.New("the store is quarantined")

// ListQuarantines returns the quarantined stores of this store's cluster, oldest first.
// A directory of another or an unknown cluster may be the only trace of it, and is never listed.
func (s *Store) ListQuarantines() (paths []string, err error) {
	e, clusterID := s.engine, s.clusterID.Load()
	names, err := e.fs.List(e.directory)
	slices.Sort(names)
	for _, name := range names {
		if !strings.HasPrefix(name, quarantinePrefix) {
			continue
		}
		if record, _ := readInventory(e.fs, e.getPath(name)); clusterID != 0 && record.GetClusterId() == clusterID {
			paths = append(paths, e.getPath(name))
		}
	}
	return paths, err
}

// ListSurplusQuarantines is ListQuarantines without the newest store, unless space is short.
func (s *Store) ListSurplusQuarantines() ([]string, error) {
	paths, err := s.ListQuarantines()
	if !s.exceedsFillPercent(maxQuarantineFillPercent, 0) {
		paths = paths[:max(0, len(paths)-1)]
	}
	return paths, err
}

// exceedsFillPercent reports whether the usage of the file system is above percent once addedSize more bytes are written.
func (s *Store) exceedsFillPercent(percent, addedSize int64) bool {
	disk := s.DescribeDisk()
	return disk.CapacityBytes > 0 && 100*(disk.CapacityBytes-disk.AvailableBytes+addedSize) > percent*disk.CapacityBytes
}

// DeleteQuarantine deletes a result of ListQuarantines. The caller has established, after that call,
// that every range has a leader and intact replicas without it.
func (s *Store) DeleteQuarantine(path string) error {
	fileSystem := s.engine.fs
	names, err := fileSystem.List(path)
	// The inventory goes last, so that an interrupted deletion is listed again.
	for _, name := range names {
		if name != inventoryName {
			err = errors.Join(err, fileSystem.RemoveAll(fileSystem.PathJoin(path, name)))
		}
	}
	if err != nil {
		return err
	}
	s.logger.Info("deleted a quarantined store", "path", path)
	return fileSystem.RemoveAll(path)
}
