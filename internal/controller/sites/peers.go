package sites

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site/peer"
)

const (
	defaultMaxLag = 15 * time.Minute
	// archiveTimeout is well below the timeout of a request to the controller.
	archiveTimeout = 10 * time.Second
	// maxSiteConfigSize bounds what every node receives.
	maxSiteConfigSize = 1 << 20
	minSiteKeySize    = 32
	// maxLearnedSubkeyCount bounds the SSE-C subkeys that peers can add without an invitation.
	maxLearnedSubkeyCount = 256
	maxSubkeySize         = 64
	// unknownDeleteDelay makes the removals wait.
	unknownDeleteDelay = 200 * 365 * 24 * time.Hour
)

// siteNamePattern fits into the region of an ARN.
var siteNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

func checkSiteName(name string) error {
	if !siteNamePattern.MatchString(name) {
		return object.NewError(object.InvalidArgument, "site name %.70q does not match %v", name, siteNamePattern)
	}
	return nil
}

func checkEndpoints(endpoints []string) error {
	if len(endpoints) == 0 {
		return object.NewError(object.InvalidArgument, "the site has no endpoint")
	}
	for _, endpoint := range endpoints {
		if err := peer.CheckEndpoint(endpoint); err != nil {
			return err
		}
	}
	return nil
}

func checkInvitation(invitation *pb.Invitation) error {
	_, err := peer.ParseCertificates(invitation.CaCertificates)
	return cmp.Or(checkSiteName(invitation.Name), checkEndpoints(invitation.Endpoints), err)
}

// waitUntilArchived keeps `recover` from undoing the changes of the system range so far.
func (m *Manager) waitUntilArchived(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	if _, err := m.Metadata.WaitUntilArchived(ctx, keys.MakeSystemKey()); err != nil {
		// ServiceUnavailable would make the caller retry until its own timeout, which hides this message.
		return object.NewError(object.InternalError, "the change is in force, but not archived yet, so `rangestore recover` could undo it; "+
			"repeat the command once `rangestore status` shows a current archive: %v", err)
	}
	return nil
}

// changeSiteConfig passes a copy of the configuration to change. It returns once the agents reflect the result, with its version.
func (m *Manager) changeSiteConfig(ctx context.Context, change func(*pb.SiteConfig) error) (configVersion uint64, _ error) {
	m.configMutex.Lock()
	defer m.configMutex.Unlock()
	state, err := m.Term.ConfirmState(ctx)
	if err != nil {
		return 0, err
	}
	expected := state.Config.GetSites()
	config := cmp.Or(expected.CloneVT(), &pb.SiteConfig{})
	if err := change(config); err != nil || config.EqualVT(expected) {
		return state.Config.GetVersion(), err
	}
	if config.SizeVT() > maxSiteConfigSize {
		return 0, object.NewError(object.InvalidArgument, "the peers would take %d bytes, expected at most %d", config.SizeVT(), maxSiteConfigSize)
	}
	result, err := m.Term.ProposeCommand(&pb.SystemCommand{
		Operation: &pb.SystemCommand_ChangeSites{ChangeSites: &pb.SiteConfigChange{Expected: expected, Config: config}},
	})
	if err != nil {
		return 0, err
	}
	// A failure only delays the agents until the next refresh.
	_ = m.confirmAgents(ctx)
	return result.State.ConfigVersion, nil
}

// changePeer passes a copy of the configuration and of the peer, which it adds if necessary, to change.
func (m *Manager) changePeer(ctx context.Context, name, auditMessage string, change func(*pb.SiteConfig, *pb.Peer) error) error {
	var changed *pb.Peer
	configVersion, err := m.changeSiteConfig(ctx, func(config *pb.SiteConfig) error {
		if changed = peer.FindPeer(config, name); changed == nil {
			changed = &pb.Peer{Name: name, MaxLagUs: defaultMaxLag.Microseconds()}
			// An earlier release has deleted the delay with the peer.
			if slices.ContainsFunc(m.listPeerAgents(name), func(a *agent) bool { return object.IsReplica(a.getAssignment().getLink()) }) {
				changed.DeleteDelayUs = unknownDeleteDelay.Microseconds()
			}
			config.Peers = append(config.Peers, changed)
			slices.SortFunc(config.Peers, func(left, right *pb.Peer) int { return strings.Compare(left.Name, right.Name) })
		}
		return change(config, changed)
	})
	if err != nil {
		return err
	}
	m.Term.LogAudit(auditMessage, "peer", name, "endpoints", changed.Endpoints, "bandwidth", changed.Bandwidth,
		"is_paused", changed.IsPaused, "delete_delay_us", changed.DeleteDelayUs)
	m.WaitForDistribution(ctx, configVersion)
	return cmp.Or(m.confirmAgents(ctx), m.waitUntilArchived(ctx))
}

