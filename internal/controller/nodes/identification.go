package nodes

import (
	"path/filepath"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/lease"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
	"github.com/rangestore/rangestore/internal/witness"
)

// claim is the change of the node records that admits a process. It is immutable.
type claim struct {
	// previous is the stored registration of the node that the process is, or nil for a new node.
	previous     *pb.NodeReport
	registration *pb.NodeReport
	// state is that of the node afterward.
	state pb.NodeState
	// isInPlace means that the node is listed with this name and address already.
	isInPlace bool
	// holders are the registrations that have the ID, the name or the address now.
	holders []*pb.NodeReport
}

// hasEqualEffect reports whether both claims give the same node the same state.
func (c claim) hasEqualEffect(other claim) bool {
	return c.registration.NodeId == other.registration.NodeId && c.state == other.state
}

// isUnopened reports whether a heartbeat describes a directory that has held no disk since its node started.
func isUnopened(disk *pb.DiskReport) bool { return disk.IsFailed && disk.BootId == 0 }

// isSameInstallation reports whether the process of report is that of registration, or runs on its store or on one of
// its disks.
func isSameInstallation(registration, report *pb.NodeReport) bool {
	switch {
	case registration.Role != report.Role:
		return false
	case report.Role == pb.NodeRole_NODE_ROLE_METADATA && report.StoreId != 0 && registration.StoreId == report.StoreId:
		return true
	case report.Address == "" || registration.Address != report.Address:
		return false
	case report.BootId != 0 && (registration.BootId == report.BootId || registration.NodeId == report.BootId):
		return true
	}
	return report.Role == pb.NodeRole_NODE_ROLE_STORAGE && slices.ContainsFunc(report.Disks, func(disk *pb.DiskReport) bool {
		return disk.DiskId != 0 && hasDisk(registration.Disks, disk.DiskId)
	})
}

func hasDisk(disks []*pb.DiskReport, id uint64) bool {
	return slices.ContainsFunc(disks, func(disk *pb.DiskReport) bool { return disk.DiskId == id })
}

// identifyProcess returns the node that the process of report is, which may be a tombstone, or nil for a new node.
// The caller holds the mutex.
func (r *Registry) identifyProcess(report *pb.NodeReport) *node {
	named := r.byName[report.Name]
	if named != nil && isSameInstallation(named.registration, report) {
		return named
	}
	// Below version 5 the records are those of names, and a gateway has nothing but its name.
	if r.hasNodeIDs() && report.Role != pb.NodeRole_NODE_ROLE_GATEWAY {
		for _, listed := range r.byName {
			if isSameInstallation(listed.registration, report) {
				return listed
			}
		}
		for _, tombstone := range r.tombstones {
			if isSameInstallation(tombstone.registration, report) {
				return tombstone
			}
		}
	}
	// A host with empty directories continues the node whose name and address it has.
	if named != nil && named.registration.Role == report.Role && named.registration.Address == report.Address {
		return named
	}
	return nil
}

func (r *Registry) hasNodeIDs() bool { return r.getClusterVersion() >= clusterversion.Version5 }

// planClaim refuses a process whose node, name or address belongs to another process that may be alive, or to a storage
// node that only a decommission may remove. The caller holds the mutex.
func (r *Registry) planClaim(report *pb.NodeReport) (claim, error) {
	subject, named, located := r.identifyProcess(report), r.byName[report.Name], r.byAddress[report.Address]
	var result claim
	holders := []*node{named, located}
	if subject != nil {
		result.previous, result.state = subject.registration, subject.state
		result.isInPlace = subject == named && subject.registration.Address == report.Address
		if r.byName[subject.registration.Name] == subject {
			holders = append(holders, subject)
		}
	}
	for _, holder := range holders {
		if holder == nil || slices.Contains(result.holders, holder.registration) {
			continue
		}
		if err := holder.checkTakeover(report, r.clock.GetMonotonic()); err != nil {
			return claim{}, err
		}
		result.holders = append(result.holders, holder.registration)
	}
	replacesData := located != nil && located != subject && located.state != pb.NodeState_NODE_STATE_DECOMMISSIONED
	result.state = systemstate.GetStateAfterClaim(result.state, replacesData)
	result.registration = r.makeRegistration(report, result.previous)
	return result, nil
}

