package witnessstore

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clustertime"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

func makeDates(first, last int64) *pb.DateLedger {
	return &pb.DateLedger{Issued: []*pb.DateInterval{{FirstSecond: first, LastSecond: last}}}
}

func TestReservationOutlastsALease(t *testing.T) {
	require.Greater(t, clustertime.ReservationLead, witness.LeaseDuration+clustertime.PeriodMargin)
}

func TestAcknowledgedDatesSurviveAPowerLoss(t *testing.T) {
	n := newTestNode(t, ".")
	n.runCrashingBoot(func(t *testing.T, s *Store) {
		_, err := s.grantLease(t.Context(), &pb.TierLeaseRequest{Dates: makeDates(10, 20)})
		require.NoError(t, err)
	})
	n.runCrashingBoot(func(t *testing.T, s *Store) {
		_, err := s.storeFences(t.Context(), &pb.FenceRequest{ClusterId: 2, Dates: makeDates(0, 100)})
		require.Error(t, err, "the dates of another cluster")
		response, err := s.storeFences(t.Context(), &pb.FenceRequest{ClusterId: 1, Dates: makeDates(21, 30)})
		require.NoError(t, err)
		require.True(t, makeDates(10, 30).EqualVT(response.Dates))
	})
	n.runCrashingBoot(func(t *testing.T, s *Store) {
		_, err := s.exchangeState(t.Context(), &pb.WitnessExchange{State: &pb.WitnessState{Dates: makeDates(31, 40)}})
		require.NoError(t, err)
	})
	n.runBoot(func(t *testing.T, s *Store) {
		grant, err := s.grantLease(t.Context(), &pb.TierLeaseRequest{})
		require.NoError(t, err)
		require.True(t, makeDates(10, 40).EqualVT(grant.Dates))
	})
}

func TestUnwritableWitnessGrantsOnlySyncedDates(t *testing.T) {
	n := newTestNode(t, ".")
	n.runBoot(func(t *testing.T, s *Store) {
		grantDates := func(last int64) error {
			_, err := s.grantLease(t.Context(), &pb.TierLeaseRequest{Dates: makeDates(10, last)})
			return err
		}
		require.NoError(t, grantDates(20))
		n.failOperations(stateDirectory, syscall.EIO)
		require.NoError(t, grantDates(20))
		for range 2 {
			require.Error(t, grantDates(35))
		}
		n.failOperations(stateDirectory, nil)
		require.NoError(t, grantDates(35))
	})
}
