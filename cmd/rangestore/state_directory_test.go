package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// A process caches the lookup of its user, so the test runs in a new one. There the lookup fails for lack of a file descriptor,
// as it does in a container whose user ID has no passwd entry.
func TestDefaultStateDirectoryIsAbsoluteWithoutAUser(t *testing.T) {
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
	require.Equal(t, filepath.Join(os.Getenv("HOME"), ".local/state/rangestore"), directories[0])

	const former = "~/.local/state/rangestore"
	require.NotContains(t, directories, former)
	t.Chdir(t.TempDir())
	require.NoError(t, os.MkdirAll(former, 0o700))
	preferred, fallback := memberFlags{}.getMountGuard().ChooseStateDirectories(nil)
	require.Equal(t, directories, preferred)
	require.Equal(t, []string{former}, fallback)
}
