package operator

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	diskImageSuffix = ".image"
	lostWriteCount  = 100
)

// restartFromCopies copies all directories of the stopped site, and restarts it as after a reboot.
func (s *testSite) restartFromCopies(signal syscall.Signal, sourceSuffix, destinationSuffix string) {
	s.Helper()
	for _, node := range s.cluster.Nodes {
		node.SendSignal(signal)
		node.WaitForExit()
	}
	markDirectory := devcluster.MakeTmpfsDirectory()
	s.Cleanup(func() { _ = os.RemoveAll(markDirectory) })
	for _, node := range s.cluster.Nodes {
		for _, directory := range []string{node.DataDirectory, node.StateDirectory} {
			if directory != "" {
				require.NoError(s, os.RemoveAll(directory+destinationSuffix))
				output, err := exec.Command("cp", "-a", directory+sourceSuffix, directory+destinationSuffix).CombinedOutput()
				require.NoError(s, err, "%s", output)
			}
		}
		arguments := node.Arguments
		if node.StateDirectory == "" {
			node.Arguments = append(node.Arguments, "--tmpfs-dir="+markDirectory)
		}
		require.NoError(s, node.Start())
		node.Arguments = arguments
	}
}

// copyDisks is restartFromCopies for a primary. It returns once that accepts writes.
func (s *testSite) copyDisks(signal syscall.Signal, sourceSuffix, destinationSuffix string) {
	s.Helper()
	s.restartFromCopies(signal, sourceSuffix, destinationSuffix)
	waitUntil(s.T, "the site accepts writes", func() bool {
		_, err := s.client.PutObject(s.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: new("probe" + sourceSuffix), Body: makeRandomBody(10)})
		return err == nil
	})
}

// startRestoredPrimary returns a link whose primary has been restored from older disks, and so has lost writes that the secondary has.
func startRestoredPrimary(t *testing.T, beforeRestore func(a, b *testSite)) (a, b *testSite) {
	a, b = startLinkedSites(t)
	a.copyDisks(syscall.SIGTERM, "", diskImageSuffix)
	for index := range lostWriteCount {
		a.putVersion(fmt.Sprint("lost-", index), 10)
	}
	a.runSite("wait", bucket)
	beforeRestore(a, b)
	a.copyDisks(syscall.SIGTERM, diskImageSuffix, "")
	return a, b
}

func TestCutOfALostHistoryCoversNoLaterWrite(t *testing.T) {
	a, b := startRestoredPrimary(t, func(_, b *testSite) { b.runSite("set", "a", "--paused=true") })
	a.putVersion("image", 10)
	a.requireRefusal("does not have every write", "wait", bucket, "--timeout", "6s")
	a.runSite("demote", bucket)
	b.requireRefusal("does not have the last writes", "promote", bucket, "--timeout", "6s", "--accept-diverged")
}

// The lost cut has a later time than those of the restored primary, and a higher round.
func TestCutOfALostHistoryFromAheadOfTheTimeCoversNoLaterWrite(t *testing.T) {
	t.Parallel()
	offsetFile := filepath.Join(t.TempDir(), "offset")
	a, b := startSite(t, "a", devtest.Options{Environment: []string{clockOffsetVariable + "=" + offsetFile}}), startSite(t, "b", devtest.Options{})
	clocks := &clockedCluster{&failureFixture{T: t, cluster: a.cluster}, offsetFile}
	a.inviteSite(b)
	b.inviteSite(a)
	createBucket(t, a.client)
	a.runSite("replicate", bucket, "--to", "b")
	a.runSite("wait", bucket)
	a.copyDisks(syscall.SIGTERM, "", diskImageSuffix)
	clocks.stepTime(10 * time.Minute)
	for index := range lostWriteCount {
		a.putVersion(fmt.Sprint("lost-", index), 10)
	}
	a.runSite("wait", bucket)
	b.runSite("set", "a", "--paused=true")
	clocks.setClocks(0)
	a.copyDisks(syscall.SIGTERM, diskImageSuffix, "")

	version := a.putVersion("image", 10)
	a.requireRefusal("does not have every write", "wait", bucket, "--timeout", "6s")
	a.runSite("demote", bucket)
	b.requireRefusal("does not have the last writes", "promote", bucket, "--timeout", "6s", "--accept-diverged")
	b.runSite("set", "a", "--paused=false")
	b.runSite("promote", bucket, "--accept-diverged")
	require.True(t, b.hasVersion("image", version))
}

func TestSecondaryOfARestoredPrimaryGetsEveryLaterWrite(t *testing.T) {
	var reconnect func()
	a, b := startRestoredPrimary(t, func(a, b *testSite) { reconnect = separateSites(a, b) })
	// The feed passes the position that the secondary has from the lost history.
	versions := map[string]*string{}
	for index := range 3 * lostWriteCount {
		key := fmt.Sprint("image-", index)
		versions[key] = a.putVersion(key, 10)
	}
	a.requireRefusal("does not have every write", "wait", bucket, "--timeout", "3s")
	reconnect()
	a.runSite("wait", bucket)
	for key, version := range versions {
		require.True(t, b.hasVersion(key, version), key)
	}
}

