package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestAssertionsRejectOnlyBrokenPromises(t *testing.T) {
	t.Parallel()
	state := logState{term: 5, vote: 2, commit: 10, last: position{term: 5, index: 12}}
	r := &replica{log: raftLog{logState: state}, applied: &pb.AppliedRecord{Index: 8}}
	state.assertSuccessor(1, state)
	state.assertSuccessor(1, logState{term: 6, commit: 11})
	logState{term: 5}.assertSuccessor(1, state)
	r.assertAppendIndex(9)
	r.assertAppendIndex(13)
	for name, violate := range map[string]func(){
		"lower term":         func() { state.assertSuccessor(1, logState{term: 4, vote: 2, commit: 10}) },
		"second vote":        func() { state.assertSuccessor(1, logState{term: 5, vote: 3, commit: 10}) },
		"lower commit index": func() { state.assertSuccessor(1, logState{term: 6, commit: 9}) },
		"replaced entry":     func() { r.assertAppendIndex(8) },
		"gap":                func() { r.assertAppendIndex(14) },
	} {
		require.Panics(t, violate, name)
	}
}
