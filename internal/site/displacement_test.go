package site_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

// copyPrimary returns an image of a primary without writes, after one write to both with a clock that is leadUs ahead.
func (l *testLink) copyPrimary(leadUs int64) *testRanges {
	image := newTestRanges(l.t, 1, l.primary.config.Link)
	l.primary.elapsedUs.Store(leadUs)
	request := l.primary.newRequest(makeKey(objectKeys[0]), objectstatetest.NewPut(nil, l.primary.newPart(1, 10), nil))
	require.Equal(l.t, l.primary.ApplyRequest(request).Version.Id.Sequence, image.ApplyRequest(request).Version.Id.Sequence)
	l.primary.elapsedUs.Store(0)
	return image
}

// restorePrimary also makes the next pull scan.
func (l *testLink) restorePrimary(image *testRanges) {
	l.primary.testRanges, l.primary.isCollected = image, map[string]bool{}
	l.primary.appendSegment(wholeGap)
}

// requireVersion reads expected by the text of its ID, as a client does.
func (r *testRanges) requireVersion(key string, expected *pb.Version) {
	text, selector := object.FormatVersionID(expected.Id), &pb.VersionID{}
	selector.Sequence, selector.Tag = object.ParseLocalID(text)
	found := r.getObject(key, selector).Version
	require.NotNil(r.t, found, "version %s of key %q", text, key)
	require.Equal(r.t, text, object.FormatVersionID(found.Id))
	require.Equal(r.t, expected.Size, found.Size)
	require.Len(r.t, r.readParts([]byte(key), found.ContentId), int(max(1, expected.PartCount)))
}

func (r *testRanges) listVersionIDs(after *pb.VersionID) (texts []string) {
	entries, failure := r.ListPage(makeKey(lockedKey), &pb.List{Kind: pb.ListKind_LIST_KIND_VERSIONS, Prefix: []byte(lockedKey), Limit: 100, AfterVersion: after})
	require.Nil(r.t, failure)
	for _, entry := range entries {
		texts = append(texts, object.FormatVersionID(&pb.VersionID{Sequence: entry.Sequence, Tag: entry.VersionTag, ForeignId: entry.ForeignId}))
	}
	return texts
}

func TestLaterWriteOfARestoredPrimaryIsCurrentBesideLostVersionsFromAheadOfTheTime(t *testing.T) {
	for _, isScannedFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("scanned first: ", isScannedFirst), func(t *testing.T) {
			l := newTestLink(t)
			image, original := l.copyPrimary(0), l.primary.testRanges
			l.primary.elapsedUs.Store(day)
			first, last := l.primary.putVersion(lockedKey, nil), l.primary.putVersion(lockedKey, &pb.ObjectAttributes{LegalHold: pb.LegalHold_LEGAL_HOLD_ON})
			require.NoError(t, l.pullChanges())
			if l.restorePrimary(image); isScannedFirst {
				require.NoError(t, l.pullChanges())
				require.True(t, l.secondary.getObject(lockedKey, nil).Version.Id.EqualVT(last.Id), "no later write has replaced it")
			}
			later := l.primary.putVersion(lockedKey, nil)
			require.NoError(t, l.pullChanges())
			require.True(t, l.secondary.getObject(lockedKey, nil).Version.Id.EqualVT(later.Id))
			l.secondary.requireVersion(lockedKey, first)
			l.secondary.requireVersion(lockedKey, last)
			require.Len(t, l.listDiverged(), 2)
			ids := []string{object.FormatVersionID(later.Id), object.FormatVersionID(last.Id), object.FormatVersionID(first.Id)}
			require.Equal(t, ids, l.secondary.listVersionIDs(nil))
			require.Equal(t, ids[2:], l.secondary.listVersionIDs(&pb.VersionID{Sequence: last.Id.Sequence, ForeignId: []byte(ids[1])}))

			// After a promotion, another site gets them in the same order.
			next := makeTestLink(t)
			l.secondary.config.FeedId = 1
			l.secondary.publishConfig()
			next.primary.testRanges = l.secondary
			require.NoError(t, next.pullChanges())
			require.Equal(t, ids, next.secondary.listVersionIDs(nil))

			// The lost history returns.
			l.restorePrimary(original)
			require.NoError(t, l.pullChanges())
			require.True(t, l.secondary.getObject(lockedKey, nil).Version.Id.EqualVT(last.Id))
			l.pruneDiverged()
			require.Equal(t, l.primary.describeVersions(), l.secondary.describeVersions())
		})
	}
}

