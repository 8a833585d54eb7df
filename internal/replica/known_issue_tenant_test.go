package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/knownissue"
)

func TestKnownIssueExhaustedDiskReceivesASnapshot(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		s.reportSpace(900, 900, 1)
		for range 5 {
			s.nodes[1].Propose(key, make([]byte, snapshotChunkSize/2), func(_ []byte, err error) { require.NoError(t, err) })
			s.deliverAll(0, 1)
		}
		s.nodes[1].forceTruncation(key)
		s.inFlight = nil
		s.runTicks(4*heartbeatTicks, s.listAll()...)
		knownissue.RequireSymptom(t, s.snapshotChunkCount >= 3 && checkConvergence(s.getStores()) == nil,
			"a store with 1 MiB of free space receives a larger snapshot")
	})
}
