package operator

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/admin/recovery"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

// recoveryFixture is a failureFixture for a cluster whose archive has a locked version, an open upload, a setting and a split.
type recoveryFixture struct {
	*failureFixture
	locked   *s3.HeadObjectOutput
	uploadID *string
	partETag *string
}

func startRecoveryFixture(t *testing.T, options devtest.Options) *recoveryFixture {
	d := &recoveryFixture{failureFixture: startFailureFixtureWithOptions(t, options)}
	_, err := d.client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: new("locked"), Body: strings.NewReader("locked"),
		ObjectLockMode: types.ObjectLockModeCompliance, ObjectLockRetainUntilDate: new(time.Now().Add(time.Hour))})
	require.NoError(t, err)
	d.locked = d.headLockedVersion(nil)
	d.cluster.RunCommand(t, "range", "split", "--bucket", bucket, "--key", "m")
	d.cluster.RunCommand(t, "settings", "--scrub-interval", "100h")
	upload, err := d.client.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: new(bucket), Key: new("upload")})
	require.NoError(t, err)
	part, err := d.client.UploadPart(t.Context(), &s3.UploadPartInput{Bucket: new(bucket), Key: new("upload"), UploadId: upload.UploadId,
		PartNumber: new(int32(1)), Body: strings.NewReader("upload")})
	require.NoError(t, err)
	d.uploadID, d.partETag = upload.UploadId, part.ETag
	d.waitUntilArchived()
	return d
}

func (d *recoveryFixture) headLockedVersion(versionID *string) *s3.HeadObjectOutput {
	head, err := d.client.HeadObject(d.Context(), &s3.HeadObjectInput{Bucket: new(bucket), Key: new("locked"), VersionId: versionID})
	require.NoError(d, err)
	return head
}

// requireRecovered does not wait, because `recover` returns only once the cluster serves.
func (d *recoveryFixture) requireRecovered() {
	requireObject(d.T, d.client, "old", "old")
	requireObject(d.T, d.client, "locked", "locked")
	require.Equal(d, d.locked.ObjectLockRetainUntilDate, d.headLockedVersion(d.locked.VersionId).ObjectLockRetainUntilDate)
	_, err := d.client.DeleteObject(d.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("locked"),
		VersionId: d.locked.VersionId})
	require.ErrorContains(d, err, "AccessDenied")
	_, err = d.client.CompleteMultipartUpload(d.Context(), &s3.CompleteMultipartUploadInput{Bucket: new(bucket), Key: new("upload"),
		UploadId: d.uploadID, MultipartUpload: &types.CompletedMultipartUpload{
			Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: d.partETag}}}})
	require.NoError(d, err)
	requireObject(d.T, d.client, "upload", "upload")
	require.NoError(d, putObject(d.Context(), d.client, "after", "after"))
	requireObject(d.T, d.client, "after", "after")
}

// waitUntilArchived returns once the archive has every earlier write.
func (o *failureFixture) waitUntilArchived() {
	calledAt := time.Now()
	waitUntil(o.T, "the archive is current", func() bool {
		age := time.Since(calledAt)
		status, err := admin.GetStatus(o.Context(), o.cluster.Admin.Metadata)
		return err == nil && status.Archive.IncompleteRangeCount+status.Archive.UnreportedRangeCount == 0 && status.Archive.Lag < age.Seconds()
	})
}

func (o *failureFixture) getAddress(name string) string {
	arguments := o.cluster.GetNode(name).Arguments
	return arguments[slices.Index(arguments, "--listen")+1]
}

func (o *failureFixture) makeJoinFlags(addresses ...string) []string {
	return []string{"--join", strings.Join(addresses, ","), "--secret-file", filepath.Join(o.cluster.Directory, "secret")}
}