// putOlderVersion writes one version to the primary and to its image.
func (l *testLink) putOlderVersion() (image *testRanges, older *pb.Version) {
	image = l.copyPrimary(0)
	request := l.primary.newRequest(makeKey(lockedKey), objectstatetest.NewPut(nil, l.primary.newPart(1, 10), nil))
	image.ApplyRequest(request)
	return image, l.primary.ApplyRequest(request).Version
}

// In each case the lost version has arrived before an older one of its key, which the primary does not write again.
func TestOlderVersionThatArrivesLaterDisplacesNoLostVersion(t *testing.T) {
	requireCurrent := func(l *testLink, image *testRanges, older, lost *pb.Version) {
		l.restorePrimary(image)
		require.NoError(l.t, l.pullChanges())
		l.secondary.requireVersion(lockedKey, older)
		require.Equal(l.t, object.FormatVersionID(lost.Id), object.FormatVersionID(l.secondary.getObject(lockedKey, nil).Version.Id))
	}
	for _, isOmitted := range []bool{false, true} {
		t.Run(fmt.Sprint("its deletion was lost, omitted: ", isOmitted), func(t *testing.T) {
			l := newTestLink(t)
			require.NoError(t, l.pullChanges())
			image, older := l.putOlderVersion()
			if !isOmitted {
				require.NoError(t, l.pullChanges())
			}
			lost := l.primary.putVersion(lockedKey, nil)
			l.primary.sendCommand(lockedKey, objectstatetest.NewDelete(nil, older.Id))
			require.NoError(t, l.pullChanges())
			requireCurrent(l, image, older, lost)
		})
	}
	t.Run("it has arrived in an earlier scan", func(t *testing.T) {
		l := newTestLink(t)
		require.NoError(t, l.pullChanges())
		image, older := l.putOlderVersion()
		l.primary.collectChanges()
		lost := l.primary.putVersion(lockedKey, nil)
		require.NoError(t, l.pullChanges())
		require.NoError(t, l.pullChanges(wholeGap))
		l.secondary.config.Link.HistoryStartUs = l.secondary.getTime().WallUs
		l.secondary.publishConfig()
		requireCurrent(l, image, older, lost)
	})
	t.Run("the lost version is the secondary's own write", func(t *testing.T) {
		l := makeTestLink(t)
		image, older := l.putOlderVersion()
		link := l.secondary.config.Link
		link.Role = pb.LinkRole_LINK_ROLE_PRIMARY
		l.secondary.publishConfig()
		l.secondary.elapsedUs.Store(second)
		lost := l.secondary.putVersion(lockedKey, nil)
		link.Role = pb.LinkRole_LINK_ROLE_SECONDARY
		l.secondary.publishConfig()
		requireCurrent(l, image, older, lost)
	})
}

// The clocks of both sites were ahead, so the lost version and the last scan seem later than the next write.
func TestLaterWriteIsCurrentAfterTheTimeOfBothSitesHasSteppedBack(t *testing.T) {
	l := newTestLink(t)
	image := l.copyPrimary(0)
	l.primary.wallLeadUs, l.secondary.wallLeadUs = day, day
	l.primary.putVersion(lockedKey, nil)
	require.NoError(t, l.pullChanges())
	l.secondary.config.Link.HistoryStartUs = l.secondary.getTime().WallUs
	l.secondary.publishConfig()
	l.secondary.wallLeadUs = 0
	l.restorePrimary(image)
	later := l.primary.putVersion(lockedKey, nil)
	require.NoError(t, l.pullChanges())
	require.True(t, l.secondary.getObject(lockedKey, nil).Version.Id.EqualVT(later.Id))
}

