package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// supersedeTail is figure 8 of the Raft paper. The leader logs a write alone. The successor wins the next term, and sends no entry.
// The former leader then restarts, and commits the write without the successor.
func (s *simulation) supersedeTail(key keys.RangeKey, leader, successor int) {
	s.nodes[leader].startWrite(key)
	s.deliverAllBatches(leader)
	s.inFlight = nil
	s.isMessageLost = func(_ int, m message) bool { return len(m.Entries) > 0 }
	s.electLeader(key, successor, s.listAllExcept(leader)...)
	s.isMessageLost = nil
	s.restartNodes(nil, leader)
	s.runTicks(recoveryTestTicks, s.listAllExcept(successor)...)
	s.publishMarks(s.listAllExcept(successor)...)
}

func TestDiskWithASupersededTailVotes(t *testing.T) {
	for _, hasMark := range []bool{true, false} {
		requireResumptionScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
			if s.supersedeTail(key, 1, 2); !hasMark {
				s.nodes[2].host = simulatedHost{}
			}
			s.restartNodes(nil, 2)
			s.runTicks(1, 2)
			require.True(t, s.nodes[2].findReplica(key).hasSupersededTail())
			s.runTicks(recoveryTestTicks, s.listAll()...)
			require.Equal(t, pb.BootBlockReason_BOOT_BLOCK_REASON_NONE, s.nodes[2].boot.GetBlockReason())
			require.True(t, s.tryWriteAmong(key, 0, 2))
		})
	}
}

// The log of node 2 is ahead of the floor, but lacks it. If it won an election, it would outdate the newest disks.
func TestSupersededTailWinsNoElectionAmongRestoredDisks(t *testing.T) {
	requireResumptionScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		images := s.takeImages(0, 1)
		s.supersedeTail(key, 1, 2)
		newest := s.takeImages(0, 1)
		s.restartNodes(images, s.listAll()...)
		require.False(t, s.tryWriteAmong(key, s.listAll()...))
		for _, node := range s.nodes {
			require.False(t, node.findReplica(key).isLeader())
			require.Equal(t, pb.BootBlockReason_BOOT_BLOCK_REASON_ROLLED_BACK, node.boot.GetBlockReason())
		}
		s.restartNodes(newest, 0, 1)
		require.True(t, s.tryWriteAmong(key, s.listAll()...))
	})
}
