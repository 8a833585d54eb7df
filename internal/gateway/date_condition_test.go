package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	unversioned, versioned = pb.Versioning_VERSIONING_NEVER_ENABLED, pb.Versioning_VERSIONING_ENABLED
	oneSecond              = int64(time.Second / time.Microsecond)
)

func (m *dateModel) requireMatch(expected dateMatch, date int64) {
	m.t.Helper()
	require.Equal(m.t, expected, m.evaluateDate(date))
}

func (m *dateModel) finalizeUpgrade() {
	m.version = clusterversion.Version5
	m.advanceTime(time.Second)
}

func TestUnchangedObjectPassesDateConditions(t *testing.T) {
	for name, prepare := range map[string]func(*dateModel){
		"new cluster":          func(*dateModel) {},
		"overwrite":            func(m *dateModel) { m.putObject(); m.advanceTime(time.Second) },
		"deleted key":          func(m *dateModel) { m.putObject(); m.deleteObject(nil); m.advanceTime(time.Second) },
		"deletions of others":  (*dateModel).deleteOtherKeys,
		"stop":                 func(m *dateModel) { m.restartCluster(time.Second, time.Minute) },
		"correct confirmation": func(m *dateModel) { m.confirmClock(time.Millisecond) },
		"corrected restart": func(m *dateModel) {
			m.restartCluster(0, time.Hour)
			m.confirmClock(-time.Hour)
			m.advanceTime(time.Minute)
		},
		"recovery after an hour": func(m *dateModel) { m.recoverCluster(true, true, time.Hour); m.advanceTime(time.Minute) },
	} {
		for _, versioning := range []pb.Versioning{unversioned, versioned} {
			t.Run(name, func(t *testing.T) {
				m := newDateModel(t, clusterversion.Version5, versioning)
				prepare(m)
				date := m.putObject()
				m.requireMatch(dateMayBeModified, date-oneSecond)
				m.requireMatch(dateNamesVersion, date)
				m.requireMatch(dateFollowsChange, date+oneSecond)
			})
		}
	}
}

func TestObjectKeepsItsOwnDate(t *testing.T) {
	for name, change := range map[string]func(*dateModel){
		"stop":         func(m *dateModel) { m.restartCluster(time.Second, 0) },
		"step back":    func(m *dateModel) { m.confirmClock(-time.Hour) },
		"step forward": func(m *dateModel) { m.confirmClock(time.Hour) },
		"recovery beside a running gateway": func(m *dateModel) {
			m.deleteOtherKeys()
			m.archiveRange()
			m.carriesTime = true
			m.advanceTime(time.Minute)
			m.recoverCluster(true, true, 0)
		},
		"recoveries": func(m *dateModel) {
			for range 2 {
				m.deleteOtherKeys()
				m.archiveRange()
				m.recoverCluster(true, true, time.Minute)
				m.advanceTime(time.Minute)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newDateModel(t, clusterversion.Version5, unversioned)
			date := m.putObject()
			m.advanceTime(10 * time.Second)
			change(m)
			m.requireMatch(dateNamesVersion, date)
		})
	}
}

func TestObjectThatFollowsAnImmediateRestartHasItsOwnDate(t *testing.T) {
	m := newDateModel(t, clusterversion.Version5, unversioned)
	m.restartCluster(time.Second, time.Second)
	m.requireMatch(dateNamesVersion, m.putObject())
}

func TestRepeatedPeriodFailsDateConditions(t *testing.T) {
	m := newDateModel(t, clusterversion.Version5, versioned)
	m.confirmClock(-30 * time.Second)
	m.advanceTime(10 * time.Second)
	m.requireMatch(dateMayBeModified, m.putObject())
	m.advanceTime(30 * time.Second)
	m.requireMatch(dateNamesVersion, m.putObject())
}

func TestRecoveryRemembersThatADateWasShared(t *testing.T) {
	m := newDateModel(t, clusterversion.Version5, versioned)
	date := m.putObject()
	m.archiveRange()
	require.Equal(t, date, m.putObject())
	m.advanceTime(time.Minute)
	m.recoverCluster(false, true, 0)
	m.requireMatch(dateMayBeModified, date)
}

// loseWrite returns the date of a version that the next recovery loses, written delay after the archived state.
func (m *dateModel) loseWrite(delay time.Duration) (lostDate int64) {
	m.putObject()
	m.archiveRange()
	m.archiveSample()
	m.advanceTime(delay)
	return m.putObject()
}

