package referencescan

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/slotset"
)

const allSlots = slotset.Set(1<<slotCount - 1)

// runQuietModel runs test with putCount versions, and without random events.
func runQuietModel(t *testing.T, putCount int, test func(t *testing.T, m *model, scanner *Scanner)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, 1, omitsNothing)
		for range putCount {
			m.commitWrite(m.beginWrite(m.chooseKey(), nil))
		}
		test(t, m, m.newScanner())
		require.Empty(t, m.violations)
	})
}

func requireCompleteVolumes(t *testing.T, m *model, scanner *Scanner) {
	report, err := scanner.ScanVolumes(t.Context(), m.listRequests())
	require.NoError(t, err)
	for _, result := range report.Results {
		require.Equal(t, allSlots, result.CompleteSlots)
	}
}

func TestGarbageInItsGracePeriodNeedsNoLookup(t *testing.T) {
	runQuietModel(t, 40, func(t *testing.T, m *model, scanner *Scanner) {
		for range 10 {
			m.removeContent(m.chooseContent(false))
		}
		startedAt := time.Now()
		requireCompleteVolumes(t, m, scanner)
		require.Zero(t, m.lookupCount)
		require.Less(t, time.Since(startedAt), 6*time.Second)
		require.Empty(t, scanner.GetProgress())
	})
}

func TestOnlyMembersWithoutGarbageOrOrphansAreExact(t *testing.T) {
	runQuietModel(t, 40, func(t *testing.T, m *model, scanner *Scanner) {
		listInexactSlots := func() (inexact []slotset.Set) {
			report, err := scanner.ScanVolumes(t.Context(), m.listRequests())
			require.NoError(t, err)
			for _, result := range report.Results {
				if result.ExactSlots != allSlots {
					inexact = append(inexact, allSlots&^result.ExactSlots)
				}
			}
			return inexact
		}
		require.Empty(t, listInexactSlots())
		m.members[1][0].isIntact[chunkID{index: 9}] = true
		require.Equal(t, []slotset.Set{1}, listInexactSlots())
		m.removeContent(m.chooseContent(false))
		require.Contains(t, listInexactSlots(), allSlots)
	})
}

func TestSecondPassSkipsThePagesOfOtherVolumes(t *testing.T) {
	runQuietModel(t, 0, func(t *testing.T, m *model, scanner *Scanner) {
		m.members[1][0].isSealed = true
		for range 100 {
			m.commitWrite(m.beginWrite(m.chooseKey(), nil))
		}
		m.members[1][0].isSealed = false
		for len(m.members[1][0].isIntact) == 0 {
			m.commitWrite(m.beginWrite("z", nil))
		}
		scanner.limits.pageChunkCount, scanner.limits.extentPageCount = 4, 1
		requireCompleteVolumes(t, m, scanner)
		passPageCount := m.pageCount

		m.members[1][0].isIntact[chunkID{index: 9}] = true // An orphan.
		requireCompleteVolumes(t, m, scanner)
		require.Equal(t, 1, m.lookupCount)
		require.LessOrEqual(t, m.pageCount, 2*passPageCount+6)
	})
}

func TestScanWaitsForASlowUpload(t *testing.T) {
	runQuietModel(t, 5, func(t *testing.T, m *model, scanner *Scanner) {
		slow := m.beginWrite("slow", nil)
		var progress string
		time.AfterFunc(time.Hour, func() {
			progress = scanner.GetProgress()
			m.mutex.Lock()
			defer m.mutex.Unlock()
			m.commitWrite(slow)
		})
		requireCompleteVolumes(t, m, scanner)
		require.WithinDuration(t, m.origin.Add(time.Hour), time.Now(), 2*maxRetryDelay)
		require.Contains(t, progress, "node live is receiving a PUT or part that began 59m5")
	})
}

func TestScanWaitsForNoUploadBeyondTheCommitFloor(t *testing.T) {
	runQuietModel(t, 5, func(t *testing.T, m *model, scanner *Scanner) {
		m.beginWrite("endless", nil)
		requireCompleteVolumes(t, m, scanner)
		require.WithinDuration(t, m.origin.Add(commitFloor), time.Now(), 10*time.Second)
	})
}

func TestVolumeWithoutAnAnswerIsNotSealed(t *testing.T) {
	runQuietModel(t, 20, func(t *testing.T, m *model, scanner *Scanner) {
		report, err := scanner.ScanVolumes(t.Context(), []Request{{Volume: m.volumes[1], OfflineSlots: allSlots}})
		require.NoError(t, err)
		chunkCount := uint64(len(m.members[1][0].isIntact))
		result := report.Results[0]
		result.Infos = nil
		expected := Result{ReferencedCount: chunkCount, LostCount: chunkCount}
		for _, chunk := range report.LostChunks {
			expected.LostDigest += object.HashChunk(chunk.WriteID, chunk.Index)
		}
		require.Equal(t, expected, result)
		require.Len(t, report.LostChunks, int(chunkCount))
	})
}

