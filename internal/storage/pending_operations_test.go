package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAnOperationThatLastsBlocksTheNextGeneration(t *testing.T) {
	var pending pendingOperations
	running := pending.beginOperation()
	for range 5 {
		require.True(t, pending.advanceGeneration(), "overlapping operations are no stall")
		next := pending.beginOperation()
		running.Add(-1)
		running = next
	}
	require.True(t, pending.advanceGeneration())
	for range 5 {
		pending.beginOperation().Add(-1)
		require.False(t, pending.advanceGeneration())
	}
	running.Add(-1)
	require.True(t, pending.advanceGeneration())
}
