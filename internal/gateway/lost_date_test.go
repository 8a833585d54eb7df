package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

// dateHistory applies writes of testName, recoveries and steps of the cluster time at cluster version 4.
type dateHistory struct {
	t       *testing.T
	cluster *fakeCluster
	gateway *Gateway
	now     *pb.CommandTime
	epoch   uint64
}

func newDateHistory(t *testing.T) *dateHistory {
	c, g := newFakeCluster(t)
	now := c.GetTime().CloneVT()
	now.WallUs, now.ElapsedUs = time.UnixMicro(now.WallUs).Truncate(time.Second).UnixMicro(), 0
	c.periodStartWall = now.WallUs
	return &dateHistory{t: t, cluster: c, gateway: g, now: now}
}

func (h *dateHistory) advanceTime(duration time.Duration) {
	h.now.WallUs += duration.Microseconds()
	h.now.UptimeUs += duration.Microseconds()
}

func (h *dateHistory) stepTime(step time.Duration) {
	h.cluster.pastPeriods = append(h.cluster.pastPeriods, &pb.DatePeriod{
		FirstWallUs: h.cluster.periodStartWall, LastWallUs: h.now.WallUs + clock.PeriodMargin.Microseconds(),
		EndUptimeUs: h.now.UptimeUs, WasCorrected: step < 0,
	})
	h.now.WallUs += step.Microseconds()
	h.cluster.periodStartWall = h.now.WallUs
}

func (h *dateHistory) applyCommand(command *pb.Command) *pb.Outcome {
	command.Time, command.RequiredVersion = h.now.CloneVT(), clusterversion.Version4
	outcome := h.cluster.store.ApplyCommand(h.cluster.makeKey(testName.Key), command)
	require.Nil(h.t, outcome.Error)
	return outcome
}

func (h *dateHistory) putObject() (lastModified int64) {
	return h.applyCommand(objectstatetest.NewPut(h.now, objectstatetest.NewPart(1, 0, h.now.UptimeUs, 1), nil)).Version.LastModifiedUs
}

func (h *dateHistory) recoverRange() {
	h.epoch += 1 << 32
	h.applyCommand(&pb.Command{Operation: &pb.Command_MarkRecovered{MarkRecovered: &pb.MarkRecovered{Epoch: h.epoch}}})
	h.applyCommand(&pb.Command{Operation: &pb.Command_ReconcileRange{ReconcileRange: &pb.ReconcileRange{
		Epoch: h.epoch, LastVolumeId: 1, FloorLagUs: time.Hour.Microseconds(), RecordsTime: true,
	}}})
}

func (h *dateHistory) isNotModifiedSince(date int64) bool {
	request := &GetObjectRequest{VersionName: VersionName{ObjectName: testName}}
	request.Conditions.IfModifiedSince = date
	result, err := h.gateway.HeadObject(h.t.Context(), request)
	require.NoError(h.t, err)
	return result.IsNotModified
}

func TestKnownIssueRecoveryForgetsAFutureDate(t *testing.T) {
	for _, lead := range []time.Duration{5 * time.Minute, 25 * time.Second} {
		t.Run(lead.String(), func(t *testing.T) {
			writeVersions := func(rewriteCount int) (h *dateHistory, firstDate, lastDate int64) {
				h = newDateHistory(t)
				firstDate = h.putObject()
				h.advanceTime(time.Second)
				h.stepTime(-lead)
				for range rewriteCount {
					h.advanceTime(2 * time.Second)
					lastDate = h.putObject()
				}
				return h, firstDate, lastDate
			}
			_, originalFirstDate, lostDate := writeVersions(18)
			h, firstDate, _ := writeVersions(10)
			h.stepTime(17 * time.Second)
			h.recoverRange()
			knownissue.RequireSymptom(t, h.isNotModifiedSince(firstDate+lostDate-originalFirstDate),
				"the date of a lost version, which was ahead of the cluster time, gets 304")
		})
	}
}

func TestKnownIssueSecondRecoveryForgetsLostDates(t *testing.T) {
	h := newDateHistory(t)
	lostDate := h.putObject() + (12 * time.Second).Microseconds()
	h.advanceTime(time.Second)
	h.stepTime(2 * time.Minute)
	h.recoverRange()
	h.advanceTime(time.Second)
	h.stepTime(-5 * time.Minute)
	h.advanceTime(time.Second)
	require.False(t, h.isNotModifiedSince(lostDate))
	h.recoverRange()
	knownissue.RequireSymptom(t, h.isNotModifiedSince(lostDate), "a date that the first recovery lost gets 304 after the second")
}

// isNewObjectUnmodified recovers with clocks one day ahead, corrects them, writes an object, and compares it with a later date.
func isNewObjectUnmodified(t *testing.T, repeatsRecovery bool) bool {
	h := newDateHistory(t)
	h.stepTime(24 * time.Hour)
	h.recoverRange()
	h.advanceTime(time.Minute)
	h.stepTime(-24 * time.Hour)
	if repeatsRecovery {
		h.recoverRange()
	}
	h.advanceTime(time.Minute)
	return h.isNotModifiedSince(h.putObject() + time.Minute.Microseconds())
}

func TestKnownIssueRecoveryWithClocksAheadPostdatesChanges(t *testing.T) {
	knownissue.RequireSymptom(t, !isNewObjectUnmodified(t, false), "an object counts as modified one minute after its only write")
}

func TestRecoveryWithCorrectClocksReplacesAFutureChangeTime(t *testing.T) {
	require.True(t, isNewObjectUnmodified(t, true))
}
