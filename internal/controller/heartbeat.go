package controller

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
	"github.com/rangestore/rangestore/internal/wakeup"
)

// minReadInterval caps the linearizable reads of the system range at 200 a second, however many
// nodes send heartbeats.
const minReadInterval = 5 * time.Millisecond

// confirmedState is an immutable result of a linearizable read.
type confirmedState struct {
	sample   *pb.TimeSample
	recovery *pb.ClusterRecovery
	// config is nil until the cluster is initialized.
	config *pb.ClusterConfig
	// nodeRecords is set only for runWithNodeRecords, and is its to modify.
	nodeRecords []*pb.NodeRecord
	// fences is set with nodeRecords.
	fences []*pb.Mark
}

// readRounds lets all requests that arrive before a read begins share it.
type readRounds struct {
	mutex     sync.Mutex
	next      *readRound
	requested chan struct{}
}

type readRound struct {
	done chan struct{}
	err  error
}

// confirmState returns the state of an initialized cluster, as of a moment during the call at
// which this term was the current one.
func (t *term) confirmState(ctx context.Context) (*confirmedState, error) {
	if err := t.waitForEvent(ctx, t.sampled); err != nil {
		return nil, err
	}
	t.reads.mutex.Lock()
	if t.reads.next == nil {
		t.reads.next = &readRound{done: make(chan struct{})}
		wakeup.NotifyWaiter(t.reads.requested)
	}
	round := t.reads.next
	t.reads.mutex.Unlock()
	if err := t.waitForEvent(ctx, round.done); err != nil {
		return nil, err
	}
	confirmed := t.confirmed.Load()
	if round.err == nil && confirmed.config == nil {
		return nil, object.NewError(object.InvalidRequest, "the cluster is not initialized: run `rangestore init`")
	}
	return confirmed, round.err
}

func (t *term) runReadRounds() {
	for t.waitForEvent(t.ctx, t.reads.requested) == nil {
		startedAt := time.Now()
		t.reads.mutex.Lock()
		round := t.reads.next
		t.reads.next = nil
		t.reads.mutex.Unlock()
		round.err = t.readView(t.loadConfirmedState)
		close(round.done)
		time.Sleep(minReadInterval - time.Since(startedAt))
	}
}

func (t *term) loadConfirmedState(view statemachine.View) error {
	state, err := systemstate.ReadState(view)
	if err != nil {
		return err
	}
	if state.ControllerId != t.id {
		return fmt.Errorf("controller %s has begun a later term", formatID(state.ControllerId))
	}
	next := &confirmedState{sample: state.Sample, recovery: state.Recovery}
	if previous := t.confirmed.Load(); previous != nil {
		next.config = previous.config
	}
	if state.ConfigVersion != next.config.GetVersion() {
		next.config = &pb.ClusterConfig{Version: state.ConfigVersion, Settings: state.Settings, RootKeyId: state.RootKeyId,
			ClusterVersion: state.ClusterVersion, WrappedClusterKey: state.WrappedClusterKey, RewrapControllerId: state.RewrapControllerId}
		if next.config.AccessKeys, err = systemstate.ReadAccessKeys(view); err != nil {
			return err
		}
		if err := t.openAccessKeys(next.config.AccessKeys...); err != nil {
			return err
		}
	}
	if t.lease.needsRecords.Load() {
		next.fences = state.Fences
		if next.nodeRecords, err = systemstate.ReadNodes(view); err != nil {
			return err
		}
	}
	t.confirmed.Store(next)
	return nil
}

