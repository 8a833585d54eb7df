package site_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site"
)

// These tests add changes to the feed that no correct primary would send.

const lockedKey = "locked"

func makeRetention(mode pb.RetentionMode, days int64) *pb.Retention {
	return &pb.Retention{Mode: mode, RetainUntilUs: startWall + days*day}
}

// newLockedLink returns a complete link with one version, and the change that describes it.
func newLockedLink(t *testing.T, attributes *pb.ObjectAttributes) (*testLink, *pb.Change) {
	l := newTestLink(t)
	l.primary.putVersion(lockedKey, attributes)
	require.NoError(t, l.pullChanges())
	return l, l.primary.scanBucket()[0]
}

func TestNoChangeWeakensARetention(t *testing.T) {
	compliance, governance := pb.RetentionMode_RETENTION_MODE_COMPLIANCE, pb.RetentionMode_RETENTION_MODE_GOVERNANCE
	for name, retention := range map[string]*pb.Retention{"compliance": makeRetention(compliance, 10), "governance": makeRetention(governance, 10)} {
		t.Run(name, func(t *testing.T) {
			l, existing := newLockedLink(t, &pb.ObjectAttributes{Retention: retention})
			expected := l.secondary.describeVersions()
			for changeType := range pb.ChangeType_name {
				for _, weaker := range []*pb.Retention{nil, makeRetention(governance, 9), makeRetention(retention.Mode, -1)} {
					change := existing.CloneVT()
					if change.Type, change.Version.Attributes.Retention = pb.ChangeType(changeType), weaker; change.Type == pb.ChangeType_CHANGE_TYPE_CONSUMED_ETAGS {
						change.Version = nil
					}
					require.NoError(t, l.pullChanges(change), "type %s", change.Type)
					l.pruneDiverged()
					require.Equal(t, expected, l.secondary.describeVersions(), "type %s", change.Type)
					require.True(t, retention.EqualVT(l.secondary.getObject(lockedKey, nil).Version.Attributes.Retention), "type %s", change.Type)
				}
			}

			existing.Type = pb.ChangeType_CHANGE_TYPE_REMOVED
			require.NoError(t, l.pullChanges(existing))
			l.secondary.elapsedUs.Store(9 * day)
			l.pruneDiverged()
			require.Equal(t, expected, l.secondary.describeVersions())
			l.secondary.elapsedUs.Store(11 * day)
			l.pruneDiverged()
			require.Empty(t, l.secondary.describeVersions())
		})
	}
}

func TestOnlyItsReleaseLiftsALegalHold(t *testing.T) {
	l, change := newLockedLink(t, &pb.ObjectAttributes{LegalHold: pb.LegalHold_LEGAL_HOLD_ON})
	change.Version.Attributes.LegalHold = pb.LegalHold_LEGAL_HOLD_OFF
	for _, change.Type = range []pb.ChangeType{pb.ChangeType_CHANGE_TYPE_EXISTING, pb.ChangeType_CHANGE_TYPE_TAGS_SET, pb.ChangeType_CHANGE_TYPE_REMOVED} {
		require.NoError(t, l.pullChanges(change))
		l.pruneDiverged()
		require.Equal(t, pb.LegalHold_LEGAL_HOLD_ON, l.secondary.getObject(lockedKey, nil).Version.GetAttributes().GetLegalHold(), "type %s", change.Type)
		require.Len(t, l.listDiverged(), 1)
	}
	change.Type = pb.ChangeType_CHANGE_TYPE_HOLD_RELEASED
	require.NoError(t, l.pullChanges(change))
	require.Equal(t, pb.LegalHold_LEGAL_HOLD_OFF, l.secondary.getObject(lockedKey, nil).Version.Attributes.LegalHold)
}

