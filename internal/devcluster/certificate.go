package devcluster

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"path/filepath"
	"time"
)

const (
	caFileName          = "ca.pem"
	certificateFileName = "s3-certificate.pem"
	keyFileName         = "s3-key.pem"
	validityYears       = 30
)

// createCertificates writes a CA and a certificate for loopback, unless the directory has them. The
// CA's key is discarded, so trusting the CA trusts nothing else.
func createCertificates(directory string) error {
	if _, err := os.Stat(filepath.Join(directory, caFileName)); err == nil {
		return nil
	}
	caKey, caKeyErr := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	serverKey, serverKeyErr := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err := errors.Join(caKeyErr, serverKeyErr); err != nil {
		return err
	}
	notBefore, notAfter := time.Now().AddDate(0, 0, -1), time.Now().AddDate(validityYears, 0, 0)
	ca := &x509.Certificate{Subject: pkix.Name{CommonName: "Rangestore development CA"}, NotBefore: notBefore, NotAfter: notAfter,
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign, SubjectKeyId: []byte(rand.Text())}
	server := &x509.Certificate{Subject: pkix.Name{CommonName: "localhost"}, NotBefore: notBefore, NotAfter: notAfter,
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
		DNSNames: []string{"localhost", "*.localhost"}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	encodedCA, caErr := x509.CreateCertificate(rand.Reader, ca, ca, caKey.Public(), caKey)
	encodedServer, serverErr := x509.CreateCertificate(rand.Reader, server, ca, serverKey.Public(), caKey)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(serverKey)
	if err := errors.Join(caErr, serverErr, keyErr); err != nil {
		return err
	}
	writePEM := func(name, blockType string, content []byte) error {
		return writeFile(filepath.Join(directory, name), pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}))
	}
	if err := errors.Join(writePEM(keyFileName, "PRIVATE KEY", encodedKey), writePEM(certificateFileName, "CERTIFICATE", encodedServer)); err != nil {
		return err
	}
	return writePEM(caFileName, "CERTIFICATE", encodedCA)
}
