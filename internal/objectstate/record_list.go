package objectstate

import "github.com/cockroachdb/pebble/v2"

// recordList holds copies of records in one buffer.
type recordList struct {
	data []byte
	ends []recordEnds
}

// recordEnds are offsets in recordList.data.
type recordEnds struct{ key, value int }

func (l *recordList) addRecord(recordKey, value []byte) {
	l.data = append(append(l.data, recordKey...), value...)
	l.ends = append(l.ends, recordEnds{key: len(l.data) - len(value), value: len(l.data)})
}

func (l *recordList) getCount() int { return len(l.ends) }

// truncateRecords keeps the first count records.
func (l *recordList) truncateRecords(count int) {
	size := 0
	if count > 0 {
		size = l.ends[count-1].value
	}
	l.data, l.ends = l.data[:size], l.ends[:count]
}

func (l *recordList) iterateRecords(yield func(recordKey, value []byte) bool) {
	start := 0
	for _, end := range l.ends {
		if !yield(l.data[start:end.key:end.key], l.data[end.key:end.value:end.value]) {
			return
		}
		start = end.value
	}
}

// replaceSpan makes records the only content between two record keys, under one range tombstone.
func replaceSpan(batch *pebble.Batch, start, end []byte, records *recordList) error {
	if err := batch.DeleteRange(start, end, nil); err != nil {
		return err
	}
	for recordKey, value := range records.iterateRecords {
		if err := batch.Set(recordKey, value, nil); err != nil {
			return err
		}
	}
	return nil
}
