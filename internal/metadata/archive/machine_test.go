package archive

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// digestMachine keeps one record per key: the count and a digest of its commands, so any lost, repeated or reordered command
// is visible. Its range state counts the entries and splits.
type digestMachine struct {
	history    *recordHistory
	entryCount uint64
}

// recordHistory has every value of each record, with the range state before its entry.
type recordHistory struct {
	mutex  sync.Mutex
	values map[string][]recordValue
}

type recordValue struct {
	entryCount uint64
	value      string
}

func (h *recordHistory) newMachine(_ keys.Span, state []byte) (statemachine.Machine, error) {
	entryCount, _ := binary.Uvarint(state)
	return &digestMachine{h, entryCount}, nil
}

// getRecords returns the records that span had at a range state.
func (h *recordHistory) getRecords(span keys.Span, entryCount uint64) map[string]string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	records := map[string]string{}
	for key, values := range h.values {
		for _, v := range values {
			if span.Contains(keys.RangeKey(key)) && v.entryCount < entryCount {
				records[key] = v.value
			}
		}
	}
	return records
}

func getCommandCount(value string) uint64 {
	count, _ := binary.Uvarint([]byte(value))
	return count
}

func computeValue(previous string, command []byte) string {
	digest := sha256.Sum256(slices.Concat([]byte(previous), command))
	return string(append(binary.AppendUvarint(nil, getCommandCount(previous)+1), digest[:]...))
}

func (m *digestMachine) Apply(batch *pebble.Batch, key keys.RangeKey, command []byte, _ bool) ([]byte, error) {
	recordKey := keys.AppendRecordKey(nil, key.GetSpace().GetColumns()[0], key)
	previous, closer, err := batch.Get(recordKey)
	if err == nil {
		defer closer.Close()
	} else if !errors.Is(err, pebble.ErrNotFound) {
		return nil, err
	}
	value := computeValue(string(previous), command)
	m.history.mutex.Lock()
	defer m.history.mutex.Unlock()
	if values := m.history.values[string(key)]; uint64(len(values)) < getCommandCount(value) {
		m.history.values[string(key)] = append(values, recordValue{m.entryCount, value})
	}
	return []byte(value), batch.Set(recordKey, []byte(value), nil)
}

func (m *digestMachine) FinishEntry(*pebble.Batch) error {
	m.entryCount++
	return nil
}

func (m *digestMachine) Split(batch *pebble.Batch, _ keys.RangeKey) error {
	return m.FinishEntry(batch)
}

func (m *digestMachine) EncodeState() []byte { return binary.AppendUvarint(nil, m.entryCount) }

func (*digestMachine) OptimizeRecords(*pebble.DB) error { return nil }