func (o *failureFixture) runRecover(flags ...string) recovery.Result {
	if !slices.Contains(flags, "--join") {
		flags = append(flags, "--dir", o.cluster.Directory)
	}
	p := startProcess(o.T, append([]string{"recover", "--json"}, flags...)...)
	p.requireSuccess(o.T)
	return decodeJSON[recovery.Result](o.T, p.output.Bytes())
}

// requireRefusal expects `recover` to fail with expectedMessage before it has changed a node.
func (o *failureFixture) requireRefusal(expectedMessage string, flags ...string) {
	if !slices.Contains(flags, "--join") {
		flags = append(flags, "--dir", o.cluster.Directory)
	}
	require.Empty(o, requireFailure(o.T, expectedMessage, append([]string{"recover"}, flags...)...))
	require.NotContains(o, readLogs(o.T, o.cluster.Nodes), fenceRecord)
}

// startRecoverUntil returns a run of `recover` that has just printed a line with prefix.
func (o *failureFixture) startRecoverUntil(prefix string) *exec.Cmd {
	command := exec.CommandContext(o.Context(), o.cluster.Executable, "recover", "--dir", o.cluster.Directory)
	diagnostics, err := command.StderrPipe()
	require.NoError(o, err)
	require.NoError(o, command.Start())
	var lines []string
	for scanner := bufio.NewScanner(diagnostics); !strings.HasPrefix(scanner.Text(), prefix); lines = append(lines, scanner.Text()) {
		require.True(o, scanner.Scan(), "no line begins with %q: %q", prefix, lines)
	}
	return command
}

// countRebuiltRanges omits the ranges of earlier runs.
func countRebuiltRanges(ranges []recovery.RecoveredRange) int {
	return len(slices.DeleteFunc(slices.Clone(ranges), func(recovered recovery.RecoveredRange) bool { return recovered.IsRebuiltEarlier }))
}

const fenceRecord = `"msg":"spans fenced"`

func TestRecoverErasedTier(t *testing.T) {
	d := startRecoveryFixture(t, devtest.Options{})
	require.Empty(t, d.runRecover().Ranges)
	require.NotContains(t, readLogs(t, d.cluster.Nodes), fenceRecord)

	eraseNodes(t, d.cluster, append(slices.Clone(metadataNames), "storage-0")...)
	requireFailure(t, "rangestore recover", "init", "--dir", d.cluster.Directory)
	otherSecret := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(otherSecret, []byte("yUq0nYx3b1VZ8d6pQm2sT7eK4cA9hJ5wLrG+fN/oBiE="), 0o600))
	d.requireRefusal("different cluster secret", "--join", d.getAddress("metadata-0"), "--secret-file", otherSecret)

	output := string(d.cluster.RunCommand(t, "recover"))
	d.requireRecovered()
	require.Regexp(t, `(?m)^backups +2 +20\d\d-`, output)
	require.Equal(t, "100h0m0s", runJSON[map[string]string](t, d.cluster, "settings")["scrub-interval"])
	require.Regexp(t, fenceRecord+`.*"log":"audit"`, readLogs(t, d.cluster.Nodes))
	repeated := d.runRecover().Ranges
	require.Len(t, repeated, len(runJSON[[]admin.Range](t, d.cluster, "range", "list")))
	require.Zero(t, countRebuiltRanges(repeated))
	require.Contains(t, output, recovery.FormatArchiveTime(repeated[0].CompleteUntil))
	steps := remedyCommand.FindAllStringSubmatch(output, -1)
	require.Len(t, steps, 2)
	for _, step := range steps {
		d.cluster.RunCommand(t, strings.Fields(strings.Replace(step[1], "BUCKET", bucket, 1))...)
	}
	require.Empty(t, d.runRecover().Ranges)
	d.cluster.WaitUntilHealthy(t)
}

