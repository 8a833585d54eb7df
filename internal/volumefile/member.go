package volumefile

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/delegation"
	"github.com/rangestore/rangestore/internal/diskerror"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// Member holds one shard of each chunk of a volume. It is safe for concurrent use.
//
// Lock order: maintenanceMutex, commitMutex, fileMutex, then Store.mutex, or mutex and memberTable.mutex.
type Member struct {
	store    *Store
	volumeID uint64
	slot     uint32
	path     string
	seed     checksumSeed
	lastUse  atomic.Int64
	// generation counts the files that have replaced the one at path. It changes under commitMutex and mutex.
	generation atomic.Uint64
	// nextPathCheck is the time since Store.openedAt from which a read checks the path again.
	nextPathCheck atomic.Int64
	// hasGarbage means that the member may have space to reclaim. Only markGarbage sets it.
	hasGarbage atomic.Bool
	// hasUrgentWrite means that the first group of queue has an urgent shard.
	hasUrgentWrite atomic.Bool
	// isReloading means that totals may describe an index that reloadFile has discarded.
	isReloading atomic.Bool

	// maintenanceMutex serializes ReclaimSpace and removal.
	maintenanceMutex sync.Mutex
	// These two are guarded by it. awaitedSpace is the free space that a due rewrite needs, or 0. compactedWaste is the
	// allocated size beyond the needed one that the last compactInPlace has left.
	awaitedSpace, compactedWaste int64
	// awaitsIdleDisk, also guarded by it, means that only padding makes a rewrite due.
	awaitsIdleDisk bool
	// nextRestoreTime, also guarded by it, delays restoreFormerFileIfDue.
	nextRestoreTime time.Time
	// commitMutex is held by the one goroutine that may change file or its content.
	commitMutex sync.Mutex
	// changedIDs is non-nil during a rewrite, which must then catch up with these chunks.
	changedIDs map[ChunkID]struct{}
	// isNameUnsynced, guarded by commitMutex, means that a crash could bring back an earlier file.
	isNameUnsynced bool
	// [formerFooterStart, formerFooterEnd), guarded by commitMutex, is the footer of the index that was discarded last.
	formerFooterStart, formerFooterEnd int64
	// changedBytes is the size of the shards written since the rewrite began.
	changedBytes atomic.Int64
	// fileMutex is held shared during reads, and exclusively, in addition to commitMutex, to replace
	// file or its footer.
	fileMutex sync.RWMutex
	// file is nil while the member is not loaded.
	file *memberFile

	// countedBytes is the member's share of the totals of its memberTable, whose mutex guards it.
	countedBytes int64

	mutex stateMutex
	queue []*commitGroup
	// isCommitting means that a goroutine is draining queue.
	isCommitting bool
	isSealed     bool
	// closeErr is returned for every operation once the member is removed or closed.
	closeErr error
	// acceptedBytes and acceptedCount measure the client writes, to detect that the member is full.
	acceptedBytes, acceptedCount int64
	// totals is a copy that outlives file. It is valid if hasTotals is set.
	totals    totals
	hasTotals bool
	// changedAt is the time of the last batch.
	changedAt time.Time
	// loadErr is the reason why the last load failed.
	loadErr error
	// If hasLostRecords is set, expectedDigest is the PresentDigest with those records.
	hasLostRecords bool
	expectedDigest uint64
	// The lost records may be in blocks that the last load could not read, or in the file with unreadableSuffix.
	hasUnreadBlocks, hasFormerFile bool
	// hasLossEvidence means that a digest has shown the unread blocks to hide records, or can show that they hide none.
	hasLossEvidence bool
	// lossCount is pb.MemberInfo.LossCount.
	lossCount uint64
	// hasFullHistory is pb.ListShardsResponse.HasFullHistory.
	hasFullHistory bool
	// fences needs no stored form, because a restart seals the member.
	fences map[delegation.ID]struct{}
}

// IsArchive reports whether the member belongs to an archive volume.
func (m *Member) IsArchive() bool { return object.IsArchiveVolume(m.volumeID) }

