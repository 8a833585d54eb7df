package gateway

import (
	"cmp"
	"crypto/cipher"
	"crypto/md5"
	"crypto/subtle"
	"slices"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// CustomerKey is the key of a request with SSE-C. nil stands for a request without one.
type CustomerKey struct{ key *clusterkey.CustomerKey }

// BindCustomerKey returns the CustomerKey for the key that a client has supplied.
func (g *Gateway) BindCustomerKey(supplied [clusterkey.CustomerKeySize]byte) (*CustomerKey, error) {
	key, err := g.requireKey()
	if err != nil {
		return nil, err
	}
	return &CustomerKey{key.BindCustomerKey(supplied)}, nil
}

// checkPresence fails unless the request has a key exactly if the object or upload has one.
func (c *CustomerKey) checkPresence(isRequired bool) error {
	switch {
	case c == nil && isRequired:
		return object.NewError(object.InvalidRequest, "the object is encrypted with a customer-provided key, which the request must supply")
	case c != nil && !isRequired:
		return object.NewError(object.InvalidRequest, "the request supplies a customer-provided key, but the object is not encrypted with one")
	}
	return nil
}

// checkVerifier takes that of a version or an upload, which is empty without SSE-C.
func (c *CustomerKey) checkVerifier(verifier []byte) error {
	if err := c.checkPresence(len(verifier) > 0); err != nil || c == nil || c.key.MatchesVerifier(verifier) {
		return err
	}
	return object.NewError(object.InvalidRequest, "the customer-provided key is not the one with which the object is encrypted")
}

// matchCustomerKey is checkVerifier for a version, which another site may have encrypted. It returns the key of that version.
func (g *Gateway) matchCustomerKey(c *CustomerKey, verifier []byte) (*CustomerKey, error) {
	err := c.checkVerifier(verifier)
	if err == nil || c == nil || g.getSites == nil {
		return c, err
	}
	if foreign := g.getKey().RebindCustomerKey(c.key, g.getSites().GetSealedCustomerKeys(), verifier); foreign != nil {
		return &CustomerKey{foreign}, nil
	}
	return nil, err
}

// addVerifier does not change attributes.
func (c *CustomerKey) addVerifier(attributes *pb.ObjectAttributes) *pb.ObjectAttributes {
	if c != nil {
		attributes = cmp.Or(attributes.CloneVT(), &pb.ObjectAttributes{})
		attributes.CustomerKeyVerifier = c.key.CreateVerifier()
	}
	return attributes
}

// getFingerprintText returns text that is part of stored fingerprints. It is secret, so they reveal nothing of their other fields.
func (c *CustomerKey) getFingerprintText(caller *Caller) string {
	if c != nil {
		return string(c.key.DeriveBytes("fingerprint", []byte(caller.getTokenBuilder().GetText())))
	}
	return ""
}

// NewPartCipher implements upload.CustomerKey.
func (c *CustomerKey) NewPartCipher(writeID []byte) cipher.AEAD { return c.key.NewPartCipher(writeID) }

// MaskDigests implements upload.CustomerKey. Equal content under one object key keeps its ETag, so that a part can be
// sent again, and a request token still detects another body.
func (c *CustomerKey) MaskDigests(part *pb.Part, objectKey string) {
	algorithm := []byte{byte(part.Checksum.GetAlgorithm())}
	input := slices.Concat(part.Md5, algorithm, part.Checksum.GetValue(), []byte(objectKey))
	part.Md5 = c.key.DeriveBytes("ETag", input)[:md5.Size]
	part.Checksum = c.applyMask(part.Checksum, part.Md5)
}

// applyMask encrypts or decrypts a copy of a checksum. A salt is random, or a MAC of the checksum.
func (c *CustomerKey) applyMask(sum *pb.Checksum, salt []byte) *pb.Checksum {
	if c != nil && sum != nil {
		sum = sum.CloneVT()
		sum.MaskSalt = salt
		mask := c.key.DeriveBytes("checksum mask", salt)
		for len(mask) < len(sum.Value) {
			mask = append(mask, c.key.DeriveBytes("checksum mask extension", mask)...)
		}
		subtle.XORBytes(sum.Value, sum.Value, mask)
	}
	return sum
}

// unmaskVersion does not change result.Version, which other requests may share.
func (c *CustomerKey) unmaskVersion(result VersionResult) VersionResult {
	if sum := result.Version.GetChecksum(); c != nil && sum != nil {
		result.Version = result.Version.CloneVT()
		result.Version.Checksum = c.applyMask(sum, sum.MaskSalt)
	}
	return result
}

// unmaskParts returns copies of SSE-C parts. Without a key they have no checksums.
func (c *CustomerKey) unmaskParts(parts ...*pb.Part) (unmasked []*pb.Part) {
	for _, part := range parts {
		if part = part.CloneVT(); c == nil {
			part.Checksum = nil
		}
		part.Checksum, unmasked = c.applyMask(part.Checksum, part.Md5), append(unmasked, part)
	}
	return unmasked
}
