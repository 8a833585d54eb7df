package replica

import (
	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
)

// SurveyStore describes the store, and its running and fenced replicas. Only for a fenced one does it read the log.
func (s *Store) SurveyStore() (*pb.StoreSurvey, error) {
	if err := s.beginUse(); err != nil {
		return nil, err
	}
	defer s.endUse()
	s.installMutex.Lock()
	defer s.installMutex.Unlock()
	survey := &pb.StoreSurvey{Identity: s.GetIdentity(), BootId: s.bootID, Obstacle: s.boot.GetObstacle(), Reports: s.ListReplicas()}
	survey.Identity.Plan = nil
	for _, entry := range s.registry.listRoutes() {
		r := entry.replica
		r.updateUnderMutex(func() { survey.Replicas = append(survey.Replicas, describeAppliedState(r.makeFencedRecord())) })
	}
	for _, fenced := range s.fenced.listReplicas() {
		survivor := describeAppliedState(fenced)
		survivor.IsFenced, survivor.LastTerm, survivor.LastIndex = true, fenced.LastTerm, fenced.LastIndex
		err := visitUnappliedEntries(s.db, fenced, func(effect entryEffect) error {
			if survivor.LastProgress = effect.progress; effect.splitKey != nil {
				survivor.Splits = append(survivor.Splits, &pb.UnappliedSplit{Key: effect.splitKey, Progress: effect.progress})
			}
			return nil
		})
		if err != nil && !isCorruption(err) {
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
		Size: applied.Size, LastTerm: applied.Term, LastIndex: applied.Index, LastProgress: applied.Progress,
		IsDamaged: applied.IsDamaged, IsUnconfirmed: applied.IsUnconfirmed}
}

// entryEffect is what a log entry does to the records and the progress of its range.
type entryEffect struct {
	// commands holds keys and commands, each with a varint length.
	commands []byte
	splitKey keys.RangeKey
	// progress is that after the entry.
	progress uint64
}

// visitUnappliedEntries visits the rest of a fenced replica's log, committed or not: the lost members may have formed the
// majority that acknowledged an entry.
func visitUnappliedEntries(reader pebble.Reader, fenced *pb.FencedReplicaRecord, visit func(entryEffect) error) error {
	decoder := effectDecoder{generation: fenced.Range.Generation, progress: fenced.Applied.Progress}
	for index := fenced.Applied.Index + 1; index <= fenced.LastIndex; {
		entries, err := readEntries(reader, fenced.Range.RangeId, index, fenced.LastIndex+1, maxAppendSize)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			effect, err := decoder.decodeEntry(entry)
			if effect.progress = decoder.progress; err == nil {
				err = visit(effect)
			}
			if err != nil {
				return err
			}
		}
		index += uint64(len(entries))
	}
	return nil
}

// effectDecoder follows the generation and the progress of a range through its entries, as applyEntries does.
type effectDecoder struct{ generation, progress uint64 }

func (d *effectDecoder) decodeEntry(entry *raftpb.Entry) (effect entryEffect, err error) {
	switch {
	case len(entry.Data) == 0:
	case !isControlEntry(entry):
		input := packed.Decoder{Data: entry.Data[1:]}
		input.ReadVarint()
		effect.commands = input.Data
		d.progress++
	case isHistoryEntry(entry):
		change := &pb.HistoryChange{}
		if err = historySchema.DecodeCommand(entry.Data[1:], change); len(change.Command) > 0 {
			effect.commands = packed.AppendField(packed.AppendField(nil, change.CommandKey), change.Command)
		}
	case !isChecksumEntry(entry):
		control, err := decodeControl(entry)
		if err != nil || control.Generation != d.generation || control.Record == nil {
			return effect, err
		}
		if d.generation, d.progress = control.Record.Range.Generation, d.progress+1; entry.GetType() == raftpb.EntryNormal {
			effect.splitKey = control.Record.Range.StartKey
		}
	}
	return effect, err
}
