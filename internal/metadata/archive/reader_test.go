package archive

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/archivestore"
	"github.com/rangestore/rangestore/internal/archivestore/archivetest"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/witness"
)

// modelBuilder is a RangeBuilder that follows the side of a split that has firstKey.
type modelBuilder struct {
	restoredRange
	firstKey keys.RangeKey
}

func (b *modelBuilder) BeginBase(span keys.Span, machineState []byte) error {
	b.span, b.records = span, map[string]string{}
	b.entryCount, _ = binary.Uvarint(machineState)
	return nil
}

func (b *modelBuilder) PutRecord(recordKey, value []byte) error {
	key, _, err := keys.ParseRecordKey(nil, recordKey)
	b.records[string(key)] = string(value)
	return err
}

func (b *modelBuilder) ApplySteps(steps [][]byte, splitKey keys.RangeKey) error {
	for _, step := range steps {
		b.replayStep(step)
	}
	if len(splitKey) > 0 {
		side := keys.Span{Start: b.span.Start, End: splitKey}
		if b.entryCount++; !side.Contains(b.firstKey) {
			side = keys.Span{Start: splitKey, End: b.span.End}
		}
		b.restoredRange = b.clipToSpan(side)
	}
	return nil
}

// verifyReader compares Reader with the model.
func (c *testCluster) verifyReader(expected *restoredArchive) {
	ctx := context.WithValue(c.Context(), inspectorKey{}, true)
	cover, err := NewReader(&c.blobs).ReadCover(ctx)
	require.NoError(c, err)
	require.ElementsMatch(c, slices.Collect(maps.Keys(expected.ranges)), slices.Collect(maps.Keys(cover.states)))
	for _, state := range cover.States {
		builder := &modelBuilder{firstKey: state.Span.Start}
		require.NoError(c, cover.RestoreState(ctx, state.Position, builder))
		require.Equal(c, expected.ranges[state.Position], builder.restoredRange)
	}
}

// archiveCommand returns the state after one more command of the object range, which is then in a tail alone.
func (c *testCluster) archiveCommand() (*Cover, *State) {
	c.refuseWrites(KindLog)
	c.writeCommand(makeTestKey(1), []byte("last"))
	writtenAt := time.Now()
	time.Sleep(2 * tailInterval)
	cover, state := c.readObjectState(NewReader(&c.blobs))
	require.Equal(c, KindTail, state.blob.Kind)
	require.GreaterOrEqual(c, state.WallUs, writtenAt.UnixMicro())
	require.Empty(c, cover.Gaps)
	require.Empty(c, cover.Defects)
	return cover, state
}

// readObjectState returns a nil state if the object range has none.
func (c *testCluster) readObjectState(reader *Reader) (*Cover, *State) {
	cover, err := reader.ReadCover(c.Context())
	require.NoError(c, err)
	for _, state := range cover.States {
		if state.Span.Contains(makeTestKey(1)) {
			return cover, state
		}
	}
	return cover, nil
}

func TestReaderReportsLostTailButNoPartialOne(t *testing.T) {
	runCluster(t, clusterversion.Latest, func(c *testCluster) {
		_, last := c.archiveCommand()
		for blobState, defectCount := range map[archivestore.State]int{archivestore.Lost: 1, archivestore.Unavailable: 1,
			archivestore.Partial: 0} {
			c.blobs.SetState(last.blob.String(), blobState)
			cover, state := c.readObjectState(NewReader(&c.blobs))
			require.Equal(c, last.Progress-1, state.Progress)
			require.Len(c, cover.Defects, defectCount)
		}
	})
}

func TestStateHasNoFutureTimeAfterAStepBackOfTheClusterTime(t *testing.T) {
	runCluster(t, clusterversion.Latest, func(c *testCluster) {
		c.wallOffsetUs.Store(time.Hour.Microseconds())
		c.writeCommand(makeTestKey(1), []byte("ahead"))
		time.Sleep(2 * minLogAge)
		c.wallOffsetUs.Store(0)
		_, state := c.archiveCommand()
		require.LessOrEqual(c, state.WallUs, time.Now().UnixMicro())
	})
}

func TestReaderReportsGapAfterReadingADamagedPiece(t *testing.T) {
	runCluster(t, clusterversion.Latest, func(c *testCluster) {
		_, last := c.archiveCommand()
		c.setFault(func(_ context.Context, operation archivetest.Operation, name string) error {
			if operation == archivetest.BeforeRead && strings.HasPrefix(name, string(KindPiece)) {
				return archivestore.ErrUnreadable
			}
			return nil
		})
		reader := NewReader(&c.blobs)
		cover, _ := c.readObjectState(reader)
		require.ErrorIs(c, cover.RestoreState(c.Context(), last.Position, &modelBuilder{}), archivestore.ErrUnreadable)
		cover, state := c.readObjectState(reader)
		require.Nil(c, state)
		require.Len(c, cover.Gaps, 1)
		require.Equal(c, last.Position, cover.Gaps[0].Position)
		require.Equal(c, last.Span, cover.Gaps[0].Span)
	})
}

