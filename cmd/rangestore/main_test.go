package main

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHelpAndVersionAliases(t *testing.T) {
	require.Equal(t, []string{"key", "list", "--help"}, expandAliases([]string{"help", "key", "list"}))
	require.Equal(t, []string{"version", "--json"}, expandAliases([]string{"--version", "--json"}))
	require.Equal(t, []string{"key", "create", "help"}, expandAliases([]string{"key", "create", "help"}))
}

func TestLogLevelSpellings(t *testing.T) {
	for text, expected := range map[string]slog.Level{"warning": slog.LevelWarn, " WARN ": slog.LevelWarn, "Debug": slog.LevelDebug} {
		level, err := parseLogLevel(text)
		require.NoError(t, err)
		require.Equal(t, expected, level)
	}
	_, err := parseLogLevel("verbose")
	require.ErrorContains(t, err, `"verbose"`)
}
