package replica

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/engine"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// ErrLogGap means that the local log cannot continue from a cursor.
var ErrLogGap = errors.New("the log does not continue the archive")

// ArchiveState describes a range that the store leads and that serves. Its messages are shared and must not be modified.
type ArchiveState struct {
	Range   *pb.RangeDescriptor
	Term    uint64
	Size    int64
	Applied *pb.ArchiveCursor
	// Checkpoint is nil until one is applied in the current epoch. ParentCheckpoint is that of the local replica
	// of its parent_range_id, or nil.
	Checkpoint, ParentCheckpoint *pb.ArchiveCheckpoint
	// IsCheckpointRequested is set while a move or a purge waits for a newer checkpoint.
	IsCheckpointRequested bool
	// HasLiveQuorum is false if ConfirmLeadership would fail. True proves nothing: the store may have been paused.
	HasLiveQuorum bool
}

// ListArchiveStates returns the ranges in key order. It wakes none.
func (s *Store) ListArchiveStates() (states []*ArchiveState) {
	for _, entry := range s.registry.listRoutes() {
		if state := entry.replica.getArchiveState(); state != nil {
			states = append(states, state)
		}
	}
	return states
}

// ConfirmLeadership returns the IDs of those ranges that have served a linearizable read before ctx ends. Any later state or snapshot of
// such a range has every command that any leader acknowledged before the call.
func (s *Store) ConfirmLeadership(ctx context.Context, ranges []*pb.RangeDescriptor) map[uint64]bool {
	type confirmation struct {
		rangeID uint64
		err     error
	}
	confirmations, isConfirmed := make(chan confirmation, len(ranges)), make(map[uint64]bool, len(ranges))
	for _, descriptor := range ranges {
		s.Read(descriptor.StartKey, func(view statemachine.View, err error) {
			if err == nil {
				err = view.Iterator.Close()
			}
			confirmations <- confirmation{descriptor.RangeId, err}
		})
	}
	for range ranges {
		select {
		case received := <-confirmations:
			isConfirmed[received.rangeID] = received.err == nil
		case <-ctx.Done():
			return isConfirmed
		}
	}
	return isConfirmed
}

// GetArchiveState returns the state of the range that contains key, which covers every view that has been opened so far.
func (s *Store) GetArchiveState(key keys.RangeKey) (state *ArchiveState, err error) {
	err = s.inspectReplica(key, func(r *replica) error {
		if state = r.getArchiveState(); state == nil {
			return r.makeRedirectError()
		}
		return nil
	})
	return state, err
}

func (r *replica) getArchiveState() *ArchiveState {
	s, current := r.store, r.getStatus()
	if !current.isLeader || !current.history.isServing {
		return nil
	}
	state := &ArchiveState{Range: current.descriptor, Term: current.term, Size: current.size,
		Applied:    makeCursor(current.descriptor, current.history.history, current.history.progress, current.history.applied.index),
		Checkpoint: current.archive.checkpoint, IsCheckpointRequested: current.archive.isCheckpointRequested}
	state.HasLiveQuorum = hasQuorum(state.Range, func(replicaID uint64) bool {
		return !s.getPeer(state.Range.Replicas[findReplicaIndex(state.Range, replicaID)]).isUnresponsive()
	})
	if parentID := state.Checkpoint.GetParentRangeId(); parentID != 0 {
		if parent := s.registry.findByID(parentID); parent != nil {
			state.ParentCheckpoint = parent.getStatus().archive.checkpoint
		}
	}
	return state
}

// ReadSegment returns the first segment of the applied entries after start up to lastIndex, and its end. The steps are appended to
// buffer, are not compressed, and exceed maxSize only if there is one. It does not take the replica's mutex.
func (s *Store) ReadSegment(start *pb.ArchiveCursor, lastIndex uint64, maxSize int, buffer []byte,
) (*pb.ArchiveSegment, *pb.ArchiveCursor, error) {
	if err := s.beginUse(); err != nil {
		return nil, nil, err
	}
	defer s.endUse()
	r := s.registry.findByID(start.Position.RangeId)
	if r == nil {
		return nil, nil, &RedirectError{}
	}
	current, cursor := r.getStatus(), start.CloneVT()
	if cursor.Position.EqualVT(current.archive.checkpoint.GetCursor().GetPosition()) {
		cursor.Index = max(cursor.Index, current.archive.checkpointIndex)
	}
	builder := segmentBuilder{cursor: cursor, maxSize: maxSize, segment: &pb.ArchiveSegment{End: cursor.Position, Steps: buffer,
		StartProgress: start.Position.Progress, PreviousEraId: start.Position.EraId,
		StartKey: current.descriptor.StartKey, EndKey: start.EndKey}}
	if cursor.Index >= lastIndex {
		return builder.segment, cursor, nil
	}
	err := scanEntries(s.db, r.rangeID, cursor.Index+1, lastIndex+1, builder.addEntry)
	if pebble.IsCorruptionError(err) || err == nil && !builder.isFinished && cursor.Index < lastIndex {
		err = errors.Join(fmt.Errorf("%w: range %x lacks entry %d", ErrLogGap, r.rangeID, cursor.Index+1), err)
	}
	return builder.segment, cursor, err
}

