package rpc

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/object"
)

func TestClientHandlersDoNotExcludeSystemHandlers(t *testing.T) {
	server := NewServer("server", nil, slog.New(slog.DiscardHandler))
	defer server.Close()
	server.taskCounts[admission.ClassInteractive] = maxTaskCount
	require.ErrorIs(t, server.startTask(admission.ClassInteractive, func() {}), object.SlowDown)
	require.NoError(t, server.startTask(admission.ClassSystem, func() {}))
}
