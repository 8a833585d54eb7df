// Package release builds earlier releases from the history of the repository.
package release

import (
	"bytes"
	"fmt"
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
	// Version4 is the release of cluster version 4.
	Version4 Commit = "ce830443321b520dff03603d92f61cac7fbfd8fd"
	// Version5 is the release of cluster version 5.
	Version5 Commit = "74021cf77468522f3c15a4b02143e17af427340d"
)

// RunForEachPredecessor runs test, in parallel, with the binary and the cluster version of each release from which this one rolls.
func RunForEachPredecessor(t *testing.T, test func(t *testing.T, executable string, version int)) {
	t.Helper()
	for version, commit := range map[int]Commit{4: Version4, 5: Version5} {
		t.Run(fmt.Sprint("from version ", version), func(t *testing.T) {
			t.Parallel()
			test(t, BuildExecutable(t, commit), version)
		})
	}
}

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