// invitePeer completes own, the description of this site. A repetition returns the same site key.
func (m *Manager) invitePeer(ctx context.Context, name string, own *pb.Invitation) (*pb.Invitation, error) {
	if err := cmp.Or(checkSiteName(name), checkInvitation(own)); err != nil {
		return nil, err
	}
	key := m.GetKey()
	err := m.changePeer(ctx, name, "site invited", func(config *pb.SiteConfig, invited *pb.Peer) (err error) {
		if len(invited.SealedIssuedKey) == 0 {
			invited.SealedIssuedKey = peer.SealSiteKey(key, rand.Text()+rand.Text())
		}
		if own.SiteKey, err = peer.OpenSiteKey(key, invited.SealedIssuedKey); err == nil {
			own.CustomerKeys, err = key.ListCustomerSubkeys(config.SealedCustomerKeys)
		}
		return err
	})
	return own, err
}

func (m *Manager) addPeer(ctx context.Context, invitation *pb.Invitation) error {
	if err := checkInvitation(invitation); err != nil {
		return err
	}
	if len(invitation.SiteKey) < minSiteKeySize || len(invitation.CustomerKeys) == 0 {
		return object.NewError(object.InvalidArgument, "the invitation of site %q lacks its keys", invitation.Name)
	}
	key := m.GetKey()
	return m.changePeer(ctx, invitation.Name, "site added", func(config *pb.SiteConfig, added *pb.Peer) error {
		known, err := key.ListCustomerSubkeys(config.SealedCustomerKeys)
		if err != nil {
			return err
		}
		if bytes.Equal(known[0], invitation.CustomerKeys[0]) {
			return object.NewError(object.InvalidArgument, "this site has written the invitation; add it at the invited site")
		}
		for _, subkey := range selectUnknownSubkeys(invitation.CustomerKeys, known) {
			config.SealedCustomerKeys = append(config.SealedCustomerKeys, key.SealCustomerSubkey(subkey))
		}
		added.SealedReceivedKey = peer.SealSiteKey(key, invitation.SiteKey)
		added.Endpoints, added.CaCertificates = invitation.Endpoints, invitation.CaCertificates
		return nil
	})
}

func selectUnknownSubkeys(subkeys, known [][]byte) [][]byte {
	return slices.DeleteFunc(slices.Clone(subkeys), func(subkey []byte) bool {
		return slices.ContainsFunc(known, func(other []byte) bool { return bytes.Equal(other, subkey) })
	})
}

// learnSubkeys returns once the gateways have the SSE-C subkeys of a source, which may have got some since its invitation.
func (m *Manager) learnSubkeys(ctx context.Context, peerName string, subkeys [][]byte) error {
	key := m.GetKey()
	if known, err := key.ListCustomerSubkeys(m.getSiteConfig().GetSealedCustomerKeys()); err != nil || len(selectUnknownSubkeys(subkeys, known)) == 0 {
		return err
	}
	return m.changePeer(ctx, peerName, "site has sent SSE-C subkeys", func(config *pb.SiteConfig, _ *pb.Peer) error {
		known, err := key.ListCustomerSubkeys(config.SealedCustomerKeys)
		for _, subkey := range selectUnknownSubkeys(subkeys, known) {
			if len(config.SealedCustomerKeys) >= maxLearnedSubkeyCount || len(subkey) > maxSubkeySize {
				return object.NewError(object.InvalidRequest, "site %q has SSE-C subkeys that this site accepts only in an invitation: "+
					"run `rangestore site invite` there, and `rangestore site add` here", peerName)
			}
			config.SealedCustomerKeys = append(config.SealedCustomerKeys, key.SealCustomerSubkey(subkey))
		}
		return err
	})
}

func (m *Manager) setPeer(ctx context.Context, name string, settings *pb.PeerSettings) error {
	if peer.FindPeer(m.getSiteConfig(), name) == nil {
		return object.NewError(object.NotFound, "no peer is named %q; see `rangestore site add`", name)
	}
	if settings.GetBandwidth() < 0 || settings.GetDeleteDelayUs() < 0 || settings.MaxLagUs != nil && *settings.MaxLagUs <= 0 {
		return object.NewError(object.InvalidArgument, "the bandwidth and the delete delay must not be negative, and the maximum lag must be positive")
	}
	return m.changePeer(ctx, name, "site changed", func(_ *pb.SiteConfig, changed *pb.Peer) error {
		changed.Bandwidth, changed.IsPaused = *cmp.Or(settings.Bandwidth, &changed.Bandwidth), *cmp.Or(settings.IsPaused, &changed.IsPaused)
		changed.DeleteDelayUs, changed.MaxLagUs = *cmp.Or(settings.DeleteDelayUs, &changed.DeleteDelayUs), *cmp.Or(settings.MaxLagUs, &changed.MaxLagUs)
		if len(settings.Endpoints) == 0 {
			return nil
		}
		changed.Endpoints = settings.Endpoints
		return checkEndpoints(settings.Endpoints)
	})
}

// removePeer revokes both keys. The peer's buckets stay linked and unreachable, and keep its settings.
func (m *Manager) removePeer(ctx context.Context, name string) error {
	return m.changePeer(ctx, name, "site removed", func(config *pb.SiteConfig, removed *pb.Peer) error {
		removed.SealedIssuedKey, removed.SealedReceivedKey, removed.Endpoints, removed.CaCertificates = nil, nil, nil, nil
		if len(m.listPeerAgents(name)) == 0 {
			config.Peers = slices.DeleteFunc(config.Peers, func(listed *pb.Peer) bool { return listed == removed })
		}
		return nil
	})
}