// applyUnreleasedRemoval removes a version by a page that the inbox does not have, as if the inbox had lost its last commands.
func applyUnreleasedRemoval(t *testing.T, cluster *devtest.Cluster, key string) {
	metadata := cluster.Admin.Metadata
	found, err := metadata.QuerySystem(t.Context(), keys.MakeSystemKey(), &pb.SystemQuery{Operation: &pb.SystemQuery_GetBucket{GetBucket: bucket}})
	require.NoError(t, err)
	span, rangeKey := keys.GetBucketSpan(found.Buckets[0].Id), keys.MakeObjectKey(found.Buckets[0].Id, key)
	result, err := metadata.Query(t.Context(), rangeKey, &pb.Query{Operation: &pb.Query_GetObject{GetObject: &pb.GetObject{}}})
	require.NoError(t, err)
	removal, err := (&pb.Change{Key: []byte(key), Type: pb.ChangeType_CHANGE_TYPE_REMOVED, Version: result.Version}).MarshalVT()
	require.NoError(t, err)
	slice := &pb.PageSlice{
		Page: result.Replica.AppliedPage + 1, StartKey: span.Start, EndKey: span.End, Changes: [][]byte{removal}, OmittedVersions: &pb.OmittedVersions{},
	}
	command := &pb.LinkCommand{Operation: &pb.LinkCommand_ApplyPage{ApplyPage: slice}}
	_, err = metadata.Propose(t.Context(), rangeKey, &pb.Command{Operation: &pb.Command_Link{Link: command}})
	require.NoError(t, err)
	_, err = metadata.Query(t.Context(), rangeKey, &pb.Query{Operation: &pb.Query_GetObject{GetObject: &pb.GetObject{}}})
	require.ErrorIs(t, err, object.NoSuchKey)
}

func TestSecondaryIsIncompleteFromALossOfChangesUntilItsScan(t *testing.T) {
	a, b := startLinkedSites(t)
	version := a.putVersion("image", 10)
	a.runSite("wait", bucket)
	for _, isFoundByPromotion := range []bool{true, false} {
		reconnect := separateSites(a, b)
		if applyUnreleasedRemoval(t, b.cluster, "image"); isFoundByPromotion {
			b.requireRefusal("--accept-incomplete", "promote", bucket, "--force")
		}
		b.waitForLink("the secondary is incomplete", func(link admin.LinkOutput) bool { return !link.IsComplete })
		reconnect()
		b.waitForLink("the secondary is complete", func(link admin.LinkOutput) bool { return link.IsComplete })
		require.True(t, b.hasVersion("image", version))
	}
}

func TestSecondaryAnswersAfterAPowerLossWithoutItsPrimary(t *testing.T) {
	a, b := startLinkedSites(t)
	version := a.putVersion("image", 10)
	a.runSite("wait", bucket)
	separateSites(a, b)
	b.restartFromCopies(syscall.SIGKILL, "", diskImageSuffix)
	waitUntil(t, "the secondary answers", func() bool {
		_, err := b.client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: new(bucket), Key: new("image"), VersionId: version})
		return err == nil
	})
	require.Empty(t, b.getHeader("image", "x-rangestore-incomplete"))
	b.runSite("promote", bucket, "--force")
}

// Both histories begin with the same state of the range, and write the same key. After a power loss, both skip the same sequences.
func TestKeyThatARestoredPrimaryWritesAgainIsCurrentAtItsSecondary(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			a, b := startLinkedSites(t)
			a.copyDisks(signal, "", diskImageSuffix)
			var versions []*string
			for range 40 {
				versions = append(versions, a.putVersion("manifest", 10))
			}
			a.runSite("wait", bucket)
			a.copyDisks(syscall.SIGTERM, diskImageSuffix, "")
			for range 20 {
				versions = append(versions, a.putVersion("manifest", 10))
			}
			a.runSite("wait", bucket, "--timeout", testTimeout.String())
			for _, version := range versions {
				require.True(t, b.hasVersion("manifest", version))
			}
			require.Equal(t, *versions[len(versions)-1], b.getHeader("manifest", "x-amz-version-id"))
		})
	}
}

// A recovery raises the sequences of the lost history above all that the restored primary issues.
func TestWriteIsCurrentAtTheSecondaryAfterTheLossOfARecovery(t *testing.T) {
	a, b := startLinkedSites(t)
	a.copyDisks(syscall.SIGTERM, "", diskImageSuffix)
	eraseNodes(t, a.cluster, "metadata-0")
	(&failureFixture{T: t, cluster: a.cluster}).runRecover()
	a.cluster.RunCommand(t, "range", "resume-deletions")
	lost := a.putVersion("manifest", 10)
	a.runSite("wait", bucket, "--timeout", testTimeout.String())
	a.copyDisks(syscall.SIGTERM, diskImageSuffix, "")
	later := a.putVersion("manifest", 10)
	require.Less(t, *later, *lost)
	a.runSite("wait", bucket, "--timeout", testTimeout.String())
	require.Equal(t, *later, b.getHeader("manifest", "x-amz-version-id"))
	require.True(t, b.hasVersion("manifest", lost))

	// A switchover copies the lost version back, under its ID.
	a.runSite("demote", bucket)
	b.runSite("promote", bucket, "--accept-diverged")
	b.runSite("wait", bucket, "--timeout", testTimeout.String())
	require.Equal(t, *later, a.getHeader("manifest", "x-amz-version-id"))
	require.True(t, a.hasVersion("manifest", lost))
}
