package storage

import (
	"cmp"
	"path/filepath"
	"time"
)

// hasFormat1 reports whether the first release wrote the disks. The first readable identity decides, because another disk may hang.
func (s *Service) hasFormat1() bool {
	versions := make(chan int, len(s.slots))
	for _, slot := range s.slots {
		go func() {
			version := 0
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
				return version == 1
			}
		case <-timeout:
			return false
		}
	}
	return false
}
