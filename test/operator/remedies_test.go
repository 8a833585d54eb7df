package operator

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

var (
	metadataNames = []string{"metadata-0", "metadata-1", "metadata-2"}
	storageNames  = []string{"storage-0", "storage-1", "storage-2", "storage-3"}
	allNames      = slices.Concat(metadataNames, storageNames)
	remedyCommand = regexp.MustCompile("`rangestore ([^`]+)`")
)

// failureFixture is a cluster with the object "old", which a test brings into a state in which it refuses.
type failureFixture struct {
	*testing.T
	cluster *devtest.Cluster
	client  *s3.Client
}

func startFailureFixture(t *testing.T) *failureFixture {
	return startFailureFixtureWithOptions(t, devtest.Options{StorageNodeCount: len(storageNames)})
}

func startFailureFixtureWithOptions(t *testing.T, options devtest.Options) *failureFixture {
	t.Parallel()
	o := &failureFixture{T: t, cluster: devtest.Start(t, options)}
	o.cluster.WaitUntilHealthy(t)
	o.client = o.cluster.NewS3Client(len(storageNames) - 2)
	createBucket(t, o.client)
	waitUntilNumbered(t, o.cluster)
	o.putObject("old")
	return o
}

// waitUntilNumbered returns once the first boot of every metadata node is registered at all storage nodes.
func waitUntilNumbered(t *testing.T, cluster *devtest.Cluster) {
	storageCount := 0
	for _, node := range cluster.Nodes {
		if node.Role == "storage" {
			storageCount++
		}
	}
	for _, node := range cluster.Nodes[:len(cluster.Nodes)-storageCount] {
		waitUntil(t, node.Name+" is numbered", func() bool {
			return strings.Contains(string(readFile(t, node.LogFile)), fmt.Sprintf(`"witness_count":%d`, storageCount))
		})
	}
}

// eraseHostMemory makes the next start of the metadata nodes one after a power loss.
func eraseHostMemory(cluster *devtest.Cluster, names ...string) {
	for _, name := range names {
		node := cluster.GetNode(name)
		node.Arguments = append(node.Arguments, "--tmpfs-dir=")
	}
}

func (o *failureFixture) putObject(key string) {
	waitUntil(o.T, "the cluster stores "+key, func() bool { return putObject(o.Context(), o.client, key, key) == nil })
}

func (o *failureFixture) requireService(keys ...string) {
	for _, key := range keys {
		waitUntil(o.T, "the cluster serves "+key, func() bool {
			content, err := getObject(o.Context(), o.client, key)
			return err == nil && content == key
		})
	}
	o.putObject("after the remedy")
}

func (o *failureFixture) getStatus() admin.Status {
	p := startProcess(o.T, "status", "--json", "--dir", o.cluster.Directory)
	p.waitForExitCode()
	return decodeJSON[admin.Status](o.T, p.output.Bytes())
}

// waitForRemedy returns the remedy of a check once `status` reports it.
func (o *failureFixture) waitForRemedy(code string) string {
	var check *admin.Check
	waitUntil(o.T, "status reports "+code, func() bool {
		check = findCheck(o.getStatus(), code)
		return check != nil
	})
	return check.Remedy
}

// getLastCommand returns the arguments of the last resort that the remedy of a check names.
func (o *failureFixture) getLastCommand(code string) []string {
	commands := remedyCommand.FindAllStringSubmatch(o.waitForRemedy(code), -1)
	require.NotEmpty(o, commands, "the remedy of %s names no command", code)
	return append(strings.Fields(commands[len(commands)-1][1]), "--dir", o.cluster.Directory)
}

func (o *failureFixture) runLastCommand(code string) {
	startProcess(o.T, o.getLastCommand(code)...).requireSuccess(o.T)
}

// copyDisks stops the nodes, copies their directories, and starts them.
func (o *failureFixture) copyDisks(names ...string) {
	killNodes(o.cluster, names...)
	for _, directory := range listDirectories(o.cluster, names...) {
		require.NoError(o, os.CopyFS(directory+".copy", os.DirFS(directory)))
	}
	startNodes(o.T, o.cluster, names...)
}

// swapDisks exchanges the directories of stopped nodes with their copies.
func (o *failureFixture) swapDisks(names ...string) {
	for _, directory := range listDirectories(o.cluster, names...) {
		require.NoError(o, os.Rename(directory, directory+".swap"))
		require.NoError(o, os.Rename(directory+".copy", directory))
		require.NoError(o, os.Rename(directory+".swap", directory+".copy"))
	}
}

