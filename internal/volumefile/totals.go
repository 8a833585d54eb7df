package volumefile

// computeTotals sums the entries of the index.
func (f *memberFile) computeTotals() (sum totals, err error) {
	f.prefetchPages(0, len(f.footer.firstIDs))
	for position := (cursor{}); !position.isDone; {
		entries, err := f.readEntries(&position)
		if err != nil {
			return totals{}, err
		}
		for _, e := range entries {
			sum.addEntry(e, 1)
		}
	}
	return sum, nil
}

// verifyTotals compares totals that came from a footer with the index, once per load, and replaces that footer if they
// differ. Earlier releases stored wrong totals after a read error. If a page is unreadable, the next call tries again.
func (m *Member) verifyTotals() {
	m.fileMutex.RLock()
	f := m.file
	m.fileMutex.RUnlock()
	if f == nil || !f.hasUnverifiedTotals.Load() {
		return
	}
	m.commitMutex.Lock()
	defer m.commitMutex.Unlock()
	// With unread blocks, PresentDigest must stay comparable with fullDigest.
	if m.reloadIfChanged(); m.file != f || f.hasUnreadBlocks || !f.hasUnverifiedTotals.Load() {
		return
	}
	computed, err := f.computeTotals()
	if err != nil {
		return
	}
	if computed != f.totals {
		m.store.options.Logger.Warn("correcting a member's totals", "path", m.path, "stored", f.totals, "computed", computed)
		f.totals, f.isTailTorn = computed, true
		m.publishTotals()
		m.writeFooterIfDue()
	}
	f.hasUnverifiedTotals.Store(false)
}