// checkTakeover returns why the process of successor cannot take the place of the listed node n at the monotonic time now.
func (n *node) checkTakeover(successor *pb.NodeReport, now time.Duration) error {
	holder, isSameAddress := n.report, n.report.Address == successor.Address
	keepsDisksListed := isSameAddress && successor.Role == pb.NodeRole_NODE_ROLE_STORAGE
	if holder.Role == pb.NodeRole_NODE_ROLE_STORAGE && !n.isDisposable() && !keepsDisksListed {
		return object.NewError(object.Conflict, "node %q at %s cannot register: the storage node %q at %s keeps its name "+
			"and its address until it is decommissioned; restart this node under a new name, at an unused address or its own",
			successor.Name, successor.Address, holder.Name, holder.Address)
	}
	silence := now - n.receivedAt
	if holder.BootId == successor.BootId || silence >= n.getTakeoverSilence(successor) {
		return nil
	}
	if isSameAddress && holder.Address != "" && n.conflictingBootID != successor.BootId {
		n.conflictingBootID, n.hasBootConflict = successor.BootId, true
	}
	return object.NewError(object.Conflict,
		"node %q at %s cannot register: node %q at %s has been silent for only %v; names and addresses must be unique",
		successor.Name, successor.Address, holder.Name, holder.Address, silence.Round(time.Millisecond))
}

func (n *node) getTakeoverSilence(successor *pb.NodeReport) time.Duration {
	isSameAddress := n.report.Address == successor.Address
	switch {
	case isSameAddress && !n.hasReported && n.report.Name == successor.Name:
		return 0
	case isSameAddress:
		return restartSilence
	case n.isDisposable():
		return LivenessTimeout
	default:
		return RenameSilence
	}
}

// makeRegistration returns report without its measurements. previous is the node's stored registration, or nil. It is
// also the result if nothing has changed.
func (r *Registry) makeRegistration(report, previous *pb.NodeReport) *pb.NodeReport {
	registration := &pb.NodeReport{
		Name: report.Name, Role: report.Role, Address: report.Address, AdminUrl: report.AdminUrl,
		FailureDomain: report.FailureDomain, BootId: report.BootId, Version: report.Version, StoreId: report.StoreId,
		MaxClusterVersion: report.MaxClusterVersion,
	}
	if r.hasNodeIDs() {
		// A new node takes the random ID of its first boot.
		registration.NodeId = report.BootId
		if previous != nil {
			registration.NodeId = systemstate.GetNodeID(previous)
		}
	}
	registration.Disks = make([]*pb.DiskReport, len(report.Disks))
	for index, disk := range report.Disks {
		registered := pb.DiskReport{DiskId: disk.DiskId, Path: disk.Path, MountPosition: disk.MountPosition}
		// The volume planner of a later term needs IsFailed for the decommission of a stopped node.
		registered.IsFailed = disk.IsFailed && report.Role == pb.NodeRole_NODE_ROLE_STORAGE
		if last := findLastDisk(disk, report, previous); last != nil {
			registered.DiskId, registered.MountPosition = last.DiskId, last.MountPosition
		}
		// Every heartbeat comes here, so an unchanged disk allocates nothing.
		if index < len(previous.GetDisks()) && registered.EqualVT(previous.Disks[index]) {
			registration.Disks[index] = previous.Disks[index]
		} else {
			registration.Disks[index] = registered.CloneVT()
		}
	}
	if registration.EqualVT(previous) {
		return previous
	}
	return registration
}

// findLastDisk returns the disk that an unopened directory of report held last, unless that is in another directory now.
func findLastDisk(disk *pb.DiskReport, report, previous *pb.NodeReport) *pb.DiskReport {
	if !isUnopened(disk) {
		return nil
	}
	for _, last := range previous.GetDisks() {
		if filepath.Clean(last.Path) == filepath.Clean(disk.Path) && last.DiskId != 0 && !hasDisk(report.Disks, last.DiskId) {
			return last
		}
	}
	return nil
}

// mayChangeStorageSet reports whether the claim of the process of report can add, move, displace or erase a storage node.
func (c claim) mayChangeStorageSet(report *pb.NodeReport) bool {
	if c.isInPlace && c.registration == c.previous && !slices.ContainsFunc(report.Disks, (*pb.DiskReport).GetIsFailed) {
		return false
	}
	if c.isInPlace && c.previous.FailureDomain == report.FailureDomain &&
		!witness.HasLostAllDisks(lease.ListWitnessDisks(c.previous), witness.ListDiskIDs(report.Disks)) {
		return false
	}
	return report.Role == pb.NodeRole_NODE_ROLE_STORAGE ||
		slices.ContainsFunc(c.holders, func(holder *pb.NodeReport) bool { return holder.Role == pb.NodeRole_NODE_ROLE_STORAGE })
}
