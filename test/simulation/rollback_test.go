package simulation

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/volume"
	"github.com/rangestore/rangestore/internal/volumefile"
	"github.com/rangestore/rangestore/internal/witness"
	"github.com/rangestore/rangestore/test/fault/client"
	"github.com/rangestore/rangestore/test/fault/history"
)

const (
	smallTopologySeed, fourNodeTopologySeed, fiveReplicaTopologySeed = 1, 2, 3
	codeRolledBack, codeAwaitingWitnesses                            = "ranges_rolled_back", "ranges_awaiting_witnesses"
	// refusalTimeout is how long a request is given to get an answer that it must not get.
	refusalTimeout = 2 * time.Second
)

// rollback is an idle cluster with one versioned bucket, whose disks a test copies and restores.
type rollback struct {
	*cluster
	client    *client.Client
	bucket    string
	contentID uint64
}

func startRollback(t *testing.T, seed uint64, settingsOverrides ...func(*pb.Settings)) *rollback {
	t.Parallel()
	acquireClusterSemaphore(t)
	logFile, err := os.Create(filepath.Join(t.ArtifactDir(), logName))
	require.NoError(t, err)
	t.Cleanup(func() { _ = logFile.Close() })
	r := &rollback{cluster: startCluster(t, seed, slog.New(slog.NewTextHandler(logFile, nil)), settingsOverrides...)}
	options := client.Options{Region: "us-east-1", AccessKey: r.rootKey.Id, SecretKey: r.rootKey.Secret,
		AttemptTimeout: 20 * time.Second, OperationTimeout: *progressTimeout}
	for _, m := range r.storageMachines {
		options.Endpoints = append(options.Endpoints, "http://"+m.s3Port.Addr().String())
	}
	r.client = client.New(options)
	t.Cleanup(r.client.Close)
	r.createBucket("vault")
	return r
}

func (r *rollback) sendRequest(request history.Request) history.Response {
	operation := r.client.Send(0, request)
	require.Equal(r, http.StatusOK, operation.Response.Status, "%v", operation)
	return operation.Response
}

func (r *rollback) createBucket(name string) {
	r.bucket = name
	r.sendRequest(history.Request{Kind: history.CreateBucket, Bucket: name})
	r.sendRequest(history.Request{Kind: history.EnableVersioning, Bucket: name})
}

// putVersion returns the request that reads the new version.
func (r *rollback) putVersion() history.Request {
	r.contentID++
	request := history.Request{Kind: history.PutObject, Bucket: r.bucket, Key: "image",
		Content: history.Content{ID: r.contentID, Size: 64 << 10}}
	request.Kind, request.VersionID = history.GetObject, r.sendRequest(request).VersionID
	return request
}

// copyDisks returns images of running or stopped machines.
func (r *rollback) copyDisks(machines ...*machine) (images []disk) {
	for _, m := range machines {
		images = append(images, m.disk.cloneAfterCrash(r.random))
	}
	return images
}

// swapDisks gives stopped machines the images, and returns their former disks.
func swapDisks(machines []*machine, images []disk) (former []disk) {
	for index, m := range machines {
		former, m.disk = append(former, m.disk), images[index]
	}
	return former
}

func (r *rollback) restartWithDisks(machines []*machine, images []disk) (former []disk) {
	r.stopMachines(machines...)
	former = swapDisks(machines, images)
	r.startMachines(machines...)
	return former
}

func (r *rollback) waitForCheck(code string) {
	r.Helper()
	r.waitUntil(func() error {
		ctx, cancel := context.WithTimeout(r.Context(), time.Second)
		defer cancel()
		status, err := admin.GetStatus(ctx, r.admin.Metadata)
		if err != nil {
			status = r.admin.GetPartialStatus(r.Context())
		}
		if status.Healthy || !slices.ContainsFunc(status.Checks, func(check admin.Check) bool { return check.Code == code }) {
			return fmt.Errorf("status has no check %s: %+v", code, status.Checks)
		}
		return nil
	})
}

