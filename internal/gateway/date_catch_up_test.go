package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clustertime"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
)

// catchUpTime adds lag to the controller's time. The leader of the range misses that.
func (m *dateModel) catchUpTime(lag time.Duration) {
	m.staleTime, m.staleEndUptime = m.now.CloneVT(), m.now.UptimeUs+clustertime.MaxTimeAge.Microseconds()
	m.now.UptimeUs++
	wall := m.now.WallUs + lag.Microseconds()
	clustertime.CatchUpSample(m.now, &pb.CarriedTime{WallUs: wall, Epoch: m.now.Epoch}, wall)
	require.Equal(m.t, wall, m.now.WallUs)
}

func TestDateFromACatchUpPassesNoCondition(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{2 * time.Second, 20 * time.Minute} {
		// A node that has carried the time issues dates before the catch-up, and every node that has learned of it afterwards.
		for _, readDelay := range []time.Duration{-time.Second, 0, 4 * time.Second} {
			m := newDateModel(t, clusterversion.Latest, unversioned)
			m.putObject()
			m.advanceTime(time.Minute)
			m.catchUpTime(lag)
			responseDate := truncateDate(m.now.WallUs + readDelay.Microseconds())
			m.advanceTime(max(0, readDelay))
			ownDate := m.putObject()
			require.Less(t, ownDate, responseDate)
			m.advanceTime(time.Minute)
			m.requireMatch(dateMayBeModified, responseDate)
			m.requireMatch(dateNamesVersion, ownDate)
			m.requireMatch(dateFollowsChange, truncateDate(m.now.WallUs))
		}
	}
}

// The gateway's sample is from before the controller's machine was frozen, and the write has the earlier time from after it.
func TestGatewayThatLacksACatchUpPassesNoLaterDate(t *testing.T) {
	cluster, g := newFakeCluster(t)
	written := putBytes(t, g, testName.Key, []byte("written by the earlier time"))
	present := &pb.TimeSample{WallUs: cluster.GetTime().WallUs}
	carried := &pb.CarriedTime{WallUs: present.WallUs + 3*time.Second.Microseconds()}
	isNotModified := func(date int64) bool {
		result, err := g.HeadObject(t.Context(), &GetObjectRequest{VersionName: currentTestVersion, Conditions: ReadConditions{IfModifiedSince: date}})
		require.NoError(t, err)
		return result.IsNotModified
	}
	cluster.nextAnnouncedDates = clustertime.AnnounceLeadingDates(nil, present, carried)
	require.True(t, isNotModified(truncateDate(written.Version.LastModifiedUs)))
	require.Empty(t, cluster.announcedDates, "the version's own date has waited for a heartbeat")
	require.False(t, isNotModified(truncateDate(carried.WallUs)))
}
