package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/knownissue"
)

// A process caches the lookup of its user, so the test runs in a new one. There the lookup fails for lack of a file descriptor,
// as it does in a container whose user ID has no passwd entry.
func TestKnownIssueDefaultStateDirectoryIsRelativeWithoutAUser(t *testing.T) {
	const childVariable = "IS_USER_LOOKUP_TEST_CHILD"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1", "USER=", "HOME="+t.TempDir())
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}))
	directories := memberFlags{}.getMountGuard().StateDirectories
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))
	knownissue.RequireSymptom(t, !filepath.IsAbs(directories[0]), "the default state-dir depends on the working directory")
}
