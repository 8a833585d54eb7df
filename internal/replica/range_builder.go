package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/engine"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/statemachine"
)

const (
	// A store that refuses a rebuilt replica is asked again, because it may be busy, registering its boot or behind a split.
	installRetryInterval       = 100 * time.Millisecond
	maxRefusedInstallCount     = 150
	maxUnreachableInstallCount = 3
)

// ErrUnusableSource means that the source of a rebuild is absent or damaged, or does not cover the span.
var ErrUnusableSource = errors.New("the source of the rebuild is unusable")

// RangeBuilder computes the records of a rebuilt range in a temporary Pebble instance. Its caller passes a base, with
// BeginBase and PutRecord, and then the later commands and splits in log order. The base may be wider than the range.
type RangeBuilder struct {
	ctx    context.Context
	store  *Store
	name   string
	engine *engine.Engine
	// target is the span of the rebuilt range, and span that of the source so far.
	target, span keys.Span
	machine      statemachine.Machine
	// tables holds the base until the first command or split.
	tables *engine.TableWriter
	batch  *pebble.Batch
	loss   *pb.RangeLoss
}

// RebuildRange builds a range from what load passes to the builder, and returns once every replica in record is durable.
// The generation of the descriptor is the range's epoch. A repeated call must load the same state. An error with a
// response means that some replicas may exist.
func (s *Store) RebuildRange(ctx context.Context, record *pb.RangeRecord, progress uint64, load func(*RangeBuilder) error,
) (_ *pb.RebuildResponse, err error) {
	if err := s.beginUse(); err != nil {
		return nil, err
	}
	defer s.endUse()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	if err := s.checkFence(record.Range); err != nil {
		return nil, err
	}
	b, err := s.openBuilder(ctx, getSpan(record.Range))
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, b.closeBuilder()) }()
	if err := load(b); err != nil {
		return nil, err
	}
	if err := b.narrowToTarget(); err != nil {
		return nil, err
	}
	response, err := b.measureRecords()
	if err != nil {
		return nil, err
	}
	applied := newInitialAppliedRecord(b.machine.EncodeState(), response.Size)
	// Without boots and eras, the range serves only after ResumeRange.
	applied.History, applied.Progress = &pb.History{Epoch: record.Range.Generation, Loss: b.loss}, progress
	var installs sync.WaitGroup
	failures := make([]error, len(record.Range.Replicas))
	for index, listed := range record.Range.Replicas {
		header := &pb.SnapshotHeader{Record: record, Applied: applied, ReplicaId: listed.ReplicaId, SenderTerm: initialTerm, OnlyIfMissing: true}
		installs.Go(func() { failures[index] = b.installReplica(listed, header) })
	}
	installs.Wait()
	response.Range = record.Range
	return response, errors.Join(s.checkFence(record.Range), errors.Join(failures...))
}

func (s *Store) checkFence(descriptor *pb.RangeDescriptor) error {
	if fence := s.fenced.findFence(descriptor); fence != nil {
		return object.NewError(object.Conflict, "range %x has been fenced by the recovery with epoch %x", descriptor.RangeId, fence.Epoch)
	}
	return nil
}

func (s *Store) openBuilder(ctx context.Context, target keys.Span) (b *RangeBuilder, err error) {
	b = &RangeBuilder{ctx: ctx, store: s, name: fmt.Sprintf("%016x", s.newID()), target: target}
	if b.engine, err = s.engine.OpenTemporary(b.name); err != nil {
		return nil, err
	}
	b.batch = b.engine.DB.NewIndexedBatch()
	return b, nil
}

func (b *RangeBuilder) closeBuilder() error {
	if b.tables != nil {
		b.tables.RemoveFiles()
	}
	return errors.Join(b.batch.Close(), b.engine.RemoveTemporary(b.name))
}

// BeginBase takes the span and the range state of the base.
func (b *RangeBuilder) BeginBase(span keys.Span, machineState []byte) error {
	b.tables = engine.NewTableWriter(b.engine, b.name, getColumnBounds(span))
	return b.resetMachine(span, machineState)
}

// PutRecord adds a record of the base. Keys must ascend.
func (b *RangeBuilder) PutRecord(key, value []byte) error {
	if err := b.ctx.Err(); err != nil {
		return err
	}
	return b.tables.PutRecord(key, value)
}

// GetMachineState returns the range state after the base and the steps so far.
func (b *RangeBuilder) GetMachineState() []byte { return b.machine.EncodeState() }

// SetLoss sets pb.History.Loss of the rebuilt range.
func (b *RangeBuilder) SetLoss(loss *pb.RangeLoss) { b.loss = loss }

func (b *RangeBuilder) resetMachine(span keys.Span, machineState []byte) (err error) {
	if !span.Contains(b.target.Start) || bytes.Compare(b.target.End, span.End) > 0 {
		return fmt.Errorf("%w: it has the keys from %v to %v, expected %v to %v", ErrUnusableSource,
			span.Start, span.End, b.target.Start, b.target.End)
	}
	b.span = span
	b.machine, err = b.store.options.NewMachine(span, machineState)
	return err
}

// ingestBase does nothing after the first call.
func (b *RangeBuilder) ingestBase() error {
	tables := b.tables
	if tables == nil {
		return b.ctx.Err()
	}
	b.tables = nil
	defer tables.RemoveFiles()
	if err := tables.FinishBounds(); err != nil {
		return err
	}
	return tables.IngestTables()
}

