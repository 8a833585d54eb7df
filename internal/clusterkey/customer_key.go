package clusterkey

import (
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
)

const (
	// CustomerKeySize is the size of the key that a client supplies with SSE-C.
	CustomerKeySize = 32
	verifierSize    = saltSize + 16
)

// CustomerKey combines a client's key with the cluster key, so that neither alone computes anything. It is never stored.
type CustomerKey struct {
	supplied [CustomerKeySize]byte
	root     []byte
}

func computeMAC(key []byte, purpose string, input []byte) []byte {
	hasher := hmac.New(sha256.New, key)
	hasher.Write([]byte(purpose + "\x00"))
	hasher.Write(input)
	return hasher.Sum(nil)
}

// BindCustomerKey returns the CustomerKey for the key that a client has supplied.
func (k *Key) BindCustomerKey(supplied [CustomerKeySize]byte) *CustomerKey {
	return bindCustomerKey(k.customerKeys, supplied)
}

func bindCustomerKey(subkey []byte, supplied [CustomerKeySize]byte) *CustomerKey {
	return &CustomerKey{supplied, computeMAC(subkey, "root", supplied[:])}
}

// customerSubkeyName authenticates a sealed subkey. No access key has this ID.
const customerSubkeyName = "customer subkey"

// SealCustomerSubkey returns the stored form of the subkey of another cluster.
func (k *Key) SealCustomerSubkey(subkey []byte) []byte {
	return k.SealAccessSecret(customerSubkeyName, string(subkey))
}

// ListCustomerSubkeys returns what another site needs, beside the clients' keys, to read the versions with SSE-C: this
// cluster's subkey, and then those in sealed. A subkey alone decrypts nothing.
func (k *Key) ListCustomerSubkeys(sealed [][]byte) ([][]byte, error) {
	subkeys := [][]byte{k.customerKeys}
	for _, foreign := range sealed {
		subkey, err := k.OpenAccessSecret(customerSubkeyName, foreign)
		if err != nil {
			return nil, err
		}
		subkeys = append(subkeys, []byte(subkey))
	}
	return subkeys, nil
}

// RebindCustomerKey returns the key that has created verifier from the same client's key and a subkey in sealed, or nil.
func (k *Key) RebindCustomerKey(c *CustomerKey, sealed [][]byte, verifier []byte) *CustomerKey {
	subkeys, _ := k.ListCustomerSubkeys(sealed) // The controller has opened each of them.
	for _, subkey := range subkeys {
		if rebound := bindCustomerKey(subkey, c.supplied); rebound.MatchesVerifier(verifier) {
			return rebound
		}
	}
	return nil
}

// DeriveBytes returns 32 bytes that are independent for each purpose and input.
func (c *CustomerKey) DeriveBytes(purpose string, input []byte) []byte {
	return computeMAC(c.root, purpose, input)
}

// NewPartCipher returns AES-256-GCM under a key that belongs to one write.
func (c *CustomerKey) NewPartCipher(writeID []byte) cipher.AEAD {
	return newCipher(c.DeriveBytes("part key", writeID))
}

// CreateVerifier returns a random salt and a MAC of it, by which MatchesVerifier recognizes the key.
func (c *CustomerKey) CreateVerifier() []byte {
	salt := generateBytes(saltSize)
	return append(salt, c.DeriveBytes("verifier", salt)...)[:verifierSize]
}

// MatchesVerifier reports whether this key has created verifier.
func (c *CustomerKey) MatchesVerifier(verifier []byte) bool {
	return len(verifier) == verifierSize &&
		hmac.Equal(verifier[saltSize:], c.DeriveBytes("verifier", verifier[:saltSize])[:verifierSize-saltSize])
}
