package nodes

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/membership"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/starvation"
	"github.com/rangestore/rangestore/internal/witness"
)

// FindAwaitedNode returns the name of a node that has neither reported in this term nor timed out, or "".
func (r *Registry) FindAwaitedNode(role pb.NodeRole) string {
	for _, node := range r.ListNodes(role) {
		if node.IsLive && !node.HasReported {
			return node.Report.Name
		}
	}
	return ""
}

const (
	// LivenessTimeout is the silence after which a node is not live. It grows up to maxLivenessTimeout for a starved node.
	LivenessTimeout    = 6 * membership.HeartbeatInterval
	maxLivenessTimeout = 5 * LivenessTimeout
	// restartSilence is the silence after which another process may take over a node's address.
	restartSilence = 2 * membership.HeartbeatInterval
	// RenameSilence is the silence after which a process at another address may take over the name
	// of a node with data. It is long because that abandons the data of a node that is only paused.
	RenameSilence = time.Minute
)

// Registry holds the registered nodes and their last heartbeats. No two have one name or address.
// A gateway has no address, and is absent from byAddress.
type Registry struct {
	clock     clock.Clock
	meter     *starvation.Meter
	mutex     sync.Mutex
	byName    map[string]*node
	byAddress map[string]*node
	// exclusions is immutable, and keyed by node name.
	exclusions map[string][]*pb.Exclusion
	// hasFourthVersion means that registrations may have the fields of clusterversion.Version4.
	hasFourthVersion bool
}

type node struct {
	// report is immutable. It is the registration until hasReported.
	report *pb.NodeReport
	// registration is what the system range holds; nil if it holds nothing yet.
	registration *pb.NodeReport
	state        pb.NodeState
	// drainingDiskIDs is immutable.
	drainingDiskIDs []uint64
	hasReported     bool
	// receivedAt is the monotonic time of the last heartbeat, or of the start of the term.
	// lostTime is the meter's lost time at that moment.
	receivedAt, lostTime    time.Duration
	sequence, configVersion uint64
	// inheritedSilence precedes the term. It counts until hasReported.
	inheritedSilence time.Duration
	// conflictingBootID is the last process that was refused at this node's address. It is most likely
	// the node's successor, so from its first heartbeat until the node's next one hasBootConflict is set
	// and the node is not live.
	conflictingBootID uint64
	hasBootConflict   bool
	// refusedBootID is the last process that CheckNameTakeover refused this node's name.
	refusedBootID uint64
}

// Admission is what remains to be done for an accepted heartbeat.
type Admission struct {
	State pb.NodeState
	// IsLatest is false for a duplicate, and for a heartbeat that a later one has overtaken.
	IsLatest bool
	// changedIdentity is the registration to store, if it differs from the stored one.
	changedIdentity *pb.NodeReport
	// displacedName is the node that had the address before.
	displacedName string
}

// NewRegistry returns a Registry without nodes.
func NewRegistry(local clock.Clock, meter *starvation.Meter) *Registry {
	return &Registry{clock: local, meter: meter, byName: make(map[string]*node), byAddress: make(map[string]*node)}
}

// LoadRecords adds the nodes that the system range holds at the start of a term.
func (r *Registry) LoadRecords(records []*pb.NodeRecord) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, record := range records {
		r.indexNode(&node{report: record.Report, registration: record.Report, state: record.State,
			drainingDiskIDs: record.DrainingDiskIds, receivedAt: r.clock.GetMonotonic(), lostTime: r.meter.GetLostTime()})
		r.hasFourthVersion = r.hasFourthVersion ||
			slices.ContainsFunc(record.Report.Disks, func(disk *pb.DiskReport) bool { return disk.MountPosition != nil })
	}
}

func (r *Registry) indexNode(indexed *node) {
	r.byName[indexed.report.Name] = indexed
	if indexed.report.Address != "" {
		r.byAddress[indexed.report.Address] = indexed
	}
}

