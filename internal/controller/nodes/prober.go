package nodes

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/starvation"
)

const (
	// probeInterval is the time between two calls to a storage node that answers.
	probeInterval = 2 * time.Second
	// ProbeTimeout is how long a storage node that sends heartbeats may leave all probes unanswered. It grows like
	// LivenessTimeout for a starved node, and excludes the time in which the controller is starved.
	ProbeTimeout    = 2 * LivenessTimeout
	maxProbeTimeout = 2 * maxLivenessTimeout
)

// probeHistory describes the calls to one boot of a storage node, since it last became live. Times are monotonic.
type probeHistory struct {
	// nextCallAt is when the next call is due, whether or not the last one has returned.
	nextCallAt time.Duration
	// hasAnswered is set by the first answer. answeredAt is the start of the last call that was answered.
	hasAnswered bool
	answeredAt  time.Duration
	// isUnanswered is set from the start of a call until any call is answered. unansweredSince is that start, and
	// lostTime the meter's lost time then.
	isUnanswered              bool
	unansweredSince, lostTime time.Duration
	// failure is the error of the last call.
	failure error
}

// getReachability is nil-safe. schedulingDelay is that of the node.
func (h *probeHistory) getReachability(now, lostTime, schedulingDelay time.Duration) *pb.Reachability {
	if h == nil {
		return &pb.Reachability{}
	}
	timeout := min(starvation.ExtendTimeout(ProbeTimeout, schedulingDelay), maxProbeTimeout)
	if waited := now - h.unansweredSince; h.isUnanswered && waited-(lostTime-h.lostTime) >= timeout {
		cause := fmt.Sprintf("it has answered no call for %v", waited.Truncate(time.Second))
		if h.failure != nil {
			cause += ": " + h.failure.Error()
		}
		return &pb.Reachability{State: pb.Reachability_STATE_UNREACHABLE, Cause: cause}
	}
	if !h.hasAnswered {
		return &pb.Reachability{}
	}
	return &pb.Reachability{State: pb.Reachability_STATE_REACHABLE, AnswerAgeUs: (now - h.answeredAt).Microseconds()}
}

// Prober calls the storage nodes, because a heartbeat does not prove that its sender accepts connections. Heartbeats
// start the calls, at most one each, so it needs no pass over all nodes.
type Prober struct {
	term  Term
	nodes *Registry
	call  func(ctx context.Context, address string) (bootID uint64, err error)
}

// NewProber returns the Prober of one term. call returns the boot ID of the process at an address.
func NewProber(term Term, nodes *Registry, call func(ctx context.Context, address string) (uint64, error)) *Prober {
	return &Prober{term: term, nodes: nodes, call: call}
}

// ProbeIfDue takes the report of an accepted heartbeat. It never blocks.
func (p *Prober) ProbeIfDue(report *pb.NodeReport) {
	if report.Role != pb.NodeRole_NODE_ROLE_STORAGE {
		return
	}
	if finish := p.nodes.beginProbe(report); finish != nil {
		p.term.StartTask(func() { finish(p.callNode(report)) })
	}
}

func (p *Prober) callNode(report *pb.NodeReport) error {
	ctx, cancel := context.WithTimeout(p.term.GetContext(), maxProbeTimeout)
	defer cancel()
	bootID, err := p.call(ctx, report.Address)
	omitsBootID := bootID == 0 && report.MaxClusterVersion < clusterversion.Version5
	if err == nil && bootID != report.BootId && !omitsBootID {
		return fmt.Errorf("another process answers at %s", report.Address)
	}
	return err
}

// RequestProbes has each storage node called again after its next heartbeat.
func (r *Registry) RequestProbes() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := r.clock.GetMonotonic()
	for _, current := range r.byName {
		if current.probes != nil {
			current.probes.nextCallAt = now
		}
	}
}

// beginProbe returns the function that records the outcome of a call to the sender of report, or nil if none is due.
func (r *Registry) beginProbe(report *pb.NodeReport) (finish func(error)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	current, now := r.byName[report.Name], r.clock.GetMonotonic()
	if current == nil || current.report.BootId != report.BootId {
		return nil
	}
	if current.probes == nil {
		current.probes = &probeHistory{nextCallAt: now, answeredAt: now}
	}
	history := current.probes
	if now < history.nextCallAt {
		return nil
	}
	history.nextCallAt = now + probeInterval
	if !history.isUnanswered {
		history.isUnanswered, history.unansweredSince, history.lostTime = true, now, r.meter.GetLostTime()
	}
	return func(err error) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		history.failure = err
		if err != nil {
			history.nextCallAt = now
			return
		}
		history.hasAnswered, history.answeredAt, history.isUnanswered = true, max(history.answeredAt, now), false
	}
}

// IsUnreachable reports whether node sends heartbeats, but answers no call.
func IsUnreachable(node *pb.NodeStatus) bool {
	return node.Reachability.GetState() == pb.Reachability_STATE_UNREACHABLE
}

// HasCurrentEvidence reports whether the live node has sent a heartbeat within maxAge and, if it is a storage node,
// has answered a call that began within maxAge or is known to be unreachable. Each of its disks must have finished the operations
// that began before that time, or be known to hang.
func HasCurrentEvidence(node *pb.NodeStatus, maxAge time.Duration) bool {
	if !node.HasReported || clock.ConvertMicroseconds(node.SilenceUs) >= maxAge {
		return false
	}
	if node.Report.Role != pb.NodeRole_NODE_ROLE_STORAGE || IsUnreachable(node) {
		return true
	}
	mayHang := func(disk *pb.DiskReport) bool {
		return clock.ConvertMicroseconds(node.SilenceUs+disk.Syncs.GetRunningUs()) >= maxAge && !object.IsDiskStalled(disk)
	}
	return node.Reachability.GetState() == pb.Reachability_STATE_REACHABLE && !slices.ContainsFunc(node.Report.Disks, mayHang) &&
		clock.ConvertMicroseconds(node.Reachability.AnswerAgeUs) < maxAge
}