// segmentBuilder converts entries to steps. It counts the progress exactly as apply does.
type segmentBuilder struct {
	// segment.End is cursor.Position.
	segment    *pb.ArchiveSegment
	cursor     *pb.ArchiveCursor
	maxSize    int
	isFinished bool
}

func (b *segmentBuilder) addEntry(entry *raftpb.Entry) (err error) {
	switch {
	case b.segment.RightRangeId != 0 || len(b.segment.Steps) > 0 && len(b.segment.Steps)+len(entry.Data) > b.maxSize:
		b.isFinished = true
	case !isControlEntry(entry):
		if len(entry.Data) > 0 {
			input := packed.Decoder{Data: entry.Data[1:]}
			input.ReadVarint() // The proposal ID.
			b.addStep(input.Data)
		}
	case isHistoryEntry(entry):
		err = b.addHistoryChange(entry)
	case !isChecksumEntry(entry) && !isCheckpointEntry(entry):
		err = b.addControl(entry)
	}
	if b.isFinished {
		return engine.ErrStopScan
	}
	b.cursor.Index = entry.GetIndex()
	return err
}

func (b *segmentBuilder) addStep(commands []byte) {
	b.segment.Steps = packed.AppendField(b.segment.Steps, commands)
	b.cursor.Position.Progress++
}

func (b *segmentBuilder) addHistoryChange(entry *raftpb.Entry) error {
	change, end := &pb.HistoryChange{}, b.cursor.Position
	if err := historySchema.DecodeCommand(entry.Data[1:], change); err != nil || change.EraId == 0 {
		return err
	}
	if b.isFinished = len(b.segment.Steps) > 0 || end.EraId != b.segment.PreviousEraId; b.isFinished {
		return nil
	}
	if change.Epoch > end.Epoch {
		return fmt.Errorf("%w: range %x has begun epoch %d", ErrLogGap, end.RangeId, change.Epoch)
	}
	if end.EraId = change.EraId; len(change.Command) > 0 {
		b.segment.EraCommands = packed.AppendField(packed.AppendField(nil, change.CommandKey), change.Command)
	}
	return nil
}

func (b *segmentBuilder) addControl(entry *raftpb.Entry) error {
	control, err := decodeControl(entry)
	if err != nil || control.Generation != b.cursor.Generation || control.Record == nil {
		return err
	}
	b.addStep(nil)
	changed := control.Record.Range
	if b.cursor.Generation = changed.Generation; entry.GetType() == raftpb.EntryNormal {
		b.segment.SplitKey, b.segment.RightRangeId, b.cursor.EndKey = changed.StartKey, changed.RangeId, changed.StartKey
	}
	return nil
}

// ExportSnapshot passes the records of a range that the store leads to write, in key order and in chunks that are valid during
// the call. It returns their manifest, without time and pieces. The store cannot close meanwhile.
func (s *Store) ExportSnapshot(rangeID uint64, write func(base *pb.ArchiveBase, records []byte) error) (base *pb.ArchiveBase, err error) {
	if err := s.beginUse(); err != nil {
		return nil, err
	}
	defer s.endUse()
	var view *pebble.EventuallyFileOnlySnapshot
	if r := s.registry.findByID(rangeID); r != nil {
		r.mutex.Lock()
		if !r.isStopped && r.isLeader() && r.isServing() {
			base = &pb.ArchiveBase{Range: r.record.Range, Progress: r.applied.Progress, MachineState: r.applied.MachineState,
				History: &pb.History{Epoch: r.applied.History.GetEpoch(), Eras: r.applied.History.GetEras(), Loss: r.applied.History.GetLoss()}}
			view = s.db.NewEventuallyFileOnlySnapshot(getColumnBounds(r.span))
		}
		r.mutex.Unlock()
	}
	if view == nil {
		return nil, &RedirectError{}
	}
	var chunk []byte
	for bounds := getColumnBounds(getSpan(base.Range)); len(bounds) > 0 && err == nil; {
		if chunk, bounds, err = readSnapshotChunk(view, chunk[:0], bounds); err == nil && len(chunk) > 0 {
			err = write(base, chunk)
		}
	}
	return base, errors.Join(err, view.Close())
}
