package metadataclient

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
)

func TestAnswerWithoutAGenerationFailsAtAFence(t *testing.T) {
	const fenceEpoch = 100
	errFenced := errors.New("fenced")
	var c Client
	c.SetAnswerCheck(func(_ keys.RangeKey, generation uint64, _ bool) error {
		if generation < fenceEpoch {
			return errFenced
		}
		return nil
	})
	require.ErrorIs(t, c.checkAnswer(keys.MakeSystemKey(), fenceEpoch-1, true), errFenced)
	require.ErrorIs(t, c.checkAnswer(keys.MakeSystemKey(), 0, true), errFenced)
	require.NoError(t, c.checkAnswer(keys.MakeSystemKey(), fenceEpoch, true))
}
