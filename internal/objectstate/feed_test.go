package objectstate_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

const testFeedID = 99

type feedStore struct {
	*objectstatetest.Store
	t *testing.T
}

func newFeedStore(t *testing.T, feedID uint64) feedStore {
	t.Parallel()
	config := &pb.BucketConfig{Generation: 1, Versioning: pb.Versioning_VERSIONING_ENABLED, IsLockEnabled: true, FeedId: feedID}
	return feedStore{configureBucket(t, objectstatetest.NewStore(t), config), t}
}

func (s feedStore) applyAtVersion5(objectKey string, command *pb.Command) *pb.Outcome {
	command.RequiredVersion, command.AccessKeyId = clusterversion.Version5, "writer"
	object.AssignVersionTag(command)
	return applySuccessfully(s.t, s.Store, objectKey, command)
}

// putVersion wins against replaced unless that is nil.
func (s feedStore) putVersion(objectKey string, replaced *pb.Version, attributes *pb.ObjectAttributes) *pb.Version {
	command := objectstatetest.NewPut(makeTime(0), objectstatetest.NewPart(1, 10, startUptime, testVolumeID), attributes)
	if replaced != nil {
		command.Precondition = &pb.Precondition{IfMatch: []string{string(object.AppendETag(nil, replaced.Etag.Digest, replaced.Etag.PartCount))}}
	}
	return s.applyAtVersion5(objectKey, command).Version
}

func (s feedStore) queryFeed(key keys.RangeKey, query *pb.FeedQuery) (*pb.FeedResult, []*pb.Change) {
	result := s.RunQuery(key, &pb.Query{Operation: &pb.Query_Feed{Feed: query}})
	require.Nil(s.t, result.Error)
	var changes []*pb.Change
	for index, encoded := range result.Feed.Changes {
		changes = append(changes, &pb.Change{})
		require.NoError(s.t, changes[index].UnmarshalVT(encoded))
	}
	return result.Feed, changes
}

func (s feedStore) readOutbox(startKey string) []*pb.Change {
	request := &pb.ReadOutbox{EndKey: keys.GetBucketSpan(testBucketID).End, Round: 2}
	_, changes := s.queryFeed(makeKey(startKey), &pb.FeedQuery{Operation: &pb.FeedQuery_ReadOutbox{ReadOutbox: request}})
	return changes
}

func (s feedStore) readSegments(position *pb.FeedPosition, prefix string) (*pb.FeedResult, []*pb.Change) {
	request := &pb.ReadSegments{Position: position, MaxCount: 100, Prefix: []byte(prefix)}
	return s.queryFeed(makeKey(""), &pb.FeedQuery{Operation: &pb.FeedQuery_ReadSegments{ReadSegments: request}})
}

// appendRound returns the position before the round's only segment.
func (s feedStore) appendRound(timeOffset int64, limits *pb.FeedLimits, changes ...*pb.Change) *pb.FeedPosition {
	apply := func(command *pb.FeedCommand) *pb.FeedControl {
		return s.applyAtVersion5("", &pb.Command{Time: makeTime(timeOffset), Operation: &pb.Command_Feed{Feed: command}}).FeedControl
	}
	control := apply(&pb.FeedCommand{Operation: &pb.FeedCommand_OpenRound{OpenRound: true}})
	request := &pb.AppendSegment{Round: control.Round, Number: control.NextNumber, Limits: limits, Segment: &pb.FeedSegment{Cut: &pb.FeedCut{}}}
	for _, change := range changes {
		encoded, _ := change.MarshalVT()
		request.Segment.Changes = append(request.Segment.Changes, encoded)
	}
	apply(&pb.FeedCommand{Operation: &pb.FeedCommand_AppendSegment{AppendSegment: request}})
	return &pb.FeedPosition{FeedId: testFeedID, SegmentNumber: control.NextNumber}
}

func TestBucketWithoutAFeedStoresNoChange(t *testing.T) {
	s := newFeedStore(t, testFeedID)
	require.True(t, s.applyAtVersion5("key", objectstatetest.NewDelete(makeTime(0), nil)).LacksFeedRound)
	s.appendRound(0, object.GetFeedLimits(nil), s.readOutbox("")...)
	configureBucket(t, s.Store, &pb.BucketConfig{Generation: 2, Versioning: pb.Versioning_VERSIONING_ENABLED})
	require.False(t, s.applyAtVersion5("key", objectstatetest.NewDelete(makeTime(0), nil)).LacksFeedRound)
	require.Empty(t, s.DumpRecords(keys.ColumnOutbox, keys.ColumnFeed))
}

