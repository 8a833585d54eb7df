package nodes

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/membership"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/starvation"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

const (
	// LivenessTimeout is the silence after which a node is not live. It grows up to maxLivenessTimeout for a starved node.
	LivenessTimeout    = 6 * membership.HeartbeatInterval
	maxLivenessTimeout = 5 * LivenessTimeout
	// restartSilence is the silence after which another process may take over a node's address.
	restartSilence = 2 * membership.HeartbeatInterval
	// RenameSilence is the silence after which a process at another address may take over the name
	// of a metadata node. It is long because that abandons the data of a node that is only paused.
	RenameSilence = time.Minute
	// NodeExpiry is the silence after which a gateway or a decommissioned node leaves the list.
	NodeExpiry = time.Hour
)

// Registry holds the registered nodes and their last heartbeats. No two have one name or address.
// A gateway has no address, and is absent from byAddress.
type Registry struct {
	clock             clock.Clock
	meter             *starvation.Meter
	getClusterVersion func() clusterversion.Version

	mutex     sync.Mutex
	byName    map[string]*node
	byAddress map[string]*node
	// exclusions is immutable, and keyed by node name.
	exclusions map[string][]*pb.Exclusion
	// tombstones are the nodes that are no longer listed, in ID order. Only their registrations and states are set.
	tombstones []*node
}

type node struct {
	// report is immutable. It is the registration until hasReported.
	report *pb.NodeReport
	// registration is what the system range holds.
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
	// probes is nil until the first probe of a storage node.
	probes *probeHistory
}

// admission is the result of an accepted heartbeat.
type admission struct {
	state pb.NodeState
	// isLatest is false for a duplicate, and for a heartbeat that a later one has overtaken.
	isLatest bool
}

// NewRegistry returns a Registry without nodes.
func NewRegistry(local clock.Clock, meter *starvation.Meter, getClusterVersion func() clusterversion.Version) *Registry {
	return &Registry{clock: local, meter: meter, getClusterVersion: getClusterVersion}
}

// LoadRecords replaces the registrations and states by those of view. It keeps the heartbeats of the unchanged nodes.
func (r *Registry) LoadRecords(view statemachine.View) error {
	records, err := systemstate.ReadNodes(view)
	if err != nil {
		return err
	}
	tombstones, err := systemstate.ReadNodeTombstones(view)
	if err == nil {
		r.setRecords(records, tombstones)
	}
	return err
}

func (r *Registry) setRecords(records, tombstones []*pb.NodeRecord) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	former := r.byName
	r.byName, r.byAddress, r.tombstones = make(map[string]*node), make(map[string]*node), nil
	for _, record := range records {
		r.indexRecord(record, former[record.Report.Name])
	}
	for _, record := range tombstones {
		r.tombstones = append(r.tombstones, &node{registration: record.Report, state: record.State})
	}
}

// indexRecord lists record, with the heartbeats of current if that is the same node. The caller holds the mutex.
func (r *Registry) indexRecord(record *pb.NodeRecord, current *node) {
	stored := record.Report
	if current == nil || current.registration.Address != stored.Address ||
		systemstate.GetNodeID(current.registration) != systemstate.GetNodeID(stored) {
		current = &node{report: stored, receivedAt: r.clock.GetMonotonic(), lostTime: r.meter.GetLostTime()}
	}
	current.registration, current.state, current.drainingDiskIDs = stored, record.State, record.DrainingDiskIds
	r.byName[stored.Name] = current
	if stored.Address != "" {
		r.byAddress[stored.Address] = current
	}
}

// addRecord lists a new node that replaces no other.
func (r *Registry) addRecord(record *pb.NodeRecord) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.indexRecord(record, nil)
}

// findClaim is planClaim under the mutex.
func (r *Registry) findClaim(report *pb.NodeReport) (claim, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.planClaim(report)
}

// acceptHeartbeat records the heartbeat of a node that is listed with its name and address, and takes ownership of its
// report. It returns the claim to store, if the registration has changed.
func (r *Registry) acceptHeartbeat(heartbeat *pb.Heartbeat) (_ admission, unstored *claim, _ error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	report := heartbeat.Node
	planned, err := r.planClaim(report)
	if err != nil {
		return admission{}, nil, err
	}
	if !planned.isInPlace {
		return admission{}, nil, makeClaimChangedError(report)
	}
	current, now, lostTime := r.byName[report.Name], r.clock.GetMonotonic(), r.meter.GetLostTime()
	isNewBoot := !current.hasReported || current.report.BootId != report.BootId
	if !isNewBoot && heartbeat.Sequence <= current.sequence {
		return admission{state: current.state}, nil, nil
	}
	if isNewBoot || current.hasTimedOut(now, lostTime) {
		current.probes = nil
	}
	for index, disk := range report.Disks {
		disk.DiskId = planned.registration.Disks[index].DiskId
	}
	current.report, current.hasReported, current.hasBootConflict = report, true, false
	current.receivedAt, current.lostTime = now, lostTime
	current.sequence, current.configVersion = heartbeat.Sequence, heartbeat.ConfigVersion
	if !planned.registration.EqualVT(current.registration) {
		unstored = &planned
	}
	return admission{state: current.state, isLatest: true}, unstored, nil
}

