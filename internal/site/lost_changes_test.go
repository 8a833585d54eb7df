package site_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

// saveRecords returns a function that sets the records of span back to their present values.
func (r *testRanges) saveRecords(span keys.Span) (restoreRecords func()) {
	var columns []keys.Column
	for column := range keys.Column(math.MaxUint8) {
		columns = append(columns, column)
	}
	records := r.DumpRecords(columns...)
	return func() {
		for _, column := range columns {
			lower, upper := span.GetBounds(column)
			require.NoError(r.t, r.DB.DeleteRange(lower, upper, nil))
			for key, value := range records {
				if string(lower) <= key && key < string(upper) {
					require.NoError(r.t, r.DB.Set([]byte(key), []byte(value), nil))
				}
			}
		}
		r.RecreateMachines()
	}
}

func (r *testRanges) resumeRanges() {
	for _, span := range r.ListSpans() {
		command := &pb.Command{Operation: &pb.Command_ResumeRange{ResumeRange: &pb.ResumeRange{}}}
		require.Nil(r.t, r.ApplyRequest(r.newRequest(span.Start, command)).Error)
	}
}

func (l *testLink) hasLostChanges() bool {
	hasLoss, err := l.replica.HasLostChanges(l.t.Context(), 0)
	require.NoError(l.t, err)
	return hasLoss
}

// scanAfterLoss does what the controller does once it has found a loss.
func (l *testLink) scanAfterLoss() {
	l.secondary.config.Link.IsComplete = false
	l.secondary.publishConfig()
	_, err := l.replica.CloseInbox(l.t.Context())
	require.NoError(l.t, err)
	require.NoError(l.t, l.pullChanges())
	require.True(l.t, l.secondary.config.Link.IsComplete)
	require.False(l.t, l.hasLostChanges())
}

// pullUntilRelease stops the puller once it has released pages, before it applies them.
func (l *testLink) pullUntilRelease() {
	l.observeCommand = func(objectstatetest.Request, *pb.PullProgress) error {
		query := &pb.Query{Operation: &pb.Query_Link{Link: &pb.LinkQuery{Operation: &pb.LinkQuery_GetControl{GetControl: true}}}}
		if control := l.secondary.RunQuery(makeKey(""), query).Link.Control; control.ReleasedPage != control.FinishedPage {
			return errOutcomeLost
		}
		return nil
	}
	require.ErrorIs(l.t, l.pullChanges(), errOutcomeLost)
	l.observeCommand = func(objectstatetest.Request, *pb.PullProgress) error { return nil }
}

// The first range has the inbox.
func TestSecondaryScansAfterARangeHasLostAPage(t *testing.T) {
	for rangeIndex := range 2 {
		t.Run(fmt.Sprint("range ", rangeIndex), func(t *testing.T) {
			l := newTestLink(t)
			l.secondary.SplitRange(makeKey("m"))
			l.primary.putVersion("stored", nil)
			require.NoError(t, l.pullChanges())
			restoreRecords := l.secondary.saveRecords(l.secondary.ListSpans()[rangeIndex])
			l.primary.putVersion("image", nil)
			l.primary.putVersion("unwitnessed", nil)
			require.NoError(t, l.pullChanges())
			l.secondary.resumeRanges()
			require.False(t, l.hasLostChanges(), "a resumption without a loss")

			restoreRecords()
			l.secondary.resumeRanges()
			require.True(t, l.hasLostChanges())
			l.primary.putVersion("written later", nil)
			require.NoError(t, l.pullChanges())
			require.True(t, l.hasLostChanges(), "a later release has hidden the loss")
			l.scanAfterLoss()
			require.Equal(t, l.primary.describeVersions(), l.secondary.describeVersions())
		})
	}
}

func TestCopyThatIsLostBeforeItsPageIsAppliedCountsAsALoss(t *testing.T) {
	l := newTestLink(t)
	l.secondary.SplitRange(makeKey("m"))
	require.NoError(t, l.pullChanges())
	restoreRecords := l.secondary.saveRecords(l.secondary.ListSpans()[1])
	// The same release omits a version.
	l.primary.sendCommand("omitted", objectstatetest.NewDelete(nil, l.primary.putVersion("omitted", nil).Id))
	l.primary.putVersion("unwitnessed", nil)
	l.pullUntilRelease()
	restoreRecords()
	l.secondary.resumeRanges()
	require.NoError(t, l.pullChanges())
	require.True(t, l.hasLostChanges())
	l.scanAfterLoss()
	require.Equal(t, l.primary.describeVersions(), l.secondary.describeVersions())
}

