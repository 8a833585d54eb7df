// Package marks is the witness in a storage node: it keeps the highest known progress of every range, the
// latest boot of every metadata store, and the fences of recoveries.
//
// Invariants:
//
//  1. A mark is replaced only by a claim whose history contains it or has a later epoch, so a rolled-back range erases no evidence.
//  2. Losing marks, to damage or an old disk, can hide a rollback but never reports one. Leaders send
//     all marks again after the node restarts.
//  3. Answers come from memory. A slow, full or failed disk does not delay them, except that a boot, a fence or a change
//     of the storage nodes is synced before it is acknowledged.
//  4. From cluster version 3, no file has an object key in plain text.
//  5. A witness whose current files may all be unreadable neither answers nor writes, until it has read one, or has been
//     part of a serving cluster for abstentionTimeout and has copied the marks and fences of its peers. So does one whose files are lost.
//     An unregistered node whose readable disks are empty answers once the controller admits it.
//  6. A disk gets no file, and grants omit its ID, until the table has its fences or those of the node's peers.
//     It gets no placement until they are durable in the files that the placement names.
package marks

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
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
	// ReloadKey, if set, reads the key in a directory again for GetKey, and fails if that read does.
	ReloadKey func(directory string) error
	// GetClusterVersion returns 0 until the node has joined.
	GetClusterVersion func() clusterversion.Version
	// GetContacts, if set, returns the last contacts, which outlast a restart, or nil.
	GetContacts func() *pb.Contacts
	// FetchMarks returns the marks and fences of another storage node; see NewMarkFetcher. GetContacts requires it.
	FetchMarks func(ctx context.Context, address string) ([]*pb.Mark, error)
	Logger     *slog.Logger
}

// Keeper serves the methods of package witness.
type Keeper struct {
	options Options
	// loaded is closed when the witness answers, and loadFailed if it has had to abstain before that.
	loaded, loadFailed chan struct{}
	changed            chan struct{}
	// syncRequests receives channels for the outcome of the next sync.
	syncRequests chan chan bool

	// hasAdmissionRequest is set by a controller that has no record of the node.
	hasAdmissionRequest atomic.Bool
	// mergedDisks has the diskKey of each disk whose fences are in the table. hasPeerMarks implies that for every disk.
	mergedDisks  sync.Map
	hasPeerMarks atomic.Bool
	// hasUnwrittenMerge makes writeMarks append all marks. A merge after the load sets it before mergedDisks changes.
	hasUnwrittenMerge atomic.Bool

	// busyDisks has the diskKey of each disk with a write in progress, which may have been abandoned.
	busyDisks sync.Map

	// fences are those of the table as of the load or the last recovery.
	fences atomic.Pointer[witness.FenceSet]

	mutex   sync.Mutex
	table   witness.Table
	grantor *witness.Grantor
	// unwritten holds the marks that are not in the file, by start key and end key.
	unwritten map[[2]string]*pb.Mark
	// unwrittenBoots holds the entries that are not in the file, by store ID.
	unwrittenBoots map[uint64]*pb.BootEntry
	// storageSets is immutable, and nil before the first lease. unwrittenSets is that record until it is in the file.
	storageSets, unwrittenSets *pb.StorageSetRecord
	// loadedEncoding is the highest that a file had, and plainDirectories have a file with namesPlain.
	loadedEncoding   nameEncoding
	plainDirectories map[string]bool
	hasUnopenedFrame bool
	// isLoadFinished makes mergeFile skip boot entries and storage sets.
	isLoadFinished bool
	// placementGeneration is the highest that was read or written.
	placementGeneration uint64

	// These belong to the goroutine of Run.
	copies [2]fileCopy
	// placement is the result of getPlacement that was last written.
	placement map[placementKey]bool
	// encoding is that of the last write.
	encoding nameEncoding
	// isFailing means that the table may be in no file.
	isFailing bool
}

