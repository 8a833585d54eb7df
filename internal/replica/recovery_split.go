package replica

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

// A split that was committed after a replica had recovered creates a range of which its store cannot have forgotten anything.
// The entry names no boot of a store that its leader has never heard from, so the store finds that out itself.

// splitOffSpan was split off a replica after it had recovered, and the replica has learned that from a snapshot.
type splitOffSpan struct {
	span  keys.Span
	epoch uint64
}

// inheritRecovery exempts the right side of the split that left is applying from recovery, if left had recovered before it.
func (r *replica) inheritRecovery(left *replica) {
	if index := left.recovery.recoveredIndex; index != 0 && left.applied.Index > index {
		r.skipRecovery()
	}
}

func (r *replica) skipRecovery() {
	r.recovery.isBlocking = false
	r.updateRecoveredIndex()
	r.publishStatus()
}

// recordSplitOffSpan runs under installMutex, before a snapshot of next replaces the replica and its log.
func (r *replica) recordSplitOffSpan(next *pb.RangeDescriptor) {
	index := min(r.recovery.recoveredIndex, r.log.last.index)
	if index == 0 || !r.span.Contains(next.EndKey) {
		return
	}
	if r.applied.Index < index {
		entries, err := readEntries(r.store.db, r.rangeID, r.applied.Index+1, index+1, math.MaxUint64)
		if err != nil || uint64(len(entries)) != index-r.applied.Index || slices.ContainsFunc(entries, isSizeEntry) {
			return
		}
	}
	r.store.splitOffSpans = append(r.store.splitOffSpans,
		splitOffSpan{keys.Span{Start: next.EndKey, End: r.span.End}, witness.GetRebuildEpoch(next.Generation)})
}

func isSizeEntry(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal && len(entry.Data) > 0 && entry.Data[0] == entryKindSize
}

// isSplitOff reports whether a range descends from a splitOffSpan. The caller holds installMutex.
func (s *Store) isSplitOff(descriptor *pb.RangeDescriptor) bool {
	return slices.ContainsFunc(s.splitOffSpans, func(known splitOffSpan) bool {
		return known.span.Contains(descriptor.StartKey) && known.epoch == witness.GetRebuildEpoch(descriptor.Generation)
	})
}
