// Package release builds earlier releases from the history of the repository.
package release

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Commit identifies the source of a release.
type Commit string

const (
	// Version3 is the release of cluster version 3.
	Version3 Commit = "c72b3e0d10f05764977cd47c1716fa578d78079b"
	// Predecessor is the release from which this one rolls. It has cluster version 4.
	Predecessor Commit = "ce830443321b520dff03603d92f61cac7fbfd8fd"
)

// BuildExecutable returns the path of the rangestore binary of commit. It requires a clone with the full history.
func BuildExecutable(t testing.TB, commit Commit) string {
	t.Helper()
	root := runCommand(t, "git", "rev-parse", "--show-toplevel")
	return runCommand(t, filepath.Join(root, "scripts", "build-commit"), string(commit))
}

func runCommand(t testing.TB, name string, arguments ...string) (output string) {
	t.Helper()
	var diagnostics bytes.Buffer
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Stderr = &diagnostics
	content, err := command.Output()
	require.NoError(t, err, "%v: %s", command.Args, &diagnostics)
	return strings.TrimSpace(string(content))
}
