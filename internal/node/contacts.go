package node

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/pb"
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
	n.startWorker(func(ctx context.Context) {
		for ; ctx.Err() == nil; _ = clock.WaitForDuration(ctx, contactsInterval) {
			if n.member.IsReady() {
				n.metadata.AnnounceToJoinNodes(n.member.GetContacts())
			} else if location := locateSystemRange(); location != nil {
				n.metadata.MergeContacts(&pb.Contacts{ClusterId: n.credentials.GetClusterID(), SystemLocation: location})
			}
		}
	})
}

func locateNoReplica() *pb.RangeLocation { return nil }

// announceContacts is how the controller reaches a node that sends no heartbeats.
func (n *Node) announceContacts(ctx context.Context, target *pb.NodeReport, contacts *pb.Contacts) {
	if target.Address != "" {
		n.metadata.StartExchange(target.Address, contacts)
	} else if target.AdminUrl != "" {
		// The gateway is usually down, and the controller repeats the call.
		_ = admin.SendContacts(ctx, target.AdminUrl, n.credentials.GetContactsKey(), contacts)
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
	n.metadata.MergeContacts(stored)
	for clock.WaitForDuration(ctx, contactsSaveInterval) == nil {
		current := n.member.GetContacts()
		if current == nil || current.EqualVT(stored) {
			continue
		}
		if err := saveContacts(file, current); err != nil {
			n.options.Logger.Warn("the contacts file was not written", "error", err)
			_ = clock.WaitForDuration(ctx, contactsRetryInterval)
			continue
		}
		stored = current
	}
}
