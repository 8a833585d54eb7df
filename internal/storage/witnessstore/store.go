// Package witnessstore is the witness in a storage node: it keeps the highest known progress of every range, the latest boot of
// every metadata store, the exemptions, the fences of recoveries, and the witness set.
//
// Invariants:
//
//  1. A mark is replaced only by a claim whose history contains it or has a later epoch, so a rolled-back range erases no evidence.
//  2. Losing marks, to damage or an old image, can hide a rollback but never reports one. Leaders send
//     all marks again after the node restarts.
//  3. Answers come from memory. A slow, full or failed disk does not delay them, except that a boot, an exemption, a fence, new dates or a
//     change of the set is synced before it is acknowledged.
//  4. No file has an object key in plain text.
//  5. The state is in one directory, outside the data disks, and has a random ID. A witness that has lost it takes a new ID, and so
//     counts for no quorum until a change of the set has added it. It reports an ID only once that is durable.
//
// version4.go has what the previous release needs besides.
package witnessstore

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

// diskTimeout is how long a disk that hangs delays a start or a stop, and after which the witness reports a hung write.
const diskTimeout = 10 * time.Second

var (
	errUnreadable = object.NewError(object.ServiceUnavailable, "the node cannot read its witness state")
	errUnwritable = object.NewError(object.ServiceUnavailable, "the node cannot write its witness state")
	errNoKey      = object.NewError(object.ServiceUnavailable, "the node has no cluster key to seal the fences with")
)

// Disks is the part of *storage.Service that a Store uses.
type Disks interface {
	GetClusterID() uint64
	ListDisks() []*pb.DiskReport
	GetHighestVolumeID() uint64
}

// Peers is what a node learns from the other nodes without a controller.
type Peers interface {
	// GetClusterID returns the cluster that they name, or 0.
	GetClusterID() uint64
	// RestrictToCluster makes the node refuse the nodes of every other cluster. It reports false if the node belongs to another.
	RestrictToCluster(clusterID uint64) bool
	// FetchKey asks the metadata nodes and those at addresses for the key that Options.GetKey returns.
	FetchKey(ctx context.Context, addresses []string)
}

// Options are the dependencies of a Store.
type Options struct {
	Server *rpc.Server
	// FS is nil for the operating system's file system.
	FS volumefile.FS
	// The state is in the first of Directories that has it, or else in the first that is writable. Nodes may share them.
	Directories []string
	// FallbackDirectories follow Directories, to which the state moves from cluster version 6.
	FallbackDirectories []string
	// Address is the advertised one.
	Address string
	Disks   Disks
	Peers   Peers
	// GetKey returns the cluster key, or nil. If a disk holds the key, it does so before Run.
	GetKey func() *clusterkey.Key
	// ReloadKey reads the key in the directory of a disk again for GetKey, and fails if that read does.
	ReloadKey func(directory string) error
	// GetClusterVersion returns 0 until the node has joined.
	GetClusterVersion func() clusterversion.Version
	// GetContacts returns the last contacts, which outlast a restart, or nil.
	GetContacts func() *pb.Contacts
	// GetTierLease returns the remainder of the node's lease, or nil.
	GetTierLease func() *pb.TierLease
	Logger       *slog.Logger
}