func (l *testLink) confirmRanges() (hasLoss bool) {
	hasLoss, err := l.replica.ConfirmRanges(l.t.Context(), 0)
	require.NoError(l.t, err)
	return hasLoss
}

func TestResumedRangeOfASecondaryIsUnconfirmedUntilItIsKnownToHaveItsChanges(t *testing.T) {
	l := newTestLink(t)
	isUnconfirmed := func(key string) bool { return l.secondary.getObject(key, nil).Replica.IsUnconfirmed }
	l.secondary.SplitRange(makeKey("m"))
	require.NoError(t, l.pullChanges())
	restoreRecords := l.secondary.saveRecords(l.secondary.ListSpans()[1])
	l.primary.putVersion("unwitnessed", nil)
	require.NoError(t, l.pullChanges())
	require.False(t, isUnconfirmed("unwitnessed"))

	l.secondary.resumeRanges()
	l.secondary.publishConfig()
	l.secondary.SplitRange(makeKey("c"))
	require.True(t, isUnconfirmed("a") && isUnconfirmed("d") && isUnconfirmed("unwitnessed"))
	require.False(t, l.confirmRanges())
	require.False(t, isUnconfirmed("a") || isUnconfirmed("d") || isUnconfirmed("unwitnessed"))

	restoreRecords()
	l.secondary.resumeRanges()
	require.True(t, l.confirmRanges())
	require.True(t, isUnconfirmed("unwitnessed"))
	l.scanAfterLoss()
	require.False(t, l.confirmRanges())
	require.False(t, isUnconfirmed("unwitnessed"))
}

// The ranges have been confirmed, but a former puller releases a page whose copy it had sealed before the resumption.
func TestRangeThatAppliesAPageWithoutItsCopyIsUnconfirmed(t *testing.T) {
	l := newTestLink(t)
	l.secondary.SplitRange(makeKey("m"))
	require.NoError(t, l.pullChanges())
	restoreRecords := l.secondary.saveRecords(l.secondary.ListSpans()[1])
	l.primary.putVersion("unwitnessed", nil)
	l.pullUntilRelease()
	restoreRecords()
	require.NoError(t, l.pullChanges())
	require.True(t, l.secondary.getObject("unwitnessed", nil).Replica.IsUnconfirmed)
}

func TestManyOmissionsHideNoLostCopy(t *testing.T) {
	for _, losesCopy := range []bool{false, true} {
		t.Run(fmt.Sprint("loses a copy: ", losesCopy), func(t *testing.T) {
			l := newTestLink(t)
			l.secondary.SplitRange(makeKey("m"))
			require.NoError(t, l.pullChanges())
			restoreRecords := l.secondary.saveRecords(l.secondary.ListSpans()[1])
			for index := range 1500 {
				key := fmt.Sprint("deleted-", index)
				l.primary.sendCommand(key, objectstatetest.NewDelete(nil, l.primary.putVersion(key, nil).Id))
			}
			l.primary.putVersion("unwitnessed", nil)
			if l.pullUntilRelease(); losesCopy {
				restoreRecords()
			}
			l.secondary.resumeRanges()
			require.NoError(t, l.pullChanges())
			require.Equal(t, losesCopy, l.secondary.getObject("unwitnessed", nil).Version == nil)
			require.Equal(t, losesCopy, l.hasLostChanges())
		})
	}
}

// Each range returns to its own earlier state. The secondary then reports a loss, or reaches the state of the primary without a scan.
func TestEveryRollbackOfRangesIsHarmlessOrFound(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			l := newTestLink(t)
			writer := primaryWriter{l.primary, rand.New(rand.NewPCG(seed, 3))}
			l.secondary.SplitRange(makeKey("b"))
			l.secondary.SplitRange(makeKey("c/2"))
			require.NoError(t, l.pullChanges())
			var restores []func()
			for _, span := range l.secondary.ListSpans() {
				restores = append(restores, l.secondary.saveRecords(span))
			}
			for range 3 {
				for range 3 {
					writer.writeRandomly()
				}
				require.NoError(t, l.pullChanges())
				for index, span := range l.secondary.ListSpans() {
					if writer.random.IntN(3) > 0 {
						restores[index] = l.secondary.saveRecords(span)
					}
				}
			}
			for _, restoreRecords := range restores {
				restoreRecords()
			}
			if l.secondary.resumeRanges(); l.hasLostChanges() {
				l.scanAfterLoss()
				l.pruneDiverged()
			}
			require.NoError(t, l.pullChanges())
			require.Equal(t, l.primary.describeVersions(), l.secondary.describeVersions())
		})
	}
}
