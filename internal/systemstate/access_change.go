package systemstate

import (
	"github.com/rangestore/rangestore/internal/accesscache"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// From cluster version 5, each version of the configuration has a record of what it outdates. A node that misses one of
// these records evicts everything, so none has to be kept.
const (
	kindAccessChange recordKind = 64 // by configuration version: pb.AccessChange

	// MaxAccessChangeCount is the number of versions whose records are kept.
	MaxAccessChangeCount = 128
	// maxSubjectCount bounds one record. A larger change gets none.
	maxSubjectCount = 64
)

// raiseConfigVersion makes the nodes fetch their configuration again, and evict subjects. The caller stores the state.
func (t *transaction) raiseConfigVersion(subjects ...accesscache.Subject) {
	t.state.ConfigVersion++
	if t.state.ClusterVersion < clusterversion.Version5 {
		return
	}
	version := t.state.ConfigVersion
	if len(subjects) <= maxSubjectCount {
		t.putRecord(makeNumberedKey(kindAccessChange, version), &pb.AccessChange{ConfigVersion: version, Subjects: subjects})
	}
	if version > MaxAccessChangeCount {
		t.deleteRecord(makeNumberedKey(kindAccessChange, version-MaxAccessChangeCount))
	}
}

// ReadAccessChanges returns the kept records up to configVersion, in ascending order.
func ReadAccessChanges(view statemachine.View, configVersion uint64) ([]*pb.AccessChange, error) {
	lower := makeNumberedKey(kindAccessChange, configVersion-min(configVersion, MaxAccessChangeCount-1))
	return scanRecords[pb.AccessChange](view, lower, makeNumberedKey(kindAccessChange, configVersion+1), MaxAccessChangeCount)
}

// MergeAccessChanges returns the subjects of the versions after known, up to current, or nil if changes lacks one of them.
func MergeAccessChanges(changes []*pb.AccessChange, known, current uint64) *pb.AccessChange {
	merged := &pb.AccessChange{ConfigVersion: known}
	for _, change := range changes {
		if change.ConfigVersion == merged.ConfigVersion+1 {
			merged.ConfigVersion, merged.Subjects = change.ConfigVersion, append(merged.Subjects, change.Subjects...)
		}
	}
	if merged.ConfigVersion != current {
		return nil
	}
	return merged
}
