// Package objectstatetest runs object ranges on one Pebble instance without Raft, for tests.
package objectstatetest

import (
	"bytes"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/engine"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// Store holds ranges that cover the object key space. It is safe for concurrent use.
type Store struct {
	DB        *pebble.DB
	t         testing.TB
	directory string
	fs        vfs.FS
	// applyMutex serializes the calls of all Machines.
	applyMutex sync.Mutex
	// mutex guards ranges and their states.
	mutex  sync.Mutex
	ranges []*objectRange
}

type objectRange struct {
	span    keys.Span
	state   []byte
	machine statemachine.Machine
}

// Request is an encoded command and its key.
type Request struct {
	Key     keys.RangeKey
	Command []byte
}

// NewRequest encodes command.
func NewRequest(t testing.TB, key keys.RangeKey, command *pb.Command) Request {
	encoded, err := clusterversion.EncodeCommand(command, clusterversion.Version2)
	require.NoError(t, err)
	return Request{Key: key, Command: encoded}
}

// NewStore returns a store in memory with one range.
func NewStore(t testing.TB) *Store { return newStore(t, vfs.NewMem(), "") }

// NewDiskStore is NewStore in a temporary directory.
func NewDiskStore(t testing.TB) *Store { return newStore(t, vfs.Default, t.TempDir()) }

func newStore(t testing.TB, fs vfs.FS, directory string) *Store {
	s := &Store{t: t, fs: fs, directory: directory}
	s.openDB()
	t.Cleanup(func() { require.NoError(t, s.DB.Close()) })
	s.ranges = []*objectRange{s.newRange(keys.SpaceObject.GetSpan(), nil)}
	return s
}

type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

func (s *Store) openDB() {
	options := &pebble.Options{CacheSize: 256 << 20, FS: s.fs, Logger: silentLogger{pebble.DefaultLogger}}
	if s.directory != "" {
		options.MemTableSize = 64 << 20
		options.L0StopWritesThreshold = 200
		options.CompactionConcurrencyRange = func() (lower, upper int) { return 1, 4 }
	}
	engine.SetTableOptions(options)
	var err error
	s.DB, err = pebble.Open(s.directory, options)
	require.NoError(s.t, err)
}

func (s *Store) newRange(span keys.Span, state []byte) *objectRange {
	machine, err := objectstate.NewMachine(span, state)
	require.NoError(s.t, err)
	return &objectRange{span: span, state: state, machine: machine}
}

func (s *Store) findRange(key keys.RangeKey) (index int, found *objectRange) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, _ = slices.BinarySearchFunc(s.ranges, key, func(r *objectRange, key keys.RangeKey) int {
		if bytes.Compare(r.span.End, key) <= 0 {
			return -1
		}
		return 1
	})
	return index, s.ranges[index]
}

// ListSpans returns the spans of the ranges in key order.
func (s *Store) ListSpans() (spans []keys.Span) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, r := range s.ranges {
		spans = append(spans, r.span)
	}
	return spans
}

// ApplyBatch applies requests in one Pebble batch and one entry per range, and returns their encoded outcomes.
func (s *Store) ApplyBatch(requests ...Request) [][]byte {
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	batch := s.DB.NewIndexedBatch()
	results := make([][]byte, len(requests))
	var changed []*objectRange
	for index, request := range requests {
		_, r := s.findRange(request.Key)
		var err error
		if results[index], err = r.machine.Apply(batch, request.Key, request.Command, true); err != nil {
			s.t.Fatal(err)
		}
		if !slices.Contains(changed, r) {
			changed = append(changed, r)
		}
	}
	for _, r := range changed {
		require.NoError(s.t, r.machine.FinishEntry(batch))
	}
	// The benchmarks, which use a disk, measure only the machine.
	isChecked := s.directory == ""
	if isChecked {
		s.assertWritesInRanges(batch, changed)
	}
	s.commitBatch(batch)
	for _, r := range changed {
		s.mutex.Lock()
		previous, next := r.state, r.machine.EncodeState()
		r.state = next
		s.mutex.Unlock()
		if isChecked {
			s.assertMonotonicState(previous, next)
		}
		require.NoError(s.t, r.machine.OptimizeRecords(s.DB))
	}
	return results
}

func (s *Store) commitBatch(batch *pebble.Batch) {
	require.NoError(s.t, batch.Commit(pebble.NoSync))
	require.NoError(s.t, batch.Close())
}

// ApplyRequest applies one request.
func (s *Store) ApplyRequest(request Request) *pb.Outcome {
	outcome := &pb.Outcome{}
	require.NoError(s.t, outcome.UnmarshalVT(s.ApplyBatch(request)[0]))
	return outcome
}

// ApplyCommand applies one command.
func (s *Store) ApplyCommand(key keys.RangeKey, command *pb.Command) *pb.Outcome {
	return s.ApplyRequest(NewRequest(s.t, key, command))
}

