package replica

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/engine"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// appendMachine is a state machine with one list per key. A command appends itself to the list and
// returns the new length, so any lost, repeated or reordered command is visible.
type appendMachine struct {
	span keys.Span
	// commandCount is the range state.
	commandCount uint64
	// onApply, if set, observes each command.
	onApply func(key keys.RangeKey, length uint64, command []byte)
	// onSplit, if set, writes the records of a split.
	onSplit func(batch *pebble.Batch, splitKey keys.RangeKey) error
}

func newAppendMachine(span keys.Span, state []byte) (statemachine.Machine, error) {
	commandCount, _ := binary.Uvarint(state)
	return &appendMachine{span: span, commandCount: commandCount}, nil
}

func (m *appendMachine) Apply(batch *pebble.Batch, key keys.RangeKey, command []byte, _ bool) ([]byte, error) {
	if !m.span.Contains(key) {
		return nil, fmt.Errorf("key %v is outside the span", key)
	}
	lengthKey, length := keys.AppendRecordKey(nil, keys.ColumnLive, key), uint64(1)
	if value, closer, err := batch.Get(lengthKey); err == nil {
		length += binary.BigEndian.Uint64(value)
		closer.Close()
	} else if !errors.Is(err, pebble.ErrNotFound) {
		return nil, err
	}
	m.commandCount++
	if m.onApply != nil {
		m.onApply(key, length, command)
	}
	result := binary.BigEndian.AppendUint64(nil, length)
	return result, errors.Join(batch.Set(lengthKey, result, nil), batch.Set(append(keys.AppendRecordKey(nil, keys.ColumnVersion, key), result...), command, nil))
}

func (*appendMachine) FinishEntry(*pebble.Batch) error { return nil }

func (m *appendMachine) EncodeState() []byte { return binary.AppendUvarint(nil, m.commandCount) }

func (m *appendMachine) Split(batch *pebble.Batch, splitKey keys.RangeKey) error {
	if m.onSplit == nil {
		return nil
	}
	return m.onSplit(batch, splitKey)
}

func (*appendMachine) OptimizeRecords(*pebble.DB) error { return nil }

// readListLength closes the view.
func readListLength(view statemachine.View, key keys.RangeKey) (length uint64, err error) {
	lengthKey := keys.AppendRecordKey(nil, keys.ColumnLive, key)
	if view.Iterator.SeekGE(lengthKey) && string(view.Iterator.Key()) == string(lengthKey) {
		length = binary.BigEndian.Uint64(view.Iterator.Value())
	}
	if !view.Span.Contains(key) {
		err = fmt.Errorf("the view does not contain key %v", key)
	}
	return length, errors.Join(err, view.Iterator.Close())
}

func makeTestKey(index int) keys.RangeKey {
	return keys.MakeObjectKey(1, fmt.Sprintf("key-%06d", index))
}

const testClusterID = 77

// makeTestPlan divides the object space at the test keys keysPerRange, 2 * keysPerRange, and so on.
func makeTestPlan(stores []*Store, rangeCount, keysPerRange int) *pb.BootstrapPlan {
	plan, span := &pb.BootstrapPlan{ClusterId: testClusterID}, keys.SpaceObject.GetSpan()
	for index := range rangeCount {
		descriptor := &pb.RangeDescriptor{RangeId: uint64(index + 1), Generation: 1, StartKey: span.Start, EndKey: span.End, Replicas: makeVoters(stores...)}
		if index > 0 {
			descriptor.StartKey = makeTestKey(index * keysPerRange)
		}
		if index < rangeCount-1 {
			descriptor.EndKey = makeTestKey((index + 1) * keysPerRange)
		}
		plan.Ranges = append(plan.Ranges, descriptor)
	}
	return plan
}

func makeVoters(stores ...*Store) (voters []*pb.ReplicaDescriptor) {
	for index, s := range stores {
		voters = append(voters, &pb.ReplicaDescriptor{ReplicaId: uint64(index + 1), StoreId: s.storeID, Address: s.options.Address})
	}
	return voters
}

// dumpRecords returns the replicated records of span.
func dumpRecords(s *Store, span keys.Span) (map[string]string, error) {
	records := map[string]string{}
	for _, bound := range getColumnBounds(span) {
		err := engine.ScanRecords(s.db, bound.Start, bound.End, func(key, value []byte) error {
			records[string(key)] = string(value)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return records, nil
}
