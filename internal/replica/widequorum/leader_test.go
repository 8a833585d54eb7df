package widequorum

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

// testHost records what a Leader does. Replica 1 leads.
type testHost struct {
	leader          *Leader
	releasedIndexes map[uint64]uint64
	slowIDs         []uint64
	sent            []*pb.Exemption
	context         []byte
}

func newTestHost(roles ...pb.ReplicaRole) (*testHost, *pb.RangeDescriptor) {
	h, descriptor := &testHost{releasedIndexes: map[uint64]uint64{}}, &pb.RangeDescriptor{RangeId: 1}
	for index, role := range roles {
		descriptor.Replicas = append(descriptor.Replicas, &pb.ReplicaDescriptor{ReplicaId: uint64(index + 1), Role: role})
	}
	h.leader = NewLeader(h, descriptor, 1, 1, 0, 1)
	return h, descriptor
}

func (h *testHost) StepAcknowledgment(replicaID, index uint64) {
	h.releasedIndexes[replicaID] = max(h.releasedIndexes[replicaID], index)
}

func (h *testHost) GetDelayRank(replicaID uint64) uint64 {
	return uint64(slices.Index(h.slowIDs, replicaID) + 1)
}

func (*testHost) GetTimeoutFactor(uint64) int { return 1 }

func (*testHost) GetCoveringPosition() (term, index uint64) { return 1, 0 }

func (h *testHost) SendExemption(exemption *pb.Exemption) { h.sent = append(h.sent, exemption) }

func (h *testHost) SendConfirmationRequests(context []byte) { h.context = context }

// grantExemption answers the last request, and has voterIDs confirm it.
func (h *testHost) grantExemption(voterIDs ...uint64) {
	sent := h.sent[len(h.sent)-1]
	h.leader.RecordAnswer(sent, Answer{Latest: sent, Epoch: 1})
	for _, voterID := range voterIDs {
		h.leader.RecordConfirmation(voterID, h.context)
	}
	h.leader.RunStep()
}

// hasCount reports whether, in each half, as many voters as getCount demands are counted.
func hasCount(descriptor *pb.RangeDescriptor, getCount func(voterCount int) int, isCounted func(replicaID uint64) bool) bool {
	for _, h := range []half{halfIncoming, halfOutgoing} {
		voterCount, count := 0, 0
		for _, listed := range descriptor.Replicas {
			if getHalves(listed.Role)&h != 0 {
				if voterCount++; isCounted(listed.ReplicaId) {
					count++
				}
			}
		}
		if count < getCount(voterCount) {
			return false
		}
	}
	return true
}

// Without any one voter, a wide quorum still has more members than any minority.
func TestWideQuorumOutnumbersEveryMinorityWithoutOneVoter(t *testing.T) {
	for voterCount := 3; voterCount <= 9; voterCount++ {
		require.Equal(t, (voterCount-1)/2+1, getWideCount(voterCount)-1)
		require.GreaterOrEqual(t, getWideCount(voterCount), getMajorityCount(voterCount))
	}
}

func TestRaftCommitsExactlyWhatTheQuorumAllows(t *testing.T) {
	allRoles := []pb.ReplicaRole{pb.ReplicaRole_REPLICA_ROLE_VOTER, pb.ReplicaRole_REPLICA_ROLE_LEARNER,
		pb.ReplicaRole_REPLICA_ROLE_INCOMING_VOTER, pb.ReplicaRole_REPLICA_ROLE_OUTGOING_VOTER}
	exemptCommitCount := 0
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		roles := []pb.ReplicaRole{allRoles[[]int{0, 2, 3}[random.IntN(3)]], allRoles[0]}
		for range random.IntN(6) {
			roles = append(roles, allRoles[random.IntN(2)*random.IntN(4)])
		}
		h, descriptor := newTestHost(roles...)
		syncedIndexes, exemptIDs, commitIndex := map[uint64]uint64{}, []uint64(nil), uint64(0)
		for range 60 {
			replicaID, sentCount := 1+random.Uint64N(uint64(len(roles))), len(h.sent)
			switch choice := random.IntN(8); {
			case choice < 2:
				h.leader.RunTick()
			case choice == 2 && len(h.sent) > 0 && exemptIDs == nil:
				exemptIDs = h.sent[len(h.sent)-1].ReplicaIds
				h.grantExemption(2, 3, 4, 5, 6, 7)
			default:
				syncedIndexes[replicaID] += random.Uint64N(4)
				h.leader.RecordAcknowledgment(replicaID, syncedIndexes[replicaID])
			}
			isAllowed := func(index uint64) bool {
				isSynced := func(id uint64) bool { return syncedIndexes[id] >= index }
				return hasCount(descriptor, getMajorityCount, isSynced) &&
					hasCount(descriptor, getWideCount, func(id uint64) bool { return isSynced(id) || slices.Contains(exemptIDs, id) })
			}
			for hasCount(descriptor, getMajorityCount, func(id uint64) bool { return h.releasedIndexes[id] > commitIndex }) {
				commitIndex++
				require.True(t, isAllowed(commitIndex), "seed %d", seed)
				exemptCommitCount += min(1, len(exemptIDs))
			}
			require.False(t, isAllowed(commitIndex+1), "seed %d", seed)
			if h.leader.RunStep(); len(h.sent) > sentCount {
				exemptIDs = nil
			}
		}
	}
	require.Greater(t, exemptCommitCount, 1000)
}

