package replica

import (
	"sync/atomic"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// controllerPartitionTicks is for how long a peer must reach a controller that is unresponsive to this store. If the controller
// has died, the peers stop announcing it earlier.
const controllerPartitionTicks = 6

// controllerLink detects a partition between the store and the controller, which cannot configure or move the ranges that the
// store leads then.
//
// The leader of the system range announces itself in its batches. A store repeats the announcement only while it receives it from
// that leader directly, so an outdated one does not circulate.
type controllerLink struct {
	// announcement is the immutable value of pb.RaftBatch.Controller.
	announcement atomic.Pointer[pb.ReplicaDescriptor]
	// monitoredPeer is the controller's store, which gets heartbeats even if it shares no range with this one.
	monitoredPeer atomic.Pointer[peer]
	// suggestion is the argument of SuggestController.
	suggestion atomic.Pointer[pb.ReplicaDescriptor]
	// partitionTickCount belongs to updateControllerLink.
	partitionTickCount int
}

// SuggestController names the store that has last answered as the controller. Announcements travel only between stores that exchange
// heartbeats, so a group of stores that shares no range with the others would get none. The argument must not be modified.
func (s *Store) SuggestController(controller *pb.ReplicaDescriptor) {
	s.transport.controller.suggestion.Store(controller)
}

// updateControllerLink runs once per tick.
func (s *Store) updateControllerLink() (isControllerUnreachable bool) {
	link := &s.transport.controller
	controller, isDirect := s.findController()
	var monitored *peer
	isAnnounced := controller != nil
	if isAnnounced {
		monitored = s.getPeer(controller)
	} else if suggestion := link.suggestion.Load(); suggestion != nil {
		monitored = s.getPeer(suggestion)
	}
	link.monitoredPeer.Store(monitored)
	if !isDirect {
		controller = nil
	}
	link.announcement.Store(controller)
	if link.partitionTickCount++; !isAnnounced || !monitored.isUnresponsive() {
		link.partitionTickCount = 0
	}
	return link.partitionTickCount >= controllerPartitionTicks
}

// findController returns the controller's store, or nil. isDirect is false if only another peer announces it.
func (s *Store) findController() (controller *pb.ReplicaDescriptor, isDirect bool) {
	if r := s.registry.findByKey(keys.MakeSystemKey()); r != nil && r.getStatus().isLeader {
		return &pb.ReplicaDescriptor{StoreId: s.storeID, Address: s.options.Address}, true
	}
	for _, p := range s.transport.listPeers() {
		if announced := p.controller.Load(); announced != nil && p.isMonitored() && !p.isSuspect() {
			if announced.StoreId == p.storeID {
				return announced, true
			}
			controller = announced
		}
	}
	return controller, false
}

// isMonitored reports whether this store expects heartbeats from the peer.
func (p *peer) isMonitored() bool {
	return p.referenceCount.Load() > 0 || p.transport.controller.monitoredPeer.Load() == p
}
