package peer

import (
	"bytes"
	"crypto/subtle"
	"slices"
	"sync"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// sealedKeyName authenticates a sealed site key. No access key has this ID.
const sealedKeyName = "site key"

// SealSiteKey returns the stored form of a site key.
func SealSiteKey(key *clusterkey.Key, siteKey string) []byte {
	return key.SealAccessSecret(sealedKeyName, siteKey)
}

// OpenSiteKey reverses SealSiteKey.
func OpenSiteKey(key *clusterkey.Key, sealed []byte) (string, error) {
	return key.OpenAccessSecret(sealedKeyName, sealed)
}

// FindPeer returns nil if config has no peer with the name.
func FindPeer(config *pb.SiteConfig, name string) *pb.Peer {
	if index := slices.IndexFunc(config.GetPeers(), func(listed *pb.Peer) bool { return listed.Name == name }); index >= 0 {
		return config.Peers[index]
	}
	return nil
}

// IsRemoved reports whether a peer, which may be nil, has neither site key.
func IsRemoved(config *pb.Peer) bool {
	return len(config.GetSealedIssuedKey()) == 0 && len(config.GetSealedReceivedKey()) == 0
}

// Directory follows the peers of the cluster configuration. It is safe for concurrent use.
type Directory struct {
	// Both return nil until the node has a configuration.
	GetConfig func() *pb.SiteConfig
	GetKey    func() *clusterkey.Key

	mutex   sync.Mutex
	clients map[string]configuredClient
}

type configuredClient struct {
	config *pb.Peer
	client *Client
}

// GetClient returns the client for the current configuration of a peer.
func (d *Directory) GetClient(name string) (*Client, error) {
	config, key := FindPeer(d.GetConfig(), name), d.GetKey()
	if len(config.GetSealedReceivedKey()) == 0 || key == nil {
		return nil, object.NewError(object.InvalidRequest,
			"this site has no key of site %q: run `rangestore site invite` there, and `rangestore site add` here", name)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	cached := d.clients[name]
	if previous := cached.config; previous != nil && slices.Equal(previous.Endpoints, config.Endpoints) &&
		bytes.Equal(previous.SealedReceivedKey, config.SealedReceivedKey) && bytes.Equal(previous.CaCertificates, config.CaCertificates) {
		return cached.client, nil
	}
	siteKey, err := OpenSiteKey(key, config.SealedReceivedKey)
	if err != nil {
		return nil, err
	}
	client, err := NewClient(config, siteKey)
	if err != nil {
		return nil, err
	}
	if d.clients == nil {
		d.clients = map[string]configuredClient{}
	} else if cached.client != nil {
		cached.client.Close()
	}
	d.clients[name] = configuredClient{config, client}
	return client, nil
}

// Close releases the idle connections.
func (d *Directory) Close() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, cached := range d.clients {
		cached.client.Close()
	}
}

// AuthenticatePeer returns the name of the peer to which siteKey was issued.
func (d *Directory) AuthenticatePeer(siteKey string) (string, error) {
	config, key := d.GetConfig(), d.GetKey()
	for _, listed := range config.GetPeers() {
		if issued, err := OpenSiteKey(key, listed.SealedIssuedKey); err == nil && subtle.ConstantTimeCompare([]byte(issued), []byte(siteKey)) == 1 {
			return listed.Name, nil
		}
	}
	return "", object.NewError(object.AccessDenied,
		"the site key is unknown: run `rangestore site invite` at the answering site, and `rangestore site add` at the calling one")
}
