// Package clusterkey seals what must not be readable from a disk.
//
// Invariants:
//
//  1. A cluster has one random key for life. It is stored and sent only wrapped by the cluster secret, which is on no data disk.
//  2. Each purpose has its own derived key, or nonces that no other purpose uses.
package clusterkey

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	keySize       = 32
	minSecretSize = 16
	// A wrapped key is a salt, which one of cluster version 2 lacks, and then the nonce, the encrypted key and the tag.
	saltSize, sealedKeySize = 16, 12 + keySize + 16
	// iterationCount is part of the format. Each controller failover unwraps the key.
	iterationCount = 1 << 17
)

// ErrWrongSecret means that the cluster key was wrapped by another cluster secret.
var ErrWrongSecret = errors.New("the cluster secret does not unwrap the cluster key; put the current secret of the cluster in the secret file")

// Secret is a cluster secret. It is comparable.
type Secret struct{ text string }

// ParseSecret reads the content of a secret file. Its encoding (UTF-8, or UTF-16 with a byte-order mark), its line
// endings and the white space around each line are not part of the secret.
func ParseSecret(content []byte) (Secret, error) {
	content, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return Secret{}, fmt.Errorf("decode cluster secret: %w", err)
	}
	var lines [][]byte
	for line := range bytes.FieldsFuncSeq(content, func(r rune) bool { return r == '\r' || r == '\n' }) {
		if line = bytes.TrimSpace(line); len(line) > 0 {
			lines = append(lines, line)
		}
	}
	text := bytes.Join(lines, []byte{'\n'})
	if len(text) < minSecretSize {
		return Secret{}, fmt.Errorf("cluster secret has %d bytes, expected at least %d", len(text), minSecretSize)
	}
	return Secret{string(text)}, nil
}

// DeriveKey returns size bytes that are independent for each purpose.
func (s Secret) DeriveKey(purpose string, size int) []byte {
	return deriveKey([]byte(s.text), purpose, size)
}

func deriveKey(source []byte, purpose string, size int) []byte {
	key, err := hkdf.Key(sha256.New, source, nil, purpose, size)
	if err != nil {
		panic(fmt.Sprintf("derive %d bytes for %q: %v", size, purpose, err))
	}
	return key
}

// CreateWrappedKey generates a cluster key, and returns it wrapped in the format of cluster version 3.
func (s Secret) CreateWrappedKey() []byte { return s.wrapNewKey(generateBytes(saltSize)) }

// CreateUnsaltedKey is CreateWrappedKey in the format of cluster version 2.
func (s Secret) CreateUnsaltedKey() []byte { return s.wrapNewKey(nil) }

func (s Secret) wrapNewKey(salt []byte) []byte {
	return slices.Concat(salt, s.newWrapper(salt).sealValue("", generateBytes(keySize)))
}

func (s Secret) newWrapper(salt []byte) sealer {
	source := []byte(s.text)
	if len(salt) > 0 {
		var err error
		if source, err = pbkdf2.Key(sha256.New, s.text, salt, iterationCount, keySize); err != nil {
			panic(fmt.Sprintf("derive a key with a salt of %d bytes: %v", len(salt), err))
		}
	}
	return newSealer(source, "rangestore cluster key")
}

func generateBytes(size int) []byte {
	result := make([]byte, size)
	rand.Read(result)
	return result
}

func (s Secret) openKey(wrapped []byte) ([]byte, error) {
	sealedOffset := max(0, len(wrapped)-sealedKeySize)
	key, err := s.newWrapper(wrapped[:sealedOffset]).openValue("", wrapped[sealedOffset:])
	if err != nil {
		return nil, ErrWrongSecret
	}
	return key, nil
}