// GetVolumeID returns the ID of the member's volume.
func (m *Member) GetVolumeID() uint64 { return m.volumeID }

// GetSlot returns the member's position in its volume.
func (m *Member) GetSlot() uint32 { return m.slot }

// isFileLost reports whether the file is missing or unreadable, after another attempt to load it.
func (m *Member) isFileLost() bool {
	m.mutex.Lock()
	loadErr := m.loadErr
	m.mutex.Unlock()
	isLost := func(err error) bool { return errors.Is(err, object.NoSuchMember) || errors.Is(err, errFileUnreadable) }
	return isLost(loadErr) && isLost(m.LoadIndex())
}

// isDamaged includes a negative DamagedCount, which the listing of a repair corrects.
func (m *Member) isDamaged() bool {
	return m.totals.DamagedCount != 0 || m.hasLostRecords || m.loadErr != nil
}

func (m *Member) mayLackNoRecord() bool {
	return m.hasUnreadRecords() && m.loadErr == nil && !m.hasFormerFile && !m.hasLossEvidence
}

// HasTotals reports whether LoadTotals would return without I/O.
func (m *Member) HasTotals() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.hasTotals && m.loadErr == nil
}

// LoadTotals recovers the member unless that has succeeded before.
func (m *Member) LoadTotals() error {
	if m.HasTotals() {
		return nil
	}
	return m.LoadIndex()
}

// GetInfo summarizes the member. The first call after a restart waits for its recovery. A member
// whose file is missing is object.NoSuchMember. After another failure to load, it is damaged.
func (m *Member) GetInfo() (*pb.MemberInfo, error) {
	m.checkPath()
	err := m.LoadTotals()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err != nil && (m.loadErr == nil || errors.Is(err, object.NoSuchMember)) {
		return nil, err
	}
	return &pb.MemberInfo{
		VolumeId: m.volumeID, Slot: m.slot, IsSealed: m.isSealed, IsDamaged: m.isDamaged(), LossCount: m.lossCount,
		ShardCount: uint64(m.totals.ShardCount), StoredBytes: m.totals.StoredBytes, InventoryDigest: m.totals.IntactDigest,
		HasUnreadRecords: m.hasUnreadRecords(), IsUnreadable: errors.Is(m.loadErr, errFileUnreadable), HasFullHistory: m.hasFullHistory,
		MayLackNoRecord: m.mayLackNoRecord(),
	}, nil
}

// ConfirmRepair stops reporting records whose chunk IDs were lost with their headers, and discards unread records. The caller
// has read lossCount, then compared the inventory with the other members' and restored what was missing.
func (m *Member) ConfirmRepair(lossCount uint64) error {
	m.commitMutex.Lock()
	defer m.commitMutex.Unlock()
	m.reloadIfChanged()
	m.mutex.Lock()
	isCurrent := m.lossCount == lossCount
	m.mutex.Unlock()
	if isCurrent {
		if err := m.removeFormerFile(); err != nil {
			return err
		}
		m.mutex.Lock()
		m.hasLostRecords = false
		m.markGarbage() // A damaged member is not rewritten.
		m.mutex.Unlock()
	}
	if m.file != nil { // Every later load would replay the rebuilt shards.
		m.file.isSettled = true
		m.file.hasUnreadBlocks = m.file.hasUnreadBlocks && !isCurrent
		m.writeFooterIfDue()
	}
	return nil
}

func (m *Member) publishTotals() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.totals, m.hasTotals = m.file.totals, true
	m.hasLostRecords = m.hasLostRecords && m.totals.PresentDigest != m.expectedDigest
}

// useFile calls read with the loaded file, and again after rebuilding a damaged footer.
func (m *Member) useFile(read func(*memberFile) error) error {
	m.lastUse.Store(m.store.useCount.Add(1))
	m.fileMutex.RLock()
	if m.file != nil {
		if err := read(m.file); !errors.Is(err, errFooterDamaged) {
			m.fileMutex.RUnlock()
			return err
		}
	}
	m.fileMutex.RUnlock()
	m.commitMutex.Lock()
	defer m.commitMutex.Unlock()
	return m.useLockedFile(read)
}

