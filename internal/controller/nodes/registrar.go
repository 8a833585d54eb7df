package nodes

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/lease"
	"github.com/rangestore/rangestore/internal/controller/term"
	"github.com/rangestore/rangestore/internal/controller/timeline"
	"github.com/rangestore/rangestore/internal/pb"
)

// RegistrarOptions holds the dependencies of a Registrar.
type RegistrarOptions struct {
	Term         Term
	Logger       *slog.Logger
	Nodes        *Registry
	Timeline     *timeline.Timeline
	Lease        *lease.Renewer
	CheckWitness func(ctx context.Context, address string, isNewNode bool) error
}

// Registrar stores the registrations of the Registry in the system range.
type Registrar struct {
	term         Term
	logger       *slog.Logger
	nodes        *Registry
	timeline     *timeline.Timeline
	lease        *lease.Renewer
	checkWitness func(ctx context.Context, address string, isNewNode bool) error

	// mutex is held shared while a claim in place is stored, and exclusively for any other change of the registry.
	mutex sync.RWMutex
}

// NewRegistrar returns the Registrar of one term.
func NewRegistrar(options RegistrarOptions) *Registrar {
	return &Registrar{
		term:         options.Term,
		logger:       options.Logger,
		nodes:        options.Nodes,
		timeline:     options.Timeline,
		lease:        options.Lease,
		checkWitness: options.CheckWitness,
	}
}

// AdmitHeartbeat registers the sender of heartbeat, unless that is refused, and takes ownership of its report. It calls
// onLatest unless the heartbeat is a duplicate, or a later one has overtaken it.
func (r *Registrar) AdmitHeartbeat(ctx context.Context, heartbeat *pb.Heartbeat, onLatest func()) (pb.NodeState, error) {
	report := heartbeat.Node
	planned, err := r.nodes.findClaim(report)
	if err == nil {
		err = r.checkNewWitness(ctx, planned)
	}
	if err != nil {
		return 0, err
	}
	var state pb.NodeState
	register := func() error {
		if !planned.isInPlace {
			if err := r.storeClaim(report, planned); err != nil {
				return err
			}
		}
		accepted, unstored, err := r.nodes.acceptHeartbeat(heartbeat)
		if accepted.isLatest {
			onLatest()
		}
		state = accepted.state
		if unstored != nil {
			return r.storeClaimInPlace(*unstored)
		}
		return err
	}
	if planned.mayChangeStorageSet(report) {
		err = r.lease.ChangeStorageSet(ctx, func(records []*pb.NodeRecord) []*pb.NodeRecord {
			return predictRecords(records, &pb.NodeRecord{Report: report, State: planned.state})
		}, register)
	} else {
		err = register()
	}
	return state, err
}

// predictRecords returns the records, in name order, after claimant has taken its name and its address.
func predictRecords(records []*pb.NodeRecord, claimant *pb.NodeRecord) []*pb.NodeRecord {
	report := claimant.Report
	records = append(slices.DeleteFunc(records, func(record *pb.NodeRecord) bool {
		return record.Report.Name == report.Name || report.Address != "" && record.Report.Address == report.Address
	}), claimant)
	slices.SortFunc(records, func(left, right *pb.NodeRecord) int { return cmp.Compare(left.Report.Name, right.Report.Name) })
	return records
}

// checkNewWitness admits an unregistered storage node only after comparing its marks: the system
// range may have been restored to a time before the node joined, and so has not waited for it.
func (r *Registrar) checkNewWitness(ctx context.Context, planned claim) error {
	if planned.registration.Role != pb.NodeRole_NODE_ROLE_STORAGE || planned.isInPlace || r.checkWitness == nil {
		return nil
	}
	// The unread disks of a renamed or replaced node may hold fences.
	address := planned.registration.Address
	return r.checkWitness(ctx, address, !r.nodes.hasStorageNode(address))
}

