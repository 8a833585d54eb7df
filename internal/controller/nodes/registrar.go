package nodes

import (
	"context"
	"log/slog"
	"slices"
	"sync"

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

	// mutex is held shared while a heartbeat's registration is stored, and exclusively while a silence is.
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

// GuardRegistration calls register, through ChangeStorageSet if report can add, move, displace or erase a storage node.
func (r *Registrar) GuardRegistration(ctx context.Context, report *pb.NodeReport, register func() error) error {
	if !r.nodes.mayChangeStorageSet(report) {
		return register()
	}
	return r.lease.ChangeStorageSet(ctx, func(records []*pb.NodeRecord) []*pb.NodeRecord {
		records = slices.DeleteFunc(records, func(record *pb.NodeRecord) bool {
			return record.Report.Address == report.Address && record.Report.Name != report.Name
		})
		if record := findNodeRecord(records, report.Name); record != nil {
			record.Report = report
			return records
		}
		return append(records, &pb.NodeRecord{Report: report})
	}, register)
}

// StoreRegistration commits the changes that an accepted heartbeat requires.
func (r *Registrar) StoreRegistration(admission Admission) error {
	if admission.displacedName != "" || admission.changedIdentity != nil {
		r.mutex.RLock()
		defer r.mutex.RUnlock()
	}
	if admission.displacedName != "" {
		if err := r.RemoveNode(admission.displacedName); err != nil {
			return err
		}
	}
	identity := admission.changedIdentity
	if identity == nil {
		return nil
	}
	if _, err := r.term.ProposeCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_RegisterNode{RegisterNode: identity}}); err != nil {
		return err
	}
	r.nodes.setRegistration(identity)
	r.logger.Info("node registered", "name", identity.Name, "address", identity.Address,
		"boot_id", term.FormatID(identity.BootId), "store_id", term.FormatID(identity.StoreId), "disk_count", len(identity.Disks))
	return nil
}

// RemoveNode unregisters a node.
func (r *Registrar) RemoveNode(name string) error {
	if _, err := r.term.ProposeCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_RemoveNode{RemoveNode: name}}); err != nil {
		return err
	}
	r.nodes.deleteNode(name)
	r.logger.Info("node unregistered", "name", name)
	return nil
}

// CheckNewWitness admits an unregistered storage node only after comparing its marks: the system
// range may have been restored to a time before the node joined, and so has not waited for it.
func (r *Registrar) CheckNewWitness(ctx context.Context, report *pb.NodeReport) error {
	if report.Role != pb.NodeRole_NODE_ROLE_STORAGE || r.checkWitness == nil {
		return nil
	}
	if node, err := r.nodes.GetNode(report.Name); err == nil && node.Report.Address == report.Address {
		return nil
	}
	return r.checkWitness(ctx, report.Address, !r.nodes.hasPredecessor(report))
}
