package devtest

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// FindProgram returns the path of an installed program. If there is none, it skips the test, or fails it with CI=true.
func FindProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil && os.Getenv("CI") != "true" {
		t.Skipf("%s is not on PATH; install it to run this test", name)
	}
	require.NoError(t, err)
	return path
}