// restoreMetadataTier loses the object "new", of which the witnesses know.
func (o *failureFixture) restoreMetadataTier() {
	o.copyDisks(metadataNames...)
	o.putObject("new")
	o.cluster.WaitUntilHealthy(o.T)
	o.waitUntilArchived()
	killNodes(o.cluster, metadataNames...)
	o.swapDisks(metadataNames...)
	startNodes(o.T, o.cluster, metadataNames...)
}

func TestClusterResumesWithoutOneNodeOfEachTierAfterACrash(t *testing.T) {
	o := startFailureFixture(t)
	killNodes(o.cluster, allNames...)
	startNodes(t, o.cluster, "metadata-0", "metadata-2", "storage-1", "storage-2", "storage-3")
	o.requireService("old")
}

func TestCleanRestartNeedsNoMarkInHostMemory(t *testing.T) {
	o := startFailureFixture(t)
	killNodes(o.cluster, "metadata-0")
	o.stopCleanly("metadata-1")
	eraseHostMemory(o.cluster, "metadata-1")
	startNodes(t, o.cluster, "metadata-1")
	o.requireService("old")
}

func TestRemedyForAMissingMajority(t *testing.T) {
	o := startFailureFixture(t)
	killNodes(o.cluster, "metadata-0", "metadata-1")
	require.Contains(t, o.waitForRemedy("controller_unavailable"), "Start or reconnect the named metadata nodes")
	require.Contains(t, o.waitForRemedy("ranges_unavailable"), "Start or reconnect the named metadata nodes")
	startNodes(t, o.cluster, "metadata-1")
	o.requireService("old")
}

// One of 3 witnesses stays away too, so the ranges do not resume by themselves.
func TestRemedyForRecoveringReplicas(t *testing.T) {
	o := startFailureFixtureWithOptions(t, devtest.Options{StorageNodeCount: 3})
	killNodes(o.cluster, append(metadataNames, "storage-0")...)
	eraseHostMemory(o.cluster, metadataNames...)
	startNodes(t, o.cluster, "metadata-0", "metadata-1")
	o.runLastCommand("replicas_recovering")
	o.requireService("old")
}

func TestRemediesForAbsentWitnesses(t *testing.T) {
	o := startFailureFixture(t)
	killNodes(o.cluster, slices.Concat(metadataNames, storageNames[:2])...)
	eraseHostMemory(o.cluster, metadataNames...)
	startNodes(t, o.cluster, metadataNames...)
	require.Contains(t, o.waitForRemedy("ranges_awaiting_witnesses"), "Start or reconnect a majority of the witnesses")
	startNodes(t, o.cluster, "storage-1")
	o.requireService("old")

	killNodes(o.cluster, append(slices.Clone(metadataNames), "storage-1")...)
	startNodes(t, o.cluster, "metadata-0", "metadata-1")
	// Without their marks the nodes may have changed hosts, so half of the witnesses is too few.
	command := o.getLastCommand("ranges_awaiting_witnesses")
	requireFailure(t, "--destroyed-storage-nodes", command...)
	startProcess(t, append(command, "--destroyed-storage-nodes", o.getAddress("storage-0"))...).requireSuccess(t)
	o.requireService("old")
}

