package objectstate

import (
	"encoding/binary"
	"math"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// sequencesPerRecovery exceeds what a range allocates between two recoveries. The first sequence of a recovered range
	// follows from the recovery's number, because two recoveries may start from the same archived state.
	sequencesPerRecovery = 1 << 44
	// MaxInspectedBucketCount is the size of a page of InspectRange, in every release.
	MaxInspectedBucketCount = 4096
)

// GetRecoverySequence returns a sequence above all that any range had allocated before the recovery with epoch.
func GetRecoverySequence(epoch uint64) uint64 {
	return object.GetRecoveryNumber(epoch) * sequencesPerRecovery
}

// markRecovered makes the loss of any number of commands harmless. It needs no cluster time: the uptime of the lost
// commands is unknown, so the quarantine ends at a volume ID.
func (t *transaction) markRecovered(epoch uint64) *pb.Outcome {
	if previous := t.state.Recovery; epoch > previous.GetEpoch() {
		t.state.Recovery = &pb.RangeRecovery{
			Epoch: epoch, IsUnreconciled: true, HoldsDeletions: true, LastSequence: t.state.Sequence,
			QuarantineStartUptimeUs: t.state.FloorUptimeUs, LastQuarantinedVolumeId: math.MaxUint64,
		}
		if previous != nil {
			t.state.Recovery.RetiredDates = previous.RetiredDates
		}
		if previous != nil && !previous.IsQuarantineEnded {
			t.state.Recovery.QuarantineStartUptimeUs = previous.QuarantineStartUptimeUs
		}
		if previous.GetIsUnreconciled() {
			t.state.Recovery.LossStartUptimeUs = previous.LossStartUptimeUs
		} else if t.state.FormatVersion >= clusterversion.Version5 {
			t.state.Recovery.LossStartUptimeUs = t.state.UptimeUs
		}
		t.state.Sequence = max(t.state.Sequence/sequencesPerRecovery+1, object.GetRecoveryNumber(epoch)) * sequencesPerRecovery
		t.recordLostCommands()
		t.revokeDelegations(revocationByRecovery)
	}
	return &pb.Outcome{RangeEndKey: t.span.End}
}

// reconcileRange also advances the floor, beyond any lost floor behind which a chunk may have been swept.
func (t *transaction) reconcileRange(request *pb.ReconcileRange) *pb.Outcome {
	if recovery := t.state.Recovery; recovery.GetIsUnreconciled() && recovery.Epoch == request.GetEpoch() {
		if err := t.advanceFloor(request.FloorLagUs); err != nil {
			return makeRejection(err)
		}
		recovery.IsUnreconciled, recovery.LastQuarantinedVolumeId = false, request.LastVolumeId
		recovery.RetiredDates = request.RetiredDates
		if request.RecordsTime {
			recovery.ReconciledWallUs, recovery.ReconciledUptimeUs = t.now.latestWall, t.now.latestUptime
		}
	}
	return &pb.Outcome{RangeEndKey: t.span.End}
}

// resumeDeletions ignores a command from before the range's last recovery.
func (t *transaction) resumeDeletions(epoch uint64) *pb.Outcome {
	if err := t.checkReconciled(); err != nil {
		return makeRejection(err)
	}
	if recovery := t.state.Recovery; recovery != nil && recovery.Epoch == epoch {
		recovery.HoldsDeletions = false
	}
	return &pb.Outcome{RangeEndKey: t.span.End}
}

func (r *reader) checkReconciled() error {
	if r.state.Recovery.GetIsUnreconciled() {
		return object.NewError(object.SlowDown, "the range was recovered, and its bucket configurations are not reconciled yet")
	}
	return nil
}

// checkDeletionHold exempts the null version if versioning was never enabled, because every write of its key replaces it.
// No lost command has locked it: the controller enables object lock only once the bucket's versioning is archived.
func (t *transaction) checkDeletionHold(v *version) error {
	if !t.state.Recovery.GetHoldsDeletions() || v.isNull && t.getBucket().GetVersioning() == pb.Versioning_VERSIONING_NEVER_ENABLED {
		return nil
	}
	return makeHoldError("deleting versions")
}

// arePartsHeld reports whether an open upload must keep its parts, because a lost CompleteUpload may have made them a locked version.
func (t *transaction) arePartsHeld(uploadID []byte) bool {
	return t.state.Recovery.GetHoldsDeletions() && t.mayHaveLostCompletion(uploadID) &&
		t.getBucket().GetVersioning() != pb.Versioning_VERSIONING_NEVER_ENABLED && t.getUpload(t.key, uploadID) != nil
}

func makeHoldError(action string) error {
	return object.NewError(object.AccessDenied,
		"%s is suspended after a metadata recovery, until an operator runs `rangestore range resume-deletions`", action)
}

func (r *reader) mayHaveLostCompletion(uploadID []byte) bool {
	return r.state.Recovery != nil && len(uploadID) == object.IDSize && binary.BigEndian.Uint64(uploadID) <= r.state.Recovery.LastSequence
}

func (r *reader) inspectRange(key keys.RangeKey, request *pb.InspectRange) *pb.RangeInspection {
	page := &pb.RangeInspection{
		Recovery: r.state.Recovery, Sample: &pb.TimeSample{WallUs: r.state.WallUs, UptimeUs: r.state.UptimeUs}, NextKey: r.span.End,
		FormatVersion: r.state.FormatVersion, UsageEpoch: new(r.state.UsageEpoch),
	}
	for _, interval := range r.state.Quarantines {
		page.QuarantineEndUptimeUs = max(page.QuarantineEndUptimeUs, interval.EndUs)
	}
	if bucketKey, ok := r.getBucketKey(key); ok {
		key = bucketKey
	}
	for r.span.Contains(key) && r.err == nil {
		if count := len(page.Copies); count == MaxInspectedBucketCount || count == 1 && request.IncludesLifecycle {
			page.NextKey = key
			break
		}
		recordKey := r.findFirstRecordKey(keys.Span{Start: key, End: r.span.End}.GetBounds(keys.ColumnBucket))
		if recordKey == nil {
			break
		}
		bucketKey, _ := r.parseRecordKey(nil, recordKey)
		bucketID, _, _ := bucketKey.ParseObjectKey()
		config := r.readBucket(bucketKey)
		if r.checkDecoded(config != nil, "bucket", recordKey); config != nil && request.IncludesLifecycle {
			if rules := r.readLifecycleRules(bucketKey); len(rules) > 0 {
				config.Lifecycle = &pb.Lifecycle{Rules: rules}
			}
		}
		page.Copies, key = append(page.Copies, &pb.BucketCopy{BucketId: bucketID, Config: config}), keys.GetBucketSpan(bucketID).End
	}
	return page
}
