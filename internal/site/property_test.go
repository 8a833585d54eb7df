package site_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

var seedCount = flag.Int("seeds", 12, "number of seeds of TestSecondaryIsAlwaysAtACut")

var (
	objectKeys     = []string{"a", "a\x00", "b", "c/1", "c/2", "d"}
	errOutcomeLost = errors.New("the outcome of the command is lost")
)

// primaryWriter sends random commands to a primary, and ignores their rejections.
type primaryWriter struct {
	*testSource
	random *rand.Rand
}

func (w primaryWriter) chooseKey() string { return objectKeys[w.random.IntN(len(objectKeys))] }

// chooseVersion returns nil if the bucket is empty.
func (w primaryWriter) chooseVersion() *pb.Change {
	versions := slices.DeleteFunc(w.scanBucket(), func(change *pb.Change) bool { return change.Version == nil })
	if len(versions) == 0 {
		return nil
	}
	return versions[w.random.IntN(len(versions))]
}

func (w primaryWriter) writeRandomly() {
	key, chosen := w.chooseKey(), w.chooseVersion()
	switch choice := w.random.IntN(20); {
	case choice < 6 || chosen == nil:
		command := objectstatetest.NewPut(nil, w.newPart(1, 10), nil)
		if current := w.getObject(key, nil).Version; current.GetEtag() != nil && choice < 4 {
			command.Precondition = &pb.Precondition{IfMatch: []string{string(object.AppendETag(nil, current.Etag.Digest, current.Etag.PartCount))}}
		}
		w.sendCommand(key, command)
	case choice < 9:
		uploadID, parts := w.sendCommand(key, objectstatetest.NewCreateUpload(nil, nil)).UploadId, []*pb.Part{w.newPart(2, 5<<20), w.newPart(70, 1)}
		for _, part := range parts {
			w.sendCommand(key, objectstatetest.NewCommitPart(nil, uploadID, part))
		}
		assert.Nil(w.t, w.sendCommand(key, objectstatetest.NewComplete(nil, uploadID, parts)).Error)
	case choice < 10:
		w.sendCommand(key, objectstatetest.NewDelete(nil, nil))
	case choice < 17:
		w.sendCommand(string(chosen.Key), objectstatetest.NewDelete(nil, chosen.Version.Id))
	case choice < 19:
		request := &pb.PutTags{Version: chosen.Version.Id, Tags: []*pb.Attribute{{Name: "tag", Value: []byte(fmt.Sprint(w.random.Int()))}}}
		w.sendCommand(string(chosen.Key), &pb.Command{Operation: &pb.Command_PutTags{PutTags: request}})
	default:
		request := &pb.PlanRollback{EndKey: append(makeKey(string(chosen.Key)), 0), TimeUs: chosen.TimeUs + 500}
		plan := w.RunQuery(makeKey(string(chosen.Key)), &pb.Query{Operation: &pb.Query_PlanRollback{PlanRollback: request}}).RollbackPlan
		w.sendCommand(string(chosen.Key), &pb.Command{Operation: &pb.Command_RollBackKeys{RollBackKeys: &pb.RollBackKeys{Actions: plan.GetActions()}}})
	}
}

// changeFeed may add a cut, replace the changes of a span by a gap, or let the feed expire.
func (w primaryWriter) changeFeed() {
	switch choice := w.random.IntN(40); {
	case choice == 0:
		w.appendSegment(w.collectChanges()...)
		w.firstSegment = len(w.segments)
	case choice < 3:
		index := w.random.IntN(len(objectKeys) - 2)
		gap := &pb.Change{Type: pb.ChangeType_CHANGE_TYPE_GAP, Key: []byte(objectKeys[index]), GapEndKey: []byte(objectKeys[index+2])}
		w.appendSegment(append(slices.DeleteFunc(w.collectChanges(), func(change *pb.Change) bool {
			return bytes.Compare(change.Key, gap.Key) >= 0 && bytes.Compare(change.Key, gap.GapEndKey) < 0
		}), gap)...)
	case choice < 12:
		w.appendSegment(w.collectChanges()...)
	}
}

// TestSecondaryIsAlwaysAtACut runs a puller on real state machines, while the primary changes. The secondary splits, gets old
// commands again, and loses outcomes.
func TestSecondaryIsAlwaysAtACut(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { runRandomLink(newTestLink(t), seed) })
	}
}

