// Package seededbug inserts known bugs into a build, to show that a test detects them.
package seededbug

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// WriteOverlay returns the value of the go command's -overlay flag that replaces the one occurrence
// of original in the file at path. The source tree is not modified.
func WriteOverlay(t *testing.T, path, original, replacement string) string {
	path, err := filepath.Abs(path)
	require.NoError(t, err)
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(source), original), "occurrences of %q in %s; update the substitution", original, path)
	directory := t.TempDir()
	modifiedPath, overlayPath := filepath.Join(directory, "modified.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {path: modifiedPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(modifiedPath, []byte(strings.Replace(string(source), original, replacement, 1)), 0o644))
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o644))
	return overlayPath
}

// BuildExecutable returns the path of a rangestore binary with the substitution of WriteOverlay.
func BuildExecutable(t *testing.T, path, original, replacement string) string {
	overlay, executable := WriteOverlay(t, path, original, replacement), filepath.Join(t.TempDir(), "rangestore")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-overlay", overlay, "-o", executable,
		"github.com/rangestore/rangestore/cmd/rangestore").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return executable
}