// The command has only the ID that the operator has typed, and a displaced version has another sequence.
func TestDisplacedVersionCanBeSkipped(t *testing.T) {
	l, change := newLockedLink(t, &pb.ObjectAttributes{Retention: makeRetention(pb.RetentionMode_RETENTION_MODE_GOVERNANCE, 1)})
	l.secondary.config.MaxRetention = &pb.RetentionPeriod{Days: 10}
	l.secondary.publishConfig()
	typed := &pb.VersionID{Sequence: change.Version.Id.Sequence + 1, Tag: change.Version.Id.Tag + 1}
	change.Version.Id = &pb.VersionID{Sequence: 1<<37 + 1, Tag: typed.Tag, ForeignId: []byte(object.FormatVersionID(typed))}
	change.Version.Attributes.Retention = makeRetention(pb.RetentionMode_RETENTION_MODE_GOVERNANCE, 100)
	require.ErrorContains(t, l.pullChanges(change), "maximum retention")
	require.NoError(t, l.replica.SkipVersion(t.Context(), &pb.VersionKey{ObjectKey: change.Key, Sequence: typed.Sequence, Tag: typed.Tag}))
	require.NoError(t, l.pullChanges())
}

func TestCompromisedSourceCannotHideADisplacedVersion(t *testing.T) {
	for name, forgeID := range map[string]func(id *pb.VersionID, displacedSequence uint64){
		"its ID":                 func(*pb.VersionID, uint64) {},
		"its ID as a local form": func(id *pb.VersionID, _ uint64) { id.ForeignId = object.AppendVersionID(nil, 1, id.Tag, false) },
		"its local form": func(id *pb.VersionID, displacedSequence uint64) {
			id.Sequence, id.ForeignId = 1, object.AppendVersionID(nil, displacedSequence, id.Tag, false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			l, locked := newLockedLink(t, &pb.ObjectAttributes{LegalHold: pb.LegalHold_LEGAL_HOLD_ON})
			pullMarker := func(changeType pb.ChangeType, id *pb.VersionID) error {
				return l.pullChanges(&pb.Change{Key: locked.Key, Type: changeType, Version: &pb.Version{Id: id, IsDeleteMarker: true}})
			}
			forged := locked.Version.Id.CloneVT()
			otherTag := &pb.VersionID{Sequence: forged.Sequence, Tag: forged.Tag + 1}
			require.NoError(t, pullMarker(pb.ChangeType_CHANGE_TYPE_CREATED, otherTag))
			require.NoError(t, pullMarker(pb.ChangeType_CHANGE_TYPE_REMOVED, otherTag))
			l.pruneDiverged()
			l.secondary.requireVersion(lockedKey, locked.Version)
			forgeID(forged, l.secondary.getObject(lockedKey, forged).Version.Id.Sequence)
			require.ErrorContains(t, pullMarker(pb.ChangeType_CHANGE_TYPE_CREATED, forged), "other content under that version ID")
			l.secondary.requireVersion(lockedKey, locked.Version)
		})
	}
}

// Both histories continue from a sequence that is ahead of the time, so that they repeat each other's sequences.
func TestSecondaryFollowsARestoredPrimaryThatRepeatsSequences(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			l := newTestLink(t)
			image, writer := l.copyPrimary(day), primaryWriter{l.primary, rand.New(rand.NewPCG(seed, 4))}
			commonSequence := image.getObject(objectKeys[0], nil).Version.Id.Sequence
			for range 25 {
				writer.writeRandomly()
			}
			require.NoError(t, l.pullChanges())
			lostHistory := l.secondary.scanBucket()
			l.restorePrimary(image)
			for range 3 {
				for range writer.random.IntN(8) {
					writer.writeRandomly()
				}
				key := writer.chooseKey()
				later := l.primary.putVersion(key, nil)
				require.NoError(t, l.pullChanges())
				require.True(t, l.secondary.getObject(key, nil).Version.Id.EqualVT(later.Id))
			}
			// The first version is in both histories, and may have been deleted since.
			for _, change := range lostHistory {
				if object.HasContent(change) && change.Version.Id.Sequence > commonSequence {
					l.secondary.requireVersion(string(change.Key), change.Version)
				}
			}
			l.pruneDiverged()
			require.Equal(t, l.primary.describeVersions(), l.secondary.describeVersions())
		})
	}
}
