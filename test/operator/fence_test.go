package operator

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/pb"
)

func (o *failureFixture) waitForFencedReplicas(name string, count int) {
	waitUntil(o.T, "the replicas of "+name+" are fenced", func() bool {
		return strings.Count(string(readFile(o.T, o.cluster.GetNode(name).LogFile)), "a recovery has fenced the replica") >= count
	})
}

// The former disks have splits that the archive may lack, and the gateways have their descriptors.
func TestFormerTierIsFencedAndNeverDisplacesTheRebuiltOne(t *testing.T) {
	d := startRecoveryFixture(t, devtest.Options{})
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
	d := startRecoveryFixture(t, devtest.Options{MetadataNodeCount: 5})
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

// The paused tier answers until it learns of the fence. The gateways had its routes, and it has a deletion that the archive may lack.
func TestResumedTierServesNoGatewayAndDeletesNoBytes(t *testing.T) {
	d := startRecoveryFixture(t, devtest.Options{ChangeSettings: func(settings *pb.Settings) { settings.ReclaimDelayUs = time.Second.Microseconds() }})
	var clients []*s3.Client
	for index := range storageNames {
		clients = append(clients, d.cluster.NewS3Client(index))
		requireObject(t, clients[index], "old", "old")
	}
	deleted, err := d.client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: new("deleted"), Body: strings.NewReader("bytes")})
	require.NoError(t, err)
	d.waitUntilArchived()
	_, err = d.client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("deleted"), VersionId: deleted.VersionId})
	require.NoError(t, err)
	for _, name := range metadataNames {
		d.cluster.GetNode(name).SendSignal(syscall.SIGSTOP)
	}
	address := d.addReplacementNode("metadata-0")
	waitUntil(t, "the new node has started", func() bool {
		return strings.Contains(string(readFile(t, d.cluster.GetNode("metadata-0").LogFile+".new")), "node started")
	})
	rebuilt := d.runRecover(append(d.makeJoinFlags(address, d.getAddress("storage-1")), "--skip-absent-nodes")...).Ranges
	_, err = getObject(t.Context(), d.client, "deleted")
	isDeletionLost := err == nil
	require.NoError(t, putObject(t.Context(), d.client, "old", "overwritten"))

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var reads errgroup.Group
	for _, client := range clients {
		reads.Go(func() error {
			for ctx.Err() == nil {
				if content, err := getObject(t.Context(), client, "old"); err != nil {
					return err
				} else if content != "overwritten" {
					return fmt.Errorf("a gateway returned the stale content %q", content)
				}
			}
			return nil
		})
	}
	for _, name := range metadataNames {
		d.cluster.GetNode(name).SendSignal(syscall.SIGCONT)
	}
	for _, name := range metadataNames {
		d.waitForFencedReplicas(name, len(rebuilt))
	}
	cancel()
	require.NoError(t, reads.Wait())
	if isDeletionLost {
		requireObject(t, d.client, "deleted", "bytes")
	}
}
