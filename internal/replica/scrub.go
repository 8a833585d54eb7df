package replica

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rangestore/rangestore/internal/diskerror"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/engine"
)

const (
	minScrubRate = 8 << 20
	// scrubSaveInterval bounds the scrubbing that a restart repeats, apart from the current table.
	scrubSaveInterval = time.Minute
)

var scrubRecordKey = []byte{prefixStore, 1}

// scrubber rereads the store's files from the device once per scrub interval.
type scrubber struct {
	store *Store
	// saved is the stored form of position.
	position, saved *pb.ScrubRecord
	savedAt         time.Time
	pacer           pacer
	rate            int64
	reader          *engine.ScrubReader
}

// SetScrubInterval sets the time between two scrubs of each file, and between two comparisons of each
// range's replicas. Neither runs before the first call.
func (s *Store) SetScrubInterval(interval time.Duration) { s.scrubInterval.Store(int64(interval)) }

func (s *Store) runScrubber() {
	c := &scrubber{store: s, position: &pb.ScrubRecord{}, rate: minScrubRate}
	c.reader = s.engine.NewScrubReader(s.ctx, func(ctx context.Context, size int64) error {
		return c.pacer.waitForRateLimit(ctx, int(size), c.rate)
	})
	// Without a readable position a pass starts at once.
	_, _ = engine.GetRecord(s.db, scrubRecordKey, c.position)
	c.saved = c.position.CloneVT()
	for _, number := range c.position.DamagedTables {
		c.reader.ScrubTable(number)
	}
	ticker := time.NewTicker(monitorInterval)
	defer ticker.Stop()
	runOnEvent(s.ctx, ticker.C, func() {
		if err := errors.Join(c.continuePass(), c.savePosition(false)); err != nil {
			s.failStore(fmt.Errorf("scrub: %w", err))
		}
	})
}

// continuePass starts a pass if one is due, and runs it to its end. Tables that Pebble creates meanwhile
// belong to the next pass.
func (c *scrubber) continuePass() error {
	s, position := c.store, c.position
	now, interval := s.options.Clock.GetWall(), time.Duration(s.scrubInterval.Load())
	isRunning := position.NextTable < position.EndTable
	if interval == 0 || !isRunning && position.PassStartUs != 0 && now.Sub(time.UnixMicro(position.PassStartUs)).Abs() < interval {
		return nil
	}
	tables, err := s.engine.ListTables()
	if err != nil {
		return err
	}
	numbers, storeSize := slices.Sorted(maps.Keys(tables)), s.db.Metrics().DiskSpaceUsage()
	if !isRunning {
		position.PassStartUs, position.NextTable, position.EndTable = now.UnixMicro(), 0, slices.Max(append(numbers, 0))+1
		if err := c.reader.ScrubAppendedFiles(); diskerror.IsDamage(err) {
			return err
		}
	}
	for _, number := range numbers {
		if number < position.NextTable || number >= position.EndTable {
			continue
		}
		// The rate lets a pass finish in half of the interval.
		c.rate = max(minScrubRate, int64(2*float64(storeSize)/max(1, time.Duration(s.scrubInterval.Load()).Seconds())))
		if !c.reader.ScrubTable(number) {
			return nil
		}
		position.NextTable = number + 1
		if err := c.savePosition(false); err != nil {
			return err
		}
	}
	position.NextTable = position.EndTable
	return c.savePosition(true)
}

// savePosition stores progress once per scrubSaveInterval, and a change of the damaged tables at once.
func (c *scrubber) savePosition(isUrgent bool) error {
	c.position.DamagedTables = nil
	causes, _ := c.store.engine.Damage.ListFiles()
	for _, name := range slices.Sorted(maps.Keys(causes)) {
		if number, isTable := engine.TableKind.ParseName(name); isTable {
			c.position.DamagedTables = append(c.position.DamagedTables, number)
		}
	}
	isDue := isUrgent || time.Since(c.savedAt) > scrubSaveInterval || !slices.Equal(c.position.DamagedTables, c.saved.DamagedTables)
	if !isDue || c.position.EqualVT(c.saved) || c.store.isStopped() {
		return nil
	}
	c.saved, c.savedAt = c.position.CloneVT(), time.Now()
	batch := c.store.db.NewBatch()
	defer batch.Close()
	if err := engine.PutRecord(batch, scrubRecordKey, c.position); err != nil {
		return err
	}
	return batch.Commit(pebble.Sync)
}
