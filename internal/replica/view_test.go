package replica

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// The sweeper takes the commit floor from a view's range state and the part from its records. With
// a state that is newer than the records, it would delete the chunks of a committed write.
func TestViewStateIsNeverNewerThanItsRecords(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		leader := s.nodes[1]
		var views []statemachine.View
		machine := leader.findReplica(key).machine.(*appendMachine)
		machine.onApply = func(keys.RangeKey, uint64, []byte) {
			view, err := leader.ReadLocal(key)
			require.NoError(t, err)
			views = append(views, view)
		}
		for range 3 {
			leader.Propose(key, nil, func([]byte, error) {})
			leader.Propose(key, nil, func([]byte, error) {})
			s.deliverAll(0, 1, 2)
		}
		machine.onApply = nil
		require.Len(t, views, 6)
		for _, view := range views {
			commandCount, _ := binary.Uvarint(view.State)
			length, err := readListLength(view, key)
			require.NoError(t, err)
			require.Equal(t, length, commandCount)
		}
	})
}
