package volumefile

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
)

func TestReadErrorAfterAnAppendLeavesTheTotalsCorrect(t *testing.T) {
	shards := makeShards(0, 4, 100)
	for name, test := range map[string]struct {
		commit                   func(member *Member, intact entry) error
		shardCount, damagedCount int64
	}{
		"insertion":   {func(m *Member, _ entry) error { return writeShards(m, true, shards[3], shards[3]) }, 4, 1},
		"replacement": {func(m *Member, _ entry) error { return writeShards(m, true, shards[0], shards[0]) }, 3, 0},
		"deletion":    {func(m *Member, _ entry) error { return m.DeleteShards(getIDs(shards[:2])) }, 1, 0},
		"damage":      {func(m *Member, e entry) error { return m.commitMarks(nil, []entry{e, e}, 0) }, 3, 2},
		"both marks":  {func(m *Member, e entry) error { return m.commitMarks([]ChunkID{e.id}, []entry{e}, 0) }, 2, 1},
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem := NewMemoryFS()
			member := createMember(t, newTestOptions(fileSystem))
			require.NoError(t, writeShards(member, false, shards[:3]...))
			member.markDamaged(0, []entry{findEntry(t, member, shards[0])})
			require.NoError(t, sealWithFooter(member))
			intact, file := findEntry(t, member, shards[1]), member.file

			var isReadFailing atomic.Bool
			fileSystem.SetInterceptor(func(operation Operation, _ string) error {
				if operation == OperationSync {
					isReadFailing.Store(true)
				} else if operation == OperationRead && isReadFailing.Swap(false) {
					return syscall.EIO
				}
				return nil
			})
			err := test.commit(member, intact)
			fileSystem.SetInterceptor(nil)
			require.Equal(t, test.shardCount, file.totals.ShardCount)
			require.Equal(t, test.damagedCount, file.totals.DamagedCount)
			require.NoError(t, err)
			member.store.Close()
			member = reopenMember(t, member.store.options)
			require.Zero(t, getInfo(t, member).LossCount)
			require.Equal(t, file.totals, member.totals)
		})
	}
}

// reopenWithWrongTotals stores the totals as modified by corrupt in a new footer, and restarts the store.
func reopenWithWrongTotals(t *testing.T, member *Member, corrupt func(*totals)) *Member {
	require.NoError(t, sealWithFooter(member))
	member.commitMutex.Lock()
	corrupt(&member.file.totals)
	member.file.isTailTorn = true
	member.writeFooterIfDue()
	member.commitMutex.Unlock()
	member.store.Close()
	return reopenMember(t, member.store.options)
}

func TestWrongTotalsInAFooterAreCorrectedDurably(t *testing.T) {
	shards := makeShards(0, 2*entriesPerPage, 100)
	for operationName, operation := range map[string]func(*Member) error{
		"scrub":   func(m *Member) error { return m.ScrubShards(t.Context(), skipThrottle) },
		"rewrite": func(m *Member) error { return m.rewriteFile(t.Context(), skipThrottle) },
		"listing": func(m *Member) error { _, err := m.ListShards(nil, len(shards)); return err },
	} {
		for errorName, corrupt := range map[string]func(*totals){
			"high DamagedCount": func(sum *totals) { sum.DamagedCount++ },
			"low DamagedCount":  func(sum *totals) { sum.DamagedCount-- },
			"omitted shard":     func(sum *totals) { sum.addEntry(entry{id: shards[0].getID()}, -1) },
		} {
			t.Run(operationName+"/"+errorName, func(t *testing.T) {
				member := createMember(t, newTestOptions(NewMemoryFS()))
				require.NoError(t, writeShards(member, false, shards...))
				expected := member.totals
				member = reopenWithWrongTotals(t, member, corrupt)
				require.NoError(t, operation(member))
				requireShards(t, member, shards)
				member.store.Close()
				member = reopenMember(t, member.store.options)
				requireShards(t, member, shards)
				require.Equal(t, expected, member.totals)
			})
		}
	}
}

func TestNegativeDamagedCountHidesNoDamage(t *testing.T) {
	fileSystem, shards := NewMemoryFS(), makeShards(0, 3, 100)
	member := createMember(t, newTestOptions(fileSystem))
	require.NoError(t, writeShards(member, false, shards...))
	member = reopenWithWrongTotals(t, member, func(sum *totals) { sum.DamagedCount-- })
	require.True(t, getInfo(t, member).IsDamaged)
	fileSystem.FlipBit(member.path, findEntry(t, member, shards[0]).getPayloadOffset(), 0)
	require.ErrorIs(t, readShard(t, member, shards[0]), object.ShardDamaged)
	requireReported(t, member)
}

func TestCompactionKeepsShardsThatTheTotalsOmit(t *testing.T) {
	member, shards := createMember(t, newTestOptions(NewMemoryFS())), makeShards(0, 400, 1000)
	require.NoError(t, writeShards(member, false, shards...))
	require.NoError(t, member.DeleteShards(getIDs(shards[100:])))
	member = reopenWithWrongTotals(t, member, func(sum *totals) { sum.ShardCount-- })
	require.NoError(t, member.compactInPlace(t.Context(), skipThrottle, 1<<20))
	require.Greater(t, findEntry(t, member, shards[0]).offset, int64(400*1000))
	for _, shard := range shards[:100] {
		require.NoError(t, readShard(t, member, shard))
	}
}
