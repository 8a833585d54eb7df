package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFormatLostWrites(t *testing.T) {
	require.Equal(t, "It may lack the writes since 2030-01-31T22:00:00Z.", formatLostWrites(time.Date(2030, 1, 31, 22, 0, 0, 0, time.UTC)))
	message := formatLostWrites(time.UnixMicro(0).UTC())
	require.Contains(t, message, "any write that it accepted may be missing")
	require.NotContains(t, message, "1970")
}
