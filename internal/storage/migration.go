package storage

import (
	"cmp"
	"path/filepath"
	"time"

	"github.com/rangestore/rangestore/internal/clusterversion"
)

func (s *Service) approveMigration() error {
	if s.options.BeforeMigration == nil {
		return nil
	}
	if version := s.readIdentityVersion(); version != 0 && version < clusterversion.MinServing {
		return s.options.BeforeMigration(version == clusterversion.Version1)
	}
	return nil
}

// readIdentityVersion returns 0 if no identity is readable. The first readable one decides, because another disk may hang.
func (s *Service) readIdentityVersion() clusterversion.Version {
	versions := make(chan clusterversion.Version, len(s.slots))
	for _, slot := range s.slots {
		go func() {
			var version clusterversion.Version
			// openDisks handles an unreadable identity.
			_ = visitStateFile(s.options.FS, filepath.Join(slot.directory, identityFileName), func(envelope stateEnvelope) error {
				version = envelope.Version
				return nil
			})
			versions <- version
		}()
	}
	timeout := time.After(cmp.Or(s.options.OpenTimeout, defaultOpenTimeout))
	for range s.slots {
		select {
		case version := <-versions:
			if version != 0 {
				return version
			}
		case <-timeout:
			return 0
		}
	}
	return 0
}
