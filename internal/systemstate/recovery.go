package systemstate

import (
	"cmp"
	"encoding/binary"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

const (
	kindFinding recordKind = 48 // by epoch and bucket ID: pb.RecoveryFinding

	maxListedFindingCount = 10_000
	// skippedVolumeCount covers the volumes whose members are all on storage nodes that were not asked.
	skippedVolumeCount = 1 << 16
)

// DecodeRecoveryEpoch returns the epoch in the state of the system range or a volume range, or 0 if it was never rebuilt.
func DecodeRecoveryEpoch(state []byte) uint64 {
	epoch, _ := binary.Uvarint(state[min(1, len(state)):])
	return epoch
}

// IsLossAcknowledged reports whether such a state has applied acknowledge_loss since its last rebuild.
func IsLossAcknowledged(state []byte) bool {
	_, epochSize := binary.Uvarint(state[min(1, len(state)):])
	return len(state) > 1+epochSize
}

func (m *machine) markRecovered(t *transaction, mark *pb.MarkRecovered) {
	if mark.Epoch <= m.recoveryEpoch {
		return
	}
	if m.recoveryEpoch, m.isLossAcknowledged = mark.Epoch, false; m.span.Start.GetSpace() == keys.SpaceVolume {
		t.markVolumesRecovered(m.span, mark)
	} else {
		t.markSystemRecovered(mark.Epoch)
	}
}

// markVolumesRecovered makes every compare-and-set from before the recovery fail, and skips the IDs that may be in use.
func (t *transaction) markVolumesRecovered(span keys.Span, mark *pb.MarkRecovered) {
	putVolume := func(volume *pb.Volume) {
		t.putRecord(keys.AppendRecordKey(nil, keys.ColumnVolume, keys.MakeVolumeKey(volume.Id)), volume)
	}
	highestID := mark.HighestVolumeId
	lower, upper := span.GetBounds(keys.ColumnVolume)
	visitBounds(t, lower, upper, func(volume *pb.Volume) {
		volume.Generation, volume.IsSealed = max(volume.Generation+1, mark.Epoch), true
		if putVolume(volume); !object.IsArchiveVolume(volume.Id) {
			highestID = max(highestID, volume.Id)
		}
	})
	// The planner allocates above the highest record.
	if id := highestID + skippedVolumeCount; span.Contains(keys.MakeVolumeKey(id)) {
		putVolume(&pb.Volume{Id: id, Generation: mark.Epoch, IsSealed: true, IsSwept: true})
	}
}

func (t *transaction) markSystemRecovered(epoch uint64) {
	t.state = &pb.SystemState{}
	t.getRecord(makeRecordKey(kindState, ""), t.state)
	t.state.Recovery = cmp.Or(t.state.Recovery, &pb.ClusterRecovery{})
	t.state.Recovery.SystemEpoch, t.state.Recovery.IsTimeUnreconciled, t.state.Recovery.AreBucketsUnreconciled = epoch, true, true
	t.state.ClusterVersion = max(t.state.ClusterVersion, clusterversion.Version3)
	t.advanceRecovery(&pb.AdvanceRecovery{Epoch: epoch})
}

func (t *transaction) advanceRecovery(request *pb.AdvanceRecovery) *pb.SystemResult {
	recovery := cmp.Or(t.state.Recovery, &pb.ClusterRecovery{})
	recovery.Epoch = max(recovery.Epoch, request.GetEpoch())
	recovery.VolumeEpoch = max(recovery.VolumeEpoch, request.GetVolumeEpoch())
	recovery.ReconciledVolumeEpoch = max(recovery.ReconciledVolumeEpoch, request.GetReconciledVolumeEpoch())
	recovery.AreBucketsUnreconciled = recovery.AreBucketsUnreconciled && !request.GetAreBucketsReconciled()
	// No node has this version for other keys, and gateways drop their cached buckets when they see it.
	t.state.Recovery, t.state.ConfigVersion = recovery, max(t.state.ConfigVersion, recovery.Epoch)
	if sample := request.GetReconciledSample(); sample != nil {
		recovery.IsTimeUnreconciled = false
		return t.putSample(sample)
	}
	return t.putState()
}

func (t *transaction) putFinding(bucketID uint64, description string) {
	epoch := t.state.Recovery.GetEpoch()
	key := binary.BigEndian.AppendUint64(makeNumberedKey(kindFinding, epoch), bucketID)
	t.putRecord(key, &pb.RecoveryFinding{Epoch: epoch, Description: description})
}

func (t *transaction) deleteFindings(lastEpoch uint64) {
	end := makeNumberedKey(kindFinding, lastEpoch+1)
	t.recordFailure("delete findings before", end, t.batch.DeleteRange(makeRecordKey(kindFinding, ""), end, nil))
}

// RequiresArchivedState reports whether change may begin only once the archive has the state of view. Otherwise a recovery could
//   - make a bucket with object lock unversioned, so that the next write replaces a locked null version, or
//   - return a reused name to the deleted bucket, so that its former grants cover the new customer's writes.
func RequiresArchivedState(view statemachine.View, change *pb.BucketChange) (bool, error) {
	if change.GetCreate() != nil {
		tombstone, err := readRecord[pb.Bucket](view, makeRecordKey(kindDeletedBucket, change.Name))
		return tombstone != nil, err
	}
	bucket, err := ReadBucketHeader(view, change.GetName())
	config := bucket.GetConfig()
	return change.GetSetObjectLock() != nil && !config.GetIsLockEnabled() && config.GetVersioning() == pb.Versioning_VERSIONING_ENABLED, err
}

// ReadBucketPage answers a list_buckets query from the records of view.
func ReadBucketPage(view statemachine.View, page *pb.ListBuckets) ([]*pb.Bucket, error) {
	return listBuckets(view, page)
}

// ReadFindings returns the oldest findings of reconciliation.
func ReadFindings(view statemachine.View) ([]*pb.RecoveryFinding, error) {
	return scanRecords[pb.RecoveryFinding](view, makeRecordKey(kindFinding, ""), makeRecordKey(kindFinding+1, ""), maxListedFindingCount)
}