// getIdentity returns report without its measurements.
func (r *Registry) getIdentity(report *pb.NodeReport) *pb.NodeReport {
	identity := &pb.NodeReport{
		Name: report.Name, Role: report.Role, Address: report.Address, AdminUrl: report.AdminUrl,
		FailureDomain: report.FailureDomain, BootId: report.BootId, Version: report.Version, StoreId: report.StoreId,
		MaxClusterVersion: report.MaxClusterVersion,
	}
	for _, disk := range report.Disks {
		registered := &pb.DiskReport{DiskId: disk.DiskId, Path: disk.Path}
		// The volume planner of a later term needs IsFailed for the decommission of a stopped node.
		registered.IsFailed = disk.IsFailed && report.Role == pb.NodeRole_NODE_ROLE_STORAGE
		if identity.Disks = append(identity.Disks, registered); r.hasFourthVersion {
			registered.MountPosition = disk.MountPosition
		}
	}
	return identity
}

// CheckNameTakeover refuses a process without data that has the name of a storage node at another address. Disks are bound to
// their address, so the takeover would unregister them without the removal check of a decommission. A process with data passes,
// because a recovery may have lost its registration. A refused process stays refused after the decommission: it would
// otherwise unregister the address before the volume planner has observed the state DECOMMISSIONED.
func (r *Registry) CheckNameTakeover(report *pb.NodeReport) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	holder := r.byName[report.Name]
	hasData := func(disk *pb.DiskReport) bool { return disk.StoredBytes > 0 || disk.ArchiveBytes > 0 }
	if holder == nil || holder.report.Role != pb.NodeRole_NODE_ROLE_STORAGE || holder.report.Address == report.Address ||
		holder.isDisposable() && holder.refusedBootID != report.BootId || slices.ContainsFunc(report.Disks, hasData) {
		return nil
	}
	holder.refusedBootID = report.BootId
	return object.NewError(object.Conflict,
		"node %q at %s cannot register: the name belongs to the storage node at %s; restart this node under a new name",
		report.Name, report.Address, holder.report.Address)
}

// AdmitHeartbeat refuses a process whose name or address belongs to another that may be alive.
func (r *Registry) AdmitHeartbeat(heartbeat *pb.Heartbeat) (Admission, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	report, now := heartbeat.Node, r.clock.GetMonotonic()
	current, displaced := r.byName[report.Name], r.byAddress[report.Address]
	for _, holder := range []*node{current, displaced} {
		if holder != nil && holder.report.BootId != report.BootId && now-holder.receivedAt < holder.getTakeoverSilence(report) {
			if holder == displaced && holder.conflictingBootID != report.BootId {
				holder.conflictingBootID, holder.hasBootConflict = report.BootId, true
			}
			return Admission{}, object.NewError(object.Conflict,
				"node %q at %s cannot register: node %q at %s has been silent for only %v; names and addresses must be unique",
				report.Name, report.Address, holder.report.Name, holder.report.Address, (now - holder.receivedAt).Round(time.Millisecond))
		}
	}
	var result Admission
	if displaced != nil && displaced != current {
		result.displacedName = displaced.report.Name
		delete(r.byName, result.displacedName)
	}
	if current == nil {
		current = &node{report: report}
	}
	result.IsLatest = current.report.BootId != report.BootId || heartbeat.Sequence > current.sequence
	if result.IsLatest {
		delete(r.byAddress, current.report.Address)
		current.report, current.hasReported, current.hasBootConflict, current.receivedAt = report, true, false, now
		current.sequence, current.configVersion, current.lostTime = heartbeat.Sequence, heartbeat.ConfigVersion, r.meter.GetLostTime()
		r.indexNode(current)
		if identity := r.getIdentity(report); !identity.EqualVT(current.registration) {
			result.changedIdentity = identity
		}
	}
	result.State = current.state
	return result, nil
}

// mayChangeStorageSet reports whether the registration of report can change the result of MakeStorageSet.
func (r *Registry) mayChangeStorageSet(report *pb.NodeReport) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	current := r.byName[report.Name]
	if current != nil && current.registration.GetRole() == report.Role && current.registration.GetAddress() == report.Address &&
		current.registration.GetFailureDomain() == report.FailureDomain &&
		!witness.HasLostAllDisks(current.registration.GetDisks(), witness.ListDiskIDs(report.Disks)) {
		return false
	}
	return report.Role == pb.NodeRole_NODE_ROLE_STORAGE || slices.ContainsFunc([]*node{current, r.byAddress[report.Address]},
		func(holder *node) bool { return holder != nil && holder.report.Role == pb.NodeRole_NODE_ROLE_STORAGE })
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

// isDisposable reports whether the node holds no data.
func (n *node) isDisposable() bool {
	return n.report.Role == pb.NodeRole_NODE_ROLE_GATEWAY || n.state == pb.NodeState_NODE_STATE_DECOMMISSIONED
}

