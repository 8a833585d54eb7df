// Package marks is the witness in a storage node: it keeps the highest known progress of every range, the
// latest boot of every metadata store, and the fences of recoveries.
//
// Invariants:
//
//  1. A mark is replaced only by a claim whose history contains it or has a later epoch, so a rolled-back range erases no evidence.
//  2. Losing marks, to damage or an old disk, can hide a rollback but never reports one. Leaders send
//     all marks again after the node restarts.
//  3. Answers come from memory. A slow, full or failed disk does not delay them, except that a boot or a fence is synced
//     before it is acknowledged.
//  4. From cluster version 3, no file has an object key in plain text.
//  5. A witness whose file may exist but cannot be read neither answers nor writes, until it has read the file, or has been
//     part of a serving cluster for abstentionTimeout.
package marks

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/volumefile"
	"github.com/rangestore/rangestore/internal/wakeup"
	"github.com/rangestore/rangestore/internal/witness"
)

const (
	// A mark is written at once, or after writeInterval under load, and synced within syncInterval.
	writeInterval = 250 * time.Millisecond
	syncInterval  = time.Second
	// diskCheckInterval bounds the time for which the file stays open on a failed disk.
	diskCheckInterval = 5 * time.Second
	// writeTimeout is how long a disk may hang before the file moves to another.
	writeTimeout = 10 * time.Second
)

// Disks is the part of *storage.Service that a Keeper uses.
type Disks interface {
	GetClusterID() uint64
	ListDisks() []*pb.DiskReport
	GetHighestVolumeID() uint64
}

// Options are the dependencies of a Keeper.
type Options struct {
	Server *rpc.Server
	// FS is nil for the operating system's file system.
	FS    volumefile.FS
	Disks Disks
	// GetKey returns the cluster key, or nil. If a disk holds the key, it does so before Run.
	GetKey func() *clusterkey.Key
	// GetClusterVersion returns 0 until the node has joined.
	GetClusterVersion func() clusterversion.Version
	Logger            *slog.Logger
}

// Keeper serves the methods of package witness.
type Keeper struct {
	options Options
	// loaded is closed when the witness answers, and loadFailed if it has had to abstain before that.
	loaded, loadFailed chan struct{}
	changed            chan struct{}
	// syncRequests receives channels for the outcome of the next sync.
	syncRequests chan chan bool

	// busyDisks has the diskKey of each disk with a write in progress, which may have been abandoned.
	busyDisks sync.Map

	mutex sync.Mutex
	table witness.Table
	// unwritten holds the marks that are not in the file, by start key and end key.
	unwritten map[[2]string]*pb.Mark
	// unwrittenBoots holds the entries that are not in the file, by store ID.
	unwrittenBoots map[uint64]*pb.BootEntry
	// loadedEncoding is the highest that a file had, and plainDirectories have a file with namesPlain.
	loadedEncoding   nameEncoding
	plainDirectories map[string]bool
	hasUnopenedFrame bool

	// These belong to the goroutine of Run. Each failure moves the file to the next disk.
	file *markFile
	// fileDisk holds file.
	fileDisk *pb.DiskReport
	// encoding is that of the last write.
	encoding     nameEncoding
	failureCount int
	isFailing    bool
}

// New registers the handler of a Keeper, which answers once Run has read the disks.
func New(options Options) *Keeper {
	options.FS = cmp.Or[volumefile.FS](options.FS, volumefile.OSFS{})
	k := &Keeper{options: options, loaded: make(chan struct{}), loadFailed: make(chan struct{}),
		changed: make(chan struct{}, 1), unwritten: map[[2]string]*pb.Mark{},
		syncRequests: make(chan chan bool), unwrittenBoots: map[uint64]*pb.BootEntry{}, plainDirectories: map[string]bool{}}
	witness.SubmitClaims.Handle(options.Server, k.submitClaims)
	witness.RegisterBoot.Handle(options.Server, k.registerBoot)
	witness.StoreFences.Handle(options.Server, k.storeFences)
	return k
}

