package volumefile

// FindShards reports for each of ids whether the index has a shard that is not known to be damaged.
func (m *Member) FindShards(ids []ChunkID) (isIntact []bool, err error) {
	m.checkPath()
	isIntact = make([]bool, len(ids))
	for index, id := range ids {
		err := m.useFile(func(f *memberFile) error {
			found, exists, err := f.findEntry(id)
			isIntact[index] = exists && !found.isDamaged()
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return isIntact, nil
}
