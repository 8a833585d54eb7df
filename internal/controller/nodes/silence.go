package nodes

import (
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/pb"
)

// RecordSilences stores since when each dead storage node has been silent, so that the next term does not restart its repair delay.
// The node's next heartbeat replaces that registration.
func (r *Registrar) RecordSilences() error {
	if !r.term.IsSampled() {
		return nil
	}
	for _, name := range r.nodes.observeSilences(r.timeline.GetUptime()) {
		if err := r.recordSilence(name); err != nil {
			return err
		}
	}
	return nil
}

func (r *Registrar) recordSilence(name string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	registration := r.nodes.markSilent(name, r.timeline.GetUptime())
	if registration == nil {
		return nil
	}
	_, err := r.proposeRegistration(registration)
	return err
}

// observeSilences adopts the silences of earlier terms, and returns the nodes whose silence is not recorded.
func (r *Registry) observeSilences(uptimeUs int64) (names []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for name, current := range r.byName {
		if since := current.report.SilentSinceUptimeUs; since != 0 && !current.hasReported {
			current.inheritedSilence = max(0, clock.ConvertMicroseconds(uptimeUs-since)-r.getTermSilence(current))
		}
		if r.hasUnrecordedSilence(current) {
			names = append(names, name)
		}
	}
	return names
}

func (r *Registry) getTermSilence(n *node) time.Duration {
	return r.clock.GetMonotonic() - n.receivedAt
}

func (r *Registry) hasUnrecordedSilence(n *node) bool {
	return n.registration.GetRole() == pb.NodeRole_NODE_ROLE_STORAGE && n.registration.SilentSinceUptimeUs == 0 &&
		!n.hasBootConflict && n.hasTimedOut(r.clock.GetMonotonic(), r.meter.GetLostTime())
}

// markSilent returns the registration to store for a node whose silence is not recorded, or nil.
func (r *Registry) markSilent(name string, uptimeUs int64) *pb.NodeReport {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	current := r.byName[name]
	if current == nil || !r.hasUnrecordedSilence(current) {
		return nil
	}
	current.registration = current.registration.CloneVT()
	current.registration.SilentSinceUptimeUs = max(1, uptimeUs-r.getTermSilence(current).Microseconds())
	return current.registration
}
