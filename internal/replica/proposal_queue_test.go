package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
)

func TestInteractiveCommandsOvertakeBulkOnesWithoutStarvingThem(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		var applied []admission.Class
		for _, class := range []admission.Class{admission.ClassBulk, admission.ClassInteractive} {
			for range 4 * maxEntryCommandCount {
				s.nodes[1].ProposeWithLabel(admission.Label{Class: class}, key, nil, ResultFunc(func(_ []byte, err error) {
					require.NoError(t, err)
					applied = append(applied, class)
				}))
			}
		}
		s.deliverAll(0, 1, 2)
		makeHalfEntry := func(class admission.Class) []admission.Class {
			return slices.Repeat([]admission.Class{class}, maxEntryCommandCount/2)
		}
		// The last entry holds all that remain, in their order of arrival.
		expected := slices.Repeat(append(makeHalfEntry(admission.ClassInteractive), makeHalfEntry(admission.ClassBulk)...), 7)
		require.Equal(t, slices.Concat(expected, makeHalfEntry(admission.ClassBulk), makeHalfEntry(admission.ClassInteractive)), applied)
	})
}

func TestExpiredCommandIsNotLogged(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		leader := s.nodes[1]
		lastIndex := leader.findReplica(key).log.last.index
		var result error
		expired := admission.Label{Deadline: time.Now().Add(-time.Second)}
		leader.ProposeWithLabel(expired, key, nil, ResultFunc(func(_ []byte, err error) { result = err }))
		s.deliverAll(0, 1, 2)
		require.ErrorIs(t, result, object.SlowDown)
		require.Equal(t, lastIndex, leader.findReplica(key).log.last.index)
		require.Zero(t, leader.requestSize.Load())
	})
}