// Store serves the methods of package witness.
type Store struct {
	options Options
	// started is closed after the first attempt to read the state.
	started      chan struct{}
	isUnreadable atomic.Bool
	// adoptedClusterID is set if the state was found without the disks.
	adoptedClusterID atomic.Uint64
	// isInPreferredDirectory is set once the state is durable in one of Options.Directories.
	isInPreferredDirectory atomic.Bool
	// isAdmitted and hadJoinedAtStart belong to AwaitsAdmission.
	isAdmitted       atomic.Bool
	hadJoinedAtStart bool
	// fences are those of the table, without those that only marks imply.
	fences                     atomic.Pointer[witness.FenceSet]
	stateChanged, marksChanged wakeup.Signal
	copies                     diskCopies

	mutex   sync.Mutex
	table   witness.Table
	grantor *witness.Grantor
	// storageSets is immutable, and nil before the first lease of cluster version 4.
	storageSets *pb.StorageSetRecord
	// unwrittenMarks holds the marks that are not in the file, by start key and end key. needsMarksRewrite stands for all.
	unwrittenMarks    map[[2]string]*pb.Mark
	needsMarksRewrite bool
	// changeCount counts the changes that need a sync, of which the first syncedCount are durable.
	changeCount, syncedCount uint64
	// datesChangeCount is changeCount after the last change of the dates.
	datesChangeCount uint64
	// writeEnded is closed and replaced after each write.
	writeEnded chan struct{}
	// writeStart is zero unless a write is in progress.
	writeStart     time.Time
	hasWriteFailed bool
}

// New registers the handlers of a Store, which answer once Run has read the state.
func New(options Options) *Store {
	options.FS = cmp.Or[volumefile.FS](options.FS, volumefile.OSFS{})
	s := &Store{options: options, started: make(chan struct{}), grantor: witness.NewGrantor(new(clock.Local)),
		stateChanged: wakeup.NewSignal(), marksChanged: wakeup.NewSignal(),
		unwrittenMarks: map[[2]string]*pb.Mark{}, writeEnded: make(chan struct{})}
	s.copies.store, s.copies.updateDue = s, wakeup.NewSignal()
	s.hadJoinedAtStart = s.hasJoined()
	witness.SubmitClaims.Handle(options.Server, s.submitClaims)
	witness.RegisterBoot.Handle(options.Server, s.registerBoot)
	witness.StoreFences.Handle(options.Server, s.storeFences)
	witness.GrantLease.Handle(options.Server, s.grantLease)
	witness.ExchangeState.Handle(options.Server, s.exchangeState)
	witness.ExchangeExemptions.Handle(options.Server, s.exchangeExemptions)
	return s
}

// Run reads the state, and then writes its changes until ctx ends.
func (s *Store) Run(ctx context.Context) {
	writeContext, abandonWrites := context.WithCancel(context.WithoutCancel(ctx))
	defer abandonWrites()
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		if files := s.loadState(ctx); files != nil {
			var workers sync.WaitGroup
			workers.Go(func() { s.copies.runUpdates(ctx, writeContext) })
			workers.Go(func() { s.removeFormerCopies(ctx) })
			s.runWrites(ctx, writeContext, files)
			workers.Wait()
		}
	}()
	<-ctx.Done()
	select {
	case <-finished:
	case <-time.After(diskTimeout):
	}
}

// DescribeWitness sets the fields of report that are about the witness.
func (s *Store) DescribeWitness(report *pb.NodeReport) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isHung := !s.writeStart.IsZero() && time.Since(s.writeStart) > diskTimeout
	report.WitnessId, report.IsWitnessUnavailable = s.table.ID, s.isUnreadable.Load() || s.hasWriteFailed || isHung
}

// GetWitnessSet returns the newest set that the witness knows, which is immutable, or nil.
func (s *Store) GetWitnessSet() *pb.WitnessSet {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.table.GetSet()
}

// LacksClusterDisks reports whether no data disk names a cluster. The witness may still have found its state.
func (s *Store) LacksClusterDisks() bool { return s.options.Disks.GetClusterID() == 0 }

// CheckAnswer fails if the node has fenced the range of key with that generation. The node's gateway may still have a lease of that range's tier.
func (s *Store) CheckAnswer(key keys.RangeKey, generation uint64) error {
	if s.fences.Load().IsFenced(key, generation) {
		return object.NewError(object.ServiceUnavailable, "the answer is from a range that this storage node has fenced")
	}
	return nil
}

// waitForLoad returns nil also for a node that belongs to no cluster yet. That one answers from memory, without an ID.
func (s *Store) waitForLoad(ctx context.Context) error {
	select {
	case <-s.started:
	case <-ctx.Done():
		return ctx.Err()
	}
	if s.isUnreadable.Load() {
		return errUnreadable
	}
	return nil
}

