// Package statemachine is the contract between Raft replication and the state that it replicates.
//
// The replicated state of a range is its records in every column of its key space (package keys),
// plus one opaque range state of a few bytes. Snapshots, sizes and split points are derived from
// those alone.
package statemachine

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/rangestore/rangestore/internal/keys"
)

// Factory creates the Machine of a replica: at startup, after a snapshot, and for both sides after
// a split has been committed. state is empty for a new cluster. It must be cheap and do no I/O.
type Factory func(span keys.Span, state []byte) (Machine, error)

// Machine applies committed commands to one range. Its methods are never called concurrently. It
// may cache records, because it is their only writer. An error that wraps Pebble's corruption error
// suspends the replica, any other is fatal to the store, and a rejected command is a result.
type Machine interface {
	// Apply executes a command for key, which is inside the span, deterministically. batch is
	// indexed, and holds the writes of earlier commands that are not committed yet. Apply may retain
	// neither key nor command. If needsResult is false, nobody waits and it may return nil.
	Apply(batch *pebble.Batch, key keys.RangeKey, command []byte, needsResult bool) (result []byte, err error)

	// FinishEntry follows the commands of each log entry, and precedes the commit of their batch. It
	// may write what they have deferred: unlike batches, entries are the same on every replica.
	FinishEntry(batch *pebble.Batch) error

	// EncodeState returns the range state, which is stored with each batch.
	EncodeState() []byte

	// Split writes what either side needs to batch. Both sides inherit the range state. The
	// Machine is discarded afterward.
	Split(batch *pebble.Batch, splitKey keys.RangeKey) error

	// OptimizeRecords is called after each batch has been committed. It may rewrite the range's records
	// in db without changing their logical content, and must be cheap when there is nothing to do.
	OptimizeRecords(db *pebble.DB) error
}

// View is a consistent state of one range. Its holder closes Iterator.
type View struct {
	// Iterator has no bounds at first. Only records inside Span are valid.
	Iterator *pebble.Iterator
	Span     keys.Span
	// State is a range state that is not newer than the records of Iterator.
	State []byte
	// AppliedIndex, unless it is 0, is the log index of both the records and State.
	AppliedIndex uint64
}
