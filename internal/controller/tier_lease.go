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
	return t.grantLease != nil && t.GetClusterVersion() >= clusterversion.Fourth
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
		start := clock.TakeReading(t.clock)
		// After a failure, the next heartbeat requests another renewal.
		_ = t.runWithNodeRecords(t.ctx, func(records []*pb.NodeRecord) error {
			if granted, silentAddresses := t.collectGrants(t.ctx, makeStorageSet(records)); granted == nil {
				t.lease.silentAddresses.Store(&silentAddresses)
			} else {
				t.lease.current.Store(witness.NewLease(t.clock, start, granted))
				t.lease.silentAddresses.Store(nil)
			}
			return nil
		})
	}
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
	return run(confirmed.nodeRecords)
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

// collectGrants returns a lease as soon as every set has a serving quorum, or else the nodes that have not answered.
// Destroyed nodes do not count. The other calls continue, so that their nodes learn the sets too.
// The caller holds roundSlot.
func (t *term) collectGrants(ctx context.Context, sets ...*pb.StorageSet) (_ *pb.TierLease, silentAddresses []string) {
	t.lease.sequence++
	request := &pb.TierLeaseRequest{ControllerId: t.id, Sequence: t.lease.sequence}
	var addresses []string
	for _, set := range sets {
		set = witness.OmitNodes(set, t.listDestroyedAddresses())
		request.StorageSets = append(request.StorageSets, set)
		for _, node := range set.Nodes {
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
				grants[received.address] = received.grant
			}
		case <-ctx.Done():
		}
		if granted := t.lease.combiner.CombineGrants(request, grants, generation); granted != nil {
			return granted, nil
		}
	}
	return t.lease.combiner.CombineGrants(request, grants, generation),
		slices.DeleteFunc(addresses, func(address string) bool { return grants[address] != nil })
}

func makeStorageSetError(silentAddresses []string) error {
	return object.NewError(object.ServiceUnavailable, "the set of storage nodes cannot change while these do not answer: %s; see `rangestore status`",
		strings.Join(silentAddresses, ", "))
}

// changeStorageSet calls commit, which must have the effect of update on the node records. If that changes the set of storage
// nodes, serving quorums of the old and the new set learn both first. Otherwise a tier behind a partition could gain a quorum
// that no recovery knows of.
func (t *term) changeStorageSet(ctx context.Context, update func([]*pb.NodeRecord) []*pb.NodeRecord, commit func() error) error {
	if !t.usesTierLease() {
		return commit()
	}
	return t.runWithNodeRecords(ctx, func(records []*pb.NodeRecord) error {
		current := makeStorageSet(records)
		if next := makeStorageSet(update(records)); !next.EqualVT(current) {
			defer t.lease.renewalDue.NotifyWaiter()
			if granted, silentAddresses := t.collectGrants(ctx, current, next); granted.GetDurationUs() == 0 {
				return makeStorageSetError(silentAddresses)
			}
		}
		return commit()
	})
}

// checkTierLease reports the storage nodes without which the lease has expired.
func (l *checkList) checkTierLease(lease *tierLease) {
	if addresses := lease.silentAddresses.Load(); addresses != nil && lease.current.Load().GetRemainingDuration() == 0 {
		for _, address := range *addresses {
			l.addFinding(checkStorageQuorumLost, 1, "%s does not answer the controller", address)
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