// UnwrapKey returns the cluster key, or ErrWrongSecret.
func (s Secret) UnwrapKey(wrapped []byte) (*Key, error) {
	key, err := s.openKey(wrapped)
	if err != nil {
		return nil, err
	}
	partKeys := deriveKey(key, "rangestore part keys", 2*keySize)
	return &Key{
		blobKeySource: deriveKey(key, "rangestore archive blobs", keySize),
		accessSecrets: newSealer(key, "rangestore access secrets"),
		customerKeys:  deriveKey(key, "rangestore customer keys", keySize),
		partKeyHalves: [2]cipher.Block{newBlock(partKeys[:keySize]), newBlock(partKeys[keySize:])},
	}, nil
}

// Key is the cluster key. It is safe for concurrent use.
type Key struct {
	blobKeySource []byte
	accessSecrets sealer
	customerKeys  []byte
	partKeyHalves [2]cipher.Block
}

// NewPartCipher returns AES-256-GCM under a key that belongs to one write. Each half of that key is writeID, encrypted
// under its own derived key; an HMAC would cost as much as encrypting a 4 KiB part.
func (k *Key) NewPartCipher(writeID [aes.BlockSize]byte) cipher.AEAD {
	key := make([]byte, keySize)
	for index, block := range k.partKeyHalves {
		half := key[index*aes.BlockSize:]
		copy(half, writeID[:])
		block.Encrypt(half, half)
	}
	return newCipher(key)
}

// NewBlobCipher returns AES-256-GCM under a key that belongs to one write of an archive blob. It generates its own nonces.
func (k *Key) NewBlobCipher(writeID []byte) cipher.AEAD {
	aead, _ := cipher.NewGCMWithRandomNonce(newBlock(deriveKey(k.blobKeySource, string(writeID), keySize))) // It does not fail with AES.
	return aead
}

// NewEphemeralCipher returns AES-256-GCM under a random key that exists only in the result.
func NewEphemeralCipher() cipher.AEAD { return newCipher(generateBytes(keySize)) }

func newBlock(key []byte) cipher.Block {
	block, _ := aes.NewCipher(key) // It does not fail with a key of keySize.
	return block
}

func newCipher(key []byte) cipher.AEAD {
	aead, _ := cipher.NewGCM(newBlock(key)) // It does not fail with AES.
	return aead
}

// SealAccessSecret encrypts the secret of an access key. Equal arguments give equal results.
func (k *Key) SealAccessSecret(accessKeyID, secret string) []byte {
	return k.accessSecrets.sealValue(accessKeyID, []byte(secret))
}

// OpenAccessSecret reverses SealAccessSecret.
func (k *Key) OpenAccessSecret(accessKeyID string, sealed []byte) (string, error) {
	secret, err := k.accessSecrets.openValue(accessKeyID, sealed)
	if err != nil {
		return "", fmt.Errorf("open the secret of access key %s: %w", accessKeyID, err)
	}
	return string(secret), nil
}

// sealer is AES-256-GCM with a nonce that is a keyed hash of the input, so a nonce repeats only with the whole message.
type sealer struct {
	aead     cipher.AEAD
	nonceKey []byte
}

func newSealer(source []byte, purpose string) sealer {
	keys := deriveKey(source, purpose, 2*keySize)
	return sealer{aead: newCipher(keys[:keySize]), nonceKey: keys[keySize:]}
}

// sealValue returns the nonce and the ciphertext, which is bound to name.
func (s sealer) sealValue(name string, value []byte) []byte {
	hasher := hmac.New(sha256.New, s.nonceKey)
	fmt.Fprintf(hasher, "%d:%s%s", len(name), name, value)
	nonce := hasher.Sum(nil)[:s.aead.NonceSize()]
	return s.aead.Seal(slices.Clone(nonce), nonce, value, []byte(name))
}

func (s sealer) openValue(name string, sealed []byte) ([]byte, error) {
	size := s.aead.NonceSize()
	if len(sealed) < size {
		return nil, fmt.Errorf("the sealed value has %d bytes, expected at least %d", len(sealed), size)
	}
	return s.aead.Open(nil, sealed[:size], sealed[size:], []byte(name))
}
