package witnessstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/pb"
)

// A witness set exists only from cluster version 5, so beside disks of version 4 it belongs to a discarded history.
// No controller tells the node that the cluster has version 4.
func TestKnownIssueWitnessStateOutlastsARestoreOfVersion4(t *testing.T) {
	n := newTestNode(t, "o")
	n.version = clusterversion.Latest
	set := &pb.WitnessSet{Version: 1, Members: []*pb.WitnessMember{{Address: "storage:1", Id: n.getID()}}}
	n.runBoot(func(t *testing.T, s *Store) {
		_, err := s.exchangeState(t.Context(), &pb.WitnessExchange{State: &pb.WitnessState{Stamp: &pb.WitnessStamp{Set: set}}})
		require.NoError(t, err)
	})
	n.submitClaims(makeClaims(1, 1, 9)...)

	n.version = 0
	n.runBoot(func(t *testing.T, s *Store) {
		response, _ := s.submitClaims(t.Context(), &pb.WitnessRequest{Claims: makeClaims(1, 1, 5), IsReadOnly: true})
		knownissue.RequireSymptom(t, len(response.GetConflicts()) > 0 && set.EqualVT(response.Stamp.GetSet()),
			"a witness answers a restored cluster with the set and the marks of the discarded history")
	})
}
