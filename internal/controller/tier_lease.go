package controller

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/wakeup"
	"github.com/rangestore/rangestore/internal/witness"
)

const (
	leaseRenewalAge    = 2 * time.Second
	leaseRetryInterval = 100 * time.Millisecond
	leaseRoundTimeout  = 5 * time.Second
)

// tierLease is the controller's part of witness.Lease.
type tierLease struct {
	current atomic.Pointer[witness.Lease]
	// silentAddresses is nil unless the last renewal lacked a serving quorum.
	silentAddresses atomic.Pointer[[]string]
	// needsRecords makes the read rounds set confirmedState.nodeRecords.
	needsRecords atomic.Bool
	renewalDue   wakeup.Signal
	// roundSlot is held from reading the set of storage nodes until the round, and any change of that set, has ended. It guards the next fields.
	roundSlot chan struct{}
	sequence  uint64
	combiner  witness.GrantCombiner
}

func (t *term) usesTierLease() bool {
	return t.grantLease != nil && t.GetClusterVersion() >= clusterversion.Version4
}

// shareTierLease returns the lease for a heartbeat response, and requests its renewal if that is due. It never blocks.
func (t *term) shareTierLease() *pb.TierLease {
	shared := t.lease.current.Load().MakeMessage()
	if t.usesTierLease() && clock.ConvertMicroseconds(shared.GetDurationUs()) < witness.LeaseDuration-leaseRenewalAge {
		t.lease.renewalDue.NotifyWaiter()
	}
	return shared
}

func (t *term) runLeaseRenewals() {
	for t.shareTierLease(); t.waitForEvent(t.ctx, t.lease.renewalDue) == nil; t.sleepFor(leaseRetryInterval) {
		_ = t.renewTierLease(t.ctx) // After a failure, the next heartbeat requests another renewal.
	}
}

func (t *term) renewTierLease(ctx context.Context) error {
	start := clock.TakeReading(t.clock)
	return t.runWithNodeRecords(ctx, func(records []*pb.NodeRecord) error {
		if granted, silentAddresses := t.collectGrants(t.ctx, listRegisteredDisks(records), makeStorageSet(records)); granted == nil {
			t.lease.silentAddresses.Store(&silentAddresses)
		} else {
			t.lease.current.Store(witness.NewLease(t.clock, start, granted))
			t.lease.silentAddresses.Store(nil)
		}
		return nil
	})
}

// requireTierLease fails if a recovery may have replaced the system range.
func (t *term) requireTierLease(ctx context.Context) error {
	hasLease := func() bool { return !t.usesTierLease() || t.lease.current.Load().GetRemainingDuration() > 0 }
	if !hasLease() && t.lease.silentAddresses.Load() == nil {
		// The term is new, or no heartbeat has requested a renewal.
		if err := t.renewTierLease(ctx); err != nil {
			return err
		}
	}
	if !hasLease() {
		t.lease.renewalDue.NotifyWaiter()
		return object.NewError(object.ServiceUnavailable, "too few storage nodes have confirmed the metadata tier; see `rangestore status`")
	}
	return nil
}

// needsTierLease reports whether request changes what a client or an operator is promised, so that a replaced tier must not acknowledge it.
func needsTierLease(request *pb.ControlRequest) bool {
	switch request.Operation.(type) {
	case *pb.ControlRequest_ChangeAccessKey, *pb.ControlRequest_ChangeBucket, *pb.ControlRequest_UpdateSettings, *pb.ControlRequest_RollBackKeys,
		*pb.ControlRequest_RotateSecret, *pb.ControlRequest_SetNodeState, *pb.ControlRequest_ConfirmClock, *pb.ControlRequest_ResumeDeletions:
		return true
	default:
		return false
	}
}

// handleLeasedRequest is handleConfirmedRequest under a lease, which may expire during the change.
func (t *term) handleLeasedRequest(ctx context.Context, request *pb.ControlRequest, config *pb.ClusterConfig) (*pb.ControlResponse, error) {
	if err := t.requireTierLease(ctx); err != nil {
		return nil, err
	}
	response, err := t.handleConfirmedRequest(ctx, request, config)
	if err == nil {
		err = t.requireTierLease(ctx)
	}
	return response, err
}

// runWithNodeRecords calls run with the committed records, while it holds roundSlot.
func (t *term) runWithNodeRecords(ctx context.Context, run func([]*pb.NodeRecord) error) error {
	select {
	case t.lease.roundSlot <- struct{}{}:
		defer func() { <-t.lease.roundSlot }()
	case <-ctx.Done():
		return ctx.Err()
	}
	t.lease.needsRecords.Store(true)
	confirmed, err := t.confirmState(ctx)
	if t.lease.needsRecords.Store(false); err != nil {
		return err
	}
	t.lease.combiner.AddFences(confirmed.fences)
	return run(confirmed.nodeRecords)
}

