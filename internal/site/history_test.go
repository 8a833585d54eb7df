package site_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site"
)

const (
	second = int64(time.Second / time.Microsecond)
	absent = pb.DivergenceReason_DIVERGENCE_REASON_ABSENT
)

var wholeGap = &pb.Change{Type: pb.ChangeType_CHANGE_TYPE_GAP}

// advanceTime returns the wall time in the middle of the 10 s that pass at both sites.
func (l *testLink) advanceTime() int64 {
	elapsedUs := max(l.primary.elapsedUs.Load(), l.secondary.elapsedUs.Load()) + 10*second
	l.primary.elapsedUs.Store(elapsedUs)
	l.secondary.elapsedUs.Store(elapsedUs)
	return startWall + elapsedUs - 5*second
}

func (l *testLink) promoteSecondary() {
	l.secondary.config.Link = &pb.Link{Role: pb.LinkRole_LINK_ROLE_PRIMARY, Epoch: 3, HasOddEpochs: true}
	l.secondary.publishConfig()
}

func (r *testRanges) planRollback(timeUs int64) *pb.RollbackPlan {
	position := &pb.TimePosition{WallUs: timeUs, EndUptimeUs: 1 << 62}
	request := &pb.PlanRollback{EndKey: keys.GetBucketSpan(testBucketID).End, TimeUs: timeUs, FirstPosition: position, LastPosition: position}
	return r.RunQuery(makeKey(""), &pb.Query{Operation: &pb.Query_PlanRollback{PlanRollback: request}}).RollbackPlan
}

func TestRollbackAtAFormerSecondaryCountsFromTheCommitsAtThePrimary(t *testing.T) {
	l := newTestLink(t)
	l.primary.putVersion("undeleted", nil)
	marker := l.primary.sendCommand("undeleted", objectstatetest.NewDelete(nil, nil)).Version
	require.NoError(t, l.pullChanges())
	l.advanceTime()
	l.primary.putVersion("image", nil)
	manifest, reclaimed := l.primary.putVersion("manifest", nil), l.primary.putVersion("reclaimed", nil)
	l.primary.sendCommand("undeleted", objectstatetest.NewDelete(nil, marker.Id))
	rollbackTime := l.advanceTime()
	overwritten := l.primary.putVersion("manifest", nil)
	l.primary.sendCommand("reclaimed", objectstatetest.NewDelete(nil, reclaimed.Id))
	l.advanceTime()
	require.NoError(t, l.pullChanges())
	l.promoteSecondary()

	plan := l.secondary.planRollback(rollbackTime)
	require.Len(t, plan.Actions, 1)
	require.Equal(t, manifest.Id.Sequence, plan.Actions[0].SourceSequence)
	require.Equal(t, [][]byte{[]byte("reclaimed")}, plan.LostKeys)
	require.Empty(t, plan.UncertainKeys)
	require.Contains(t, l.secondary.planRollback(overwritten.LastModifiedUs-second/2).UncertainKeys, []byte("manifest"))
}

func TestRollbackFindsItsVersionAboveOnesThatHaveArrivedLater(t *testing.T) {
	l := newTestLink(t)
	require.NoError(t, l.pullChanges())
	for range 200 {
		l.primary.putVersion("manifest", nil)
	}
	adopted := l.primary.collectChanges()
	expected := l.primary.putVersion("manifest", nil)
	rollbackTime := l.advanceTime()
	for range 70 {
		l.primary.putVersion("manifest", nil)
	}
	for _, change := range adopted {
		change.TimeUs = l.primary.getTime().WallUs
	}
	require.NoError(t, l.pullChanges(adopted...))
	l.promoteSecondary()
	require.Equal(t, expected.Id.Sequence, l.secondary.planRollback(rollbackTime).Actions[0].SourceSequence)
}

// listRollbackSources returns the sequence that a rollback to timeUs would restore for each key, or 0 for a delete marker.
func (r *testRanges) listRollbackSources(t *testing.T, timeUs int64) (sequences []uint64) {
	plan := r.planRollback(timeUs)
	require.Empty(t, plan.LostKeys)
	require.Empty(t, plan.UncertainKeys)
	for _, action := range plan.Actions {
		sequences = append(sequences, action.SourceSequence)
	}
	return sequences
}

