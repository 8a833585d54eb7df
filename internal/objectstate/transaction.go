package objectstate

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// transaction is the execution of one command. A nil outcome is a success without fields.
type transaction struct {
	reader
	cache      *cache
	tombstones *tombstoneTracker
	key        keys.RangeKey
	command    *pb.Command
	// version is the cluster version that the command requires.
	version clusterversion.Version
	now     commandTime
	// usageLog is nil until getUsageLog, and is kept from one command to the next.
	usageLog *usageLog
	// writeBuffer holds the value that is being encoded.
	writeBuffer []byte
	// listBuffer holds pb.DelegationChange.parts of the command.
	listBuffer []byte
	// lacksFeedRound is pb.Outcome.lacks_feed_round.
	lacksFeedRound bool
}

func (m *machine) beginTransaction(batch *pebble.Batch, key keys.RangeKey) *transaction {
	if m.entryCache == nil {
		m.entryCache = m.cache.getCache()
	}
	c := m.entryCache
	t := &c.transaction
	t.span, t.state, t.batch, t.err = m.span, m.state, batch, nil
	t.cache, t.filters, t.tombstones, t.key = c, &c.filters, &m.tombstones, key
	return t
}

func (t *transaction) endTransaction() error {
	if t.iterator != nil {
		t.recordFailure(t.iterator.Close())
	}
	t.batch, t.iterator, t.key, t.command = nil, nil, nil, nil
	return t.err
}

// isFormat1Command reports whether the first release logged the command. Another replica may have
// applied it with that release, so it must still have exactly the effect that it had there.
func (t *transaction) isFormat1Command() bool { return t.version == 0 }

// predatesVersion3 reports whether the command must have exactly the effect that it has in the second release.
func (t *transaction) predatesVersion3() bool { return t.version < clusterversion.Version3 }

// predatesVersion4 reports whether the command must have the effect that it has in the third release, except for usesCommitTime.
func (t *transaction) predatesVersion4() bool { return t.version < clusterversion.Version4 }

// usesCommitTime reports whether the command follows the date rules of cluster version 4. A command of version 3 does if a
// leader of the fourth release has stamped it.
func (t *transaction) usesCommitTime() bool { return !t.predatesVersion4() || t.now.commit.isKnown() }

// beginCommand merges the version and the time of a command into the range state.
func (t *transaction) beginCommand(version clusterversion.Version, sample *pb.CommandTime) {
	if version >= clusterversion.Version3 && !t.keepsTraces() {
		t.state.TraceStartUs = t.getTraceStart()
	}
	t.version, t.state.FormatVersion = version, max(t.state.FormatVersion, version)
	if !t.isFormat1Command() && sample.GetUptimeUs() > t.state.UptimeUs {
		t.state.SampleSequence = t.state.Sequence
	}
	t.now = observeTime(t.state, sample)
	t.startUsageIfEmpty()
}

// applyEncodedCommand returns nil after a failure.
func (t *transaction) applyEncodedCommand(encoded []byte) *pb.Outcome {
	command := &pb.Command{}
	if hasAnyField(encoded, delegationField) {
		command.Delegation = &pb.DelegationChange{Parts: t.listBuffer[:0]} // Decoding appends to it.
	}
	if t.recordFailure(CommandSchema.DecodeCommand(encoded, command)); t.err != nil {
		return nil
	}
	if command.Delegation != nil {
		t.listBuffer = command.Delegation.Parts
	}
	t.lacksFeedRound = false
	outcome := t.applyCommand(command)
	if t.lacksFeedRound {
		outcome.LacksFeedRound = true
	}
	return outcome
}

func (t *transaction) applyCommand(command *pb.Command) *pb.Outcome {
	t.command = command
	if t.beginCommand(command.RequiredVersion, command.Time); !t.predatesVersion4() || command.CommitTime != nil {
		t.now.observeCommitTime(command.CommitTime)
	}
	if err := t.changeDelegation(); err != nil {
		return makeRejection(err)
	}
	outcome := t.applyOperation(command)
	t.writeOutUnloggedParts()
	return t.addGrant(outcome)
}

