package rebuild

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadata/archive"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

const imageProgress = 10

// modelState is a range in one history.
type modelState struct {
	eras     []*pb.Era
	progress uint64
}

// continueImage returns a history with commandCount commands after the image. eraID is 0 if no restart has followed the image.
func continueImage(image modelState, eraID uint64, commandCount int) modelState {
	if eraID != 0 {
		image.eras = witness.AppendEra(image.eras, eraID, image.progress)
	}
	return modelState{image.eras, image.progress + uint64(commandCount)}
}

// modelTier is the input of planRanges after two histories.
type modelTier struct {
	request pb.PlanRequest
	cover   archive.Cover
	answers []*pb.WitnessFenceResponse
	// expected has the history that served last, by first key.
	expected map[string]modelState
	// isImageAllowed is set, by first key, if neither a disk nor a witness knows that the later history has begun.
	isImageAllowed map[string]bool
	// isImageLast is set, by first key, if the archive has no command of either history.
	isImageLast map[string]bool
}

func makeArchived(span keys.Span, state modelState, wallUs int64) *archive.State {
	position := archive.Position{RangeID: uint64(crc32.ChecksumIEEE(span.Start)), EraID: state.eras[len(state.eras)-1].Id, Progress: state.progress}
	return &archive.State{Span: span, History: &pb.History{Eras: state.eras}, Position: position, Time: archive.Time{WallUs: wallUs}}
}

func (m *modelTier) addArchived(span keys.Span, state modelState, wallUs int64) {
	m.cover.States = append(m.cover.States, makeArchived(span, state, wallUs))
}

func (m *modelTier) addReplica(address string, span keys.Span, state modelState) {
	m.request.Stores = append(m.request.Stores, &pb.StoreInventory{Identity: &pb.StoreIdentity{Address: address},
		Replicas: []*pb.SurvivingReplica{{Range: &pb.RangeDescriptor{StartKey: span.Start, EndKey: span.End},
			History: &pb.History{Eras: state.eras}, Progress: state.progress, LastProgress: state.progress}}})
}

func (m *modelTier) addMark(witnessIndex int, span keys.Span, state modelState) {
	answer := m.answers[witnessIndex]
	answer.Marks = append(answer.Marks, &pb.Mark{StartKey: span.Start, EndKey: span.End, Eras: state.eras, Progress: state.progress})
}

// generateTier returns a cluster in which a minority of the witnesses, and maybe one metadata disk, has the earlier history.
// In each range, the later one may have left a replica, marks at the other witnesses, and a state in the archive, with any time.
func generateTier(random *rand.Rand) *modelTier {
	m := &modelTier{expected: map[string]modelState{}, isImageAllowed: map[string]bool{}, isImageLast: map[string]bool{}}
	isTrue := func() bool { return random.IntN(2) == 0 }
	witnessCount := 3 + random.IntN(5)
	lateCount, hasEarlierDisk := 1+random.IntN((witnessCount-1)/2), random.IntN(4) == 0
	m.request.StorageAddresses = make([]string, witnessCount)
	for range witnessCount {
		m.answers = append(m.answers, &pb.WitnessFenceResponse{})
	}
	for index, span := range []keys.Span{keys.SpaceSystem.GetSpan(), keys.SpaceVolume.GetSpan(), parseSpan("am"), parseSpan("mz")} {
		// Time samples are commands, so both histories have written to the system range.
		isSystem, minCommandCount := index == 0, max(0, 1-index)
		image := continueImage(modelState{firstEras, imageProgress}, uint64(2*random.IntN(2)), 0)
		earlier := continueImage(image, uint64(3*random.IntN(2)), minCommandCount+random.IntN(4))
		later := continueImage(image, 4, minCommandCount+random.IntN(3))
		hasReplica, isWitnessed, isClockRight := isTrue(), isTrue() || hasEarlierDisk && isSystem, isTrue()
		isArchived := isTrue() || !hasReplica && (isSystem || isWitnessed && later.progress > imageProgress)
		m.isImageAllowed[string(span.Start)] = !hasReplica && !isWitnessed
		m.cover.EarlierStates = append(m.cover.EarlierStates, makeArchived(span, image, testWallUs-2))
		if hasReplica {
			m.addReplica("later", span, later)
		}
		if isArchived {
			m.addArchived(span, later, map[bool]int64{true: testWallUs + 1, false: testWallUs - 1}[isClockRight])
		}
		if hasEarlierDisk {
			m.addReplica("earlier", span, earlier)
		}
		isEarlierArchived := isTrue()
		m.isImageLast[string(span.Start)] = !isArchived && (!isEarlierArchived || earlier.progress == imageProgress)
		if isEarlierArchived {
			m.addArchived(span, earlier, testWallUs)
		} else if !isArchived {
			m.addArchived(span, image, testWallUs-2)
		}
		for witnessIndex := range witnessCount {
			switch {
			case witnessIndex < lateCount:
				m.addMark(witnessIndex, span, earlier)
			case isWitnessed:
				m.addMark(witnessIndex, span, later)
			default:
				m.addMark(witnessIndex, span, image)
			}
		}
		m.request.Spans, m.expected[string(span.Start)] = append(m.request.Spans, witness.MakeFence(span, 0)), later
	}
	return m
}