func TestRollbackCountsAPostponedRemovalFromItsCommitAtThePrimary(t *testing.T) {
	for _, resolution := range []pb.Resolution{pb.Resolution_RESOLUTION_EXPIRE, pb.Resolution_RESOLUTION_ADOPT} {
		t.Run(resolution.String(), func(t *testing.T) {
			l := newTestLink(t)
			l.replica.DeleteDelayUs = second
			first, deleted := l.primary.putVersion("manifest", nil), l.primary.putVersion("manifest", nil)
			require.NoError(t, l.pullChanges())
			beforeRemoval := l.advanceTime()
			l.primary.sendCommand("manifest", objectstatetest.NewDelete(nil, deleted.Id))
			afterRemoval := l.advanceTime()
			require.NoError(t, l.pullChanges())
			l.advanceTime()
			isAdopted := resolution == pb.Resolution_RESOLUTION_ADOPT
			if isAdopted {
				l.secondary.config.Link.Role = pb.LinkRole_LINK_ROLE_PROMOTING
				l.secondary.publishConfig()
			}
			_, err := l.replica.ResolveDiverged(t.Context(), resolution)
			require.NoError(t, err)
			l.promoteSecondary()
			afterPromotion := l.advanceTime()
			l.secondary.putVersion("manifest", nil)

			require.Equal(t, []uint64{first.Id.Sequence}, l.secondary.listRollbackSources(t, afterRemoval))
			lostTimes := []int64{beforeRemoval}
			if isAdopted {
				lostTimes = append(lostTimes, afterPromotion)
				for _, timeUs := range lostTimes {
					require.Equal(t, []uint64{deleted.Id.Sequence}, l.secondary.listRollbackSources(t, timeUs))
				}
				l.advanceTime()
				require.Nil(t, l.secondary.sendCommand("manifest", objectstatetest.NewDelete(nil, deleted.Id)).Error)
				require.Equal(t, []uint64{first.Id.Sequence}, l.secondary.listRollbackSources(t, afterRemoval))
			}
			for _, timeUs := range lostTimes {
				require.Len(t, l.secondary.planRollback(timeUs).LostKeys, 1)
			}
		})
	}
}

func TestRollbackReportsAVersionAsLostThatHasReturnedAndBeenDeletedAgain(t *testing.T) {
	l := newTestLink(t)
	version := l.primary.putVersion("manifest", nil)
	require.NoError(t, l.pullChanges())
	change := l.primary.scanBucket()[0]
	rollbackTime := l.advanceTime()
	for _, changeType := range []pb.ChangeType{pb.ChangeType_CHANGE_TYPE_REMOVED, pb.ChangeType_CHANGE_TYPE_EXISTING} {
		change.Type, change.TimeUs = changeType, l.advanceTime()
		require.NoError(t, l.pullChanges(change.CloneVT()))
	}
	l.promoteSecondary()
	require.Len(t, l.secondary.describeVersions(), 1)
	require.Nil(t, l.secondary.sendCommand("manifest", objectstatetest.NewDelete(nil, version.Id)).Error)
	require.Equal(t, [][]byte{[]byte("manifest")}, l.secondary.planRollback(rollbackTime).LostKeys)
}

// putNullVersion writes as a primary does while it is unlinked, so no change reaches the secondary.
func (l *testLink) putNullVersion(command *pb.Command) *pb.Version {
	l.primary.config.Versioning, l.primary.config.IsLockEnabled = pb.Versioning_VERSIONING_SUSPENDED, false
	l.primary.publishConfig()
	outcome := l.primary.sendCommand("key", command)
	require.True(l.t, outcome.Version.Id.IsNull)
	l.primary.collectChanges()
	return outcome.Version
}

