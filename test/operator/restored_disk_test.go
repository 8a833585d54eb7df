package operator

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func (o *failureFixture) stopCleanly(name string) {
	o.cluster.GetNode(name).SendSignal(syscall.SIGTERM)
	o.cluster.GetNode(name).WaitForExit()
}

// The object "new" is only on metadata-0, which is down, and on the disk of metadata-1 that a cleanly stopped image replaces.
func TestRestoredDiskDoesNotFormAMajorityWithALaggingOne(t *testing.T) {
	t.Parallel()
	const name = "metadata-1"
	for history, restore := range map[string]func(*failureFixture){
		"under the running process": func(o *failureFixture) {
			node := o.cluster.GetNode(name)
			require.NoError(o, os.CopyFS(node.DataDirectory+".image", os.DirFS(node.DataDirectory+".copy")))
			o.swapDisks(name)
			o.stopCleanly(name)
			// A process that notices the swap before it exits flushes into the image, which would then be quarantined and not stale.
			if strings.Contains(string(readFile(o.T, node.LogFile)), "a metadata file is damaged") {
				require.NoError(o, errors.Join(os.RemoveAll(node.DataDirectory), os.Rename(node.DataDirectory+".image", node.DataDirectory)))
			}
		},
		"on another host": func(o *failureFixture) {
			killNodes(o.cluster, name)
			o.swapDisks(name)
			eraseHostMemory(o.cluster, name)
		},
	} {
		t.Run(history, func(t *testing.T) {
			o := startFailureFixture(t)
			o.stopCleanly(name)
			directory := o.cluster.GetNode(name).DataDirectory
			require.NoError(t, os.CopyFS(directory+".copy", os.DirFS(directory)))
			startNodes(t, o.cluster, name)
			o.cluster.WaitUntilHealthy(t)
			killNodes(o.cluster, "metadata-2")
			o.putObject("new")
			killNodes(o.cluster, "metadata-0")
			restore(o)

			startNodes(t, o.cluster, name, "metadata-2")
			for range 2 {
				waitUntil(t, "status reports the restored disk", func() bool {
					status := o.getStatus()
					return findCheck(status, "disks_stale") != nil || findCheck(status, "ranges_rolled_back") != nil
				})
				requireFailure(t, "no disk was confirmed", "node", "confirm-disk", "--all", "--dir", o.cluster.Directory)
				o.stopCleanly(name)
				startNodes(t, o.cluster, name)
			}
			startNodes(t, o.cluster, "metadata-0")
			o.requireService("old", "new")
		})
	}
}
