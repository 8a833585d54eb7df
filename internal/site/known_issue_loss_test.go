package site_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/knownissue"
)

func TestKnownIssueLostVersionFromAheadOfTheTimeStaysCurrent(t *testing.T) {
	isLaterWriteCurrent := func(leadUs int64) bool {
		l := makeTestLink(t)
		restored := newTestRanges(t, 1, l.primary.config.Link)
		l.primary.elapsedUs.Store(leadUs)
		l.primary.putVersion("manifest", nil)
		require.NoError(t, l.pullChanges())
		l.primary.testRanges = restored
		restored.elapsedUs.Store(60 * second)
		later := restored.putVersion("manifest", nil)
		require.NoError(t, l.pullChanges(wholeGap))
		return l.secondary.getObject("manifest", nil).Version.Id.EqualVT(later.Id)
	}
	require.True(t, isLaterWriteCurrent(0))
	knownissue.RequireSymptom(t, !isLaterWriteCurrent(120*second), "a secondary prefers a lost version to a later write of its restored primary")
}
