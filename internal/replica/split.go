package replica

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/engine"
)

const (
	sizeSampleCount       = 256
	measurementRetryTicks = 3
)

type splitState struct {
	// isMeasuring is set from the start of a measurement until its entry is applied or lost.
	isMeasuring bool
	retryTick   uint64
}

// measurementJob measures a range and proposes a split or a size correction.
type measurementJob struct {
	replica    *replica
	descriptor *pb.RangeDescriptor
	// estimatedSize is the replica's estimate when the job was created.
	estimatedSize int64
	// splitKey is nil for a split by size.
	splitKey keys.RangeKey
}

// sizeSample stands for size bytes of records that end at key.
type sizeSample struct {
	key  keys.RangeKey
	size int64
}

// sizeProfile is the distribution of a range's logical bytes over its keys.
type sizeProfile struct {
	samples []sizeSample
	size    int64
}

func (r *replica) canSplit() bool {
	return r.isServing() && !r.splitting.isMeasuring && !r.isChanging &&
		r.span.Start.GetSpace() != keys.SpaceSystem && isStable(r.record.Range)
}

func (r *replica) needsMeasurement() bool {
	return r.applied.Size > max(r.store.rangeMaxSize.Load(), r.applied.NextMeasurementSize) && r.canSplit()
}

func (r *replica) splitIfNeeded() {
	splitKey := r.load.splitKey
	r.load.splitKey = nil
	canPropose := r.applied.Term == r.log.term && r.store.getTick() >= r.splitting.retryTick
	if canPropose && (r.needsMeasurement() || splitKey != nil && r.canSplit()) {
		r.splitting.isMeasuring = true
		r.store.measurementQueue.pushItem(r.newMeasurementJob(splitKey))
	}
}

func (r *replica) newMeasurementJob(splitKey keys.RangeKey) measurementJob {
	return measurementJob{replica: r, descriptor: r.record.Range, estimatedSize: r.applied.Size, splitKey: splitKey}
}

func (s *Store) runMeasurement(job measurementJob) {
	r := job.replica
	finish := func(err error) {
		if r.splitting.isMeasuring = false; err != nil {
			r.splitting.retryTick = s.getTick() + measurementRetryTicks
		}
	}
	control, err := s.planSplit(s.ctx, job)
	r.updateUnderMutex(func() {
		if err == nil && r.isChanging {
			err = errBusy
		}
		if err == nil {
			err = r.proposeControl(control, false, finish)
		}
		if err != nil {
			finish(err)
		}
	})
}

// planSplit scans the range and returns the entry that splits it or, if it need not or cannot
// split, corrects its size. Either way the next scan is far off: a range within the limit must grow
// by a quarter of it, and a range that is one huge key must double.
func (s *Store) planSplit(ctx context.Context, job measurementJob) (*pb.RangeControl, error) {
	span := getSpan(job.descriptor)
	profile, err := measureSpan(ctx, s.db, span, job.estimatedSize)
	if err != nil {
		return nil, err
	}
	control := &pb.RangeControl{Generation: job.descriptor.Generation, SizeCorrection: profile.size - job.estimatedSize}
	splitKey, maxSize := job.splitKey, s.rangeMaxSize.Load()
	if splitKey == nil && profile.size > maxSize-maxSize/4 {
		if splitKey = profile.findSplitKey(min(profile.size, maxSize) / 8); splitKey == nil {
			control.NextMeasurementSize = 2 * profile.size
		}
	}
	if !isValidSplitKey(span, splitKey) {
		return control, nil
	}
	right := job.descriptor.CloneVT()
	right.RangeId, right.StartKey = s.newID(), bytes.Clone(splitKey)
	right.Generation++
	control.Record, control.RightSize = &pb.RangeRecord{Range: right}, profile.getSizeFrom(splitKey)
	control.LeftSize = profile.size - control.RightSize
	for _, listed := range right.Replicas {
		control.Record.CreationBootIds = append(control.Record.CreationBootIds, s.getBootID(listed))
	}
	return control, nil
}

func isValidSplitKey(span keys.Span, key keys.RangeKey) bool {
	return span.Contains(key) && !bytes.Equal(key, span.Start)
}