func TestRecoverAfterARestartOfAllNodesButOne(t *testing.T) {
	d := startRecoveryFixture(t, devtest.Options{StorageNodeCount: 8})
	large := strings.Repeat("large", 1<<17)
	require.NoError(t, putObject(t.Context(), d.client, "large", large))
	d.waitUntilArchived()
	for _, node := range d.cluster.Nodes {
		node.Kill()
	}
	eraseNodes(t, d.cluster, append(slices.Clone(metadataNames), "storage-0")...)
	startNodes(t, d.cluster, "storage-1", "storage-2", "storage-3", "storage-4", "storage-5", "storage-6")
	// The absent node and the erased one may have served alone.
	d.requireRefusal("storage nodes that do not answer may have the only archive")
	require.Equal(t, []string{d.getAddress("storage-7")}, d.runRecover("--accept-loss").AbsentNodes)
	d.requireRecovered()
	requireObject(t, d.client, "large", large)
}

func TestRecoverOntoFewerNodesAtOtherAddresses(t *testing.T) {
	d := startRecoveryFixture(t, devtest.Options{})
	killNodes(d.cluster, metadataNames...)
	addresses := []string{d.addReplacementNode("metadata-0"), d.addReplacementNode("metadata-1")}
	d.requireRefusal("add that of a storage node to --join", d.makeJoinFlags(addresses...)...)
	addresses = append(addresses, d.getAddress("storage-1"))
	d.requireRefusal("--skip-absent-nodes", d.makeJoinFlags(addresses...)...)
	require.Len(t, d.runRecover(append(d.makeJoinFlags(addresses...), "--skip-absent-nodes")...).AbsentNodes, len(metadataNames))
	d.requireRecovered()

	// The former tier returns with its disks.
	startNodes(t, d.cluster, metadataNames...)
	d.cluster.WaitUntilHealthy(t)
	for index := range storageNames {
		requireObject(t, d.cluster.NewS3Client(index), "after", "after")
	}
}

// waitForStablePlacement returns the ranges once the balancer has moved no replica for 5 s.
func waitForStablePlacement(t *testing.T, cluster *devtest.Cluster) (ranges []admin.Range) {
	for range 30 {
		cluster.WaitUntilHealthy(t)
		previous := ranges
		ranges = runJSON[[]admin.Range](t, cluster, "range", "list")
		if slices.EqualFunc(previous, ranges, func(left, right admin.Range) bool { return slices.Equal(left.Replicas, right.Replicas) }) {
			return ranges
		}
		time.Sleep(5 * time.Second)
	}
	t.Fatal("replicas still move after 150 s")
	return nil
}

func TestRecoverRebuildsOnlyRangesWithoutAQuorum(t *testing.T) {
	t.Parallel()
	for _, content := range []string{"(system records)", "(volume records)", bucket} {
		t.Run(content, func(t *testing.T) {
			d := startRecoveryFixture(t, devtest.Options{MetadataNodeCount: 5})
			ranges := waitForStablePlacement(t, d.cluster)
			erased := ranges[slices.IndexFunc(ranges, func(listed admin.Range) bool { return listed.Content == content })].Replicas[1:]
			d.putObject("a write just before")
			d.cluster.WaitUntilHealthy(t)
			eraseNodes(t, d.cluster, erased...)

			rebuilt := d.runRecover().Ranges
			d.requireRecovered()
			requireObject(t, d.client, "a write just before", "a write just before")
			require.Less(t, len(rebuilt), len(ranges))
			for index, current := range runJSON[[]admin.Range](t, d.cluster, "range", "list") {
				isRebuilt := slices.ContainsFunc(rebuilt, func(entry recovery.RecoveredRange) bool { return entry.StartKey == current.StartKey })
				require.Equal(t, isRebuilt, current.RangeID != ranges[index].RangeID, current.StartKey)
				holders := ranges[index].Replicas
				require.Equal(t, isRebuilt, slices.Contains(holders, erased[0]) && slices.Contains(holders, erased[1]))
			}
			d.cluster.WaitUntilHealthy(t)
		})
	}
}