func TestInvalidChangeBlocksTheLinkAndChangesNothing(t *testing.T) {
	for name, test := range map[string]struct {
		modify          func(*pb.Change)
		expectedMessage string
	}{
		"other ETag":    {func(change *pb.Change) { change.Version.Etag.Digest[0]++ }, "other content under that version ID"},
		"other size":    {func(change *pb.Change) { change.Version.Size++ }, "other content under that version ID"},
		"no tag":        {func(change *pb.Change) { change.Version.Id.Tag = 0 }, "other content under that version ID"},
		"delete marker": {func(change *pb.Change) { change.Version = &pb.Version{Id: change.Version.Id, IsDeleteMarker: true} }, "other content under that version ID"},
		"later epoch": {func(change *pb.Change) {
			change.Version.Id.Sequence = object.MakeVersionSequence(&pb.Link{Epoch: 3}, 1)
		}, "epoch 3"},
		"no version":    {func(change *pb.Change) { change.Version = nil }, "malformed"},
		"no ID":         {func(change *pb.Change) { change.Version.Id = nil }, "malformed"},
		"no key":        {func(change *pb.Change) { change.Key = nil }, "malformed"},
		"short ETag":    {func(change *pb.Change) { change.ConsumedEtags = []*pb.ETag{{Digest: []byte{1}}} }, "malformed"},
		"negative size": {func(change *pb.Change) { change.Version.Size = -1 }, "malformed"},
		"unknown type":  {func(change *pb.Change) { change.Type = 1000 }, "upgrade this site"},
		"long retention": {func(change *pb.Change) {
			change.Version.Attributes.Retention = makeRetention(pb.RetentionMode_RETENTION_MODE_COMPLIANCE, 366)
		}, "maximum retention"},
	} {
		t.Run(name, func(t *testing.T) {
			l, change := newLockedLink(t, &pb.ObjectAttributes{LegalHold: pb.LegalHold_LEGAL_HOLD_ON})
			l.secondary.config.MaxRetention = &pb.RetentionPeriod{Days: 365}
			l.secondary.publishConfig()
			expected := l.secondary.DumpRecords(keys.ColumnVersion, keys.ColumnETag)
			l.primary.putVersion("earlier in the cut", nil)
			test.modify(change)
			require.ErrorContains(t, l.pullChanges(change), test.expectedMessage)
			require.Equal(t, expected, l.secondary.DumpRecords(keys.ColumnVersion, keys.ColumnETag))
		})
	}
}

func TestScanFindsTheVersionsBetweenThePagesOfTheSecondary(t *testing.T) {
	runLongPulls(t, testScanBetweenPages)
}

func testScanBetweenPages(t *testing.T, l *testLink) {
	var removed, added []*pb.Version
	for range 2*site.MaxPageChangeCount + 100 {
		removed = append(removed, l.primary.sendCommand("key", objectstatetest.NewDelete(nil, nil)).Version)
		if len(removed) >= 2*site.MaxPageChangeCount-5 {
			added = append(added, l.primary.putVersion("key", nil))
		}
	}
	var markers []*pb.Change
	for _, change := range l.primary.collectChanges() {
		if change.Version.IsDeleteMarker {
			markers = append(markers, change)
		}
	}
	for _, version := range removed {
		l.primary.sendCommand("key", objectstatetest.NewDelete(nil, version.Id))
	}
	l.primary.collectChanges()
	// The secondary gets only the delete markers, and the primary keeps only the objects.
	primaryRanges := l.primary.testRanges
	l.primary.testRanges = newTestRanges(t, 1, nil)
	require.NoError(t, l.pullChanges())
	require.NoError(t, l.pullChanges(markers...))
	l.primary.testRanges = primaryRanges

	require.NoError(t, l.pullChanges(&pb.Change{Type: pb.ChangeType_CHANGE_TYPE_GAP}))
	require.Len(t, l.secondary.describeVersions(), len(added))
	require.Equal(t, l.primary.describeVersions(), l.secondary.describeVersions())
}

func TestPartOfACopyAtTheQuotaGetsThatReason(t *testing.T) {
	l := newTestLink(t)
	request := &pb.OpenPrefetch{ContentId: make([]byte, object.IDSize)}
	command := &pb.LinkCommand{Operation: &pb.LinkCommand_OpenPrefetch{OpenPrefetch: request}}
	uploadID := l.secondary.sendCommand("key", &pb.Command{Operation: &pb.Command_Link{Link: command}}).UploadId
	l.secondary.config.Quota = &pb.Quota{IsExceeded: true}
	l.secondary.publishConfig()
	outcome := l.secondary.sendCommand("key", objectstatetest.NewCommitPart(nil, uploadID, l.secondary.newPart(1, 10)))
	require.ErrorIs(t, object.DecodeError(outcome.Error), object.QuotaExceeded)
}
