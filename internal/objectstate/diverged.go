package objectstate

import (
	"math"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// A version that a secondary keeps although its source differs is diverged. It stays an ordinary version.

const (
	divergenceNone    = pb.DivergenceReason_DIVERGENCE_REASON_NONE
	divergenceLock    = pb.DivergenceReason_DIVERGENCE_REASON_LOCK
	divergenceAbsent  = pb.DivergenceReason_DIVERGENCE_REASON_ABSENT
	divergenceRemoved = pb.DivergenceReason_DIVERGENCE_REASON_REMOVED
)

// getDivergence returns an empty record for a version that is not diverged.
func (r *reader) getDivergence(key keys.RangeKey, v *version) *pb.DivergedRecord {
	record := &pb.DivergedRecord{}
	value, _ := r.getRecord(keys.ColumnDiverged, key, makeLinkSuffix(v.sequence, v.tag))
	r.decodeMessage(record, value)
	return record
}

func (t *transaction) saveDivergence(key keys.RangeKey, v *version, reason pb.DivergenceReason, pendingETag *pb.PendingETag) {
	record := &pb.DivergedRecord{Reason: reason, SinceUptimeUs: t.now.latestUptime, PendingEtag: pendingETag}
	if reason == divergenceRemoved {
		record.SourceRemovedUs, record.SourceUncertaintyUs = t.now.sourceCommit, t.now.sourceUncertainty
	}
	t.setMessage(keys.ColumnDiverged, key, makeLinkSuffix(v.sequence, v.tag), record)
}

// replaceETag gives the record of v, which the caller saves, the ETag of its source. It returns that instead while v is locked.
func (t *transaction) replaceETag(v *version, source *pb.PendingETag) (pending *pb.PendingETag) {
	if source == nil {
		return nil
	}
	value := decodeETag(&pb.ETag{Digest: source.Digest, PartCount: source.PartCount})
	if checkUnlocked(v.details, t.now, false) == nil {
		v.etag, v.hasUniqueETag = value, source.IsUnique
	}
	if v.etag == value {
		return nil
	}
	return source
}

// limitDivergence makes v an ordinary version if its reason is above maxReason.
func (t *transaction) limitDivergence(key keys.RangeKey, v *version, maxReason pb.DivergenceReason) {
	if t.getDivergence(key, v).Reason > maxReason {
		t.deleteRecord(keys.ColumnDiverged, key, makeLinkSuffix(v.sequence, v.tag))
	}
}

// applyRemoval removes a version that the source lacks, or else marks it. The caller saves h.
func (t *transaction) applyRemoval(h *head, v *version, changeType pb.ChangeType, delay int64) (isRemoved bool) {
	reason := divergenceAbsent
	if changeType == pb.ChangeType_CHANGE_TYPE_REMOVED || v.isDeleteMarker {
		reason = divergenceRemoved
	}
	if reason == divergenceRemoved && (delay == 0 || v.isDeleteMarker) && t.removeReplicaVersion(h, v) {
		return true
	}
	// The next pass of an import meets the version again.
	if t.getDivergence(h.key, v).Reason < reason && !isImporting(t.getBucket()) {
		t.saveDivergence(h.key, v, reason, nil)
	}
	return false
}

// mayYieldNullID reports whether v is a null version that another one of a peer may replace. The format version decides,
// because a page that has been prepared under it must be applied under it too.
func (t *transaction) mayYieldNullID(v *version) bool {
	return v.isNull && t.state.FormatVersion >= clusterversion.Version6 && !isImporting(t.getBucket()) &&
		(v.isDeleteMarker || checkUnlocked(v.details, t.now, false) == nil)
}

// yieldNullID treats a replaced null version like any other that the source lacks. If it stays, its sequence becomes its ID.
// The caller saves h.
func (t *transaction) yieldNullID(h *head, v *version) {
	if t.applyRemoval(h, v, pb.ChangeType_CHANGE_TYPE_ABSENT, 0) {
		return
	}
	if v.isNull, h.nullSequence = false, 0; v.sequence == h.current.sequence {
		h.current.isNull = false
	}
	t.saveVersion(h.key, v)
}

// removeReplicaVersion is deleteVersion without a change in the feed or in an older version. The caller saves h.
func (t *transaction) removeReplicaVersion(h *head, v *version) (isRemoved bool) {
	if t.removeVersion(h, v, false) != nil {
		return false
	}
	if t.limitDivergence(h.key, v, divergenceNone); v.sequence == h.current.sequence {
		older := t.findVersionUpTo(h.key, v.sequence-1)
		if older == nil {
			older = &version{}
		}
		t.setCurrentVersion(h, older)
		t.recordRemovedDate(h, v)
	}
	return true
}

func (t *transaction) resolveDiverged(link *pb.Link, request *pb.ResolveDiverged) error {
	role := pb.LinkRole_LINK_ROLE_SECONDARY
	if request.Resolution == pb.Resolution_RESOLUTION_ADOPT {
		role = pb.LinkRole_LINK_ROLE_PROMOTING
	}
	if err := checkRole(link, role); err != nil {
		return err
	}
	// restoredKeys keeps a command from passing over the deleted records of one key for each of its versions.
	restoredKeys := map[string]bool{}
	t.visitOwnVersions(request.Versions, func(key keys.RangeKey, named *pb.VersionKey) {
		if v := t.getVersion(key, named.Sequence); v != nil && v.tag == named.Tag {
			t.resolveVersion(key, v, request, restoredKeys)
		}
	})
	return nil
}

func (t *transaction) resolveVersion(key keys.RangeKey, v *version, request *pb.ResolveDiverged, restoredKeys map[string]bool) {
	h := t.getHead(key)
	record := t.getDivergence(key, v)
	switch t.now.sourceCommit, t.now.sourceUncertainty = record.SourceRemovedUs, record.SourceUncertaintyUs; {
	case record.Reason == divergenceNone:
	case request.Resolution == pb.Resolution_RESOLUTION_ADOPT:
		if t.limitDivergence(key, v, divergenceNone); record.SourceRemovedUs != 0 {
			// As at the peer, a rollback counts the version as absent from its removal until now.
			t.addTrace(key, v)
			v.details.SourceCommitUs, v.details.SourceUncertaintyUs, v.details.Returned = t.now.commit.latest, 0, t.now.commit.describeTime()
			t.saveVersion(key, v)
		}
		change := describeChangeOf(pb.ChangeType_CHANGE_TYPE_EXISTING, &h, v)
		if record.Reason != divergenceLock && !restoredKeys[string(key)] {
			change.ConsumedEtags, restoredKeys[string(key)] = t.restoreAbsentETags(&h), true
		}
		t.storeChange(&h, change, lowestRound)
	case request.Resolution == pb.Resolution_RESOLUTION_PRUNE:
		if record.Reason == divergenceAbsent {
			t.saveDivergence(key, v, divergenceRemoved, nil)
		}
	case record.Reason == divergenceLock && checkUnlocked(v.details, t.now, false) == nil:
		if record.PendingEtag != nil {
			isInHead := v.sequence == h.current.sequence && v.etag == h.current.etag
			t.replaceETag(v, record.PendingEtag)
			if t.saveVersion(key, v); isInHead {
				h.current.etag, h.current.hasUniqueETag = v.etag, v.hasUniqueETag
				t.saveReplicaHead(&h)
			}
		}
		t.limitDivergence(key, v, divergenceNone)
	case record.Reason == divergenceRemoved && (v.isDeleteMarker || t.now.uptime >= record.SinceUptimeUs+request.DeleteDelayUs):
		if t.removeReplicaVersion(&h, v) {
			t.saveReplicaHead(&h)
		}
	}
}

func (r *reader) describeDiverged(record linkRecord, v *version) *pb.DivergedVersion {
	described := &pb.DivergedVersion{Version: record.version, Record: &pb.DivergedRecord{}}
	r.decodeMessage(described.Record, record.value)
	described.Version.ForeignId = v.details.ForeignId
	described.IsNull, described.IsLatest = v.isNull, r.getHead(record.key).current.sequence == v.sequence
	described.LockEndUptimeUs = getLockEnd(v)
	return described
}

// getLockEnd returns the uptime before which v stays locked.
func getLockEnd(v *version) int64 {
	if v.details.GetAttributes().GetLegalHold() == pb.LegalHold_LEGAL_HOLD_ON {
		return math.MaxInt64
	}
	return v.details.GetRetentionEndUptimeUs()
}
