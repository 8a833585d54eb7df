package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clustertime"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/knownissue"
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

// A catch-up is not announced, because nodes issue the later dates before the controller knows of its lag.
func TestKnownIssueGatewayThatLacksACatchUpPassesALaterDate(t *testing.T) {
	t.Parallel()
	m := newDateModel(t, clusterversion.Latest, unversioned)
	m.putObject()
	m.advanceTime(time.Minute)
	m.catchUpTime(time.Minute)
	responseDate := truncateDate(m.now.WallUs)
	m.putObject()
	isUnchanged := evaluateDateCondition(responseDate, m.queryObject(), m.staleTime) == dateFollowsChange
	knownissue.RequireSymptom(t, isUnchanged, "changed content passes a date condition until the gateway learns of a catch-up")
}
