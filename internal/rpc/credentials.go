package rpc

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/rangestore/rangestore/internal/clusterkey"
)

const (
	adminTokenSize = 16
	// protocolName makes the handshake refuse the first release, which would skip the commands that it does not know.
	// Later releases share it, so that they can run side by side; package clusterversion separates them.
	protocolName = "rangestore/2"
	// flagsProtocolName adds frameFlags, and is chosen if both sides offer it.
	flagsProtocolName = "rangestore/3"
	firstProtocolName = "rangestore/1"
)

// Credentials are one node's proof of cluster membership, shared by its Server and Client. They hold one cluster
// secret, or several during a rotation. Two nodes communicate while they hold a common one.
type Credentials struct {
	identities    atomic.Pointer[identityList]
	sessions      sync.Map // set of *session
	protocolNames []string
	clusterID     atomic.Uint64
	foreign       foreignClusters
}

// NewCredentials returns credentials with the secret in the content of a secret file.
func NewCredentials(secretFileContent []byte) (*Credentials, error) {
	secret, err := clusterkey.ParseSecret(secretFileContent)
	if err != nil {
		return nil, err
	}
	credentials := &Credentials{protocolNames: []string{flagsProtocolName, protocolName}}
	return credentials, credentials.SetSecrets(secret)
}

// SetSecrets replaces the secrets with one or more, oldest first, and closes the connections whose peer holds none of them.
func (c *Credentials) SetSecrets(secrets ...clusterkey.Secret) (err error) {
	identities := make(identityList, len(secrets))
	for index, secret := range secrets {
		if identities[index], err = newIdentity(secret); err != nil {
			return err
		}
	}
	c.identities.Store(&identities)
	for key := range c.sessions.Range {
		if established := key.(*session); established.hasSharedSecret() {
			go established.sendProofs()
		} else {
			established.closeConnection()
		}
	}
	return nil
}

func (c *Credentials) getIdentities() identityList { return *c.identities.Load() }

// ListSecrets returns the secrets, oldest first.
func (c *Credentials) ListSecrets() (secrets []clusterkey.Secret) {
	for _, held := range c.getIdentities() {
		secrets = append(secrets, held.secret)
	}
	return secrets
}

// GetSecret returns the oldest secret.
func (c *Credentials) GetSecret() clusterkey.Secret { return c.getIdentities()[0].secret }

// UnwrapKey returns the cluster key, or clusterkey.ErrWrongSecret if none of the secrets unwraps it.
func (c *Credentials) UnwrapKey(wrapped []byte) (*clusterkey.Key, error) {
	for _, secret := range c.ListSecrets() {
		if key, err := secret.UnwrapKey(wrapped); err == nil {
			return key, nil
		}
	}
	return nil, clusterkey.ErrWrongSecret
}

// ListAdminTokens returns the passwords of the read-only admin pages, newest first. They do not reveal the secrets.
func (c *Credentials) ListAdminTokens() (tokens []string) {
	for _, secret := range slices.Backward(c.ListSecrets()) {
		tokens = append(tokens, hex.EncodeToString(secret.DeriveKey("rangestore admin token", adminTokenSize)))
	}
	return tokens
}

// GetAdminToken returns the newest admin token.
func (c *Credentials) GetAdminToken() string { return c.ListAdminTokens()[0] }

// ListContactsKeys returns the keys that verify contacts which travel over HTTP. The first signs them.
func (c *Credentials) ListContactsKeys() (keys [][]byte) {
	for _, secret := range c.ListSecrets() {
		keys = append(keys, secret.DeriveKey("rangestore contacts key", sha256.Size))
	}
	return keys
}

// SetClusterID makes every later frame carry id, and refuses frames that carry another. A node
// that has not joined a cluster has the ID 0, which matches any.
func (c *Credentials) SetClusterID(id uint64) { c.clusterID.Store(id) }

// GetClusterID returns the value of the last SetClusterID, or 0.
func (c *Credentials) GetClusterID() uint64 { return c.clusterID.Load() }

func (c *Credentials) checkClusterID(peerID uint64) error {
	if id := c.clusterID.Load(); id != 0 && peerID != 0 && id != peerID {
		return fmt.Errorf("nodes belong to different clusters, %016x and %016x", id, peerID)
	}
	return nil
}
