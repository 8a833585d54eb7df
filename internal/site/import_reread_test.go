package site_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// The model has one imported version, whose copy has no lock and stale tags, in a bucket that is rereading. A merge can be
// repeated at any later step, also after the reread has ended.

type rereadStep string

const (
	stepMerge       rereadStep = "merge"
	stepEnd         rereadStep = "end the reread"
	stepSetTags     rereadStep = "set tags"
	stepRetain      rereadStep = "set a GOVERNANCE retention of 20 days"
	stepReleaseHold rereadStep = "release the hold"
	stepDelete      rereadStep = "delete"
	// stepExpire is a lifecycle rule for the stale tags. Only the model takes it.
	stepExpire rereadStep = "expire"
)

type rereadOmission string

const (
	omitNoRule        rereadOmission = ""
	omitDeletionHold  rereadOmission = "deletions do not wait"
	omitLifecycleHold rereadOmission = "lifecycle does not wait"
	omitStrengthening rereadOmission = "a merge replaces the retention"
	omitEndedCheck    rereadOmission = "a retention that has ended raises the mode"
	omitClientTags    rereadOmission = "a merge replaces the tags of a client"
	omitPhaseCheck    rereadOmission = "a merge applies after the end"
)

const (
	governanceMode = pb.RetentionMode_RETENTION_MODE_GOVERNANCE
	complianceMode = pb.RetentionMode_RETENTION_MODE_COMPLIANCE
)

// modelVersion is what a client can read. Its retention ends after dayCount days, which can be negative.
type modelVersion struct {
	isRemoved, hasHold bool
	mode               pb.RetentionMode
	dayCount           int64
	tags               string
}

func (v modelVersion) isRetained() bool { return v.dayCount > 0 }

type rereadState struct {
	modelVersion
	hasClientTags, isMerged, hasEnded bool
}

var modelSources = []modelVersion{
	{tags: "source"}, {tags: "source", hasHold: true, mode: complianceMode, dayCount: 10}, {tags: "source", mode: complianceMode, dayCount: -10},
}

func (s rereadState) takeStep(step rereadStep, source modelVersion, omitted rereadOmission) rereadState {
	isLocked := s.hasHold || s.isRetained()
	switch {
	case step == stepEnd:
		s.hasEnded = s.isMerged
	case step == stepMerge && s.hasEnded && omitted != omitPhaseCheck:
	case s.isRemoved:
	case step == stepMerge:
		if !s.isRetained() || omitted == omitStrengthening {
			s.mode, s.dayCount = source.mode, source.dayCount
		} else if source.isRetained() || omitted == omitEndedCheck {
			s.mode, s.dayCount = max(s.mode, source.mode), max(s.dayCount, source.dayCount)
		}
		if s.hasHold, s.isMerged = s.hasHold || source.hasHold, true; !s.hasClientTags || omitted == omitClientTags {
			s.tags = source.tags
		}
	case step == stepSetTags:
		s.tags, s.hasClientTags = "client", s.hasClientTags || !s.hasEnded
	case step == stepRetain && (!s.isRetained() || s.mode == governanceMode):
		s.mode, s.dayCount = governanceMode, 20
	case step == stepReleaseHold:
		s.hasHold = false
	case step == stepDelete && !isLocked && (s.hasEnded || omitted == omitDeletionHold),
		step == stepExpire && !isLocked && s.tags == "stale" && (s.hasEnded || omitted == omitLifecycleHold):
		s.modelVersion = modelVersion{isRemoved: true}
	}
	return s
}

// findRereadViolation returns the promise that a step from before to after breaks, or "".
func findRereadViolation(step rereadStep, source modelVersion, before, after rereadState) string {
	switch {
	case after.isRemoved && (source.isRetained() || step == stepExpire && !before.isRemoved):
		return "a version is removed that its source's lock or tags protect"
	case step != stepMerge || after.isRemoved:
	case before.hasEnded && before != after:
		return "a merge changes a bucket whose import has finished"
	case before.hasEnded:
	case before.isRetained() && (after.mode < before.mode || after.dayCount < before.dayCount):
		return "a merge weakens a retention"
	case source.hasHold && !after.hasHold || source.isRetained() && (after.mode < source.mode || after.dayCount < source.dayCount):
		return "the lock is weaker than the source's"
	case after.isRetained() && after.mode == complianceMode && !source.isRetained():
		return "a retention becomes irrevocable that was so at neither side"
	case before.tags == "client" && after.tags != "client" || before.tags != "client" && after.tags != source.tags:
		return "the tags are not the last ones that were set"
	}
	return ""
}

