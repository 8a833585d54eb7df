package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/engine"
)

const (
	monitorInterval = 250 * time.Millisecond
	// discardDelayTicks lets the peers of a store announce their own damage, and finish restart recovery.
	discardDelayTicks = 20
	maxReportedCount  = 8
)

// damageMap is the damage in the files that the store still needs. It is immutable.
type damageMap struct {
	version uint64
	names   []string
	// bounds are the disjoint, ascending record keys of damaged tables in the replicated columns.
	bounds []pebble.KeyRange
	// localCause is set if the damage is not confined to replicas.
	localCause error
}

// intersectSpan returns the parts of the damaged bounds that belong to span.
func (d *damageMap) intersectSpan(span keys.Span) (parts []pebble.KeyRange) {
	for _, damaged := range d.bounds {
		for _, column := range getColumnBounds(span) {
			part := pebble.KeyRange{
				Start: slices.MaxFunc([][]byte{column.Start, damaged.Start}, bytes.Compare),
				End:   slices.MinFunc([][]byte{column.End, damaged.End}, bytes.Compare),
			}
			if bytes.Compare(part.Start, part.End) < 0 {
				parts = append(parts, part)
			}
		}
	}
	return parts
}

// damageMonitor removes damaged files from a running store, without giving up more than it must:
//
//  1. A table of a replicated column is excised. The replicas that it overlaps become invalid, but keep
//     their logs and votes, and snapshots repair them in place.
//  2. A WAL is flushed.
//  3. Any other file makes the store quarantine itself.
//
// Steps 1 and 3 discard readable records, so they wait until every affected range has an intact replica
// elsewhere, and step 3 until no range loses its quorum. Meanwhile the store answers what it can read.
type damageMonitor struct {
	store   *Store
	current atomic.Pointer[damageMap]
	// discardTick is the tick since which discarding has been safe, or 0.
	discardTick atomic.Uint64
	// checksumCursor is the route at which the search for a due range continues.
	checksumCursor int
	// comparisonBudget is the number of comparisons that unconfirmed replicas may still start in this step.
	comparisonBudget atomic.Int32
	// Counts since the store was opened.
	repairCount, mismatchCount atomic.Uint64
}

func (m *damageMonitor) runMonitor(ctx context.Context) {
	ticker := time.NewTicker(monitorInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-m.store.engine.Damage.Wakeup:
		case <-ctx.Done():
			return
		}
		if err := m.runStep(); err != nil {
			m.store.failStore(err)
		}
	}
}

// runStep wakes only the replicas that are damaged, overlap damage, or take part in a comparison of checksums.
func (m *damageMonitor) runStep() error {
	s := m.store
	s.engine.CheckAppendedFileNames()
	damage, err := m.locateDamage()
	if err != nil {
		return err
	}
	m.current.Store(damage)
	m.comparisonBudget.Store(maxUrgentScanCount - s.scanCount.Load())
	for _, entry := range s.registry.listRoutes() {
		if r := entry.replica; r.needsMonitoring.Load() || len(damage.intersectSpan(entry.span)) > 0 {
			r.postCall(r.continueRepair)
		}
	}
	s.startDueChecksum()
	switch {
	case damage.localCause != nil && m.canDiscard(nil) && m.confirmVoterRecovery():
		if m.tryAcquireDiscardPermit() {
			return damage.localCause
		}
	case len(damage.bounds) > 0 && m.canDiscard(damage):
		if m.tryAcquireDiscardPermit() {
			return m.exciseTables(damage)
		}
	default:
		m.discardTick.Store(0)
	}
	return nil
}

// locateDamage also forgets the damaged files that have become obsolete.
func (m *damageMonitor) locateDamage() (*damageMap, error) {
	e := m.store.engine
	causes, version := e.Damage.ListFiles()
	damage := &damageMap{version: version}
	if len(causes) == 0 {
		return damage, nil
	}
	tables, err := e.ListTables()
	if err != nil {
		return nil, err
	}
	var bounds []pebble.KeyRange
	for _, name := range slices.Sorted(maps.Keys(causes)) {
		tableNumber, _ := engine.TableKind.ParseName(name)
		isLocal := name == e.GetManifestName()
		for _, table := range tables[tableNumber] {
			isLocal = isLocal || bytes.Compare(table.Smallest.UserKey, []byte{byte(keys.FirstColumn)}) < 0
			end := table.Largest.UserKey
			if !table.Largest.IsExclusiveSentinel() {
				end = slices.Concat(end, []byte{0})
			}
			bounds = append(bounds, pebble.KeyRange{Start: table.Smallest.UserKey, End: end})
		}
		isWAL := name == e.GetWALName()
		if (isWAL || isLocal || len(tables[tableNumber]) > 0) && !slices.Contains(m.current.Load().names, name) {
			m.store.logger.Error("a metadata file is damaged", "file", name, "error", causes[name])
		}
		switch {
		case isWAL:
			if _, err := e.DB.AsyncFlush(); err != nil {
				return nil, err
			}
		case isLocal:
			damage.names, damage.localCause = append(damage.names, name), fmt.Errorf("%w: file %s: %w", engine.ErrCorrupt, name, causes[name])
		case len(tables[tableNumber]) > 0:
			damage.names = append(damage.names, name)
		default:
			e.Damage.RemoveFile(name)
		}
	}
	damage.bounds = mergeReplicatedBounds(bounds)
	return damage, nil
}

