package volumefile

import (
	"context"
	"errors"
	"time"

	"github.com/rangestore/rangestore/internal/object"
)

// restorePauseFactor keeps the attempts on a file with slow read errors to a tenth of the time.
const restorePauseFactor = 10

// restoreFormerFileIfDue makes the former file the member again if the disk is full, so that neither a merge nor a repair may fit.
// As after RereadRecords, deleted shards can come back, and the member keeps reporting lost records. It needs maintenanceMutex.
func (m *Member) restoreFormerFileIfDue(ctx context.Context, throttle Throttle) error {
	m.mutex.Lock()
	hasFormerFile, verifiedChangeTime := m.hasFormerFile, m.changedAt
	m.mutex.Unlock()
	if !hasFormerFile || time.Now().Before(m.nextRestoreTime) {
		return nil
	}
	capacity, available, err := m.store.options.FS.GetSpace(m.store.options.Directory)
	if err != nil || available > capacity/100*(100-object.FullDiskPercent) {
		return err
	}
	start := time.Now()
	isCovered := m.isCoveredByFormerFile(ctx, throttle)
	if m.nextRestoreTime = time.Now().Add(max(m.store.options.IdleDelay, restorePauseFactor*time.Since(start))); !isCovered {
		return nil
	}
	m.commitMutex.Lock()
	defer m.commitMutex.Unlock()
	m.mutex.Lock()
	// Unread blocks may hold shards that were not compared.
	isUnchanged := m.hasFormerFile && m.closeErr == nil && m.loadErr == nil && !m.hasUnreadBlocks && m.changedAt.Equal(verifiedChangeTime)
	m.mutex.Unlock()
	if !isUnchanged {
		return nil
	}
	if err := m.store.options.FS.RenameFile(m.path+unreadableSuffix, m.path); err != nil {
		return err
	}
	m.mutex.Lock()
	m.hasFormerFile = false
	m.mutex.Unlock()
	m.store.options.Logger.Warn("restored a member file that has become readable again", "path", m.path)
	defer m.beginGeneration()
	return errors.Join(m.syncName(), m.reloadFile(true))
}

// isCoveredByFormerFile reports whether the former file has no unread records, and a readable copy of each shard of the member.
func (m *Member) isCoveredByFormerFile(ctx context.Context, throttle Throttle) bool {
	former := m.newFormerMember()
	defer former.closeFile(m.store.newMissingError(m.volumeID))
	if info, err := former.GetInfo(); err != nil || info.HasUnreadRecords || former.LoadIndex() != nil {
		return false
	}
	return m.areShardsReadableFrom(ctx, former, throttle)
}
