package replica

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangestore/rangestore/internal/packed"
)

const (
	// scanRate limits the logical bytes per second that a store digests.
	scanRate = 64 << 20
	// A leader starts a comparison only while its store has fewer than maxLeaderScanCount digests to compute,
	// and a replica skips one above maxScanCount, because each holds a snapshot of Pebble.
	maxLeaderScanCount = 2
	maxScanCount       = 64
	// comparisonTimeoutTicks is how long a replica asks for the checksums that it lacks.
	comparisonTimeoutTicks = 600 * ticksPerSecond
	// overdueCheckTime, as checked_at_us, makes a range due at once.
	overdueCheckTime = 1
)

// comparisonState holds the checksums of one checksum entry, by replica ID.
type comparisonState struct {
	index     uint64
	checksums map[uint64]string
	// deadlineTick is set while this replica has a checksum that no majority has confirmed.
	deadlineTick uint64
	isConfirmed  bool
	// idleTick keeps the next entry from superseding this one while the replicas still digest it.
	idleTick uint64
	// size is the number of bytes that this replica has digested.
	size int64
}

// isChecksumDue divides time into intervals whose phase depends on the range, so that ranges are due in turn.
func isChecksumDue(rangeID uint64, checkedAtUs, nowUs int64, interval time.Duration) bool {
	length := max(1, interval.Microseconds())
	phase := int64(rangeID % uint64(length))
	return (checkedAtUs+phase)/length != (nowUs+phase)/length
}

// startDueChecksum proposes a checksum entry for the next range that is due and that this store leads. It
// wakes no other replica.
func (s *Store) startDueChecksum() {
	scrubInterval := time.Duration(s.scrubInterval.Load())
	if scrubInterval == 0 || s.scanCount.Load() >= maxLeaderScanCount {
		return
	}
	now, routes := s.options.Clock.GetWall().UnixMicro(), s.registry.listRoutes()
	for range routes {
		s.monitor.checksumCursor = (s.monitor.checksumCursor + 1) % len(routes)
		r := routes[s.monitor.checksumCursor].replica
		current := r.getStatus()
		isDue := r.isComparisonRequested.Load() || isChecksumDue(r.rangeID, cmp.Or(current.checkedAtUs, s.openedAtUs), now, scrubInterval)
		if current.isLeader && current.history.isServing && isDue {
			r.postCall(func() {
				if r.canProposeChecksum() {
					r.proposeChecksum(now)
				}
			})
			return
		}
	}
}

// RequestComparison makes a range that the store leads due for a comparison of checksums, which repairs a minority that differs.
func (s *Store) RequestComparison(rangeID uint64) {
	if r := s.registry.findByID(rangeID); r != nil {
		r.isComparisonRequested.Store(true)
	}
}

func (r *replica) canProposeChecksum() bool {
	isIdle := r.leadership.transfer == nil && r.controlIndex <= r.applied.Index && r.store.getTick() >= r.comparison.idleTick
	return r.isLeader() && !r.applied.IsDamaged && r.hasContinuity() && isIdle && r.hasLiveQuorum()
}

func (r *replica) proposeChecksum(nowUs int64) {
	_ = r.node.Propose(binary.AppendUvarint([]byte{entryKindChecksum}, uint64(nowUs)))
}

func (r *replica) isDigesting() bool { return r.comparison.idleTick == math.MaxUint64 }

func isChecksumEntry(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal && entry.Data[0] == entryKindChecksum
}

