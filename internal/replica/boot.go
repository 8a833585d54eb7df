package replica

import (
	"errors"
	"fmt"
	"reflect"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/engine"
	"github.com/rangestore/rangestore/internal/replica/evidence"
	"github.com/rangestore/rangestore/internal/witness"
)

const (
	// blockReasonTicks is how long after its start a store first reports what it waits for.
	blockReasonTicks = 2 * ticksPerSecond
	// overrideTicks is how long an operator's override applies to suspended ranges.
	overrideTicks = 60 * ticksPerSecond
)

var (
	bootRecordKey     = []byte{prefixStore, 8}
	sequenceRecordKey = []byte{prefixStore, 9}
)

// syncSequence commits the synced batches of a store. In a numbered boot it counts them, on the disk and then in host memory.
type syncSequence struct {
	mutex sync.Mutex
	page  *evidence.Page
	// mark has no boot ID until the boot is numbered.
	mark evidence.Mark
}

// commitSynced returns once batch is durable, and no older copy of the disk can pass for the current one.
func (q *syncSequence) commitSynced(batch *pebble.Batch) error { return q.commitWithRecord(batch, nil) }

// commitWithRecord also stores record, unless it is nil.
func (q *syncSequence) commitWithRecord(batch *pebble.Batch, record *pb.BootRecord) (err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if record != nil {
		q.mark.BootID, q.mark.Number = record.BootId, record.Number
		err = engine.PutRecord(batch, bootRecordKey, record)
	}
	if q.mark.BootID != 0 {
		q.mark.Sequence++
		err = errors.Join(err, engine.PutRecord(batch, sequenceRecordKey, &pb.SequenceRecord{Sequence: q.mark.Sequence}))
	}
	if err == nil {
		err = batch.Commit(pebble.Sync)
	}
	if err == nil && q.mark.BootID != 0 {
		q.page.WriteMark(q.mark)
	}
	return err
}

// syncEarlierWrites is commitSynced for everything that db has committed or ingested.
func (q *syncSequence) syncEarlierWrites(db *pebble.DB) error {
	batch := db.NewBatch()
	defer batch.Close()
	if err := batch.LogData(nil, nil); err != nil {
		return err
	}
	return q.commitSynced(batch)
}

// Boot connects a store to its evidence.Tracker. One goroutine alternates PlanRound and FinishRound.
type Boot struct {
	store   *Store
	verdict atomic.Pointer[evidence.Verdict]
	// recovered has the records of the earlier boots, by range ID. It is immutable.
	recovered map[uint64]*pb.RecoveredRecord
	// loggedCount belongs to advanceRegistration.
	loggedCount int
	// divergedLogCount is the number of replicas that differ from the witnessed history and have not been fenced.
	divergedLogCount atomic.Int32

	mutex   sync.Mutex
	tracker *evidence.Tracker
	// request applies to suspended ranges until requestExpiryTick.
	request           *pb.StoreRequest
	requestExpiryTick uint64
}

// BootRound is one request for several witnesses.
type BootRound struct {
	*evidence.Round
	Request *pb.BootRequest
}

// GetBoot returns the current boot of the store.
func (s *Store) GetBoot() *Boot { return &s.boot }

func (b *Boot) loadEvidence(s *Store, isFormatted bool) (err error) {
	start := evidence.Start{StoreID: s.storeID, BootID: s.bootID, IsFormatted: isFormatted}
	previous, sequence := &pb.BootRecord{}, &pb.SequenceRecord{}
	isNumbered, bootErr := engine.GetRecord(s.db, bootRecordKey, previous)
	_, sequenceErr := engine.GetRecord(s.db, sequenceRecordKey, sequence)
	b.recovered, err = loadLocalRecords[pb.RecoveredRecord](s.db, prefixRecovered)
	if err := errors.Join(err, bootErr, sequenceErr, s.syncs.page.Close()); err != nil {
		return err
	}
	if s.syncs.page = nil; s.options.OpenMarkPage != nil {
		if s.syncs.page, err = s.options.OpenMarkPage(s.storeID); err != nil {
			s.logger.Warn("the store keeps no mark in host memory, so it will need restart recovery after a crash", "error", err)
		}
	}
	if isNumbered {
		start.Previous = previous
	}
	start.Sequence, start.Mark = sequence.Sequence, s.syncs.page.ReadMark()
	s.syncs.mark.Sequence = start.Sequence
	b.store, b.tracker = s, evidence.NewTracker(start)
	b.verdict.Store(b.tracker.GetVerdict())
	return nil
}

