package s3api

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"
)

const certificateReloadInterval = time.Second

// certificateSource rereads a certificate when a handshake needs it, at most once per interval.
type certificateSource struct {
	certificateFile, keyFile string
	logger                   *slog.Logger

	mutex      sync.Mutex
	current    *tls.Certificate
	loadedAt   time.Time
	hasFailure bool
}

func loadCertificate(certificateFile, keyFile string, logger *slog.Logger) (*certificateSource, error) {
	certificate, err := readKeyPair(certificateFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("load TLS certificate %q with key %q: %w", certificateFile, keyFile, err)
	}
	return &certificateSource{certificateFile: certificateFile, keyFile: keyFile, logger: logger, current: &certificate, loadedAt: time.Now()}, nil
}

// getCurrent keeps the previous certificate while the files are invalid, as they are midway through a renewal.
func (s *certificateSource) getCurrent(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.loadedAt) < certificateReloadInterval {
		return s.current, nil
	}
	certificate, err := readKeyPair(s.certificateFile, s.keyFile)
	if err == nil {
		if !bytes.Equal(certificate.Certificate[0], s.current.Certificate[0]) {
			s.logger.Info("loaded a new TLS certificate", "file", s.certificateFile)
		}
		s.current = &certificate
	} else if !s.hasFailure {
		s.logger.Warn("keeping the previous TLS certificate", "file", s.certificateFile, "error", err)
	}
	s.loadedAt, s.hasFailure = time.Now(), err != nil
	return s.current, nil
}

func readKeyPair(certificateFile, keyFile string) (tls.Certificate, error) {
	chain, chainErr := readPEMFile(certificateFile)
	key, keyErr := readPEMFile(keyFile)
	if err := errors.Join(chainErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	certificate, err := tls.X509KeyPair(chain, key)
	if err != nil && (bytes.Contains(key, []byte("BEGIN ENCRYPTED PRIVATE KEY")) || bytes.Contains(key, []byte("Proc-Type: 4,ENCRYPTED"))) {
		err = errors.New("the private key is encrypted; decrypt it with `openssl pkey -in KEY -out NEW_KEY`")
	}
	return certificate, err
}

// readPEMFile removes every byte-order mark, because a chain is often a concatenation of files.
func readPEMFile(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if bytes.HasPrefix(content, []byte("\xff\xfe")) || bytes.HasPrefix(content, []byte("\xfe\xff")) {
		return nil, fmt.Errorf("%s is in UTF-16, expected ASCII or UTF-8", path)
	}
	return bytes.ReplaceAll(content, []byte(byteOrderMark), nil), err
}
