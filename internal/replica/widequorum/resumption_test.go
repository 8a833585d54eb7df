package widequorum

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

// For every exemption and every set of recovered voters, the rule holds exactly if each commit of the gate is on one of those.
func TestRecoveredCopyMeetsEveryCommitOfTheGate(t *testing.T) {
	for voterCount := 2; voterCount <= 6; voterCount++ {
		listIDs := func(mask int) (replicaIDs []uint64) {
			for index := range voterCount {
				if mask>>index&1 == 1 {
					replicaIDs = append(replicaIDs, uint64(index+1))
				}
			}
			return replicaIDs
		}
		descriptor, maskCount := &pb.RangeDescriptor{}, 1<<voterCount
		for _, replicaID := range listIDs(maskCount - 1) {
			descriptor.Replicas = append(descriptor.Replicas, &pb.ReplicaDescriptor{ReplicaId: replicaID})
		}
		for _, exemptMask := range []int{1, 3} {
			for recoveredMask := range maskCount {
				hasEveryCommit := true
				for syncedMask := range maskCount {
					g := gate{exemptIDs: listIDs(exemptMask)}
					g.setDescriptor(descriptor)
					for _, replicaID := range listIDs(syncedMask) {
						g.findMember(replicaID).syncedIndex = 1
					}
					g.raiseLimit()
					hasEveryCommit = hasEveryCommit && (g.limit == 0 || syncedMask&recoveredMask&^exemptMask != 0)
				}
				require.Equal(t, hasEveryCommit, Reports{Range: descriptor, RecoveredIDs: listIDs(recoveredMask)}.hasRecoveredCopy(listIDs(exemptMask)),
					"%d voters, exempt %b, recovered %b", voterCount, exemptMask, recoveredMask)
			}
		}
	}
}
