package node

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/admin/recovery"
	adminserver "github.com/rangestore/rangestore/internal/admin/server"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/metadata"
	"github.com/rangestore/rangestore/internal/metadataclient"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/slownode"
	"github.com/rangestore/rangestore/internal/storage/rangeprobe"
)

const (
	contactsInterval     = time.Second
	contactsSaveInterval = 250 * time.Millisecond
	// contactsRetryInterval follows a failed write of a contacts file.
	contactsRetryInterval = time.Minute
	// hungDiskTimeout bounds how long Close waits for a contacts file.
	hungDiskTimeout = 2 * time.Second
)

// startContactExchange keeps the node and its join nodes able to find the system range. locateSystemRange
// returns the node's own replica of that range, or nil.
func (n *Node) startContactExchange(locateSystemRange func() *pb.RangeLocation) {
	if n.server != nil {
		recovery.RegisterDescription(n.server, n.describeNode)
		metadata.RegisterTimeGrants(n.server, n.member.GrantTime)
	}
	if n.role == pb.NodeRole_NODE_ROLE_STORAGE {
		rangeprobe.RegisterHandler(n.server, n.client, n.metadata)
	}
	if n.role != pb.NodeRole_NODE_ROLE_METADATA {
		n.startWorker(func(ctx context.Context) {
			slownode.SendPings(ctx, n.client, &pb.ClientPing{Name: n.options.Name, Address: n.address}, n.listPingedAddresses)
		})
	}
	n.startWorker(func(ctx context.Context) {
		for ; ctx.Err() == nil; _ = clock.WaitForDuration(ctx, contactsInterval) {
			if n.role != pb.NodeRole_NODE_ROLE_METADATA {
				n.slowNodes.ProbeLinks(n.listPingedAddresses())
			}
			if n.member.IsReady() {
				n.metadata.AnnounceToJoinNodes(omitStorageNodes(n.member.GetContacts()))
			} else if location := locateSystemRange(); location != nil {
				n.metadata.MergeContacts(&pb.Contacts{ClusterId: n.credentials.GetClusterID(), SystemLocation: location})
			}
		}
	})
}

func (n *Node) listPingedAddresses() []string { return n.describeNode().MetadataAddresses }

func locateNoReplica() *pb.RangeLocation { return nil }

// omitStorageNodes keeps the size of an announcement independent of the size of the storage tier.
func omitStorageNodes(contacts *pb.Contacts) *pb.Contacts {
	return &pb.Contacts{ClusterId: contacts.ClusterId, SystemLocation: contacts.SystemLocation, MetadataAddresses: contacts.MetadataAddresses}
}

// getLastContacts returns those of the last controller that the node has reached, in any boot, or nil.
func (n *Node) getLastContacts() *pb.Contacts {
	return cmp.Or(n.member.GetContacts(), n.storedContacts.Load())
}

func (n *Node) listStorageNodes() []*pb.NamedAddress { return n.getLastContacts().GetStorageNodes() }

// describeNode needs no controller. It requires that the node has read its cluster ID from its disks.
func (n *Node) describeNode() *pb.NodeDescription {
	contacts := n.getLastContacts()
	registered := slices.Concat(contacts.GetMetadataAddresses(), contacts.GetDeadMetadataAddresses())
	addresses := slices.Concat(n.options.JoinAddresses, metadataclient.ListAddresses(n.metadata.GetContacts()), registered)
	registered = slices.DeleteFunc(registered, func(address string) bool {
		return slices.Contains(contacts.GetDecommissionedMetadataAddresses(), address)
	})
	clusterID := n.credentials.GetClusterID()
	if store := n.witnessStore.Load(); store != nil && store.LacksClusterDisks() {
		clusterID = 0 // A recovery must not count on the node's part of the archive.
	}
	return &pb.NodeDescription{Name: n.options.Name, Role: n.role, Address: n.address,
		ClusterId: clusterID, HasController: n.member.IsReady(), RegisteredMetadataAddresses: registered,
		IsDecommissioned:  slices.Contains(contacts.GetDecommissionedMetadataAddresses(), n.address),
		MetadataAddresses: addresses,
		StorageNodes:      slices.Concat(n.listStorageNodes(), n.heartbeats.ListNodes())}
}

// announceContacts is how the controller reaches a node that sends no heartbeats.
func (n *Node) announceContacts(ctx context.Context, target *pb.NodeReport, contacts *pb.Contacts) {
	if contacts = omitStorageNodes(contacts); target.Address != "" {
		n.metadata.StartExchange(target.Address, contacts)
	} else if target.AdminUrl != "" {
		// The gateway is usually down, and the controller repeats the call.
		_ = adminserver.SendContacts(ctx, target.AdminUrl, n.credentials.ListContactsKeys()[0], contacts)
	}
}

// startContactsFile loads file and keeps it current, on a goroutine of its own, so that a hung disk blocks nothing else.
func (n *Node) startContactsFile(file contactsFile) {
	ctx, cancel := context.WithCancel(context.Background())
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		n.runContactsFile(ctx, file)
	}()
	n.closeOnStop(func() {
		cancel()
		select {
		case <-finished:
		case <-time.After(hungDiskTimeout):
		}
	})
}

func (n *Node) runContactsFile(ctx context.Context, file contactsFile) {
	stored, err := loadContacts(file)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.options.Logger.Warn("the contacts file is unreadable, and will be replaced", "error", err)
	}
	if n.metadata.MergeContacts(stored); len(stored.GetStorageNodes()) > 0 {
		n.storedContacts.Store(stored)
	}
	for clock.WaitForDuration(ctx, contactsSaveInterval) == nil {
		current := n.member.GetContacts()
		if current == nil || current.EqualVT(stored) {
			continue
		}
		if err := saveMessage(file, current); err != nil {
			n.options.Logger.Warn("the contacts file was not written", "error", err)
			_ = clock.WaitForDuration(ctx, contactsRetryInterval)
			continue
		}
		stored = current
	}
}