// useLockedFile is useFile for the holder of commitMutex.
func (m *Member) useLockedFile(use func(*memberFile) error) error {
	if m.file == nil {
		if err := m.loadFile(true); err != nil {
			return err
		}
	}
	err := use(m.file)
	if !errors.Is(err, errFooterDamaged) {
		return err
	}
	m.store.options.Logger.Warn("rebuilding a member's index", "path", m.path, "error", err)
	if err := m.reloadFile(false); err != nil {
		return err
	}
	return use(m.file)
}

// reloadFile discards the index and recovers the file again. It needs commitMutex.
func (m *Member) reloadFile(useFooter bool) error {
	m.isReloading.Store(true)
	defer m.isReloading.Store(false)
	m.replaceFile(nil)
	return m.loadFile(useFooter)
}

func (m *Member) loadFile(useFooter bool) error {
	m.mutex.Lock()
	closeErr := m.closeErr
	m.mutex.Unlock()
	if closeErr != nil {
		return closeErr
	}
	loaded, lostDigest, err := m.recoverPath(useFooter)
	m.mutex.Lock()
	if err != nil && m.loadErr == nil {
		m.store.options.Logger.Error("a member cannot be loaded", "error", err)
	}
	m.loadErr, m.isSealed = err, m.isSealed || err != nil
	if err == nil && !m.hasTotals {
		m.markGarbage()
	}
	if err == nil && m.hasTotals && loaded.totals.PresentDigest != m.totals.PresentDigest {
		lostDigest = loaded.totals.PresentDigest ^ m.totals.PresentDigest
	}
	if err == nil {
		m.hasUnreadBlocks = loaded.hasUnreadBlocks
		m.hasLossEvidence = m.hasUnreadBlocks && (m.hasLossEvidence || loaded.fullDigest != nil || lostDigest != 0)
	}
	if err == nil && m.hasUnreadBlocks && (!m.hasTotals || loaded.footer.offset > 0 ||
		lostDigest == 0 && (loaded.unreadableStart < m.formerFooterStart || loaded.unreadableEnd > m.formerFooterEnd)) {
		// The trailer that would show a loss may be unreadable itself, and no digest shows a record that replaces another.
		lostDigest = unknownDigest
	}
	if err == nil && lostDigest != 0 {
		if !m.hasLostRecords {
			m.expectedDigest = loaded.totals.PresentDigest ^ lostDigest
		}
		m.hasLostRecords, m.hasFullHistory = true, false
		m.lossCount++
		m.store.options.Logger.Error("a member has unreadable records", "path", m.path)
	}
	m.mutex.Unlock()
	if err != nil {
		return err
	}
	m.replaceFile(loaded)
	m.writeFooterIfDue()
	return nil
}

// recoverPath opens and recovers the file. The error is object.NoSuchMember if that is missing, and
// object.ShardDamaged if it is unreadable.
func (m *Member) recoverPath(useFooter bool) (loaded *memberFile, lostDigest uint64, err error) {
	file, err := m.store.options.FS.OpenFile(m.path)
	if err == nil {
		if loaded, lostDigest, err = recoverFile(pacedFile{file, &m.store.pacer}, m.seed, useFooter); err == nil && loaded.end != loaded.footer.end {
			// After a process crash the tail may be readable and still not durable.
			if err = file.Sync(); err != nil {
				err = m.store.FailDisk(err)
			}
		}
		if err != nil {
			err = errors.Join(err, file.Close())
		}
	} else if diskerror.IsDamage(err) {
		err = fmt.Errorf("%w: %w", errFileUnreadable, err)
	}
	switch {
	case diskerror.ClassifyError(err) == diskerror.Refused:
		err = errors.Join(m.store.FailDisk(err), err)
	case errors.Is(err, fs.ErrNotExist):
		err = object.NewError(object.NoSuchMember, "file %q is missing", m.path)
	case errors.Is(err, errFileUnreadable):
		err = errors.Join(object.NewError(object.ShardDamaged, "file %q is unreadable", m.path), err)
	case err != nil:
		err = fmt.Errorf("load member %q: %w", m.path, err)
	}
	return loaded, lostDigest, err
}

