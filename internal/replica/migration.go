package replica

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

const purgePollInterval = time.Second

// migrateStore raises the format version before the store writes anything that the first release would misread.
// record is nil for a new store.
func (s *Store) migrateStore(record *pb.StoreRecord, records map[uint64]*pb.RangeRecord, appliedRecords map[uint64]*pb.AppliedRecord) error {
	isFormat1 := record != nil && record.FormatVersion < formatVersion
	if s.needsPurge.Store(isFormat1 || record.GetNeedsPurge()); record == nil || record.HasScheduledComparisons {
		return nil
	}
	if approve := s.options.BeforeMigration; isFormat1 && approve != nil {
		addresses := map[string]bool{}
		for _, rangeRecord := range records {
			for _, listed := range rangeRecord.Range.Replicas {
				addresses[listed.Address] = true
			}
		}
		if err := approve(slices.Collect(maps.Keys(addresses))); err != nil {
			return err
		}
	}
	batch := s.db.NewBatch()
	for rangeID, applied := range appliedRecords {
		// Format 1 had no inventory, and may have opened a store with a gap at any time.
		applied.IsUnconfirmed = applied.IsUnconfirmed || isFormat1
		// The second release forgot the comparison after its migration if the first start was interrupted.
		applied.CheckedAtUs = cmp.Or(applied.CheckedAtUs, overdueCheckTime)
		if err := putRecord(batch, makeLocalKey(prefixApplied, rangeID), applied); err != nil {
			return errors.Join(err, batch.Close())
		}
	}
	return s.commitIdentity(batch, record.Identity)
}

// PurgeFormat1Values removes the overwritten values of the system range from the log, the tables and the WALs, once
// in the life of a migrated store: format 1 stored secrets as text. isMigrated tells whether a replica has replaced them all.
func (s *Store) PurgeFormat1Values(ctx context.Context, isMigrated func(statemachine.View) (bool, error)) error {
	for s.needsPurge.Load() {
		isTruncated, err := s.truncateMigratedLog(isMigrated)
		if err == nil && isTruncated {
			return s.compactSystemRecords(ctx)
		}
		if _, isRedirect := errors.AsType[*RedirectError](err); err != nil && !isRedirect {
			return err
		}
		if err := clock.WaitForDuration(ctx, purgePollInterval); err != nil {
			return err
		}
	}
	return nil
}

// truncateMigratedLog reports whether the store's log of the system range begins after the migration.
func (s *Store) truncateMigratedLog(isMigrated func(statemachine.View) (bool, error)) (isTruncated bool, err error) {
	if s.registry.findByKey(keys.MakeSystemKey()) == nil {
		return true, nil
	}
	err = s.inspectReplica(keys.MakeSystemKey(), func(r *replica) error {
		if r.purgeIndex != 0 {
			// The view of a digest would keep overwritten values in the tables.
			isTruncated = r.applied.TruncatedIndex >= r.purgeIndex && !r.isDigesting()
			return nil
		}
		iterator, err := s.db.NewIter(nil)
		if err != nil {
			return err
		}
		hasMigrated, err := isMigrated(statemachine.View{Iterator: iterator, Span: r.span, State: r.applied.MachineState})
		if hasMigrated {
			r.purgeIndex = r.applied.Index
		}
		return errors.Join(err, iterator.Close())
	})
	return isTruncated, err
}

func (s *Store) compactSystemRecords(ctx context.Context) error {
	if err := s.beginUse(); err != nil {
		return err
	}
	defer s.endUse()
	lower, upper := keys.SpaceSystem.GetSpan().GetBounds(keys.ColumnSystem)
	// A store that once held the range no longer knows its ID, so all logs are compacted.
	err := errors.Join(s.engine.purgeWALs(), s.db.Compact(ctx, lower, upper, false),
		s.db.Compact(ctx, []byte{prefixEntry}, []byte{prefixEntry + 1}, false))
	if err != nil {
		return err
	}
	s.installMutex.Lock()
	defer s.installMutex.Unlock()
	s.needsPurge.Store(false)
	return s.commitIdentity(s.db.NewBatch(), s.identity.Load())
}

// purgeWALs flushes, and deletes the WAL files of all earlier writes. Pebble would keep them for reuse, and overwrite only their beginning.
func (e *engine) purgeWALs() error {
	e.isPurgingWALs.Store(true)
	defer e.isPurgingWALs.Store(false)
	// A rotation that began before the flag was set has ended after the first flush.
	err := e.db.Flush()
	lastNumber, _ := walKind.parseName(e.inventory.wal.Load().getName())
	if err := errors.Join(err, e.db.Flush()); err != nil {
		return err
	}
	names, err := e.fs.List(e.getPath(pebbleDirectory))
	for _, name := range names {
		if number, isWAL := walKind.parseName(name); isWAL && number <= lastNumber {
			if removalErr := e.fs.Remove(e.getPath(pebbleDirectory, name)); !errors.Is(removalErr, fs.ErrNotExist) {
				err = errors.Join(err, removalErr)
			}
		}
	}
	return errors.Join(err, e.syncDirectory(e.getPath(pebbleDirectory)))
}