// exploreReread returns a shortest history for each step from each reachable state, or the first violation.
func exploreReread(source modelVersion, omitted rereadOmission) (histories [][]rereadStep, violation string) {
	queue := []rereadState{{modelVersion: modelVersion{tags: "stale"}}}
	paths := map[rereadState][]rereadStep{queue[0]: nil}
	for ; len(queue) > 0; queue = queue[1:] {
		for _, step := range []rereadStep{stepMerge, stepEnd, stepSetTags, stepRetain, stepReleaseHold, stepDelete, stepExpire} {
			next, history := queue[0].takeStep(step, source, omitted), append(slices.Clone(paths[queue[0]]), step)
			if violation := findRereadViolation(step, source, queue[0], next); violation != "" {
				return nil, fmt.Sprint(violation, ": ", history)
			}
			if _, isKnown := paths[next]; !isKnown {
				paths[next], queue = history, append(queue, next)
			}
			histories = append(histories, history)
		}
	}
	return histories, ""
}

func TestRereadModelDetectsEachOmission(t *testing.T) {
	t.Parallel()
	for _, omitted := range []rereadOmission{
		omitNoRule, omitDeletionHold, omitLifecycleHold, omitStrengthening, omitEndedCheck, omitClientTags, omitPhaseCheck,
	} {
		var violations string
		for _, source := range modelSources {
			_, violation := exploreReread(source, omitted)
			violations += violation
		}
		require.Equal(t, omitted == omitNoRule, violations == "", "%s: %s", omitted, violations)
	}
}

func (v modelVersion) describeAttributes() *pb.ObjectAttributes {
	attributes := &pb.ObjectAttributes{Tags: makeTags(v.tags)}
	if v.dayCount != 0 {
		attributes.Retention = makeRetention(v.mode, v.dayCount)
	}
	if v.hasHold {
		attributes.LegalHold = pb.LegalHold_LEGAL_HOLD_ON
	}
	return attributes
}

func (b *mockBucket) readModelVersion(key string, id *pb.VersionID) modelVersion {
	attributes := b.getObject(key, id).Version.GetAttributes()
	if attributes == nil {
		return modelVersion{isRemoved: true}
	}
	read := modelVersion{tags: string(attributes.Tags[0].Value), hasHold: attributes.LegalHold == pb.LegalHold_LEGAL_HOLD_ON}
	if retention := attributes.Retention; retention != nil {
		read.mode, read.dayCount = retention.Mode, (retention.RetainUntilUs-startWall)/day
	}
	return read
}

func TestRangesFollowTheRereadModel(t *testing.T) {
	for index, source := range modelSources {
		t.Run(fmt.Sprint("source ", index), func(t *testing.T) {
			b := newMockBucket(t)
			histories, _ := exploreReread(source, omitNoRule)
			histories = slices.DeleteFunc(histories, func(history []rereadStep) bool { return slices.Contains(history, stepExpire) })
			var versions []*servedVersion
			for index := range histories {
				versions = append(versions, b.addVersion(fmt.Sprint("key ", index), "id", 1, "content"))
				versions[index].attributes.Tags = makeTags("stale")
			}
			require.Empty(t, b.importVersions(versions...))
			for index, history := range histories {
				b.setPhase(pb.ImportPhase_IMPORT_PHASE_REREADING)
				key, id, state := versions[index].Key, b.selectVersion("id"), rereadState{modelVersion: modelVersion{tags: "stale"}}
				versions[index].attributes = source.describeAttributes()
				commands := map[rereadStep]*pb.Command{
					stepSetTags: {Operation: &pb.Command_PutTags{PutTags: &pb.PutTags{Version: id, Tags: makeTags("client")}}},
					stepRetain:  {Operation: &pb.Command_PutRetention{PutRetention: &pb.PutRetention{Version: id, Retention: makeRetention(governanceMode, 20)}}},
					stepReleaseHold: {Operation: &pb.Command_PutLegalHold{
						PutLegalHold: &pb.PutLegalHold{Version: id, LegalHold: pb.LegalHold_LEGAL_HOLD_OFF},
					}},
					stepDelete: objectstatetest.NewDelete(nil, id),
				}
				for _, step := range history {
					switch state = state.takeStep(step, source, omitNoRule); {
					case step == stepMerge:
						position := &pb.ScanPosition{Key: []byte(key), EndKey: []byte(key + "\x00")}
						_, _, skipped, err := b.makeImporter().RereadPage(t.Context(), position, nil)
						require.Empty(t, skipped)
						require.True(t, err == nil || state.hasEnded && object.GetCode(err) == object.Conflict, "%v: %v", history, err)
					case step != stepEnd:
						b.sendCommand(key, commands[step])
					case state.hasEnded:
						b.setPhase(pb.ImportPhase_IMPORT_PHASE_FINISHED)
					}
					require.Equal(t, state.modelVersion, b.readModelVersion(key, id), "%v", history)
				}
			}
		})
	}
}