// storeClaim lists the process of report with its name and address, if that still has the effect of expected.
func (r *Registrar) storeClaim(report *pb.NodeReport, expected claim) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	planned, err := r.nodes.findClaim(report)
	if err != nil || planned.isInPlace {
		return err
	}
	if !planned.hasEqualEffect(expected) {
		return makeClaimChangedError(report)
	}
	if planned.previous == nil && len(planned.holders) == 0 {
		record, err := r.registerNode(planned.registration)
		if err == nil {
			r.nodes.addRecord(record)
		}
		return err
	}
	return errors.Join(r.proposeClaim(planned), r.loadRecords())
}

func (r *Registrar) proposeClaim(planned claim) error {
	for _, holder := range planned.holders {
		if holder == planned.previous && holder.Name == planned.registration.Name {
			continue
		}
		r.logger.Info("node replaced or renamed", "name", holder.Name, "address", holder.Address,
			"new_name", planned.registration.Name, "is_same_node", holder == planned.previous)
		// With a node ID, the registration itself replaces them.
		if planned.registration.NodeId == 0 {
			if err := r.proposeRemoval(holder.Name); err != nil {
				return err
			}
		}
	}
	_, err := r.registerNode(planned.registration)
	return err
}

// storeClaimInPlace runs concurrently for different nodes, so that the restart of a large cluster takes few commits.
func (r *Registrar) storeClaimInPlace(planned claim) error {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if !r.nodes.isRegistered(planned.previous) {
		if r.nodes.isRegistered(planned.registration) {
			return nil
		}
		return makeClaimChangedError(planned.registration)
	}
	if _, err := r.registerNode(planned.registration); err != nil {
		return err
	}
	r.nodes.setRegistration(planned.registration)
	return nil
}

func (r *Registrar) registerNode(registration *pb.NodeReport) (*pb.NodeRecord, error) {
	result, err := r.proposeRegistration(registration)
	if err != nil {
		return nil, err
	}
	r.logger.Info("node registered", "name", registration.Name, "address", registration.Address,
		"node_id", term.FormatID(registration.NodeId), "boot_id", term.FormatID(registration.BootId),
		"store_id", term.FormatID(registration.StoreId), "disk_count", len(registration.Disks))
	return result.Node, nil
}

func (r *Registrar) proposeRegistration(registration *pb.NodeReport) (*pb.SystemResult, error) {
	command := &pb.SystemCommand{Operation: &pb.SystemCommand_RegisterNode{RegisterNode: registration}}
	if registration.NodeId != 0 {
		command.RequiredVersion = clusterversion.Version5
	}
	return r.term.ProposeCommand(command)
}

func (r *Registrar) proposeRemoval(name string) error {
	command := &pb.SystemCommand{Operation: &pb.SystemCommand_RemoveNode{RemoveNode: name}}
	if r.nodes.hasNodeIDs() {
		command = &pb.SystemCommand{RequiredVersion: clusterversion.Version5, Operation: &pb.SystemCommand_RetireNode{RetireNode: name}}
	}
	_, err := r.term.ProposeCommand(command)
	return err
}

// RetireExpiredNodes removes the gateways and decommissioned nodes from the list that have been silent for NodeExpiry.
func (r *Registrar) RetireExpiredNodes() error {
	if len(r.nodes.listExpiredNames()) == 0 {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, name := range r.nodes.listExpiredNames() {
		if err := r.proposeRemoval(name); err != nil {
			return errors.Join(err, r.loadRecords())
		}
		r.logger.Info("node unregistered", "name", name)
	}
	return r.loadRecords()
}

// commitStateChange proposes a set_node_state command. It reads the states back, because a replayed outcome need not be
// the current state.
func (r *Registrar) commitStateChange(command *pb.SystemCommand) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, err := r.term.ProposeCommand(command); err != nil {
		return err
	}
	return r.loadRecords()
}

// loadRecords ends the term if it fails, because the registry may then be stale. The caller holds the mutex exclusively.
func (r *Registrar) loadRecords() error {
	err := r.term.ReadView(r.nodes.LoadRecords)
	if err != nil {
		r.term.Cancel(err)
	}
	return err
}