// ConfigureBucket writes config to the ranges of the bucket in key order, up to the first rejection.
func (s *Store) ConfigureBucket(bucketID uint64, config *pb.BucketConfig) *pb.Error {
	span := keys.GetBucketSpan(bucketID)
	for key := span.Start; span.Contains(key); {
		outcome := s.ApplyCommand(key, &pb.Command{Operation: &pb.Command_ConfigureBucket{ConfigureBucket: config}})
		if outcome.Error != nil {
			return outcome.Error
		}
		key = outcome.RangeEndKey
	}
	return nil
}

// SplitRange makes key the start of a range.
func (s *Store) SplitRange(key keys.RangeKey) {
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	index, r := s.findRange(key)
	if bytes.Equal(key, r.span.Start) {
		return
	}
	batch := s.DB.NewIndexedBatch()
	require.NoError(s.t, r.machine.Split(batch, key))
	s.commitBatch(batch)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.ranges = slices.Replace(s.ranges, index, index+1,
		s.newRange(keys.Span{Start: r.span.Start, End: key}, r.state), s.newRange(keys.Span{Start: key, End: r.span.End}, r.state))
}

// WriteOutPartLogs moves the buffered parts of every range to their packs, as a split does.
func (s *Store) WriteOutPartLogs() {
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	batch := s.DB.NewIndexedBatch()
	for _, r := range s.ranges {
		require.NoError(s.t, r.machine.Split(batch, nil))
	}
	s.commitBatch(batch)
}

// RecreateMachines drops everything that the Machines hold in memory.
func (s *Store) RecreateMachines() {
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, r := range s.ranges {
		s.ranges[index] = s.newRange(r.span, r.state)
	}
}

// RestartStore reopens the database with an empty block cache. No other call may be in progress.
func (s *Store) RestartStore() {
	require.NoError(s.t, s.DB.Close())
	s.openDB()
	s.RecreateMachines()
}

// ReadLocal returns a view of the range that contains key. The caller closes its iterator.
func (s *Store) ReadLocal(key keys.RangeKey) (statemachine.View, error) {
	_, r := s.findRange(key)
	s.mutex.Lock()
	view := statemachine.View{Span: r.span, State: r.state}
	s.mutex.Unlock()
	var err error
	view.Iterator, err = s.DB.NewIter(nil)
	return view, err
}

// ReadRange calls read with a view of the range that contains key.
func (s *Store) ReadRange(key keys.RangeKey, read func(statemachine.View) error) {
	view, err := s.ReadLocal(key)
	require.NoError(s.t, err)
	require.NoError(s.t, read(view))
	require.NoError(s.t, view.Iterator.Close())
}

// RunQuery answers one query.
func (s *Store) RunQuery(key keys.RangeKey, query *pb.Query) *pb.QueryResult {
	encoded, err := query.MarshalVT()
	require.NoError(s.t, err)
	s.ReadRange(key, func(view statemachine.View) (err error) {
		encoded, err = objectstate.RunQuery(view, key, encoded)
		return err
	})
	result := &pb.QueryResult{}
	require.NoError(s.t, result.UnmarshalVT(encoded))
	return result
}

// ListPage fills one page from key across ranges, as a gateway does.
func (s *Store) ListPage(key keys.RangeKey, request *pb.List) (entries []*pb.ListEntry, failure *pb.Error) {
	for request = request.CloneVT(); len(key) > 0; request.AfterVersion, request.AfterUploadId = nil, nil {
		result := s.RunQuery(key, &pb.Query{Operation: &pb.Query_List{List: request}})
		if result.Error != nil {
			return nil, result.Error
		}
		entries, key = append(entries, result.List.Entries...), result.List.NextKey
		request.Limit -= uint32(len(result.List.Entries))
	}
	return entries, nil
}

// CountRecords returns the number of records in a column.
func (s *Store) CountRecords(column keys.Column) int { return len(s.DumpRecords(column)) }

// DumpRecords returns the records of the columns by record key.
func (s *Store) DumpRecords(columns ...keys.Column) map[string]string {
	view, err := s.ReadLocal(keys.SpaceObject.GetSpan().Start)
	require.NoError(s.t, err)
	view.Span = keys.SpaceObject.GetSpan()
	return DumpView(s.t, view, columns...)
}

// DumpView returns the records of view in the columns by record key, and closes view.
func DumpView(t testing.TB, view statemachine.View, columns ...keys.Column) map[string]string {
	records := map[string]string{}
	for _, column := range columns {
		view.Iterator.SetBounds(view.Span.GetBounds(column))
		for isValid := view.Iterator.First(); isValid; isValid = view.Iterator.Next() {
			records[string(view.Iterator.Key())] = string(view.Iterator.Value())
		}
	}
	require.NoError(t, view.Iterator.Close())
	return records
}