func (r *Registry) setRegistration(identity *pb.NodeReport) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if current := r.byName[identity.Name]; current != nil {
		current.registration = identity
	}
}

// ListRegisteredDisks returns the disks that may still hold data of the node at address. The result is read-only.
func (r *Registry) ListRegisteredDisks(address string) []*pb.DiskReport {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if current := r.byAddress[address]; current != nil && !current.isDisposable() {
		return current.registration.GetDisks()
	}
	return nil
}

// hasPredecessor reports whether the name or the address of report belongs to a node of its role that may still hold data.
func (r *Registry) hasPredecessor(report *pb.NodeReport) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc([]*node{r.byName[report.Name], r.byAddress[report.Address]}, func(holder *node) bool {
		return holder != nil && holder.report.Role == report.Role && !holder.isDisposable()
	})
}

func (r *Registry) setStates(records []*pb.NodeRecord) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, record := range records {
		if current := r.byName[record.Report.Name]; current != nil {
			current.state, current.drainingDiskIDs = record.State, record.DrainingDiskIds
		}
	}
}

// deleteNode lets a node that still sends heartbeats register anew.
func (r *Registry) deleteNode(name string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if current := r.byName[name]; current != nil {
		delete(r.byName, name)
		delete(r.byAddress, current.report.Address)
	}
}

// ListExpiredNames returns the nodes without data that have been silent for longer than silence.
func (r *Registry) ListExpiredNames(silence time.Duration) (names []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := r.clock.GetMonotonic()
	for name, current := range r.byName {
		if current.isDisposable() && now-current.receivedAt > silence {
			names = append(names, name)
		}
	}
	return names
}

// ListNodes returns new statuses, in name order, of the nodes with the given roles or of all nodes.
func (r *Registry) ListNodes(roles ...pb.NodeRole) (statuses []*pb.NodeStatus) {
	r.mutex.Lock()
	now, lostTime := r.clock.GetMonotonic(), r.meter.GetLostTime()
	for _, current := range r.byName {
		if len(roles) == 0 || slices.Contains(roles, current.report.Role) {
			status := current.makeStatus(now, lostTime)
			if exclusions := r.exclusions[current.report.Name]; len(exclusions) > 0 && exclusions[0].BootId == current.report.BootId {
				status.Exclusions = exclusions
			}
			statuses = append(statuses, status)
		}
	}
	r.mutex.Unlock()
	slices.SortFunc(statuses, func(left, right *pb.NodeStatus) int { return cmp.Compare(left.Report.Name, right.Report.Name) })
	return statuses
}

// GetNode returns a new status of the named node, or fails with object.NotFound.
func (r *Registry) GetNode(name string) (*pb.NodeStatus, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if current := r.byName[name]; current != nil {
		return current.makeStatus(r.clock.GetMonotonic(), r.meter.GetLostTime()), nil
	}
	return nil, object.NewError(object.NotFound, "no node is named %q", name)
}

// makeStatus does not count the time in which the controller itself was starved or paused against the node.
func (n *node) makeStatus(now, lostTime time.Duration) *pb.NodeStatus {
	silence, controllerLostTime := now-n.receivedAt, lostTime-n.lostTime
	timeout := min(starvation.ExtendTimeout(LivenessTimeout, clock.ConvertMicroseconds(n.report.SchedulingDelayUs)), maxLivenessTimeout)
	isLive := silence-controllerLostTime < timeout && !n.hasBootConflict
	if !isLive && !n.hasReported && !n.hasBootConflict {
		silence += n.inheritedSilence
	}
	return &pb.NodeStatus{
		Report: n.report, State: n.state, HasReported: n.hasReported, DrainingDiskIds: n.drainingDiskIDs, IsLive: isLive,
		SilenceUs: silence.Microseconds(), ControllerLostUs: controllerLostTime.Microseconds(),
	}
}

// isConfigDistributed reports whether every node with a heartbeat within maxSilence has at least this version.
func (r *Registry) isConfigDistributed(version uint64, maxSilence time.Duration) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := r.clock.GetMonotonic()
	for _, current := range r.byName {
		if current.configVersion < version && now-current.receivedAt < maxSilence {
			return false
		}
	}
	return true
}

func (r *Registry) setExclusions(byName map[string][]*pb.Exclusion) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.exclusions = byName
}