func TestLostChunkNamesEveryVersionThatSharesIt(t *testing.T) {
	runQuietModel(t, 0, func(t *testing.T, m *model, scanner *Scanner) {
		for len(m.members[2][0].isIntact) == 0 {
			m.commitWrite(m.beginWrite("image", nil))
		}
		source := m.contents[len(m.contents)-1]
		m.members[2][0].isSealed = true
		for range 4200 { // More than a page of versions.
			m.commitWrite(m.beginWrite("image", nil))
		}
		current := m.contents[len(m.contents)-1].sequence
		rollback := &pb.RollBackKeys{Actions: []*pb.RollbackAction{
			{ObjectKey: []byte("image"), CurrentSequence: current, SourceSequence: source.sequence, PlanSequence: current},
		}}
		outcome := m.applyCommand(makeKey("image"), &pb.Command{Time: m.getTime(), Operation: &pb.Command_RollBackKeys{RollBackKeys: rollback}})
		require.EqualValues(t, 1, outcome.Rollback.GetRestoredCount())
		for _, member := range m.members[2] {
			clear(member.isIntact)
		}
		scanner.limits.pageChunkCount = 1000
		report, err := scanner.ScanVolumes(t.Context(), []Request{{Volume: m.volumes[2]}})
		require.NoError(t, err)
		require.Equal(t, allSlots, report.Results[0].IncompleteSlots)
		versions := report.LostChunks[0].Versions
		require.Len(t, versions, 2)
		require.Equal(t, []uint64{current + 1, source.sequence}, []uint64{versions[0].Sequence, versions[1].Sequence})
	})
}

func TestStalledDiskCostsNoTimeoutPerMember(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		caller, startedAt := memberCaller{skippedUntil: map[uint64]time.Time{}}, time.Now()
		stall := func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		}
		for range 100 {
			require.Error(t, caller.callDisk(t.Context(), 1, stall))
		}
		require.Equal(t, memberTimeout, time.Since(startedAt))
		require.NoError(t, caller.callDisk(t.Context(), 2, func(context.Context) error { return nil }))
	})
}

// delayedMembers answers each lookup after lookupDelay.
type delayedMembers struct {
	Members
	lookupDelay time.Duration
}

func (d delayedMembers) FindShards(ctx context.Context, address string, request *pb.FindShardsRequest,
) (*pb.FindShardsResponse, error) {
	time.Sleep(d.lookupDelay)
	return d.Members.FindShards(ctx, address, request)
}

func TestVolumesOfOneRangeAreLookedUpConcurrently(t *testing.T) {
	runQuietModel(t, 100, func(t *testing.T, m *model, scanner *Scanner) {
		const lookupDelay = 20 * time.Second
		for id := uint64(1); id <= scannedVolumeCount; id++ {
			m.members[id][0].isIntact[chunkID{index: 9}] = true // An orphan.
		}
		scanner.options.Members, scanner.limits = delayedMembers{m, lookupDelay}, New(Options{}).limits
		startedAt := time.Now()
		requireCompleteVolumes(t, m, scanner)
		require.EqualValues(t, scannedVolumeCount, m.lookupCount)
		require.Less(t, time.Since(startedAt), 2*lookupDelay)
	})
}

// historyMembers reports the flags of infos, which is indexed by slot.
type historyMembers struct {
	Members
	infos [slotCount]*pb.MemberInfo
}

func (m historyMembers) SealMember(ctx context.Context, address string, member *pb.MemberID) (*pb.MemberInfo, error) {
	info, err := m.Members.SealMember(ctx, address, member)
	if err == nil {
		flags := m.infos[info.Slot]
		info.HasFullHistory, info.IsDamaged = flags.GetHasFullHistory(), flags.GetIsDamaged()
	}
	return info, err
}

func TestOnlyAnUndamagedMemberCountsWithItsFullHistory(t *testing.T) {
	runQuietModel(t, 3, func(t *testing.T, m *model, scanner *Scanner) {
		scanner.options.Members = historyMembers{m, [slotCount]*pb.MemberInfo{{HasFullHistory: true}, {HasFullHistory: true, IsDamaged: true}}}
		report, err := scanner.ScanVolumes(t.Context(), m.listRequests())
		require.NoError(t, err)
		require.Equal(t, slotset.Set(1), report.Results[0].FullHistorySlots)
	})
}