func TestChangesCarryConsumedAndReplacedETags(t *testing.T) {
	s := newFeedStore(t, testFeedID)
	for key, attributes := range map[string]*pb.ObjectAttributes{"held": {LegalHold: pb.LegalHold_LEGAL_HOLD_ON}, "unlocked": nil} {
		first := s.putVersion(key, nil, attributes)
		second := s.putVersion(key, first, nil)
		s.applyAtVersion5(key, objectstatetest.NewDelete(makeTime(0), second.Id))
		current := s.RunQuery(makeKey(key), makeGetQuery(&pb.GetObject{})).Version

		changes := s.readOutbox(key)
		require.Empty(t, changes[0].ConsumedEtags)
		require.Equal(t, first.Id.String(), changes[0].Version.Id.String())
		require.Equal(t, fmt.Sprint([]*pb.ETag{first.Etag}), fmt.Sprint(changes[1].ConsumedEtags))
		require.Equal(t, pb.ChangeType_CHANGE_TYPE_REMOVED, changes[2].Type)
		require.Equal(t, "writer", changes[2].AccessKeyId)
		require.True(t, changes[2].CurrentId.EqualVT(first.Id) && changes[2].CurrentEtag.EqualVT(current.Etag) && !current.Etag.EqualVT(first.Etag))
		isReplaced := len(changes) > 3 && changes[3].Type == pb.ChangeType_CHANGE_TYPE_ETAG_REPLACED && changes[3].Version.Etag.EqualVT(current.Etag)
		require.Equal(t, attributes == nil, isReplaced, "only the record of an unlocked version gets the new ETag")
	}
}

func TestScanIsEqualForEveryPageSizeAndSplit(t *testing.T) {
	s := newFeedStore(t, 0)
	var expected []string
	for _, key := range []string{"a", "a\x00", "b-removed", "c"} {
		var versions []*pb.Version
		for replaced := (*pb.Version)(nil); len(versions) < 300; versions = append(versions, replaced) {
			replaced = s.putVersion(key, replaced, nil)
		}
		expected = append(expected, key+": 256 ETags", key+": 43 ETags")
		for index, version := range versions {
			if key == "b-removed" || index%100 != 0 && index < 299 {
				s.applyAtVersion5(key, objectstatetest.NewDelete(makeTime(0), version.Id))
			} else {
				expected = append(expected, fmt.Sprint(key, ": ", version.Id.Sequence, " ", index == 299))
			}
		}
	}
	span := keys.GetBucketSpan(testBucketID)
	for index, maxCount := range []uint32{1000, 1, 2, 3, 5} {
		var scanned []string
		for page := (&pb.FeedResult{NextKey: span.Start}); span.Contains(page.NextKey); {
			request := &pb.ScanVersions{EndKey: span.End, StartSuffix: page.NextSuffix, MaxCount: maxCount}
			var changes []*pb.Change
			page, changes = s.queryFeed(page.NextKey, &pb.FeedQuery{Operation: &pb.FeedQuery_ScanVersions{ScanVersions: request}})
			require.LessOrEqual(t, len(changes), int(maxCount))
			for _, change := range changes {
				description := fmt.Sprintf("%s: %d %t", change.Key, change.Version.GetId().GetSequence(), change.IsLatest)
				if change.Version == nil {
					description = fmt.Sprintf("%s: %d ETags", change.Key, len(change.ConsumedEtags))
				}
				scanned = append(scanned, description)
			}
		}
		require.Equal(t, expected, scanned, "pages of %d", maxCount)
		s.SplitRange(makeKey(string(rune('a' + index))))
	}
}

func TestSegmentsAreDroppedByAgeAndBySize(t *testing.T) {
	s := newFeedStore(t, testFeedID)
	change := &pb.Change{Key: make([]byte, 1000), Version: &pb.Version{}}
	isRetained := func(position *pb.FeedPosition) bool {
		result, _ := s.readSegments(position, "")
		return result.NextPosition != nil
	}
	limits := &pb.FeedLimits{RetentionUs: hour, MaxSize: 2500}
	idle := s.appendRound(0, limits)
	for range 10 {
		s.appendRound(0, limits)
	}
	require.Equal(t, 2, s.CountRecords(keys.ColumnFeed), "empty segments replace each other")
	older, newer := s.appendRound(2*hour, limits, change), s.appendRound(2*hour, limits, change)
	require.True(t, isRetained(idle), "no change has been dropped")

	newest := s.appendRound(2*hour+second, limits, change)
	require.Equal(t, []bool{false, false, true}, []bool{isRetained(idle), isRetained(older), isRetained(newer)})
	s.appendRound(3*hour+second, limits)
	require.Equal(t, []bool{false, true}, []bool{isRetained(newer), isRetained(newest)})
	oversized := s.appendRound(3*hour+second, limits, change, change, change)
	require.True(t, isRetained(oversized), "the next round trims the changes of the last one")
}