func (k *Keeper) submitClaims(ctx context.Context, request *pb.WitnessRequest) (*pb.WitnessResponse, error) {
	if err := k.waitForLoad(ctx); err != nil {
		return nil, err
	}
	response := &pb.WitnessResponse{}
	if request.IsReadOnly {
		response.HighestVolumeId = k.options.Disks.GetHighestVolumeID()
	} else if k.options.Disks.GetClusterID() == 0 {
		return nil, object.NewError(object.ServiceUnavailable, "the node stores no mark before it has joined the cluster")
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	var raised []*pb.Mark
	response.Conflicts, raised = k.table.SubmitClaims(request)
	for _, mark := range raised {
		k.unwritten[[2]string{string(mark.StartKey), string(mark.EndKey)}] = mark
		wakeup.NotifyWaiter(k.changed)
	}
	return response, nil
}

func (k *Keeper) registerBoot(ctx context.Context, request *pb.BootRequest) (*pb.BootResponse, error) {
	if err := k.waitForLoad(ctx); err != nil {
		return nil, err
	}
	k.mutex.Lock()
	response, hasChanged := k.table.RegisterBoot(request)
	if hasChanged {
		k.unwrittenBoots[response.Entry.StoreId] = response.Entry
	}
	k.mutex.Unlock()
	// A node that has not joined has no earlier entry on its disks, so it cannot confirm an old boot if it loses this one.
	if request.IsReadOnly || k.options.Disks.GetClusterID() == 0 {
		return response, nil
	}
	return response, k.waitForSync(ctx)
}

func (k *Keeper) storeFences(ctx context.Context, request *pb.FenceRequest) (*pb.WitnessFenceResponse, error) {
	if err := k.waitForLoad(ctx); err != nil {
		return nil, err
	}
	if clusterID := k.options.Disks.GetClusterID(); clusterID == 0 || len(request.Fences) > 0 && clusterID != request.ClusterId {
		return nil, object.NewError(object.Conflict, "the node's disks have the cluster ID %016x, expected %016x", clusterID, request.ClusterId)
	}
	if k.options.GetKey() == nil {
		return nil, object.NewError(object.ServiceUnavailable, "the node has no cluster key to seal the fences with")
	}
	k.mutex.Lock()
	response, isStored := k.table.StoreFences(request)
	if isStored {
		k.loadedEncoding = namesSealed // A fence proves cluster version 3, which no controller may be left to announce.
		for _, fence := range request.Fences {
			k.unwritten[[2]string{string(fence.StartKey), string(fence.EndKey)}] = fence
		}
	}
	k.mutex.Unlock()
	if !isStored {
		return response, nil
	}
	return response, k.waitForSync(ctx)
}

// waitForSync returns nil once the table is durable.
func (k *Keeper) waitForSync(ctx context.Context) error {
	isSynced := make(chan bool, 1)
	select {
	case k.syncRequests <- isSynced:
	case <-ctx.Done():
		return ctx.Err()
	}
	select {
	case isDurable := <-isSynced:
		if !isDurable {
			return object.NewError(object.ServiceUnavailable, "the node cannot write its witness file")
		}
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// syncForRequests answers first and all requests that are waiting with one sync.
func (k *Keeper) syncForRequests(first chan bool) {
	requests := []chan bool{first}
	for isWaiting := true; isWaiting; {
		select {
		case request := <-k.syncRequests:
			requests = append(requests, request)
		default:
			isWaiting = false
		}
	}
	k.writeMarks(true)
	for range k.listWorkingDisks() {
		if k.isFailing {
			k.writeMarks(true)
		}
	}
	for _, request := range requests {
		request <- !k.isFailing
	}
}

// Run reads the marks, and then writes their changes until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	if !k.loadMarks(ctx) {
		return
	}
	throttle := witness.Throttle{Interval: writeInterval}
	var syncDue <-chan time.Time
	diskChecks := time.NewTicker(diskCheckInterval)
	defer diskChecks.Stop()
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-k.changed:
			_ = throttle.WaitForRateLimit(ctx) // The marks are written even if ctx has ended.
			if k.writeMarks(false); syncDue == nil {
				syncDue = time.After(syncInterval)
			}
		case request := <-k.syncRequests:
			k.syncForRequests(request)
		case <-diskChecks.C:
			if k.closeFileOnFailedDisk(); (k.isFailing || k.selectEncoding() != k.encoding) && syncDue == nil {
				syncDue = time.After(0)
			}
		case <-syncDue:
			if k.writeMarks(true); k.isFailing {
				syncDue = time.After(syncInterval)
			} else {
				syncDue = nil
			}
		}
	}
	k.writeMarks(true)
	k.closeFile()
}

