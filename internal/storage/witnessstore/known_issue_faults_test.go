package witnessstore

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/pb"
)

// A node with only empty disks has no cluster ID until a controller runs, which may need this witness.
func TestKnownIssueReplacedDataDisksHideTheWitnessState(t *testing.T) {
	n := newTestNode(t, "o")
	n.submitClaims(makeClaims(1, 1, 5)...)
	id := n.getID()
	require.Equal(t, id, n.getID())

	n.diskMask.Store("r")
	n.clusterID.Store(0)
	n.runBoot(func(t *testing.T, s *Store) {
		time.Sleep(time.Minute)
		response, _ := s.submitClaims(t.Context(), &pb.WitnessRequest{Claims: makeClaims(1, 1, 5), IsReadOnly: true})
		knownissue.RequireSymptom(t, response.GetStamp().GetWitnessId() != id, "a node with replaced data disks ignores its intact witness state")
	})
}

// The candidates are the defaults of a service whose home directory is the mount point of a data disk.
func TestKnownIssueWitnessStateIsWrittenToADataDisk(t *testing.T) {
	n := newTestNode(t, "oo")
	n.directories = []string{filepath.Join(getDiskPath(0), ".local/state/rangestore"), stateDirectory}
	n.submitClaims(makeClaims(1, 1, 5)...)
	names, _ := n.fileSystem.ListDirectory(n.directories[0])
	knownissue.RequireSymptom(t, len(names) > 0, "the witness state is on a data disk although another candidate exists")
}

// A witness set exists only from cluster version 5, so beside disks of version 4 it belongs to a discarded history.
func TestKnownIssueWitnessStateOutlastsARestoreOfVersion4(t *testing.T) {
	n := newTestNode(t, "o")
	n.version = clusterversion.Latest
	set := &pb.WitnessSet{Version: 1, Members: []*pb.WitnessMember{{Address: "storage:1", Id: n.getID()}}}
	n.runBoot(func(t *testing.T, s *Store) {
		_, err := s.exchangeState(t.Context(), &pb.WitnessExchange{State: &pb.WitnessState{Stamp: &pb.WitnessStamp{Set: set}}})
		require.NoError(t, err)
	})
	n.submitClaims(makeClaims(1, 1, 9)...)

	n.version = clusterversion.Version4
	n.runBoot(func(t *testing.T, s *Store) {
		response, _ := s.submitClaims(t.Context(), &pb.WitnessRequest{Claims: makeClaims(1, 1, 5), IsReadOnly: true})
		knownissue.RequireSymptom(t, len(response.GetConflicts()) > 0 && set.EqualVT(response.Stamp.GetSet()),
			"a witness answers a restored cluster with the set and the marks of the discarded history")
	})
}
