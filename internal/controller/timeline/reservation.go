package timeline

import (
	"math"
	"time"

	"github.com/rangestore/rangestore/internal/clustertime"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
)

// needsReservation is false below cluster version 5, and until the time is reconciled, when no client receives a date.
func (t *Timeline) needsReservation() bool {
	return t.term.GetClusterVersion() >= clusterversion.Version5 && !t.term.IsTimeUnreconciled()
}

// MakeReservation returns the dates of a tier lease that has begun before the call, or nil.
func (t *Timeline) MakeReservation() *pb.DateLedger {
	if !t.needsReservation() {
		return nil
	}
	return clustertime.MakeReservation(t.GetPresent())
}

// GetReservedDuration returns for how long from now a tier lease may last if the witnesses have synced reserved.
func (t *Timeline) GetReservedDuration(reserved *pb.DateLedger) time.Duration {
	if !t.needsReservation() {
		return math.MaxInt64
	}
	sample := t.term.GetState().Sample
	return clustertime.GetReservedDuration(reserved, sample.GetWallUs()+t.GetUptime()-sample.GetUptimeUs())
}