// New registers the handler of a Keeper, which answers once Run has read the disks.
func New(options Options) *Keeper {
	options.FS = cmp.Or[volumefile.FS](options.FS, volumefile.OSFS{})
	k := &Keeper{options: options, loaded: make(chan struct{}), loadFailed: make(chan struct{}), grantor: witness.NewGrantor(new(clock.Local)),
		changed: make(chan struct{}, 1), unwritten: map[[2]string]*pb.Mark{},
		syncRequests: make(chan chan bool), unwrittenBoots: map[uint64]*pb.BootEntry{}, plainDirectories: map[string]bool{}}
	witness.SubmitClaims.Handle(options.Server, k.submitClaims)
	witness.RegisterBoot.Handle(options.Server, k.registerBoot)
	witness.StoreFences.Handle(options.Server, k.storeFences)
	witness.GrantLease.Handle(options.Server, k.grantLease)
	return k
}

func (k *Keeper) grantLease(ctx context.Context, request *pb.TierLeaseRequest) (*pb.TierLease, error) {
	if err := k.waitForLoad(ctx); err != nil {
		return nil, err
	}
	disks, hasJoined := k.listUsableDisks(), k.options.Disks.GetClusterID() != 0
	k.mutex.Lock()
	k.grantor.RecordDisks(disks)
	grant := k.grantor.GrantLease(request.CloneVT(), &k.table)
	hasChanged := hasJoined && k.updateStorageSets()
	k.mutex.Unlock()
	if hasJoined && len(request.StorageSets) > 1 {
		// The set may change after this answer, and the node may never get the new contacts.
		return grant, k.waitForSync(ctx)
	}
	if hasChanged {
		wakeup.NotifyWaiter(k.changed)
	}
	return grant, nil
}

func (k *Keeper) submitClaims(ctx context.Context, request *pb.WitnessRequest) (*pb.WitnessResponse, error) {
	if request.IsAdmission {
		k.hasAdmissionRequest.Store(true) // loadMarks reads it within loadRetryInterval, and each heartbeat repeats the request.
	}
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
	response.IsUnregistered = k.options.GetClusterVersion() == 0
	if k.options.GetContacts != nil {
		response.DepartedAddresses = witness.ListDepartedAddresses(response.Entry, k.options.GetContacts().GetStorageNodes())
	}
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
	var contacts *pb.Contacts
	if k.options.GetContacts != nil {
		contacts = k.options.GetContacts()
	}
	// The caller enforces the rules of a recovery, such as the wait for the lease.
	version := max(k.options.GetClusterVersion(), contacts.GetClusterVersion())
	if len(request.Fences) > 0 && version >= clusterversion.Version4 && request.CallerVersion < version {
		return nil, object.NewError(object.InvalidRequest, "the cluster has version %d; run `rangestore recover` of the nodes' release", version)
	}
	k.mutex.Lock()
	response, isStored := k.table.StoreFences(request)
	k.grantor.DescribeLeases(response)
	response.StorageSets = slices.Concat(response.StorageSets, k.storageSets.GetSets(), []*pb.StorageSet{{Nodes: contacts.GetStorageNodes()}})
	response.HasGateways = contacts.GetHasGateways()
	if isStored {
		k.fences.Store(k.table.GetFenceSet())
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

// CheckAnswer fails if the node has fenced the range of key with that generation. The node's gateway may still have a lease of that range's tier.
func (k *Keeper) CheckAnswer(key keys.RangeKey, generation uint64) error {
	if k.fences.Load().IsFenced(key, generation) {
		return object.NewError(object.ServiceUnavailable, "the answer is from a range that this storage node has fenced")
	}
	return nil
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
			if k.closeFilesOnFailedDisks(); (k.isFailing || k.selectEncoding() != k.encoding || k.hasPlacementChanged()) && syncDue == nil {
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
	k.copyTableToAllDisks()
	k.closeFiles()
}

// listUsableDisks returns the disks that satisfy invariant 6, including failed ones.
func (k *Keeper) listUsableDisks() []*pb.DiskReport {
	return slices.DeleteFunc(slices.Clone(k.options.Disks.ListDisks()), func(disk *pb.DiskReport) bool {
		_, isMerged := k.mergedDisks.Load(getDiskKey(disk))
		return !isMerged && !k.hasPeerMarks.Load()
	})
}

func (k *Keeper) listWorkingDisks() []*pb.DiskReport {
	return slices.DeleteFunc(k.listUsableDisks(), (*pb.DiskReport).GetIsFailed)
}