func TestRecoverNeedsAFlagToSkipUnreachableNodes(t *testing.T) {
	d := startRecoveryFixture(t, devtest.Options{})
	killNodes(d.cluster, "metadata-0")
	d.cluster.GetNode("metadata-1").SendSignal(syscall.SIGSTOP)
	d.requireRefusal("do not answer: " + d.getAddress("metadata-0") + ", " + d.getAddress("metadata-1"))
	d.runLastCommand("ranges_unavailable")
	d.requireRecovered()

	d.cluster.GetNode("metadata-1").SendSignal(syscall.SIGCONT)
	startNodes(t, d.cluster, "metadata-0")
	d.cluster.WaitUntilHealthy(t)
	killNodes(d.cluster, "metadata-2")
	d.requireService("old", "after")
}

// One of 3 witnesses stays away too, so the ranges do not resume by themselves.
func TestRecoverLeavesRangesThatAwaitAConfirmation(t *testing.T) {
	o := startFailureFixtureWithOptions(t, devtest.Options{StorageNodeCount: 3})
	killNodes(o.cluster, append(metadataNames, "storage-0")...)
	eraseHostMemory(o.cluster, metadataNames...)
	startNodes(t, o.cluster, "metadata-0", "metadata-1")
	o.requireRefusal("rangestore node confirm-disk --all", "--skip-absent-nodes", "--accept-loss")
	startNodes(t, o.cluster, "metadata-2", "storage-0")
	require.Empty(t, o.runRecover().Ranges)
	requireObject(t, o.client, "old", "old")
}

func TestRecoverContinuesAfterItIsKilled(t *testing.T) {
	d := startRecoveryFixture(t, devtest.Options{})
	rangeCount := len(runJSON[[]admin.Range](t, d.cluster, "range", "list"))
	eraseNodes(t, d.cluster, metadataNames...)
	for _, step := range []string{"Reading", "Rebuilding"} {
		command := d.startRecoverUntil(step)
		require.NoError(t, command.Process.Kill())
		require.Error(t, command.Wait())
	}
	require.Len(t, d.runRecover().Ranges, rangeCount)
	d.requireRecovered()

	for _, step := range []string{"Rebuilt 1 of", fmt.Sprintf("Rebuilt %d of", rangeCount)} {
		eraseNodes(t, d.cluster, metadataNames...)
		command := d.startRecoverUntil(step)
		require.NoError(t, command.Process.Kill())
		require.Error(t, command.Wait())
		require.Len(t, d.runRecover().Ranges, rangeCount)
		d.requireRecovered()
	}
}

func TestRecoverContinuesAfterANodeIsKilled(t *testing.T) {
	d := startRecoveryFixture(t, devtest.Options{})
	eraseNodes(t, d.cluster, metadataNames...)
	command := d.startRecoverUntil("Rebuilt 1 of")
	killNodes(d.cluster, "metadata-1")
	require.NoError(t, command.Wait())
	d.requireRecovered()
	startNodes(t, d.cluster, "metadata-1")
	d.cluster.WaitUntilHealthy(t)
}

func TestConcurrentRecoveriesRebuildEachRangeOnce(t *testing.T) {
	d := startRecoveryFixture(t, devtest.Options{})
	rangeCount := len(runJSON[[]admin.Range](t, d.cluster, "range", "list"))
	eraseNodes(t, d.cluster, metadataNames...)
	other := startProcess(t, "recover", "--json", "--dir", d.cluster.Directory)
	rebuilt := d.runRecover().Ranges
	other.requireSuccess(t)
	require.Equal(t, rangeCount, countRebuiltRanges(append(rebuilt, decodeJSON[recovery.Result](t, other.output.Bytes()).Ranges...)))
	d.requireRecovered()

	// The next disaster finds the writes since the first.
	d.waitUntilArchived()
	eraseNodes(t, d.cluster, metadataNames...)
	d.runLastCommand("controller_unavailable")
	require.Equal(t, rebuilt[0].CompleteUntil, d.runRecover().Ranges[0].CompleteUntil, "the loss of the first disaster")
	requireObject(t, d.client, "after", "after")
	d.requireRecovered()
}