// applyChecksum digests the range's span, state and records as of entry, in the background.
func (r *replica) applyChecksum(entry *raftpb.Entry) error {
	s, index := r.store, entry.GetIndex()
	input := packed.Decoder{Data: entry.Data[1:]}
	r.isComparisonRequested.Store(false)
	r.applied.Index, r.applied.Term, r.applied.CheckedAtUs = index, entry.GetTerm(), int64(input.ReadVarint())
	if err := r.commitAppliedState(s.db.NewBatch(), pebble.NoSync); err != nil {
		return err
	}
	if r.applied.IsDamaged || index < r.comparison.index || s.scanCount.Load() >= maxScanCount {
		return nil
	}
	r.recordChecksum(r.replicaID, index, "")
	header := packed.AppendField(packed.AppendField(packed.AppendField(nil, r.span.Start), r.span.End), r.machine.EncodeState())
	bounds := getColumnBounds(r.span)
	view := s.db.NewEventuallyFileOnlySnapshot(slices.Clone(bounds))
	s.scanCount.Add(1)
	snapshotCount, startTick, rate := r.snapshotCount, s.getTick(), int64(scanRate)
	if r.applied.IsUnconfirmed {
		rate = math.MaxInt64 // Requests may be waiting for the result.
	}
	r.comparison.idleTick = math.MaxUint64
	s.scanQueue.pushItem(func() {
		defer s.scanCount.Add(-1)
		checksum, size, err := s.digestRecords(view, header, bounds, rate)
		if err := view.Close(); err != nil {
			s.failStore(err)
		}
		r.updateUnderMutex(func() {
			if index != r.comparison.index {
				return
			}
			r.comparison.idleTick = 2*s.getTick() - startTick
			// The monitor handles a failed read. A snapshot may have replaced the digested records.
			if err == nil && snapshotCount == r.snapshotCount && !r.applied.IsDamaged {
				r.comparison.deadlineTick = s.getTick() + comparisonTimeoutTicks
				r.comparison.checksums[r.replicaID], r.comparison.size = checksum, size
				r.sendIntegrityReports()
				r.compareChecksums()
			}
		})
	})
	return nil
}

// digestRecords returns the SHA-256 of header and of the live records in bounds, however Pebble stores them,
// and the size of those records. It reads at most rate bytes per second.
func (s *Store) digestRecords(view pebble.Reader, header []byte, bounds []pebble.KeyRange, rate int64) (_ string, size int64, err error) {
	digest := sha256.New()
	digest.Write(header)
	for chunk := []byte(nil); len(bounds) > 0; {
		if err := s.scanPacer.waitForRateLimit(s.ctx, len(chunk), rate); err != nil {
			return "", 0, err
		}
		if chunk, bounds, err = readSnapshotChunk(view, chunk[:0], bounds); err != nil {
			return "", 0, err
		}
		digest.Write(chunk)
		size += int64(len(chunk))
	}
	return string(digest.Sum(nil)), size, nil
}

// isAwaitingChecksums reports whether a live member has yet to answer an undecided comparison.
func (r *replica) isAwaitingChecksums() bool {
	return r.store.getTick() < r.comparison.deadlineTick && slices.ContainsFunc(r.members, func(m *raftMember) bool {
		return m.isListed && !m.peer.isUnresponsive() && r.comparison.checksums[m.replicaID] == "" && r.getMemberCondition(m) != conditionInvalid
	})
}

// recordChecksum keeps only the checksums of the newest entry. checksum is empty if it is not known yet.
func (r *replica) recordChecksum(replicaID, index uint64, checksum string) {
	if index > r.comparison.index {
		r.comparison = comparisonState{index: index, checksums: map[uint64]string{}}
	}
	if index == r.comparison.index && checksum != "" && r.comparison.checksums[replicaID] == "" {
		r.comparison.checksums[replicaID] = checksum
		r.compareChecksums()
	}
}

// compareChecksums invalidates this replica if a majority of the voters agrees on another checksum, or else
// the operator has accepted one.
func (r *replica) compareChecksums() {
	c := &r.comparison
	local, majority, hasDifference := c.checksums[r.replicaID], "", false
	for _, checksum := range c.checksums {
		hasDifference = hasDifference || checksum != local
		if hasQuorum(r.record.Range, func(replicaID uint64) bool { return c.checksums[replicaID] == checksum }) {
			majority = checksum
		}
	}
	if majority == "" && !r.isAwaitingChecksums() {
		majority = r.getAcceptedChecksum()
	}
	switch {
	case local == "":
	case majority == local:
		c.deadlineTick, c.isConfirmed = 0, true
		r.setUnconfirmed(false)
	case majority != "":
		r.store.logger.Error("a replica differs from the majority and stops serving", "range", r.rangeID, "index", c.index)
		r.store.monitor.mismatchCount.Add(1)
		r.invalidateRecords()
	case hasDifference && !r.isAccepted():
		r.recordDivergence()
	}
}

// getInheritedCheckTime returns checked_at_us for the right side of a split, which an undecided comparison
// of the whole range does not cover.
func (r *replica) getInheritedCheckTime() int64 {
	if r.applied.IsUnconfirmed || r.comparison.index != 0 && !r.comparison.isConfirmed {
		return overdueCheckTime
	}
	return r.applied.CheckedAtUs
}