func TestNullVersionReplacesThatOfTheSecondary(t *testing.T) {
	l := newTestLink(t)
	newPut := func() *pb.Command { return objectstatetest.NewPut(nil, l.primary.newPart(1, 10), nil) }
	expectedDiverged := map[string]pb.DivergenceReason{}
	var replaced *pb.Version
	for _, command := range []*pb.Command{newPut(), newPut(), objectstatetest.NewDelete(nil, nil), newPut()} {
		version := l.putNullVersion(command)
		require.NoError(t, l.pullChanges(wholeGap))
		require.Equal(t, version.Id.Sequence, l.secondary.getObject("key", &pb.VersionID{IsNull: true}).Version.GetId().GetSequence())
		if replaced != nil && !replaced.IsDeleteMarker {
			expectedDiverged[nameVersion([]byte("key"), replaced.Id.Sequence)] = absent
			require.True(t, replaced.Etag.EqualVT(l.secondary.getObject("key", &pb.VersionID{Sequence: replaced.Id.Sequence}).Version.GetEtag()))
		}
		require.Equal(t, expectedDiverged, l.listDiverged())
		replaced = version
	}
	l.secondary.elapsedUs.Add(second)
	l.pruneDiverged()
	require.Equal(t, l.primary.describeVersions(), l.secondary.describeVersions())
}

func TestSkipOfALockedNullVersionReportsItAndSparesItsSuccessors(t *testing.T) {
	l := newTestLink(t)
	newPut := func() *pb.Command { return objectstatetest.NewPut(nil, l.primary.newPart(1, 10), nil) }
	first := l.putNullVersion(newPut())
	require.NoError(t, l.pullChanges())
	locking := l.primary.scanBucket()[0]
	locking.Version.Attributes = &pb.ObjectAttributes{Retention: makeRetention(pb.RetentionMode_RETENTION_MODE_COMPLIANCE, 1)}
	require.NoError(t, l.pullChanges(locking))
	l.putNullVersion(newPut())
	require.ErrorContains(t, l.pullChanges(wholeGap), "other content under that version ID")
	for range 2 {
		require.NoError(t, l.replica.SkipVersion(t.Context(), &pb.VersionKey{ObjectKey: []byte("key")}))
		require.NoError(t, l.pullChanges())
	}
	require.Equal(t, map[string]pb.DivergenceReason{nameVersion([]byte("key"), first.Id.Sequence): absent}, l.listDiverged())

	l.secondary.elapsedUs.Store(2 * day)
	third := l.putNullVersion(newPut())
	require.NoError(t, l.pullChanges(wholeGap))
	require.Equal(t, third.Id.Sequence, l.secondary.getObject("key", nil).Version.Id.Sequence)
}

func TestSkipOfTheIDNullByThePreviousReleaseHidesNoLaterVersion(t *testing.T) {
	l := newTestLink(t)
	skip := &pb.LinkCommand{Operation: &pb.LinkCommand_SkipVersion{SkipVersion: &pb.VersionKey{ObjectKey: []byte("key")}}}
	require.Nil(t, l.secondary.sendCommand("", &pb.Command{Operation: &pb.Command_Link{Link: skip}}).Error)
	l.putNullVersion(objectstatetest.NewPut(nil, l.primary.newPart(1, 10), nil))
	require.NoError(t, l.pullChanges())
	require.Equal(t, l.primary.describeVersions(), l.secondary.describeVersions())
}

func TestSkippedVersionThatIsHereGetsItsHoldAndItsRemoval(t *testing.T) {
	governance := pb.RetentionMode_RETENTION_MODE_GOVERNANCE
	l, change := newLockedLink(t, &pb.ObjectAttributes{Retention: makeRetention(governance, 1)})
	l.secondary.config.MaxRetention = &pb.RetentionPeriod{Days: 10}
	l.secondary.publishConfig()
	id, name := change.Version.Id, nameVersion(change.Key, change.Version.Id.Sequence)
	change.Type, change.Version.Attributes.Retention = pb.ChangeType_CHANGE_TYPE_RETENTION_SET, makeRetention(governance, 100)
	require.ErrorContains(t, l.pullChanges(change.CloneVT()), "maximum retention")
	require.NoError(t, l.replica.SkipVersion(t.Context(), &pb.VersionKey{ObjectKey: change.Key, Sequence: id.Sequence, Tag: id.Tag}))

	change.Type, change.Version.Attributes.LegalHold = pb.ChangeType_CHANGE_TYPE_HOLD_SET, pb.LegalHold_LEGAL_HOLD_ON
	require.NoError(t, l.pullChanges(change.CloneVT()))
	attributes := l.secondary.getObject(lockedKey, nil).Version.Attributes
	require.Equal(t, pb.LegalHold_LEGAL_HOLD_ON, attributes.LegalHold)
	require.True(t, makeRetention(governance, 1).EqualVT(attributes.Retention))
	require.Equal(t, pb.DivergenceReason_DIVERGENCE_REASON_LOCK, l.listDiverged()[name])

	change.Type = pb.ChangeType_CHANGE_TYPE_REMOVED
	require.NoError(t, l.pullChanges(change))
	require.Equal(t, pb.DivergenceReason_DIVERGENCE_REASON_REMOVED, l.listDiverged()[name])
}

