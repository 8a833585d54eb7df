package witnessstore

import "github.com/rangestore/rangestore/internal/pb"

// mergeDates reports whether the answer to a request with dates must wait for a sync. It requires the mutex.
func (s *Store) mergeDates(dates *pb.DateLedger) (needsSync bool) {
	if s.table.MergeDates(dates) {
		s.recordChange()
		s.datesChangeCount = s.changeCount
	}
	return dates != nil && s.syncedCount < s.datesChangeCount
}