func (r *rollback) confirmDisks(machines ...*machine) {
	for _, m := range machines {
		r.waitUntil(func() error {
			_, err := rpc.ManageStore.Call(r.Context(), r.admin.Transport, m.address, &pb.StoreRequest{ConfirmDisk: true})
			return err
		})
	}
}

// requireRefusal requires that neither a read of the version nor a write of its key gets a definitive answer.
func (r *rollback) requireRefusal(read history.Request) {
	r.Helper()
	write := history.Request{Kind: history.PutObject, Bucket: read.Bucket, Key: read.Key, Content: read.Content}
	for _, request := range []history.Request{read, write} {
		ctx, cancel := context.WithTimeout(r.Context(), refusalTimeout)
		operation := r.client.SendOnce(ctx, len(r.storageMachines)-1, request, request.Content.Generate())
		cancel()
		require.False(r, operation.Response.IsDefinitive(), "%v", operation)
	}
}

func (r *rollback) listRangeMachines(key keys.RangeKey) []*machine {
	response, err := r.admin.Metadata.CallController(r.Context(), &pb.ControlRequest{Operation: &pb.ControlRequest_LookupRanges{
		LookupRanges: &pb.LookupRanges{Key: key, Limit: 1}}})
	require.NoError(r, err)
	return slices.DeleteFunc(slices.Clone(r.metadataMachines), func(m *machine) bool {
		return !slices.ContainsFunc(response.Ranges[0].Range.Replicas, func(replica *pb.ReplicaDescriptor) bool {
			return replica.Address == m.address
		})
	})
}

func (r *rollback) getObjectKey() keys.RangeKey {
	bucket, err := r.admin.GetBucket(r.Context(), r.bucket)
	require.NoError(r, err)
	return keys.MakeObjectKey(bucket.Id, "image")
}

// getWitnessedProgress returns the progress of key that a majority of the storage machines knows.
func (r *rollback) getWitnessedProgress(key keys.RangeKey) int64 {
	var progresses []uint64
	request := &pb.WitnessRequest{IsReadOnly: true, Claims: []*pb.Claim{{StartKey: key, EndKey: append(slices.Clone(key), 0)}}}
	for _, m := range r.storageMachines {
		response, err := witness.SubmitClaims.Call(r.Context(), r.admin.Transport, m.address, request)
		require.NoError(r, err)
		progresses = append(progresses, append(response.Conflicts, nil)[0].GetProgress())
	}
	slices.Sort(progresses)
	return int64(progresses[(len(progresses)-1)/2])
}

// waitForTwoChanges outlasts an operation that was already running, and then one that began during the call.
func (r *rollback) waitForTwoChanges(description string, getValue func() int64) {
	for range 2 {
		start := getValue()
		r.waitUntil(func() error {
			if getValue() == start {
				return fmt.Errorf("%s stays at %d", description, start)
			}
			return nil
		})
	}
}

// waitForWitnesses returns once a time sample that was committed during the call has been witnessed.
func (r *rollback) waitForWitnesses() {
	r.waitForTwoChanges("the witnessed progress", func() int64 { return r.getWitnessedProgress(keys.MakeSystemKey()) })
}

func (r *rollback) waitForSyncedMarks(m *machine) {
	r.waitForWitnesses()
	r.waitForTwoChanges("the synced size of the witness file", func() int64 { return getWitnessFileSize(m.disk.storage.CloneAfterCrash(nil)) })
}

func getWitnessFileSize(fileSystem volumefile.FS) (size int64) {
	names, _ := fileSystem.ListDirectory(stateDirectory)
	for _, name := range names {
		if file, err := fileSystem.OpenFile(filepath.Join(stateDirectory, name)); err == nil {
			if filepath.Ext(name) == ".marks" {
				size, _, _ = file.GetSize()
			}
			_ = file.Close()
		}
	}
	return size
}