// recordChange makes waitForSync cover the table as it is now. It requires the mutex.
func (s *Store) recordChange() {
	s.changeCount++
	s.fences.Store(s.table.GetFenceSet())
	s.stateChanged.NotifyWaiter()
}

// mergeState requires the mutex.
func (s *Store) mergeState(state *pb.WitnessState) {
	s.mergeDates(state.GetDates())
	hasTable := len(state.GetBoots())+len(state.GetMarks())+len(state.GetExemptions()) > 0
	if hasTable || witness.IsNewerSet(state.GetStamp().GetSet(), s.table.GetSet()) {
		s.table.MergeState(state)
		s.needsMarksRewrite = s.needsMarksRewrite || hasTable
		s.recordChange()
	}
}

// waitForSync returns nil once all earlier changes are durable.
func (s *Store) waitForSync(ctx context.Context) error {
	s.mutex.Lock()
	expectedCount := s.changeCount
	for hasWaited := false; s.syncedCount < expectedCount; hasWaited = true {
		if hasWaited && s.hasWriteFailed {
			s.mutex.Unlock()
			return errUnwritable
		}
		writeEnded := s.writeEnded
		s.mutex.Unlock()
		s.stateChanged.NotifyWaiter()
		select {
		case <-writeEnded:
		case <-ctx.Done():
			return ctx.Err()
		}
		s.mutex.Lock()
	}
	s.mutex.Unlock()
	return nil
}

func (s *Store) getClusterID() uint64 {
	return cmp.Or(s.options.Disks.GetClusterID(), s.adoptedClusterID.Load())
}

func (s *Store) hasJoined() bool { return s.getClusterID() != 0 }

func (s *Store) grantLease(ctx context.Context, request *pb.TierLeaseRequest) (*pb.TierLease, error) {
	if err := s.waitForLoad(ctx); err != nil {
		return nil, err
	}
	request = request.CloneVT()
	disks := s.copies.listLeaseDisks()
	s.mutex.Lock()
	s.mergeState(&pb.WitnessState{Stamp: &pb.WitnessStamp{Set: request.WitnessSet}})
	needsSync := s.mergeDates(request.Dates)
	s.grantor.RecordDisks(disks)
	grant := s.grantor.GrantLease(request, &s.table)
	s.updateStorageSets()
	s.mutex.Unlock()
	if (needsSync || len(request.StorageSets) > 1) && s.hasJoined() {
		// With two sets, the storage nodes may change after this answer, and the node may never get the new contacts.
		return grant, s.waitForSync(ctx)
	}
	return grant, nil
}

func (s *Store) exchangeState(ctx context.Context, request *pb.WitnessExchange) (*pb.WitnessState, error) {
	if err := s.waitForLoad(ctx); err != nil {
		return nil, err
	}
	if !s.hasJoined() {
		return nil, object.NewError(object.ServiceUnavailable, "the node stores no witness state before it has joined the cluster")
	}
	if s.options.GetKey() == nil && slices.ContainsFunc(request.State.GetMarks(), hasObjectKey) {
		return nil, errNoKey
	}
	s.mutex.Lock()
	s.mergeState(request.State.CloneVT())
	response := s.table.ExchangeState(&pb.WitnessExchange{NeedsTable: request.NeedsTable})
	s.mutex.Unlock()
	return response, s.waitForSync(ctx)
}

