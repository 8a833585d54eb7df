// Package clusterkey seals what must not be readable from a disk.
//
// Invariants:
//
//  1. The cluster key is a list of random data keys. It is stored and sent only whole, wrapped by the cluster secret,
//     which is on no data disk.
//  2. Each purpose has its own derived key, or nonces that no other purpose uses.
//  3. The list only grows, and its active index only rises. A wrapped key that lacks a data key supersedes none that
//     has it, so nothing that replaces or deletes a superseded one can lose a data key.
//  4. The active data key seals new parts, shard owners, archive blobs and access secrets. A part records the index of
//     its key; the others are opened with the key that authenticates them.
//  5. The first data key stays in use for SSE-C and witness marks.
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
	// saltSize and sealOverhead, the nonce and the tag, are those of a wrapped key; see wrappedKey.
	saltSize, sealOverhead = 16, 12 + 16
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

// UnwrapKey returns the cluster key, or ErrWrongSecret.
func (s Secret) UnwrapKey(wrapped []byte) (*Key, error) {
	parsed := parseWrappedKey(wrapped)
	material, err := s.openDataKeys(parsed)
	if err != nil {
		return nil, err
	}
	key := &Key{
		activeIndex:  uint32(parsed.ActiveIndex),
		customerKeys: deriveKey(material[:keySize], "rangestore customer keys", keySize),
	}
	for source := range slices.Chunk(material, keySize) {
		partKeys := deriveKey(source, "rangestore part keys", 2*keySize)
		key.dataKeys = append(key.dataKeys, &DataKey{
			blobKeySource: deriveKey(source, "rangestore archive blobs", keySize),
			accessSecrets: newSealer(source, "rangestore access secrets"),
			sessions:      newSealer(source, "rangestore sessions"),
			partKeyHalves: [2]cipher.Block{newBlock(partKeys[:keySize]), newBlock(partKeys[keySize:])},
		})
	}
	return key, nil
}

// Key is the cluster key. It is safe for concurrent use.
type Key struct {
	dataKeys     []*DataKey
	activeIndex  uint32
	customerKeys []byte
	// forks are the keys of other histories of the cluster, which only OpenBlob uses.
	forks []*Key
}

// WithFork returns a copy of k that also opens the archive blobs of fork.
func (k *Key) WithFork(fork *Key) *Key {
	extended := *k
	extended.forks = append(slices.Clone(k.forks), fork)
	return &extended
}

// DataKey holds the keys that are derived from one data key.
type DataKey struct {
	blobKeySource []byte
	accessSecrets sealer
	sessions      sealer
	partKeyHalves [2]cipher.Block
}

// GetActiveIndex returns the index of the data key for new data.
func (k *Key) GetActiveIndex() uint32 { return k.activeIndex }

// GetActiveKey returns the data key for new data.
func (k *Key) GetActiveKey() *DataKey { return k.dataKeys[k.activeIndex] }

// FindDataKey returns nil if the key with index was added after k was unwrapped.
func (k *Key) FindDataKey(index uint32) *DataKey {
	if uint64(index) >= uint64(len(k.dataKeys)) {
		return nil
	}
	return k.dataKeys[index]
}

// openWithAnyKey returns the first success of open, from the newest data key to the oldest, or else its last error.
func (k *Key) openWithAnyKey(open func(*DataKey) ([]byte, error)) (opened []byte, err error) {
	for _, dataKey := range slices.Backward(k.dataKeys) {
		if opened, err = open(dataKey); err == nil {
			break
		}
	}
	return opened, err
}

// NewPartCipher returns AES-256-GCM under a key that belongs to one write. Each half of that key is writeID, encrypted
// under its own derived key; an HMAC would cost as much as encrypting a 4 KiB part.
func (k *DataKey) NewPartCipher(writeID [aes.BlockSize]byte) cipher.AEAD {
	key := make([]byte, keySize)
	for index, block := range k.partKeyHalves {
		half := key[index*aes.BlockSize:]
		copy(half, writeID[:])
		block.Encrypt(half, half)
	}
	return newCipher(key)
}

// SealBlob appends the encrypted form of an archive blob to destination.
func (k *Key) SealBlob(destination, writeID []byte, name string, data []byte) []byte {
	return k.GetActiveKey().newBlobCipher(writeID).Seal(destination, nil, data, []byte(name))
}

// OpenBlob reverses SealBlob. It does not change sealed.
func (k *Key) OpenBlob(writeID []byte, name string, sealed []byte) ([]byte, error) {
	destination := make([]byte, 0, len(sealed))
	opened, err := k.openWithAnyKey(func(dataKey *DataKey) ([]byte, error) {
		return dataKey.newBlobCipher(writeID).Open(destination, nil, sealed, []byte(name))
	})
	for index := 0; err != nil && index < len(k.forks); index++ {
		opened, err = k.forks[index].OpenBlob(writeID, name, sealed)
	}
	return opened, err
}

// newBlobCipher returns AES-256-GCM under a key that belongs to one write of an archive blob.
// It generates its own nonces.
func (k *DataKey) newBlobCipher(writeID []byte) cipher.AEAD {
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

// SealAccessSecret encrypts the secret of an access key. Equal arguments and data keys give equal results.
func (k *Key) SealAccessSecret(accessKeyID, secret string) []byte {
	return k.GetActiveKey().accessSecrets.sealValue(accessKeyID, []byte(secret))
}

// OpenAccessSecret reverses SealAccessSecret.
func (k *Key) OpenAccessSecret(accessKeyID string, sealed []byte) (string, error) {
	secret, err := k.openWithAnyKey(func(dataKey *DataKey) ([]byte, error) {
		return dataKey.accessSecrets.openValue(accessKeyID, sealed)
	})
	if err != nil {
		return "", fmt.Errorf("open the secret of access key %s: %w", accessKeyID, err)
	}
	return string(secret), nil
}

// SealSession encrypts the content of the token of the session with this key ID. It uses the first data key, which every
// node has. That alone forges nothing, because a session's secret also derives from that of its parent key.
func (k *Key) SealSession(keyID string, content []byte) []byte {
	return k.dataKeys[0].sessions.sealValue(keyID, content)
}

// OpenSession reverses SealSession.
func (k *Key) OpenSession(keyID string, sealed []byte) ([]byte, error) {
	return k.dataKeys[0].sessions.openValue(keyID, sealed)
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
