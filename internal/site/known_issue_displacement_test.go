package site_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
)

// The older version is deleted before the first copy, so the secondary has no trace of it.
func TestKnownIssueUnseenOlderVersionDisplacesALostVersion(t *testing.T) {
	l := newTestLink(t)
	image, older := l.putOlderVersion()
	lost := l.primary.putVersion(lockedKey, nil)
	l.primary.sendCommand(lockedKey, objectstatetest.NewDelete(nil, older.Id))
	require.NoError(t, l.pullChanges())
	l.restorePrimary(image)
	require.NoError(t, l.pullChanges())
	l.secondary.requireVersion(lockedKey, lost)
	knownissue.RequireSymptom(t, l.secondary.getObject(lockedKey, nil).Version.Id.EqualVT(older.Id), "an older version displaces the last write of its key")
}

func TestKnownIssueLostVersionFromBeforeTheFinalizationStaysCurrent(t *testing.T) {
	l := newTestLink(t)
	l.secondary.config.Link.HasOddEpochs = true
	l.secondary.publishConfig()
	image := l.copyPrimary(0)
	l.primary.elapsedUs.Store(day)
	lost := l.primary.putVersion(lockedKey, nil)
	l.secondary.clusterVersion, l.replica.ClusterVersion = clusterversion.Version5, clusterversion.Version5
	require.NoError(t, l.pullChanges())
	l.secondary.clusterVersion, l.replica.ClusterVersion = clusterversion.Latest, clusterversion.Latest
	l.restorePrimary(image)
	later := l.primary.putVersion(lockedKey, nil)
	require.NoError(t, l.pullChanges())
	l.secondary.requireVersion(lockedKey, later)
	knownissue.RequireSymptom(t, l.secondary.getObject(lockedKey, nil).Version.Id.EqualVT(lost.Id), "a lost version stays current after a later write of its key")
}