// Half of the storage nodes are lost permanently, and the metadata nodes then restart one at a time.
func TestRemedyForARestartWithoutWitnessesInAServingCluster(t *testing.T) {
	o := startFailureFixture(t)
	killNodes(o.cluster, "storage-0", "storage-1", "metadata-0")
	startNodes(t, o.cluster, "metadata-0")
	o.waitForRemedy("replicas_awaiting_witnesses")
	o.requireService("old")
	require.NotContains(t, o.getStatus().Description, "await the storage nodes")
	o.runLastCommand("replicas_awaiting_witnesses")
	waitUntil(t, "metadata-0 votes", func() bool { return findCheck(o.getStatus(), "replicas_awaiting_witnesses") == nil })
	killNodes(o.cluster, "metadata-1")
	o.requireService("old")
	mayVote := o.startWatchedNode("metadata-1")

	// Once they are replaced and decommissioned, no restart needs an operator.
	for _, name := range storageNames[:2] {
		o.addReplacementNode(name)
	}
	for _, name := range storageNames[:2] {
		waitUntil(t, name+" is being decommissioned", func() bool {
			return startProcess(t, "node", "decommission", name, "--no-wait", "--dir", o.cluster.Directory).waitForExitCode() == 0
		})
	}
	// Half of the witnesses cannot change the set, because the others may be running behind a partition.
	waitUntil(t, "status names the absent witnesses", func() bool {
		check := findCheck(o.getStatus(), "witness_set_outdated")
		return check != nil && strings.Contains(strings.Join(check.Details, " "), o.getAddress("storage-0"))
	})
	require.False(t, mayVote())
	o.cluster.RunCommand(t, "node", "confirm-disk", "--all", "--destroyed-storage-nodes", o.getAddress("storage-0")+","+o.getAddress("storage-1"))
	waitUntil(t, "metadata-1 may vote", mayVote)
	waitUntil(t, "the witness set has changed", func() bool { return findCheck(o.getStatus(), "witness_set_outdated") == nil })
	for _, name := range metadataNames {
		killNodes(o.cluster, name)
		waitUntil(t, name+" may vote", o.startWatchedNode(name))
		o.requireService("old")
	}
	killNodes(o.cluster, metadataNames...)
	startNodes(t, o.cluster, metadataNames...)
	o.requireService("old")
}

// startWatchedNode starts a metadata node, and returns a function that reports whether this boot may vote.
func (o *failureFixture) startWatchedNode(name string) func() bool {
	logFile := o.cluster.GetNode(name).LogFile
	logSize := len(readFile(o.T, logFile))
	startNodes(o.T, o.cluster, name)
	return func() bool { return strings.Contains(string(readFile(o.T, logFile)[logSize:]), `"may_vote":true`) }
}

// addReplacementNode starts an empty node with another name and other addresses than the stopped one, and returns its internal address.
func (o *failureFixture) addReplacementNode(name string) string {
	node, port := *o.cluster.GetNode(name), reservePorts(o.T)
	node.Name, node.LogFile, node.Arguments = name+"-new", node.LogFile+".new", slices.Clone(node.Arguments)
	getAddress := func(offset int) string { return fmt.Sprint("127.0.0.1:", port+offset) }
	for flag, value := range map[string]string{"--name": node.Name, "--data-dir": node.DataDirectory + "-new",
		"--listen": getAddress(0), "--admin-listen": getAddress(1), "--s3-listen": getAddress(2)} {
		if index := slices.Index(node.Arguments, flag); index >= 0 {
			node.Arguments[index+1] = value
		}
	}
	require.NoError(o, node.Start())
	o.Cleanup(node.Kill)
	return getAddress(0)
}

func TestRemedyForAStaleDiskBesideALostOne(t *testing.T) {
	o := startFailureFixture(t)
	o.copyDisks("metadata-1")
	o.cluster.WaitUntilHealthy(t)
	o.putObject("new")
	o.cluster.WaitUntilHealthy(t)
	killNodes(o.cluster, "metadata-0", "metadata-1")
	o.swapDisks("metadata-1")
	startNodes(t, o.cluster, "metadata-1")
	o.waitForRemedy("disks_stale")
	requireFailure(t, "metadata-1 has a stale disk", "node", "confirm-disk", "--all", "--dir", o.cluster.Directory)
	o.runLastCommand("disks_stale")
	o.requireService("old", "new")
}

// The old copy that stays in place has been started once.
func TestRemedyForARollbackIsAMajorityOfNewerDisks(t *testing.T) {
	o := startFailureFixture(t)
	o.restoreMetadataTier()
	require.Contains(t, o.waitForRemedy("ranges_rolled_back"), "put back the newest copy")
	requireFailure(t, "some were restored", "node", "confirm-disk", "--all", "--dir", o.cluster.Directory)
	killNodes(o.cluster, "metadata-0", "metadata-1")
	o.swapDisks("metadata-0", "metadata-1")
	startNodes(t, o.cluster, "metadata-0", "metadata-1")
	o.requireService("old", "new")
	o.cluster.WaitUntilHealthy(t)
}

func TestRemedyForARollbackWithoutNewerDisks(t *testing.T) {
	o := startFailureFixture(t)
	o.restoreMetadataTier()
	o.runLastCommand("ranges_rolled_back")
	o.requireService("old", "new")
	killNodes(o.cluster, allNames...)
	startNodes(t, o.cluster, allNames...)
	o.requireService("old", "after the remedy")
	o.cluster.WaitUntilHealthy(t)
}