// A run that is suspended there, while another one finishes, finds the same.
func TestRecoverLeavesRangesAloneThatReturnDuringItsPreview(t *testing.T) {
	d := startRecoveryFixture(t, devtest.Options{})
	moveDirectories := func(sourceSuffix, targetSuffix string) {
		killNodes(d.cluster, metadataNames...)
		for _, name := range metadataNames {
			directory := filepath.Join(d.cluster.Directory, name)
			require.NoError(t, os.RemoveAll(directory+targetSuffix))
			require.NoError(t, os.Rename(directory+sourceSuffix, directory+targetSuffix))
		}
		startNodes(t, d.cluster, metadataNames...)
	}
	moveDirectories("", ".original")
	result, err := recovery.RecoverRanges(t.Context(), d.cluster.Admin, recovery.Options{OnProgress: func(text string) {
		if strings.HasPrefix(text, "Reading the archive") {
			moveDirectories(".original", "")
			d.cluster.WaitUntilHealthy(t)
		}
	}})
	require.NoError(t, err)
	require.Empty(t, result.Ranges)
	require.NotContains(t, readLogs(t, d.cluster.Nodes), fenceRecord)
}

func TestRecoverRefusesWithoutEnoughStorageNodes(t *testing.T) {
	d := startRecoveryFixture(t, devtest.Options{})
	killNodes(d.cluster, allNames...)
	eraseNodes(t, d.cluster, metadataNames...)
	d.requireRefusal("no storage node with data")
	startNodes(t, d.cluster, "storage-2", "storage-3")
	d.requireRefusal(fmt.Sprintf("storage-0 at %s, storage-1 at %s", d.getAddress("storage-0"), d.getAddress("storage-1")))
	startNodes(t, d.cluster, "storage-1")
	d.runRecover()
	d.requireRecovered()
}

func TestRecoverRefusesWhereOnlyItsHostIsCutOff(t *testing.T) {
	o, closedAddress := startFailureFixture(t), fmt.Sprint("127.0.0.1:", reservePorts(t))
	flags := append(o.makeJoinFlags(o.getAddress("metadata-2")), "--skip-absent-nodes", "--accept-loss")
	for _, name := range metadataNames[:2] {
		flags = append(flags, "--address-map", o.getAddress(name)+"="+closedAddress)
	}
	o.requireRefusal("this host cannot reach", flags...)
}

// killNodesOutsideSystemRange returns the addresses of the killed nodes. The controller outlives them, and removes them from the contacts.
func (d *recoveryFixture) killNodesOutsideSystemRange() (systemNames, addresses []string) {
	systemNames = runJSON[[]admin.Range](d.T, d.cluster, "range", "list")[0].Replicas
	for _, node := range d.cluster.Nodes {
		if node.Role == "metadata" && !slices.Contains(systemNames, node.Name) {
			node.Kill()
			addresses = append(addresses, d.getAddress(node.Name))
		}
	}
	// No `join` names them either.
	for _, name := range slices.Concat(systemNames, storageNames) {
		arguments := d.cluster.GetNode(name).Arguments
		arguments[slices.Index(arguments, "--join")+1] = d.getAddress(systemNames[0])
		killNodes(d.cluster, name)
		startNodes(d.T, d.cluster, name)
	}
	return systemNames, addresses
}

func TestRecoverNamesNodesThatLeftAServingCluster(t *testing.T) {
	d := startRecoveryFixture(t, devtest.Options{MetadataNodeCount: 5})
	systemNames, addresses := d.killNodesOutsideSystemRange()
	flags := d.makeJoinFlags(d.getAddress(systemNames[0]))
	d.requireRefusal("do not answer: "+strings.Join(addresses, ", "), flags...)
	require.Equal(t, addresses, d.runRecover(append(flags, "--skip-absent-nodes")...).AbsentNodes)
	d.requireRecovered()
}
