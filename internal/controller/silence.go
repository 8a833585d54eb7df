package controller

import (
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
)

// recordSilences stores since when each dead storage node has been silent, so that the next term does not restart its repair delay.
// The node's next heartbeat replaces that registration.
func (t *term) recordSilences() error {
	if !t.isSampled() || t.GetClusterVersion() < clusterversion.Version4 {
		return nil
	}
	for _, name := range t.nodes.observeSilences(t.getUptime()) {
		if err := t.recordSilence(name); err != nil {
			return err
		}
	}
	return nil
}

func (t *term) recordSilence(name string) error {
	t.nodes.registrationMutex.Lock()
	defer t.nodes.registrationMutex.Unlock()
	registration := t.nodes.markSilent(name, t.getUptime())
	if registration == nil {
		return nil
	}
	_, err := t.proposeCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_RegisterNode{RegisterNode: registration}})
	return err
}

// observeSilences adopts the silences of earlier terms, and returns the nodes whose silence is not recorded. It requires
// clusterversion.Version4.
func (r *registry) observeSilences(uptimeUs int64) (names []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hasFourthVersion = true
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

func (r *registry) getTermSilence(n *node) time.Duration {
	return r.clock.GetMonotonic() - n.receivedAt
}

func (r *registry) hasUnrecordedSilence(n *node) bool {
	return n.registration.GetRole() == pb.NodeRole_NODE_ROLE_STORAGE && n.registration.SilentSinceUptimeUs == 0 &&
		!n.hasBootConflict && !n.getStatus(r.clock.GetMonotonic(), r.meter.GetLostTime()).IsLive
}

// markSilent returns the registration to store for a node whose silence is not recorded, or nil.
func (r *registry) markSilent(name string, uptimeUs int64) *pb.NodeReport {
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