func TestRereadCoversAllRangesAndEntersTheFeed(t *testing.T) {
	b := newMockBucket(t)
	var versions []*servedVersion
	for _, key := range []string{"a", "b", "c", "gone"} {
		versions = append(versions, b.addVersion(key, "id", 1, "content"))
	}
	require.Empty(t, b.importVersions(versions...))
	b.SplitRange(makeKey("b"))
	b.config.FeedId = 1
	b.setPhase(pb.ImportPhase_IMPORT_PHASE_REREADING)
	written := b.putVersion("a", nil)
	require.Nil(t, b.sendCommand("a", objectstatetest.NewDelete(nil, written.Id)).Error, "a new version can be deleted")
	b.putVersion("b", nil)
	feed := &testSource{testRanges: b.testRanges, isCollected: map[string]bool{}}
	feed.collectChanges()
	versions[0].attributes.Tags, versions[1].attributes.LegalHold = makeTags("a"), pb.LegalHold_LEGAL_HOLD_ON
	versions[2].attributes.Retention, versions[3].errorCode = makeRetention(complianceMode, 10), "NoSuchVersion"

	var skipped []*pb.SkippedVersion
	totalCount := 0
	for position := (&pb.ScanPosition{}); position != nil; {
		next, versionCount, pageSkipped, err := b.makeImporter().RereadPage(t.Context(), position, nil)
		require.NoError(t, err)
		position, totalCount, skipped = next, totalCount+versionCount, append(skipped, pageSkipped...)
	}
	require.Equal(t, 4, totalCount)
	require.True(t, len(skipped) == 1 && skipped[0].IsGone, "%v", skipped)
	var changes []string
	for index, change := range feed.collectChanges() {
		b.requireImported(versions[index])
		changes = append(changes, fmt.Sprintf("%s %s %s", change.Key, object.FormatVersionID(change.Version.Id), change.Type))
	}
	require.Equal(t, []string{"a id CHANGE_TYPE_TAGS_SET", "b id CHANGE_TYPE_HOLD_SET", "c id CHANGE_TYPE_RETENTION_SET"}, changes)
}

func TestLifecycleWaitsForTheRereadAndANullVersionDoesNot(t *testing.T) {
	b := newMockBucket(t)
	require.Empty(t, b.importVersions(b.addVersion("expired", "null", 1, "a"), b.addVersion("replaced", "null", 1, "b")))
	b.config.Lifecycle = &pb.Lifecycle{Rules: []*pb.LifecycleRule{{Id: "rule", IsEnabled: true, ExpirationDays: 1}}}
	b.elapsedUs.Store(3 * day)
	hasLifecycleAction := func() (hasAction bool) {
		b.ReadRange(makeKey(""), func(view statemachine.View) error {
			step, err := objectstate.ScanLifecycle(view, nil, b.getTime(), day)
			hasAction = step.Command != nil
			return err
		})
		return hasAction
	}
	b.setPhase(pb.ImportPhase_IMPORT_PHASE_REREADING)
	require.False(t, hasLifecycleAction())
	outcome := b.sendCommand("replaced", objectstatetest.NewDelete(nil, b.selectVersion("null")))
	require.ErrorIs(t, object.DecodeError(outcome.Error), object.AccessDenied, "with object lock")
	b.config.IsLockEnabled, b.config.Versioning = false, pb.Versioning_VERSIONING_SUSPENDED
	b.publishConfig()
	require.True(t, b.putVersion("replaced", nil).ReplacesObject)
	b.setPhase(pb.ImportPhase_IMPORT_PHASE_FINISHED)
	require.True(t, hasLifecycleAction())
}
