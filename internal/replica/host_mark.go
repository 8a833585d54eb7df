package replica

import (
	"slices"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/evidence"
)

// SelectLocalBoots returns those of entries that are this store's boot, or that have run on this host and ended. Any other
// may still run behind a partition. The mark of a store outlasts its erased directory, but no reboot.
func (s *Store) SelectLocalBoots(entries []*pb.BootEntry) []*pb.BootEntry {
	return slices.DeleteFunc(slices.Clone(entries), func(entry *pb.BootEntry) bool { return !s.isLocalBoot(entry) })
}

func (s *Store) isLocalBoot(entry *pb.BootEntry) bool {
	if s.beginUse() == nil {
		defer s.endUse()
		if entry.StoreId == s.storeID {
			return entry.BootId == s.bootID || coversBoot(s.syncs.page.ReadMark(), entry)
		}
	}
	if s.options.OpenMarkPage == nil {
		return false
	}
	page, err := s.options.OpenMarkPage(entry.StoreId) // It fails while a process uses that store.
	if err != nil {
		return false
	}
	defer page.Close()
	return coversBoot(page.ReadMark(), entry)
}

// coversBoot also accepts the mark of a later boot, which may have ended before any witness heard of it.
func coversBoot(mark evidence.Mark, entry *pb.BootEntry) bool {
	return mark.BootID == entry.BootId || mark.Number > entry.Number
}
