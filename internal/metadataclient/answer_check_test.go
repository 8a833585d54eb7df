package metadataclient

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
)

func TestAnswerWithoutAGenerationPassesAFenceOnlyBelowVersion4(t *testing.T) {
	const fenceEpoch = 100
	errFenced := errors.New("fenced")
	var c Client
	c.SetAnswerCheck(func(_ keys.RangeKey, generation uint64, _ bool) error {
		if generation < fenceEpoch {
			return errFenced
		}
		return nil
	})
	c.SetClusterVersion(clusterversion.Version3)
	require.NoError(t, c.checkAnswer(keys.MakeSystemKey(), 0, true))
	require.ErrorIs(t, c.checkAnswer(keys.MakeSystemKey(), fenceEpoch-1, true), errFenced)
	c.SetClusterVersion(clusterversion.Version4)
	require.ErrorIs(t, c.checkAnswer(keys.MakeSystemKey(), 0, true), errFenced)
	require.NoError(t, c.checkAnswer(keys.MakeSystemKey(), fenceEpoch, true))
}
