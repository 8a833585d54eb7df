package lease

import (
	"context"
	"slices"
	"strings"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

// Before the first witness set, the lease counts all storage nodes, by their registered disks. Their registrations and
// decommissions are then what changes the quorums.

// listDisksByAddress returns the disks of the storage nodes, by address.
func listDisksByAddress(records []*pb.NodeRecord) map[string][]*pb.DiskReport {
	disks := map[string][]*pb.DiskReport{}
	for _, record := range records {
		if record.Report.Role == pb.NodeRole_NODE_ROLE_STORAGE && record.State != pb.NodeState_NODE_STATE_DECOMMISSIONED {
			disks[record.Report.Address] = ListWitnessDisks(record.Report)
		}
	}
	return disks
}

// ListWitnessDisks returns the disks that prove a storage node to be the witness of registration. A failed disk has
// missed fences, so it counts only if no other is registered.
func ListWitnessDisks(registration *pb.NodeReport) []*pb.DiskReport {
	if working := slices.DeleteFunc(slices.Clone(registration.Disks), (*pb.DiskReport).GetIsFailed); len(working) > 0 {
		return working
	}
	return registration.Disks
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

func makeStorageSetError(silentAddresses []string) error {
	return object.NewError(object.ServiceUnavailable, "the set of storage nodes cannot change while these do not answer: %s; see `rangestore status`",
		strings.Join(silentAddresses, ", "))
}

// ChangeStorageSet calls commit, which must have the effect of update on the node records. If that changes the set of storage
// nodes or all disks of one before the first witness set, serving quorums of the old and the new set learn both first. Otherwise
// a tier behind a partition could gain a quorum that no recovery knows of.
func (r *Renewer) ChangeStorageSet(ctx context.Context, update func([]*pb.NodeRecord) []*pb.NodeRecord, commit func() error) error {
	if !r.UsesTierLease() || r.GetWitnessSet() != nil {
		return commit()
	}
	select {
	case r.changeSlot <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	if r.GetWitnessSet() != nil {
		<-r.changeSlot
		return commit()
	}
	defer func() { <-r.changeSlot }()
	return r.runRound(ctx, func(round *leaseRound) error {
		records := update(round.records)
		next := MakeStorageSet(records)
		if round.set != nil || next.EqualVT(round.storageSets[0]) && !slices.ContainsFunc(records, func(record *pb.NodeRecord) bool {
			return witness.HasLostAllDisks(round.registeredDisks[record.Report.Address], witness.ListDiskIDs(record.Report.Disks))
		}) {
			return commit()
		}
		defer r.renewalDue.NotifyWaiter()
		start := clock.TakeReading(r.clock)
		round.storageSets = append(round.storageSets, next)
		granted, silentAddresses := r.collectGrants(ctx, round)
		if granted.GetDurationUs() == 0 {
			return makeStorageSetError(silentAddresses)
		}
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
