package lease

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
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
	LocateSystemRange() *pb.RangeLocation
	ProposeCommand(command *pb.SystemCommand) (*pb.SystemResult, error)
	SleepFor(duration time.Duration) bool
	WaitForEvent(ctx context.Context, event <-chan struct{}) error
}

// Options holds the dependencies of a Renewer.
type Options struct {
	Term                   Term
	Clock                  clock.Clock
	GrantLease             func(context.Context, string, *pb.TierLeaseRequest) (*pb.TierLease, error)
	ListDestroyedAddresses func() []string
}

// Renewer is the controller's part of witness.Lease.
type Renewer struct {
	term                   Term
	clock                  clock.Clock
	grantLease             func(context.Context, string, *pb.TierLeaseRequest) (*pb.TierLease, error)
	listDestroyedAddresses func() []string

	current atomic.Pointer[witness.Lease]
	// silentAddresses is nil unless the last renewal lacked a serving quorum.
	silentAddresses atomic.Pointer[[]string]
	renewalDue      wakeup.Signal
	// roundSlot is held from reading the set of storage nodes until the round, and any change of that set, has ended.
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
		listDestroyedAddresses: options.ListDestroyedAddresses,
		renewalDue:             wakeup.NewSignal(),
		roundSlot:              make(chan struct{}, 1),
	}
}

// UsesTierLease reports whether the controller obtains a lease.
func (r *Renewer) UsesTierLease() bool {
	return r.grantLease != nil && r.term.GetClusterVersion() >= clusterversion.Version4
}

