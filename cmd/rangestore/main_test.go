package main

import (
	"encoding/json"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestHelpAndVersionAliases(t *testing.T) {
	require.Equal(t, []string{"key", "list", "--help"}, expandAliases([]string{"help", "key", "list"}))
	require.Equal(t, []string{"version", "--json"}, expandAliases([]string{"--version", "--json"}))
	require.Equal(t, []string{"key", "create", "help"}, expandAliases([]string{"key", "create", "help"}))
}

func TestLogLevelSpellings(t *testing.T) {
	for text, expected := range map[string]slog.Level{"warning": slog.LevelWarn, "WARN": slog.LevelWarn, "Debug": slog.LevelDebug} {
		level, err := parseLogLevel(text)
		require.NoError(t, err)
		require.Equal(t, expected, level)
	}
	_, err := parseLogLevel("verbose")
	require.ErrorContains(t, err, `"verbose"`)
}

func TestParseExpiry(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, text := range []string{"2d", "48 H", "2030-01-03", "2030-01-03T00:00Z", "2030-01-03t02:00:00+02:00"} {
		expiry, err := parseExpiry(text, now)
		require.NoError(t, err)
		require.Equal(t, now.AddDate(0, 0, 2).UnixMicro(), expiry, text)
	}
	for _, text := range []string{"", "0", "90", "2029-12-31", "tomorrow", "9999-12-31T23:59:59-12:00"} {
		_, err := parseExpiry(text, now)
		require.ErrorContains(t, err, "--expires", text)
	}
}

func TestStoredExpiryAfterTheYear9999IsPrinted(t *testing.T) {
	_, err := json.Marshal(describeKey(&pb.AccessKey{ExpiresAtUs: maxTimeUs + 1}, time.Now()))
	require.NoError(t, err)
}
