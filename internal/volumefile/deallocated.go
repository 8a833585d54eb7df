package volumefile

// dropDeallocatedShards rebuilds the index of a sealed archive member by a scan if one of damaged has a deallocated header, as
// after a crash in freeSpaceForMarks. Nobody could repeat that deletion, because the blob's name was in the header. The member
// then reports lost records, so repair restores those that other members have.
func (m *Member) dropDeallocatedShards(damaged []entry) (isRebuilt bool, err error) {
	m.mutex.Lock()
	isSealed := m.isSealed
	m.mutex.Unlock()
	if len(damaged) == 0 || !isSealed || !m.IsArchive() {
		return false, nil
	}
	m.commitMutex.Lock()
	defer m.commitMutex.Unlock()
	isDeallocated := false
	err = m.useLockedFile(func(f *memberFile) (err error) {
		isDeallocated, err = f.hasDeallocatedHeader(damaged)
		return err
	})
	if !isDeallocated {
		return false, err
	}
	return true, m.reloadFile(false)
}

// hasDeallocatedHeader reports whether one of entries is current and has a sector of zeros in an invalid header.
// It stops at the first read error, which may pass.
func (f *memberFile) hasDeallocatedHeader(entries []entry) (bool, error) {
	reader := f.newReader()
	for _, listed := range entries {
		current, exists, err := f.findEntry(listed.id)
		if err != nil {
			return false, err
		} else if !exists {
			continue
		}
		_, isIntact := reader.readHeader(current.offset)
		if !isIntact && reader.hasZeroSector(current.offset, current.getHeaderEnd()) {
			return reader.readErr == nil && reader.err == nil, nil
		}
	}
	return false, nil
}
