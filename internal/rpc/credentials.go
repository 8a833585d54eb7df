package rpc

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"math/big"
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

// Credentials are one node's proof of cluster membership, shared by its Server and Client.
type Credentials struct {
	config    *tls.Config
	secret    clusterkey.Secret
	clusterID atomic.Uint64
	foreign   foreignClusters
}

// NewCredentials derives a key pair from the content of the secret file. Each side of a connection proves
// that it has that key, so certificate dates and names are ignored.
func NewCredentials(secretFileContent []byte) (*Credentials, error) {
	secret, err := clusterkey.ParseSecret(secretFileContent)
	if err != nil {
		return nil, err
	}
	privateKey := ed25519.NewKeyFromSeed(secret.DeriveKey("rangestore internal TLS key", ed25519.SeedSize))
	publicKey := privateKey.Public().(ed25519.PublicKey)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	if err != nil {
		return nil, fmt.Errorf("create TLS certificate: %w", err)
	}
	return &Credentials{secret: secret, config: &tls.Config{
		Certificates:                []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}},
		MinVersion:                  tls.VersionTLS13,
		NextProtos:                  []string{flagsProtocolName, protocolName},
		ClientAuth:                  tls.RequireAnyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		// VerifyConnection replaces chain verification on both sides.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 || !publicKey.Equal(state.PeerCertificates[0].PublicKey) {
				return errors.New("peer has a different cluster secret")
			}
			return nil
		},
	}}, nil
}

// GetAdminToken returns the password of the read-only admin pages. It does not reveal the secret.
func (c *Credentials) GetAdminToken() string {
	return hex.EncodeToString(c.secret.DeriveKey("rangestore admin token", adminTokenSize))
}

// GetSecret returns the cluster secret.
func (c *Credentials) GetSecret() clusterkey.Secret { return c.secret }

// GetContactsKey returns the key that signs contacts which travel over HTTP.
func (c *Credentials) GetContactsKey() []byte {
	return c.secret.DeriveKey("rangestore contacts key", sha256.Size)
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