// listRegisteredDisks returns the disks of the storage nodes, by address.
func listRegisteredDisks(records []*pb.NodeRecord) map[string][]*pb.DiskReport {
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

func makeStorageSet[Node describedNode](nodes []Node) *pb.StorageSet {
	set := &pb.StorageSet{}
	for _, node := range nodes {
		if report := node.GetReport(); report.Role == pb.NodeRole_NODE_ROLE_STORAGE && node.GetState() != pb.NodeState_NODE_STATE_DECOMMISSIONED {
			set.Nodes = append(set.Nodes, &pb.NamedAddress{Name: report.Name, Address: report.Address, FailureDomain: report.FailureDomain})
		}
	}
	return set
}

// makeLeaseRequest requires roundSlot.
func (t *term) makeLeaseRequest(sets ...*pb.StorageSet) *pb.TierLeaseRequest {
	t.lease.sequence++
	return &pb.TierLeaseRequest{ControllerId: t.id, Sequence: t.lease.sequence, StorageSets: sets}
}

// collectGrants returns a lease as soon as every set has a serving quorum, or else the nodes that have not answered with their disks.
// Destroyed nodes are not asked. The other calls continue, so that their nodes learn the sets too.
// The caller holds roundSlot.
func (t *term) collectGrants(ctx context.Context, registeredDisks map[string][]*pb.DiskReport,
	sets ...*pb.StorageSet,
) (_ *pb.TierLease, silentAddresses []string) {
	request := t.makeLeaseRequest(sets...)
	destroyedAddresses := t.listDestroyedAddresses()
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
			ctx, cancel := context.WithTimeout(t.ctx, leaseRoundTimeout)
			defer cancel()
			grant, err := t.grantLease(ctx, address, request)
			answers <- answer{address, grant, err}
		}()
	}
	system, _ := t.store.LocateRange(keys.MakeSystemKey())
	generation, grants := system.GetRange().GetGeneration(), map[string]*pb.TierLease{}
	for range addresses {
		select {
		case received := <-answers:
			if received.err == nil {
				t.lease.combiner.AddFences(received.grant.Fences)
				if owner := witness.FindGrantOwner(registeredDisks, received.address, received.grant); owner != "" {
					grants[owner] = received.grant
				}
			}
		case <-ctx.Done():
		}
		if granted := t.lease.combiner.CombineGrants(request, grants, destroyedAddresses, generation); granted != nil {
			return granted, nil
		}
	}
	return t.lease.combiner.CombineGrants(request, grants, destroyedAddresses, generation),
		slices.DeleteFunc(addresses, func(address string) bool { return grants[address] != nil })
}

func makeStorageSetError(silentAddresses []string) error {
	return object.NewError(object.ServiceUnavailable, "the set of storage nodes cannot change while these do not answer: %s; see `rangestore status`",
		strings.Join(silentAddresses, ", "))
}

// changeStorageSet calls commit, which must have the effect of update on the node records. If that changes the set of storage
// nodes or all disks of one, serving quorums of the old and the new set learn both first. Otherwise a tier behind a partition could
// gain a quorum that no recovery knows of.
func (t *term) changeStorageSet(ctx context.Context, update func([]*pb.NodeRecord) []*pb.NodeRecord, commit func() error) error {
	if !t.usesTierLease() {
		return commit()
	}
	return t.runWithNodeRecords(ctx, func(records []*pb.NodeRecord) error {
		current, registeredDisks := makeStorageSet(records), listRegisteredDisks(records)
		records = update(records)
		next := makeStorageSet(records)
		if next.EqualVT(current) && !slices.ContainsFunc(records, func(record *pb.NodeRecord) bool {
			return witness.HasLostAllDisks(registeredDisks[record.Report.Address], witness.ListDiskIDs(record.Report.Disks))
		}) {
			return commit()
		}
		defer t.lease.renewalDue.NotifyWaiter()
		start := clock.TakeReading(t.clock)
		granted, silentAddresses := t.collectGrants(ctx, registeredDisks, current, next)
		if granted.GetDurationUs() == 0 {
			return makeStorageSetError(silentAddresses)
		}
		// A renewal may be queued behind many changes, each of which waits for disks.
		t.lease.current.Store(witness.NewLease(t.clock, start, granted))
		if len(granted.Fences) > 0 {
			operation := &pb.SystemCommand_PutFences{PutFences: &pb.FenceList{Fences: granted.Fences}}
			if _, err := t.proposeCommand(&pb.SystemCommand{RequiredVersion: clusterversion.Version4, Operation: operation}); err != nil {
				return err
			}
		}
		return commit()
	})
}

// checkTierLease reports the storage nodes without which the lease has expired.
func (l *checkList) checkTierLease(lease *tierLease) {
	if addresses := lease.silentAddresses.Load(); addresses != nil && lease.current.Load().GetRemainingDuration() == 0 {
		for _, address := range *addresses {
			l.addFinding(checkStorageQuorumLost, 1, "%s does not answer the controller with its registered disks", address)
		}
	}
}

// checkQuorumWithout reports a stop of the storage node at stoppedAddress that would leave no serving quorum.
func (l *checkList) checkQuorumWithout(nodes []*pb.NodeStatus, stoppedAddress string) {
	isLive := map[string]bool{}
	for _, node := range nodes {
		isLive[node.Report.Address] = node.IsLive
	}
	if !witness.HasServingQuorum(makeStorageSet(nodes), func(address string) bool { return isLive[address] && address != stoppedAddress }) {
		l.addFinding(checkStorageQuorumLost, 1, "fewer than half of the storage nodes would run without %s", stoppedAddress)
	}
}
