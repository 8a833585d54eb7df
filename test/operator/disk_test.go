package operator

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

func TestDiskIsDrainedAndReplacedWithoutARestart(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{MetadataNodeCount: 1, StorageNodeCount: 3})
	client, node, added := cluster.NewS3Client(0), cluster.GetNode("storage-0"), filepath.Join(t.TempDir(), "added")
	createBucket(t, client)
	var contents []string
	putObjects := func() {
		for _, size := range []int{10, 200_000, 3 << 20} {
			contents = append(contents, strings.Repeat(fmt.Sprint(len(contents)%10), size))
			require.NoError(t, putObject(t.Context(), client, fmt.Sprint(len(contents)-1), contents[len(contents)-1]))
		}
	}
	getDisk := func(directory string) admin.DiskStatus {
		disks := runJSON[[]admin.DiskStatus](t, cluster, "disk", "list")
		return append(slices.DeleteFunc(disks, func(disk admin.DiskStatus) bool { return disk.Directory != directory }), admin.DiskStatus{})[0]
	}
	waitForState := func(directory string, state admin.DiskState) {
		waitUntil(t, fmt.Sprintf("%s is %s", directory, state), func() bool { return getDisk(directory).State == state })
	}
	putObjects()
	requireFailure(t, "add a disk to its node", "disk", "drain", "--dir", cluster.Directory, node.Name, node.DataDirectory)
	requireFailure(t, "rangestore disk list", "disk", "drain", "--dir", cluster.Directory, node.Name, added)
	node.Kill()
	node.Arguments = append(node.Arguments, "--data-dir", added)
	require.NoError(t, node.Start())
	waitForState(added, admin.DiskActive)
	cluster.WaitUntilHealthy(t)

	first := runJSON[admin.DiskStatus](t, cluster, "disk", "drain", node.Name, node.DataDirectory+"/")
	require.Equal(t, admin.DiskDrained, first.State)
	putObjects()
	controller := cluster.GetNode("metadata-0")
	require.Contains(t, string(readFile(t, controller.LogFile)), "disk state changed")
	controller.Kill()
	require.NoError(t, controller.Start())
	cluster.WaitUntilHealthy(t)
	cluster.WaitForLeaderBalance(t)
	waitForState(node.DataDirectory, admin.DiskDrained)
	members, err := filepath.Glob(node.DataDirectory + "/members-*/*.member")
	require.NoError(t, err)
	require.Empty(t, members)

	require.NoError(t, os.Rename(node.DataDirectory, node.DataDirectory+".removed"))
	waitUntil(t, "the disk has failed", func() bool { return findCheck(runJSON[admin.Status](t, cluster, "status"), "disks_failed") != nil })
	require.True(t, runJSON[admin.Status](t, cluster, "status").Healthy)
	require.NoError(t, os.Mkdir(node.DataDirectory, 0o700))
	waitForState(node.DataDirectory, admin.DiskActive)
	require.NotEqual(t, first.ID, getDisk(node.DataDirectory).ID)

	// Once the added disk has failed too, only the replacement can hold the third copies.
	cluster.RunCommand(t, "disk", "drain", "--no-wait", node.Name, node.DataDirectory)
	require.Equal(t, admin.DiskActive, runJSON[admin.DiskStatus](t, cluster, "disk", "activate", node.Name, node.DataDirectory).State)
	require.NoError(t, os.Rename(added, added+".removed"))
	waitForState(added, admin.DiskFailed)
	cluster.WaitUntilHealthy(t)
	cluster.GetNode("storage-1").Kill()
	cluster.GetNode("storage-2").Kill()
	for index, content := range contents {
		requireObject(t, client, fmt.Sprint(index), content)
	}
}