// Replica 3 acknowledges every entry two ticks late.
func TestSlowFollowerIsExemptedWithinTwoSecondsAndStaysSo(t *testing.T) {
	h, _ := newTestHost(slices.Repeat([]pb.ReplicaRole{pb.ReplicaRole_REPLICA_ROLE_VOTER}, 3)...)
	for index := uint64(3); index < 100; index++ {
		h.leader.RecordAcknowledgment(1, index)
		h.leader.RecordAcknowledgment(2, index)
		h.leader.RecordAcknowledgment(3, index-2)
		h.leader.RunTick()
		if h.leader.RunStep(); len(h.sent) > 0 {
			h.grantExemption(2)
		}
		require.True(t, index < 20 || h.releasedIndexes[1] == index, "index %d", index)
	}
	require.Len(t, h.sent, 1)
	require.Equal(t, []uint64{3}, h.sent[0].ReplicaIds)
}

func TestExemptionOfAnEarlierEpochIsRequestedAgain(t *testing.T) {
	h, _ := newTestHost(slices.Repeat([]pb.ReplicaRole{pb.ReplicaRole_REPLICA_ROLE_VOTER}, 3)...)
	h.slowIDs = []uint64{3}
	for index := uint64(1); index <= 2; index++ {
		h.leader.RecordAcknowledgment(1, index)
		h.leader.RecordAcknowledgment(2, index)
		h.leader.RunStep()
		h.grantExemption(2)
		require.EqualValues(t, 1, h.releasedIndexes[1])
		h.leader.RaiseEpoch(2)
	}
	require.Len(t, h.sent, 2)
}

// runJumpSchedule runs resumptions of 5 voters, most of which a power loss interrupts. Voters 0 and 1 are restored at any time, and
// terms spread between any two voters. It reports whether a finished resumption has fenced a term that was already in use.
func runJumpSchedule(random *rand.Rand, jumpCount int) (hasViolation bool) {
	var terms [5]uint64
	for range 8 {
		highestTerm := slices.Max(terms[:])
		if random.IntN(2) == 0 {
			terms[0], terms[1] = 0, 0
		}
		presentMask, fenceTerm := uint(1<<len(terms)-1)&^(1<<random.IntN(len(terms))), uint64(0)
		for index, term := range terms {
			fenceTerm = max(fenceTerm, (term+2)*uint64(presentMask>>index&1))
		}
		for round := 0; round <= jumpCount; round, fenceTerm = round+1, fenceTerm+TermJump {
			reachedMask := presentMask &^ uint(random.IntN(2)*random.IntN(1<<len(terms)))
			for mask := reachedMask; mask != 0; mask &= mask - 1 {
				terms[bits.TrailingZeros(mask)] = fenceTerm
			}
			if reachedMask != presentMask {
				break
			}
			if round == jumpCount && fenceTerm <= highestTerm {
				return true
			}
		}
		for range random.IntN(4) {
			terms[random.IntN(len(terms))] = slices.Max(terms[:]) + random.Uint64N(1000)
		}
	}
	return false
}

func TestModelCheckNeedsBothTermJumps(t *testing.T) {
	for jumpCount := range TermJumpCount + 1 {
		hasViolation := false
		for seed := uint64(0); seed < 100_000 && !hasViolation; seed++ {
			hasViolation = runJumpSchedule(rand.New(rand.NewPCG(seed, 0)), jumpCount)
		}
		require.Equal(t, jumpCount < TermJumpCount, hasViolation, "%d jumps", jumpCount)
	}
}
