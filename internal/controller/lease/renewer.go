package lease

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clustertime"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/term"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/wakeup"
	"github.com/rangestore/rangestore/internal/witness"
)

const (
	// RenewalAge is the age at which a lease is renewed.
	RenewalAge         = 2 * time.Second
	leaseRetryInterval = 100 * time.Millisecond
	leaseRoundTimeout  = 5 * time.Second
)

// Term is the part of *term.Term that this package uses.
type Term interface {
	ConfirmNodeRecords(ctx context.Context) (*term.State, error)
	GetClusterVersion() clusterversion.Version
	GetContext() context.Context
	GetID() uint64
	GetState() *term.State
	LocateSystemRange() *pb.RangeLocation
	ProposeCommand(command *pb.SystemCommand) (*pb.SystemResult, error)
	SleepFor(duration time.Duration) bool
	WaitForEvent(ctx context.Context, event <-chan struct{}) error
}

// Options holds the dependencies of a Renewer.
type Options struct {
	Term  Term
	Clock clock.Clock
	// GrantLease calls witness.GrantLease. If it is nil, the controller obtains no lease.
	GrantLease             func(context.Context, string, *pb.TierLeaseRequest) (*pb.TierLease, error)
	ListDestroyedWitnesses func() witness.Destroyed
	// MakeReservation returns the dates of a lease that has begun before the call, or nil.
	MakeReservation func() *pb.DateLedger
	// GetReservedDuration returns for how long the cluster time stays within reserved, which may be nil.
	GetReservedDuration func(reserved *pb.DateLedger) time.Duration
}

// Renewer is the controller's part of witness.Lease.
type Renewer struct {
	term                   Term
	clock                  clock.Clock
	grantLease             func(context.Context, string, *pb.TierLeaseRequest) (*pb.TierLease, error)
	listDestroyedWitnesses func() witness.Destroyed
	makeReservation        func() *pb.DateLedger
	getReservedDuration    func(*pb.DateLedger) time.Duration

	// learnedSet is the newest set that this term has committed or has found at a witness. setMutex guards it.
	setMutex   sync.Mutex
	learnedSet *pb.WitnessSet

	current atomic.Pointer[witness.Lease]
	// reservedDates are those that this term has had synced by a serving quorum. Its writer holds roundSlot.
	reservedDates atomic.Pointer[pb.DateLedger]
	// silentAddresses is nil unless the last renewal lacked a serving quorum.
	silentAddresses atomic.Pointer[[]string]
	renewalDue      wakeup.Signal
	// changeSlot is held by the one ChangeStorageSet that waits for roundSlot or holds it. So the registrations of a large
	// cluster delay neither a renewal nor the first witness set, which ends their need for rounds.
	changeSlot chan struct{}

	// roundSlot is held from reading the witnesses until the round, and any commit that depends on it, has ended.
	// It guards the next fields.
	roundSlot chan struct{}
	sequence  uint64
	combiner  witness.GrantCombiner
}

// New returns the Renewer of one term.
func New(options Options) *Renewer {
	return &Renewer{
		term:                   options.Term,
		clock:                  options.Clock,
		grantLease:             options.GrantLease,
		listDestroyedWitnesses: options.ListDestroyedWitnesses,
		makeReservation:        options.MakeReservation,
		getReservedDuration:    options.GetReservedDuration,
		renewalDue:             wakeup.NewSignal(),
		changeSlot:             make(chan struct{}, 1),
		roundSlot:              make(chan struct{}, 1),
	}
}

// UsesTierLease reports whether the controller obtains a lease.
func (r *Renewer) UsesTierLease() bool {
	return r.grantLease != nil && r.term.GetClusterVersion() != 0
}

// ShareTierLease returns the lease for a heartbeat response, and requests its renewal if that is due. It never blocks.
// The lease ends with the reserved dates, because the cluster time may have jumped since its round.
func (r *Renewer) ShareTierLease() *pb.TierLease {
	shared := r.current.Load().MakeMessage()
	if shared != nil {
		shared.DurationUs = min(shared.DurationUs, r.getReservedDuration(r.reservedDates.Load()).Microseconds())
	}
	if r.UsesTierLease() && clock.ConvertMicroseconds(shared.GetDurationUs()) < witness.LeaseDuration-RenewalAge {
		r.renewalDue.NotifyWaiter()
	}
	return shared
}

