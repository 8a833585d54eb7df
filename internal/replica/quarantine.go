package replica

import (
	"errors"
	"slices"
	"strings"
)

const quarantinePrefix = "corrupt-"

// ErrQuarantined is wrapped by the error of a store that has stopped because of damage. Once it is closed,
// Open sets its files aside and creates a new store.
var ErrQuarantined = errors.New("the store is quarantined")

// ListQuarantines returns the quarantined stores of this store's cluster, oldest first.
// Any of them may hold the last copy of a write, so only an operator deletes one.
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