func (t *term) handleHeartbeat(ctx context.Context, heartbeat *pb.Heartbeat) (*pb.HeartbeatResponse, error) {
	receivedAt := t.clock.GetMonotonic()
	switch report := heartbeat.GetNode(); {
	case heartbeat.GetClusterId() == 0:
		return &pb.HeartbeatResponse{ClusterId: t.clusterID, RegisteredDisks: t.nodes.listRegisteredDisks(report.GetAddress())}, nil
	case heartbeat.ClusterId != t.clusterID:
		return nil, object.NewError(object.InvalidRequest, "node %q belongs to cluster %s, but the controller to cluster %s",
			report.GetName(), formatID(heartbeat.ClusterId), formatID(t.clusterID))
	case report.GetName() == "":
		return nil, object.NewError(object.InvalidArgument, "the node at address %q has no name", report.GetAddress())
	}
	if err := t.checkNewWitness(ctx, heartbeat.Node); err != nil {
		return nil, err
	}
	if err := t.nodes.checkNameTakeover(heartbeat.Node); err != nil {
		return nil, err
	}
	var admission admission
	needsRepeat := false
	if err := t.guardRegistration(ctx, heartbeat.Node, func() (err error) {
		if admission, err = t.nodes.admitHeartbeat(heartbeat); err != nil {
			return err
		}
		if admission.isLatest {
			t.directory.mergeReports(heartbeat.ChangedRanges, heartbeat.Node.StoreId)
			needsRepeat = t.recordClockReport(heartbeat)
		}
		return t.storeRegistration(admission)
	}); err != nil {
		return nil, err
	}
	if needsRepeat {
		return &pb.HeartbeatResponse{ClusterId: t.clusterID, ControllerId: t.id}, nil
	}
	if heartbeat.ConfigVersion < t.confirmed.Load().recovery.GetSystemEpoch() {
		if err := t.restoreClusterVersion(heartbeat.ClusterVersion); err != nil {
			return nil, err
		}
	}
	confirmed, err := t.confirmState(ctx)
	if err != nil {
		return nil, err
	}
	if err := t.checkTimeReconciled(); err != nil && heartbeat.Node.Role != pb.NodeRole_NODE_ROLE_METADATA {
		return nil, err
	}
	if err := t.checkContinuity(); err != nil {
		return nil, err
	}
	response := &pb.HeartbeatResponse{
		ClusterId: t.clusterID, ControllerId: t.id, State: admission.state,
		Sample: confirmed.sample, SampleAgeUs: t.getTime(confirmed.sample).ElapsedUs, TierLease: t.shareTierLease(),
		IsTimeUnreconciled: t.isTimeUnreconciled,
	}
	if published := t.contacts.Load(); heartbeat.ContactsDigest != published.digest || heartbeat.ConfigVersion == 0 {
		response.Contacts = published.contacts
	}
	response.NewerRanges = t.directory.listNewerDescriptors(heartbeat.ChangedRanges)
	if heartbeat.ConfigVersion != confirmed.config.Version {
		response.Config = confirmed.config
		if config := confirmed.config; heartbeat.Node.MaxClusterVersion < config.ClusterVersion {
			// An older release exits at this version, but serves until then, and ignores the newer restrictions of a key.
			response.Config = &pb.ClusterConfig{Version: config.Version, ClusterVersion: config.ClusterVersion, Settings: config.Settings}
		}
	}
	t.addExclusions(response, heartbeat.Node, receivedAt)
	return response, nil
}

// guardRegistration calls register, through changeStorageSet if report can add, move, displace or erase a storage node.
func (t *term) guardRegistration(ctx context.Context, report *pb.NodeReport, register func() error) error {
	if !t.nodes.mayChangeStorageSet(report) {
		return register()
	}
	return t.changeStorageSet(ctx, func(records []*pb.NodeRecord) []*pb.NodeRecord {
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

func (t *term) storeRegistration(admission admission) error {
	if admission.displacedName != "" || admission.changedIdentity != nil {
		t.nodes.registrationMutex.RLock()
		defer t.nodes.registrationMutex.RUnlock()
	}
	if admission.displacedName != "" {
		if err := t.removeNode(admission.displacedName); err != nil {
			return err
		}
	}
	identity := admission.changedIdentity
	if identity == nil {
		return nil
	}
	if _, err := t.proposeCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_RegisterNode{RegisterNode: identity}}); err != nil {
		return err
	}
	t.nodes.setRegistration(identity)
	t.logger.Info("node registered", "name", identity.Name, "address", identity.Address,
		"boot_id", formatID(identity.BootId), "store_id", formatID(identity.StoreId), "disk_count", len(identity.Disks))
	return nil
}
