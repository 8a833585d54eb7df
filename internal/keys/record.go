package keys

import (
	"bytes"
	"fmt"
)

// Column is the first byte of a record key. Bytes below FirstColumn prefix a store's local records.
type Column byte

// The replicated columns. Their values are part of the on-disk format.
const (
	ColumnSystem Column = 0x10 + iota
	ColumnVolume
	ColumnBucket
	ColumnLive
	ColumnVersion
	ColumnUpload
	ColumnPart
	ColumnToken
	ColumnETag
	ColumnGarbage
	ColumnPartLog
	ColumnUsage
	ColumnUsageLog
	ColumnShare
	ColumnTrace

	ColumnDelegation Column = 0x1f
	ColumnOutbox     Column = 0x21
	ColumnCopy       Column = 0x22
	ColumnFeed       Column = 0x25
	ColumnInbox      Column = 0x26
	ColumnDiverged   Column = 0x27
	ColumnAlias      Column = 0x28

	FirstColumn = ColumnSystem
	LastColumn  = ColumnAlias
)

// IsTransient reports whether the records of c soon move to another column. They have a bounded size and the range's
// first key, so they count toward neither the size of a range nor its split key.
func (c Column) IsTransient() bool { return c == ColumnPartLog || c == ColumnUsageLog }

// A zero byte is followed by escapedZero inside a range key, and by terminator at its end.
const (
	terminator  = 0x01
	escapedZero = 0xff
)

// GetColumns returns the columns in which the space has records, in key order.
func (s Space) GetColumns() []Column {
	switch s {
	case SpaceSystem:
		return []Column{ColumnSystem}
	case SpaceVolume:
		return []Column{ColumnVolume}
	default:
		return []Column{
			ColumnBucket, ColumnLive, ColumnVersion, ColumnUpload, ColumnPart, ColumnToken, ColumnETag, ColumnGarbage, ColumnPartLog,
			ColumnUsage, ColumnUsageLog, ColumnShare, ColumnTrace, ColumnDelegation,
			ColumnOutbox, ColumnCopy, ColumnFeed, ColumnInbox, ColumnDiverged,
			ColumnAlias,
		}
	}
}

// AppendRecordKey appends the prefix that all records of key in column share. It is also the
// inclusive lower bound of the records of key and of every greater key.
func AppendRecordKey(destination []byte, column Column, key RangeKey) []byte {
	destination = append(destination, byte(column))
	for {
		index := bytes.IndexByte(key, 0)
		if index < 0 {
			return append(append(destination, key...), 0, terminator)
		}
		destination = append(append(destination, key[:index+1]...), escapedZero)
		key = key[index+1:]
	}
}

// ParseRecordKey appends the range key of recordKey to destination. suffix aliases recordKey.
func ParseRecordKey(destination RangeKey, recordKey []byte) (key RangeKey, suffix []byte, err error) {
	remainder := recordKey[min(1, len(recordKey)):]
	for {
		index := bytes.IndexByte(remainder, 0)
		if index < 0 || index+1 == len(remainder) {
			return nil, nil, fmt.Errorf("record key %x has no terminator", recordKey)
		}
		switch remainder[index+1] {
		case terminator:
			return append(destination, remainder[:index]...), remainder[index+2:], nil
		case escapedZero:
			destination, remainder = append(destination, remainder[:index+1]...), remainder[index+2:]
		default:
			return nil, nil, fmt.Errorf("record key %x has invalid escape byte %#x", recordKey, remainder[index+1])
		}
	}
}

// GetBounds returns the inclusive lower and exclusive upper record key of s in column.
func (s Span) GetBounds(column Column) (lower, upper []byte) {
	return AppendRecordKey(nil, column, s.Start), AppendRecordKey(nil, column, s.End)
}