// All disks but that of storage-3 are restored, and the cluster has served again when that node returns.
func TestRemediesForALateWitness(t *testing.T) {
	t.Parallel()
	for name, applyRemedy := range map[string]func(*failureFixture){
		"recover": func(o *failureFixture) {
			// Both histories have served, so the ranges that are suspended lose the writes of one.
			requireFailure(o.T, "--accept-loss", o.getLastCommand("ranges_rolled_back")...)
			require.NotEmpty(o, o.runRecover("--accept-loss").Ranges)
		},
		"erase the witness": func(o *failureFixture) {
			eraseNodes(o.T, o.cluster, "storage-3")
			o.cluster.RunCommand(o.T, "node", "confirm-disk", "--all")
		},
	} {
		t.Run(name, func(t *testing.T) {
			o, restored := startFailureFixture(t), allNames[:len(allNames)-1]
			o.copyDisks(restored...)
			o.putObject("lost")
			o.cluster.WaitUntilHealthy(t)
			o.stopCleanly("storage-3")
			killNodes(o.cluster, restored...)
			o.swapDisks(restored...)
			startNodes(t, o.cluster, restored...)
			o.putObject("new")

			startNodes(t, o.cluster, "storage-3")
			o.waitForRemedy("ranges_rolled_back")
			requireFailure(t, "some were restored", "node", "confirm-disk", "--all", "--dir", o.cluster.Directory)
			applyRemedy(o)
			o.requireService("old", "new")
			o.cluster.WaitUntilHealthy(t)
		})
	}
}

// Only the earlier history has written to the object range. The metadata disks of the later one are then lost, so the archive of the late
// storage node has the only continuation of that range.
func TestRecoverFromTheArchiveKeepsTheLaterHistory(t *testing.T) {
	o, restored := startFailureFixture(t), allNames[:len(allNames)-1]
	o.waitUntilArchived()
	o.copyDisks(restored...)
	o.putObject("lost")
	o.cluster.WaitUntilHealthy(t)
	o.waitUntilArchived()
	o.stopCleanly("storage-3")
	killNodes(o.cluster, restored...)
	o.swapDisks(restored...)
	startNodes(t, o.cluster, restored...)
	waitUntil(t, "the later history serves", func() bool {
		content, err := getObject(t.Context(), o.client, "old")
		return err == nil && content == "old"
	})

	killNodes(o.cluster, metadataNames...)
	startNodes(t, o.cluster, "storage-3")
	eraseNodes(t, o.cluster, metadataNames...)
	requireFailure(t, "--accept-loss", "recover", "--dir", o.cluster.Directory)
	o.runRecover("--accept-loss")
	o.requireService("old")
	_, err := getObject(t.Context(), o.client, "lost")
	require.ErrorContains(t, err, "NoSuchKey")
}

// A copy of all disks has served, and that of metadata-2 stays in place afterward.
func TestRemedyForADivergedDisk(t *testing.T) {
	o := startFailureFixture(t)
	restartWithOtherDisks := func(swapped ...string) {
		o.cluster.WaitUntilHealthy(t)
		for _, name := range allNames {
			o.stopCleanly(name)
		}
		o.swapDisks(swapped...)
		startNodes(t, o.cluster, allNames...)
	}
	o.copyDisks(allNames...)
	o.putObject("new")
	restartWithOtherDisks(allNames...)
	o.putObject("only in the copy")
	restartWithOtherDisks(slices.Concat(metadataNames[:2], storageNames)...)
	o.requireService("old", "new")
	require.Contains(t, o.waitForRemedy("disks_diverged"), "with empty directories")
	eraseNodes(t, o.cluster, "metadata-2")
	o.cluster.WaitUntilHealthy(t)
}

func TestRemedyForUnavailableData(t *testing.T) {
	o := startFailureFixture(t)
	killNodes(o.cluster, storageNames...)
	require.Contains(t, o.waitForRemedy("data_unavailable"), "Start or reconnect the dead storage nodes")
	o.waitForRemedy("writes_failing")
	require.Regexp(t, "^Critical: reads fail because volumes are unreadable .*; writes fail because too few storage nodes are live",
		runJSON[admin.Status](t, o.cluster, "status").Description)
	startNodes(t, o.cluster, storageNames...)
	o.requireService("old")
}
