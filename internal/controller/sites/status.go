package sites

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site"
)

const (
	// A failure that a retry may end blocks the link once it has lasted for transientTimeout.
	transientTimeout = 30 * time.Second
	// A failure has ended if the retries since have run for failureLifetime without another. That exceeds an attempt which ends
	// with the timeout of a metadata request.
	failureLifetime = 45 * time.Second
)

func isTransient(err error) bool {
	return errors.Is(err, object.ServiceUnavailable) || errors.Is(err, object.SlowDown) || errors.Is(err, object.Conflict) ||
		errors.Is(err, context.DeadlineExceeded)
}

// describeError returns the text of err without its code.
func describeError(err error) string {
	code := string(object.GetCode(err))
	return strings.TrimSuffix(strings.Replace(err.Error(), code+": ", "", 1), ": "+code)
}

// isCurrent keeps the failure of an import while no bytes arrive, because one attempt at its source can take minutes.
func (f failure) isCurrent(progress progressMark) bool {
	return f.err != nil && f.progress.finishCount == progress.finishCount &&
		(time.Since(f.last) < failureLifetime || progress.isOfImport && progress == f.progress)
}

func (f failure) isBlocking(progress progressMark) bool {
	return f.isCurrent(progress) && (!isTransient(f.err) || f.last.Sub(f.since) >= transientTimeout)
}

// describeBlock returns the cause and the remedy of a failure that blocks the link, or "".
func (f failure) describeBlock(progress progressMark) string {
	if !f.isBlocking(progress) {
		return ""
	}
	cause := describeError(f.err)
	switch {
	case errors.Is(f.err, object.QuotaExceeded):
		return cause + "; run `rangestore bucket set --quota` at the secondary"
	case errors.Is(f.err, object.StorageFull):
		return cause + "; add storage at the secondary"
	case strings.Contains(cause, "default retention"):
		return cause + "; raise it with `rangestore bucket set --max-retention` at the secondary, or lower the default at the primary"
	case strings.Contains(cause, "maximum"):
		return cause + "; raise it with `rangestore bucket set --max-retention` at the secondary, or give the version up with `rangestore site skip`"
	case strings.Contains(cause, " of key "):
		return cause + "; if that lasts, give the version up with `rangestore site skip` at the secondary"
	}
	return cause
}

// getPullStatus describes the bucket as a secondary.
func (a *agent) getPullStatus() *pb.PullStatus {
	status, progress := a.monitor.GetStatus(getLatestWall(a.manager.GetTime())), a.getProgressMark(a.getAssignment().bucket.Name)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	s := a.assignment
	status.IsPaused, status.IsComplete = s.peer.GetIsPaused(), site.IsComplete(s.getLink(), s.recoveryNumber)
	status.IsScanning = status.IsScanning || !status.IsComplete
	status.DivergedCount, status.BlockingReason = a.divergedCount, cmp.Or(a.failure.describeBlock(progress), a.stallReason)
	if status.SkippedDigests, status.MayLackSkips = a.monitor.ListSkippedDigests(), a.monitor.MayLackSkips(); !status.IsComplete {
		status.Cut = nil // A recovery may have lost what it had.
	}
	return status
}

func (a *agent) getStatus() *pb.LinkStatus {
	s, peerState := a.getAssignment(), a.getPeerState()
	link := s.getLink()
	// The fence is published only once every range has it.
	if link.Role == pb.LinkRole_LINK_ROLE_PRIMARY && a.hasStalledFence() {
		link = link.CloneVT()
		link.Role = pb.LinkRole_LINK_ROLE_FENCED
	}
	status := &pb.LinkStatus{Bucket: s.bucket.Name, BucketId: s.bucket.Id, Link: link}
	if object.IsReplica(link) {
		status.Pull, status.LacksAccess = a.getPullStatus(), a.lacksAccess.Load()
	} else {
		status.Pull = cmp.Or(peerState.GetPull().CloneVT(), &pb.PullStatus{IsScanning: true})
	}
	switch {
	case link.Role == pb.LinkRole_LINK_ROLE_FENCED:
		status.Pull = &pb.PullStatus{BlockingReason: "site " + link.Peer + " has been promoted; run `rangestore site demote` here to follow it"}
	case link.Role == pb.LinkRole_LINK_ROLE_PRIMARY && peerState.GetName().GetEpoch() > link.Epoch:
		status.Pull = &pb.PullStatus{BlockingReason: "site " + link.Peer + " has been promoted, but the bucket is not fenced yet, and may accept writes; " +
			"stop its clients, and see `rangestore status`"}
	case peerState != nil && peerState.Role == pb.LinkRole_LINK_ROLE_NONE:
		status.Pull.BlockingReason = "site " + link.Peer + " answers: " + describeError(site.NewUnlinkedError(s.bucket.Name))
	}
	contact := a.manager.getContact(link.Peer)
	if contact.isUnreachable() {
		status.IsUnreachable, status.Pull.LagUs = true, max(status.Pull.LagUs, time.Since(contact.succeededAt).Microseconds())
		if contact.err != nil {
			status.ContactError = describeError(contact.err)
		}
	}
	status.IsLagging = status.Pull.LagUs > cmp.Or(s.peer.GetMaxLagUs(), defaultMaxLag.Microseconds())
	return status
}

// ListLinks returns the status of every linked bucket, in name order.
func (m *Manager) ListLinks() (links []*pb.LinkStatus) {
	for _, a := range m.listAgents() {
		links = append(links, a.getStatus())
	}
	return links
}

// SummarizeLinks returns a summary for each peer of links, in name order.
func (m *Manager) SummarizeLinks(links []*pb.LinkStatus) []*pb.PeerSummary {
	summaries := map[string]*pb.PeerSummary{}
	for _, status := range links {
		name, pull := status.Link.Peer, status.Pull
		if summaries[name] == nil {
			summaries[name] = &pb.PeerSummary{Name: name, IsUnreachable: status.IsUnreachable, ReceivedBytes: m.dispatcher.GetReceivedBytes(name)}
		}
		summary := summaries[name]
		switch status.Link.Role {
		case pb.LinkRole_LINK_ROLE_FENCED:
			summary.FencedCount++
			continue
		case pb.LinkRole_LINK_ROLE_PRIMARY:
			summary.PrimaryCount++
		default:
			summary.SecondaryCount++
		}
		if !pull.IsComplete {
			summary.IncompleteCount++
		}
		if pull.IsPaused {
			summary.PausedCount++
		}
		summary.LagUs = max(summary.LagUs, pull.LagUs)
		summary.PendingBytes += pull.PendingBytes
		summary.DivergedCount += pull.DivergedCount
	}
	return slices.SortedFunc(maps.Values(summaries), func(left, right *pb.PeerSummary) int { return strings.Compare(left.Name, right.Name) })
}

func (m *Manager) getStatus(bucket string, bucketID uint64) (*pb.SiteResponse, error) {
	if bucket == "" && bucketID != 0 {
		response := &pb.SiteResponse{}
		if a := m.findAgentByID(bucketID); a != nil {
			response.Links = append(response.Links, a.getStatus())
		}
		return response, nil
	}
	if bucket == "" {
		return &pb.SiteResponse{Links: m.ListLinks()}, nil
	}
	if a := m.findAgent(bucket); a != nil {
		return &pb.SiteResponse{Links: []*pb.LinkStatus{a.getStatus()}}, nil
	}
	stored, err := m.readBucket(bucket)
	if err != nil {
		return nil, err
	}
	return nil, newNotLinkedError(stored)
}