// closeEvidence follows the last write of the store. It records a clean shutdown unless the store has failed.
func (b *Boot) closeEvidence(hasFailed bool) (err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if record := b.tracker.MakeClosedRecord(); record != nil && !hasFailed {
		batch := b.store.db.NewBatch()
		defer batch.Close()
		// The sequence stays, because the disk has every acknowledged write without this record too.
		err = errors.Join(engine.PutRecord(batch, bootRecordKey, record), batch.Commit(pebble.Sync))
	}
	return errors.Join(err, b.store.syncs.page.Close())
}

func (b *Boot) getVerdict() *evidence.Verdict { return b.verdict.Load() }

// isDiverged reports whether the store holds another history than its witnesses. It then reports its logs as empty.
func (b *Boot) isDiverged() bool { return b.divergedLogCount.Load() > 0 && !b.getVerdict().MayVote }

// updateTracker runs change under the mutex, and publishes the verdict.
func (b *Boot) updateTracker(change func(*evidence.Tracker)) {
	b.mutex.Lock()
	change(b.tracker)
	next := b.tracker.GetVerdict()
	hasChanged := !reflect.DeepEqual(next, b.getVerdict())
	if hasChanged {
		b.verdict.Store(next)
	}
	b.mutex.Unlock()
	if hasChanged {
		b.store.logger.Info("the boot has advanced", "may_vote", next.MayVote, "is_numbered", next.IsNumbered,
			"is_proven_current", len(next.ProvenBootIDs) > 0, "is_stale", next.IsStale)
		b.store.scheduleAllReplicas()
	}
}

// SetWitnesses takes the addresses of all storage nodes in rank order.
func (b *Boot) SetWitnesses(addresses []string) {
	b.updateTracker(func(tracker *evidence.Tracker) { tracker.SetWitnesses(addresses) })
}

// ListUnreplacedWitnesses returns pb.NodeReport.UnreplacedWitnesses, which is immutable.
func (b *Boot) ListUnreplacedWitnesses() []string { return b.getVerdict().UnreplacedAddresses }

// GetWitnessSet returns the newest set that the store knows, or nil. It is immutable.
func (b *Boot) GetWitnessSet() *pb.WitnessSet { return b.getVerdict().WitnessSet }

// AdoptWitnessSet takes a set from any source, or nil.
func (b *Boot) AdoptWitnessSet(set *pb.WitnessSet) {
	if witness.IsNewerSet(set, b.GetWitnessSet()) {
		b.updateTracker(func(tracker *evidence.Tracker) { tracker.AdoptSet(set.CloneVT()) })
	}
}

// exchangeWitnessSets lets a store whose witnesses have all been replaced find their successors without a controller.
func (b *Boot) exchangeWitnessSets(sender *peer, batch *pb.RaftBatch) {
	// A disk without a number first has to learn from recovery reports whether it needs one.
	if batch.WitnessSet != nil && len(b.getVerdict().WitnessAddresses) > 0 {
		b.AdoptWitnessSet(batch.WitnessSet)
	}
	if set := b.GetWitnessSet(); set.GetVersion() > batch.WitnessSetVersion {
		sender.addToOutbox(func(outbox *pb.RaftBatch) { outbox.WitnessSet = set })
	}
}

