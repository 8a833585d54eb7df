package nodes

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/controller/lease"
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

// ContactPublisherOptions holds the dependencies of a ContactPublisher.
type ContactPublisherOptions struct {
	Term             Term
	Nodes            *Registry
	GetWitnessSet    func() *pb.WitnessSet
	AnnounceContacts func(context.Context, *pb.NodeReport, *pb.Contacts)
}

// ContactPublisher spreads the location of the system range and the addresses of the nodes.
type ContactPublisher struct {
	term             Term
	nodes            *Registry
	getWitnessSet    func() *pb.WitnessSet
	announceContacts func(context.Context, *pb.NodeReport, *pb.Contacts)

	published atomic.Pointer[publishedContacts]
}

// NewContactPublisher returns the ContactPublisher of one term.
func NewContactPublisher(options ContactPublisherOptions) *ContactPublisher {
	return &ContactPublisher{
		term:             options.Term,
		nodes:            options.Nodes,
		announceContacts: options.AnnounceContacts,
		getWitnessSet:    options.GetWitnessSet,
	}
}

// publishedContacts is what heartbeat responses carry. It is immutable.
type publishedContacts struct {
	contacts *pb.Contacts
	digest   uint32
}

// GetChangedContacts returns nil if the sender of heartbeat has the current contacts. It requires PublishContacts.
func (p *ContactPublisher) GetChangedContacts(heartbeat *pb.Heartbeat) *pb.Contacts {
	if published := p.published.Load(); heartbeat.ContactsDigest != published.digest || heartbeat.ConfigVersion == 0 {
		return published.contacts
	}
	return nil
}

// PublishContacts recomputes the contacts from the registry.
func (p *ContactPublisher) PublishContacts() {
	contacts := &pb.Contacts{ClusterId: p.term.GetClusterID(), WitnessSet: p.getWitnessSet()}
	contacts.SystemLocation = p.term.LocateSystemRange()
	for _, node := range p.nodes.ListNodes(pb.NodeRole_NODE_ROLE_METADATA) {
		if node.State != pb.NodeState_NODE_STATE_DECOMMISSIONED {
			contacts.MetadataNodes = append(contacts.MetadataNodes, &pb.NamedAddress{Name: node.Report.Name, Address: node.Report.Address})
		}
		if node.IsLive {
			contacts.MetadataAddresses = append(contacts.MetadataAddresses, node.Report.Address)
			if node.State == pb.NodeState_NODE_STATE_DECOMMISSIONED {
				contacts.DecommissionedMetadataAddresses = append(contacts.DecommissionedMetadataAddresses, node.Report.Address)
			}
		} else if node.State != pb.NodeState_NODE_STATE_DECOMMISSIONED {
			contacts.DeadMetadataAddresses = append(contacts.DeadMetadataAddresses, node.Report.Address)
		}
	}
	contacts.StorageNodes = lease.MakeStorageSet(p.nodes.ListNodes(pb.NodeRole_NODE_ROLE_STORAGE)).Nodes
	contacts.ClusterVersion = p.term.GetClusterVersion()
	contacts.HasGateways = len(p.nodes.ListNodes(pb.NodeRole_NODE_ROLE_GATEWAY)) > 0
	p.published.Store(&publishedContacts{contacts, membership.ComputeDigest(contacts)})
}

// Run keeps the contacts current, and sends them to the registered nodes that send no
// heartbeats: every address that such a node knows may be out of service.
func (p *ContactPublisher) Run() {
	for announcedAt := time.Now(); p.term.SleepFor(contactsInterval); {
		p.PublishContacts()
		if p.announceContacts == nil || time.Since(announcedAt) < announceInterval {
			continue
		}
		announcedAt = time.Now()
		silentNodes := slices.DeleteFunc(p.nodes.ListNodes(), func(node *pb.NodeStatus) bool {
			return node.SilenceUs < announceInterval.Microseconds() || node.State == pb.NodeState_NODE_STATE_DECOMMISSIONED
		})
		for _, index := range rand.Perm(len(silentNodes))[:min(len(silentNodes), maxAnnouncementCount)] {
			p.term.StartTask(func() {
				p.announceContacts(p.term.GetContext(), silentNodes[index].Report, p.published.Load().contacts)
			})
		}
	}
}