func runRandomLink(l *testLink, seed uint64) {
	writer, random := primaryWriter{l.primary, rand.New(rand.NewPCG(seed, 1))}, rand.New(rand.NewPCG(seed, 2))
	remainingWriteCount := 0
	l.primary.maxScanCount, l.primary.keepsSnapshots = 1+random.IntN(8), true
	l.primary.prepareCall = func() {
		for ; remainingWriteCount > 0 && writer.random.IntN(3) > 0; remainingWriteCount-- {
			writer.writeRandomly()
			writer.changeFeed()
		}
	}
	var mutex sync.Mutex
	var requests []objectstatetest.Request
	l.observeCommand = func(request objectstatetest.Request, progress *pb.PullProgress) error {
		mutex.Lock()
		defer mutex.Unlock()
		if progress != nil && l.secondary.config.Link.IsComplete {
			verifyCut(l, progress.Cut.Round)
		}
		hasLoss, err := l.replica.HasLostChanges(l.t.Context(), 0)
		assert.NoError(l.t, err)
		assert.False(l.t, hasLoss, "no range has lost a command")
		switch requests = append(requests, request); random.IntN(40) {
		case 0:
			l.secondary.SplitRange(makeKey(objectKeys[random.IntN(len(objectKeys))]))
		case 1:
			return errOutcomeLost
		case 2, 3, 4, 5:
			l.secondary.ApplyRequest(requests[random.IntN(len(requests))])
		}
		return nil
	}
	pullChanges := func() {
		err := errOutcomeLost
		// NoSuchUpload: two pages with the same version have fetched it at once.
		for errors.Is(err, errOutcomeLost) || errors.Is(err, object.NoSuchUpload) {
			err = l.pullChanges()
		}
		require.NoError(l.t, err)
	}
	for range 6 {
		for range 15 {
			writer.writeRandomly()
			writer.changeFeed()
		}
		l.primary.SplitRange(makeKey(writer.chooseKey()))
		remainingWriteCount = 15
		pullChanges()
		remainingWriteCount = 0
		pullChanges()
		l.pruneDiverged()
		require.Equal(l.t, l.primary.describeVersions(), l.secondary.describeVersions())
		for _, key := range objectKeys {
			expected, actual := l.primary.getObject(key, nil).Version, l.secondary.getObject(key, nil).Version
			require.Equal(l.t, fmt.Sprint(expected.GetId(), expected.GetEtag()), fmt.Sprint(actual.GetId(), actual.GetEtag()), "key %q", key)
		}
	}
	for chosen := writer.chooseVersion(); chosen != nil; chosen = writer.chooseVersion() {
		writer.sendCommand(string(chosen.Key), objectstatetest.NewDelete(nil, chosen.Version.Id))
	}
	pullChanges()
	require.NoError(l.t, l.replica.DropUnusedCopies(l.t.Context(), true))
	require.Empty(l.t, l.secondary.DumpRecords(keys.ColumnVersion, keys.ColumnUpload, keys.ColumnCopy, keys.ColumnDiverged))
	require.Zero(l.t, countReferencedChunks(l))
}

func verifyCut(l *testLink, round uint64) {
	versions, diverged := l.secondary.describeVersions(), l.listDiverged()
	maps.DeleteFunc(versions, func(name, _ string) bool { return diverged[name] == pb.DivergenceReason_DIVERGENCE_REASON_ABSENT })
	l.primary.mutex.Lock()
	defer l.primary.mutex.Unlock()
	assert.Equal(l.t, l.primary.snapshots[round-1], versions, "round %d", round)
}

func countReferencedChunks(l *testLink) (chunkCount uint64) {
	for start, end := keys.SpaceObject.GetSpan().GetBounds(keys.ColumnPart); bytes.Compare(start, end) < 0; {
		key, _, err := keys.ParseRecordKey(nil, start)
		require.NoError(l.t, err)
		request := &pb.ScanReferences{Start: start, End: end, MaxChunkCount: 1 << 15}
		page := l.secondary.RunQuery(key, &pb.Query{Operation: &pb.Query_ScanReferences{ScanReferences: request}}).ReferencePage
		for _, digest := range page.Digests {
			chunkCount += digest.ReferencedCount
		}
		start = page.End
	}
	return chunkCount
}