func TestRightSideHasTheTimeOfTheLastTailBeforeItsSplit(t *testing.T) {
	blobs := &archivetest.Store{}
	makeSegment := func(startProgress, progress uint64, wallUs int64) *pb.ArchiveSegment {
		return &pb.ArchiveSegment{End: &pb.ArchivePosition{RangeId: 1, EraId: 1, Progress: progress}, PreviousEraId: 1,
			StartProgress: startProgress, StartKey: []byte("a"), EndKey: []byte("z"), Time: &pb.ArchiveTime{WallUs: wallUs}}
	}
	base := &pb.ArchiveBase{Range: &pb.RangeDescriptor{RangeId: 1, StartKey: []byte("a"), EndKey: []byte("z")}, Progress: 1,
		History: &pb.History{Eras: witness.AppendEra(nil, 1, 0)}, Time: &pb.ArchiveTime{WallUs: 10}}
	writeMessage(t, blobs, MakeBaseName(base, 1), base)
	split := makeSegment(1, 6, 0)
	split.RightRangeId, split.SplitKey = 2, []byte("m")
	writeMessage(t, blobs, MakeLogName(split), split)
	writeMessage(t, blobs, Name{Kind: KindTail, Index: 1}, &pb.ArchiveTail{Segments: []*pb.ArchiveSegment{makeSegment(1, 5, 20)}})
	writeMessage(t, blobs, Name{Kind: KindTail, Index: 2},
		&pb.ArchiveTail{IdlePositions: []*pb.ArchivePosition{split.End}, Time: &pb.ArchiveTime{WallUs: 30}})

	cover, err := NewReader(blobs).ReadCover(t.Context())
	require.NoError(t, err)
	timesByRangeID := map[uint64]int64{}
	for _, state := range cover.States {
		timesByRangeID[state.RangeID] = state.WallUs
	}
	require.Equal(t, map[uint64]int64{1: 30, 2: 20}, timesByRangeID)
}

// A rollback of the system range steps the uptime back.
func TestStateAfterARollbackHasItsOwnTime(t *testing.T) {
	blobs := &archivetest.Store{}
	base := &pb.ArchiveBase{Range: &pb.RangeDescriptor{RangeId: 1, StartKey: []byte("a"), EndKey: []byte("z")}, Progress: 1,
		History: &pb.History{Eras: witness.AppendEra(nil, 1, 0)}, Time: &pb.ArchiveTime{WallUs: 100, UptimeUs: 100}}
	writeMessage(t, blobs, MakeBaseName(base, 1), base)
	segment := &pb.ArchiveSegment{End: &pb.ArchivePosition{RangeId: 1, EraId: 2, Progress: 2}, PreviousEraId: 1,
		StartProgress: 1, StartKey: []byte("a"), EndKey: []byte("z"), Time: &pb.ArchiveTime{WallUs: 200, UptimeUs: 50, UnverifiedOffsetUs: 7}}
	writeMessage(t, blobs, MakeLogName(segment), segment)

	cover, err := NewReader(blobs).ReadCover(t.Context())
	require.NoError(t, err)
	require.Len(t, cover.States, 1)
	require.Equal(t, segment.Time.WallUs, cover.States[0].WallUs)
	require.Equal(t, segment.Time.UnverifiedOffsetUs, cover.States[0].UnverifiedOffsetUs)
}

// Like a leader that resumes after a pause, this one still counts its peers as live.
func TestLeaderWithoutAQuorumStatesNoLaterTime(t *testing.T) {
	runCluster(t, clusterversion.Latest, func(c *testCluster) {
		leader, _ := c.waitForLeader(makeTestKey(0))
		time.Sleep(2 * minLogAge)
		for _, n := range c.nodes[:3] {
			if n != leader {
				c.crashNodes(n)
				defer c.startNode(n)
			}
		}
		crashedAt := time.Now()
		time.Sleep(100 * time.Millisecond)
		require.True(c, slices.ContainsFunc(leader.store.Load().ListArchiveStates(), func(state *replica.ArchiveState) bool {
			return state.Range.RangeId == objectRangeID && state.HasLiveQuorum
		}))
		writer := newWriter(leader.writer.Options, leader.writer.limits)
		round := tailRound{Writer: writer, startedAt: time.Now(), time: writer.getTime(), tail: &pb.ArchiveTail{}}
		require.NoError(c, round.runRound(c.Context(), true, new([]byte)))
		_, state := c.readObjectState(NewReader(&c.blobs))
		require.LessOrEqual(c, state.WallUs, crashedAt.UnixMicro())
	})
}

func writeMessage(t *testing.T, blobs *archivetest.Store, name Name, message interface{ MarshalVT() ([]byte, error) }) {
	data, err := message.MarshalVT()
	require.NoError(t, err)
	_, err = blobs.WriteBlob(t.Context(), name.String(), data)
	require.NoError(t, err)
}
