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
	"slices"

	"github.com/rangestore/rangestore/internal/clusterkey"
)

const secretIDSize = 8

// ErrDifferentSecret is wrapped by the error of a call to a node that holds none of the caller's secrets.
var ErrDifferentSecret = errors.New("peer has a different cluster secret")

// identity is the key pair that is derived from one secret.
type identity struct {
	secret      clusterkey.Secret
	privateKey  ed25519.PrivateKey
	publicKey   ed25519.PublicKey
	certificate *tls.Certificate
	// serverName asks a server for this identity. It is sent in plain text, so a guessable secret has none.
	serverName string
}

func derivePrivateKey(secret clusterkey.Secret) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(secret.DeriveKey("rangestore internal TLS key", ed25519.SeedSize))
}

// ComputeSecretID returns a public name of secret.
func ComputeSecretID(secret clusterkey.Secret) string {
	digest := sha256.Sum256(derivePrivateKey(secret).Public().(ed25519.PublicKey))
	return hex.EncodeToString(digest[:secretIDSize])
}

func newIdentity(secret clusterkey.Secret) (*identity, error) {
	privateKey, template := derivePrivateKey(secret), &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, privateKey.Public(), privateKey)
	if err != nil {
		return nil, fmt.Errorf("create TLS certificate: %w", err)
	}
	result := &identity{secret: secret, privateKey: privateKey, publicKey: privateKey.Public().(ed25519.PublicKey),
		certificate: &tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: privateKey}}
	if secret.CheckStrength() == nil {
		result.serverName = ComputeSecretID(secret)
	}
	return result, nil
}

// identityList is immutable, and ordered from the oldest secret to the newest.
type identityList []*identity

func (l identityList) findIdentity(publicKey any) *identity {
	if index := slices.IndexFunc(l, func(held *identity) bool { return held.publicKey.Equal(publicKey) }); index >= 0 {
		return l[index]
	}
	return nil
}

// newTLSConfig returns the configuration of one handshake, for either side. The client asks for its newest identity, the server
// presents that one or else its oldest, and the client presents the same. Certificate dates and names are ignored.
func (l identityList) newTLSConfig(protocolNames []string) *tls.Config {
	var shared *identity
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		NextProtos:                  protocolNames,
		ClientAuth:                  tls.RequireAnyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		ServerName:                  l[len(l)-1].serverName,
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			return l[max(0, slices.IndexFunc(l, func(held *identity) bool { return held.serverName == hello.ServerName }))].certificate, nil
		},
		// A client verifies the server before it chooses its certificate.
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return shared.certificate, nil },
		// VerifyConnection replaces chain verification on both sides.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) > 0 {
				shared = l.findIdentity(state.PeerCertificates[0].PublicKey)
			}
			if shared == nil {
				return ErrDifferentSecret
			}
			return nil
		},
	}
}
