package volumefile

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
)

// unknownDigest stands for lost records whose chunk IDs no digest covers. Only ConfirmRepair ends their report.
const unknownDigest = ^uint64(0)

// hasUnreadRecords is pb.MemberInfo.HasUnreadRecords. It needs mutex.
func (m *Member) hasUnreadRecords() bool {
	return errors.Is(m.loadErr, errFileUnreadable) || m.hasLostRecords && (m.hasUnreadBlocks || m.hasFormerFile)
}

// markRecordsLost initializes a member that is not in use yet as the successor of a missing or unreadable file.
func (m *Member) markRecordsLost(hasFormerFile bool) *Member {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hasLostRecords, m.expectedDigest, m.lossCount, m.hasFormerFile = true, unknownDigest, 1, hasFormerFile
	return m
}

// replaceLostMember gives a member whose file is missing or unreadable an empty one. An unreadable file becomes its
// former file. It needs the member's directorySlot.
func (s *Store) replaceLostMember(lost *Member, slot uint32) (*Member, error) {
	lost.mutex.Lock()
	hasFormerFile, isUnreadable := lost.hasFormerFile, errors.Is(lost.loadErr, errFileUnreadable)
	isMissing := errors.Is(lost.loadErr, object.NoSuchMember)
	lost.mutex.Unlock()
	switch {
	case !isUnreadable && !isMissing:
		return nil, object.NewError(object.ServiceUnavailable, "file %q was loaded again during its replacement", lost.path)
	case (hasFormerFile || isUnreadable) && lost.slot != slot:
		return nil, object.NewError(object.Conflict, "the unreadable member of volume %d has slot %d, expected %d", lost.volumeID, lost.slot, slot)
	case hasFormerFile && isUnreadable:
		return nil, object.NewError(object.InternalError, "file %q is unreadable, as its predecessor was", lost.path)
	case isUnreadable:
		if err := s.options.FS.RenameFile(lost.path, lost.path+unreadableSuffix); err != nil {
			return nil, s.convertWriteError(err)
		}
		s.options.Logger.Error("set an unreadable member file aside", "path", lost.path+unreadableSuffix)
	}
	lost.closeFile(s.newMissingError(lost.volumeID))
	successor := s.newMember(lost.volumeID, slot, true).markRecordsLost(hasFormerFile || isUnreadable)
	successor.commitMutex.Lock() // A read must not load the file before it is complete.
	defer successor.commitMutex.Unlock()
	s.members.putMember(successor)
	if err := s.createMemberFile(successor); err != nil {
		if isUnreadable && s.options.FS.RenameFile(lost.path+unreadableSuffix, lost.path) == nil {
			successor.mutex.Lock()
			defer successor.mutex.Unlock()
			successor.hasFormerFile = false // Without a file, the member would pass for one without shards.
		}
		return nil, err
	}
	return successor, nil
}

