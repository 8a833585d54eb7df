package replica

import (
	"context"
	"errors"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

const purgePollInterval = time.Second

// migrateStoreRecord raises the format version before the store writes anything that the first release would misread.
func (s *Store) migrateStoreRecord(record *pb.StoreRecord) error {
	isFormat1 := record.FormatVersion < formatVersion
	s.needsPurge.Store(isFormat1 || record.NeedsPurge)
	if !isFormat1 {
		return nil
	}
	return s.commitIdentity(s.db.NewBatch(), record.Identity)
}

// PurgeFormat1Values removes the overwritten values of the system range from the log and the tables, once in the life of
// a migrated store: format 1 stored secrets as text. isMigrated tells whether a replica has replaced them all.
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
			isTruncated = r.applied.TruncatedIndex >= r.purgeIndex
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
	err := errors.Join(s.db.Flush(), s.db.Compact(ctx, lower, upper, false), s.db.Compact(ctx, []byte{prefixEntry}, []byte{prefixEntry + 1}, false))
	if err != nil {
		return err
	}
	s.installMutex.Lock()
	defer s.installMutex.Unlock()
	s.needsPurge.Store(false)
	return s.commitIdentity(s.db.NewBatch(), s.identity.Load())
}