func (s *Store) submitClaims(ctx context.Context, request *pb.WitnessRequest) (*pb.WitnessResponse, error) {
	if err := s.waitForLoad(ctx); err != nil {
		return nil, err
	}
	response := &pb.WitnessResponse{}
	if request.IsReadOnly {
		response.HighestVolumeId = s.options.Disks.GetHighestVolumeID()
	} else if !s.hasJoined() {
		return nil, object.NewError(object.ServiceUnavailable, "the node stores no mark before it has joined the cluster")
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var raised []*pb.Mark
	response.Conflicts, raised = s.table.SubmitClaims(request)
	if request.IsReadOnly {
		response.Stamp = s.table.MakeStamp()
	}
	for _, mark := range raised {
		s.unwrittenMarks[[2]string{string(mark.StartKey), string(mark.EndKey)}] = mark
		s.marksChanged.NotifyWaiter()
	}
	return response, nil
}

func (s *Store) registerBoot(ctx context.Context, request *pb.BootRequest) (*pb.BootResponse, error) {
	if err := s.waitForLoad(ctx); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	response, hasChanged := s.table.RegisterBoot(request)
	if hasChanged {
		s.recordChange()
	}
	s.mutex.Unlock()
	response.IsUnregistered = s.options.GetClusterVersion() == 0
	response.RemovedAddresses = witness.ListRemovedAddresses(response.Entry, s.options.GetContacts().GetStorageNodes())
	// A node that has not joined answers without an ID, and has no earlier entry with which it could confirm an old boot.
	if request.IsReadOnly || !s.hasJoined() {
		return response, nil
	}
	return response, s.waitForSync(ctx)
}

func (s *Store) exchangeExemptions(ctx context.Context, request *pb.ExemptionRequest) (*pb.ExemptionResponse, error) {
	if err := s.waitForLoad(ctx); err != nil {
		return nil, err
	}
	if !s.hasJoined() {
		return nil, object.NewError(object.ServiceUnavailable, "the node stores no exemption before it has joined the cluster")
	}
	s.mutex.Lock()
	response, hasChanged := s.table.ExchangeExemptions(request.CloneVT())
	if hasChanged {
		s.recordChange()
	}
	s.mutex.Unlock()
	if witness.HasOnlyQueries(request) {
		return response, nil
	}
	return response, s.waitForSync(ctx)
}

func (s *Store) storeFences(ctx context.Context, request *pb.FenceRequest) (*pb.WitnessFenceResponse, error) {
	if err := s.waitForLoad(ctx); err != nil {
		return nil, err
	}
	if clusterID := s.getClusterID(); clusterID == 0 || (len(request.Fences) > 0 || request.Dates != nil) && clusterID != request.ClusterId {
		return nil, object.NewError(object.Conflict, "the node's disks have the cluster ID %016x, expected %016x", clusterID, request.ClusterId)
	}
	if s.fetchKey(ctx, s.GetWitnessSet()); s.options.GetKey() == nil {
		return nil, errNoKey
	}
	// The caller enforces the rules of a recovery, such as the wait for the lease.
	if version := s.getClusterVersion(); len(request.Fences) > 0 && request.CallerVersion < version {
		return nil, object.NewError(object.InvalidRequest, "the cluster has version %d; run `rangestore recover` of the nodes' release", version)
	}
	contacts := s.options.GetContacts()
	s.mutex.Lock()
	// The data disks name the set even if every witness has lost its state.
	s.mergeState(&pb.WitnessState{Stamp: &pb.WitnessStamp{Set: contacts.GetWitnessSet()}})
	response, isStored := s.table.StoreFences(request)
	needsSync := s.mergeDates(request.Dates)
	response.Dates = s.table.GetDates()
	s.grantor.DescribeLeases(response)
	response.StorageSets = slices.Concat(response.StorageSets, s.storageSets.GetSets(), []*pb.StorageSet{{Nodes: contacts.GetStorageNodes()}})
	response.HasGateways = contacts.GetHasGateways()
	if isStored {
		s.recordChange()
	}
	s.mutex.Unlock()
	if !isStored && !needsSync {
		return response, nil
	}
	return response, s.waitForSync(ctx)
}

// getClusterVersion needs no controller. It returns 0 if the version is unknown.
func (s *Store) getClusterVersion() clusterversion.Version {
	return max(s.options.GetClusterVersion(), s.options.GetContacts().GetClusterVersion())
}
