package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/pb"
)

// A power loss leaves no evidence, so the two disks could be restored ones.
func TestKnownIssueNoResumptionAfterAPowerLossWithADeadNode(t *testing.T) {
	requireScriptPasses(t, 3, 3, withNumbering(func(s *simulation, key keys.RangeKey) {
		s.cutPower(s.listAll()...)
		knownissue.RequireSymptom(t, !s.tryWriteAmong(key, 0, 1), "after a power loss, a majority waits for the dead metadata node")
		s.applyRequest(&pb.StoreRequest{ConfirmDisk: true}, 0, 1)
		require.True(t, s.tryWriteAmong(key, 0, 1))
	}))
}

// The absent witnesses could later confirm an image of the previous boot.
func TestKnownIssueRollingRestartWithoutAMajorityOfTheWitnessesStopsTheRange(t *testing.T) {
	requireScriptPasses(t, 3, 3, withNumbering(func(s *simulation, key keys.RangeKey) {
		s.setWitnessesDown(0, 1, 2)
		s.nodes[0].restartFrom(s.nodes[0].stopCleanly())
		require.True(t, s.tryWriteAmong(key, s.listAll()...))
		s.nodes[1].restartFrom(s.nodes[1].stopCleanly())
		knownissue.RequireSymptom(t, !s.tryWriteAmong(key, s.listAll()...), "restarted metadata nodes wait for a majority of the storage nodes")
		s.reconnectWitnesses()
		require.True(t, s.tryWriteAmong(key, s.listAll()...))
	}))
}