func TestRestoredMetadataTierRefusesUntilTheNewerDisksReturn(t *testing.T) {
	r := startRollback(t, smallTopologySeed)
	var images []disk
	for _, m := range r.metadataMachines {
		r.putVersion()
		images = append(images, r.copyDisks(m)...)
	}
	newest := r.putVersion()
	r.waitForWitnesses()
	newer := r.restartWithDisks(r.metadataMachines, images)
	r.confirmDisks(r.metadataMachines...)
	r.waitForCheck(codeRolledBack)
	r.requireRefusal(newest)

	// The refusal outlasts the restart of every node.
	r.stopMachines(r.listMachines()...)
	r.startMachines(r.listMachines()...)
	r.waitForCheck(codeRolledBack)
	r.requireRefusal(newest)

	r.restartWithDisks(r.metadataMachines, newer)
	r.waitUntilHealthy()
	r.sendRequest(newest)
	require.NotEqual(t, newest.VersionID, r.putVersion().VersionID)
}

// The copy usually has the last time sample, so that only the object range is behind.
func TestCopyThatLacksOneWriteRefusesUntilTheNewerDisksReturn(t *testing.T) {
	r := startRollback(t, fourNodeTopologySeed)
	r.putVersion()
	key := r.getObjectKey()
	r.waitForWitnesses()
	progress := r.getWitnessedProgress(key)
	images := r.copyDisks(r.metadataMachines...)
	newest := r.putVersion()
	r.waitUntil(func() error {
		if r.getWitnessedProgress(key) == progress {
			return errors.New("the write has not been witnessed")
		}
		return nil
	})
	newer := r.restartWithDisks(r.metadataMachines, images)
	r.waitForCheck(codeRolledBack)
	r.requireRefusal(newest)

	r.restartWithDisks(r.metadataMachines, newer)
	r.waitUntilHealthy()
	r.sendRequest(newest)
}

func TestRestoredMetadataTierWaitsForAMajorityOfItsWitnesses(t *testing.T) {
	r := startRollback(t, smallTopologySeed)
	r.putVersion()
	images, storageImages := r.copyDisks(r.metadataMachines...), r.copyDisks(r.storageMachines[0])
	newest := r.putVersion()
	r.waitForSyncedMarks(r.storageMachines[3])
	r.stopMachines(r.listMachines()...)
	newer := swapDisks(r.metadataMachines, images)
	swapDisks(r.storageMachines[:2], append(storageImages, newDisk(false)))

	r.startMachines(r.metadataMachines...)
	r.waitForCheck(codeAwaitingWitnesses)
	r.startMachines(r.storageMachines[:2]...)
	r.confirmDisks(r.metadataMachines...)
	time.Sleep(refusalTimeout)
	r.waitForCheck(codeAwaitingWitnesses)
	// The erased node is no member of the set.
	r.startMachines(r.storageMachines[3])
	r.requireRefusal(newest)
	r.waitForCheck(codeAwaitingWitnesses)
	r.startMachines(r.storageMachines[2])
	r.waitForCheck(codeRolledBack)
	r.requireRefusal(newest)

	r.restartWithDisks(r.metadataMachines, newer)
	r.sendRequest(newest)
}

// Scrubs and leader balancing run meanwhile, and log entries that raise no progress.
func TestRestoredMajorityOfSomeRangesRefusesAfterConfirmation(t *testing.T) {
	restoreMajorityOfSomeRanges(startRollback(t, fourNodeTopologySeed), 0)
}

// The restored machines elect leaders for the ranges of the absent one, and lose those entries. Idle ranges are scrubbed too.
func TestRestoredMajorityServesOnceTheNodeWithEveryWriteReturns(t *testing.T) {
	r := startRollback(t, fourNodeTopologySeed, func(settings *pb.Settings) { settings.RepairDelayUs = time.Hour.Microseconds() })
	restoreMajorityOfSomeRanges(r, 4*time.Second)
}

