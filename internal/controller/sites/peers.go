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

// changePeer passes a copy of the configuration and of the peer, which is new if it has neither key, to change.
func (m *Manager) changePeer(ctx context.Context, name, auditMessage string, change func(*pb.SiteConfig, *pb.Peer) error) error {
	expected := m.getSiteConfig()
	config := cmp.Or(expected.CloneVT(), &pb.SiteConfig{})
	changed := peer.FindPeer(config, name)
	if changed == nil {
		changed = &pb.Peer{Name: name, MaxLagUs: defaultMaxLag.Microseconds()}
		config.Peers = append(config.Peers, changed)
		slices.SortFunc(config.Peers, func(left, right *pb.Peer) int { return strings.Compare(left.Name, right.Name) })
	}
	if err := change(config, changed); err != nil {
		return err
	}
	if config.SizeVT() > maxSiteConfigSize {
		return object.NewError(object.InvalidArgument, "the peers would take %d bytes, expected at most %d", config.SizeVT(), maxSiteConfigSize)
	}
	result, err := m.Term.ProposeCommand(&pb.SystemCommand{
		Operation: &pb.SystemCommand_ChangeSites{ChangeSites: &pb.SiteConfigChange{Expected: expected, Config: config}},
	})
	if err != nil {
		return err
	}
	m.Term.LogAudit(auditMessage, "peer", name, "endpoints", changed.Endpoints, "bandwidth", changed.Bandwidth,
		"is_paused", changed.IsPaused, "delete_delay_us", changed.DeleteDelayUs)
	m.WaitForDistribution(ctx, result.State.ConfigVersion)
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
		for _, subkey := range invitation.CustomerKeys {
			if !slices.ContainsFunc(known, func(other []byte) bool { return bytes.Equal(other, subkey) }) {
				config.SealedCustomerKeys = append(config.SealedCustomerKeys, key.SealCustomerSubkey(subkey))
			}
		}
		added.SealedReceivedKey = peer.SealSiteKey(key, invitation.SiteKey)
		added.Endpoints, added.CaCertificates = invitation.Endpoints, invitation.CaCertificates
		return nil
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

// removePeer revokes both keys. The peer's buckets stay linked, and unreachable.
func (m *Manager) removePeer(ctx context.Context, name string) error {
	return m.changePeer(ctx, name, "site removed", func(config *pb.SiteConfig, removed *pb.Peer) error {
		config.Peers = slices.DeleteFunc(config.Peers, func(listed *pb.Peer) bool { return listed == removed })
		return nil
	})
}
