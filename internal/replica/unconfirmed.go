package replica

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rangestore/rangestore/internal/backoff"
)

const (
	// maxUrgentScanCount bounds the digests up to which a store starts comparisons for unconfirmed replicas.
	maxUrgentScanCount = 8
	// The delay between two such comparisons of a range doubles from minRecheckTicks to comparisonTimeoutTicks.
	minRecheckTicks = ticksPerSecond
	// acceptanceTicks is how long the checksum of an accepted replica decides.
	acceptanceTicks = comparisonTimeoutTicks
)

var recheckBackoff = backoff.Policy[uint64]{Min: minRecheckTicks, Max: comparisonTimeoutTicks}

// confirmationState is the volatile part of pb.AppliedRecord.IsUnconfirmed.
//
// An unconfirmed replica may lack records: it comes from format 1, which could open a store with a gap, or its checksum
// differs from another replica's. It votes and applies, but serves nothing, and sends no snapshot, because the copy would
// form a majority with it. That ends when a majority has the same checksum, or the operator accepts a replica.
type confirmationState struct {
	// isDiverged is set once a comparison has found a difference.
	isDiverged bool
	// recheckTick is the earliest time of the leader's next comparison, and recheckDelay the ticks since the last one.
	recheckTick, recheckDelay uint64
	acceptanceExpiryTick      uint64
}

// AcceptReplicas confirms the unconfirmed replica of rangeID, or all if that is 0, and returns their range IDs. The other
// replicas are replaced if they differ and form no majority, so the records that only they hold are lost.
func (s *Store) AcceptReplicas(rangeID uint64) (acceptedIDs []uint64, err error) {
	if err := s.beginUse(); err != nil {
		return nil, err
	}
	defer s.endUse()
	for _, entry := range s.registry.listRoutes() {
		r := entry.replica
		r.updateUnderMutex(func() {
			if r.applied.IsUnconfirmed && (rangeID == 0 || rangeID == r.rangeID) {
				r.confirmation.acceptanceExpiryTick = s.getTick() + acceptanceTicks
				r.setUnconfirmed(false)
				r.expediteComparison()
				acceptedIDs = append(acceptedIDs, r.rangeID)
			}
		})
	}
	return acceptedIDs, nil
}

func (r *replica) isAccepted() bool { return r.store.getTick() < r.confirmation.acceptanceExpiryTick }

// getAcceptedChecksum returns "" if no replica is accepted. Every replica picks the same one of several.
func (r *replica) getAcceptedChecksum() string {
	for _, listed := range r.record.Range.Replicas {
		if listed.ReplicaId == r.replicaID && r.isAccepted() || r.getIntegrityReport(r.findMember(listed.ReplicaId)).GetIsAccepted() {
			return r.comparison.checksums[listed.ReplicaId]
		}
	}
	return ""
}

func (r *replica) recordDivergence() {
	if !r.confirmation.isDiverged {
		r.confirmation.isDiverged = true
		r.store.logger.Warn("the checksums of the replicas differ, and no majority agrees yet",
			"range", fmt.Sprintf("%016x", r.rangeID), "index", r.comparison.index, "record_bytes", r.comparison.size)
	}
	r.setUnconfirmed(true)
}

func (r *replica) setUnconfirmed(isUnconfirmed bool) {
	if r.applied.IsUnconfirmed == isUnconfirmed {
		return
	}
	r.applied.IsUnconfirmed = isUnconfirmed
	options := pebble.Sync
	if !isUnconfirmed {
		r.confirmation.isDiverged, options = false, pebble.NoSync
	}
	if r.publishStatus(); r.isLeader() {
		r.publishHistoryChange()
	}
	r.abortProposedEntries()
	r.requests.requeueReads()
	r.sendIntegrityReports()
	if err := r.commitAppliedState(r.store.db.NewBatch(), options); err != nil {
		r.store.failStore(fmt.Errorf("record the comparison of range %x: %w", r.rangeID, err))
	}
}

// compareUnconfirmedReplicas repeats the comparison while any member needs one: a member may have skipped or lost its digest.
func (r *replica) compareUnconfirmedReplicas() {
	s, c := r.store, &r.confirmation
	if !r.applied.IsUnconfirmed && !slices.ContainsFunc(r.members, func(m *raftMember) bool { return r.getIntegrityReport(m).GetIsUnconfirmed() }) {
		c.recheckDelay = 0
	} else if s.getTick() >= c.recheckTick && r.canProposeChecksum() && s.monitor.comparisonBudget.Add(-1) >= 0 {
		c.recheckDelay = recheckBackoff.GetNextDelay(c.recheckDelay)
		c.recheckTick = s.getTick() + c.recheckDelay
		r.proposeChecksum(s.options.Clock.GetWall().UnixMicro())
	}
}

// resetRecheckDelay follows an event that may let a comparison succeed.
func (r *replica) resetRecheckDelay() { r.confirmation.recheckTick, r.confirmation.recheckDelay = 0, 0 }

// expediteComparison follows an acceptance. The request covers accepted replicas that differ, none of which is unconfirmed.
func (r *replica) expediteComparison() {
	r.resetRecheckDelay()
	r.isComparisonRequested.Store(true)
}