// ApplySteps applies steps and then, unless splitKey is empty, a split. A step is the keys and commands of one log entry,
// each with a varint length.
func (b *RangeBuilder) ApplySteps(steps [][]byte, splitKey keys.RangeKey) error {
	if err := b.ingestBase(); err != nil {
		return err
	}
	for _, commands := range steps {
		if err := b.applyCommands(commands); err != nil {
			return err
		}
	}
	if len(splitKey) == 0 {
		return nil
	}
	return b.applySplit(splitKey)
}

func (b *RangeBuilder) applyCommands(commands []byte) error {
	if len(commands) == 0 {
		return nil
	}
	for input := (packed.Decoder{Data: commands}); len(input.Data) > 0; {
		key, command := input.ReadField(), input.ReadField()
		if input.IsMalformed {
			return fmt.Errorf("%w: a log entry is malformed", ErrUnusableSource)
		}
		if b.span.Contains(key) {
			if _, err := b.machine.Apply(b.batch, key, command, false); err != nil {
				return err
			}
		}
	}
	if err := b.machine.FinishEntry(b.batch); err != nil || b.batch.Len() < maxApplyBatchSize {
		return err
	}
	return b.commitBatch()
}

func (b *RangeBuilder) commitBatch() error {
	err := errors.Join(b.batch.Commit(pebble.NoSync), b.batch.Close())
	b.batch = b.engine.DB.NewIndexedBatch()
	return errors.Join(err, b.machine.OptimizeRecords(b.engine.DB))
}

// applySplit continues with the side of a split that has the rebuilt range.
func (b *RangeBuilder) applySplit(splitKey keys.RangeKey) error {
	if err := b.machine.Split(b.batch, splitKey); err != nil {
		return err
	}
	side := keys.Span{Start: b.span.Start, End: splitKey}
	if !side.Contains(b.target.Start) {
		side = keys.Span{Start: splitKey, End: b.span.End}
	}
	if err := b.resetMachine(side, b.machine.EncodeState()); err != nil {
		return err
	}
	return b.commitBatch()
}

// narrowToTarget splits like a range, because records of any key can be pending under the first one.
func (b *RangeBuilder) narrowToTarget() error {
	if err := b.ingestBase(); err != nil {
		return err
	}
	for _, bound := range [...]keys.RangeKey{b.target.Start, b.target.End} {
		if isValidSplitKey(b.span, bound) {
			if err := b.applySplit(bound); err != nil {
				return err
			}
		}
	}
	return b.commitBatch()
}

// LoadFencedReplica passes the records of one of the store's fenced replicas to the builder, and the steps of its log
// before firstUncertainProgress.
func (b *RangeBuilder) LoadFencedReplica(storeID, rangeID, firstUncertainProgress uint64) error {
	s := b.store
	fenced, view := s.openFencedView(rangeID)
	if view != nil {
		defer view.Close()
	}
	if storeID != s.storeID || fenced == nil || fenced.Applied.IsDamaged {
		return fmt.Errorf("%w: %s has no intact fenced replica of range %x in store %x", ErrUnusableSource, s.options.Address, rangeID, storeID)
	}
	bounds, prefixSize := getFencedBounds(fenced)
	err := b.BeginBase(getSpan(fenced.Range), fenced.Applied.MachineState)
	if err == nil {
		err = scanBounds(view, bounds, func(key, value []byte) error { return b.PutRecord(key[prefixSize:], value) })
	}
	if err == nil {
		progress, hasEnded := fenced.Applied.Progress, false
		err = visitUnappliedSegments(view, fenced, func(segment *pb.ArchiveSegment) error {
			// The log of the right side of a split ends there too.
			if hasEnded || !b.span.Contains(fenced.Range.StartKey) {
				return nil
			}
			steps := [][]byte{segment.EraCommands}
			for input := (packed.Decoder{Data: segment.Steps}); len(input.Data) > 0; {
				if progress++; progress >= firstUncertainProgress {
					hasEnded = true
					return b.ApplySteps(steps, nil)
				}
				steps = append(steps, input.ReadField())
			}
			return b.ApplySteps(steps, segment.SplitKey)
		})
	}
	if engine.IsCorruption(err) {
		return fmt.Errorf("%w: %w", ErrUnusableSource, err)
	}
	return err
}

func (b *RangeBuilder) measureRecords() (*pb.RebuildResponse, error) {
	response := &pb.RebuildResponse{}
	return response, scanBounds(b.engine.DB, getColumnBounds(b.target), func(key, value []byte) error {
		response.RecordCount++
		if keys.Column(key[0]) == keys.ColumnVersion {
			response.VersionCount++
		}
		if !keys.Column(key[0]).IsTransient() {
			response.Size += int64(len(key) + len(value))
		}
		return b.ctx.Err()
	})
}

// installReplica sends the records as a snapshot without a rate limit.
func (b *RangeBuilder) installReplica(listed *pb.ReplicaDescriptor, header *pb.SnapshotHeader) error {
	descriptor, refusalCount, unreachableCount := header.Record.Range, 0, 0
	for {
		_, err := b.store.streamSnapshot(b.ctx, listed, header, b.engine.DB, math.MaxInt64)
		switch {
		case err == nil:
			return nil
		case errors.Is(err, rpc.ErrUnreachable):
			unreachableCount++
		case !errors.Is(err, object.SlowDown):
			refusalCount++
		}
		if refusalCount == maxRefusedInstallCount || unreachableCount == maxUnreachableInstallCount || b.store.IsFenced(descriptor) ||
			clock.WaitForDuration(b.ctx, installRetryInterval) != nil {
			return object.NewError(object.ServiceUnavailable, "install range %x on %s: %v", descriptor.RangeId, listed.Address, err)
		}
	}
}
