package objectstate

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// filterHistory writes, deletes and looks up random records of one range, and compares each lookup with a map.
type filterHistory struct {
	t       *testing.T
	random  *rand.Rand
	machine *machine
	records map[string]bool
	// keyCount bounds the object keys.
	keyCount int
	// absentCount counts the lookups of absent records, and excludedCount those of them that a filter has answered.
	absentCount, excludedCount int
}

func (h *filterHistory) runOperation(t *transaction) {
	column, key := filteredColumns[h.random.IntN(len(filteredColumns))], keys.MakeObjectKey(1, fmt.Sprint(h.random.IntN(h.keyCount), "\x00"))
	suffix := make([]byte, h.random.IntN(2))
	recordKey := makeRecordKey(column, key, suffix)
	exists, filter := h.records[string(recordKey)], t.filters.getFilter(column)
	if t.hasRecord(column, key, suffix) != exists || exists && !t.hasAnyRecord(column, key) {
		h.t.Fatalf("record %x: expected existence %t", recordKey, exists)
	}
	if !exists {
		if h.absentCount++; filter.excludesRecord(recordKey) {
			h.excludedCount++
		}
	}
	if h.records[string(recordKey)] = h.random.IntN(8) > 0; h.records[string(recordKey)] {
		t.setRecord(column, key, suffix, nil)
	} else {
		t.deleteRecord(column, key, suffix)
	}
}

func TestFiltersHideNoRecord(t *testing.T) {
	t.Parallel()
	db := openMemoryDB(t)
	h := &filterHistory{t: t, random: rand.New(rand.NewPCG(1, 0)), records: map[string]bool{}}
	h.machine = &machine{span: keys.SpaceObject.GetSpan(), state: &pb.ObjectRangeState{}}
	runEntry := func(operationCount int) {
		batch := db.NewIndexedBatch()
		transaction := h.machine.beginTransaction(batch, nil)
		for range operationCount {
			h.runOperation(transaction)
		}
		require.NoError(t, transaction.endTransaction())
		require.NoError(t, h.machine.FinishEntry(batch))
		require.NoError(t, batch.Commit(nil))
		require.NoError(t, batch.Close())
	}
	for index := range 3000 {
		h.keyCount, h.machine.state.UptimeUs = 100+5*index, int64(index)*filterWindow/1000
		if index%1100 == 0 {
			h.machine.cache.current.Store(nil)
		}
		runEntry(h.random.IntN(60))
	}
	require.Greater(t, h.excludedCount, h.absentCount/2)

	for range 2 {
		h.machine.state.UptimeUs += filterWindow
		runEntry(1)
	}
	for _, filter := range h.machine.cache.getCache().filters {
		require.Nil(t, filter.words, "a range with few lookups holds no filter")
	}
}
