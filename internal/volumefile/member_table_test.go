package volumefile

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// requireCurrentSummary compares the Summary with the state of every member. The store must be idle.
func requireCurrentSummary(t testing.TB, store *Store) {
	t.Helper()
	var expected Summary
	for _, member := range store.ListMembers() {
		member.mutex.Lock()
		expected.MemberCount++
		if member.IsArchive() {
			expected.ArchiveBytes += member.totals.StoredBytes
		} else {
			expected.StoredBytes += member.totals.StoredBytes
		}
		if !member.isSealed {
			expected.OpenVolumeIDs = append(expected.OpenVolumeIDs, member.volumeID)
		}
		if member.isDamaged() {
			expected.DamagedVolumeIDs = append(expected.DamagedVolumeIDs, member.volumeID)
		}
		if member.totals.DamagedCount == 0 && member.mayLackNoRecord() {
			expected.UnreadOnlyVolumeIDs = append(expected.UnreadOnlyVolumeIDs, member.volumeID)
		}
		member.mutex.Mutex.Unlock() // stateMutex.Unlock would correct an outdated Summary.
	}
	require.Equal(t, expected, store.GetSummary())
}

func TestSummaryAndReclaimableMembersFollowChanges(t *testing.T) {
	member := createMember(t, newTestOptions(NewMemoryFS()))
	store := member.store
	reclaimSpace := func() {
		requireCurrentSummary(t, store)
		for _, listed := range store.ListReclaimableMembers() {
			require.NoError(t, listed.ReclaimSpace(t.Context(), skipThrottle))
		}
		requireCurrentSummary(t, store)
	}
	shards := makeShards(0, 10, 4096)
	require.NoError(t, writeShards(member, false, shards...))
	reclaimSpace()
	require.Equal(t, []uint64{testVolumeID}, store.GetSummary().OpenVolumeIDs)
	require.NoError(t, sealWithFooter(member))
	reclaimSpace()
	require.Empty(t, store.GetSummary().OpenVolumeIDs)
	require.Empty(t, store.ListReclaimableMembers())

	storedBytes := store.GetSummary().StoredBytes
	require.NoError(t, member.DeleteShards(getIDs(shards[:5])))
	require.Equal(t, []*Member{member}, store.ListReclaimableMembers())
	reclaimSpace()
	require.Less(t, store.GetSummary().StoredBytes, storedBytes-5*4096)

	require.NoError(t, store.RemoveMember(testVolumeID))
	member.markGarbage()
	require.Empty(t, store.ListReclaimableMembers())
	require.Equal(t, Summary{}, store.GetSummary())
}

func BenchmarkGetSummary(b *testing.B) {
	for _, memberCount := range []int{100, 2500} {
		b.Run(fmt.Sprint(memberCount), func(b *testing.B) {
			store := openStore(b, newTestOptions(NewMemoryFS()))
			for volumeID := range memberCount {
				_, err := store.CreateMember(uint64(1+volumeID), 0, true)
				require.NoError(b, err)
			}
			for b.Loop() {
				store.GetSummary()
			}
		})
	}
}