func (m *Member) removeFormerFile() error {
	m.mutex.Lock()
	hasFormerFile := m.hasFormerFile
	m.mutex.Unlock()
	if !hasFormerFile {
		return nil
	}
	if err := m.store.options.FS.RemoveFile(m.path + unreadableSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hasFormerFile = false
	return nil
}

// RereadRecords adds to the member the records that read errors have hidden, as far as they are readable now. That can bring
// deleted shards back, so the member keeps reporting lost records. It does no I/O on a member without unread records.
func (m *Member) RereadRecords(ctx context.Context, throttle Throttle) error {
	m.mutex.Lock()
	hasUnreadBlocks, hasFormerFile := m.hasLostRecords && m.hasUnreadBlocks, m.hasFormerFile
	m.mutex.Unlock()
	if hasUnreadBlocks {
		err := m.reloadUnreadBlocks()
		if err == nil { // A load reads no index page, and the loss returns with the first that is still unreadable.
			_, err = m.matchEveryShard(func(ChunkID) bool { return true })
		}
		if err == nil && !hasFormerFile {
			m.releaseRedundantBlocks(ctx, throttle)
		}
		if err != nil {
			return err
		}
	}
	if !hasFormerFile {
		return nil
	}
	m.maintenanceMutex.Lock()
	defer m.maintenanceMutex.Unlock()
	if isMerged, err := m.mergeFormerFile(ctx, throttle); !isMerged {
		return err
	}
	m.store.options.Logger.Warn("merged a member file that has become readable again", "path", m.path+unreadableSuffix)
	return m.removeFormerFile()
}

// encodeFooterOffset returns trailer.footerOffset for a new batch. It is the complement if the digests omit unread records.
func (f *memberFile) encodeFooterOffset() int64 {
	if f.hasUnreadBlocks {
		return ^f.footer.offset
	}
	return f.footer.offset
}

// reloadUnreadBlocks keeps fullDigest if the same records stay unread.
func (m *Member) reloadUnreadBlocks() error {
	m.commitMutex.Lock()
	defer m.commitMutex.Unlock()
	previous := m.file
	err := m.reloadFile(true)
	if err == nil && previous != nil && previous.totals.PresentDigest == m.file.totals.PresentDigest {
		m.file.fullDigest = cmp.Or(m.file.fullDigest, previous.fullDigest)
	}
	return err
}

// releaseRedundantBlocks stops reporting the unread blocks if the member has an intact shard of every chunk in fullDigest.
// An archive member has no other proof once all members have restarted, because no reference scan covers its blobs.
func (m *Member) releaseRedundantBlocks(ctx context.Context, throttle Throttle) {
	m.commitMutex.Lock()
	verified := m.file
	hasFullDigest := verified != nil && verified.hasUnreadBlocks && verified.fullDigest != nil && *verified.fullDigest == verified.totals.PresentDigest
	m.commitMutex.Unlock()
	// An unread record may have replaced a damaged one, which leaves the digest unchanged.
	if !hasFullDigest || !m.areShardsReadableFrom(ctx, m, throttle) {
		return
	}
	m.commitMutex.Lock()
	defer m.commitMutex.Unlock()
	if m.file == verified {
		m.mutex.Lock()
		m.hasUnreadBlocks, verified.hasUnreadBlocks = false, false
		m.mutex.Unlock()
	}
}

// areShardsReadableFrom reports whether source returns each shard in the index of m.
func (m *Member) areShardsReadableFrom(ctx context.Context, source *Member, throttle Throttle) bool {
	isCovered, err := m.matchEveryShard(func(id ChunkID) bool {
		payload, err := source.ReadShard(id, 0, 0)
		if err != nil {
			return false
		}
		defer payload.Release()
		return throttle(ctx, int64(len(payload.Bytes))) == nil
	})
	return isCovered && err == nil
}

func (m *Member) newFormerMember() *Member {
	former := m.store.newMember(m.volumeID, m.slot, true)
	former.path += unreadableSuffix
	return former
}

// mergeFormerFile copies the shards that only the former file has intact, and reports whether that has no other left.
func (m *Member) mergeFormerFile(ctx context.Context, throttle Throttle) (isMerged bool, err error) {
	former := m.newFormerMember()
	defer former.closeFile(m.store.newMissingError(m.volumeID))
	if err := former.LoadIndex(); err != nil {
		return errors.Is(err, object.NoSuchMember), err
	}
	var results []chan error
	waitForWrites := func() (err error) {
		for _, result := range results {
			err = cmp.Or(err, <-result)
		}
		results = nil
		return err
	}
	err = former.visitShards(ctx, func(ctx context.Context, size int64) error {
		return cmp.Or(waitForWrites(), throttle(ctx, size))
	}, func(found entry, record recordHeader, payload []byte) {
		if header, _, err := record.decodeShardHeader(); err == nil && !m.hasIntactShard(found.id) {
			result := make(chan error, 1)
			results = append(results, result)
			m.WriteShard(header, buffer.Slice{Bytes: bytes.Clone(payload)}, true, func(err error) { result <- err })
		}
	})
	if err = cmp.Or(waitForWrites(), err); err != nil {
		return false, err
	}
	return m.coversMember(former)
}

func (m *Member) hasIntactShard(id ChunkID) bool {
	found, err := m.readEntry(id, func(*memberFile, entry) error { return nil })
	return err == nil && !found.isDamaged()
}

// coversMember reports whether m has an intact shard for every record of other.
func (m *Member) coversMember(other *Member) (bool, error) {
	isCovered, err := other.matchEveryShard(m.hasIntactShard)
	other.mutex.Lock()
	defer other.mutex.Unlock()
	return isCovered && !other.hasUnreadRecords(), err
}

// matchEveryShard reports whether predicate is true for each chunk ID in the index.
func (m *Member) matchEveryShard(predicate func(ChunkID) bool) (bool, error) {
	for position := (cursor{}); !position.isDone; {
		var entries []entry
		err := m.useFile(func(f *memberFile) (err error) {
			entries, err = f.readEntries(&position)
			return err
		})
		if err != nil {
			return false, err
		}
		for _, found := range entries {
			if !predicate(found.id) {
				return false, nil
			}
		}
	}
	return true, nil
}
