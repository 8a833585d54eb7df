package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestOnlyTheNextCommittedEntryIsApplied(t *testing.T) {
	for name, test := range map[string]struct{ entryIndex, commitIndex uint64 }{
		"repeated": {5, 9}, "after a gap": {7, 9}, "uncommitted": {6, 5},
	} {
		r := &replica{applied: &pb.AppliedRecord{Index: 5}}
		r.log.commit = test.commitIndex
		require.ErrorContains(t, r.applyEntries([]*raftpb.Entry{{Index: &test.entryIndex}}), "applied index 5", name)
	}
}
