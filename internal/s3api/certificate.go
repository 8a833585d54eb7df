package s3api

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"log/slog"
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
	certificate, err := tls.LoadX509KeyPair(certificateFile, keyFile)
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
	certificate, err := tls.LoadX509KeyPair(s.certificateFile, s.keyFile)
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