func (t *transaction) applyOperation(command *pb.Command) *pb.Outcome {
	switch operation := command.Operation.(type) {
	case *pb.Command_ChangeDelegation:
		return nil
	case *pb.Command_CommitPart:
		return t.commitPart(operation.CommitPart)
	case *pb.Command_PutObject:
		return t.putObject(operation.PutObject)
	case *pb.Command_CheckPrecondition:
		return t.checkPrecondition()
	case *pb.Command_ConfigureBucket:
		return t.configureBucket(operation.ConfigureBucket)
	case *pb.Command_InheritTokens:
		return t.inheritTokens(operation.InheritTokens)
	case *pb.Command_RenewToken:
		return makeRejection(t.renewToken(command.Token, command.Time.GetUptimeUs()))
	case *pb.Command_RaiseSequence:
		t.state.Sequence = max(t.state.Sequence, operation.RaiseSequence)
		return &pb.Outcome{Sequence: t.state.Sequence, RangeEndKey: t.span.End}
	case *pb.Command_RollBackKeys:
		return t.rollBackKeys(operation.RollBackKeys)
	case *pb.Command_BackfillUsage:
		t.backfillUsage()
		return nil
	case *pb.Command_AdvanceFloor:
		return makeRejection(t.advanceFloor(operation.AdvanceFloor.GetLagUs()))
	case *pb.Command_ResumeRange:
		t.resumeRange(operation.ResumeRange)
		return nil
	case *pb.Command_MarkRecovered:
		return t.markRecovered(operation.MarkRecovered.GetEpoch())
	case *pb.Command_ReconcileRange:
		return t.reconcileRange(operation.ReconcileRange)
	case *pb.Command_ResumeDeletions:
		return t.resumeDeletions(operation.ResumeDeletions)
	case *pb.Command_EndQuarantine:
		return t.endQuarantine(operation.EndQuarantine)
	case *pb.Command_RecountUsage:
		return t.recountUsage(operation.RecountUsage)
	case *pb.Command_RemoveGarbage:
		t.removeGarbage(operation.RemoveGarbage)
		return nil
	case *pb.Command_MoveChunk:
		return makeRejection(t.moveChunk(operation.MoveChunk))
	case *pb.Command_ExpireRecords:
		return makeRejection(t.expireRecords(operation.ExpireRecords))
	case *pb.Command_ApplyLifecycle:
		return t.applyLifecycle(operation.ApplyLifecycle)
	case *pb.Command_Link:
		return t.applyLinkCommand(operation.Link)
	case *pb.Command_Feed:
		return t.applyFeedCommand(operation.Feed)
	case nil:
		return makeRejection(object.NewError(object.NotImplemented, "command has no operation"))
	default:
		outcome, _ := t.executeOnce(command.Token, nil, t.executeOperation)
		return outcome
	}
}

// executeOperation runs the operations that have a request token and no write ID.
func (t *transaction) executeOperation(bucket *pb.BucketConfig) (*pb.Outcome, error) {
	switch operation := t.command.Operation.(type) {
	case *pb.Command_CreateUpload:
		return t.createUpload(bucket, operation.CreateUpload)
	case *pb.Command_CompleteUpload:
		return t.completeUpload(bucket, operation.CompleteUpload)
	case *pb.Command_AbortUpload:
		if t.arePartsHeld(operation.AbortUpload.GetUploadId()) {
			return nil, makeHoldError("aborting earlier uploads")
		}
		return &pb.Outcome{}, t.abortUpload(t.key, operation.AbortUpload.GetUploadId())
	case *pb.Command_DeleteObject:
		return t.deleteObject(bucket, operation.DeleteObject)
	case *pb.Command_PutRetention:
		return t.putRetention(bucket, operation.PutRetention)
	case *pb.Command_PutLegalHold:
		return t.putLegalHold(bucket, operation.PutLegalHold)
	case *pb.Command_RejectRequest:
		if t.version >= clusterversion.Version6 && operation.RejectRequest.GetCode() == "" {
			return &pb.Outcome{}, nil
		}
		return &pb.Outcome{}, object.DecodeError(operation.RejectRequest)
	case *pb.Command_PutTags:
		return t.updateVersion(operation.PutTags.GetVersion(), func(details *pb.VersionDetails) error {
			details.Attributes.Tags = operation.PutTags.GetTags()
			return nil
		})
	default:
		return nil, object.NewError(object.NotImplemented, "operation %T is not implemented", operation)
	}
}

// makeRejection returns nil, the empty success, for a nil err.
func makeRejection(err error) *pb.Outcome {
	if err == nil {
		return nil
	}
	return &pb.Outcome{Error: object.EncodeError(err)}
}

func (t *transaction) allocateSequence() uint64 {
	t.state.Sequence++
	return t.state.Sequence
}

func (t *transaction) setRecord(column keys.Column, key keys.RangeKey, suffix, value []byte) {
	recordKey := t.bufferRecordKey(column, key, suffix)
	t.filters.getFilter(column).addRecord(recordKey, len(suffix))
	t.recordFailure(t.batch.Set(recordKey, value, nil))
}

func (t *transaction) setMessage(column keys.Column, key keys.RangeKey, suffix []byte, message marshaler) {
	t.writeBuffer = t.appendMessage(t.writeBuffer[:0], message, message.SizeVT())
	t.setRecord(column, key, suffix, t.writeBuffer)
}

func (t *transaction) deleteRecord(column keys.Column, key keys.RangeKey, suffix []byte) {
	t.deleteRecordKey(t.bufferRecordKey(column, key, suffix))
}

func (t *transaction) deleteRecordKey(recordKey []byte) {
	t.recordFailure(t.batch.Delete(recordKey, nil))
	t.tombstones.countDelete(recordKey)
}

// minRangeDeleteCount is the record count from which one range tombstone replaces point tombstones.
// Every range tombstone makes Pebble refragment all of those in the memtable, so they must be rare.
const minRangeDeleteCount = 128

// deleteRecords deletes every record within the bounds.
func (t *transaction) deleteRecords(lower, upper []byte) {
	var recordKeys recordList
	for recordKey := range t.scanRecords(lower, upper) {
		if recordKeys.addRecord(recordKey, nil); recordKeys.getCount() == minRangeDeleteCount {
			t.recordFailure(t.batch.DeleteRange(lower, upper, nil))
			return
		}
	}
	for recordKey := range recordKeys.iterateRecords {
		t.deleteRecordKey(recordKey)
	}
}
