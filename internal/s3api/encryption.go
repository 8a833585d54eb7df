package s3api

import (
	"crypto/md5"
	"encoding/base64"
	"net/netip"
	"strings"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/httpserver"
	"github.com/rangestore/rangestore/internal/object"
)

const (
	encryptionAlgorithm = "AES256"
	encryptionHeader    = "x-amz-server-side-encryption"
	kmsKeyHeader        = encryptionHeader + "-aws-kms-key-id"
	kmsContextHeader    = encryptionHeader + "-context"
	customerKeyPrefix   = encryptionHeader + "-customer-"
	sourceKeyPrefix     = "x-amz-copy-source-server-side-encryption-customer-"
)

var managedEncryptionField = []byte(encryptionHeader + ": " + encryptionAlgorithm + "\r\n")

func listCustomerKeyHeaders(prefix string) []string {
	return []string{prefix + "algorithm", prefix + "key", prefix + "key-md5"}
}

// parseEncryption checks the encryption headers of a request that has one, and sets c.customerKey.
func (c *call) parseEncryption() (err error) {
	mode := c.Header.Get(encryptionHeader)
	if mode != "" && c.Header.HasField(customerKeyPrefix+"algorithm") {
		return object.NewError(object.InvalidArgument, "A request cannot have both %s and a customer-provided key.", encryptionHeader)
	}
	if err := encryptionModes.checkValue(encryptionHeader, mode); err != nil {
		return err
	}
	if c.Header.HasField(kmsKeyHeader) || c.Header.HasField(kmsContextHeader) {
		return object.NewError(object.InvalidArgument, "A KMS key or context requires %s: aws:kms, which is not implemented.", encryptionHeader)
	}
	c.customerKey, err = c.parseCustomerKey(customerKeyPrefix)
	return err
}

// parseCustomerKey returns nil if no header has the prefix. Its errors quote no value, because any of them may be a key.
func (c *call) parseCustomerKey(prefix string) (*gateway.CustomerKey, error) {
	algorithm, encodedKey, encodedMD5 := c.Header.Get(prefix+"algorithm"), c.Header.Get(prefix+"key"), c.Header.Get(prefix+"key-md5")
	key, err := base64.StdEncoding.DecodeString(encodedKey)
	switch digest := md5.Sum(key); {
	case algorithm == "" && encodedMD5 == "" && !c.Header.HasField(prefix+"key"):
		return nil, nil
	case !isConfidential(c.server.scheme, c.Header[:c.sentHeaderCount], c.RemoteAddress):
		return nil, object.NewError(object.InvalidArgument,
			"A customer-provided key requires HTTPS. A proxy that terminates TLS must send X-Forwarded-Proto: https.")
	case algorithm == "":
		return nil, object.NewError(object.InvalidArgument, "A customer-provided key requires %salgorithm: %s.", prefix, encryptionAlgorithm)
	case !strings.EqualFold(algorithm, encryptionAlgorithm):
		return nil, object.NewError(invalidEncryptionAlgorithm, "%salgorithm must be %s.", prefix, encryptionAlgorithm)
	case err != nil || len(key) != clusterkey.CustomerKeySize:
		return nil, object.NewError(object.InvalidArgument, "%skey must be %d bytes in base64.", prefix, clusterkey.CustomerKeySize)
	case encodedMD5 != base64.StdEncoding.EncodeToString(digest[:]):
		return nil, object.NewError(object.InvalidArgument, "%skey-md5 must be the MD5 of the decoded key, in base64.", prefix)
	}
	return c.server.gateway.BindCustomerKey([clusterkey.CustomerKeySize]byte(key))
}

// isConfidential reports whether the client used TLS or is on this machine. A client that forges the header exposes only its own key.
func isConfidential(scheme string, header httpserver.Fields, remoteAddress string) bool {
	if clientScheme, _, _ := strings.Cut(header.Get("x-forwarded-proto"), ","); clientScheme != "" {
		return strings.EqualFold(strings.TrimSpace(clientScheme), "https")
	}
	address, _ := netip.ParseAddrPort(remoteAddress)
	return scheme == "https" || address.Addr().IsLoopback()
}

// addEncryptionHeaders describes bytes that are encrypted: with the request's key if it has one.
func (c *call) addEncryptionHeaders() {
	if c.customerKey == nil {
		c.response.AddFields(managedEncryptionField)
		return
	}
	c.response.AddHeader(customerKeyPrefix+"algorithm", encryptionAlgorithm)
	c.response.AddHeader(customerKeyPrefix+"key-MD5", c.Header.Get(customerKeyPrefix+"key-md5"))
}