// measureSpan samples each column about sizeSampleCount times per estimatedSize bytes.
func measureSpan(ctx context.Context, db *pebble.DB, span keys.Span, estimatedSize int64) (profile sizeProfile, err error) {
	for _, bound := range getColumnBounds(span) {
		if keys.Column(bound.Start[0]).IsTransient() {
			continue
		}
		var unsampledSize int64
		var lastKey []byte
		addSample := func() error {
			key, _, err := keys.ParseRecordKey(nil, lastKey)
			profile.samples = append(profile.samples, sizeSample{key, unsampledSize})
			profile.size, unsampledSize = profile.size+unsampledSize, 0
			return errors.Join(err, ctx.Err())
		}
		err := engine.ScanRecords(db, bound.Start, bound.End, func(key, value []byte) error {
			lastKey = append(lastKey[:0], key...)
			if unsampledSize += int64(len(key) + len(value)); unsampledSize > max(estimatedSize, profile.size)/sizeSampleCount {
				return addSample()
			}
			return nil
		})
		if err == nil && unsampledSize > 0 {
			err = addSample()
		}
		if err != nil {
			return profile, err
		}
	}
	slices.SortFunc(profile.samples, func(left, right sizeSample) int { return bytes.Compare(left.key, right.key) })
	return profile, nil
}

// findSplitKey returns the range key that divides the bytes most evenly, or nil if none leaves more
// than minSideSize on both sides.
func (p sizeProfile) findSplitKey(minSideSize int64) (best keys.RangeKey) {
	leftSize := int64(0)
	for index, sample := range p.samples {
		isBoundary := index > 0 && !bytes.Equal(sample.key, p.samples[index-1].key)
		if sideSize := min(leftSize, p.size-leftSize); isBoundary && sideSize > minSideSize {
			best, minSideSize = sample.key, sideSize
		}
		leftSize += sample.size
	}
	return best
}

func (p sizeProfile) getSizeFrom(key keys.RangeKey) (size int64) {
	for _, sample := range p.samples {
		if bytes.Compare(sample.key, key) >= 0 {
			size += sample.size
		}
	}
	return size
}

// applySplit writes both sides in one batch. It writes no Raft state for the right side, so it
// cannot overwrite a term that the store has promised for it.
func (r *replica) applySplit(control *pb.RangeControl) error {
	s, rightRecord := r.store, control.Record
	leftRecord := r.record.CloneVT()
	leftRecord.Range.EndKey, leftRecord.Range.Generation = rightRecord.Range.StartKey, rightRecord.Range.Generation
	// A delayed snapshot can recreate a range whose right side has come and gone on this store.
	isRightRemoved := s.registry.isTombstoned(rightRecord.Range.RangeId, r.replicaID)

	batch := s.db.NewIndexedBatch()
	if err := r.machine.Split(batch, rightRecord.Range.StartKey); err != nil {
		return err
	}
	r.applied.MachineState, r.applied.NextMeasurementSize = r.machine.EncodeState(), 0
	// The writes since the measurement could be on either side, so both count them.
	totalSize := max(0, r.applied.Size+control.SizeCorrection)
	r.applied.Size = max(0, totalSize-control.RightSize)
	rightApplied := newInitialAppliedRecord(r.applied.MachineState, max(0, totalSize-control.LeftSize))
	rightApplied.History, rightApplied.Progress = r.applied.History, r.applied.Progress
	rightApplied.IsDamaged, rightApplied.CheckedAtUs = r.applied.IsDamaged, r.getInheritedCheckTime()
	rightApplied.IsUnconfirmed = r.applied.IsUnconfirmed
	r.inheritCheckpoint(rightRecord.Range, rightApplied)
	err := engine.PutRecord(batch, makeLocalKey(prefixRange, r.rangeID), leftRecord)
	if isRightRemoved {
		err = errors.Join(err, clearBounds(batch, batch, getColumnBounds(getSpan(rightRecord.Range))...))
	} else {
		err = errors.Join(err, putRangeRecords(batch, rightRecord, rightApplied))
	}
	if err != nil {
		return err
	}
	r.setRecord(leftRecord)
	if isRightRemoved {
		r.publishStatus() // No view may cover the records that the batch deletes.
	}
	if err := r.commitAppliedState(batch, pebble.NoSync); err != nil {
		return err
	}
	r.load = loadState{}
	r.publishStatus()
	if isRightRemoved {
		s.registry.registerReplicas(r)
		return r.resetMachine()
	}
	right, err := newReplica(s, rightRecord, rightApplied, logState{})
	if err != nil {
		return err
	}
	right.inheritRecovery(r)
	right.election.shouldCampaign = r.isLeader()
	s.registry.registerReplicas(r, right)
	s.logger.Debug("split range", "range", r.rangeID, "right_range", right.rangeID, "key", keys.RangeKey(rightRecord.Range.StartKey))
	return r.resetMachine()
}
