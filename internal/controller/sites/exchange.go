package sites

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site/peer"
)

const (
	exchangeInterval = time.Second
	// exchangeTimeout lets a primary learn of a promotion within 5 s of the end of an outage.
	exchangeTimeout = 3 * time.Second
	// maxExchangedCount bounds the states in one request.
	maxExchangedCount = 2000
	// unreachableTimeout is the time without contact after which a peer is unreachable.
	unreachableTimeout = 10 * time.Second
)

// contact is the result of the exchanges with one peer. Manager.mutex guards it.
type contact struct {
	succeededAt time.Time
	err         error
}

func (c contact) isUnreachable() bool { return time.Since(c.succeededAt) > unreachableTimeout }

// loadContact continues an outage that an earlier controller has stored.
func (m *Manager) loadContact(peerName string) *contact {
	loaded := &contact{succeededAt: time.Now()}
	if sinceUs := peer.FindPeer(m.getSiteConfig(), peerName).GetUnreachableSinceUs(); sinceUs != 0 {
		loaded.succeededAt = loaded.succeededAt.Add(-max(unreachableTimeout, clock.ConvertMicroseconds(m.getWall()-sinceUs)))
	}
	return loaded
}

// storeContact records the start and the end of an outage. The next exchange repeats a failure.
func (m *Manager) storeContact(peerName string) {
	last, stored := m.getContact(peerName), peer.FindPeer(m.getSiteConfig(), peerName)
	if stored == nil || last.isUnreachable() == (stored.UnreachableSinceUs != 0) || !m.hasClusterVersion(clusterversion.Version6) {
		return
	}
	_, _ = m.changeSiteConfig(m.Term.GetContext(), func(config *pb.SiteConfig) error {
		if changed := peer.FindPeer(config, peerName); changed != nil {
			if changed.UnreachableSinceUs = 0; last.isUnreachable() {
				changed.UnreachableSinceUs = m.getWall() - time.Since(last.succeededAt).Microseconds()
			}
		}
		return nil
	})
}

// runExchanges tells the peer of every bucket that it shares with this site, so that a stale primary is fenced, and
// a primary knows the progress of its secondary.
func (m *Manager) runExchanges(peerName string) {
	for isRunning := true; isRunning; isRunning = m.Term.SleepFor(exchangeInterval) {
		var err error
		for page := range slices.Chunk(m.listPeerAgents(peerName), maxExchangedCount) {
			if err = m.exchangeStates(peerName, page); err != nil {
				break
			}
		}
		m.mutex.Lock()
		if m.contacts[peerName].err = err; err == nil {
			m.contacts[peerName].succeededAt = time.Now()
		}
		m.mutex.Unlock()
		m.storeContact(peerName)
	}
}

func (m *Manager) exchangeStates(peerName string, agents []*agent) error {
	client, err := m.directory.GetClient(peerName)
	if err != nil {
		return err
	}
	own := &pb.LinkStates{}
	for _, a := range agents {
		own.States = append(own.States, a.describeState())
	}
	ctx, cancel := context.WithTimeout(m.Term.GetContext(), exchangeTimeout)
	defer cancel()
	response, err := client.CallPeer(ctx, &pb.PeerRequest{Operation: &pb.PeerRequest_ExchangeStates{ExchangeStates: own}})
	if err != nil {
		return err
	}
	states := response.GetStates().GetStates()
	if len(states) != len(agents) {
		return object.NewError(object.InvalidRequest, "site %q has returned %d states, expected %d", peerName, len(states), len(agents))
	}
	for index, a := range agents {
		a.observePeer(states[index])
	}
	return nil
}

// findSharedAgent returns nil unless name is that of a bucket that is linked to the peer.
func (m *Manager) findSharedAgent(peerName string, name *pb.LinkName) *agent {
	if a := m.findAgent(name.GetBucket()); a != nil {
		if link := a.getAssignment().getLink(); link.Peer == peerName && link.Id == name.Id {
			return a
		}
	}
	return nil
}

func (m *Manager) answerPeer(ctx context.Context, peerName string, request *pb.PeerRequest) (*pb.PeerResponse, error) {
	if peer.IsRemoved(peer.FindPeer(m.getSiteConfig(), peerName)) {
		return nil, object.NewError(object.AccessDenied, "site %q has been removed", peerName)
	}
	if offer := request.GetOfferBucket(); offer != nil {
		return m.acceptOffer(ctx, peerName, offer)
	}
	own := &pb.LinkStates{}
	for _, state := range request.GetExchangeStates().GetStates() {
		answer := &pb.LinkState{}
		if a := m.findSharedAgent(peerName, state.Name); a != nil {
			a.observePeer(state)
			answer = a.describeState()
		}
		own.States = append(own.States, answer)
	}
	return &pb.PeerResponse{States: own}, nil
}

// acceptOffer creates the secondary of a peer's bucket.
func (m *Manager) acceptOffer(ctx context.Context, peerName string, offer *pb.LinkState) (*pb.PeerResponse, error) {
	name := offer.Name
	if a := m.findSharedAgent(peerName, name); a != nil && a.getAssignment().getLink().Role == pb.LinkRole_LINK_ROLE_SECONDARY {
		return &pb.PeerResponse{State: a.describeState()}, m.waitUntilArchived(ctx)
	}
	if _, err := m.directory.GetClient(peerName); err != nil {
		return nil, err
	}
	if err := object.CheckBucketName(name.GetBucket()); err != nil {
		return nil, err
	}
	link := &pb.Link{
		Id: name.Id, Peer: peerName, Role: pb.LinkRole_LINK_ROLE_SECONDARY, Epoch: name.Epoch, PeerEpoch: name.Epoch, HasOddEpochs: !offer.HasOddEpochs,
	}
	if err := checkPeerEpoch(link, name.Epoch); err != nil {
		return nil, err
	}
	create := &pb.CreateBucket{IsLockEnabled: offer.IsLockEnabled, Link: link, HasForeignIds: offer.HasForeignIds}
	// An earlier release sends its setting, and not the effective maximum.
	maximum := object.GetMaxRetention(&pb.BucketConfig{MaxRetention: offer.MaxRetention, DefaultRetention: offer.DefaultRetention})
	if !maximum.EqualVT(object.GetMaxRetention(nil)) {
		create.MaxRetention = maximum
	}
	bucket, err := m.changeBucket(ctx, &pb.BucketChange{Name: name.Bucket, Change: &pb.BucketChange_Create{Create: create}})
	if errors.Is(err, object.BucketAlreadyOwnedByYou) {
		return nil, object.NewError(object.BucketAlreadyExists, "bucket %q exists here, and is not a secondary of this link; "+
			"delete it, or if it is the other side of this link, run `rangestore site demote` here", name.Bucket)
	}
	if err != nil {
		return nil, err
	}
	m.Term.LogAudit("secondary created", "bucket", name.Bucket, "peer", peerName)
	return &pb.PeerResponse{State: peer.DescribeLink(bucket), IsCreated: true}, m.waitUntilArchived(ctx)
}

// getContact returns the outcome of the last exchanges with the peer of a running agent.
func (m *Manager) getContact(peerName string) contact {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return *m.contacts[peerName]
}
