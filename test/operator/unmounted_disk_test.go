package operator

import (
	"context"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

func TestNodeWithoutItsBindMountFormatsNothing(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{})
	for _, name := range []string{"metadata-2", "storage-3"} {
		node := cluster.GetNode(name)
		node.Kill()
		source := node.DataDirectory + "-source"
		require.NoError(t, os.Rename(node.DataDirectory, source))
		require.NoError(t, os.Mkdir(node.DataDirectory, 0o700))
		runOnMount := func() {
			requireMount(t, node.DataDirectory, syscall.Mount(source, node.DataDirectory, "", syscall.MS_BIND, ""))
			defer func() {
				node.Kill()
				require.NoError(t, syscall.Unmount(node.DataDirectory, syscall.MNT_DETACH))
			}()
			require.NoError(t, node.Start())
			require.NoError(t, node.WaitUntilReady(t.Context()))
		}
		runOnMount()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		command := exec.CommandContext(ctx, node.Arguments[0], node.Arguments[1:]...)
		command.Env = append(os.Environ(), devtest.GetStateAssignment())
		output, err := command.CombinedOutput()
		cancel()
		require.Error(t, err)
		require.Contains(t, string(output), "its file system is not mounted")
		entries, err := os.ReadDir(node.DataDirectory)
		require.NoError(t, err)
		require.Empty(t, entries)
		runOnMount()
	}
}
