package replica

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/engine"
)

// SurveyStore describes the store, and its running and fenced replicas. Only for a fenced one does it read the log.
func (s *Store) SurveyStore() (*pb.StoreInventory, error) {
	if err := s.beginUse(); err != nil {
		return nil, err
	}
	defer s.endUse()
	s.installMutex.Lock()
	defer s.installMutex.Unlock()
	survey := &pb.StoreInventory{Identity: s.GetIdentity(), BootId: s.bootID, Obstacle: s.boot.GetBlockReason(), Reports: s.ListReplicas()}
	survey.Identity.Plan = nil
	for _, entry := range s.registry.listRoutes() {
		r := entry.replica
		r.updateUnderMutex(func() { survey.Replicas = append(survey.Replicas, describeAppliedState(r.makeFencedRecord())) })
	}
	for _, fenced := range s.fenced.listReplicas() {
		survivor := describeAppliedState(fenced)
		survivor.IsFenced = true
		err := visitUnappliedSegments(s.db, fenced, func(segment *pb.ArchiveSegment) error {
			if survivor.LastProgress = segment.End.Progress; segment.SplitKey != nil {
				survivor.Splits = append(survivor.Splits, &pb.UnappliedSplit{Key: segment.SplitKey, Progress: segment.End.Progress})
			}
			return nil
		})
		if err != nil && !engine.IsCorruption(err) {
			return nil, err
		}
		survivor.IsDamaged = survivor.IsDamaged || err != nil
		survey.Replicas = append(survey.Replicas, survivor)
	}
	for _, fence := range s.fenced.listFences(keys.GetFullSpan()) {
		survey.HighestEpoch = max(survey.HighestEpoch, fence.Epoch)
	}
	for _, survivor := range survey.Replicas {
		survey.HighestEpoch = max(survey.HighestEpoch, survivor.History.GetEpoch())
	}
	return survey, nil
}

func describeAppliedState(fenced *pb.FencedReplicaRecord) *pb.SurvivingReplica {
	applied := fenced.Applied
	return &pb.SurvivingReplica{Range: fenced.Range, History: applied.History, Progress: applied.Progress, MachineState: applied.MachineState,
		Size: applied.Size, LastTerm: fenced.LastTerm, LastIndex: fenced.LastIndex, LastProgress: applied.Progress,
		IsDamaged: applied.IsDamaged, IsUnconfirmed: applied.IsUnconfirmed}
}

// visitUnappliedSegments visits the rest of a fenced replica's log, committed or not. The steps are not compressed.
func visitUnappliedSegments(reader pebble.Reader, fenced *pb.FencedReplicaRecord, visit func(*pb.ArchiveSegment) error) error {
	applied, rangeID := fenced.Applied, fenced.Range.RangeId
	for cursor := makeCursor(fenced.Range, applied.History, applied.Progress, applied.Index); cursor.Index < fenced.LastIndex; {
		builder := segmentBuilder{cursor: cursor, maxSize: maxAppendSize,
			segment: &pb.ArchiveSegment{End: cursor.Position, PreviousEraId: cursor.Position.EraId}}
		if err := scanEntries(reader, rangeID, cursor.Index+1, fenced.LastIndex+1, builder.addEntry); err != nil {
			return err
		}
		if !builder.isFinished && cursor.Index < fenced.LastIndex {
			return fmt.Errorf("%w: range %x lacks log entry %d", engine.ErrCorrupt, rangeID, cursor.Index+1)
		}
		if err := visit(builder.segment); err != nil {
			return err
		}
	}
	return nil
}
