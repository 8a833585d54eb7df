package rpc

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"math/big"
	"sync/atomic"
)

const (
	minSecretSize  = 16
	adminTokenSize = 16
	// protocolName carries the version of the frame format.
	protocolName = "rangestore/1"
)

// Credentials are one node's proof of cluster membership, shared by its Server and Client.
type Credentials struct {
	config      *tls.Config
	adminToken  string
	contactsKey []byte
	clusterID   atomic.Uint64
}

// NewCredentials derives a key pair from the cluster secret. Each side of a connection proves that
// it has that key, so certificate dates and names are ignored. A byte-order mark and surrounding
// white space are not part of the secret.
func NewCredentials(secret []byte) (*Credentials, error) {
	secret = bytes.TrimSpace(bytes.TrimPrefix(secret, []byte("\ufeff")))
	if len(secret) < minSecretSize {
		return nil, fmt.Errorf("cluster secret has %d bytes, expected at least %d", len(secret), minSecretSize)
	}
	seed, err := hkdf.Key(sha256.New, secret, nil, "rangestore internal TLS key", ed25519.SeedSize)
	if err != nil {
		return nil, fmt.Errorf("derive TLS key: %w", err)
	}
	privateKey := ed25519.NewKeyFromSeed(seed)
	publicKey := privateKey.Public().(ed25519.PublicKey)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	if err != nil {
		return nil, fmt.Errorf("create TLS certificate: %w", err)
	}
	adminToken, err := hkdf.Key(sha256.New, secret, nil, "rangestore admin token", adminTokenSize)
	if err != nil {
		return nil, fmt.Errorf("derive admin token: %w", err)
	}
	contactsKey, err := hkdf.Key(sha256.New, secret, nil, "rangestore contacts key", sha256.Size)
	if err != nil {
		return nil, fmt.Errorf("derive contacts key: %w", err)
	}
	return &Credentials{contactsKey: contactsKey, adminToken: hex.EncodeToString(adminToken), config: &tls.Config{
		Certificates:                []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}},
		MinVersion:                  tls.VersionTLS13,
		NextProtos:                  []string{protocolName},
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
func (c *Credentials) GetAdminToken() string { return c.adminToken }

// GetContactsKey returns the key that signs contacts which travel over HTTP.
func (c *Credentials) GetContactsKey() []byte { return c.contactsKey }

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
