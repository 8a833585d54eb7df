package objectstate

import (
	"bytes"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/delegation"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// This file is the range's side of package delegation.

// minUnloggedPartCount is the number of listed parts from which rewriting their packs costs less than logging them. It is part of
// the format.
const minUnloggedPartCount = 32

// delegationField is the number of pb.Command.delegation.
const delegationField = 662

var errKeyDelegated = object.NewError(object.KeyDelegated, "a gateway may have acknowledged parts of the key that the range lacks")

func (r *reader) decodeDelegation(value []byte) *pb.Delegation {
	record := &pb.Delegation{}
	r.decodeMessage(record, value)
	isValid := len(record.Id) == delegation.IDSize && len(record.UploadId) == object.IDSize && len(record.MemberCounts) == len(record.VolumeIds)
	if r.checkDecoded(isValid, "delegation", value); r.err != nil {
		return nil
	}
	return record
}

// readDelegation returns nil if key has none.
func (r *reader) readDelegation(key keys.RangeKey) *pb.Delegation {
	value, found := r.getRecord(keys.ColumnDelegation, key, nil)
	if !found {
		return nil
	}
	return r.decodeDelegation(value)
}

// scanDelegations yields all those of the range.
func (r *reader) scanDelegations(yield func(keys.RangeKey, *pb.Delegation) bool) {
	for recordKey, value := range r.scanRecords(r.span.GetBounds(keys.ColumnDelegation)) {
		key, _ := r.parseRecordKey(nil, recordKey)
		if record := r.decodeDelegation(value); record == nil || !yield(key, record) {
			return
		}
	}
}

// listDelegations returns pb.UsagePage.delegations. The holder of a recovered delegation acknowledges no more parts.
func (r *reader) listDelegations(span keys.Span, includesRecovered bool) (delegations [][]byte) {
	for key, record := range r.scanDelegations {
		if span.Contains(key) && (includesRecovered || !record.IsRecovered) {
			delegations = append(delegations, append(record.Id, key...))
		}
	}
	return delegations
}

// isWriteDelegated reports whether the end of a delegation can still commit writeID, whatever the floor.
func (r *reader) isWriteDelegated(key keys.RangeKey, writeID object.WriteID) bool {
	return bytes.Equal(r.readDelegation(key).GetId(), writeID[:delegation.IDSize])
}

// getSettledFloor returns an uptime before which no write began that can still be committed.
func (r *reader) getSettledFloor() int64 {
	floor := r.state.FloorUptimeUs
	for _, record := range r.scanDelegations {
		floor = min(floor, delegation.ID(record.Id).GetStartUptime())
	}
	return floor
}

// getDelegation is readDelegation through the cache. It must not be called during a scan.
func (t *transaction) getDelegation(key keys.RangeKey) *pb.Delegation {
	if t.state.DelegationWriteCount == 0 {
		return nil
	}
	if t.cache.delegations == nil {
		t.cache.delegations = map[string]*pb.Delegation{}
		for key, record := range t.scanDelegations {
			t.cache.delegations[string(key)] = record
		}
	}
	return t.cache.delegations[string(key)]
}

func (t *transaction) saveDelegation(key keys.RangeKey, record *pb.Delegation) {
	t.setMessage(keys.ColumnDelegation, key, nil, record)
	if t.state.DelegationWriteCount++; t.cache.delegations != nil {
		t.cache.delegations[string(key)] = record
	}
}

func (t *transaction) forbidRenewal(key keys.RangeKey, current *pb.Delegation) {
	current.IsLast = true
	t.saveDelegation(key, current)
}

// dependsOnParts reports whether the outcome of command can depend on the parts of its key, or on their tokens. So does that of a
// new upload, whose parts could repeat those tokens.
func dependsOnParts(command *pb.Command) bool {
	switch command.Operation.(type) {
	case *pb.Command_CreateUpload, *pb.Command_CommitPart, *pb.Command_CompleteUpload, *pb.Command_AbortUpload, *pb.Command_RenewToken:
		return true
	default:
		return false
	}
}

// changeDelegation ends the delegation that the command names. It fails if another one keeps the operation from running.
func (t *transaction) changeDelegation() error {
	change := t.command.Delegation
	if change == nil && !dependsOnParts(t.command) {
		return nil
	}
	current := t.getDelegation(t.key)
	isEnded := current != nil && bytes.Equal(current.Id, change.GetEndedId()) && current.IsRevoked == change.WasRevoked
	switch {
	case change.GetRequiresAbort() && (!isEnded || !t.willAbortUpload(current.UploadId)):
		return errKeyDelegated
	case current == nil:
		return nil
	case isEnded:
		return t.endDelegation(current, change)
	case change.GetIsRecall():
		t.forbidRenewal(t.key, current) // Otherwise the holder could answer each fence with one.
		return nil
	case t.isGranted(current):
		return nil
	default:
		return errKeyDelegated
	}
}

// willAbortUpload reports whether the command will abort the open upload with uploadID. It repeats every check of that operation.
func (t *transaction) willAbortUpload(uploadID []byte) bool {
	record, err := t.findToken(t.key, t.command.Token, nil, t.now.uptime)
	return bytes.Equal(t.command.GetAbortUpload().GetUploadId(), uploadID) && record == nil && err == nil &&
		t.checkBucketWritable(t.getBucket()) == nil && !t.arePartsHeld(uploadID)
}

// isGranted reports whether current is the delegation that the command may ask for, and does.
func (t *transaction) isGranted(current *pb.Delegation) bool {
	return current != nil && !current.IsRevoked && bytes.Equal(current.Id, t.command.Delegation.GetNext().GetId()) &&
		(t.command.GetCreateUpload() != nil || t.command.GetCommitPart() != nil)
}

// endDelegation checks neither the floor, the bucket nor the tokens: the grant has, and the parts may be acknowledged.
func (t *transaction) endDelegation(current *pb.Delegation, change *pb.DelegationChange) error {
	if err := t.checkReconciled(); err != nil {
		return err
	}
	id, upload := delegation.ID(current.Id), t.getOpenUpload(identifier(current.UploadId))
	if t.checkDecoded(upload != nil, "delegation", current.UploadId); upload == nil {
		return t.err
	}
	areValid, partCount := true, 0
	isWellFormed := delegation.VisitListedParts(id, change.Parts, func(part *pb.Part, token *pb.RequestToken) {
		partCount++
		areValid = areValid && validatePart(part) == nil && checkPartAccepted(upload, part) == nil &&
			(token == nil || upload.acceptsPackedToken(token)) && !t.hasPart(upload, part.Number)
	})
	if !isWellFormed || !areValid {
		return object.NewError(object.InternalError, "delegation %x lists a part that is malformed or not new", current.Id)
	}
	if partCount >= minUnloggedPartCount || t.command.GetCompleteUpload() != nil || t.command.GetAbortUpload() != nil {
		t.getPartLog().bypassLog(upload)
	}
	delegation.VisitListedParts(id, change.Parts, func(part *pb.Part, token *pb.RequestToken) { t.saveUploadPart(upload, part, token) })
	if !current.IsLast && !current.IsRevoked && t.command.GetCommitPart() != nil && t.grantDelegation(current.UploadId) {
		return nil
	}
	t.deleteRecord(keys.ColumnDelegation, t.key, nil)
	delete(t.cache.delegations, string(t.key))
	return nil
}

func (t *transaction) hasPart(upload *openUpload, number uint32) (found bool) {
	if upload.mayHavePart(number) {
		_, found = t.openParts(t.key, upload.id).getPart(number)
	}
	return found
}

// allowsDelegation is false for a bucket that must check every part.
func allowsDelegation(bucket *pb.BucketConfig) bool {
	return bucket.GetQuota() == nil && checkQuota(bucket) == nil && object.CheckPrimary(bucket.GetLink()) == nil
}

// grantDelegation stores the delegation that the command asks for, if the bucket allows it. The holder must
// know all parts of the upload and all part tokens of the key.
func (t *transaction) grantDelegation(uploadID []byte) (isGranted bool) {
	next := t.command.Delegation.GetNext()
	if len(next.GetId()) != delegation.IDSize || len(next.VolumeIds) > delegation.MaxVolumeCount ||
		len(next.MemberCounts) != len(next.VolumeIds) || t.version < clusterversion.Version6 ||
		t.isBehindFloor(delegation.ID(next.Id).MakeWriteID(0)) || !allowsDelegation(t.getBucket()) {
		return false
	}
	t.saveDelegation(t.key, &pb.Delegation{Id: next.Id, VolumeIds: next.VolumeIds, MemberCounts: next.MemberCounts, UploadId: uploadID})
	return true
}

// addGrant tells every attempt of a command whether the key has the delegation that it asks for.
func (t *transaction) addGrant(outcome *pb.Outcome) *pb.Outcome {
	if t.command.Delegation.GetNext() == nil || !t.isGranted(t.getDelegation(t.key)) {
		return outcome
	}
	if outcome == nil {
		outcome = &pb.Outcome{}
	}
	bucketID, _, _ := t.key.ParseObjectKey()
	outcome.Grant = &pb.DelegationGrant{BucketId: bucketID, RecoveryEpoch: t.state.Recovery.GetEpoch()}
	return outcome
}

type revocationCause int

const (
	revocationByResumption revocationCause = iota
	revocationByRecovery
)

// revokeDelegations follows a possible loss of commands. Those may have ended a delegation, and let its chunks be swept.
func (t *transaction) revokeDelegations(cause revocationCause) {
	t.cache.delegations = nil
	revoked := map[string]*pb.Delegation{}
	for key, record := range t.scanDelegations {
		record.IsRevoked, revoked[string(key)] = true, record
		record.IsRecovered = record.IsRecovered || cause == revocationByRecovery
	}
	for key, record := range revoked {
		t.saveDelegation(keys.RangeKey(key), record)
	}
}

// ReadDelegation returns the delegation of key, or nil.
func ReadDelegation(view statemachine.View, key keys.RangeKey) (*pb.Delegation, error) {
	r, err := newViewReader(view)
	if err != nil {
		return nil, err
	}
	record := r.readDelegation(key)
	if record != nil {
		r.recordFailure(r.checkReconciled()) // The records of its volumes may be out of date.
	}
	return record, r.releaseView()
}

// ScanDelegations calls visit with the key and the start uptime of each delegation.
func ScanDelegations(view statemachine.View, visit func(key keys.RangeKey, startUptime int64)) error {
	r, err := newViewReader(view)
	if err != nil {
		return err
	}
	for key, record := range r.scanDelegations {
		visit(key, delegation.ID(record.Id).GetStartUptime())
	}
	return r.releaseView()
}
