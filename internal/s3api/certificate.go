package s3api

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	certificateReloadInterval = time.Second
	// certificateReloadTimeout is how long after the start of a reload handshakes wait for it.
	certificateReloadTimeout = time.Second
)

// certificateSource rereads a certificate when a handshake needs it, at most once per interval.
type certificateSource struct {
	certificateFile, keyFile string
	logger                   *slog.Logger
	current                  atomic.Pointer[tls.Certificate]
	// hasFailure belongs to the running reload.
	hasFailure bool

	mutex sync.Mutex
	// reload ends with the latest reload, or at its timeout.
	reload      context.Context
	isReloading bool
	loadedAt    time.Time
}

func loadCertificate(certificateFile, keyFile string, logger *slog.Logger) (*certificateSource, error) {
	certificate, err := readKeyPair(certificateFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("load TLS certificate %q with key %q: %w", certificateFile, keyFile, err)
	}
	source := &certificateSource{certificateFile: certificateFile, keyFile: keyFile, logger: logger, loadedAt: time.Now()}
	source.current.Store(&certificate)
	return source, nil
}

// getCurrent keeps the previous certificate while the files hang, or are invalid, as they are midway through a renewal.
func (s *certificateSource) getCurrent(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	if reload := s.startReloadIfDue(); reload != nil {
		<-reload.Done()
	}
	return s.current.Load(), nil
}

// startReloadIfDue returns nil before the first reload.
func (s *certificateSource) startReloadIfDue() context.Context {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isReloading && time.Since(s.loadedAt) >= certificateReloadInterval {
		var cancel context.CancelFunc
		s.reload, cancel = context.WithTimeout(context.Background(), certificateReloadTimeout)
		s.isReloading = true
		go func() {
			defer cancel()
			s.reloadFiles()
		}()
	}
	return s.reload
}

func (s *certificateSource) reloadFiles() {
	certificate, err := readKeyPair(s.certificateFile, s.keyFile)
	if err == nil {
		if previous := s.current.Swap(&certificate); !bytes.Equal(certificate.Certificate[0], previous.Certificate[0]) {
			s.logger.Info("loaded a new TLS certificate", "file", s.certificateFile)
		}
	} else if !s.hasFailure {
		s.logger.Warn("keeping the previous TLS certificate", "file", s.certificateFile, "error", err)
	}
	s.hasFailure = err != nil
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.loadedAt, s.isReloading = time.Now(), false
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
