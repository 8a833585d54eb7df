package operator

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

func (o *outage) waitForFencedReplicas(name string, count int) {
	waitUntil(o.T, "the replicas of "+name+" are fenced", func() bool {
		return strings.Count(string(readFile(o.T, o.cluster.GetNode(name).LogFile)), "a recovery has fenced the replica") >= count
	})
}

// The former disks have splits that the archive may lack, and the gateways have their descriptors.
func TestFormerTierIsFencedAndNeverDisplacesTheRebuiltOne(t *testing.T) {
	d := startDisaster(t, devtest.Options{})
	for _, key := range []string{"n", "o"} {
		d.cluster.RunCommand(t, "range", "split", "--bucket", bucket, "--key", key)
	}
	requireObject(t, d.client, "old", "old")
	rangeCount := len(runJSON[[]admin.Range](t, d.cluster, "range", "list"))
	killNodes(d.cluster, metadataNames...)
	for _, name := range metadataNames {
		directory := d.cluster.GetNode(name).DataDirectory
		require.NoError(t, os.CopyFS(directory+".copy", os.DirFS(directory)))
	}
	eraseNodes(t, d.cluster, metadataNames...)
	d.runRecover()
	d.requireRecovered()
	require.NoError(t, putObject(t.Context(), d.client, "old", "overwritten"))
	d.waitUntilArchived()

	killNodes(d.cluster, allNames...)
	d.swapDisks(metadataNames...)
	startNodes(t, d.cluster, allNames...)
	for _, name := range metadataNames {
		d.waitForFencedReplicas(name, rangeCount-2)
	}
	d.runLastCommand("controller_unavailable")
	requireObject(t, d.client, "old", "overwritten")
	d.cluster.WaitUntilHealthy(t)
}

func TestPausedMajorityIsFencedWhenItResumes(t *testing.T) {
	d := startDisaster(t, devtest.Options{MetadataNodeCount: 5})
	d.cluster.WaitUntilHealthy(t)
	ranges := runJSON[[]admin.Range](t, d.cluster, "range", "list")
	paused := ranges[slices.IndexFunc(ranges, func(listed admin.Range) bool { return strings.HasSuffix(listed.StartKey, `"m"`) })].Replicas
	for _, name := range paused {
		d.cluster.GetNode(name).SendSignal(syscall.SIGSTOP)
	}
	require.NotEmpty(t, d.runRecover("--skip-absent-nodes").Ranges)
	d.requireRecovered()
	require.NoError(t, putObject(t.Context(), d.client, "old", "overwritten"))

	for _, name := range paused {
		d.cluster.GetNode(name).SendSignal(syscall.SIGCONT)
	}
	for _, name := range paused {
		d.waitForFencedReplicas(name, 1)
	}
	d.cluster.WaitUntilHealthy(t)
	for index := range storageNames {
		requireObject(t, d.cluster.NewS3Client(index), "old", "overwritten")
	}
}
