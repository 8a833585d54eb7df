package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/rangestore/rangestore/internal/replica/evidence"
)

// openHostPage returns the host memory of this node's address in a cluster, or nil. Unlike the page of a store, it outlasts an
// erased directory. It fails while another process has it open.
func (s *Store) openHostPage(clusterID uint64) (*evidence.Page, error) {
	if s.options.OpenMarkPage == nil {
		return nil, nil
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%016x %s", clusterID, s.options.Address))
	return s.options.OpenMarkPage(binary.BigEndian.Uint64(digest[:]))
}

// writeHostMark follows the numbering of the boot, and locks the page until the store closes.
func (b *Boot) writeHostMark() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.hostPage == nil {
		// Without a page, CheckHost fails, which is safe.
		b.hostPage, _ = b.store.openHostPage(b.store.clusterID.Load())
		b.hostPage.WriteMark(evidence.Mark{BootID: b.store.bootID})
	}
}

// CheckHost returns nil if a numbered boot in that cluster has had this node's address on this host, and no other process here
// has it now. Otherwise the host may have taken the address of a node that still runs behind a partition.
func (s *Store) CheckHost(clusterID uint64) error {
	s.boot.mutex.Lock()
	defer s.boot.mutex.Unlock()
	if s.boot.hostPage != nil && s.clusterID.Load() == clusterID {
		return nil
	}
	page, err := s.openHostPage(clusterID)
	if err == nil && page.ReadMark().BootID == 0 {
		err = fmt.Errorf("no node of cluster %016x has had the address %s on this host since its last reboot", clusterID, s.options.Address)
	}
	return errors.Join(err, page.Close())
}
