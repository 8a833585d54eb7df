package archive

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/archivestore"
	"github.com/rangestore/rangestore/internal/archivestore/archivetest"
	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
)

// testBlob is a base, a log or a tail without steps or records. A span is two letters.
type testBlob struct {
	name    Name
	message interface{ MarshalVT() ([]byte, error) }
	// isDegraded makes listings report a missing shard.
	isDegraded bool
}

func makeTestBase(span string, position Position, writerID uint64, eras ...*pb.Era) testBlob {
	base := &pb.ArchiveBase{Range: &pb.RangeDescriptor{RangeId: position.RangeID, StartKey: []byte(span[:1]), EndKey: []byte(span[1:])},
		History: &pb.History{Epoch: position.Epoch, Eras: append([]*pb.Era{{Id: 1}}, eras...)}, Progress: position.Progress}
	return testBlob{name: MakeBaseName(base, writerID), message: base}
}

func makeTestLog(span string, previousEraID, startProgress uint64, end Position) testBlob {
	segment := &pb.ArchiveSegment{
		End:           &pb.ArchivePosition{RangeId: end.RangeID, Epoch: end.Epoch, EraId: end.EraID, Progress: end.Progress},
		PreviousEraId: previousEraID, StartProgress: startProgress, StartKey: []byte(span[:1]), EndKey: []byte(span[1:])}
	return testBlob{name: MakeLogName(segment), message: segment}
}

func (b testBlob) convertToTail() testBlob {
	return testBlob{name: Name{Kind: KindTail}, message: &pb.ArchiveTail{Segments: []*pb.ArchiveSegment{b.message.(*pb.ArchiveSegment)}}}
}

func (b testBlob) markDegraded() testBlob {
	b.isDegraded = true
	return b
}

func TestCollectorDeletesOnlySupersededBlobs(t *testing.T) {
	makeBase := func(span string, rangeID, progress uint64) testBlob {
		return makeTestBase(span, Position{rangeID, 0, 1, progress}, 1)
	}
	makeLog := func(start, end uint64) testBlob { return makeTestLog("az", 1, start, Position{1, 0, 1, end}) }
	makeLaterBase := func(eraStart uint64) testBlob {
		return makeTestBase("az", Position{1, 0, 2, 90}, 1, &pb.Era{Id: 2, StartProgress: eraStart})
	}
	first, eraStart := makeBase("az", 1, 10), makeTestLog("az", 1, 20, Position{1, 0, 3, 20})
	for name, test := range map[string]struct{ kept, deleted []testBlob }{
		"later base":    {[]testBlob{makeBase("az", 1, 20), makeLog(15, 25)}, []testBlob{first, makeLog(10, 20)}},
		"degraded base": {[]testBlob{first, makeLog(10, 20), makeBase("az", 1, 20).markDegraded()}, nil},
		"repeated base": {[]testBlob{makeTestBase("az", first.name.Position, 2)}, []testBlob{first}},
		"only left side": {[]testBlob{first, makeLog(10, 20), makeBase("am", 1, 30)},
			[]testBlob{makeTestLog("am", 1, 20, Position{1, 0, 1, 30})}},
		"both sides":     {[]testBlob{makeBase("am", 1, 30), makeBase("mz", 2, 20)}, []testBlob{first, makeLog(10, 20)}},
		"partly rebuilt": {[]testBlob{first, makeLog(10, 20), makeTestBase("am", Position{3, 1, 1, 5}, 1)}, nil},
		"wholly rebuilt": {[]testBlob{makeTestBase("az", Position{3, 1, 1, 5}, 1)},
			[]testBlob{first, makeLog(10, 20), makeBase("mz", 2, 20)}},
		"continued era": {[]testBlob{makeLaterBase(20)}, []testBlob{first, makeLog(10, 20), eraStart}},
		"eras without steps": {[]testBlob{makeTestBase("az", Position{1, 0, 4, 20}, 1, &pb.Era{Id: 4, StartProgress: 20})},
			[]testBlob{makeTestBase("az", eraStart.name.Position, 2, &pb.Era{Id: 3, StartProgress: 20}), eraStart,
				makeTestLog("az", 3, 20, Position{1, 0, 4, 20})}},
		"rolled back":     {[]testBlob{makeLaterBase(15), makeLog(10, 20), makeBase("az", 1, 18), eraStart}, nil},
		"newer branch":    {[]testBlob{makeBase("az", 1, 100), makeLaterBase(15), eraStart}, nil},
		"merged log":      {[]testBlob{makeLog(10, 30), makeLog(25, 35)}, []testBlob{makeLog(10, 20), makeLog(20, 30)}},
		"degraded log":    {[]testBlob{makeLog(10, 30).markDegraded(), makeLog(10, 20), makeLog(20, 30).convertToTail()}, nil},
		"tail in logs":    {[]testBlob{first, makeLog(10, 20), makeLog(20, 30)}, []testBlob{makeLog(5, 25).convertToTail()}},
		"tail across gap": {[]testBlob{first, makeLog(10, 19), makeLog(20, 30), makeLog(5, 25).convertToTail()}, nil},
		"tail with era": {[]testBlob{first, makeLog(10, 20), makeTestLog("az", 3, 20, Position{1, 0, 3, 30}),
			eraStart.convertToTail()}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			store, written := &archivetest.Store{}, slices.Concat(test.kept, test.deleted)
			c := newCollector(NewWriter(Options{Blobs: store, Logger: slog.New(slog.DiscardHandler)}))
			for _, blob := range written {
				require.NoError(t, c.writeMessage(t.Context(), blob.name, blob.message))
			}
			listBlobs := func() archivestore.Listing {
				listing, err := store.ListBlobs(t.Context())
				require.NoError(t, err)
				for _, blob := range test.kept {
					index := slices.IndexFunc(listing.Blobs, func(listed archivestore.ListedBlob) bool { return listed.Name == blob.name.String() })
					require.GreaterOrEqual(t, index, 0, "%v is deleted", blob.name)
					listing.Blobs[index].IsFullyStored = !blob.isDegraded
				}
				return listing
			}
			runPass := func() {
				_, err := c.processScan(t.Context(), archivetest.MakeScan(listBlobs()), nil)
				require.NoError(t, err)
			}
			runPass()
			require.Len(t, listBlobs().Blobs, len(written), "the first pass deletes nothing")
			for range 5 {
				runPass()
			}
			require.Len(t, listBlobs().Blobs, len(test.kept))
		})
	}
}

func TestMergeOfOverlappingLogsHasEachStepOnce(t *testing.T) {
	store := &archivetest.Store{}
	c := newCollector(NewWriter(Options{Blobs: store}))
	expected := [][]byte{{0}}
	for start := range uint64(mergeCount) {
		log := makeTestLog("az", 1, start, Position{1, 0, 1, start + 2})
		expected = append(expected, []byte{byte(start + 1)})
		fields := packed.AppendField(packed.AppendField(nil, expected[start]), expected[start+1])
		log.message.(*pb.ArchiveSegment).Steps = c.codec.CompressFields(fields)
		require.NoError(t, c.writeMessage(t.Context(), log.name, log.message))
	}
	for range 3 {
		_, err := c.runPass(t.Context(), nil)
		require.NoError(t, err)
	}
	restored := restoreArchive(t.Context(), t, c.codec, store)
	require.Len(t, restored.segments, 1)
	steps, err := c.codec.DecodeSteps(restored.segments[0])
	require.NoError(t, err)
	require.Equal(t, expected, steps)
}