func TestETagThatALockPostponesIsReportedAndArrivesAtItsEnd(t *testing.T) {
	l, change := newLockedLink(t, &pb.ObjectAttributes{Retention: makeRetention(pb.RetentionMode_RETENTION_MODE_COMPLIANCE, 1)})
	original, name := change.Version, nameVersion(change.Key, change.Version.Id.Sequence)
	command := objectstatetest.NewPut(nil, l.primary.newPart(1, 10), nil)
	command.Precondition = &pb.Precondition{IfMatch: []string{string(object.AppendETag(nil, original.Etag.Digest, 0))}}
	successor := l.primary.sendCommand(lockedKey, command).Version
	l.primary.elapsedUs.Store(2 * day)
	l.primary.sendCommand(lockedKey, objectstatetest.NewDelete(nil, successor.Id))
	l.primary.sendCommand(lockedKey, &pb.Command{Operation: &pb.Command_PutTags{PutTags: &pb.PutTags{}}})
	require.NoError(t, l.pullChanges())
	l.pruneDiverged()
	require.True(t, original.Etag.EqualVT(l.secondary.getObject(lockedKey, original.Id).Version.Etag), "a locked version has changed")
	require.Equal(t, map[string]pb.DivergenceReason{name: pb.DivergenceReason_DIVERGENCE_REASON_LOCK}, l.listDiverged())

	l.secondary.elapsedUs.Store(2 * day)
	l.pruneDiverged()
	require.Empty(t, l.listDiverged())
	require.Equal(t, l.primary.describeVersions(), l.secondary.describeVersions())
}

func TestFollowerOfAPromotionReleasesNoCutFromDuringTheAdoption(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := makeTestLink(t)
		link := l.secondary.config.Link
		link.IsComplete = true
		for _, key := range []string{"catalog", "image"} {
			l.primary.putVersion(key, nil)
			l.primary.appendCut()
		}
		puller := &site.Puller{Replica: l.replica, Source: l.primary, Link: link, Monitor: site.NewMonitor()}
		require.NoError(t, puller.PrepareInbox(t.Context(), link.Epoch, &pb.FeedPosition{}, true))
		var versionCounts []int
		l.secondary.observeCommand = func(_ objectstatetest.Request, command *pb.Command, _ *pb.Outcome) error {
			if command.GetLink().GetFinishPages() != 0 {
				versionCounts = append(versionCounts, len(l.secondary.describeVersions()))
			}
			return nil
		}
		l.runPuller(l.primary)
		require.Equal(t, []int{2}, versionCounts)
	})
}

func TestSecondaryKeepsItsCutUntilTheLossOfARecoveryIsAccepted(t *testing.T) {
	l := newTestLink(t)
	require.NoError(t, l.pullChanges())
	l.primary.putVersion("manifest", nil)
	const epoch = 1 << 32
	for _, command := range []*pb.Command{
		{Operation: &pb.Command_MarkRecovered{MarkRecovered: &pb.MarkRecovered{Epoch: epoch}}},
		{Operation: &pb.Command_ReconcileRange{ReconcileRange: &pb.ReconcileRange{Epoch: epoch, FloorLagUs: day}}},
	} {
		require.Nil(t, l.primary.sendCommand("", command).Error)
	}
	require.ErrorContains(t, l.pullChanges(wholeGap), "resume-deletions")
	require.Empty(t, l.secondary.describeVersions())

	require.Nil(t, l.primary.sendCommand("", &pb.Command{Operation: &pb.Command_ResumeDeletions{ResumeDeletions: epoch}}).Error)
	require.NoError(t, l.pullChanges())
	require.Equal(t, l.primary.describeVersions(), l.secondary.describeVersions())
}

