package term

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
	"github.com/rangestore/rangestore/internal/wakeup"
)

// MinReadInterval caps the linearizable reads of the system range at 200 a second, however many
// nodes send heartbeats.
const MinReadInterval = 5 * time.Millisecond

// maxAccessChangeCount exceeds the changes that tenants can make between two heartbeats of a node, which would otherwise evict
// the cached keys of all tenants.
const maxAccessChangeCount = 8192

// State is an immutable result of a linearizable read.
type State struct {
	Sample   *pb.TimeSample
	Recovery *pb.ClusterRecovery
	// Config is nil until the cluster is initialized.
	Config *pb.ClusterConfig
	// AccessChanges are those of the last versions of Config.
	AccessChanges []*pb.AccessChange
	// NodeRecords is set only for ConfirmNodeRecords, whose caller may modify it, and only until the cluster has a witness set.
	NodeRecords []*pb.NodeRecord
	Fences      []*pb.Mark
	// WitnessSet is nil until the cluster has one.
	WitnessSet *pb.WitnessSet
	// LinkChangeCount is that of pb.SystemState.
	LinkChangeCount uint64
	GrowthSamples   []*pb.GrowthSample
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

// ConfirmState returns the state of an initialized cluster, as of a moment during the call at
// which this term was the current one.
func (t *Term) ConfirmState(ctx context.Context) (*State, error) {
	if err := t.WaitForEvent(ctx, t.sampled); err != nil {
		return nil, err
	}
	round := t.requestReadRound()
	if err := t.WaitForEvent(ctx, round.done); err != nil {
		return nil, err
	}
	confirmed := t.confirmed.Load()
	if round.err == nil && confirmed.Config == nil {
		return nil, object.NewError(object.InvalidRequest, "the cluster is not initialized: run `rangestore init`")
	}
	return confirmed, round.err
}

// requestReadRound returns a round that has not begun.
func (t *Term) requestReadRound() *readRound {
	t.reads.mutex.Lock()
	defer t.reads.mutex.Unlock()
	if t.reads.next == nil {
		t.reads.next = &readRound{done: make(chan struct{})}
		wakeup.NotifyWaiter(t.reads.requested)
	}
	return t.reads.next
}

// RunReadRounds serves ConfirmState until the term ends.
func (t *Term) RunReadRounds() {
	for t.WaitForEvent(t.ctx, t.reads.requested) == nil {
		startedAt := time.Now()
		t.reads.mutex.Lock()
		round := t.reads.next
		t.reads.next = nil
		t.reads.mutex.Unlock()
		round.err = t.ReadView(t.LoadState)
		close(round.done)
		time.Sleep(MinReadInterval - time.Since(startedAt))
	}
}

// LoadState sets the result of GetState. It fails if a later term has begun.
func (t *Term) LoadState(view statemachine.View) error {
	state, err := systemstate.ReadState(view)
	if err != nil {
		return err
	}
	if state.ControllerId != t.id {
		return fmt.Errorf("controller %s has begun a later term", FormatID(state.ControllerId))
	}
	next := &State{Sample: state.Sample, Recovery: state.Recovery, WitnessSet: state.WitnessSet, LinkChangeCount: state.LinkChangeCount,
		GrowthSamples: state.GrowthSamples, Fences: state.Fences}
	if previous := t.confirmed.Load(); previous != nil {
		next.Config, next.AccessChanges = previous.Config, previous.AccessChanges
	}
	if state.ConfigVersion != next.Config.GetVersion() {
		next.Config = &pb.ClusterConfig{Version: state.ConfigVersion, Settings: state.Settings, RootKeyId: state.RootKeyId,
			ClusterVersion: state.ClusterVersion, WrappedClusterKey: state.WrappedClusterKey, RewrapControllerId: state.RewrapControllerId, Sites: state.Sites}
		if state.ClusterVersion < clusterversion.Version5 {
			next.Config.AccessKeys, err = systemstate.ReadAccessKeys(view)
		} else {
			var stored []*pb.AccessChange
			stored, err = systemstate.ReadAccessChanges(view, state.ConfigVersion)
			next.AccessChanges = appendAccessChanges(next.AccessChanges, stored)
		}
		if err != nil {
			return err
		}
		if err := t.decryptKeys(next.Config.AccessKeys...); err != nil {
			return err
		}
	}
	if t.needsRecords.Load() && state.WitnessSet == nil {
		if next.NodeRecords, err = systemstate.ReadNodes(view); err != nil {
			return err
		}
	}
	t.confirmed.Store(next)
	return nil
}

// appendAccessChanges returns the last maxAccessChangeCount of known and stored, which ascend. It modifies neither.
func appendAccessChanges(known, stored []*pb.AccessChange) []*pb.AccessChange {
	for len(known) > 0 && len(stored) > 0 && known[len(known)-1].ConfigVersion >= stored[0].ConfigVersion {
		known = known[:len(known)-1]
	}
	return slices.Concat(known[max(0, len(known)+len(stored)-maxAccessChangeCount):], stored)
}

// GetSettings returns nil until the cluster is initialized.
func (t *Term) GetSettings() *pb.Settings { return t.confirmed.Load().Config.GetSettings() }

// GetClusterVersion returns the version at the last linearizable read.
func (t *Term) GetClusterVersion() clusterversion.Version {
	return t.confirmed.Load().Config.GetClusterVersion()
}

// IsSampled reports whether MarkSampled has been called.
func (t *Term) IsSampled() bool {
	select {
	case <-t.sampled:
		return true
	default:
		return false
	}
}

// GetState returns the result of the last linearizable read. It is nil before LoadState.
func (t *Term) GetState() *State { return t.confirmed.Load() }

// ConfirmNodeRecords is ConfirmState with State.NodeRecords. Calls must not overlap.
func (t *Term) ConfirmNodeRecords(ctx context.Context) (*State, error) {
	t.needsRecords.Store(true)
	defer t.needsRecords.Store(false)
	return t.ConfirmState(ctx)
}

// MarkSampled is called once, when the term has committed its first time sample.
func (t *Term) MarkSampled() { close(t.sampled) }

// WaitUntilSampled waits for MarkSampled. It fails if ctx or the term ends.
func (t *Term) WaitUntilSampled(ctx context.Context) error { return t.WaitForEvent(ctx, t.sampled) }