// restoreMajorityOfSomeRanges stops one holder of a range, and restores the other two after restoreDelay.
func restoreMajorityOfSomeRanges(r *rollback, restoreDelay time.Duration) {
	systemMachines := r.listRangeMachines(keys.MakeSystemKey())
	for index := 0; slices.Equal(r.listRangeMachines(r.getObjectKey()), systemMachines); index++ {
		r.createBucket(fmt.Sprintf("vault-%d", index))
	}
	key := r.getObjectKey()
	holders := r.listRangeMachines(key)
	// Only one of the two restored machines has a replica of the system range.
	index := slices.IndexFunc(holders, func(m *machine) bool { return !slices.Contains(systemMachines, m) })
	restored, absent := []*machine{holders[index], holders[(index+1)%3]}, holders[(index+2)%3]
	r.putVersion()
	images := r.copyDisks(restored...)
	newest := r.putVersion()
	r.waitForWitnesses()

	r.stopMachines(absent)
	time.Sleep(restoreDelay)
	newer := r.restartWithDisks(restored, images)
	r.confirmDisks(restored...)
	r.waitForCheck(codeRolledBack)
	_, err := r.admin.ConfirmDisks(r.Context(), "", admin.ConfirmOptions{})
	require.ErrorContains(r, err, "some were restored")
	r.requireRefusal(newest)

	// The restored replicas have elected nobody, so the one with the newer disk wins when it returns.
	r.startMachines(absent)
	r.sendRequest(newest)
	r.waitUntilHealthy()

	r.stopMachines(holders...)
	swapDisks(restored, newer)
	r.startMachines(holders...)
	r.sendRequest(newest)
}

// The copy knows no storage node, so it waits for none, and its time samples overtake the marks.
func TestCopyFromBeforeTheStorageNodesJoinedIsNoticed(t *testing.T) {
	t.Parallel()
	acquireClusterSemaphore(t)
	r := &rollback{cluster: startCluster(t, smallTopologySeed, slog.New(slog.DiscardHandler))}
	r.stopMachines(r.listMachines()...)
	for _, m := range r.listMachines() {
		m.disk = newDisk(m.isMetadata)
	}
	r.startMachines(r.metadataMachines...)
	r.initializeCluster()
	images := r.restartWithDisks(r.metadataMachines, r.copyDisks(r.metadataMachines...))
	r.startMachines(r.storageMachines...)
	r.waitUntilHealthy()
	r.waitForSyncedMarks(r.storageMachines[0])
	witnessed := r.getWitnessedProgress(keys.MakeSystemKey())
	r.stopMachines(r.storageMachines...)

	newer := r.restartWithDisks(r.metadataMachines, images)
	for range witnessed + 10 {
		r.waitUntil(func() error { return r.admin.SetNodeState(t.Context(), "metadata-0", pb.NodeState_NODE_STATE_ACTIVE) })
	}
	r.startMachines(r.storageMachines...)
	r.waitForCheck(codeRolledBack)
	r.restartWithDisks(r.metadataMachines, newer)
	r.waitUntilHealthy()
}

func TestCopyOfTheWholeClusterAndOfAMinorityRaiseNoAlarm(t *testing.T) {
	r := startRollback(t, smallTopologySeed)
	minorityImage := r.copyDisks(r.metadataMachines[0])
	first := r.putVersion()
	r.restartWithDisks(r.metadataMachines[:1], minorityImage)
	r.waitUntilHealthy()
	r.sendRequest(first)

	r.stopMachines(r.listMachines()...)
	images := r.copyDisks(r.listMachines()...)
	r.startMachines(r.listMachines()...)
	r.putVersion()
	r.stopMachines(r.listMachines()...)
	swapDisks(r.listMachines(), images)
	r.startMachines(slices.Concat(r.metadataMachines, r.storageMachines[:3])...)
	r.sendRequest(first)
	r.putVersion()
}

