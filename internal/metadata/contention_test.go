package metadata

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
)

const testBucketID = 1

var testKey, otherKey = keys.MakeObjectKey(testBucketID, "key"), keys.MakeObjectKey(testBucketID, "other")

func TestTurnEndsWithACommandOrTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table contentionTable
		start := time.Now()
		require.Nil(t, table.beginTurn(testKey))
		require.Nil(t, table.beginTurn(otherKey))
		ended, otherEnded := table.beginTurn(testKey), table.beginTurn(otherKey)
		table.endTurn(testKey)
		<-ended
		require.Zero(t, time.Since(start))
		<-otherEnded
		require.Equal(t, turnTimeout, time.Since(start))
		synctest.Wait()
		require.Empty(t, table.contests)
	})
}

func TestEachTurnHasItsOwnTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table contentionTable
		require.Nil(t, table.beginTurn(testKey))
		time.Sleep(turnTimeout / 2)
		table.endTurn(testKey)
		start := time.Now()
		require.Nil(t, table.beginTurn(testKey))
		<-table.beginTurn(testKey)
		require.Equal(t, turnTimeout, time.Since(start))
	})
}

func TestBackoffGrowsWithTheContendersUpToTheTimeout(t *testing.T) {
	const contenderCount = 1000
	var table contentionTable
	for index := range time.Duration(contenderCount) {
		require.Equal(t, min(index*backoffPerContender, turnTimeout), table.addContender(testKey))
	}
	for range contenderCount {
		table.removeContender(testKey)
	}
	require.Empty(t, table.contests)
}

func TestEndingTheTurnOfAnUncontestedKeyAllocatesNothing(t *testing.T) {
	var table contentionTable
	table.addContender(otherKey)
	require.Zero(t, testing.AllocsPerRun(100, func() { table.endTurn(testKey) }))
}