// Run renews the lease whenever that is due, until the term ends.
func (r *Renewer) Run() {
	for r.ShareTierLease(); r.term.WaitForEvent(r.term.GetContext(), r.renewalDue) == nil; r.term.SleepFor(leaseRetryInterval) {
		_ = r.renewTierLease(r.term.GetContext()) // After a failure, the next heartbeat requests another renewal.
	}
}

func (r *Renewer) renewTierLease(ctx context.Context) error {
	start := clock.TakeReading(r.clock)
	for isOutdated := true; isOutdated; {
		if err := r.runRound(ctx, func(round *leaseRound) error {
			granted, silentAddresses := r.collectGrants(r.term.GetContext(), round)
			if isOutdated = granted == nil && witness.IsNewerSet(r.GetWitnessSet(), round.set); granted != nil {
				r.current.Store(witness.NewLease(r.clock, start, granted))
				r.silentAddresses.Store(nil)
			} else if !isOutdated {
				r.silentAddresses.Store(&silentAddresses)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// RequireTierLease fails if a recovery may have replaced the system range.
func (r *Renewer) RequireTierLease(ctx context.Context) error {
	hasLease := func() bool { return !r.UsesTierLease() || r.current.Load().GetRemainingDuration() > 0 }
	if !hasLease() && r.silentAddresses.Load() == nil {
		// The term is new, or no heartbeat has requested a renewal.
		if err := r.renewTierLease(ctx); err != nil {
			return err
		}
	}
	if !hasLease() {
		r.renewalDue.NotifyWaiter()
		return object.NewError(object.ServiceUnavailable, "too few storage nodes have confirmed the metadata tier; see `rangestore status`")
	}
	return nil
}

// GetWitnessSet returns the newest known set, which is immutable, or nil. It never blocks.
func (r *Renewer) GetWitnessSet() *pb.WitnessSet { return r.adoptSet(r.term.GetState().WitnessSet) }

// adoptSet returns the newest known set after learning set, which may be nil.
func (r *Renewer) adoptSet(set *pb.WitnessSet) *pb.WitnessSet {
	r.setMutex.Lock()
	defer r.setMutex.Unlock()
	if witness.IsNewerSet(set, r.learnedSet) {
		r.learnedSet = set
	}
	return r.learnedSet
}

// leaseRound is the witnesses of one round of grants.
type leaseRound struct {
	set *pb.WitnessSet
	// dates are sent to the witnesses. collectGrants adds those of their grants.
	dates *pb.DateLedger
	// The other fields are for a round without a set; see version4.go.
	records         []*pb.NodeRecord
	storageSets     []*pb.StorageSet
	registeredDisks map[string][]*pb.DiskReport
}

// runRound calls run with the committed witnesses, while it holds roundSlot.
func (r *Renewer) runRound(ctx context.Context, run func(*leaseRound) error) error {
	select {
	case r.roundSlot <- struct{}{}:
		defer func() { <-r.roundSlot }()
	case <-ctx.Done():
		return ctx.Err()
	}
	confirmed, err := r.term.ConfirmNodeRecords(ctx)
	if err != nil {
		return err
	}
	r.combiner.AddFences(confirmed.Fences)
	round := &leaseRound{set: r.adoptSet(confirmed.WitnessSet), dates: r.makeReservation(), records: confirmed.NodeRecords}
	if round.set == nil {
		round.storageSets, round.registeredDisks = []*pb.StorageSet{MakeStorageSet(round.records)}, listDisksByAddress(round.records)
	}
	return run(round)
}

func (round *leaseRound) getQuorum() witness.Quorum {
	if round.set == nil {
		return witness.NewStorageQuorum(round.storageSets...)
	}
	return witness.NewQuorum(round.set)
}

// makeLeaseRequest requires roundSlot.
func (r *Renewer) makeLeaseRequest(round *leaseRound) *pb.TierLeaseRequest {
	r.sequence++
	return &pb.TierLeaseRequest{ControllerId: r.term.GetID(), Sequence: r.sequence, StorageSets: round.storageSets, WitnessSet: round.set,
		Dates: round.dates}
}

// requestGrant sends the witness set of request only to a witness that lacks its version.
func (r *Renewer) requestGrant(ctx context.Context, address string, request *pb.TierLeaseRequest) (*pb.TierLease, error) {
	grant, err := r.grantLease(ctx, address, &pb.TierLeaseRequest{
		ControllerId: request.ControllerId, Sequence: request.Sequence, StorageSets: request.StorageSets, Dates: request.Dates,
		WitnessSetVersion: request.WitnessSet.GetVersion(),
	})
	if grant.GetNeedsWitnessSet() {
		return r.grantLease(ctx, address, request)
	}
	return grant, err
}

// collectGrants returns a lease as soon as a serving quorum has granted it, or else the witnesses that have not answered with
// their state. The other calls continue, so that their nodes learn the set too. The caller holds roundSlot.
func (r *Renewer) collectGrants(ctx context.Context, round *leaseRound) (_ *pb.TierLease, silentAddresses []string) {
	request, destroyed := r.makeLeaseRequest(round), r.listDestroyedWitnesses()
	quorum := round.getQuorum().WithDestroyed(destroyed)
	getPresence := func(grants map[string]*pb.TierLease) witness.Presence {
		if round.set == nil {
			return witness.CollectDiskOwners(round.registeredDisks, grants, destroyed.ListAddresses()).HasMember
		}
		return witness.CollectAnswers(grants).HasMember
	}
	hasQuorum := func(grants map[string]*pb.TierLease) bool {
		return quorum.IsMet(witness.RuleServing, getPresence(grants))
	}
	grants := witness.CallWitnesses(ctx, quorum.ListAllAddresses(), hasQuorum, 0, func(_ context.Context, address string) (*pb.TierLease, error) {
		ctx, cancel := context.WithTimeout(r.term.GetContext(), leaseRoundTimeout)
		defer cancel()
		return r.requestGrant(ctx, address, request)
	})
	for _, grant := range grants {
		r.combiner.AddFences(grant.Fences)
		round.dates = clustertime.MergeLedgers(round.dates, grant.Dates)
	}
	newer := witness.FindNewerSet(round.set, grants)
	if r.adoptSet(newer); newer != nil || !hasQuorum(grants) {
		return nil, quorum.ListAbsentAddresses(getPresence(grants))
	}
	r.reservedDates.Store(clustertime.MergeLedgers(r.reservedDates.Load(), request.Dates))
	return r.combiner.MakeLease(r.getSystemGeneration()), nil
}

func (r *Renewer) getSystemGeneration() uint64 {
	return r.term.LocateSystemRange().GetRange().GetGeneration()
}

// ListBlockingAddresses returns the storage nodes without which the lease has expired.
func (r *Renewer) ListBlockingAddresses() []string {
	if addresses := r.silentAddresses.Load(); addresses != nil && r.current.Load().GetRemainingDuration() == 0 {
		return *addresses
	}
	return nil
}

// CheckLastRenewal fails if the last renewal lacked a serving quorum.
func (r *Renewer) CheckLastRenewal() error {
	if addresses := r.silentAddresses.Load(); addresses != nil {
		return makeStorageSetError(*addresses)
	}
	return nil
}

// ListMissedWitnesses returns the addresses that did not answer the last renewal if that lacked a serving quorum, and otherwise nil.
func (r *Renewer) ListMissedWitnesses() []string {
	if addresses := r.silentAddresses.Load(); addresses != nil {
		return *addresses
	}
	return nil
}

// commitSet holds roundSlot, so that no round has the set without its fences.
func (r *Renewer) commitSet(ctx context.Context, set *pb.WitnessSet, fences []*pb.Mark) error {
	return r.runRound(ctx, func(*leaseRound) error {
		r.combiner.AddFences(fences)
		operation := &pb.SystemCommand_PutWitnessSet{PutWitnessSet: &pb.PutWitnessSet{Set: set, Fences: r.combiner.GetFences()}}
		if _, err := r.term.ProposeCommand(&pb.SystemCommand{RequiredVersion: clusterversion.Version5, Operation: operation}); err != nil {
			return err
		}
		r.adoptSet(set)
		_, err := r.term.ConfirmNodeRecords(ctx)
		return err
	})
}
