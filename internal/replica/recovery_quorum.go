package replica

import (
	"slices"

	"github.com/rangestore/rangestore/internal/pb"
)

// A recovery quorum must contain a member of every Raft quorum that remembers what it acknowledged.
// While at most a minority of the voters is restored or lost, either of two sets has one:
//
//   - Recovered voters that meet every quorum: 2 of the other 2, or 3 of the other 4.
//   - All other voters, except those whose store has been replaced. The reports must still meet every
//     quorum, so that one restored disk is harmless however many are lost.
//
// Both conditions apply to the newest configuration, and to each half if it is joint.

// isCreatedInBoot reports whether the replica ID was created during that boot of its store, which
// therefore has no earlier state of the replica to forget.
func isCreatedInBoot(record *pb.RangeRecord, replicaID, bootID uint64) bool {
	index := findReplicaIndex(record.Range, replicaID)
	return index >= 0 && record.CreationBootIds[index] == bootID
}

// meetsEveryQuorum reports whether every quorum of one half has a counted member other than this replica.
func (r *replica) meetsEveryQuorum(half pb.ReplicaRole, isCounted func(replicaID uint64) bool) bool {
	count, voterCount := countVoters(r.newest, half, isCounted)
	otherCount, _ := countVoters(r.newest, half, func(replicaID uint64) bool { return replicaID != r.replicaID })
	return count >= min(otherCount, voterCount-voterCount/2)
}

func (c *recoveryState) hasReportFrom(replicaID uint64) bool { return c.findReport(replicaID) != nil }

func (c *recoveryState) hasRecoveredReportFrom(replicaID uint64) bool {
	return c.findReport(replicaID).GetIsRecovered()
}

func (r *replica) hasRecoveredQuorum() bool {
	return r.meetsEveryQuorum(roleIncoming, r.recovery.hasRecoveredReportFrom) &&
		r.meetsEveryQuorum(roleOutgoing, r.recovery.hasRecoveredReportFrom)
}

// listSuspectIDs returns the boot IDs of the voters that have reported without having recovered, and
// the IDs of the replaced stores. hasQuorum is false if one half still needs a report. None is needed from absentID.
func (r *replica) listSuspectIDs(absentID uint64) (suspectIDs []uint64, hasQuorum bool) {
	c := &r.recovery
	isAccountedFor := func(replicaID uint64) bool { return replicaID == absentID || c.hasReportFrom(replicaID) }
	for _, half := range [...]pb.ReplicaRole{roleIncoming, roleOutgoing} {
		if r.meetsEveryQuorum(half, c.hasRecoveredReportFrom) {
			continue
		}
		if !r.meetsEveryQuorum(half, isAccountedFor) {
			return nil, false
		}
		for _, listed := range r.newest.Replicas {
			switch report := c.findReport(listed.ReplicaId); {
			case listed.StoreId == r.store.storeID || listed.Role != roleVoter && listed.Role != half || report.GetIsRecovered():
			case listed.ReplicaId == absentID:
			case report != nil:
				suspectIDs = append(suspectIDs, report.BootId)
			case r.store.getPeer(listed).isReplaced.Load():
				suspectIDs = append(suspectIDs, listed.StoreId)
			default:
				return nil, false
			}
		}
	}
	return suspectIDs, true
}

// evaluateRecoveryQuorum reports whether the round is complete. It starts the round again if a suspect
// was not known before the round began: one voter could report and recover, and another then be
// restored and report, so that a majority of the reports is wrong although only a minority ever was at once.
func (r *replica) evaluateRecoveryQuorum(absentID uint64) bool {
	c := &r.recovery
	suspectIDs, hasQuorum := r.listSuspectIDs(absentID)
	if !hasQuorum {
		return false
	}
	hasNewSuspect := slices.ContainsFunc(suspectIDs, func(id uint64) bool { return !slices.Contains(c.previousSuspectIDs, id) })
	if c.previousSuspectIDs = suspectIDs; hasNewSuspect {
		c.nonce, c.reports, c.retryTick = 0, nil, 0
	}
	return !hasNewSuspect
}

// handleReplacement answers a batch for a former store of this address, or records such an answer. It
// reports whether batch was either. An empty store answers too, since it cannot join a cluster that waits for it.
func (s *Store) handleReplacement(batch *pb.RaftBatch) bool {
	isForThisStore, isNotice := batch.ToStoreId == s.storeID, batch.ReplacedStoreId != 0
	switch {
	case isForThisStore && isNotice:
		if p := s.transport.getPeer(batch.ReplacedStoreId, batch.FromAddress); p.address == batch.FromAddress {
			p.isReplaced.Store(true)
		}
	case !isForThisStore && !isNotice && len(batch.Messages) == 0:
		// The sender's next heartbeat repeats a lost notice.
		_ = s.network.sendBatch(batch.FromAddress, &pb.RaftBatch{
			FromStoreId: s.storeID, FromAddress: s.options.Address, ToStoreId: batch.FromStoreId, ReplacedStoreId: batch.ToStoreId,
		})
	}
	return isNotice || !isForThisStore
}
