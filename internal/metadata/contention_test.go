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

func TestKeyLockEndsWithACommandOrTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table contentionTable
		start := time.Now()
		require.Nil(t, table.tryLockKey(testKey))
		require.Nil(t, table.tryLockKey(otherKey))
		ended, otherEnded := table.tryLockKey(testKey), table.tryLockKey(otherKey)
		table.unlockKey(testKey)
		<-ended
		require.Zero(t, time.Since(start))
		<-otherEnded
		require.Equal(t, keyLockTimeout, time.Since(start))
		synctest.Wait()
		require.Empty(t, table.entries)
	})
}

func TestEachKeyLockHasItsOwnTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table contentionTable
		require.Nil(t, table.tryLockKey(testKey))
		time.Sleep(keyLockTimeout / 2)
		table.unlockKey(testKey)
		start := time.Now()
		require.Nil(t, table.tryLockKey(testKey))
		<-table.tryLockKey(testKey)
		require.Equal(t, keyLockTimeout, time.Since(start))
	})
}

func TestBackoffGrowsWithTheContendersUpToTheTimeout(t *testing.T) {
	const contenderCount = 1000
	var table contentionTable
	for index := range time.Duration(contenderCount) {
		require.Equal(t, min(index*backoffPerContender, keyLockTimeout), table.addContender(testKey))
	}
	for range contenderCount {
		table.removeContender(testKey)
	}
	require.Empty(t, table.entries)
}

func TestUnlockingAnUncontendedKeyAllocatesNothing(t *testing.T) {
	var table contentionTable
	table.addContender(otherKey)
	require.Zero(t, testing.AllocsPerRun(100, func() { table.unlockKey(testKey) }))
}
