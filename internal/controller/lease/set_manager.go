package lease

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

const (
	// A check ranks all storage nodes, so each nodesPerInterval of them add another setCheckInterval.
	setCheckInterval = 100 * time.Millisecond
	nodesPerInterval = 100
	setRetryInterval = 500 * time.Millisecond
	// copyTimeout allows for the marks of all ranges.
	copyTimeout = 20 * time.Second
	// minTolerantMemberCount is the size of the smallest set that keeps a majority when one member fails.
	minTolerantMemberCount = 3
)

var errChangeInProgress = errors.New("the change is in progress")

// SetManagerOptions holds the dependencies of a SetManager.
type SetManagerOptions struct {
	Term    Term
	Renewer *Renewer
	Logger  *slog.Logger
	// ExchangeState calls witness.ExchangeState. If it is nil, the controller creates no witness set.
	ExchangeState          func(context.Context, string, *pb.WitnessExchange) (*pb.WitnessState, error)
	ListStorageNodes       func() []*pb.NodeStatus
	ListDestroyedWitnesses func() witness.Destroyed
}

// SetManager changes the witness set whenever witness.SelectMembers differs from it.
type SetManager struct {
	SetManagerOptions
	// failure is that of the last attempt, or nil.
	failure atomic.Pointer[error]
}

// NewSetManager returns the SetManager of one term.
func NewSetManager(options SetManagerOptions) *SetManager {
	return &SetManager{SetManagerOptions: options}
}

// Run returns when the term ends.
func (m *SetManager) Run() {
	for interval := time.Duration(0); m.Term.SleepFor(interval); {
		nodes := m.ListStorageNodes()
		if err := m.updateSet(m.Term.GetContext(), nodes); err == nil {
			interval = setCheckInterval * time.Duration(1+len(nodes)/nodesPerInterval)
			m.failure.Store(nil)
		} else if interval = setRetryInterval; m.failure.Swap(&err) == nil {
			m.Logger.Warn("the witness set cannot change yet", "error", err)
		}
	}
}

func (m *SetManager) isEnabled() bool {
	return m.ExchangeState != nil && m.Term.GetClusterVersion() >= clusterversion.Version5
}

// planChange returns the members that should succeed those of set, or nil.
func (m *SetManager) planChange(set *pb.WitnessSet, nodes []*pb.NodeStatus) []*pb.WitnessMember {
	if witness.IsChanging(set) {
		return set.NextMembers
	}
	next := witness.SelectMembers(set.GetMembers(), nodes, m.ListDestroyedWitnesses())
	if slices.EqualFunc(next, set.GetMembers(), (*pb.WitnessMember).EqualVT) {
		return nil
	}
	return next
}

// lacksWitnessState reports whether node should be a witness, but has not reported a witness ID.
func lacksWitnessState(node *pb.NodeStatus) bool {
	return node.IsLive && node.HasReported && node.Report.WitnessId == 0 && node.State == pb.NodeState_NODE_STATE_ACTIVE
}

func isCreatingWitnessState(node *pb.NodeStatus) bool {
	return lacksWitnessState(node) && !node.Report.IsWitnessUnavailable
}

func (m *SetManager) updateSet(ctx context.Context, nodes []*pb.NodeStatus) error {
	if !m.isEnabled() {
		return nil
	}
	r := m.Renewer
	set := r.GetWitnessSet()
	next := m.planChange(set, nodes)
	switch {
	case next == nil && witness.IsNewerSet(set, m.Term.GetState().WitnessSet):
		return r.commitSet(ctx, set, nil)
	case next == nil || slices.ContainsFunc(nodes, func(node *pb.NodeStatus) bool { return node.IsLive && !node.HasReported }):
		return nil
	case set == nil && len(next) < minTolerantMemberCount && slices.ContainsFunc(nodes, isCreatingWitnessState):
		// Until the first set, the lease counts all storage nodes, and so tolerates a failure that next would not.
		return nil
	case set == nil:
		// Only this lease tells an erased node from the one that it has replaced.
		if err := r.RequireTierLease(ctx); err != nil {
			return err
		}
		set = witness.ConvertStorageSet(MakeStorageSet(nodes))
	}
	changer := witness.Changer{SystemGeneration: r.getSystemGeneration(), Destroyed: m.ListDestroyedWitnesses(),
		Exchange: m.exchangeStates,
		Commit:   func(set *pb.WitnessSet, fences []*pb.Mark) error { return r.commitSet(ctx, set, fences) }}
	if err := changer.ChangeSet(set, next); err != nil {
		return err
	}
	set = r.GetWitnessSet()
	m.Logger.Info("the witness set has changed", "version", set.Version, "addresses", witness.NewQuorum(set).ListAllAddresses())
	return nil
}

func (m *SetManager) exchangeStates(quorum witness.Quorum, request *pb.WitnessExchange) map[string]*pb.WitnessState {
	timeout := leaseRoundTimeout
	if request.NeedsTable || len(request.State.GetMarks()) > 0 {
		timeout = copyTimeout
	}
	ctx, cancel := context.WithTimeout(m.Term.GetContext(), timeout)
	defer cancel()
	hasMajority := func(states map[string]*pb.WitnessState) bool {
		return quorum.IsMet(witness.RuleMajority, witness.CollectAnswers(states).HasMember)
	}
	return witness.CallWitnesses(ctx, quorum.ListAllAddresses(), hasMajority, witness.MinorityTimeout,
		func(ctx context.Context, address string) (*pb.WitnessState, error) {
			return m.ExchangeState(ctx, address, request)
		})
}

// CheckMembers fails while the set differs from the one that the storage nodes should have.
func (m *SetManager) CheckMembers() error {
	if !m.isEnabled() || m.planChange(m.Renewer.GetWitnessSet(), m.ListStorageNodes()) == nil {
		return nil
	}
	if failure := m.failure.Load(); failure != nil {
		return *failure
	}
	return errChangeInProgress
}

// CheckSet is CheckMembers, and also fails while a live storage node has no witness state that the set could name.
func (m *SetManager) CheckSet() error {
	if !m.isEnabled() {
		return nil
	}
	for _, node := range m.ListStorageNodes() {
		if lacksWitnessState(node) {
			return fmt.Errorf("%s has no witness state yet", node.Report.Name)
		}
	}
	return m.CheckMembers()
}

// IsWitness reports whether the node at address is a member of the set, or is about to be one.
func (m *SetManager) IsWitness(address string) bool {
	return slices.Contains(witness.NewQuorum(m.Renewer.GetWitnessSet()).ListAllAddresses(), address)
}