// A recovery that loses an adoption leaves such a record at a primary, where a client can then delete the version.
func TestDivergedRecordThatOutlivesItsVersionIsIgnored(t *testing.T) {
	l := newTestLink(t)
	l.replica.DeleteDelayUs = day
	version := l.primary.putVersion("key", nil)
	require.NoError(t, l.pullChanges())
	existing := l.primary.scanBucket()[0]
	require.NoError(t, l.pullChanges(&pb.Change{Key: existing.Key, Type: pb.ChangeType_CHANGE_TYPE_REMOVED, Version: existing.Version}))
	require.Len(t, l.listDiverged(), 1)
	secondaryLink := l.secondary.config.Link
	secondaryLink.Role = pb.LinkRole_LINK_ROLE_PRIMARY
	l.secondary.publishConfig()
	require.Nil(t, l.secondary.sendCommand("key", objectstatetest.NewDelete(nil, version.Id)).Error)
	secondaryLink.Role = pb.LinkRole_LINK_ROLE_SECONDARY
	l.secondary.publishConfig()
	require.Empty(t, l.listDiverged())

	require.NoError(t, l.pullChanges(existing))
	require.Len(t, l.secondary.describeVersions(), 1)
	require.Empty(t, l.listDiverged())
}

// The link is down from before --to. The times of the primary are wrong at the commits, and right at the next read.
func TestRollbackIsUncertainAcrossAStepOfTheFormerPrimary(t *testing.T) {
	for name, test := range map[string]struct {
		commitLeadUs, previousLeadUs int64
		corrections                  []*pb.TimeCorrection
	}{
		"behind since the last read": {commitLeadUs: -12 * second, previousLeadUs: -12 * second},
		"ahead since the last read":  {commitLeadUs: 12 * second, previousLeadUs: 12 * second},
		"behind within the outage":   {commitLeadUs: -12 * second, corrections: []*pb.TimeCorrection{{UptimeUs: 1, SizeUs: 12 * second}}},
		"ahead within the outage":    {commitLeadUs: 12 * second, corrections: []*pb.TimeCorrection{{UptimeUs: 1, SizeUs: 12 * second}}},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTestLink(t)
			l.primary.clock = &pb.SourceClock{LeadUs: test.previousLeadUs, SubtractedLeadUs: test.previousLeadUs}
			first, deleted := l.primary.putVersion("overwritten", nil), l.primary.putVersion("deleted", nil)
			require.NoError(t, l.pullChanges())
			l.advanceTime()
			l.advanceTime()
			earlyTime := l.advanceTime()
			l.advanceTime()
			l.advanceTime()
			beforeChanges := l.advanceTime()
			l.primary.putVersion("overwritten", nil)
			l.primary.sendCommand("deleted", objectstatetest.NewDelete(nil, deleted.Id))
			afterChanges := l.advanceTime()
			changes := l.primary.collectChanges()
			for _, change := range changes {
				change.TimeUs += test.commitLeadUs
			}
			l.advanceTime()
			l.primary.clock = &pb.SourceClock{Corrections: test.corrections}
			require.NoError(t, l.pullChanges(changes...))
			l.promoteSecondary()

			// The plain conversion puts the changes on the wrong side of one of these times.
			wrongTime := beforeChanges
			if test.commitLeadUs > 0 {
				wrongTime = afterChanges
			}
			require.Equal(t, [][]byte{[]byte("deleted"), []byte("overwritten")}, l.secondary.planRollback(wrongTime).UncertainKeys)
			plan := l.secondary.planRollback(earlyTime)
			require.Empty(t, plan.UncertainKeys)
			require.Equal(t, first.Id.Sequence, plan.Actions[0].SourceSequence)
		})
	}
}