// stampBatch adds what peers need to know of the boot.
func (b *Boot) stampBatch(batch *pb.RaftBatch) {
	verdict := b.getVerdict()
	batch.WitnessSetVersion = verdict.WitnessSet.GetVersion()
	if len(verdict.ProvenBootIDs) > 0 {
		batch.ProvenBootId, batch.EarlierProvenBootIds = verdict.ProvenBootIDs[0], verdict.ProvenBootIDs[1:]
	}
	if len(batch.RecoveryReports) > 0 {
		batch.WitnessAddresses = verdict.WitnessAddresses
	}
}

// adoptWitnesses precedes the recovery reports of the batch that names addresses.
func (b *Boot) adoptWitnesses(addresses []string) {
	if len(addresses) > 0 && len(b.getVerdict().WitnessAddresses) == 0 {
		b.updateTracker(func(tracker *evidence.Tracker) { tracker.AdoptWitnesses(addresses) })
	}
}

// PlanRound returns the next request for the witnesses, or nil. It may wait for the disk.
func (b *Boot) PlanRound() (*BootRound, error) {
	s := b.store
	if err := s.beginUse(); err != nil {
		return nil, err
	}
	defer s.endUse()
	var record *pb.BootRecord
	var round *evidence.Round
	var progress evidence.Progress
	if verdict := b.getVerdict(); !verdict.MayVote || verdict.WasStale {
		progress = b.summarizeReplicas(verdict)
	}
	b.updateTracker(func(tracker *evidence.Tracker) { record, round = tracker.PlanRound(progress) })
	if record != nil {
		batch := s.db.NewBatch()
		defer batch.Close()
		if err := s.syncs.commitWithRecord(batch, record); err != nil {
			s.failStore(fmt.Errorf("record the boot: %w", err))
			return nil, err
		}
		b.advanceRegistration(func(tracker *evidence.Tracker) { tracker.SetSyncedRecord(record) })
	}
	if round == nil {
		return nil, nil
	}
	request := &pb.BootRequest{Entry: round.Entry, IsReadOnly: round.IsReadOnly}
	if round.NeedsMarks {
		for _, entry := range s.registry.listRoutes() {
			history := &pb.History{Epoch: witness.GetRebuildEpoch(entry.replica.getStatus().descriptor.Generation)}
			request.Spans = append(request.Spans, &pb.Claim{StartKey: entry.span.Start, EndKey: entry.span.End, History: history})
		}
	}
	return &BootRound{round, request}, nil
}

// FinishRound takes the responses to round, by address, and reports whether the next round should follow at once.
func (b *Boot) FinishRound(round *BootRound, answers map[string]*pb.BootResponse) (hasAdvanced bool) {
	for _, answer := range answers {
		if len(answer.Fences) > 0 && b.store.FenceSpans(answer.Fences) != nil {
			return false // The store has stopped.
		}
	}
	b.advanceRegistration(func(tracker *evidence.Tracker) { hasAdvanced = tracker.RecordAnswers(round.Round, answers) })
	return hasAdvanced
}

// advanceRegistration runs change, and logs a rise in the number of witnesses that the next boot can count.
func (b *Boot) advanceRegistration(change func(*evidence.Tracker)) {
	var acknowledgedCount int
	b.updateTracker(func(tracker *evidence.Tracker) {
		change(tracker)
		acknowledgedCount = tracker.GetAcknowledgedCount()
	})
	if acknowledgedCount > b.loggedCount {
		b.loggedCount = acknowledgedCount
		b.store.logger.Info("the boot is registered", "witness_count", acknowledgedCount)
	}
}

