package archive

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/archivestore"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
)

// prefetchCount is the number of blobs that one restoration reads or holds at a time.
const prefetchCount = 4

// RangeBuilder is the part of *replica.RangeBuilder that receives a state.
type RangeBuilder interface {
	BeginBase(span keys.Span, machineState []byte) error
	PutRecord(key, value []byte) error
	ApplySteps(steps [][]byte, splitKey keys.RangeKey) error
}

// HasPosition reports whether a base and segments lead to position.
func (c *Cover) HasPosition(position Position) bool { return c.states[position] != nil }

// RestoreState passes the base of position and the later steps to builder. After archivestore.ErrUnreadable, the next
// cover of the same Reader avoids the unreadable blob, and may still have the position.
func (c *Cover) RestoreState(ctx context.Context, position Position, builder RangeBuilder) error {
	var path []*State
	for state := c.states[position]; state != nil; state = state.previous {
		path = append(path, state)
	}
	if slices.Reverse(path); len(path) == 0 {
		return fmt.Errorf("no base leads to progress %d of range %x: %w", position.Progress, position.RangeID, archivestore.ErrUnreadable)
	}
	data, err := c.readBlob(ctx, path[0].blob)
	if err != nil {
		return err
	}
	base, _, err := decodeMessage(path[0].blob, data)
	if err != nil {
		return err
	}
	if err := builder.BeginBase(path[0].Span, base.MachineState); err != nil {
		return err
	}

	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(prefetchCount)
	isConsumed := make(chan struct{})
	close(isConsumed)
	// The blobs are read concurrently, and consumed in the order of the calls.
	startRead := func(name Name, consume func(data []byte) error) {
		previous, current := isConsumed, make(chan struct{})
		isConsumed = current
		reads.Go(func() error {
			data, err := c.readBlob(ctx, name)
			if err != nil {
				return err
			}
			select {
			case <-previous:
			case <-ctx.Done():
				return ctx.Err()
			}
			if err = consume(data); err == nil {
				close(current)
			}
			return err
		})
	}
	var records []byte
	for index := range base.Pieces {
		startRead(path[0].blob.MakePieceName(index), func(piece []byte) (err error) {
			if records, err = c.reader.codec.DecodePiece(records[:0], piece); err != nil {
				return err
			}
			return putRecords(records, builder)
		})
	}
	for _, state := range path[1:] {
		startRead(state.blob, func(data []byte) error { return c.replaySegment(state, data, builder) })
	}
	return reads.Wait()
}

func putRecords(records []byte, builder RangeBuilder) error {
	for input := (packed.Decoder{Data: records}); len(input.Data) > 0; {
		key, value := input.ReadField(), input.ReadField()
		if input.IsMalformed {
			return fmt.Errorf("a piece of %d bytes is malformed", len(records))
		}
		if err := builder.PutRecord(key, value); err != nil {
			return err
		}
	}
	return nil
}

// replaySegment advances builder from state.previous to state. data is the content of state.blob.
func (c *Cover) replaySegment(state *State, data []byte, builder RangeBuilder) error {
	_, tail, err := decodeMessage(state.blob, data)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(tail.Segments, func(segment *pb.ArchiveSegment) bool { return MakeLogName(segment) == state.segment })
	if index < 0 {
		return fmt.Errorf("archive blob %v lacks segment %v", state.blob, state.segment)
	}
	segment := tail.Segments[index]
	steps, err := c.reader.codec.DecodeSteps(segment)
	if err != nil {
		return err
	}
	if steps = steps[state.previous.Progress-segment.StartProgress:]; state.EraID != state.previous.EraID {
		steps = slices.Insert(steps, 0, segment.EraCommands)
	}
	return builder.ApplySteps(steps, segment.SplitKey)
}