func TestRollingRestartNeedsNoWitness(t *testing.T) {
	r := startRollback(t, smallTopologySeed)
	r.putVersion()
	r.network.blockedMethod.Store(uint32(witness.SubmitClaims.ID))
	for _, m := range slices.Concat(r.metadataMachines, r.metadataMachines) {
		r.waitUntilHealthy()
		r.stopMachines(m)
		r.putVersion()
		r.startMachines(m)
	}
	r.sendRequest(r.putVersion())
}

// No mark of the last write reaches a witness, so the restore looks like a power loss.
func TestUnwitnessedRollbackReusesNoIDAndErasesNoByte(t *testing.T) {
	r := startRollback(t, smallTopologySeed)
	r.network.blockedMethod.Store(uint32(witness.SubmitClaims.ID))
	r.stopMachines(r.storageMachines...)
	images := r.copyDisks(r.metadataMachines...)
	copied := r.listObjectVolumes(0)
	r.startMachines(r.storageMachines...)
	forgotten := r.putVersion()
	shardCount, volumeIDs := r.countShards()
	lastForgottenID := slices.Max(volumeIDs)
	r.stopMachines(r.metadataMachines...)
	// The planner opens volumes before it has listed the members on the disks.
	r.network.blockedMethod.Store(uint32(rpc.ListMembers.ID))
	r.stopMachines(r.storageMachines...)
	swapDisks(r.metadataMachines, images)
	r.startMachines(r.listMachines()...)

	require.NotEqual(t, forgotten.VersionID, r.putVersion().VersionID)
	added := r.listObjectVolumes(copied[len(copied)-1].Id + 1)
	require.GreaterOrEqual(t, added[0].Id, lastForgottenID)
	require.Empty(t, added[0].Members, "the first new record is a tombstone, above which the planner allocates")
	r.network.blockedMethod.Store(0)
	laterShardCount, _ := r.countShards()
	require.Equal(t, 2*shardCount, laterShardCount)
}

func TestUnwitnessedVersionInARecordedVolumeIsNotSwept(t *testing.T) {
	r := startRollback(t, smallTopologySeed)
	r.putVersion()
	r.network.blockedMethod.Store(uint32(witness.SubmitClaims.ID))
	r.waitForSettledVolumes()
	images := r.copyDisks(r.metadataMachines...)
	r.putVersion()
	shardCount, _ := r.countShards()
	r.stopMachines(r.listMachines()...)
	r.network.blockedMethod.Store(0)
	swapDisks(r.metadataMachines, images)
	r.startMachines(r.listMachines()...)

	r.waitUntilHealthy()
	_, volumeIDs := r.countShards()
	r.waitUntilSwept(volumeIDs)
	laterShardCount, _ := r.countShards()
	require.Equal(t, shardCount, laterShardCount)
}

func (r *rollback) listObjectVolumes(firstVolumeID uint64) (volumes []*pb.Volume) {
	require.NoError(r, r.admin.Metadata.ScanVolumes(r.Context(), firstVolumeID, func(volume *pb.Volume) {
		if !object.IsArchiveVolume(volume.Id) {
			volumes = append(volumes, volume)
		}
	}))
	return volumes
}

func (r *rollback) waitUntilSwept(volumeIDs []uint64) {
	r.waitUntil(func() error {
		for _, volumeID := range volumeIDs {
			if record, err := r.admin.Metadata.GetVolume(r.Context(), volumeID); err != nil || !record.IsSwept {
				return errors.Join(err, fmt.Errorf("volume %d is not swept", volumeID))
			}
		}
		return nil
	})
}

// waitForSettledVolumes has every gateway write once, so that no further volume needs to be opened.
func (r *rollback) waitForSettledVolumes() {
	for index := range r.storageMachines {
		r.client.Send(index, history.Request{Kind: history.PutObject, Bucket: r.bucket, Key: "other", Content: history.Content{Size: 1 << 10}})
	}
}

