package replica

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	maxRangeEntryCacheSize = 8 << 20
	maxStoreEntryCacheSize = 96 << 20
	// entryOverhead approximates the memory of an entry without its data.
	entryOverhead = 128
)

// unreadableLog unwinds Raft, which would panic on the error, to runAndAdvance.
type unreadableLog struct{}

// raftLog implements raft.Storage for one replica, under the replica's mutex. It includes entries
// that are still queued in the log writer; Raft reads those from its own unstable log.
type raftLog struct {
	replica *replica
	logState
	// Every entry from lastTermStart on has the term of the last one.
	lastTermStart uint64
	// size estimates the bytes appended in this boot and not yet truncated.
	size        int64
	archiveHold archiveHold
	// cache is a suffix of the log.
	cache     []*raftpb.Entry
	cacheSize int64
}

func (l *raftLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(l.term), Vote: new(l.vote), Commit: new(l.commit)}, makeConfState(l.replica.record.Range), nil
}

func (l *raftLog) FirstIndex() (uint64, error) { return l.replica.applied.TruncatedIndex + 1, nil }

func (l *raftLog) LastIndex() (uint64, error) { return l.last.index, nil }

func (l *raftLog) Term(index uint64) (uint64, error) {
	applied := l.replica.applied
	switch {
	case index < applied.TruncatedIndex:
		return 0, raft.ErrCompacted
	case index > l.last.index:
		return 0, raft.ErrUnavailable
	case index >= l.lastTermStart:
		return l.last.term, nil
	case index == applied.TruncatedIndex:
		return applied.TruncatedTerm, nil
	case index == applied.Index || index < applied.Index && applied.Term == applied.TruncatedTerm:
		return applied.Term, nil
	}
	entries, err := l.Entries(index, index+1, 0)
	if err != nil {
		return 0, err
	}
	return entries[0].GetTerm(), nil
}

func (l *raftLog) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	switch cacheStart := l.getCacheStart(); {
	case low <= l.replica.applied.TruncatedIndex:
		return nil, raft.ErrCompacted
	case high > l.last.index+1:
		return nil, raft.ErrUnavailable
	case low < cacheStart:
		entries, err := readEntries(l.replica.store.db, l.replica.rangeID, low, high, maxSize)
		if pebble.IsCorruptionError(err) && low <= l.replica.applied.Index {
			return nil, raft.ErrCompacted // A snapshot replaces applied entries.
		} else if err != nil {
			l.replica.store.failStore(err)
			panic(unreadableLog{})
		}
		return entries, nil
	default:
		entries, size := l.cache[low-cacheStart:high-cacheStart], uint64(0)
		for index, entry := range entries {
			if size += uint64(len(entry.Data)); index > 0 && size > maxSize {
				return slices.Clone(entries[:index]), nil
			}
		}
		return slices.Clone(entries), nil
	}
}

// Snapshot returns only a position. The records travel outside Raft; see snapshot_send.go.
func (l *raftLog) Snapshot() (*raftpb.Snapshot, error) {
	applied := l.replica.applied
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(applied.Index), Term: new(applied.Term)}}, nil
}

func (l *raftLog) getCacheStart() uint64 { return l.last.index + 1 - uint64(len(l.cache)) }

func (l *raftLog) getEntryCount() uint64 { return l.last.index - l.replica.applied.TruncatedIndex }

// appendEntries replaces the log from the first index of entries.
func (l *raftLog) appendEntries(entries []*raftpb.Entry) {
	first := entries[0].GetIndex()
	if first <= l.last.index {
		l.evictEntries(l.last.index)
		l.lastTermStart = first
	}
	size := int64(0)
	for _, entry := range entries {
		if entry.GetTerm() != l.last.term {
			l.lastTermStart = entry.GetIndex()
		}
		l.last = position{entry.GetTerm(), entry.GetIndex()}
		size += int64(len(entry.Data)) + entryOverhead
	}
	l.cache = append(l.cache, entries...)
	l.size += size
	l.cacheSize += size
	if l.replica.store.entryCacheSize.Add(size) > maxStoreEntryCacheSize || l.cacheSize > maxRangeEntryCacheSize {
		l.evictEntries(l.getCacheStart() + uint64(len(l.cache)/2))
	}
}

// evictEntries removes the entries up to index from the cache.
func (l *raftLog) evictEntries(index uint64) {
	count, size := 0, int64(0)
	for ; count < len(l.cache) && l.cache[count].GetIndex() <= index; count++ {
		size += int64(len(l.cache[count].Data)) + entryOverhead
	}
	if count > 0 {
		l.cache = slices.Delete(l.cache, 0, count)
		l.cacheSize -= size
		l.replica.store.entryCacheSize.Add(-size)
	}
}