func (b *Boot) summarizeReplicas(verdict *evidence.Verdict) evidence.Progress {
	routes := b.store.registry.listRoutes()
	progress := evidence.Progress{CanVote: len(routes) == 0, IsRecovered: true}
	for _, entry := range routes {
		current := entry.replica.getStatus()
		if verdict.Floors[entry.replica.rangeID] != nil {
			progress.LacksWitnessedEntry = progress.LacksWitnessedEntry || current.floor != floorReached
			progress.MayHaveDiverged = progress.MayHaveDiverged || current.floor == floorAbsent
		}
		progress.CanVote = progress.CanVote || current.hasFinishedRounds
		progress.IsRecovered = progress.IsRecovered && !current.isRecovering
	}
	progress.MayHaveDiverged = progress.MayHaveDiverged || b.divergedLogCount.Load() > 0
	return progress
}

// GetBlockReason returns what the store's replicas wait for, besides absent voters.
func (b *Boot) GetBlockReason() pb.BootBlockReason {
	if b.isDiverged() {
		return pb.BootBlockReason_BOOT_BLOCK_REASON_DIVERGED_DISK
	}
	isRecovering := false
	for _, entry := range b.store.registry.listRoutes() {
		current := entry.replica.getStatus()
		if isRecovering = isRecovering || current.isRecovering; current.floor == floorLost {
			return pb.BootBlockReason_BOOT_BLOCK_REASON_ROLLED_BACK
		}
	}
	switch verdict := b.getVerdict(); {
	case b.store.getTick() < blockReasonTicks:
		return pb.BootBlockReason_BOOT_BLOCK_REASON_NONE
	case b.store.awaitsExemption():
		return pb.BootBlockReason_BOOT_BLOCK_REASON_NO_EXEMPTION
	case verdict.AwaitsWitnesses:
		return pb.BootBlockReason_BOOT_BLOCK_REASON_ABSENT_WITNESSES
	case verdict.IsStale && isRecovering:
		return pb.BootBlockReason_BOOT_BLOCK_REASON_STALE_DISK
	default:
		return pb.BootBlockReason_BOOT_BLOCK_REASON_NONE
	}
}

// ListAwaitedWitnesses returns the addresses of the storage nodes that keep the store from voting or from committing.
func (s *Store) ListAwaitedWitnesses() []string {
	if s.awaitsExemption() {
		return s.exemptionWrites.ListAbsentAddresses()
	}
	s.boot.mutex.Lock()
	defer s.boot.mutex.Unlock()
	return s.boot.tracker.ListAwaitedWitnesses()
}

// ApplyRequest takes the statements of an operator. A false one can lose acknowledged writes.
func (b *Boot) ApplyRequest(request *pb.StoreRequest) {
	b.store.logger.Warn("the operator has overridden the checks of this boot", "confirm_disk", request.ConfirmDisk,
		"recheck_witnesses", request.RecheckWitnesses, "skip_absent_witnesses", request.SkipAbsentWitnesses,
		"destroyed_witnesses", request.DestroyedWitnessAddresses)
	b.updateTracker(func(tracker *evidence.Tracker) {
		tracker.ApplyOverride(evidence.Override{IsConfirmed: request.ConfirmDisk, SkipsAbsentWitnesses: request.SkipAbsentWitnesses,
			DestroyedAddresses: request.DestroyedWitnessAddresses, RunningWitnessIDs: request.RunningWitnessIds})
		// The request of `recover` only names destroyed witnesses, and must not replace a pending confirmation.
		if request.ConfirmDisk || request.RecheckWitnesses || request.SkipAbsentWitnesses {
			b.request, b.requestExpiryTick = request, b.store.getTick()+overrideTicks
		}
	})
	b.store.notifyHistoryChange()
}

// ListDestroyedWitnesses returns the members that an operator has named as destroyed, and that have not answered since.
func (b *Boot) ListDestroyedWitnesses() witness.Destroyed {
	return b.getVerdict().Destroyed
}

// getRequest returns the operator's request if it still applies, or nil.
func (b *Boot) getRequest() *pb.StoreRequest {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.store.getTick() >= b.requestExpiryTick {
		return nil
	}
	return b.request
}