func makeClaimChangedError(report *pb.NodeReport) error {
	return object.NewError(object.ServiceUnavailable, "the node records have changed during the registration of %q", report.Name)
}

// isRegistered reports whether registration is the stored one of a listed node.
func (r *Registry) isRegistered(registration *pb.NodeReport) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	current := r.byName[registration.Name]
	return current != nil && current.registration.EqualVT(registration)
}

// setRegistration takes the result of a claim in place.
func (r *Registry) setRegistration(registration *pb.NodeReport) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.byName[registration.Name].registration = registration
}

// hasStorageNode reports whether a storage node that may hold data is listed at address.
func (r *Registry) hasStorageNode(address string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	holder := r.byAddress[address]
	return holder != nil && holder.report.Role == pb.NodeRole_NODE_ROLE_STORAGE && !holder.isDisposable()
}

// GetTombstone returns the registration and the state of the node with this ID, or nil if it has no tombstone.
func (r *Registry) GetTombstone(id uint64) *pb.NodeRecord {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, tombstone := range r.tombstones {
		if systemstate.GetNodeID(tombstone.registration) == id {
			return &pb.NodeRecord{Report: tombstone.registration, State: tombstone.state}
		}
	}
	return nil
}

// isDisposable reports whether the node holds no data.
func (n *node) isDisposable() bool {
	return n.report.Role == pb.NodeRole_NODE_ROLE_GATEWAY || n.state == pb.NodeState_NODE_STATE_DECOMMISSIONED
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

// listExpiredNames returns the nodes without data that have been silent for longer than NodeExpiry.
func (r *Registry) listExpiredNames() (names []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := r.clock.GetMonotonic()
	for name, current := range r.byName {
		if current.isDisposable() && now-current.receivedAt > NodeExpiry {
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
			status := r.makeStatus(current, now, lostTime)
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
		return r.makeStatus(current, r.clock.GetMonotonic(), r.meter.GetLostTime()), nil
	}
	return nil, object.NewError(object.NotFound, "no node is named %q", name)
}

// hasTimedOut does not count the time in which the controller itself was starved or paused against the node.
func (n *node) hasTimedOut(now, lostTime time.Duration) bool {
	timeout := min(starvation.ExtendTimeout(LivenessTimeout, n.getSchedulingDelay()), maxLivenessTimeout)
	return now-n.receivedAt-(lostTime-n.lostTime) >= timeout
}

func (n *node) getSchedulingDelay() time.Duration {
	return clock.ConvertMicroseconds(n.report.SchedulingDelayUs)
}

func (r *Registry) makeStatus(n *node, now, lostTime time.Duration) *pb.NodeStatus {
	silence, isLive := now-n.receivedAt, !n.hasTimedOut(now, lostTime) && !n.hasBootConflict
	if !isLive && !n.hasReported && !n.hasBootConflict {
		silence += n.inheritedSilence
	}
	status := &pb.NodeStatus{
		Report: n.report, State: n.state, HasReported: n.hasReported, DrainingDiskIds: n.drainingDiskIDs, IsLive: isLive,
		SilenceUs: silence.Microseconds(), ControllerLostUs: (lostTime - n.lostTime).Microseconds(),
	}
	if r.hasNodeIDs() {
		status.NodeId = systemstate.GetNodeID(n.registration)
	}
	if isLive && n.hasReported && n.report.Role == pb.NodeRole_NODE_ROLE_STORAGE {
		status.Reachability = n.probes.getReachability(now, lostTime, n.getSchedulingDelay())
	}
	return status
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

// FindAwaitedNode returns the name of a node that has neither reported in this term nor timed out, or "".
func (r *Registry) FindAwaitedNode(role pb.NodeRole) string {
	for _, node := range r.ListNodes(role) {
		if node.IsLive && !node.HasReported {
			return node.Report.Name
		}
	}
	return ""
}