func TestRecoveryRetiresDatesAfterAStalledArchive(t *testing.T) {
	for _, delay := range []time.Duration{12 * time.Second, time.Hour} {
		m := newDateModel(t, clusterversion.Version5, versioned)
		lostDate := m.loseWrite(delay)
		m.recoverCluster(true, true, -5*time.Minute)
		m.requireMatch(dateMayBeModified, lostDate)
	}
}

func TestSecondRecoveryRetiresLostDates(t *testing.T) {
	m := newDateModel(t, clusterversion.Version5, versioned)
	lostDate := m.loseWrite(12 * time.Second)
	m.recoverCluster(true, true, 2*time.Minute)
	m.confirmClock(-5 * time.Minute)
	m.requireMatch(dateMayBeModified, lostDate)
	m.archiveRange()
	m.recoverCluster(false, true, 0)
	m.requireMatch(dateMayBeModified, lostDate)
}

func TestRewriteKeepsAFutureDateAsShared(t *testing.T) {
	for _, lead := range []time.Duration{5 * time.Minute, 25 * time.Second} {
		m := newDateModel(t, clusterversion.Version5, versioned)
		date := m.putObject()
		m.archiveRange()
		m.confirmClock(-lead)
		m.advanceTime(3 * time.Second)
		for range 10 {
			m.advanceTime(2 * time.Second)
			require.Equal(t, date, m.putObject())
			m.requireMatch(dateMayBeModified, date)
		}
		m.recoverCluster(false, true, 0)
		m.requireMatch(dateMayBeModified, date)
	}
}

func TestRecoveryWithClocksAheadPostdatesNoChange(t *testing.T) {
	for _, repeatsRecovery := range []bool{false, true} {
		m := newDateModel(t, clusterversion.Version5, versioned)
		m.recoverCluster(true, true, 24*time.Hour)
		m.advanceTime(time.Minute)
		m.confirmClock(-24 * time.Hour)
		if repeatsRecovery {
			m.recoverCluster(false, true, 0)
		}
		m.advanceTime(time.Minute)
		m.requireMatch(dateFollowsChange, m.putObject()+60*oneSecond)
	}
}

func TestPromotedVersion3ObjectHasASharedDate(t *testing.T) {
	m := newDateModel(t, clusterversion.Version3, versioned)
	date := m.putObject()
	require.Equal(t, date, m.putObject())
	m.advanceTime(time.Minute)
	laterDate := m.putObject()
	ids := m.listVersionIDs()
	m.deleteObject(ids[0])
	m.finalizeUpgrade()
	m.deleteObject(ids[1])
	m.requireMatch(dateMayBeModified, date)
	m.requireMatch(dateMayBeModified, laterDate)
	m.requireMatch(dateFollowsChange, laterDate+60*oneSecond)
}

func TestDeletedDateIsSharedAfterAStepBack(t *testing.T) {
	for _, version := range []clusterversion.Version{clusterversion.Version3, clusterversion.Version4, clusterversion.Version5} {
		for _, replacesBucket := range []bool{false, true} {
			m := newDateModel(t, version, unversioned)
			date := m.putObject()
			m.advanceTime(time.Minute)
			m.deleteObject(nil)
			if m.finalizeUpgrade(); replacesBucket {
				m.replaceBucket(unversioned)
			}
			m.confirmClock(time.Duration(date-10*oneSecond-m.now.WallUs) * time.Microsecond)
			m.advanceTime(10 * time.Second)
			require.Equal(t, date, m.putObject())
			m.requireMatch(dateMayBeModified, date)
		}
	}
}

func TestSlowPutKeepsItsDateDespiteDeletionsOfOtherKeys(t *testing.T) {
	for _, deletesOwnKey := range []bool{false, true} {
		m := newDateModel(t, clusterversion.Version5, unversioned)
		commit, expectedDate := m.startPut(), truncateDate(m.now.WallUs)
		m.advanceTime(time.Minute)
		if deletesOwnKey {
			expectedDate = m.putObject() + oneSecond
			m.advanceTime(time.Minute)
			m.deleteObject(nil)
		}
		for range 3 {
			m.advanceTime(time.Hour)
			m.deleteOtherKeys()
			m.expireTraces()
		}
		require.Equal(t, expectedDate, commit())
		m.requireMatch(dateNamesVersion, expectedDate)
	}
}