// ShareTierLease returns the lease for a heartbeat response, and requests its renewal if that is due. It never blocks.
func (r *Renewer) ShareTierLease() *pb.TierLease {
	shared := r.current.Load().MakeMessage()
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
	return r.runWithNodeRecords(ctx, func(records []*pb.NodeRecord) error {
		if granted, silentAddresses := r.collectGrants(r.term.GetContext(), listDisksByAddress(records), MakeStorageSet(records)); granted == nil {
			r.silentAddresses.Store(&silentAddresses)
		} else {
			r.current.Store(witness.NewLease(r.clock, start, granted))
			r.silentAddresses.Store(nil)
		}
		return nil
	})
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

// runWithNodeRecords calls run with the committed records, while it holds roundSlot.
func (r *Renewer) runWithNodeRecords(ctx context.Context, run func([]*pb.NodeRecord) error) error {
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
	return run(confirmed.NodeRecords)
}

// listDisksByAddress returns the disks of the storage nodes, by address.
func listDisksByAddress(records []*pb.NodeRecord) map[string][]*pb.DiskReport {
	disks := map[string][]*pb.DiskReport{}
	for _, record := range records {
		if record.Report.Role == pb.NodeRole_NODE_ROLE_STORAGE && record.State != pb.NodeState_NODE_STATE_DECOMMISSIONED {
			disks[record.Report.Address] = record.Report.Disks
		}
	}
	return disks
}

// describedNode is a *pb.NodeRecord or a *pb.NodeStatus.
type describedNode interface {
	GetReport() *pb.NodeReport
	GetState() pb.NodeState
}

// MakeStorageSet returns the storage nodes among nodes that are not decommissioned.
func MakeStorageSet[Node describedNode](nodes []Node) *pb.StorageSet {
	set := &pb.StorageSet{}
	for _, node := range nodes {
		if report := node.GetReport(); report.Role == pb.NodeRole_NODE_ROLE_STORAGE && node.GetState() != pb.NodeState_NODE_STATE_DECOMMISSIONED {
			set.Nodes = append(set.Nodes, &pb.NamedAddress{Name: report.Name, Address: report.Address, FailureDomain: report.FailureDomain})
		}
	}
	return set
}

// makeLeaseRequest requires roundSlot.
func (r *Renewer) makeLeaseRequest(sets ...*pb.StorageSet) *pb.TierLeaseRequest {
	r.sequence++
	return &pb.TierLeaseRequest{ControllerId: r.term.GetID(), Sequence: r.sequence, StorageSets: sets}
}

// collectGrants returns a lease as soon as every set has a serving quorum, or else the nodes that have not answered with their disks.
// Destroyed nodes are not asked. The other calls continue, so that their nodes learn the sets too.
// The caller holds roundSlot.
func (r *Renewer) collectGrants(ctx context.Context, registeredDisks map[string][]*pb.DiskReport,
	sets ...*pb.StorageSet,
) (_ *pb.TierLease, silentAddresses []string) {
	request := r.makeLeaseRequest(sets...)
	destroyedAddresses := r.listDestroyedAddresses()
	var addresses []string
	for _, set := range sets {
		for _, node := range witness.OmitNodes(set, destroyedAddresses).Nodes {
			addresses = append(addresses, node.Address)
		}
	}
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	type answer struct {
		address string
		grant   *pb.TierLease
		err     error
	}
	answers := make(chan answer, len(addresses))
	for _, address := range addresses {
		go func() {
			ctx, cancel := context.WithTimeout(r.term.GetContext(), leaseRoundTimeout)
			defer cancel()
			grant, err := r.grantLease(ctx, address, request)
			answers <- answer{address, grant, err}
		}()
	}
	system := r.term.LocateSystemRange()
	generation, grants := system.GetRange().GetGeneration(), map[string]*pb.TierLease{}
	for range addresses {
		select {
		case received := <-answers:
			if received.err == nil {
				r.combiner.AddFences(received.grant.Fences)
				if owner := witness.FindGrantOwner(registeredDisks, received.address, received.grant); owner != "" {
					grants[owner] = received.grant
				}
			}
		case <-ctx.Done():
		}
		if granted := r.combiner.CombineGrants(request, grants, destroyedAddresses, generation); granted != nil {
			return granted, nil
		}
	}
	return r.combiner.CombineGrants(request, grants, destroyedAddresses, generation),
		slices.DeleteFunc(addresses, func(address string) bool { return grants[address] != nil })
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

func makeStorageSetError(silentAddresses []string) error {
	return object.NewError(object.ServiceUnavailable, "the set of storage nodes cannot change while these do not answer: %s; see `rangestore status`",
		strings.Join(silentAddresses, ", "))
}

// ChangeStorageSet calls commit, which must have the effect of update on the node records. If that changes the set of storage
// nodes or all disks of one, serving quorums of the old and the new set learn both first. Otherwise a tier behind a partition could
// gain a quorum that no recovery knows of.
func (r *Renewer) ChangeStorageSet(ctx context.Context, update func([]*pb.NodeRecord) []*pb.NodeRecord, commit func() error) error {
	if !r.UsesTierLease() {
		return commit()
	}
	return r.runWithNodeRecords(ctx, func(records []*pb.NodeRecord) error {
		current, registeredDisks := MakeStorageSet(records), listDisksByAddress(records)
		records = update(records)
		next := MakeStorageSet(records)
		if next.EqualVT(current) && !slices.ContainsFunc(records, func(record *pb.NodeRecord) bool {
			return witness.HasLostAllDisks(registeredDisks[record.Report.Address], witness.ListDiskIDs(record.Report.Disks))
		}) {
			return commit()
		}
		defer r.renewalDue.NotifyWaiter()
		start := clock.TakeReading(r.clock)
		granted, silentAddresses := r.collectGrants(ctx, registeredDisks, current, next)
		if granted.GetDurationUs() == 0 {
			return makeStorageSetError(silentAddresses)
		}
		// A renewal may be queued behind many changes, each of which waits for disks.
		r.current.Store(witness.NewLease(r.clock, start, granted))
		if len(granted.Fences) > 0 {
			operation := &pb.SystemCommand_PutFences{PutFences: &pb.FenceList{Fences: granted.Fences}}
			if _, err := r.term.ProposeCommand(&pb.SystemCommand{RequiredVersion: clusterversion.Version4, Operation: operation}); err != nil {
				return err
			}
		}
		return commit()
	})
}
