package backoff

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayDoublesUpToItsMaximumWithoutOverflow(t *testing.T) {
	policy, previous := Policy[int]{Min: 3, Max: 25}, 0
	for doublingCount, expected := range []int{3, 6, 12, 24, 25, 25} {
		require.Equal(t, expected, policy.GetDelay(doublingCount))
		previous = policy.GetNextDelay(previous)
		require.Equal(t, expected, previous)
	}
	require.Equal(t, 3, policy.GetDelay(-1))

	unbounded := Policy[time.Duration]{Min: time.Second, Max: math.MaxInt64}
	for _, doublingCount := range []int{34, 63, 64, math.MaxInt} {
		require.Equal(t, unbounded.Max, unbounded.GetDelay(doublingCount))
	}
	require.Equal(t, unbounded.Max, unbounded.GetNextDelay(unbounded.Max-1))
}