// findDeviation returns "" if every plan has the commands of the later history, and no other.
func (m *modelTier) findDeviation() string {
	for _, plan := range planRanges(&m.request, &m.cover, m.answers) {
		expected := m.expected[string(plan.StartKey)]
		isLater := plan.Source.Address == "later" || plan.Source.Position.GetEraId() == expected.eras[len(expected.eras)-1].Id
		if m.isImageAllowed[string(plan.StartKey)] && plan.Progress == imageProgress &&
			(len(plan.Defects) > 0 || m.isImageLast[string(plan.StartKey)]) {
			continue
		}
		if plan.Progress != expected.progress || plan.Progress > imageProgress && !isLater {
			return fmt.Sprintf("the plan is %v, expected %v", plan, expected)
		}
	}
	return ""
}

func TestAllRangesKeepTheHistoryThatServedLast(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5000) {
		m := generateTier(rand.New(rand.NewPCG(seed, 0)))
		require.Empty(t, m.findDeviation(), "seed %d", seed)
		require.Contains(t, planRanges(&m.request, &m.cover, m.answers)[0].Defects, defectDiverged, "seed %d", seed)
	}
}

// A round without the system range may meet only ranges that were idle in the later history.
func TestLaterRoundKeepsTheSameHistory(t *testing.T) {
	t.Parallel()
	deviationCount := 0
	for seed := range uint64(2000) {
		m := generateTier(rand.New(rand.NewPCG(seed, 0)))
		if m.request.Spans = m.request.Spans[3:]; m.findDeviation() != "" {
			deviationCount++
		}
		m.request.HasAbandonedHistory = true
		require.Empty(t, m.findDeviation(), "seed %d", seed)
	}
	require.Positive(t, deviationCount, "the model does not need has_abandoned_history")
}

// Starting old disks outdates no newer ones, unless the old ones have accepted a command somewhere.
func TestIdleEraIsRolledForwardWithoutASecondHistory(t *testing.T) {
	t.Parallel()
	in := &planInput{request: pb.PlanRequest{Spans: []*pb.Mark{witness.MakeFence(parseSpan("az"), 0)}}}
	in.addState("az", 15)
	in.addSurvivor("x", "az", 10, 10, 6).History.Eras = forkedEras
	in.addMark("az", 15, 5)
	in.otherAnswers = []*pb.WitnessFenceResponse{{}, {}}
	require.Equal(t, "az archive 15", describePlan(in.planRanges()[0]))
	in.request.HasAbandonedHistory = true
	require.Equal(t, "az x 10 defects=1", describePlan(in.planRanges()[0]))
}
