package replica

import (
	"context"
	"errors"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/statemachine"
)

const purgePollInterval = 250 * time.Millisecond

// PurgeSystemValues removes the overwritten values of the system range from the log, the tables and the WALs. It first waits
// until the local replica, if there is one, has overwritten what isOverwritten asks for. Calls must not overlap.
func (s *Store) PurgeSystemValues(ctx context.Context, isOverwritten func(statemachine.View) (bool, error)) error {
	var purgeIndex uint64
	for {
		isTruncated, err := s.truncateSystemLog(isOverwritten, &purgeIndex)
		if err == nil && isTruncated {
			return errors.Join(s.checkFencedSystemReplicas(), s.compactSystemRecords(ctx))
		}
		if _, isRedirect := errors.AsType[*RedirectError](err); err != nil && !isRedirect {
			return err
		}
		if err := clock.WaitForDuration(ctx, purgePollInterval); err != nil {
			return err
		}
	}
}

// truncateSystemLog reports whether the log of the system range begins after purgeIndex, which it sets once isOverwritten holds.
func (s *Store) truncateSystemLog(isOverwritten func(statemachine.View) (bool, error), purgeIndex *uint64) (isTruncated bool, err error) {
	if s.registry.findByKey(keys.MakeSystemKey()) == nil {
		return true, nil
	}
	err = s.inspectReplica(keys.MakeSystemKey(), func(r *replica) error {
		if r.purgeIndex = *purgeIndex; r.purgeIndex != 0 {
			// The view of a digest would keep overwritten values in the tables.
			isTruncated = r.applied.TruncatedIndex >= r.purgeIndex && !r.isDigesting()
			return nil
		}
		iterator, err := s.db.NewIter(nil)
		if err != nil {
			return err
		}
		hasOverwritten, err := isOverwritten(statemachine.View{Iterator: iterator, Span: r.span, State: r.applied.MachineState})
		if hasOverwritten {
			*purgeIndex = r.applied.Index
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
	err := errors.Join(s.engine.PurgeWALs(), s.db.Compact(ctx, lower, upper, false),
		s.db.Compact(ctx, []byte{prefixEntry}, []byte{prefixEntry + 1}, false))
	if err != nil {
		return err
	}
	return s.engine.WaitForTableDeletion(ctx)
}