func TestChangeAfterTheCutThatFollowsAStepHasAnExactTime(t *testing.T) {
	l := newTestLink(t)
	l.primary.clock = &pb.SourceClock{LeadUs: 60 * second, SubtractedLeadUs: 60 * second}
	first := l.primary.putVersion("manifest", nil)
	require.NoError(t, l.pullChanges())
	l.primary.clock = &pb.SourceClock{}
	for range 2 {
		require.NoError(t, l.pullChanges())
	}
	rollbackTime := l.advanceTime()
	l.primary.putVersion("manifest", nil)
	require.NoError(t, l.pullChanges())
	l.promoteSecondary()
	require.Equal(t, []uint64{first.Id.Sequence}, l.secondary.listRollbackSources(t, rollbackTime))
}

// A gateway answers a read of a secondary only once FinishedPage has reached AppliedPage.
func TestRelinkedSecondaryIsReadableWithoutItsPeer(t *testing.T) {
	l := newTestLink(t)
	l.primary.putVersion("image", nil)
	require.NoError(t, l.pullChanges())
	isReadable := func() bool {
		query := &pb.Query{Operation: &pb.Query_Link{Link: &pb.LinkQuery{Operation: &pb.LinkQuery_GetControl{GetControl: true}}}}
		replica := l.secondary.getObject("image", nil).Replica
		require.True(t, replica.GetIsComplete())
		return l.secondary.RunQuery(makeKey(""), query).Link.GetControl().GetFinishedPage() >= replica.AppliedPage
	}
	require.True(t, isReadable())
	for _, link := range []*pb.Link{
		{Role: pb.LinkRole_LINK_ROLE_PRIMARY, Epoch: 3},
		{Epoch: 3},
		{Role: pb.LinkRole_LINK_ROLE_PRIMARY, Epoch: 3},
		{Role: pb.LinkRole_LINK_ROLE_SECONDARY, Epoch: 3, IsComplete: true},
	} {
		l.secondary.config.Link = link
		l.secondary.publishConfig()
	}
	require.NoError(t, (&site.Puller{Replica: l.replica, Monitor: site.NewMonitor()}).FinishRelease(t.Context()))
	require.True(t, isReadable())
}

// The second primary has the disks of the first from before its writes. Either may have skipped sequences after a power loss.
func TestRestoredPrimaryIssuesHigherSequencesThanItsLostHistory(t *testing.T) {
	for _, resumptionCounts := range [][2]int{{0, 0}, {1, 1}, {1, 0}} {
		t.Run(fmt.Sprint("resumptions ", resumptionCounts), func(t *testing.T) {
			l := newTestLink(t)
			restored := newTestRanges(t, 1, l.primary.config.Link)
			for index, primary := range []*testRanges{l.primary.testRanges, restored} {
				primary.putVersion("earlier", nil)
				for range resumptionCounts[index] {
					primary.resumeRanges()
				}
			}
			var lost *pb.Version
			for range 40 {
				lost = l.primary.putVersion("manifest", nil)
			}
			restored.elapsedUs.Store(l.primary.elapsedUs.Load() + second)
			require.Greater(t, restored.putVersion("manifest", nil).Id.Sequence, lost.Id.Sequence)
		})
	}
}

// The numbers of a feed and of an inbox come from the same sequence as upload IDs.
func TestResumptionSkipsTheSequencesAfterALostWriteToAnIdlePrimary(t *testing.T) {
	l := newTestLink(t)
	resumed := newTestRanges(t, 1, l.primary.config.Link)
	l.primary.elapsedUs.Store(day)
	l.primary.putVersion("lost", nil)
	lostID := l.primary.sendCommand("image", objectstatetest.NewCreateUpload(nil, nil)).UploadId
	resumed.resumeRanges()
	require.Greater(t, resumed.sendCommand("image", objectstatetest.NewCreateUpload(nil, nil)).UploadId[:8], lostID[:8])
}

func TestVersionAfterAnUnlinkIsTheNewestOfItsKey(t *testing.T) {
	l := newTestLink(t)
	linked := l.primary.putVersion("manifest", nil)
	l.primary.config.Link.Role = pb.LinkRole_LINK_ROLE_NONE
	l.primary.publishConfig()
	require.Greater(t, l.primary.putVersion("manifest", nil).Id.Sequence, linked.Id.Sequence)
}
