package replica

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/engine"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// migrateStore raises the format version before the store writes anything that the first release would misread.
// record is nil for a new store.
func (s *Store) migrateStore(record *pb.StoreRecord, records map[uint64]*pb.RangeRecord, appliedRecords map[uint64]*pb.AppliedRecord) error {
	isFormat1 := record != nil && record.FormatVersion < engine.FormatVersion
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
		if err := engine.PutRecord(batch, makeLocalKey(prefixApplied, rangeID), applied); err != nil {
			return errors.Join(err, batch.Close())
		}
	}
	return s.commitIdentity(batch, record.Identity)
}

// PurgeFormat1Values calls PurgeSystemValues once in the life of a migrated store: format 1 stored secrets as text.
func (s *Store) PurgeFormat1Values(ctx context.Context, isMigrated func(statemachine.View) (bool, error)) error {
	if !s.needsPurge.Load() {
		return nil
	}
	if err := s.PurgeSystemValues(ctx, isMigrated); err != nil {
		return err
	}
	if err := s.beginUse(); err != nil {
		return err
	}
	defer s.endUse()
	s.installMutex.Lock()
	defer s.installMutex.Unlock()
	s.needsPurge.Store(false)
	return s.commitIdentity(s.db.NewBatch(), s.identity.Load())
}
