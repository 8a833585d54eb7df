package storage

// GetHighestVolumeID returns the highest volume ID of any member, or 0.
func (s *Service) GetHighestVolumeID() (highest uint64) {
	for _, d := range s.listDisks() {
		if members := d.store.ListMembers(); len(members) > 0 {
			highest = max(highest, members[len(members)-1].GetVolumeID())
		}
	}
	return highest
}
