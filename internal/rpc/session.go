package rpc

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"slices"
	"sync"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/pb"
)

// session is the authentication of one established connection. Each side proves its secrets again whenever they change,
// so that a connection outlives a rotation if both sides take part in it, and ends otherwise.
type session struct {
	credentials *Credentials
	queue       *sendQueue
	// proofKind is framePing for a client and framePong for a server. A node of cluster version 2 ignores their messages.
	proofKind       frameKind
	keyingMaterial  []byte
	closeConnection func()

	// mutex orders the proofs that are sent, and guards peerKeys, the public keys that the peer has proved last.
	mutex    sync.Mutex
	peerKeys []ed25519.PublicKey
}

// openSession follows a handshake that used handshakeIdentities. closeConnection must not block.
func (c *Credentials) openSession(secured *tls.Conn, handshakeIdentities identityList, queue *sendQueue, proofKind frameKind,
	closeConnection func(),
) (*session, error) {
	state := secured.ConnectionState()
	keyingMaterial, err := state.ExportKeyingMaterial("EXPORTER-rangestore-secret-proof", nil, sha256.Size)
	if err != nil {
		return nil, err
	}
	s := &session{credentials: c, queue: queue, proofKind: proofKind, keyingMaterial: keyingMaterial, closeConnection: closeConnection,
		peerKeys: []ed25519.PublicKey{state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)}}
	if c.sessions.Store(s, nil); !s.hasSharedSecret() {
		s.closeSession()
		return nil, ErrDifferentSecret
	}
	if len(handshakeIdentities) > 1 || !slices.Equal(handshakeIdentities, c.getIdentities()) {
		s.sendProofs()
	}
	return s, nil
}

func (s *session) closeSession() { s.credentials.sessions.Delete(s) }

// getSignedBytes includes kind, so that a proof cannot be reflected to its sender.
func (s *session) getSignedBytes(kind frameKind) []byte {
	return append(slices.Clone(s.keyingMaterial), byte(kind))
}

func (s *session) hasSharedSecret() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.peerKeys, func(key ed25519.PublicKey) bool { return s.credentials.getIdentities().findIdentity(key) != nil })
}

func (s *session) sendProofs() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	message := &pb.SecretProofs{}
	for _, held := range s.credentials.getIdentities() {
		signature := ed25519.Sign(held.privateKey, s.getSignedBytes(s.proofKind))
		message.Proofs = append(message.Proofs, &pb.SecretProof{PublicKey: held.publicKey, Signature: signature})
	}
	_ = s.queue.enqueueFrame(frameHeader{kind: s.proofKind}, message, buffer.Slice{}) // It fails only on a closed connection.
}

// receiveProofs handles the message of a ping or pong from the peer. After an error the connection must close.
func (s *session) receiveProofs(kind frameKind, encoded []byte) error {
	message := &pb.SecretProofs{}
	if err := message.UnmarshalVT(encoded); err != nil || len(message.Proofs) == 0 {
		return err
	}
	var peerKeys []ed25519.PublicKey
	for _, proof := range message.Proofs {
		if len(proof.PublicKey) != ed25519.PublicKeySize || !ed25519.Verify(proof.PublicKey, s.getSignedBytes(kind), proof.Signature) {
			return fmt.Errorf("the peer's proof for public key %x is invalid", proof.PublicKey)
		}
		peerKeys = append(peerKeys, proof.PublicKey)
	}
	s.mutex.Lock()
	s.peerKeys = peerKeys
	s.mutex.Unlock()
	if !s.hasSharedSecret() {
		return ErrDifferentSecret
	}
	return nil
}