func TestRangeThatMayHaveLostCommandsAddsAGap(t *testing.T) {
	for name, loss := range map[string]*pb.Command{
		"recovered": {Operation: &pb.Command_MarkRecovered{MarkRecovered: &pb.MarkRecovered{Epoch: firstEpoch}}},
		"resumed":   {Operation: &pb.Command_ResumeRange{ResumeRange: &pb.ResumeRange{}}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFeedStore(t, testFeedID)
			s.SplitRange(makeKey("f"))
			s.SplitRange(makeKey("mm"))
			applySuccessfully(t, s.Store, "f", loss)
			gaps := s.readOutbox("f")
			require.Len(t, gaps, 1)
			require.Equal(t, "CHANGE_TYPE_GAP f mm", fmt.Sprintf("%s %s %s", gaps[0].Type, gaps[0].Key, gaps[0].GapEndKey))
			start := s.appendRound(0, object.GetFeedLimits(nil), gaps...)
			for prefix, expectedCount := range map[string]int{"": 1, "e": 0, "f": 1, "g/": 1, "m": 1, "mm": 0, "n": 0} {
				_, changes := s.readSegments(start, prefix)
				require.Len(t, changes, expectedCount, "prefix %q", prefix)
			}

			applySuccessfully(t, s.Store, "", loss)
			_, changes := s.readSegments(start, "")
			require.Len(t, changes, 2, "the retained segments stay")
			_, changes = s.readSegments(&pb.FeedPosition{FeedId: testFeedID, SegmentNumber: start.SegmentNumber + 1000, Offset: 5}, "z")
			require.Equal(t, fmt.Sprint([]*pb.Change{{Type: pb.ChangeType_CHANGE_TYPE_GAP}}), fmt.Sprint(changes), "a position in a lost segment")
		})
	}
}

func TestPositionOfALostHistoryIsInvalid(t *testing.T) {
	t.Parallel()
	// Each letter of rounds is the key of a round's only change, and a dot is a round without one.
	makeFeed := func(rounds string) (feedStore, *pb.FeedPosition) {
		config := &pb.BucketConfig{Generation: 1, Versioning: pb.Versioning_VERSIONING_ENABLED, FeedId: testFeedID}
		s := feedStore{configureBucket(t, objectstatetest.NewStore(t), config), t}
		start := s.appendRound(0, object.GetFeedLimits(nil))
		for _, key := range []byte(rounds) {
			var changes []*pb.Change
			if key != '.' {
				changes = append(changes, &pb.Change{Key: []byte{key}, Version: &pb.Version{}})
			}
			s.appendRound(0, object.GetFeedLimits(nil), changes...)
		}
		result, _ := s.readSegments(start, "other prefix")
		return s, result.NextPosition
	}
	for _, test := range []struct {
		readRounds, presentRounds string
		isValid                   bool
	}{
		{"ab", "ab", true}, {"ab..", "ab...c", true}, {"..", "...a", true}, {"a..", "a..b", true},
		{"ab", "acd", false}, {"ab", "a..c", false}, {"a..", "a.bc", false}, {"..", "abc", false},
	} {
		_, position := makeFeed(test.readRounds)
		present, _ := makeFeed(test.presentRounds)
		result, _ := present.readSegments(position, "")
		require.Equal(t, test.isValid, result.NextPosition != nil, "%+v", test)
	}
}

func TestFeedThatReconciliationEnablesBeginsWithAGap(t *testing.T) {
	s := newFeedStore(t, 0)
	applySuccessfully(t, s.Store, "", &pb.Command{Operation: &pb.Command_MarkRecovered{MarkRecovered: &pb.MarkRecovered{Epoch: firstEpoch}}})
	configureBucket(t, s.Store, &pb.BucketConfig{Generation: 2, FeedId: testFeedID})
	require.Equal(t, pb.ChangeType_CHANGE_TYPE_GAP, s.readOutbox("")[0].Type)
}