// syncName makes the directory entry of the file durable. It needs commitMutex.
func (m *Member) syncName() error {
	err := m.store.syncDirectory()
	m.isNameUnsynced = err != nil
	return err
}

// replaceFile closes the current file, if any, and installs next, which may be nil.
func (m *Member) replaceFile(next *memberFile) {
	m.fileMutex.Lock()
	previous := m.file
	m.file = next
	m.fileMutex.Unlock()
	if previous != nil {
		// Everything acknowledged is synced, so a failure to close loses nothing.
		_ = previous.file.Close()
		m.formerFooterStart, m.formerFooterEnd = previous.footer.start, previous.footer.end
	}
	if next != nil {
		m.publishTotals()
	}
	m.store.setLoaded(m, next != nil)
}

// beginGeneration follows the replacement of the file at path, under the same hold of commitMutex. It discards the damage
// that was found in the former file, because an intact shard can have an equal entry in the new one.
func (m *Member) beginGeneration() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.generation.Add(1)
	for _, group := range m.queue {
		group.damagedEntries = nil
	}
}

// writeFooterIfDue needs commitMutex. After a failure the index stays in memory and remains valid.
func (m *Member) writeFooterIfDue() {
	m.mutex.Lock()
	isDrained := m.isSealed && !slices.ContainsFunc(m.queue, func(group *commitGroup) bool { return group.hasClientWrites })
	hasUnreadRecords := m.hasUnreadRecords() // A footer would hide them from every later load.
	m.mutex.Unlock()
	if m.file == nil || hasUnreadRecords || m.store.GetFailure() != nil {
		return
	}
	if isDue := isDrained && m.file.isFooterDue() || m.file.isCheckpointDue(m.store.options.MaxMemberSize) && !isDrained; !isDue {
		return
	}
	next, err := m.file.appendFooter()
	if err != nil {
		m.store.options.Logger.Warn("writing a member's footer failed", "path", m.path, "error", m.discardTail(err))
		return
	}
	m.fileMutex.Lock()
	m.file.installFooter(next)
	m.fileMutex.Unlock()
	m.markGarbage()
}

// tryUnload closes the file of an idle sealed member.
func (m *Member) tryUnload() bool {
	if !m.commitMutex.TryLock() {
		return false
	}
	defer m.commitMutex.Unlock()
	m.mutex.Lock()
	isIdle := m.isSealed && !m.isCommitting
	m.mutex.Unlock()
	if !isIdle || m.changedIDs != nil || m.file == nil || m.file.unsavedMarks != nil {
		return false
	}
	if m.isLockedFileChanged() {
		m.markGarbage() // ReclaimSpace reloads it. Unloaded, it would keep the totals of its former file.
		return false
	}
	_ = m.file.punchHoles() // A rewrite returns the space that remains.
	if size, allocated, err := m.file.file.GetSize(); err == nil && !isWasteful(m.file.totals.getNeededSize(), size, allocated, idleWasteDivisor) {
		m.hasGarbage.Store(false) // ReclaimSpace would load the member again to find that out.
	}
	m.replaceFile(nil)
	return true
}

// closeFile completes the queued operations, and makes later ones fail with closeErr.
func (m *Member) closeFile(closeErr error) {
	// A failed disk cannot seal, and needs no footer.
	_ = m.SealWrites()
	m.mutex.Lock()
	m.closeErr, m.isSealed = closeErr, true
	m.mutex.Unlock()
	m.commitMutex.Lock()
	defer m.commitMutex.Unlock()
	m.replaceFile(nil)
}
