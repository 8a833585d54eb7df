package witness

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestTableKeepsTheHighestMarkOfEveryKey(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var marks Table
	var expected [32]uint64
	for step := range uint64(2000) {
		start := random.IntN(len(expected))
		end, progress, isRaised := start+1+random.IntN(len(expected)-start), 1+step/10+random.Uint64N(20), false
		for key := start; key < end; key++ {
			isRaised, expected[key] = isRaised || expected[key] < progress, max(expected[key], progress)
		}
		require.Equal(t, isRaised, marks.MergeMark(&pb.Mark{StartKey: []byte{byte(start)}, EndKey: []byte{byte(end)}, Progress: progress}))
		var actual [len(expected)]uint64
		for _, mark := range marks.ListMarks() {
			for key := mark.StartKey[0]; key < mark.EndKey[0]; key++ {
				actual[key] += mark.Progress
			}
		}
		require.Equal(t, expected, actual)
	}
}