func TestUploadRepeatsNoDateWhoseTraceHasExpired(t *testing.T) {
	for _, duration := range []time.Duration{24 * time.Hour, 40 * 24 * time.Hour} {
		m := newDateModel(t, clusterversion.Version5, unversioned)
		date := m.putObject()
		m.deleteObject(nil)
		complete := m.startUpload()
		m.advanceTime(duration)
		m.expireTraces()
		require.Equal(t, date+oneSecond, complete())
	}
}

func TestDateConditionsFollowTheLastChange(t *testing.T) {
	layout := &pb.QueryResult{
		Version: &pb.Version{LastModifiedUs: 100*oneSecond + 7}, ChangedAtUs: 200*oneSecond + 7, DatedUptimeUs: 1,
		DateUniqueness: pb.DateUniqueness_DATE_UNIQUENESS_UNIQUE,
	}
	for second, isModified := range map[int64]bool{99: true, 100: false, 101: true, 200: true, 201: false} {
		isNotModified, err := (&ReadConditions{IfModifiedSince: second * oneSecond}).evaluateVersion(layout, nil)
		require.NoError(t, err)
		require.Equal(t, !isModified, isNotModified, "second %d", second)
		if _, err = (&ReadConditions{IfUnmodifiedSince: second * oneSecond}).evaluateVersion(layout, nil); isModified {
			require.ErrorIs(t, err, object.PreconditionFailed, "second %d", second)
		} else {
			require.NoError(t, err, "second %d", second)
		}
	}
	layout.DateUniqueness = pb.DateUniqueness_DATE_UNIQUENESS_UNKNOWN
	require.Equal(t, dateFollowsChange, evaluateDateCondition(100*oneSecond, layout, nil), "a leader of the fourth release")
	layout.DateUniqueness = pb.DateUniqueness_DATE_UNIQUENESS_SHARED
	require.Equal(t, dateMayBeModified, evaluateDateCondition(100*oneSecond, layout, nil))
}

func TestRetiredDateIsUniqueOnlyForAVersionID(t *testing.T) {
	c, g := newFakeCluster(t)
	putBytes(t, g, testName.Key, nil)
	readVersion := func(versionID string) ObjectResult {
		result, err := g.HeadObject(t.Context(), &GetObjectRequest{VersionName: VersionName{ObjectName: testName, VersionID: versionID}})
		require.NoError(t, err)
		return result
	}
	original := readVersion("")
	require.True(t, original.HasUniqueDate)
	c.pastPeriods = []*pb.DatePeriod{{LastWallUs: original.Version.LastModifiedUs + 60*oneSecond}}
	require.False(t, readVersion("").HasUniqueDate)
	require.True(t, readVersion(original.VersionID).HasUniqueDate)
}

func TestMarkerOfAMovedNullVersionIsRefused(t *testing.T) {
	const suspended = pb.Versioning_VERSIONING_SUSPENDED
	for _, test := range []struct {
		versionings []pb.Versioning
		isRefused   bool
	}{
		// Before the third write, a listing would have ended with the null version.
		{[]pb.Versioning{suspended, versioned, suspended}, true},
		{[]pb.Versioning{suspended, versioned, suspended, suspended}, true},
		{[]pb.Versioning{versioned, suspended, suspended}, false},
	} {
		cluster, g := newFakeCluster(t)
		for _, versioning := range test.versionings {
			cluster.changeConfig(func(config *pb.BucketConfig) { config.Versioning = versioning })
			putBytes(t, g, testName.Key, nil)
		}
		request := &ListRequest{Bucket: testBucket, MaxEntries: 1}
		firstPage, err := g.ListVersions(t.Context(), request)
		require.NoError(t, err)
		request.KeyMarker, request.IDMarker = testName.Key, firstPage.NextIDMarker
		expected, err := g.ListVersions(t.Context(), request)
		require.NoError(t, err, "the marker of the server has a position")
		require.Len(t, expected.Entries, 1)

		request.IDMarker = nullVersionID
		page, err := g.ListVersions(t.Context(), request)
		if test.isRefused {
			require.ErrorIs(t, err, object.InvalidArgument)
			continue
		}
		require.NoError(t, err)
		require.Len(t, page.Entries, 1)
		require.Equal(t, expected.Entries[0].Sequence, page.Entries[0].Sequence)
	}
}
