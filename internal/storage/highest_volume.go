package storage

// GetHighestVolumeID returns the highest volume ID of any member that holds object bytes, or 0.
func (s *Service) GetHighestVolumeID() (highest uint64) {
	for _, d := range s.listDisks() {
		for _, member := range d.store.ListMembers() {
			if !member.IsArchive() {
				highest = max(highest, member.GetVolumeID())
			}
		}
	}
	return highest
}
