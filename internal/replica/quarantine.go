package replica

import (
	"errors"
)

// ErrQuarantined is wrapped by the error of a store that has stopped because of damage. Once it is closed,
// Open sets its files aside and creates a new store.
var ErrQuarantined = errors.New("the store is quarantined")

// ListQuarantines returns the quarantined stores of this store's cluster, oldest first.
// Any of them may hold the last copy of a write, so only an operator deletes one.
func (s *Store) ListQuarantines() (paths []string, err error) {
	return s.engine.ListQuarantines(s.clusterID.Load())
}

// GetNewestQuarantine returns the path of the newest quarantined store of any cluster, or "".
func (s *Store) GetNewestQuarantine() string { return s.engine.GetNewestQuarantine() }