func (k *Keeper) listWorkingDisks() []*pb.DiskReport {
	return slices.DeleteFunc(slices.Clone(k.options.Disks.ListDisks()), (*pb.DiskReport).GetIsFailed)
}

// closeFileOnFailedDisk lets that disk be unmounted, and has the table written to another.
func (k *Keeper) closeFileOnFailedDisk() {
	if k.file != nil && !slices.ContainsFunc(k.listWorkingDisks(), func(disk *pb.DiskReport) bool {
		return disk.DiskId == k.fileDisk.DiskId && disk.BootId == k.fileDisk.BootId
	}) {
		k.closeFile()
		k.isFailing = true
	}
}

// writeMarks appends the changed marks, or rewrites the whole table if the file is new, large, outdated or has failed.
func (k *Keeper) writeMarks(shouldSync bool) {
	encoding := k.selectEncoding()
	isOutdated := encoding != k.encoding
	needsRewrite := k.file == nil || k.file.needsRewrite() || isOutdated
	k.encoding = encoding
	k.mutex.Lock()
	marks, boots := slices.Collect(maps.Values(k.unwritten)), slices.Collect(maps.Values(k.unwrittenBoots))
	clear(k.unwrittenBoots)
	if clear(k.unwritten); needsRewrite && (len(marks)+len(boots) > 0 || k.isFailing || isOutdated) {
		marks, boots = k.table.ListMarks(), k.table.ListBoots()
	}
	k.mutex.Unlock()

	var err error
	disks := slices.DeleteFunc(k.listWorkingDisks(), func(disk *pb.DiskReport) bool {
		_, isBusy := k.busyDisks.Load(getDiskKey(disk))
		return isBusy
	})
	if frames := k.encodeFrames(marks, boots); len(disks) == 0 {
		k.closeFile()
		k.isFailing = true
		return
	} else if needsRewrite && len(marks)+len(boots) > 0 {
		k.closeFile()
		disk := disks[k.failureCount%len(disks)]
		k.fileDisk = disk
		err = k.runWrite(func(ctx context.Context) (*markFile, error) { return createFile(ctx, k.options.FS, disk.Path, frames) })
		if err == nil {
			k.removePlainFiles(disks)
		}
	} else if file := k.file; file != nil {
		err = k.runWrite(func(context.Context) (*markFile, error) {
			if err := file.appendFrames(frames); err != nil || !shouldSync {
				return file, err
			}
			return file, file.Sync()
		})
	}
	if err != nil {
		if !k.isFailing {
			k.options.Logger.Warn("writing the witness file failed, and will be retried", "error", err)
		}
		k.failureCount++
		k.closeFile()
	}
	k.isFailing = err != nil
}

type diskKey struct {
	id   uint64
	path string
}

func getDiskKey(disk *pb.DiskReport) diskKey { return diskKey{disk.DiskId, disk.Path} }

// runWrite makes the result of write, which uses fileDisk, the current file. After writeTimeout it abandons write and its file.
func (k *Keeper) runWrite(write func(context.Context) (*markFile, error)) error {
	ctx, cancel := context.WithTimeout(context.Background(), writeTimeout)
	defer cancel()
	type outcome struct {
		file *markFile
		err  error
	}
	finished, key := make(chan outcome), getDiskKey(k.fileDisk)
	k.busyDisks.Store(key, true)
	go func() {
		file, err := write(ctx)
		k.busyDisks.Delete(key)
		select {
		case finished <- outcome{file, err}:
		case <-ctx.Done():
			if file != nil {
				_ = file.Close() // Another file replaces it.
			}
		}
	}()
	select {
	case result := <-finished:
		k.file = result.file
		return result.err
	case <-ctx.Done():
		k.file = nil
		return fmt.Errorf("a write in %q has not finished within %v", key.path, writeTimeout)
	}
}

func (k *Keeper) closeFile() {
	if k.file != nil {
		_ = k.file.Close() // The file is synced, or is about to be replaced.
		k.file = nil
	}
}
