package controller

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/membership"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	contactsInterval = 250 * time.Millisecond
	// A node that has been silent for announceInterval is sent the contacts once per announceInterval.
	announceInterval = 2 * time.Second
	// maxAnnouncementCount bounds the connections that one round opens.
	maxAnnouncementCount = 128
)

// publishedContacts is what heartbeat responses carry. It is immutable.
type publishedContacts struct {
	contacts *pb.Contacts
	digest   uint32
}

func (t *term) publishContacts() {
	contacts := &pb.Contacts{ClusterId: t.clusterID}
	contacts.SystemLocation, _ = t.store.LocateRange(keys.MakeSystemKey())
	for _, node := range t.nodes.listNodes(pb.NodeRole_NODE_ROLE_METADATA) {
		if node.IsLive {
			contacts.MetadataAddresses = append(contacts.MetadataAddresses, node.Report.Address)
			if node.State == pb.NodeState_NODE_STATE_DECOMMISSIONED && t.GetClusterVersion() >= clusterversion.Version4 {
				contacts.DecommissionedMetadataAddresses = append(contacts.DecommissionedMetadataAddresses, node.Report.Address)
			}
		} else if node.State != pb.NodeState_NODE_STATE_DECOMMISSIONED && t.GetClusterVersion() >= clusterversion.Version3 {
			contacts.DeadMetadataAddresses = append(contacts.DeadMetadataAddresses, node.Report.Address)
		}
	}
	if t.GetClusterVersion() >= clusterversion.Version3 {
		contacts.StorageNodes = makeStorageSet(t.ListStorageNodes()).Nodes
	}
	if version := t.GetClusterVersion(); version >= clusterversion.Version4 {
		contacts.ClusterVersion, contacts.HasGateways = version, len(t.nodes.listNodes(pb.NodeRole_NODE_ROLE_GATEWAY)) > 0
	}
	t.contacts.Store(&publishedContacts{contacts, membership.ComputeDigest(contacts)})
}

// runContactPublisher keeps the contacts current, and sends them to the registered nodes that send no
// heartbeats: every address that such a node knows may be out of service.
func (t *term) runContactPublisher() {
	for announcedAt := time.Now(); t.sleepFor(contactsInterval); {
		t.publishContacts()
		if t.announceContacts == nil || time.Since(announcedAt) < announceInterval {
			continue
		}
		announcedAt = time.Now()
		silentNodes := slices.DeleteFunc(t.nodes.listNodes(), func(node *pb.NodeStatus) bool {
			return node.SilenceUs < announceInterval.Microseconds() || node.State == pb.NodeState_NODE_STATE_DECOMMISSIONED
		})
		for _, index := range rand.Perm(len(silentNodes))[:min(len(silentNodes), maxAnnouncementCount)] {
			t.startTask(func() { t.announceContacts(t.ctx, silentNodes[index].Report, t.contacts.Load().contacts) })
		}
	}
}