// countShards returns the number of shards on all disks, and the volumes that have any.
func (r *rollback) countShards() (shardCount uint64, volumeIDs []uint64) {
	status := r.waitUntilHealthy()
	for _, node := range status.Cluster.Nodes {
		if node.Report.Role != pb.NodeRole_NODE_ROLE_STORAGE {
			continue
		}
		request := &pb.ListMembersRequest{DiskId: node.Report.Disks[0].DiskId}
		page, err := rpc.ListMembers.Call(r.Context(), r.admin.Transport, node.Report.Address, request)
		require.NoError(r, err)
		for _, member := range page.Members {
			if member.ShardCount > 0 && !object.IsArchiveVolume(member.VolumeId) {
				shardCount, volumeIDs = shardCount+member.ShardCount, append(volumeIDs, member.VolumeId)
			}
		}
	}
	return shardCount, volumeIDs
}

func (r *rollback) setCommitFloor(floor time.Duration) {
	r.waitUntil(func() error {
		_, err := r.admin.UpdateSettings(r.Context(), func(settings *pb.Settings) { settings.CommitFloorUs = floor.Microseconds() })
		return err
	})
}

// writeOrphan stores a chunk that no command references, and returns the uptime at which its write began.
func (r *rollback) writeOrphan(size int) int64 {
	volumes := volume.NewClient(volume.Options{Client: r.admin.Transport, Metadata: r.admin.Metadata,
		NodeName: "storage-0", Logger: r.logger})
	defer volumes.Close()
	status, err := r.getStatus()
	require.NoError(r, err)
	key, uptime := r.getObjectKey(), status.Cluster.Time.UptimeUs
	writeID, data := object.NewWriteID(uptime), buffer.GetBuffer(size)
	defer data.Release()
	chunk := &pb.ChunkReference{Owner: &pb.ChunkOwner{RangeKey: key, ContentId: writeID[:], PartNumber: 1}, WriteId: writeID[:]}
	header := &pb.ShardHeader{Chunk: chunk, ChunkSize: uint32(len(data.Bytes))}
	_, err = volumes.WriteChunks(r.Context(), []*pb.ShardHeader{header}, data)
	require.NoError(r, err)
	return uptime
}

func TestPowerLossQuarantinesOnlyUnsettledWrites(t *testing.T) {
	const settledSize, unsettledSize = 30_000, 300
	r := startRollback(t, smallTopologySeed)
	r.setCommitFloor(time.Hour)
	r.putVersion()
	uptime := r.writeOrphan(settledSize)
	r.waitUntil(func() error {
		if settled := r.waitUntilHealthy().Cluster.Time.SettledUptimeUs; settled <= uptime {
			return fmt.Errorf("the settled uptime is %d, expected more than %d", settled, uptime)
		}
		return nil
	})
	// The last report of a stopped gateway holds the settled uptime back, like a write in progress.
	r.stopMachines(r.storageMachines[3])
	r.writeOrphan(unsettledSize)
	r.stopMachines(slices.Concat(r.metadataMachines, r.storageMachines[:3])...)
	r.startMachines(r.listMachines()...)
	r.putVersion()
	r.setCommitFloor(commitFloor)
	// A new controller sweeps by the new floor, and the one after it reads the result from the volume records.
	for range 2 {
		r.stopMachines(r.listMachines()...)
		r.startMachines(r.listMachines()...)
		_, volumeIDs := r.countShards()
		r.waitUntilSwept(volumeIDs)
		r.waitUntil(func() error {
			// A write that is retried without the stopped node leaves its chunk in several volumes.
			if size := r.waitUntilHealthy().Volumes.QuarantinedBytes; size == 0 || size%unsettledSize != 0 || size >= settledSize {
				return fmt.Errorf("%d bytes are quarantined, expected a small multiple of %d", size, unsettledSize)
			}
			return nil
		})
	}
}
