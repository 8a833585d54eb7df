package engine

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/knownissue"
)

// Pebble reports only the first reason of a stall. The test sends the events of one stall in which a compaction does not fit.
func TestKnownIssueStallOfMemtablesHidesAStallOfL0(t *testing.T) {
	t.Parallel()
	isHaltedAfterStall := func(firstReason string) bool {
		e := openStallingEngine(t, spaceCheckSize)
		listener := e.options.EventListener
		listener.WriteStallBegin(pebble.WriteStallBeginInfo{Reason: firstReason})
		output, err := e.compactionFS.Create("/store/output", compactionCategory)
		require.NoError(t, err)
		_, err = output.Write([]byte("table"))
		require.ErrorIs(t, err, errCompactionDeferred)
		require.NoError(t, output.Close())
		returned := make(chan struct{})
		go func() { // It never ends in a halted engine, which cannot be closed.
			listener.BackgroundError(err)
			close(returned)
		}()
		select {
		case <-e.halted:
			return true
		case <-returned:
			require.NoError(t, e.Close())
			return false
		}
	}
	require.True(t, isHaltedAfterStall("L0 file count limit exceeded"))
	knownissue.RequireSymptom(t, !isHaltedAfterStall("memtable count limit reached"),
		"a node whose writes wait for a compaction that does not fit keeps running if the stall began with its memtables")
}