// mergeReplicatedBounds drops the bounds of local records, and unites those that overlap: Pebble has to read
// a table that it excises only in part.
func mergeReplicatedBounds(bounds []pebble.KeyRange) (merged []pebble.KeyRange) {
	slices.SortFunc(bounds, func(left, right pebble.KeyRange) int { return bytes.Compare(left.Start, right.Start) })
	for _, bound := range bounds {
		switch last := len(merged) - 1; {
		case bytes.Compare(bound.Start, []byte{byte(keys.FirstColumn)}) < 0:
		case last < 0 || bytes.Compare(merged[last].End, bound.Start) < 0:
			merged = append(merged, bound)
		case bytes.Compare(merged[last].End, bound.End) < 0:
			merged[last].End = bound.End
		}
	}
	return merged
}

// canDiscard reports whether other stores can restore the replicas that overlap damage or, if it is nil,
// replace the whole store.
func (m *damageMonitor) canDiscard(damage *damageMap) bool {
	for _, entry := range m.store.registry.listRoutes() {
		if damage != nil && len(damage.intersectSpan(entry.span)) == 0 {
			continue
		}
		r, isSafe := entry.replica, false
		r.updateUnderMutex(func() {
			isSafe = r.hasIntactSource() && (damage != nil || !slices.ContainsFunc(r.members, func(other *raftMember) bool {
				return other.isListed && other.peer.isFailed()
			}))
		})
		if !isSafe {
			return false
		}
	}
	return !m.store.fenced.hasUsableReplica(damage)
}

// confirmVoterRecovery reports whether the other voters of all ranges have recovered. One that has not may need this store's report.
func (m *damageMonitor) confirmVoterRecovery() bool {
	isConfirmed := true
	for _, entry := range m.store.registry.listRoutes() {
		entry.replica.updateUnderMutex(func() { isConfirmed = entry.replica.confirmVoterRecovery() && isConfirmed })
	}
	return isConfirmed
}

// tryAcquireDiscardPermit announces the intent to discard, and reports whether the store may do so now.
func (m *damageMonitor) tryAcquireDiscardPermit() bool {
	s, tick := m.store, m.store.getTick()
	mustWait := slices.ContainsFunc(s.transport.listPeers(), func(p *peer) bool {
		return p.storeID < s.storeID && p.isDiscarding.Load() && p.referenceCount.Load() > 0 && !p.isUnresponsive()
	})
	if mustWait || m.discardTick.Load() == 0 {
		m.discardTick.Store(tick)
	}
	return tick >= m.discardTick.Load()+discardDelayTicks
}

// exciseTables deletes all records within the damaged bounds, after their replicas are durably invalid.
func (m *damageMonitor) exciseTables(damage *damageMap) error {
	s := m.store
	s.installMutex.Lock()
	defer s.installMutex.Unlock()
	s.updateReplicas(func(span keys.Span) bool { return len(damage.intersectSpan(span)) > 0 }, (*replica).invalidateRecords)
	if s.fenced.hasUsableReplica(damage) {
		return nil // It was fenced after canDiscard.
	}
	// An excision is recorded in the MANIFEST, so a sync is not enough: the WAL may lose its tail.
	if err := s.db.Flush(); err != nil || s.isStopped() {
		return err
	}
	defer m.discardTick.Store(0)
	for _, bound := range damage.bounds {
		// If a further table is damaged, the next attempt includes it.
		if err := s.db.Excise(s.ctx, bound); err != nil && !engine.IsCorruption(err) && !errors.Is(err, context.Canceled) {
			return fmt.Errorf("excise damaged tables: %w", err)
		}
	}
	s.logger.Warn("discarded damaged tables; snapshots repair their replicas", "files", damage.names)
	remaining, err := m.locateDamage()
	if err == nil {
		m.current.Store(remaining)
	}
	return err
}

// DescribeIntegrity reports the store's damage and repairs.
func (s *Store) DescribeIntegrity() *pb.IntegrityStatus {
	names, kept := s.monitor.current.Load().names, s.fenced.keptFiles.Load()
	result := &pb.IntegrityStatus{
		DamagedFiles: names[:min(len(names), maxReportedCount)],
		RepairCount:  s.monitor.repairCount.Load(), ChecksumMismatchCount: s.monitor.mismatchCount.Load(),
		ExportedReplicaCount: kept.GetExportedReplicaCount(), QuarantinePaths: kept.GetQuarantinePaths(),
		SystemExportPaths: kept.GetSystemExportPaths(),
	}
	for _, entry := range s.registry.listRoutes() {
		current := entry.replica.getStatus()
		if current.hasDamage {
			result.DamagedReplicaCount++
		}
		if current.isDiverged && current.isLeader && len(result.DivergedRangeIds) < maxReportedCount {
			result.DivergedRangeIds = append(result.DivergedRangeIds, entry.replica.rangeID)
		}
	}
	return result
}
