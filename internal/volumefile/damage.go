package volumefile

import (
	"errors"
	"time"

	"github.com/rangestore/rangestore/internal/diskerror"
)

// pathCheckInterval limits how often reads compare the open file with its path.
const pathCheckInterval = 100 * time.Millisecond

var (
	errFileReplaced   = errors.New("the path names another file")
	errFileUnreadable = errors.New("the file is unreadable")
)

// isChanged reports whether another program has removed, replaced or resized the file at path. Only
// the writer can set isWriter: to others, an append in progress looks like a file that has grown.
func (f *memberFile) isChanged(path string, isWriter bool) bool {
	expectedSize := f.size.Load()
	size, err := f.file.GetSizeAt(path)
	return diskerror.IsDamage(err) || err == nil && (size < expectedSize || isWriter && size > expectedSize)
}

// isLockedFileChanged is isChanged for the holder of commitMutex. It counts toward Store.GetCommitAge, because on
// a hung file system it blocks the member's batches before they acquire a commit slot.
func (m *Member) isLockedFileChanged() bool {
	s := m.store
	s.pathCheckMutex.Lock()
	s.pathCheckStarts[m] = time.Since(s.openedAt)
	s.pathCheckMutex.Unlock()
	isChanged := m.file.isChanged(m.path, true)
	s.pathCheckMutex.Lock()
	delete(s.pathCheckStarts, m)
	s.pathCheckMutex.Unlock()
	return isChanged
}

// checkPath is reloadIfChanged for readers. It waits for the running batch only if the file has changed, or is being reloaded.
func (m *Member) checkPath() {
	m.fileMutex.RLock()
	isChanged := m.file != nil && m.file.isChanged(m.path, false)
	m.fileMutex.RUnlock()
	if isChanged || m.isReloading.Load() {
		m.commitMutex.Lock()
		defer m.commitMutex.Unlock()
		m.reloadIfChanged()
	}
}

func (m *Member) checkPathIfDue() {
	if now := int64(time.Since(m.store.openedAt)); now >= m.nextPathCheck.Load() {
		m.nextPathCheck.Store(now + int64(pathCheckInterval))
		m.checkPath()
	}
}

// reloadIfChanged makes the member what a restart would find, if that differs from its open file. The
// load reports the records that are missing. It needs commitMutex.
func (m *Member) reloadIfChanged() {
	if m.file == nil || m.store.GetFailure() != nil || !m.isLockedFileChanged() {
		return
	}
	m.store.options.Logger.Warn("a member file was removed, replaced or resized", "path", m.path)
	m.mutex.Lock()
	m.isSealed = true
	m.mutex.Unlock()
	defer m.beginGeneration()
	if m.reloadFile(true) != nil || m.store.GetFailure() != nil {
		return
	}
	// The other program may have synced nothing.
	if err := m.file.file.Sync(); err != nil {
		_ = m.store.FailDisk(err)
	}
	_ = m.syncName() // The next commit repeats it.
}
