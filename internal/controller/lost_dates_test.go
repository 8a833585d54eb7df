package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/knownissue"
)

// recoverFromStalledArchive runs for archiveLag, and restarts from the sample before that. It returns the last issued date.
func (h *timeHistory) recoverFromStalledArchive(archiveLag, clockError time.Duration) (lostDate int64) {
	archived := h.sample
	h.runCluster(archiveLag)
	lostDate, h.sample = h.sample.WallUs, archived
	h.restartCluster(time.Second, clockError)
	return lostDate
}

func TestLostDatesAreBoundedAfterAStepBack(t *testing.T) {
	for name, addLead := range map[string]func(*timeHistory){
		"long step":    func(h *timeHistory) { h.restartCluster(time.Second, 5*time.Minute) },
		"short step":   func(h *timeHistory) { h.restartCluster(time.Second, 50*time.Second) },
		"confirmation": func(h *timeHistory) { h.confirmClock(5 * time.Minute) },
	} {
		for _, version := range []clusterversion.Version{clusterversion.Third, clusterversion.Fourth} {
			h := newTimeHistory(0)
			h.version = version
			h.runCluster(time.Hour)
			addLead(h)
			h.version = clusterversion.Fourth
			h.runCluster(time.Hour)
			lostDate := h.recoverFromStalledArchive(20*time.Second, 0)
			reconciledUptime := h.sample.UptimeUs
			require.False(t, clock.WasIssuedBefore(h.sample, lostDate, reconciledUptime), name)
			require.True(t, clock.MayBeLostDate(h.sample, lostDate, reconciledUptime), name)
			require.False(t, clock.MayBeLostDate(h.sample, lostDate+2*time.Minute.Microseconds(), reconciledUptime), name)
			require.False(t, clock.MayBeLostDate(h.sample, lostDate, reconciledUptime-1), "%s: recovery before the stop", name)
			require.False(t, clock.MayBeLostDate(h.sample, lostDate, 0), "%s: no recovery", name)
		}
	}
}

func TestRecoveryWithCorrectClocksLosesNoLaterDate(t *testing.T) {
	h := newTimeHistory(0)
	h.runCluster(time.Hour)
	h.restartCluster(time.Hour, 0)
	h.recoverFromStalledArchive(time.Hour, 0)
	require.False(t, clock.MayBeLostDate(h.sample, h.sample.WallUs, h.sample.UptimeUs))
}

func TestKnownIssueRecoveryForgetsDatesAfterAStalledArchive(t *testing.T) {
	h := newTimeHistory(0)
	h.runCluster(time.Hour)
	lostDate := h.recoverFromStalledArchive(12*time.Second, -5*time.Minute)
	isDetected := lostDate <= h.sample.WallUs || clock.WasIssuedBefore(h.sample, lostDate, h.sample.UptimeUs) ||
		clock.MayBeLostDate(h.sample, lostDate, h.sample.UptimeUs)
	knownissue.RequireSymptom(t, !isDetected, "a date 12 s after the archived time counts as never issued after a recovery with clocks that are behind")
}
