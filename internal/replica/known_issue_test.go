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
