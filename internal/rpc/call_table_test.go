package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/buffer"
)

func TestLateResponseDoesNotFinishTheCallThatReusesItsSlot(t *testing.T) {
	var table callTable
	var finished []any
	recordCall := func(name any, _ []byte, _ buffer.Slice, _ error) { finished = append(finished, name) }
	canceled := table.addCall(callback{recordCall, "canceled"})
	require.True(t, canceled.Cancel())
	current := table.addCall(callback{recordCall, "current"})
	for _, callID := range []uint64{canceled.callID, 0, current.callID + 1} {
		table.finishCall(frameHeader{callID: callID}, nil, buffer.Slice{})
	}
	require.False(t, canceled.Cancel())
	require.Empty(t, finished)
	table.finishCall(frameHeader{callID: current.callID}, nil, buffer.Slice{})
	table.failCalls(ErrUnreachable)
	require.Equal(t, []any{"current"}, finished)
	require.Zero(t, table.callCount.Load())
}
