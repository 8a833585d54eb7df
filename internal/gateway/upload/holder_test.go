package upload

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAcknowledgedPartsDoNotRaiseTheBurstOfDelegations(t *testing.T) {
	var h holder
	for range 2 {
		for range 64 {
			require.True(t, h.trySpendCredit())
		}
		require.False(t, h.trySpendCredit())
		for range 100_000 {
			h.countAcknowledgedParts(1)
		}
	}
}
